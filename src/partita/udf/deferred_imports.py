"""Finds what a call of a function may import on a worker, where no comparison of variables covers it."""

import ast
import builtins
import functools
import re
import sys
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from types import CodeType, FunctionType, ModuleType
from typing import Any

from partita.udf.code_names import (
    IMPORT_FUNCTION_NAMES,
    REFLECTION_NAMES,
    collect_code_names,
    list_assigned_names,
    list_computed_imports,
)
from partita.udf.dependencies import Dependencies
from partita.udf.modules import get_globals_module, get_variables
from partita.udf.program_changes import resolve_path
from partita.udf.sources import ModuleSource
from partita.udf.state_digest import IMPORTER_IDS
from partita.udf.variables import VariableKey, list_cell_contents

_FALSE_TEST_PATTERN = re.compile(r"(\w+\.)?TYPE_CHECKING|__name__ == '__main__'")
_AMBIGUOUS_NAMES = {"eval", "exec", "globals", "vars", "modules"}
"""Those of REFLECTION_NAMES that are also methods or words, as in model.eval()."""
_IMPORT_PATTERN = re.compile(r"\w+(\.\w+)*(\.\w*\*)?")
"""Matches a result of list_computed_imports whose top-level package is known."""


@dataclass
class DeferredImports:
    lazy_names: list[str] = field(default_factory=list)
    """The local modules that the program has not imported, sorted."""
    external_names: set[str] = field(default_factory=set)
    computing_names: set[str] = field(default_factory=set)
    """The functions, variables and lazy modules that import a package whose name is not in their code."""


def find_deferred_imports(dependencies: Dependencies) -> DeferredImports:
    keys, functions = _find_callable_code(dependencies)
    result = DeferredImports(computing_names=set(_list_importer_holders(dependencies, keys, functions)))
    failed_names = set(_list_failed_imports(dependencies, functions))
    lazy_names = _find_lazy_modules(dependencies, functions, failed_names)
    result.lazy_names = sorted(name for name in lazy_names if not name.endswith(".__main__"))
    scopes: list[tuple[str, CodeType, Mapping[str, Any]]]
    scopes = [(item.__qualname__, item.__code__, item.__globals__) for item in functions]
    for name in result.lazy_names:
        source = dependencies.modules[name]
        package = name if source.package_paths is not None else name.rpartition(".")[0]
        scopes.append((name, _compile_imported_code(source), {"__name__": name, "__package__": package}))
    imported_names = set(failed_names)
    for scope_name, code, variables in scopes:
        imported_names |= collect_code_names(code, variables.get("__package__")).imported_names
        if _uses_other_importer(code, variables):
            result.computing_names.add(scope_name)
        for text in list_computed_imports(code, variables):
            if _IMPORT_PATTERN.fullmatch(text):
                imported_names.add(text)
            elif text.removesuffix("*") not in dependencies.modules:
                result.computing_names.add(scope_name)
    result.external_names = {name for name in imported_names if name.partition(".")[0] not in dependencies.modules}
    return result


def _list_importer_holders(
    dependencies: Dependencies, keys: set[VariableKey], functions: list[FunctionType]
) -> Iterator[str]:
    """Yields what holds an import function under a name that list_computed_imports does not read."""
    if dependencies.function.holds_importer:
        yield "its code"
    used_names = {name for function in functions for name in collect_code_names(function.__code__).all_names}
    named_keys = (key for key in keys if key.qualified_name.rpartition(".")[2] in used_names)
    values = [(key.qualified_name, key.qualified_name, dependencies.hasher.variables[key]) for key in named_keys]
    for function in functions:
        code = function.__code__
        variables = {name: function.__globals__.get(name) for name in collect_code_names(code).global_names}
        variables |= {code.co_freevars[index]: value for index, value in list_cell_contents(function).items()}
        variables |= function.__kwdefaults__ or {}
        values += [(function.__qualname__, name, value) for name, value in variables.items()]
    yield from (
        owner for owner, name, value in values if id(value) in IMPORTER_IDS and name not in IMPORT_FUNCTION_NAMES
    )
    yield from (key.qualified_name for key in keys if dependencies.descriptions[key].holds_importer)


def _uses_other_importer(code: CodeType, variables: Mapping[str, Any]) -> bool:
    names = collect_code_names(code)
    modules = [value for name in names.global_names if isinstance(value := variables.get(name), ModuleType)]
    module_names = names.imported_names | {get_variables(module).get("__name__") for module in modules}
    evaluated_text = " ".join(names.strings) if "eval" in names.global_names else ""
    return (
        "exec" in names.global_names
        or any(name in evaluated_text for name in IMPORT_FUNCTION_NAMES)
        or ("pkgutil" in module_names and "resolve_name" in names.all_names)
    )


def _find_callable_code(dependencies: Dependencies) -> tuple[set[VariableKey], list[FunctionType]]:
    """Adds the code that Python calls without its name: the methods of a saved model, and a module's __getattr__."""
    variables = dependencies.hasher.variables
    keys = {key for key in variables if key.module_name in dependencies.root_names and isinstance(variables[key], type)}
    for function in dependencies.used_functions:
        for path in collect_code_names(function.__code__).attribute_paths:
            values = resolve_path(function.__globals__, path)
            if 0 < len(values) < len(path) and isinstance(values[-1], ModuleType):
                keys |= {VariableKey(values[-1].__name__, "__getattr__")} & variables.keys()
    used_keys, functions = dependencies.find_used_code(keys, REFLECTION_NAMES - _AMBIGUOUS_NAMES)
    codes = [collect_code_names(function.__code__) for function in functions]
    codes += [names for name, names in dependencies.module_code.items() if name not in dependencies.loaded_names]
    if any(names.global_names & _AMBIGUOUS_NAMES or names.all_names & {"modules", "builtins"} for names in codes):
        used_keys, functions = dependencies.find_used_code(keys)
    sent_names = {None, *dependencies.modules}
    return used_keys - dependencies.installed_keys, [
        item for item in functions if get_globals_module(item) in sent_names
    ]


def _list_failed_imports(dependencies: Dependencies, functions: list[FunctionType]) -> Iterator[str]:
    """Yields the top-level imports of each loaded module that has left a used name undefined."""
    names = {function: collect_code_names(function.__code__) for function in functions}
    used_names = {name for item in names.values() for name in item.all_names} - vars(builtins).keys()
    for module_name in dependencies.modules.keys() & dependencies.loaded_names:
        code = _compile_imported_code(dependencies.modules[module_name])
        variables = get_variables(sys.modules[module_name])
        imported_names = collect_code_names(code, variables.get("__package__"), is_recursive=False).imported_names
        expected_names = set(list_assigned_names(code))
        if any(name.endswith(".*") for name in imported_names):
            expected_names.update(*(names[item].global_names for item in functions if item.__globals__ is variables))
        if (expected_names & used_names) - variables.keys():
            yield from imported_names


def _find_lazy_modules(dependencies: Dependencies, functions: list[FunctionType], failed_names: set[str]) -> set[str]:
    unloaded_names = dependencies.modules.keys() - dependencies.loaded_names
    found = unloaded_names & failed_names
    pending = [collect_code_names(item.__code__, item.__globals__.get("__package__")) for item in functions]
    pending += [dependencies.module_code[name] for name in found]
    for names in pending:
        new_names = (unloaded_names if names.has_dynamic_import else unloaded_names & names.imported_names) - found
        pending += [dependencies.module_code[name] for name in new_names]
        found |= new_names
    return found


@functools.lru_cache(1024)
def _compile_imported_code(source: ModuleSource) -> CodeType:
    """Omits the blocks that no import runs."""
    module, statements = ast.parse(source.text), list[ast.stmt]()
    for node in module.body:
        if isinstance(node, ast.If) and _FALSE_TEST_PATTERN.fullmatch(ast.unparse(node.test)):
            statements += node.orelse
        else:
            statements.append(node)
    module.body = statements
    return compile(module, source.path or "", "exec", dont_inherit=True)
