"""Hashes what cloudpickle stores of a function, so that every process of one program computes the same digest.

The pickle itself depends on the order of sets and dictionaries, on which equal objects are shared, on file names and
line numbers, and on a random id for each class.
"""

import types
from collections import OrderedDict
from collections.abc import Iterable, Mapping
from enum import Enum
from typing import Any

import xxhash

_LITERAL_TYPES = {str, bool, float, complex, types.NoneType}
_CODE_FIELDS = (
    *("co_name", "co_code", "co_consts", "co_names", "co_varnames", "co_freevars", "co_cellvars", "co_flags"),
    *("co_argcount", "co_posonlyargcount", "co_kwonlyargcount", "co_exceptiontable"),
)
_PROCESS_ATTRIBUTES = {
    *("__file__", "__path__", "__cached__", "__spec__", "__loader__", "__module__", "__firstlineno__"),
    *("__doc__", "__slotnames__", "__warningregistry__", "_abc_impl", "_cloudpickle_submodules"),
}
"""Of functions, classes and modules. The generated docstring of a dataclass prints the sets among its defaults."""
_PICKLE_PROTOCOL = 4
"""Protocol 5 reduces arrays to buffers instead of bytes."""


class CodeHasher:
    def __init__(self, pickler: Any) -> None:
        """pickler is the cloudpickle.Pickler that decides which code is stored by value."""
        self._pickler = pickler
        self._digests: dict[int, tuple[str, object]] = {}
        """By object id. The reference keeps the id from being reused."""
        self._depths: dict[int, int] = {}
        """Of the objects whose digest is being computed, by object id."""

    def compute_digest(self, value: Any) -> str:
        if type(value) in _LITERAL_TYPES:
            return ascii(value)
        if type(value) is int:
            return hex(value)
        if type(value) is bytes:
            return f"bytes:{xxhash.xxh3_128_hexdigest(value)}"
        if (key := id(value)) in self._depths:
            return f"cycle:{len(self._depths) - self._depths[key]}"
        if key not in self._digests:
            self._depths[key] = len(self._depths)
            text = ",".join((type(value).__name__, *self._list_part_digests(value)))
            self._digests[key] = xxhash.xxh3_128_hexdigest(text.encode()), value
            del self._depths[key]
        return self._digests[key][0]

    def _list_part_digests(self, value: Any) -> Iterable[str]:
        if type(value) in (set, frozenset):
            return sorted(map(self.compute_digest, value))
        if type(value) is dict:
            # The values are visited in the order of their keys, because the digest of a cycle depends on its entry.
            items = sorted(((self.compute_digest(key), item) for key, item in value.items()), key=lambda pair: pair[0])
            return [f"{key}:{self.compute_digest(item)}" for key, item in items]
        return list(map(self.compute_digest, value if type(value) in (list, tuple) else self._list_parts(value)))

    def _list_parts(self, value: Any) -> Iterable[object]:
        if isinstance(value, types.CodeType):
            return [getattr(value, name) for name in _CODE_FIELDS]
        if isinstance(reduction := self._reduce_object(value), str):
            return getattr(value, "__module__", None), reduction
        constructor, arguments, state, list_items, dict_items = reduction[:5] + (None,) * (5 - len(reduction))
        if isinstance(value, types.FunctionType):
            return value.__code__, *map(_omit_process_attributes, state)
        if isinstance(value, type) and state:
            return (
                value.__qualname__,
                type(value),
                value.__bases__,
                _list_members(value),
                _omit_process_attributes(state[0]),
            )
        if isinstance(value, types.ModuleType):
            return value.__name__, *map(_omit_process_attributes, arguments[1:])
        if isinstance(value, set | frozenset):
            arguments = set(value)
        container_type = list if isinstance(value, OrderedDict) else dict
        return constructor, arguments, state, list(list_items or ()), container_type(dict_items or ())

    def _reduce_object(self, value: Any) -> Any:
        """Follows pickle's order of lookups. A string is the name of an object that is stored by reference."""
        if (reduction := self._pickler.reducer_override(value)) is not NotImplemented:
            return reduction
        if isinstance(value, type | types.FunctionType):
            return value.__qualname__
        reducer = self._pickler.dispatch_table.get(type(value))
        return reducer(value) if reducer else value.__reduce_ex__(_PICKLE_PROTOCOL)


def _list_members(value: type) -> list[tuple[str, object]]:
    """The state of an enumeration lacks them."""
    return [(name, member.value) for name, member in value.__members__.items()] if issubclass(value, Enum) else []


def _omit_process_attributes(attributes: Mapping[str, object]) -> dict[str, object]:
    return {name: value for name, value in attributes.items() if name not in _PROCESS_ATTRIBUTES}
