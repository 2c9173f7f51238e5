"""Reads and updates the variables of imported modules, and the attributes of their classes."""

import abc
import functools
import importlib
import re
import sys
import threading
import types
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from contextvars import ContextVar
from pathlib import PurePath
from typing import Any, NamedTuple

from partita.udf.classes import DISPATCHER_CODE, register_overloads
from partita.udf.modules import get_globals_module, get_importable_name, is_library_module, list_loaded_modules
from partita.udf.process_settings import Setting

LITERAL_TYPES = frozenset({str, bytes, int, float, complex, bool, types.NoneType})
SETTING_TYPES = (ContextVar, Setting)
CALL_SUFFIX = "()"

_MAPPING_TYPES = (dict, defaultdict, OrderedDict, Counter)
_CONTAINER_TYPES = (*_MAPPING_TYPES, list, deque, set)
_ANONYMOUS_TYPES = (
    *(types.ModuleType, types.MethodType, types.BuiltinFunctionType, types.GenericAlias, types.UnionType),
    *(re.Pattern, PurePath, range),
)
_FUNCTION_ATTRIBUTES = ("__code__", "__defaults__", "__kwdefaults__", "__dict__", "__doc__")
_IMPORT_ATTRIBUTES = {
    *("__name__", "__file__", "__path__", "__cached__", "__spec__", "__loader__", "__package__", "__builtins__"),
    *("__annotations__", "__annotate__", "__conditional_annotations__", "__warningregistry__"),
}
PICKLE_METHODS = ("__reduce_ex__", "__reduce__", "__getstate__")


class VariableKey(NamedTuple):
    module_name: str
    qualified_name: str
    """Has a dot for an attribute. Ends with CALL_SUFFIX for the result of a cached function without parameters."""

    def __str__(self) -> str:
        return f"{self.module_name}.{self.qualified_name}"

    def get_owner(self) -> Any:
        module = importlib.import_module(self.module_name)
        return functools.reduce(getattr, self.qualified_name.split(".")[:-1], module)

    def get_value(self) -> Any:
        owner, name = self.get_owner(), self.qualified_name.rpartition(".")[2]
        if name.endswith(CALL_SUFFIX):
            return getattr(owner, name.removesuffix(CALL_SUFFIX))()
        return vars(owner)[name] if isinstance(owner, type) else getattr(owner, name)

    def set_value(self, value: object) -> None:
        owner, name = self.get_owner(), self.qualified_name.rpartition(".")[2]
        (type.__setattr__ if isinstance(owner, type) else setattr)(owner, name, value)

    def delete_value(self) -> None:
        with suppress(AttributeError):
            delattr(self.get_owner(), self.qualified_name.rpartition(".")[2])


_PROCESS_KEYS = (
    *(VariableKey("os", name) for name in ("environ", "environb")),
    *(VariableKey("sys", name) for name in ("stdin", "stdout", "stderr", "modules")),
    VariableKey("random", "_inst"),
    VariableKey("numpy.random.mtrand", "_rand"),
    *(VariableKey("loguru", name) for name in ("logger", "logger._core")),  # Each result of bind shares the latter.
)


def map_process_objects() -> dict[int, VariableKey]:
    """Returns, by id, the objects of which each process uses its own: they are neither stored nor compared."""
    values = list_variables((), (key for key in _PROCESS_KEYS if key.module_name in sys.modules))
    return {id(value): key for key, value in values.items() if value is not None}


def map_installed_variables() -> dict[int, VariableKey]:
    """Returns the first key of each value, by its id. In sys.modules, a module precedes those that import it."""
    return {
        id(value): VariableKey(module_name, name)
        for module_name, module in reversed(list_loaded_modules("installed").items())
        if module_name not in ("builtins", "sys")
        for name, value in reversed(object.__getattribute__(module, "__dict__").copy().items())
        if type(value) not in LITERAL_TYPES and not name.startswith("__")
    }


def list_variables(module_names: Iterable[str], installed_keys: Iterable[VariableKey] = ()) -> dict[VariableKey, Any]:
    """Returns those of installed_keys that exist, followed by all variables of the modules."""
    variables = {}
    for key in sorted(installed_keys):
        with suppress(ImportError, KeyError, AttributeError):
            variables[key] = key.get_value()
    for module_name in sorted(module_names):
        for name, value in sorted(vars(sys.modules[module_name]).items()):
            is_submodule = name.isidentifier() and sys.modules.get(f"{module_name}.{name}", name) is value
            if name not in _IMPORT_ATTRIBUTES and not is_submodule:
                variables.update(_walk_attributes(VariableKey(module_name, name), value))
    return variables


def _walk_attributes(key: VariableKey, value: Any) -> Iterator[tuple[VariableKey, Any]]:
    yield key, value
    if issubclass(type(value), type) and get_importable_name(value) == key:
        for name, attribute in sorted(vars(value).items()):
            if not is_derived_attribute(name, attribute):
                yield from _walk_attributes(VariableKey(key.module_name, f"{key.qualified_name}.{name}"), attribute)


def is_derived_attribute(name: str, value: object) -> bool:
    """Whether a class attribute is data that the interpreter or a metaclass maintains, such as __slotnames__."""
    is_method = type(value) in (types.FunctionType, classmethod, staticmethod, property)
    return name == "_abc_impl" or name.startswith("__annotate") or (name[0] == name[-1] == "_" and not is_method)


def list_virtual_subclasses(cls: type) -> list[type]:
    return [item for reference in abc._get_dump(cls)[0] if (item := reference())]  # type: ignore[attr-defined]


def assign_object_keys(variables: Mapping[VariableKey, Any]) -> dict[int, VariableKey]:
    """Returns one key for each value that has an identity, by its id: that of its definition, or else the first."""
    keys: dict[int, VariableKey] = {}
    for key, value in variables.items():
        if (name := get_importable_name(value)) == key:
            keys[id(value)] = key
        elif name is None and has_identity(value):
            keys.setdefault(id(value), key)
    return keys


def has_identity(value: object) -> bool:
    """Whether a copy could behave differently from value."""
    cls = type(value)
    is_builtin = cls in LITERAL_TYPES or cls in (tuple, frozenset) or value is Ellipsis or value is NotImplemented
    return not (is_builtin or issubclass(cls, _ANONYMOUS_TYPES) or cls.__module__ == "typing")


def format_shape(value: Any) -> str:
    """Equal for two values if one can take the content of the other."""
    if type(value) is types.FunctionType:
        return f"{get_globals_module(value)} {value.__code__.co_qualname} {value.__code__.co_freevars}"
    return f"{type(value).__module__}.{type(value).__qualname__}"


def extract_content(value: Any) -> Any:
    """Returns the argument of replace_content, or None if value cannot be updated in place."""
    cls: Any = type(value)
    if cls in _CONTAINER_TYPES:
        return list(value.items() if cls in _MAPPING_TYPES else value)
    if cls in SETTING_TYPES:
        with suppress(LookupError):
            return [value.get()]
        return None
    if is_library_dictionary(cls):
        return list(dict.items(value)), dict(vars(value))
    if cls is threading.local:
        return dict(vars(value))
    if cls is types.FunctionType and value.__code__ is DISPATCHER_CODE:
        return (dict(vars(value)["registry"]),)
    if cls is types.FunctionType and get_globals_module(value):
        return {name: getattr(value, name) for name in _FUNCTION_ATTRIBUTES}, list_cell_contents(value)
    has_default_pickle = all(getattr(cls, name) is getattr(object, name) for name in PICKLE_METHODS)
    if has_default_pickle and cls.__dictoffset__ and cls.__new__ is object.__new__ and not hasattr(cls, "__slots__"):
        return dict(vars(value))
    return None


def replace_content(value: Any, content: Any) -> None:
    if type(value) in SETTING_TYPES:
        value.set(*content)
        return
    if type(value) is types.FunctionType and value.__code__ is DISPATCHER_CODE:
        register_overloads(value, content)
        return
    if type(value) is types.FunctionType:
        for name, attribute in content[0].items():
            setattr(value, name, attribute)
        for index, cell_content in content[1].items():
            (value.__closure__ or ())[index].cell_contents = cell_content
        return
    if is_library_dictionary(type(value)):
        dict.clear(value)
        dict.update(value, content[0])
        content = content[1]
    container = value if type(value) in _CONTAINER_TYPES else vars(value)
    container.clear()
    if isinstance(container, list | deque):
        container.extend(content)
    else:
        container.update(dict(content) if isinstance(container, dict) else content)


def is_library_dictionary(cls: type) -> bool:
    """Whether its whole state is its items and attributes, as for matplotlib.rcParams."""
    is_plain = issubclass(cls, dict) and not issubclass(cls, OrderedDict | defaultdict) and cls.__dictoffset__ != 0
    return is_plain and not getattr(cls, "__slots__", ()) and is_library_module(cls.__module__)


def list_cell_contents(function: types.FunctionType) -> dict[int, object]:
    """Returns the values of the closure by index. A cell may be empty."""
    contents = {}
    for index, cell in enumerate(function.__closure__ or ()):
        with suppress(ValueError):
            contents[index] = cell.cell_contents
    return contents
