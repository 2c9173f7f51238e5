"""Decides how each module reaches a worker: installed there, shipped as source, or with its definitions pickled."""

import functools
import importlib.machinery
import importlib.util
import os
import pkgutil
import sys
import sysconfig
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from importlib.machinery import ModuleSpec, NamespaceLoader, SourceFileLoader
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any, Literal

ModuleKind = Literal["installed", "shipped", "pickled"]

_STANDARD_LIBRARY = sysconfig.get_path("stdlib") + os.sep
_PACKAGE_DIRECTORY_NAMES = {"site-packages", "dist-packages"}


def get_module_kind(name: str) -> ModuleKind:
    """A local module is "pickled" if an import of its source would not reproduce it.

    That holds for __main__, for a module whose import has not ended, and under an import hook such as pytest's.
    """
    variables = get_variables(sys.modules.get(name))
    if name == "__main__" or variables.get("__name__") == "__main__" or name not in sys.modules:
        return "pickled"
    spec = variables.get("__spec__")
    if not isinstance(spec, ModuleSpec) or not _is_local(spec):
        return "installed"
    return "shipped" if _has_source(spec) and not getattr(spec, "_initializing", False) else "pickled"


def is_library_module(name: str) -> bool:
    """Whether the module is installed, and is not part of the standard library."""
    return name.partition(".")[0] not in sys.stdlib_module_names and get_module_kind(name) == "installed"


def list_loaded_modules(kind: ModuleKind) -> dict[str, ModuleType]:
    """Returns them by name, in the order in which their imports ended."""
    return {
        name: module
        for name, module in sys.modules.copy().items()
        if get_variables(module).get("__name__") == name and get_module_kind(name) == kind
    }


def list_loaded_packages() -> set[str]:
    """Returns the top-level names of the installed modules outside the standard library."""
    return {name.partition(".")[0] for name in list_loaded_modules("installed")} - sys.stdlib_module_names


def import_installed_modules(names: Iterable[str]) -> None:
    """Skips those that the program has created without an import. A function that needs one fails at its own import."""
    for name in names:
        with suppress(Exception, SystemExit):  # A module's top level may raise anything.
            importlib.import_module(name)


def find_shipped_spec(name: str) -> ModuleSpec | None:
    """Returns the spec of a module that is shipped as source, whether or not it is loaded. Imports nothing."""
    spec = find_module_spec(name)
    if name in sys.modules:
        return spec if get_module_kind(name) == "shipped" else None
    return spec if spec and _is_local(spec) and _has_source(spec) else None


def list_submodules(name: str) -> Iterator[str]:
    """Yields the names of all modules below a package, whether or not they are loaded."""
    spec = find_shipped_spec(name)
    for item in pkgutil.iter_modules(list((spec and spec.submodule_search_locations) or ()), f"{name}."):
        yield item.name
        yield from list_submodules(item.name)


def get_globals_module(function: FunctionType) -> str | None:
    """Returns the importable module whose variables function uses, or None if they must be pickled."""
    name = function.__globals__.get("__name__", "")
    is_module = get_variables(sys.modules.get(name)) is function.__globals__
    return name if is_module and get_module_kind(name) != "pickled" else None


def get_importable_name(value: Any) -> tuple[str, str] | None:
    """Returns the module and qualified name under which a worker can import a class or other callable."""
    with suppress(Exception):  # A proxy's __getattr__ may raise anything.
        if callable(value):
            module_name, name = value.__module__, value.__qualname__
            first_name, *attribute_names = name.split(".")
            found = functools.reduce(getattr, attribute_names, vars(sys.modules[module_name])[first_name])
            if found is value and get_module_kind(module_name) != "pickled":
                return module_name, name
    return None


def is_installed_path(path: str) -> bool:
    return path.startswith(_STANDARD_LIBRARY) or not _PACKAGE_DIRECTORY_NAMES.isdisjoint(path.split(os.sep))


def get_variables(module: object) -> Mapping[str, Any]:
    """Unlike vars, this does not trigger the import of a lazy module."""
    variables: Mapping[str, Any] = object.__getattribute__(module, "__dict__") if _is_module(module) else {}
    return variables


def _is_module(value: object) -> bool:
    return issubclass(type(value), ModuleType)


def find_module_spec(name: str) -> ModuleSpec | None:
    if name in sys.modules:
        return get_variables(sys.modules[name]).get("__spec__")
    if not (parent_name := name.rpartition(".")[0]):
        return importlib.util.find_spec(name) if name.isidentifier() else None
    parent = find_module_spec(parent_name)
    finders = filter(None, map(pkgutil.get_importer, (parent and parent.submodule_search_locations) or ()))
    return next(filter(None, (finder.find_spec(name) for finder in finders)), None)


def _has_source(spec: ModuleSpec) -> bool:
    """A namespace package has no loader until it is imported."""
    return isinstance(spec.loader, SourceFileLoader | NamespaceLoader | None)


def _is_local(spec: ModuleSpec) -> bool:
    if spec.name.partition(".")[0] == "partita":
        return False
    paths = [spec.origin] if spec.has_location and spec.origin else list(spec.submodule_search_locations or ())
    return bool(paths) and all(_is_local_path(spec.name, path) for path in paths)


@functools.cache
def _is_local_path(name: str, path: str) -> bool:
    """A native extension must be installed. So must a package of `pip install --target` that has one."""
    if is_installed_path(path) or path.endswith(tuple(importlib.machinery.EXTENSION_SUFFIXES)):
        return False
    parts = Path(path).parts
    depth = name.count(".") + 1 + (parts[-1] == "__init__.py")
    return depth >= len(parts) or parts[-depth] not in _list_installed_names(Path(*parts[:-depth]))


@functools.cache
def _list_installed_names(directory: Path) -> frozenset[str]:
    """Returns the entries of directory that pip has installed, and that are native or found through PYTHONPATH."""
    is_on_path = str(directory) in map(os.path.abspath, os.environ.get("PYTHONPATH", "").split(os.pathsep))
    records = [path.read_text() for path in directory.glob("*.dist-info/RECORD")]
    lines = (line for record in records if is_on_path or ".so," in record for line in record.splitlines())
    return frozenset(line.partition(",")[0].partition("/")[0] for line in lines)
