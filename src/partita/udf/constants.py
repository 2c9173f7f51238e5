"""Copies of a module's small variables, for a worker whose import gives another value, as date.today() may."""

import io
import pickle
import types
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import Any

from partita.udf.modules import is_library_module
from partita.udf.omitted_attributes import can_copy
from partita.udf.state_digest import StateHasher, is_environment_copy
from partita.udf.variables import VariableKey, extract_content, replace_content

_MAX_OBJECT_COUNT = 2000
_MAX_PICKLE_BYTES = 16 << 10


def pickle_constants(hasher: StateHasher, keys: Iterable[VariableKey]) -> dict[VariableKey, bytes]:
    """Returns the pickles of those that are small data. A variable precedes the others that hold the same object."""
    constants, object_keys = {}, hasher.object_keys | hasher.process_keys
    for key in sorted(keys, key=lambda key: not hasher.is_owner(key)):
        if not (callable(value := hasher.variables[key]) or isinstance(value, types.ModuleType)):
            with suppress(Exception):  # An object's __reduce__ may raise anything.
                _ConstantPickler(file := _BoundedFile(), object_keys, hasher.is_owner(key)).dump(value)
                if not is_library_module(key.module_name) or can_copy(value):  # A package's pickle may not load.
                    constants[key] = file.getvalue()
    return constants


def restore_constant(key: VariableKey, data: bytes, current_value: object) -> None:
    value = _ConstantUnpickler(io.BytesIO(data)).load()
    if (
        current_value is not value
        and type(current_value) is type(value)
        and (content := extract_content(value)) is not None
    ):
        replace_content(current_value, content)
    else:
        key.set_value(value)


class _BoundedFile(io.BytesIO):
    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > _MAX_PICKLE_BYTES:
            raise pickle.PicklingError("the value is too large")
        return super().write(data)


class _ConstantPickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, object_keys: Mapping[int, VariableKey], is_owner: bool) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self._object_keys, self._is_owner, self._object_count = object_keys, is_owner, 0

    def persistent_id(self, item: object) -> tuple[str, str] | None:
        self._object_count += 1
        if self._object_count > _MAX_OBJECT_COUNT or is_environment_copy(item):
            raise pickle.PicklingError("the value is too large, or holds the environment")
        key = None if self._is_owner and self._object_count == 1 else self._object_keys.get(id(item))
        return key and (key.module_name, key.qualified_name)


class _ConstantUnpickler(pickle.Unpickler):
    def persistent_load(self, reference: Any) -> object:
        return VariableKey(*reference).get_value()
