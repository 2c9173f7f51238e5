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

from partita.udf.code_names import collect_code_names, list_assigned_names, list_computed_imports
from partita.udf.dependencies import Dependencies
from partita.udf.modules import get_globals_module, get_variables
from partita.udf.program_changes import resolve_path
from partita.udf.sources import ModuleSource
from partita.udf.variables import VariableKey

_FALSE_TESTS = {"TYPE_CHECKING", "typing.TYPE_CHECKING", "__name__ == '__main__'"}
_IMPORT_PATTERN = re.compile(r"\w+(\.\w+)*(\.\w*\*)?")
"""Matches a result of list_computed_imports whose top-level package is known."""


@dataclass
class DeferredImports:
    lazy_names: list[str] = field(default_factory=list)
    """The local modules that the program has not imported, sorted."""
    external_names: set[str] = field(default_factory=set)
    computing_names: set[str] = field(default_factory=set)
    """The functions and lazy modules that import a package whose name is not in their code."""


def find_deferred_imports(dependencies: Dependencies) -> DeferredImports:
    functions, result = _list_callable_functions(dependencies), DeferredImports()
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
        for text in list_computed_imports(code, variables):
            is_relative = text.startswith(".") and variables.get("__package__")
            if _IMPORT_PATTERN.fullmatch(text):
                imported_names.add(text)
            elif not is_relative and text.removesuffix("*") not in dependencies.modules:
                result.computing_names.add(scope_name)
    result.external_names = {name for name in imported_names if name.partition(".")[0] not in dependencies.modules}
    return result


def _list_callable_functions(dependencies: Dependencies) -> list[FunctionType]:
    """Adds the code that Python calls without its name: the methods of a saved model, and a module's __getattr__."""
    variables = dependencies.hasher.variables
    keys = {key for key in variables if key.module_name in dependencies.root_names and isinstance(variables[key], type)}
    for function in dependencies.used_functions:
        for path in collect_code_names(function.__code__).attribute_paths:
            values = resolve_path(function.__globals__, path)
            if 0 < len(values) < len(path) and isinstance(values[-1], ModuleType):
                keys |= {VariableKey(values[-1].__name__, "__getattr__")} & variables.keys()
    functions = dependencies.find_used_code(keys)[1] if keys else dependencies.used_functions
    return [item for item in functions if (name := get_globals_module(item)) is None or name in dependencies.modules]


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
        statements += node.orelse if isinstance(node, ast.If) and ast.unparse(node.test) in _FALSE_TESTS else [node]
    module.body = statements
    return compile(module, source.path or "", "exec", dont_inherit=True)
