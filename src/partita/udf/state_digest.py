"""Hashes the state of an object, so that two processes can compare theirs.

A digest is independent of addresses, the hash seed, line numbers, and which equal immutable values are shared.
"""

import abc
import ctypes
import dataclasses
import functools
import importlib
import inspect
import io
import logging
import marshal
import os
import pickle
import pkgutil
import re
import sys
import types
import typing
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from enum import Enum
from pathlib import PurePath
from typing import Any

import cloudpickle
import msgspec
import xxhash

from partita.model.errors import UsageError
from partita.udf.classes import CACHE_WRAPPER_TYPE, DISPATCHER_CODE, get_member_attributes, get_member_content
from partita.udf.code_names import collect_code_names
from partita.udf.decorator_objects import reduce_decorator_object
from partita.udf.modules import get_globals_module, get_importable_name, get_module_kind, is_library_module
from partita.udf.omitted_attributes import (
    find_omitted_attributes,
    list_hash_candidates,
    list_hash_writers,
    list_public_attributes,
)
from partita.udf.states import get_instance_attributes, merge_state_attributes
from partita.udf.structs import get_struct_definition, is_default_factory
from partita.udf.variables import (
    LITERAL_TYPES,
    SETTING_TYPES,
    VariableKey,
    assign_object_keys,
    extract_content,
    format_shape,
    has_identity,
    is_derived_attribute,
    is_library_dictionary,
    list_cell_contents,
    list_virtual_subclasses,
    map_process_objects,
)

_CODE_FIELDS = (
    *("co_name", "co_code", "co_consts", "co_names", "co_varnames", "co_freevars", "co_cellvars", "co_flags"),
    *("co_argcount", "co_posonlyargcount", "co_kwonlyargcount", "co_exceptiontable"),
)
_PROCESS_ATTRIBUTES = {
    *("__file__", "__path__", "__cached__", "__spec__", "__loader__", "__builtins__", "__firstlineno__"),
    *("__slotnames__", "__warningregistry__", "__dict__", "__weakref__", "_abc_impl", "_value2member_map_"),
    "__annotations_cache__",
}
"""The source's location and the interpreter's caches, among the attributes of classes and modules."""
_ADDRESS_PATTERN = re.compile(r"(?<=:)[0-9]{7,20}\b")
"""pydantic's schemas refer to a class as NAME:ID."""
_PICKLE_PROTOCOL = 5
"""Reduces an array to a view of its buffer instead of a copy."""
_MARSHAL_VERSION = 2
"""Later versions record which strings are shared."""
IMPORTER_IDS = frozenset(map(id, (importlib.import_module, __import__, pkgutil.resolve_name, exec)))
"""Of the functions that import a module which a string names."""
_MIN_BULK_LENGTH = 32
_SORT_KEY_OBJECT_COUNT = 16
_MIN_CYCLE_SIZE, _MAX_CYCLE_COPY_COUNT = 300, 8


@dataclass
class Description:
    data_digest: str = ""
    """Omits bytecode."""
    code_digest: str = ""
    objects: list[Any] = field(default_factory=list)
    """The mutable objects that were reached. Their order is the same wherever data_digest is."""
    keys: set[VariableKey] = field(default_factory=set)
    """The variables that were reached. Their state is not part of the digests."""
    has_native_state: bool = False
    """Whether an object was reached that cannot be pickled, so that the digests miss some of its state."""
    incomplete_objects: list[Any] = field(default_factory=list)
    """The instances whose pickle drops an attribute that cannot be pickled."""
    holds_module: bool = False
    """Whether a container or instance refers to a module."""
    holds_importer: bool = False
    """Whether one refers to a function of IMPORTER_IDS."""
    classes: dict[type, bool] = field(default_factory=dict)
    """Those of the reached instances, each with whether the pickle of an instance holds its own hash()."""

    @property
    def digest(self) -> str:
        return self.data_digest + self.code_digest


@dataclass
class References:
    """What the described objects need from outside."""

    module_names: set[str] = field(default_factory=set)
    """Of definitions, and of modules that are values."""
    module_values: set[str] = field(default_factory=set)
    functions: dict[types.FunctionType, None] = field(default_factory=dict)
    """Those that were described by their code, as an ordered set."""
    installed_keys: set[VariableKey] = field(default_factory=set)
    required_keys: set[VariableKey] = field(default_factory=set)
    """The part of installed_keys that code reads by name, so that no copy can replace them."""
    has_hash_builtin: bool = False

    def add_required_key(self, key: VariableKey) -> None:
        self.installed_keys.add(key)
        self.required_keys.add(key)


class StateHasher:
    def __init__(
        self,
        variables: Mapping[VariableKey, Any],
        *,
        installed_variables: Mapping[int, VariableKey] | None = None,
        is_exact: bool = True,
        path_prefix: str = "",
    ) -> None:
        """An object among variables or installed_variables is described by its key wherever another refers to it.

        Without is_exact, a digest omits what a correct pickle may change: the state of a library's instances, the
        order of attributes, and what a metaclass derives. path_prefix is removed from strings.
        """
        self.variables, self.is_exact, self.path_prefix = variables, is_exact, path_prefix
        self.object_keys, self.process_keys = assign_object_keys(variables), map_process_objects()
        self.references = References()
        self.get_module_kind = functools.cache(get_module_kind)
        self.is_library_module = functools.cache(is_library_module)
        self._installed_variables = installed_variables or {}

    def describe_value(self, value: object) -> Description:
        return _Traversal(self).describe(value, is_owner=False)

    def describe_variable(self, key: VariableKey) -> Description:
        return _Traversal(self).describe(self.variables[key], is_owner=self.is_owner(key))

    def is_owner(self, key: VariableKey) -> bool:
        """Whether other references to the variable's value are described by key."""
        value = self.variables[key]
        return id(value) not in self.process_keys and self.object_keys.get(id(value)) == key

    def get_shape(self, key: VariableKey) -> str:
        return format_shape(self.variables[key]) if self.is_owner(key) else ""

    def find_key(self, value: object) -> VariableKey | None:
        key, own_key = self._installed_variables.get(id(value)), self.object_keys.get(id(value))
        if own_key and self.get_module_kind(own_key.module_name) == "installed":
            return own_key  # A package may export one object under several names.
        if key and has_identity(value) and not get_importable_name(value):
            self.references.installed_keys.add(key)
            return key
        return own_key

    @functools.cached_property
    def class_names(self) -> dict[str, str]:
        """Of all classes of this process, by their id in decimal notation."""
        return {str(id(cls)): type.__repr__(cls) for cls in list_all_classes()}


def list_all_classes() -> list[type]:
    classes: dict[int, type] = {}
    pending: list[type] = [object]
    while pending:
        if id(cls := pending.pop()) not in classes:
            classes[id(cls)] = cls
            pending += type.__subclasses__(cls)
    return list(classes.values())


class _Traversal:
    """Numbers mutable objects breadth-first, which tells one shared object from two equal ones."""

    def __init__(self, hasher: StateHasher, *, is_sort_key: bool = False) -> None:
        self._hasher, self._references, self._is_sort_key = hasher, hasher.references, is_sort_key
        self._result = Description()
        self._code_digests: list[str] = []
        self._copy_counts = Counter[frozenset[int]]()
        self._tokens: dict[int, tuple[str, object]] = {}
        """By object id. The reference keeps the id from being reused."""

    def describe(self, value: object, *, is_owner: bool) -> Description:
        objects, digest = self._result.objects, xxhash.xxh3_128()
        if is_owner:
            objects.append(value)
        else:
            digest.update(self._get_token(value).encode())
        for index, item in enumerate(objects):  # _get_token appends to objects.
            if self._is_sort_key and index == _SORT_KEY_OBJECT_COUNT:
                break
            digest.update(self._hash_parts(item).encode())
        self._result.data_digest = digest.hexdigest()
        self._result.code_digest = _hash_texts(self._code_digests)
        return self._result

    def _hash_parts(self, value: Any) -> str:
        parts = self._list_parts(value)
        self._result.holds_module |= type(value) is not types.FunctionType and types.ModuleType in map(type, parts)
        if type(value) is not types.FunctionType:
            self._result.holds_importer |= not IMPORTER_IDS.isdisjoint(map(id, parts))
        return _hash_texts(map(self._get_token, parts))

    def _get_token(self, value: Any) -> str:
        cls = type(value)
        if cls is str:
            return ascii(self._normalize_text(value))
        if cls in (bytes, pickle.PickleBuffer):
            return f"bytes:{xxhash.xxh3_128_hexdigest(value if cls is bytes else value.raw())}"
        if cls in LITERAL_TYPES:
            return hex(value) if cls is int else repr(value)
        if id(value) not in self._tokens:
            self._tokens[id(value)] = "cycle", value
            self._tokens[id(value)] = self._find_name(value) or self._create_token(value), value
        return self._tokens[id(value)][0]

    def _normalize_text(self, text: str) -> str:
        hasher = self._hasher
        if hasher.path_prefix:
            text = text.replace(hasher.path_prefix, "")
        if ":" in text and hasher.is_exact and any(key in hasher.class_names for key in _ADDRESS_PATTERN.findall(text)):
            return _ADDRESS_PATTERN.sub(lambda match: hasher.class_names.get(match[0], ""), text)
        return text

    def _find_name(self, value: Any) -> str | None:
        """Returns None unless a worker obtains value by its name."""
        if key := self._hasher.process_keys.get(id(value)):
            if self._hasher.is_library_module(key.module_name):
                self._references.module_names.add(key.module_name)
            return str(key)
        if key := self._hasher.find_key(value):
            self._result.keys.add(key)
            return str(key)
        if type(value) is dict and type(value.get("__name__")) is str:
            module = sys.modules.get(value["__name__"])
            value = module if getattr(module, "__dict__", None) is value else value
        if issubclass(type(value), types.ModuleType):
            self._references.module_values.add(value.__name__)
            name: tuple[str, ...] | None = (value.__name__,)
            if self._hasher.get_module_kind(value.__name__) == "pickled" and value.__name__ != "__main__":
                return None
        else:
            self._references.has_hash_builtin |= value is hash
            name = get_importable_name(value)
        if name:
            self._references.module_names.add(name[0])
        return (name and ".".join(name)) or None

    def _create_token(self, value: Any) -> str:
        cls: Any = type(value)
        if cls is types.CodeType:
            is_salted = self._hasher.is_exact and _is_salted_hash_method(value)
            self._code_digests.append(str(value.co_names) if is_salted else _hash_code(value))
            return "code"
        if issubclass(cls, type) and (self._is_sort_key or value.__module__ == "builtins"):
            return str(value.__name__)
        is_hashed_by_value = cls.__hash__ not in (None, object.__hash__) and not self._is_program_class(cls)
        if is_hashed_by_value or not has_identity(value):
            return self._hash_parts(value)
        self._result.objects.append(value)
        return f"#{len(self._result.objects)}"

    def _is_program_class(self, cls: type) -> bool:
        return self._hasher.get_module_kind(str(cls.__module__)) != "installed"

    def _list_parts(self, value: Any) -> list[object]:
        cls = type(value)
        if cls in (list, tuple):
            return [cls.__name__, *self._compress_items(value)]
        if cls in (set, frozenset):
            return [cls.__name__, *self._list_set_parts(value)]
        if cls is dict:
            return ["dict", "environment"] if is_environment_copy(value) else self._list_dict_parts(value)
        if cls is types.FunctionType:
            return self._list_function_parts(value)
        if issubclass(cls, type):
            return self._list_class_parts(value)
        if issubclass(cls, types.ModuleType):
            return [value.__name__, *self._flatten_attributes(vars(value), _PROCESS_ATTRIBUTES)]
        if self._hasher.is_exact or not self._is_library_class(cls):
            parts, omitted = self._list_instance_parts(value), find_omitted_attributes(value)
            self._count_copies(cls, omitted.copied_ids)
            self._result.classes[cls] = self._result.classes.get(cls) or _holds_own_hash(value, parts)
            self._result.incomplete_objects += [value] if omitted.is_lost else []
            if self._hasher.is_exact and (omitted.values or omitted.handles):
                parts += [*self._flatten_attributes(omitted.values), *omitted.handles]
            return [cls, *parts, *self._hash_attributes(value)]
        return [cls, *self._list_program_objects(value)]

    def _count_copies(self, cls: type, copied_ids: set[int]) -> None:
        """In a cycle, the copy of each instance holds all the others, which takes quadratic time."""
        if len(copied_ids) >= _MIN_CYCLE_SIZE:
            self._copy_counts[ids := frozenset(copied_ids)] += 1
            if self._copy_counts[ids] > _MAX_CYCLE_COPY_COUNT:
                raise UsageError(
                    f"it holds a {cls.__qualname__} among {len(ids)} objects that refer to each other, whose pickles "
                    "omit attributes. Create them in the function."
                )

    def _hash_attributes(self, instance: object) -> list[str]:
        """Returns a digest of each public attribute that a library's pickle may omit."""
        return [
            _Traversal(self._hasher).describe(item, is_owner=False).digest for item in list_public_attributes(instance)
        ]

    def _compress_items(self, items: Collection[Any]) -> Iterable[object]:
        """Replaces many literals by one digest."""
        if len(items) < _MIN_BULK_LENGTH or not LITERAL_TYPES.issuperset(map(type, items)):
            return items
        return [len(items), marshal.dumps(self._remove_prefixes(items), _MARSHAL_VERSION)]

    def _remove_prefixes(self, items: Iterable[Any]) -> list[Any]:
        prefix = self._hasher.path_prefix
        return [item.replace(prefix, "") if type(item) is str else item for item in items] if prefix else list(items)

    def _list_set_parts(self, items: Collection[Any]) -> Iterable[object]:
        item_types = set(map(type, items))
        if self._hasher.is_exact and item_types <= {int, float}:
            return self._compress_items(items)  # Their order is the same in every process, so code can rely on it.
        if item_types <= LITERAL_TYPES:
            encoded = (marshal.dumps(item, _MARSHAL_VERSION) for item in self._remove_prefixes(items))
            return [len(items), sum(map(xxhash.xxh3_128_intdigest, encoded))]
        if self._is_sort_key:
            return [len(items)]
        return [_count_found_keys(items), *sorted(items, key=self._compute_sort_key)]

    def _compute_sort_key(self, item: object) -> str:
        return _Traversal(self._hasher, is_sort_key=True).describe(item, is_owner=False).digest

    def _list_dict_parts(self, items: Mapping[Any, Any]) -> list[object]:
        return ["dict", _count_found_keys(items), *self._compress_items(items), *self._compress_items(items.values())]

    def _flatten_attributes(
        self, attributes: Mapping[Any, object], omitted_names: Collection[str] = ()
    ) -> list[object]:
        items = [item for item in attributes.copy().items() if item[0] not in omitted_names]  # type: ignore[attr-defined]
        if not self._hasher.is_exact and all(type(name) is str for name, _ in items):
            items.sort(key=lambda item: item[0])
        return [len(items), *(part for item in items for part in item)]

    def _list_function_parts(self, function: types.FunctionType) -> list[object]:
        if function.__code__ is DISPATCHER_CODE:  # Its closure holds a cache.
            return ["singledispatch", *self._flatten_attributes(dict(vars(function)["registry"]))]
        self._references.functions[function] = None
        parts: list[object] = [function.__code__, function.__name__, function.__doc__, function.__defaults__]
        cells = {function.__code__.co_freevars[index]: item for index, item in list_cell_contents(function).items()}
        for attributes in (function.__kwdefaults__ or {}, vars(function), cells):
            parts += self._flatten_attributes(attributes, ("__classdict__",))  # The class has its own description.
        if self._hasher.is_exact:  # Since Python 3.14, reading __annotations__ evaluates them, which may raise.
            annotate = getattr(function, "__annotate__", None)
            parts += [annotate] if annotate else self._flatten_attributes(function.__annotations__)
        module_name = get_globals_module(function)
        if module_name and self._hasher.get_module_kind(module_name) == "shipped":
            self._references.module_names.add(module_name)
            return [*parts, module_name]
        names = sorted(collect_code_names(function.__code__).global_names & function.__globals__.keys())
        variables = {name: function.__globals__[name] for name in names if name != "__builtins__"}
        if module_name is None:
            return parts + self._flatten_attributes(variables)
        self._references.module_names.add(module_name)
        for name, value in variables.items():
            if not (callable(value) or isinstance(value, types.ModuleType) or name.startswith("__")):
                self._references.add_required_key(VariableKey(module_name, name))
        return [*parts, module_name]

    def _list_class_parts(self, cls: Any) -> list[object]:
        parts: list[object] = [cls.__name__, type(cls), cls.__bases__]
        if isinstance(cls, abc.ABCMeta):
            parts.append(frozenset(list_virtual_subclasses(cls)))
        members = cls.__members__ if issubclass(cls, Enum) else {}
        parts += self._flatten_attributes(dict(members))
        if get_importable_name(cls):  # Its attributes are variables of their own.
            is_compared = self._hasher.is_exact and self._is_program_class(cls)
            return parts + (_list_field_settings(cls) if is_compared else [])
        omitted_names = _PROCESS_ATTRIBUTES | members.keys()
        if not self._hasher.is_exact or members:
            omitted_names |= {name for name, value in vars(cls).items() if is_derived_attribute(name, value)}
        if not self._hasher.is_exact and members:
            omitted_names |= {"__new__", "__new_member__", "_generate_next_value_", "_new_member_"}
        if _has_generated_docstring(cls):
            omitted_names |= {"__doc__"}
        if isinstance(cls, msgspec.StructMeta):
            parts.append(get_struct_definition(cls))
            omitted_names |= {"__post_init__"}
        if not self._hasher.is_exact:  # cloudpickle replaces slots by a __dict__.
            omitted_names |= {name for name, value in vars(cls).items() if type(value) is types.MemberDescriptorType}
        return parts + self._flatten_attributes(vars(cls), omitted_names)

    def _list_instance_parts(self, value: Any) -> list[object]:
        cls = type(value)
        if cls in SETTING_TYPES:
            return list(extract_content(value) or ())
        if is_library_dictionary(cls):  # Its own __getitem__ may compute and store a value.
            return [*self._list_dict_parts(dict(dict.items(value))), *self._flatten_attributes(vars(value))]
        if cls.__module__.startswith("partita.") or issubclass(cls, logging.Handler):
            return []
        if issubclass(cls, logging.Logger):
            return [value.name]
        if issubclass(cls, PurePath):
            return [str(value)]
        if issubclass(cls, Enum):
            attributes = self._flatten_attributes(get_member_attributes(value))
            return [value.name, value.value, *get_member_content(value), *attributes]
        if cls is CACHE_WRAPPER_TYPE:
            return [value.cache_parameters(), *self._flatten_attributes(vars(value), ("cache_parameters",))]
        if cls is typing.TypeVar:
            return [value.__name__, value.__bound__, value.__constraints__]
        if cls in (typing.ParamSpecArgs, typing.ParamSpecKwargs):
            return []
        if issubclass(cls, io.IOBase) and cls not in (io.StringIO, io.BytesIO):
            return [name] if type(name := getattr(value, "name", None)) is str else []
        if (cls.__module__, cls.__name__) == ("sqlite3", "Connection"):
            return _describe_database(value)
        if (cls.__module__, cls.__name__) == ("torch.storage", "TypedStorage"):
            return [value.dtype, value._untyped_storage]
        if (cls.__module__, cls.__name__) == ("torch.storage", "UntypedStorage") and value.data_ptr():
            storage = value.cpu()  # Its pickle would hold its address.
            content = (ctypes.c_char * storage.nbytes()).from_address(storage.data_ptr())
            return [str(value.device), xxhash.xxh3_128_hexdigest(content)]
        if (cls.__module__, cls.__name__) == ("ahocorasick", "Automaton") and (parts := _describe_automaton(value)):
            return parts
        return self._list_reduction_parts(value)

    def _list_reduction_parts(self, value: Any) -> list[object]:
        cls: Any = type(value)
        reduction = None if cls.__module__ == "_thread" else _reduce_object(value)
        if not isinstance(reduction, tuple):
            self._result.has_native_state |= reduction is None and cls.__module__ != "_thread"
            if reduction is not None:
                self._references.module_names.add(str(getattr(value, "__module__", cls.__module__)))
            return [reduction, *self._flatten_attributes(read_attributes(value))]
        constructor, arguments, state, list_items, dict_items = reduction[:5] + (None,) * (5 - len(reduction))
        if isinstance(value, set | frozenset):
            arguments = (frozenset(value),)
        if str(getattr(constructor, "__module__", "")).startswith("cloudpickle"):
            constructor = constructor.__name__  # The function does not depend on that package.
        parts: list[object] = [constructor, arguments, tuple(list_items or ())]
        parts += self._list_dict_parts(dict(dict_items or ()))
        if type(state) is tuple and not hasattr(cls, "__setstate__"):
            state = merge_state_attributes(state)
        for item in state if type(state) is tuple else [state]:
            # scikit-learn's vectorizers cache an address.
            is_dict = type(item) is dict  # An empty __dict__ may be absent until it is read.
            parts += (
                self._flatten_attributes(item, ("_stop_words_id",)) if is_dict and item else [None if is_dict else item]
            )
        if self._is_program_class(cls) and self._may_lose_attributes(cls):
            parts += self._flatten_attributes(get_instance_attributes(value))
        return parts

    def _may_lose_attributes(self, cls: type) -> bool:
        """A __getstate__ outside the standard library omits them on purpose. The program's __reduce__ does not."""
        reducers = [base for base in cls.__mro__[:-1] if vars(base).keys() & {"__reduce__", "__reduce_ex__"}]
        state_owner = next(base for base in cls.__mro__ if "__getstate__" in vars(base))
        is_standard = str(state_owner.__module__).partition(".")[0] in sys.stdlib_module_names
        return bool(reducers) and (is_standard or self._is_program_class(reducers[0]))

    def _is_library_class(self, cls: type) -> bool:
        return self._hasher.is_library_module(str(cls.__module__))

    def _list_program_objects(self, value: object) -> list[object]:
        """Returns the program's functions and instances that a library's instance holds, and its _hash_attributes."""
        digests = set(self._hash_attributes(value))
        found, pending, visited = [], self._list_instance_parts(value), {id(value): value}
        while pending:
            cls = type(item := pending.pop())
            if cls in LITERAL_TYPES or id(item) in visited:
                continue
            visited[id(item)] = item
            if self._find_name(item) or issubclass(cls, type | types.ModuleType | types.CodeType):
                continue
            if self._is_program_class(cls) or (cls is types.FunctionType and not get_globals_module(item)):  # type: ignore[arg-type]
                found.append(item)
            elif self._is_library_class(cls):
                pending += self._list_instance_parts(item)
                digests.update(self._hash_attributes(item))
            else:
                pending += self._list_parts(item)
        return [*found, *sorted(digests)]


def _holds_own_hash(instance: object, parts: list[object]) -> bool:
    """Whether parts hold a result of the builtin hash that the instance's __hash__ method returns."""
    cls: Any = type(instance)
    method = cls.__hash__
    names = method.__code__.co_names if type(method) is types.FunctionType else ()
    if not (names and ("hash" in names or "__hash__" in names or list_hash_writers(cls))):
        return False
    candidates = list_hash_candidates(parts)
    with suppress(TypeError):  # A field may be unhashable.
        return bool(candidates) and hash(instance) in candidates
    return False


def is_environment_copy(value: object) -> bool:
    """Such a dictionary counts as state of the process, so that the submitter's secrets are not stored."""
    if type(value) is not dict or "PATH" not in value:
        return False
    return 2 * len(os.environ.keys() & value.keys()) > len(os.environ)  # Either may have changed since the copy.


def _reduce_object(value: Any) -> Any:
    """Returns None for an object that cannot be pickled, whose native state is then invisible."""
    try:
        reducer = cloudpickle.Pickler.dispatch_table.get(type(value))
        return reduce_decorator_object(value) or (reducer(value) if reducer else value.__reduce_ex__(_PICKLE_PROTOCOL))
    except Exception:  # An object's __reduce__ may raise anything.
        return None


def read_attributes(value: object) -> dict[str, object]:
    try:
        return dict(getattr(value, "__dict__", {})) | get_instance_attributes(value)
    except (TypeError, AttributeError):  # A native object.
        return {}


def _count_found_keys(container: Collection[Any]) -> int:
    """A key whose hash changed while it was loaded is not found."""
    if LITERAL_TYPES.issuperset(map(type, container)):
        return len(container)
    return sum(key in container for key in container)


def _describe_database(connection: Any) -> list[object]:
    """Returns nothing for a closed connection."""
    try:
        return [connection.total_changes, *map(tuple, connection.execute("SELECT * FROM pragma_database_list"))]
    except connection.Error:
        return []


def _list_field_settings(cls: Any) -> list[object]:
    """Returns the defaults and constraints of a msgspec or pydantic model, which no attribute of its class holds."""
    if isinstance(cls, msgspec.StructMeta):
        return [item for item in cls.__struct_defaults__ if not is_default_factory(item)]
    fields = vars(cls).get("__pydantic_fields__", {})
    return [(name, item.default, item.alias, tuple(item.metadata)) for name, item in fields.items()]


def _describe_automaton(automaton: Any) -> list[object]:
    """Its pickle holds uninitialized padding. Returns nothing if it is empty, or its keys are not text."""
    settings = automaton.__reduce__()[1][1:-1]  # Without the nodes and the values.
    has_text_keys = sys.modules["ahocorasick"].KEY_STRING in settings[2:3]
    return [settings, tuple(automaton.keys()), tuple(automaton.values())] if has_text_keys else []


def _is_salted_hash_method(code: types.CodeType) -> bool:
    """A __hash__ method that attrs generates holds the hash of a string."""
    return code.co_name == "__hash__" and code.co_filename.startswith("<attrs generated")


def _hash_code(code: types.CodeType) -> str:
    return _hash_texts(_format_constant(getattr(code, name)) for name in _CODE_FIELDS)


def _format_constant(value: object) -> str:
    if isinstance(value, types.CodeType):
        return _hash_code(value)
    if isinstance(value, tuple | frozenset):
        texts = list(map(_format_constant, value))
        return f"({_hash_texts(texts)})" if isinstance(value, tuple) else _hash_texts(sorted(texts))
    return hex(value) if type(value) is int else ascii(value)


def _hash_texts(texts: Iterable[str]) -> str:
    return xxhash.xxh3_128_hexdigest(",".join(texts).encode(errors="surrogatepass"))


def _has_generated_docstring(cls: type) -> bool:
    """That of a dataclass prints the defaults of its fields, which can hold sets and addresses."""
    if not dataclasses.is_dataclass(cls) or not str(cls.__doc__).startswith(f"{cls.__name__}("):
        return False
    return cls.__doc__ == cls.__name__ + str(inspect.signature(cls)).replace(" -> None", "")
