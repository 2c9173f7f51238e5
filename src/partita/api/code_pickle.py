"""Pickles a function with a private copy of the program's local modules, and with installed code by name."""

import functools
import importlib.machinery
import importlib.metadata
import io
import operator
import os
import sys
import sysconfig
import types
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import cloudpickle
import xxhash

from partita.api.code_digest import CodeHasher
from partita.duckdb_adapter.function_calls import CACHE_WRAPPER_TYPE, restore_cache_wrapper
from partita.duckdb_adapter.function_globals import guard_globals
from partita.model.errors import UsageError

_STANDARD_LIBRARY = sysconfig.get_path("stdlib") + os.sep
_PACKAGE_DIRECTORY_NAMES = {"site-packages", "dist-packages"}


def serialize_code(value: object) -> tuple[bytes, str]:
    """Returns the pickle and its digest."""
    with _register_local_modules():
        try:
            (pickler := _CodePickler(file := io.BytesIO())).dump(value)
            digest = xxhash.xxh3_128_hexdigest(file.getbuffer())
            # Pickle reaches deeper. Its bytes may differ for equal code, never the reverse.
            with suppress(RecursionError):
                digest = CodeHasher(pickler).compute_digest(value)
            return file.getvalue(), digest
        except Exception as error:  # An object's __reduce__ may raise anything.
            raise UsageError(
                f"the function cannot be sent to workers: {error}. Create connections, locks and models inside it."
            ) from error


@dataclass(frozen=True)
class _DeferredCall:
    """Unpickles as the result of function(*arguments), with state as further attributes."""

    function: Callable[..., Any]
    arguments: tuple[object, ...]
    state: Mapping[str, object] | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        return self.function, self.arguments, self.state


class _CodePickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self._modules: dict[int, _DeferredCall] = {}
        """The module that holds the copy of each dictionary of global variables, by the dictionary's id."""

    def reducer_override(self, item: Any) -> Any:
        if isinstance(item, CACHE_WRAPPER_TYPE) and not _is_importable_by_workers(item):
            # cloudpickle stores a functools.cache wrapper by name. Each executor gets an empty cache instead.
            return functools.partial(restore_cache_wrapper, **item.cache_parameters()), (item.__wrapped__,)
        if type(item) is types.ModuleType and _is_local_module(item.__name__, item):
            return self._reduce_module(item)
        if (reduction := super().reducer_override(item)) is NotImplemented:
            return reduction
        if isinstance(item, types.FunctionType):
            return self._share_globals(item, *reduction)
        return _isolate_class(item, *reduction) if len(reduction) > 2 else reduction

    def _reduce_module(self, module: types.ModuleType) -> tuple[Any, ...]:
        """The attributes are the state and not an argument, so that modules may import each other."""
        attributes = {name: value for name, value in vars(module).items() if name != "__builtins__"}
        if _is_namespace_package(attributes):  # These refer to the import system of this process.
            attributes |= {"__path__": list(module.__path__), "__spec__": None, "__loader__": None}
        arguments = (self._get_module_copy(vars(module), {}),), 0
        return operator.getitem, arguments, attributes, None, None, _set_module_attributes

    def _share_globals(self, function: types.FunctionType, constructor: Any, arguments: Any, *rest: Any) -> Any:
        """cloudpickle would give the functions of a module another dictionary than the module has."""
        code, initial_globals, *other_arguments = arguments
        module = self._get_module_copy(function.__globals__, initial_globals)
        variables, names = _DeferredCall(vars, (module,)), set(_list_code_names(code))
        if "globals" in names and names.isdisjoint(("eval", "exec")):  # These need a dict, and raise NameError.
            submitted_names = frozenset(name for name in function.__globals__ if not name.startswith("__"))
            variables = _DeferredCall(guard_globals, (module, submitted_names))
        return constructor, (code, variables, *other_arguments), *rest

    def _get_module_copy(self, variables: Mapping[str, Any], initial_globals: Mapping[str, Any]) -> _DeferredCall:
        empty_module = _DeferredCall(types.ModuleType, (variables.get("__name__", ""),), initial_globals)
        return self._modules.setdefault(id(variables), empty_module)


def _list_code_names(code: types.CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _list_code_names(constant)


def _isolate_class(cls: type, constructor: Any, arguments: Any, state: Any, *rest: Any) -> tuple[Any, ...]:
    """Without cloudpickle's tracking id, loading creates a class instead of overwriting one that is in use."""
    *definition, _tracking_id, extra = arguments
    attributes, slots = state  # Sorted by name.
    in_definition_order = {name: attributes[name] for name in vars(cls) if name in attributes}
    return constructor, (*definition, None, extra), (in_definition_order | attributes, slots), *rest


def _set_module_attributes(module: types.ModuleType, attributes: Mapping[str, object]) -> None:
    """Restores their order too, because the module's functions have already added those that they use."""
    for name, value in attributes.items():
        vars(module).pop(name, None)
        vars(module)[name] = value


@contextmanager
def _register_local_modules() -> Iterator[None]:
    registered_names = cloudpickle.list_registry_pickle_by_value()
    modules = [
        module
        for name, module in list(sys.modules.items())
        if name not in registered_names and _is_local_module(name, module)
    ]
    for module in modules:
        cloudpickle.register_pickle_by_value(module)
    try:
        yield
    finally:
        for module in modules:
            cloudpickle.unregister_pickle_by_value(module)


def _is_importable_by_workers(function: Any) -> bool:
    name, module = function.__module__, sys.modules.get(function.__module__)
    if module is None or name == "__main__" or _is_local_module(name, module) or "<" in function.__qualname__:
        return False
    return operator.attrgetter(function.__qualname__)(module) is function


def _is_local_module(name: str, module: object) -> bool:
    attributes = vars(module) if isinstance(module, types.ModuleType) else {}
    if attributes.get("__name__") != name or name.partition(".")[0] == "partita":
        return False
    if _is_namespace_package(attributes):
        paths = list(attributes["__path__"])
        return bool(paths) and not any(_is_installed(name, path) for path in paths)
    path = attributes.get("__file__")
    return isinstance(path, str) and path.endswith(".py") and not _is_installed(name, path)


def _is_namespace_package(attributes: Mapping[str, object]) -> bool:
    return isinstance(attributes.get("__loader__"), importlib.machinery.NamespaceLoader)


def _is_installed(module_name: str, path: str) -> bool:
    if path.startswith(_STANDARD_LIBRARY) or _PACKAGE_DIRECTORY_NAMES.intersection(path.split(os.sep)):
        return True
    parts = Path(path).parts
    depth = module_name.count(".") + 1 + (parts[-1:] == ("__init__.py",))
    return parts[-depth:] in _list_installed_paths(Path(*parts[:-depth]))


@functools.cache
def _list_installed_paths(directory: Path) -> frozenset[tuple[str, ...]]:
    """Returns the files and directories that `pip install --target directory` has recorded, relative to it."""
    distributions = importlib.metadata.distributions(path=[str(directory)])
    files = (file for item in distributions if item.read_text("RECORD") for file in item.files or ())
    return frozenset(path.parts for file in files for path in (file, *file.parents))
