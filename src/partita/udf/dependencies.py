"""Finds the modules and variables that a function reaches, and describes their state in the submitting program."""

import ast
import builtins
import functools
import os
import re
import sys
from collections.abc import Collection, Iterable, Iterator, Mapping
from importlib.machinery import ModuleSpec
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

import xxhash

from partita.udf import process_settings
from partita.udf.code_names import REFLECTION_NAMES, CodeNames, collect_code_names, walk_code
from partita.udf.library_changes import LibraryChanges
from partita.udf.library_variables import (
    find_holders,
    find_optional_packages,
    find_plugin_packages,
    list_named_values,
    list_named_variables,
    list_package_callees,
    list_used_packages,
)
from partita.udf.modules import (
    find_shipped_spec,
    get_globals_module,
    is_library_module,
    list_loaded_modules,
    list_submodules,
)
from partita.udf.omitted_attributes import list_hash_writers, list_writing_methods
from partita.udf.program_changes import ProgramUses
from partita.udf.sources import ModuleSource, SourceTree
from partita.udf.state_digest import Description, StateHasher
from partita.udf.variables import VariableKey, list_variables, map_installed_variables

_MODULE_NAME_PATTERN = re.compile(r"\w+(\.\w+)*")
_ARGUMENT_NAMES = {"argv", "parse_args", "parse_known_args", "parse_intermixed_args", "parse_known_intermixed_args"}


class Dependencies:
    def __init__(
        self,
        function: object,
        root_names: Iterable[str],
        changes: LibraryChanges,
        copied_keys: Collection[VariableKey] = (),
    ) -> None:
        """root_names are further modules to ship. The values of copied_keys count as the program's own."""
        self.changes = changes
        self.modules: dict[str, ModuleSource] = {}
        self.module_code: dict[str, CodeNames] = {}
        self.external_names: set[str] = set()
        """Of the other modules that are named. They may not exist."""
        self.installed_keys: set[VariableKey] = set()
        self.holder_keys: set[VariableKey] = set()
        """The part of installed_keys that holds an object which would otherwise be copied."""
        self.loaded_names = list_loaded_modules("shipped").keys()
        installed = {object_id: key for object_id, key in map_installed_variables().items() if key not in copied_keys}
        self._add_modules(root_names := list(root_names))
        self.root_names = self.modules.keys() & root_names
        while True:  # The variables of each module may reach further modules.
            sizes = len(self.modules), len(self.installed_keys)
            variables = list_variables(self.loaded_names & self.modules.keys(), self.installed_keys)
            self.hasher = StateHasher(variables, installed_variables=installed)
            self.function: Description = self.hasher.describe_value((function, changes.registrations))
            self.descriptions = {key: self.hasher.describe_variable(key) for key in variables}
            self._add_references()
            self.used_keys, self.used_functions = self.find_used_code()
            self.named_values = [function, *(item for code in self.used_functions for item in list_named_values(code))]
            local_variables = {key: value for key, value in variables.items() if key not in self.installed_keys}
            self.uses = ProgramUses(function, self.modules.keys(), local_variables, self.descriptions)
            self._add_settings()
            if sizes == (len(self.modules), len(self.installed_keys)) and not self._add_holders(copied_keys):
                break

    def build_tree(self) -> SourceTree:
        loaded_names = tuple(name for name in self.loaded_names if name in self.modules)
        reads_arguments = any(names.all_names & _ARGUMENT_NAMES for names in self.module_code.values())
        arguments = tuple(sys.argv) if reads_arguments or self.may_read_arguments() else None  # They may hold a secret.
        return SourceTree(
            dict(sorted(self.modules.items())),
            loaded_names,
            os.getcwd(),
            arguments,
            installed_names=self.list_installed_modules(),
            initializers=self.changes.initializers,
        )

    def may_read_arguments(self) -> bool:
        """Whether a call may read sys.argv. What an import derives from it is in the module's variables."""
        return not self.list_function_names().isdisjoint(_ARGUMENT_NAMES)

    def list_installed_modules(self) -> tuple[str, ...]:
        """Returns the imported ones that the function's code or self.changes names, in the order of their imports."""
        names = {name for name in self.external_names if name.partition(".")[0] != "partita"}
        names.update(self.changes.imported_names)
        return tuple(name for name in list_loaded_modules("installed") if name in names)

    def list_function_names(self) -> set[str]:
        """Returns the names in the functions that a call may run, including those of the modules imported on demand."""
        sources = (source for name, source in self.modules.items() if name not in self.loaded_names)
        roots = [*map(_compile_source, sources), *(item.__code__ for item in self.used_functions)]
        codes = (code for root in roots for code in walk_code(root) if code.co_name != "<module>")
        return {name for code in codes for name in code.co_names}

    def list_packages(self) -> set[str]:
        """Returns the installed packages that the function may use, including those that its callees import."""
        functions = [*self.used_functions, *(item for item in self.named_values if type(item) is FunctionType)]
        callees = list_package_callees(functions)
        names = {name for item in callees for name in collect_code_names(item.__code__).imported_names}
        package_names = list_used_packages(self.external_names) | {name.partition(".")[0] for name in names}
        texts = {item for item in self.named_values if type(item) is str}
        for function in self.used_functions:
            defaults = *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()
            texts |= collect_code_names(function.__code__).strings | {item for item in defaults if type(item) is str}
        if plugin_names := find_plugin_packages(self.uses, package_names, texts):
            package_names |= list_used_packages(plugin_names)
        return package_names | find_optional_packages(self.uses.other_uses, package_names)

    def list_used_descriptions(self) -> list[Description]:
        return [self.function, *(self.descriptions[key] for key in sorted(self.used_keys))]

    def list_native_keys(self) -> set[VariableKey]:
        """Returns the used variables in which local modules keep an object that cannot be pickled."""
        return {key for key in self.used_keys & self.list_imported_keys() if self.descriptions[key].has_native_state}

    def list_imported_keys(self) -> set[VariableKey]:
        """Returns the variables whose values come from the import of the local modules."""
        return self.descriptions.keys() - (self.installed_keys - self.changes.configured_keys)

    def list_readable_keys(self) -> set[VariableKey]:
        """Returns used_keys, or all variables if the function may pass a module to code that reads any of them."""
        defaults = (value for function in self.used_functions for value in (function.__kwdefaults__ or {}).values())
        values = [*self.named_values, *defaults]
        holds_module = any(description.holds_module for description in self.list_used_descriptions())
        has_module = any(isinstance(value, ModuleType) and value.__name__ in self.modules for value in values)
        is_open = holds_module or has_module or self.root_names or self.modules.keys() - self.loaded_names
        return set(self.descriptions) if is_open else self.used_keys | self.installed_keys

    def list_pickled_code(self) -> Iterator[tuple[Any, CodeNames]]:
        """Yields each function whose global variables are pickled, with its names."""
        for function in self.hasher.references.functions:
            if not get_globals_module(function):
                yield function, collect_code_names(function.__code__, function.__globals__.get("__package__"))

    def find_hash_caller(self) -> str | None:
        """Returns the name of code that uses the builtin hash outside a __hash__ method, or that stores its result."""
        functions = self.used_functions | {item: None for item in self.named_values if type(item) is FunctionType}
        callees = [use.values[-1] for use in self.uses.other_uses if type(use.values[-1]) is FunctionType]
        used_names = self.uses.names.union(*(item.__code__.co_names for item in (*functions, *callees)))
        hash_writers = set[FunctionType]()  # Harmless unless a pickle holds their result.
        for cls, holds_hash in (item for used in self.list_used_descriptions() for item in used.classes.items()):
            if holds_hash:
                return f"{cls.__qualname__}.__hash__"
            if is_library_module(str(cls.__module__)) and not cls.__module__.startswith("partita."):
                functions |= dict.fromkeys(list_writing_methods(cls, used_names))
                hash_writers.update(list_hash_writers(cls))
        for function in list_package_callees(functions):
            callers = collect_code_names(function.__code__).hash_callers
            if callers and function not in hash_writers and function.__globals__.get("hash", hash) is builtins.hash:
                return min(callers)
        for module_name, names in self.module_code.items():
            if names.hash_callers and module_name not in self.loaded_names:
                return f"{module_name}.{min(names.hash_callers)}"
        is_named = any(value is builtins.hash for value in self.named_values)
        return "it" if is_named or self.hasher.references.has_hash_builtin else None

    def find_used_code(
        self, roots: Collection[VariableKey] = (), reflection_names: set[str] = REFLECTION_NAMES
    ) -> tuple[set[VariableKey], dict[FunctionType, None]]:
        """Returns the variables that the function or roots hold or name, transitively, with their code."""
        keys, functions = set(roots), dict[FunctionType, None]()
        pending = [self.function, *(self.descriptions[key] for key in sorted(roots))]
        lazy_code = (names for name, names in self.module_code.items() if name not in self.loaded_names)
        used_names = {name for names in lazy_code for name in names.all_names}
        while pending:
            for item in (item for description in pending for item in description.objects):
                if type(item) is FunctionType and not is_library_module(get_globals_module(item) or "__main__"):
                    functions[item] = None
                    names = collect_code_names(item.__code__)
                    used_names |= names.all_names | set(re.findall(r"\w+", " ".join(names.strings)))  # As in SQL.
            held_keys = {key for description in pending for key in description.keys}
            class_names = {(module_name, name) for module_name, name in keys | held_keys}
            new_keys = {
                key
                for key in self.descriptions.keys() - keys
                for owner_name, _, name in [key.qualified_name.rpartition(".")]
                if key in held_keys
                or key in self.changes.changed_keys
                or key in self.changes.configured_keys
                or name in used_names
                or used_names & reflection_names
                or (key.module_name, owner_name) in class_names
            }
            pending = [self.descriptions[key] for key in sorted(new_keys)]
            keys |= new_keys
        return keys, functions

    def _add_settings(self) -> None:
        """Adds the changed variables of installed modules, and the settings that native code keeps."""
        package_names = (None, *self.list_packages())
        names = (name for name, package in process_settings.PACKAGES.items() if package in package_names)
        settings = [VariableKey(process_settings.__name__, name) for name in names]
        for key in (*self.changes.changed_keys, *self.changes.configured_keys, *settings):
            self.hasher.references.add_required_key(key)
            self.installed_keys.add(key)

    def _add_holders(self, copied_keys: Collection[VariableKey]) -> bool:
        """Returns whether there were any."""
        local = (item for key, item in self.descriptions.items() if key not in self.installed_keys)
        objects = (item for description in (self.function, *local) for item in description.objects)
        holder_keys = find_holders(objects, self.external_names) - self.installed_keys - set(copied_keys)
        self.holder_keys |= holder_keys
        self.installed_keys |= holder_keys
        return bool(holder_keys)

    def _add_references(self) -> None:
        references = self.hasher.references
        for function in references.functions:  # The source of a module may have been edited since its import.
            module_name = get_globals_module(function)
            if not module_name or module_name in self.loaded_names:
                names = collect_code_names(function.__code__, function.__globals__.get("__package__"))
                variables = {name: function.__globals__.get(name) for name in names.global_names}
                self._add_imports(names, variables)
                for key in list_named_variables(names, variables):
                    references.add_required_key(key)
        self.installed_keys |= references.installed_keys
        self._add_modules(references.module_names | {key.module_name for key in self.installed_keys})
        prefixes = tuple(f"{name}." for name in references.module_values)
        self._add_modules(name for name in self.loaded_names if name.startswith(prefixes))

    def _add_imports(self, names: CodeNames, variables: Mapping[str, object]) -> None:
        self._add_modules(names.imported_names)
        for name in _list_computed_imports(names, variables.values()):
            self._add_modules([name, *list_submodules(name)])

    def _add_modules(self, names: Iterable[str]) -> None:
        for name in names:
            if not name or name in self.modules or name in self.external_names:
                continue
            self._add_modules([name.rpartition(".")[0]])
            if name in self.modules:  # Its package imports it.
                continue
            if (spec := find_shipped_spec(name)) is None:
                self.external_names.add(name)
                continue
            source = self.modules[name] = _read_source(spec)
            self.module_code[name] = collect_code_names(_compile_source(source), spec.parent)
            self._add_imports(self.module_code[name], getattr(sys.modules.get(name), "__dict__", {}))


def _list_computed_imports(names: CodeNames, values: Iterable[object]) -> set[str]:
    """A computed name is assumed to begin with one of the code's strings. A worker cannot import another."""
    texts = names.strings | {value for value in values if type(value) is str} if names.has_dynamic_import else ()
    prefixes = (re.split(r"\.[{%]", text)[0].rstrip(".") for text in texts)  # As in "package.{}".
    return set(filter(_MODULE_NAME_PATTERN.fullmatch, prefixes))


def _read_source(spec: ModuleSpec) -> ModuleSource:
    path = os.path.abspath(spec.origin) if spec.has_location and spec.origin else None
    locations = spec.submodule_search_locations
    package_paths = None if locations is None else tuple(map(os.path.abspath, locations))
    return ModuleSource(path, Path(path).read_bytes() if path else b"", package_paths)


@functools.lru_cache(1024)
def _compile_source(source: ModuleSource) -> CodeType:
    return compile(source.text, source.path or "", "exec", dont_inherit=True)


@functools.lru_cache(1024)
def hash_source(text: bytes) -> str:
    """Ignores comments and layout."""
    return xxhash.xxh3_128_hexdigest(ascii(ast.dump(ast.parse(text))).encode())


def list_modules_in_pickles(paths: Iterable[Path]) -> set[str]:
    """Returns the program's loaded modules that the files name in the manner of a pickle, such as a saved model."""
    names = b"|".join(re.escape(name.encode()) for name in list_loaded_modules("shipped"))
    contents = [path.read_bytes() for path in paths] if names else []
    patterns = (rb"\x8c.(%b)\x94" % names, rb"c(%b)\n" % names)
    found = (re.findall(pattern, content, re.DOTALL) for content in contents for pattern in patterns)
    return {name.decode() for matches in found for name in matches}
