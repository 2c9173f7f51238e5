"""Finds the variables of installed packages that a function depends on without holding their values."""

import functools
import gc
import re
import sys
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

from partita.udf.code_names import CodeNames, collect_code_names, list_paths
from partita.udf.modules import (
    find_module_spec,
    get_importable_name,
    get_variables,
    is_library_module,
    list_loaded_modules,
)
from partita.udf.packages import find_package_versions, list_entry_points, list_provided_modules
from partita.udf.program_changes import ProgramUses, Use, resolve_path
from partita.udf.variables import (
    LITERAL_TYPES,
    VariableKey,
    list_cell_contents,
    list_variables,
)

_MAX_HOLDER_DEPTH = 4
"""An attribute of an instance can take two levels, because of its __dict__."""


def list_named_variables(names: CodeNames, variables: Mapping[str, object]) -> Iterator[VariableKey]:
    """Yields the data of installed packages that code reads by name, as in `package.LIMIT` or `Model.limit`."""
    paths = [(variables.get(name), attributes) for name, *attributes in names.attribute_paths]
    imports = (name.rpartition(".") for name in names.imported_names)
    for owner, attributes in paths + [(sys.modules.get(module_name), [name]) for module_name, _, name in imports]:
        yield from (key for key in _list_path_variables(owner, attributes) if is_library_module(key.module_name))


def _list_path_variables(owner: object, attributes: Iterable[str]) -> Iterator[VariableKey]:
    for name in attributes:
        if (key := _get_key(owner, name)) is None:
            break
        owner = vars(owner)[name]
        is_code = callable(owner) or isinstance(owner, ModuleType) or hasattr(type(owner), "__get__")
        if not is_code:
            yield key


def _get_key(owner: object, name: str) -> VariableKey | None:
    if not isinstance(owner, ModuleType | type) or name.startswith("__") or name not in vars(owner):
        return None
    if isinstance(owner, ModuleType):
        return VariableKey(owner.__name__, name)
    return (class_name := get_importable_name(owner)) and VariableKey(class_name[0], f"{class_name[1]}.{name}")


def list_named_values(function: FunctionType) -> Iterator[object]:
    """Yields the ends of the global paths in its code, and the named members of the modules that it imports."""
    names = collect_code_names(function.__code__, function.__globals__.get("__package__"))
    for path in names.attribute_paths:
        yield from resolve_path(function.__globals__, path)[len(path) - 1 :]
    cells = list_cell_contents(function).values()
    for module in (*map(sys.modules.get, names.imported_names), *cells):
        yield module
        if isinstance(module, ModuleType):
            yield from map(vars(module).get, names.all_names)


def list_package_callees(functions: Iterable[FunctionType]) -> list[FunctionType]:
    """Returns functions, and the functions of libraries that those of libraries name, transitively.

    Omits a callee that memoizes its results in a global variable, as scipy.sparse does by the hash of the arguments.
    """
    found = set(result := list(functions))
    for function in result:
        for item in list_named_values(function) if is_library_module(str(function.__module__)) else ():
            if type(item) is FunctionType and item not in found and is_library_module(str(item.__module__)):
                found.add(item)
                result += [] if _has_global_memo(item) else [item]
    return result


def _has_global_memo(function: FunctionType) -> bool:
    code = function.__code__
    names = {*code.co_names, *code.co_varnames, *code.co_cellvars, *code.co_freevars}
    dict_paths = {(name, "") for name in names if type(function.__globals__.get(name)) is dict}
    return bool(dict_paths) and any(access == "modify" and path in dict_paths for path, access in list_paths(code))


def list_used_packages(module_names: Iterable[str]) -> set[str]:
    """Returns the packages of these modules, and their requirements."""
    names = {name.partition(".")[0] for name in module_names} - {"partita"}
    return names | list_provided_modules(find_package_versions(names))


def find_plugin_packages(uses: ProgramUses, package_names: Collection[str], texts: Iterable[str]) -> set[str]:
    """Returns the other packages that the program imports, if one of package_names may load them by a computed name.

    That name is among texts, the function's strings, or in an entry point of a group such as `PACKAGE.backends`.
    """
    names = {name.partition(".")[0] for name in uses.names} - {*package_names, "partita"}
    if not (names := set(filter(is_library_module, names))):
        return set()
    prefixes = tuple(name + separator for name in package_names for separator in "._")
    entries = (entry.value for entry in list_entry_points(names) if f"{entry.group}.".startswith(prefixes))
    paths = (text.partition(":")[0].split(".") for text in (*texts, *entries))
    return {name for name, *members in paths if name in names and (not members or _has_member(name, members[0]))}


def _has_member(package_name: str, name: str) -> bool:
    """Tells a path in a package from a host or file name, such as google.com. An empty name is the end of a prefix."""
    variables = get_variables(sys.modules[package_name])
    return (
        not name or name in variables or "__getattr__" in variables or bool(find_module_spec(f"{package_name}.{name}"))
    )


def find_optional_packages(uses: Iterable[Use], package_names: Collection[str]) -> set[str]:
    """Returns the other packages in which the program assigns a variable, if the source of package_names names them."""
    roots = (use.values[0] for use in uses if use.access == "assign" and len(use.path) > 1)
    names = {item.__name__.partition(".")[0] for item in roots if type(item) is ModuleType}
    if not (names := {name for name in names if is_library_module(name)} - {*package_names, "partita"}):
        return set()
    modules = list_loaded_modules("installed").items()
    paths = {
        get_variables(module).get("__file__")
        for name, module in modules
        if name.partition(".")[0] in package_names and is_library_module(name)
    }
    return {name for name in names if any(_names_module(path, name) for path in paths if str(path).endswith(".py"))}


@functools.cache
def _names_module(path: str, name: str) -> bool:
    pattern = rf"""(import |from |["']){re.escape(name)}\b"""
    with suppress(OSError):  # A module in an archive has no such file.
        return name in (text := Path(path).read_text(errors="replace")) and bool(re.search(pattern, text))
    return False


def find_holders(objects: Iterable[object], module_names: Collection[str]) -> set[VariableKey]:
    """Returns the variables that hold one of the objects of which a copy would be unequal, such as a sentinel.

    Searches the packages of module_names.
    """
    is_sentinel: Callable[[type], bool] = functools.cache(_is_sentinel)
    sentinel_ids = {id(item) for item in objects if is_sentinel(type(item))}
    package_names = {name.partition(".")[0] for name in module_names if is_library_module(name)} - {"partita"}
    if not (sentinel_ids and package_names):
        return set()
    names = [name for name in list_loaded_modules("installed") if name.partition(".")[0] in package_names]
    holders = set()
    for key, value in list_variables(names).items():
        level = [value]
        for _ in range(_MAX_HOLDER_DEPTH):
            if not (level := [item for item in level if not (callable(item) or issubclass(type(item), ModuleType))]):
                break
            if not sentinel_ids.isdisjoint(map(id, level)):
                holders.add(key)
            level = [item for item in gc.get_referents(*level) if type(item) not in LITERAL_TYPES]
    return holders


def _is_sentinel(cls: Any) -> bool:
    return cls.__eq__ is object.__eq__ and (cls is object or is_library_module(str(cls.__module__)))
