"""Loads stored code whose classes define __hash__. Stored function code refers to this module by name.

Pickle creates a class empty and loads its attributes afterwards. If those reach a set or dict of its instances, the
keys get wrong hashes. The code is then loaded a second time, into the complete classes of the first load.
"""

import functools
import io
import pickle
from collections.abc import Callable, Sequence
from enum import Enum
from typing import Any

import msgspec

from partita.duckdb_adapter.function_globals import link_installed_modules
from partita.model.errors import PermanentTaskError


def load_code(code: bytes) -> object:
    result = (loader := _CodeLoader(code, ())).load()
    if loader.has_hashed_incomplete_class or loader.list_lost_keys():
        result = (loader := _CodeLoader(code, loader.classes)).load()
        if keys := loader.list_lost_keys():
            raise PermanentTaskError(
                f"a function cannot be loaded, because the hash of a {type(keys[0]).__name__} changes after its "
                "set or dict is built. Create that container in the function."
            )
    return link_installed_modules(*result)


def create_class(has_own_hash: bool, constructor: Callable[..., type], *arguments: Any) -> type:
    """_CodeLoader substitutes its own method for this function."""
    return constructor(*arguments)


def complete_class(set_class_state: Callable[[Any, Any], object], cls: type, state: object) -> None:
    if isinstance(vars(cls).get("__hash__"), _PlaceholderMethod):
        type.__delattr__(cls, "__hash__")
    set_class_state(cls, state)


class _PlaceholderMethod(functools.partialmethod[int]):
    """The __hash__ method of a class until its attributes are loaded."""


class _CodeLoader(pickle.Unpickler):
    def __init__(self, code: bytes, loaded_classes: Sequence[type]) -> None:
        super().__init__(io.BytesIO(code))
        reused_ids = {id(base) for cls in loaded_classes if _is_reusable(cls) for base in cls.__mro__}
        self._reused_classes = {index: cls for index, cls in enumerate(loaded_classes) if id(cls) in reused_ids}
        self.classes: list[type] = []
        """In the order of their creation, which is the same in every load."""
        self.has_hashed_incomplete_class = False

    def find_class(self, module_name: str, name: str) -> Any:
        value = super().find_class(module_name, name)
        if value is link_installed_modules:  # load_code links only the last copy.
            return lambda *arguments: arguments
        return self._create_class if value is create_class else value

    def list_lost_keys(self) -> list[object]:
        """Returns the keys that a lookup does not find in their loaded container."""
        container_types: tuple[Any, ...] = (dict, set, frozenset)
        containers = [value for value in self.memo.copy().values() if issubclass(type(value), container_types)]
        pairs = [(base, value) for value in containers for base in container_types if issubclass(type(value), base)]
        return [key for base, value in pairs for key in list(base.__iter__(value)) if not base.__contains__(value, key)]

    def _create_class(self, has_own_hash: bool, constructor: Callable[..., type], *arguments: Any) -> type:
        if (cls := self._reused_classes.get(len(self.classes))) is None:
            cls = constructor(*arguments)
            if has_own_hash:
                type.__setattr__(cls, "__hash__", _PlaceholderMethod(_record_hash, self))
        self.classes.append(cls)
        return cls


def _record_hash(instance: object, loader: _CodeLoader) -> int:
    loader.has_hashed_incomplete_class = True
    return id(instance)


def _is_reusable(cls: type) -> bool:
    """A second load cannot replace the values of an enumeration or the defaults of a Struct, which may be sets."""
    if "__hash__" in vars(cls):
        return True
    if issubclass(cls, Enum):
        return all(type(member.value) in (int, str) for member in cls.__members__.values())
    return not isinstance(cls, msgspec.StructMeta)
