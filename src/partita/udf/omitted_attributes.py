"""Finds the attributes that a library's pickle omits, by loading a copy of the instance, and restores them.

Stored function code refers to this module by name.
"""

import functools
import inspect
import io
import os
import pickle
import weakref
from collections.abc import Collection, Iterable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from types import CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle

from partita.udf.code_names import list_paths
from partita.udf.modules import get_module_kind
from partita.udf.states import get_instance_attributes, merge_state_attributes
from partita.udf.variables import LITERAL_TYPES, PICKLE_METHODS

_MIN_HASH_BIT_COUNT = 32
_MISSING = object()
_SHARED_TYPES = (type, FunctionType, ModuleType, CodeType, weakref.ref)


@dataclass
class OmittedAttributes:
    values: dict[str, Any] = field(default_factory=dict)
    """Those to restore, sorted by name."""
    handles: list[int] = field(default_factory=list)
    """The integers of which each copy has its own, apart from file descriptors. An address cannot be restored."""
    is_lost: bool = False
    """Whether the pickle drops one that cannot be pickled, or no copy is safe to make. Then none is restored."""
    copied_ids: set[int] = field(default_factory=set)
    """Of the instances with a library's pickle that were copied together with this one."""


class _LocalPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Pickles value for this process. It refers by id to owner, _SHARED_TYPES and objects with a finalizer."""

    def __init__(self, value: object, owner: object = _MISSING) -> None:
        self._file, self._owner, self._buffers = io.BytesIO(), owner, list[pickle.PickleBuffer]()
        self._shared_objects: dict[int, object] = {0: owner}
        self.instance_ids: set[int] = set()
        super().__init__(self._file, buffer_callback=self._buffers.append)
        self.dump(value)

    def persistent_id(self, item: object) -> int | None:
        cls: Any = type(item)
        if item is self._owner:
            return 0
        if cls not in LITERAL_TYPES and (issubclass(cls, _SHARED_TYPES) or _has_finalizer(cls)):
            self._shared_objects[id(item)] = item
            return id(item)
        if cls not in LITERAL_TYPES and _has_library_pickle(cls):
            self.instance_ids.add(id(item))
        return None

    def get_content(self) -> object:
        """Returns None if the value holds a weak reference, which only has a meaning in this process."""
        is_weak = any(issubclass(type(item), weakref.ref) for item in self._shared_objects.values())
        return None if is_weak else [self._file.getvalue(), *(buffer.raw() for buffer in self._buffers)]

    def load_copy(self) -> object:
        unpickler = _LocalUnpickler(io.BytesIO(self._file.getvalue()), buffers=self._buffers)
        unpickler.shared_objects = self._shared_objects
        return unpickler.load()


class _LocalUnpickler(pickle.Unpickler):
    shared_objects: dict[int, object]

    def persistent_load(self, object_id: int) -> object:
        return self.shared_objects[object_id]


def find_omitted_attributes(instance: object) -> OmittedAttributes:
    """Returns the attributes in which a loaded copy differs from instance, if an installed class defines the pickle."""
    cls: Any = type(instance)
    result = OmittedAttributes()
    if not _has_library_pickle(cls) or _is_immutable(cls):
        return result
    try:
        if not (attributes := _list_unpickled_attributes(instance)):
            return result
        if _has_finalizer(cls):
            return OmittedAttributes(is_lost=True)
        pickler = _LocalPickler(instance)
        result.copied_ids = pickler.instance_ids
        copies = pickler.load_copy(), pickler.load_copy()
    except Exception:  # An object's __reduce__ may raise anything. The caller's own attempt reports it.
        return result
    for name, value in sorted(attributes.items()) if type(copies[0]) is cls else ():
        first, second = (get_instance_attributes(copy).get(name, _MISSING) for copy in copies)
        try:
            content = _encode_value(value, instance)
        except Exception:  # As above.
            result.is_lost |= type(first) is not type(value)
            continue
        with suppress(Exception):  # As above.
            if content is None or content == _encode_value(first, copies[0]):
                continue
        if type(value) is type(first) is int and first != second:
            result.handles += [] if all(map(_is_file_descriptor, (value, first, second))) else [value]
        elif content is not None:
            result.values[name] = value
    return replace(result, values={}) if result.is_lost else result


def can_copy(value: object) -> bool:
    """Whether value can be pickled, and its pickle loads."""
    try:
        _LocalPickler(value).load_copy()
    except Exception:  # An object's __reduce__ may raise anything.
        return False
    return True


def _is_file_descriptor(value: object) -> bool:
    return os.path.lexists(f"/proc/self/fd/{value}")


def restore_state(instance: Any, parts: tuple[Any, object, dict[str, object]]) -> None:
    """parts are the state setter and the state of instance's own reduction, and the omitted attributes."""
    set_state, state, attributes = parts
    if state is not None and (set_state := set_state or getattr(type(instance), "__setstate__", None)):
        set_state(instance, state)
    else:
        attributes = merge_state_attributes(state) | attributes
    for name, value in attributes.items():
        if hasattr(getattr(type(instance), name, None), "__objclass__"):  # A slot.
            object.__setattr__(instance, name, value)
        else:
            vars(instance)[name] = value


def _encode_value(value: object, owner: object) -> object:
    """Raises unless value can be pickled and loaded. The results for equal plain data are equal."""
    if _is_plain_data(value):
        return type(value), value
    (pickler := _LocalPickler(value, owner)).load_copy()
    return pickler.get_content()


@functools.lru_cache(4096)
def _has_finalizer(cls: type) -> bool:
    """That of a copy could release a resource of the original, such as a temporary file."""
    return type(inspect.getattr_static(cls, "__del__", None)) is FunctionType


@functools.lru_cache(4096)
def _is_immutable(cls: type) -> bool:
    """Whether it is hashed by value and no public method writes an attribute, as for Fraction."""
    methods = (method for name, method in _list_methods(cls) if name == "__setitem__" or not name.startswith("_"))
    return _is_hashed_by_value(cls) and not _list_written_attributes(methods)


def _is_hashed_by_value(cls: Any) -> bool:
    return cls.__hash__ not in (None, object.__hash__)


@functools.lru_cache(4096)
def _has_library_pickle(cls: type) -> bool:
    owners = (base for base in cls.__mro__[:-1] if vars(base).keys() & {*PICKLE_METHODS, "__setstate__"})
    has_attributes = bool(cls.__dictoffset__ or hasattr(cls, "__slots__"))
    kinds = {get_module_kind(str(base.__module__)) for base in owners}
    return has_attributes and kinds == {"installed"} and not str(cls.__module__).startswith("partita.")


def list_public_attributes(instance: object) -> list[tuple[str, Any]]:
    """Returns those with plain data, if an installed class defines the pickle. A worker must have the same ones."""
    cls: Any = type(instance)
    items = get_instance_attributes(instance).items() if _has_library_pickle(cls) else ()
    return sorted(
        (name, value)
        for name, value in items
        if type(name) is str and not name.startswith("_") and value is not None and _is_plain_data(value)
    )


def _list_unpickled_attributes(instance: Any) -> dict[str, object]:
    """Returns those that the reduction lacks or that __setstate__ names, apart from a cached hash()."""
    if not (attributes := get_instance_attributes(instance)):
        return {}
    if isinstance(reduction := instance.__reduce_ex__(pickle.HIGHEST_PROTOCOL), str):
        return {}
    state = merge_state_attributes(reduction[2:3] and reduction[2])
    set_state = getattr(type(instance), "__setstate__", None)
    reset_names = _list_written_attributes([set_state] if type(set_state) is FunctionType else [])
    return {
        name: value
        for name, value in attributes.items()
        if type(name) is str and (name in reset_names or state.get(name, _MISSING) is not value)
        if not (_is_hashed_by_value(type(instance)) and list_hash_candidates([value]))
    }


def list_hash_candidates(values: Iterable[object]) -> list[int]:
    """Returns the integers among values, and in their dictionaries, that may be results of hash()."""
    items = (item for value in values for item in (value.values() if type(value) is dict else [value]))
    return [item for item in items if type(item) is int and item.bit_length() > _MIN_HASH_BIT_COUNT]


@functools.lru_cache(4096)
def list_hash_writers(cls: type) -> list[FunctionType]:
    """Returns the methods that write the one attribute that __hash__ names, and call hash() no more often."""
    names: tuple[str, ...] = getattr(getattr(cls.__hash__, "__code__", None), "co_names", ())
    writers = []
    for _, method in _list_methods(cls) if len(names) == 1 else ():
        paths = list_paths(method.__code__)
        write_count = sum(access == "assign" and path[1:] == names for path, access in paths)
        writers += [method] if 0 < sum(path == ("hash",) for path, _ in paths) <= write_count else []
    return writers


def list_writing_methods(cls: type, used_names: Collection[str]) -> list[FunctionType]:
    """Returns the methods that write an attribute of their instance, and the methods that those name.

    A public writer counts only if it is among used_names, or if another such method names it.
    """
    methods = _list_methods(cls)
    named = [method for name, method in methods if name.startswith("_") or name in used_names]
    named += _list_named_methods(methods, named)
    writers = [method for method in named if _list_written_attributes([method])]
    return writers + _list_named_methods(methods, writers)


def _list_named_methods(methods: list[tuple[str, FunctionType]], callers: list[FunctionType]) -> list[FunctionType]:
    names = {name for caller in callers for name in caller.__code__.co_names}
    return [method for name, method in methods if name in names]


def _list_methods(cls: type) -> list[tuple[str, FunctionType]]:
    """Returns the Python methods of cls and its bases with their names, including the accessors of properties."""
    methods = []
    for name, value in (item for base in cls.__mro__ for item in vars(base).items()):
        is_wrapper = issubclass(type(value), property | classmethod | staticmethod | functools.cached_property)
        parts = [getattr(value, key, None) for key in ("fget", "fset", "__func__", "func")] if is_wrapper else [value]
        methods += [(name, item) for item in parts if type(item) is FunctionType]
    return methods


def _list_written_attributes(methods: Iterable[FunctionType]) -> set[str]:
    return {
        path[1]
        for method in methods
        for path, access in list_paths(method.__code__)
        if access in ("assign", "modify") and len(path) > 1 and path[:1] == method.__code__.co_varnames[:1]
    }


def _is_plain_data(value: object) -> bool:
    """Whether value consists of literals and built-in containers."""
    pending: list[Any] = [value]
    visited_ids = set()
    for item in pending:
        if type(item) not in (*LITERAL_TYPES, list, tuple, set, frozenset, dict):
            return False
        if type(item) not in LITERAL_TYPES and id(item) not in visited_ids:
            visited_ids.add(id(item))
            parts = (*item, *item.values()) if type(item) is dict else item
            pending += (part for part in parts if type(part) not in LITERAL_TYPES)
    return True
