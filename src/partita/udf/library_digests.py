"""Hashes every variable and class attribute of installed modules, so that two processes can list those that differ.

Unlike StateHasher, this is fast enough for whole packages, and runs no Python method of the objects.
"""

import abc
import functools
import gc
import marshal
import operator
import re
import sys
import threading
import types
from collections import defaultdict, deque
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import PurePath
from typing import Any, cast

import xxhash

from partita.udf.caches import list_singletons
from partita.udf.classes import CACHE_WRAPPER_TYPE, DISPATCHER_CODE
from partita.udf.modules import (
    get_variables,
    import_installed_modules,
    is_library_module,
    list_loaded_modules,
    list_loaded_packages,
)
from partita.udf.process_state import (
    has_process_data,
    is_displayed_value,
    is_process_attribute,
    is_process_module,
    is_resource_class,
    list_process_names,
)
from partita.udf.variables import (
    CALL_SUFFIX,
    LITERAL_TYPES,
    SETTING_TYPES,
    VariableKey,
    has_identity,
    is_derived_attribute,
    list_variables,
    list_virtual_subclasses,
    map_process_objects,
)

Leaves = dict[int, int]
"""The digests of the parts of one variable, by the digest of their path. An order has a negative key."""
ADDRESS_PATH = -(1 << 65)
"""The key of the digest of all addresses in a variable, which its other leaves omit. No path has this value."""

_Tables = dict[int, tuple[int, object]]
"""The digests of large containers by their id, each with the container."""
_Labels = dict[int, tuple[Sequence[tuple[object, object]], object]]
"""The labelled parts of objects by their id, each with the object."""

_HEAP_TYPE_FLAG, _IMMUTABLE_TYPE_FLAG = 1 << 9, 1 << 8
_MARSHAL_VERSION = 2
_OPAQUE_TYPES: tuple[Any, ...] = (
    *(types.FrameType, types.GenericAlias, types.UnionType, types.CodeType),
    *(types.GetSetDescriptorType, types.MemberDescriptorType),
)
_NATIVE_ATTRIBUTES: dict[type, tuple[str, ...]] = {
    types.CellType: ("cell_contents",),
    types.MethodType: ("__func__", "__self__"),
    types.BuiltinFunctionType: ("__name__", "__module__"),
    types.MethodDescriptorType: ("__qualname__",),
    types.WrapperDescriptorType: ("__qualname__",),
    staticmethod: ("__func__",),
    classmethod: ("__func__",),
    property: ("fget", "fset"),
    functools.cached_property: ("func",),
    functools.partial: ("func", "args", "keywords"),
    re.Pattern: ("pattern", "flags"),
    CACHE_WRAPPER_TYPE: ("__wrapped__",),
}
_VALUE_MODULES = {"datetime", "decimal", "zoneinfo", "array", "builtins", "numpy"}
"""Their native objects have a __reduce__ method that is cheap and has no side effect."""
_LAZY_IMPORT_TYPE: Any = getattr(types, "LazyImportType", None)
UNRESOLVED = -1
"""The digest of a `lazy import` of Python 3.15 that has not run."""
_ADDRESS_PATTERN = re.compile(r"(?<= at 0x)[0-9a-f]+")
_MAX_LABEL_COUNT = 256
_MIN_TABLE_LENGTH = 10_000


@dataclass
class LibraryDigests:
    modules: dict[str, dict[str, int] | None] = field(default_factory=dict)
    """By module name and qualified name. None for a module that cannot be imported."""
    package_names: set[str] = field(default_factory=set)
    """Those that a fresh process has hashed, apart from the standard library."""
    abstract_keys: set[VariableKey] = field(default_factory=set)
    registrations: set[tuple[VariableKey, str]] = field(default_factory=set)
    """Abstract classes, each with the repr of a virtual subclass."""

    def add_modules(self, module_names: Iterable[str], *, resolves_imports: bool = False) -> None:
        process_ids, memo = map_process_objects().keys(), dict[int, tuple[int, object]]()
        tables: _Tables = {}
        for module_name in (name for name in module_names if name not in self.modules):
            digests = self.modules[module_name] = {}
            for name, value in _list_members(module_name):
                if type(value) is _LAZY_IMPORT_TYPE and resolves_imports:
                    with suppress(Exception):  # The module may be absent on this platform.
                        value = value.resolve()
                if (entry := memo.get(id(value))) is None:
                    entry = memo[id(value)] = hash_value(value, process_ids, tables), value
                digests[name] = entry[0]
                if type(value) is not types.FunctionType and _is_abstract_class(value, module_name, name):
                    self.abstract_keys.add(VariableKey(module_name, name))

    def read_registrations(self) -> None:
        for key in self.abstract_keys:
            self.registrations |= {(key, type.__repr__(cls)) for cls in list_virtual_subclasses(key.get_value())}


def _is_abstract_class(value: Any, module_name: str, name: str) -> bool:
    return issubclass(type(value), abc.ABCMeta) and (value.__module__, value.__qualname__) == (module_name, name)


def hash_fresh_modules(
    root_names: Iterable[str], module_names: Collection[str], package_names: set[str]
) -> LibraryDigests:
    """Runs in a fresh process. Hashes those of module_names that are in package_names, or that root_names need.

    Each module that the import of root_names has not loaded is hashed before a later import can change it.
    """
    earlier_names = list_loaded_packages()
    import_installed_modules(root_names)
    package_names = package_names | (list_loaded_packages() - earlier_names)
    loaded_names, digests = set(sys.modules), hash_loaded_modules(module_names, package_names)
    selected_names = _select_modules(module_names, package_names)
    for name in (name for name in selected_names if name not in digests.modules):
        import_installed_modules([name])
        new_names, loaded_names = sys.modules.keys() - loaded_names, set(sys.modules)
        digests.add_modules(new_names & selected_names.keys(), resolves_imports=True)
    digests.read_registrations()
    digests.modules = dict.fromkeys(selected_names) | digests.modules
    return digests


def hash_loaded_modules(module_names: Iterable[str], package_names: set[str]) -> LibraryDigests:
    digests = LibraryDigests(package_names=package_names)
    names = [name for name in _select_modules(module_names, package_names) if name in sys.modules]
    digests.add_modules(names, resolves_imports=True)
    digests.read_registrations()
    return digests


def list_compared_modules(package_names: Collection[str] | None = None) -> dict[str, None]:
    """Returns the loaded modules of the standard library and of package_names, or of all, as an ordered set."""
    modules = list_loaded_modules("installed").items()
    # Without a spec, no import has created the module.
    names = [name for name, item in modules if not is_process_module(name) and get_variables(item).get("__spec__")]
    return dict.fromkeys(names) if package_names is None else _select_modules(names, package_names)


def _select_modules(module_names: Iterable[str], package_names: Collection[str]) -> dict[str, None]:
    names = {*package_names, *sys.stdlib_module_names}
    return {name: None for name in module_names if name.partition(".")[0] in names}


def inspect_fresh_variables(
    root_names: Iterable[str], keys: Iterable[VariableKey]
) -> dict[VariableKey, tuple[Leaves, set[VariableKey]]]:
    """Runs in a fresh process. Returns the leaves of each variable, and the variables that hold the same object."""
    import_installed_modules(root_names)
    leaves, holders = hash_leaves(keys), defaultdict[int, set[VariableKey]](set)
    ids = {key: id(value) for key, value in list_variables((), keys).items() if _is_mutable_data(value)}
    for module_name in list_compared_modules() if ids else ():
        for name, value in _list_members(module_name):
            holders[id(value)].add(VariableKey(module_name, name))
    return {key: (leaves[key], holders[ids.get(key, 0)]) for key in leaves}


def hash_initialized_modules(
    root_names: Iterable[str], initializers: Iterable[VariableKey], module_names: Iterable[str]
) -> LibraryDigests:
    """Runs in a fresh process. Hashes module_names after it has imported root_names and called initializers."""
    import_installed_modules(root_names)
    for key in initializers:
        with suppress(Exception, SystemExit):  # Its variable then differs from the program's.
            key.get_value()()
    (digests := LibraryDigests()).add_modules(filter(sys.modules.__contains__, module_names), resolves_imports=True)
    return digests


def _is_mutable_data(value: object) -> bool:
    return has_identity(value) and not issubclass(type(value), type | types.FunctionType)


def hash_leaves(keys: Iterable[VariableKey]) -> dict[VariableKey, Leaves]:
    """Tells which parts of a variable differ. An address, or the order of a container or text, is a part of its own."""
    leaves, process_ids, labels = dict[VariableKey, Leaves](), map_process_objects().keys(), _Labels()
    keys, memo = list(keys), dict[int, tuple[Leaves, object]]()
    addresses = _list_addresses() if keys else set()
    hash_text = functools.cache(lambda text: _hash_parts(sorted(text)))
    for key in keys:
        leaves[key] = {}
        with suppress(Exception, SystemExit):  # The variable may be absent, and an import may raise anything.
            module_count, root = len(sys.modules), key.get_value()
            if len(sys.modules) != module_count:  # The import may have changed an object.
                memo.clear()
                labels.clear()
            if id(root) not in memo:  # Many modules may import one value.
                literals, objects = _list_literals(root, process_ids, labels)
                parts = defaultdict[int, int](int)
                for path, value in literals:
                    is_address = type(value) is int and (value in addresses or value in objects)
                    content: Any = ["address"] if is_address else value
                    content = _ADDRESS_PATTERN.sub("", value) if type(value) is str else content
                    parts[path] += hash_text(content) if type(value) is str else _hash_parts(content)
                    parts[~path] = _hash_parts([parts[~path], content])
                    if is_address or (type(value) is str and content != value):
                        parts[ADDRESS_PATH] += _hash_parts(value)
                memo[id(root)] = dict(parts), root
            leaves[key] = memo[id(root)][0]
    return leaves


def _list_addresses() -> set[int]:
    gc.unfreeze()  # get_objects omits the objects that the command has frozen during its start.
    return set(map(id, gc.get_objects()))


def _list_literals(
    root: object, process_ids: Collection[int], labels: _Labels
) -> tuple[list[tuple[int, Any]], dict[int, object]]:
    """Returns the literals that root reaches, each with the digest of its path, and the other objects by their id."""
    literals, objects, level = [], dict[int, object](), [(0, root)]
    while level:
        # Sorted, so that the path of a shared object does not depend on the order of a collection.
        items, level = sorted(level, key=operator.itemgetter(0)), []
        for path, value in items:
            if type(value) in LITERAL_TYPES:
                literals.append((path, value))
            elif id(value) not in objects and id(value) not in process_ids:
                objects[id(value)] = value
                if id(value) not in labels:
                    labels[id(value)] = [*enumerate(_hash_table(value, None))] or _label_parts(value), value
                level += [(_hash_parts([path, label]), item) for label, item in labels[id(value)][0]]
    return literals, objects


def _label_parts(value: Any) -> list[tuple[object, object]]:
    if issubclass(type(value), dict) and dict.__len__(value) <= _MAX_LABEL_COUNT and "__builtins__" not in value:
        items = [(key if type(key) is str else "", item) for key, item in dict.items(value)]
        return [*items, *((None, key) for key in dict.keys(value)), ("attributes", _get_attributes(value))]
    is_collection = issubclass(type(value), dict | list | set | frozenset)
    parts = _list_parts(value)
    return [(0 if is_collection or len(parts) > _MAX_LABEL_COUNT else index, item) for index, item in enumerate(parts)]


def _list_members(module_name: str) -> Iterator[tuple[str, Any]]:
    """Yields the variables of the module, and the attributes of the classes that it defines."""
    omitted_names, has_data = list_process_names(module_name), not has_process_data(module_name)
    members = dict(get_variables(sys.modules[module_name])).items()
    pending = [item for item in members if type(item[0]) is str and not item[0].startswith("__")]
    for name, value in pending:
        cls = type(value)
        if name in omitted_names or not (has_data or callable(value) or "." in name):
            continue
        if name == "_" and module_name == "builtins" and is_displayed_value(value):
            continue
        if issubclass(cls, types.ModuleType) and sys.modules.get(f"{module_name}.{name}") is value:
            continue
        yield name, value
        if cls is CACHE_WRAPPER_TYPE and value.__module__ == module_name and is_library_module(module_name):
            yield from ((name + CALL_SUFFIX, item) for item in list_singletons(value) if "." not in name)
        if issubclass(cls, type) and _is_defined_as(value, module_name, name):
            items = [item for item in vars(value).copy().items() if not is_process_attribute(value, item[0])]
            pending += [(f"{name}.{key}", item) for key, item in items if not is_derived_attribute(key, item)]


def _is_defined_as(cls: type, module_name: str, name: str) -> bool:
    """A package may set __module__ to that of an export, which a process may not have loaded."""
    if cls.__flags__ & (_HEAP_TYPE_FLAG | _IMMUTABLE_TYPE_FLAG) != _HEAP_TYPE_FLAG:
        return False
    if vars(cls).get("__module__") == module_name:
        return cls.__qualname__ == name or ("." not in name and "<locals>" in cls.__qualname__)
    methods = (item for item in vars(cls).values() if type(item) is types.FunctionType)
    method = next(methods, None) if cls.__qualname__ == name else None
    return method is not None and method.__globals__.get("__name__") == module_name


def hash_value(value: Any, process_ids: Collection[int] = (), tables: _Tables | None = None) -> int:
    """A resource of the process counts as None, which its variable holds until it is created."""
    cls: Any = type(value)
    if cls is types.FunctionType:
        has_state = value.__closure__ or value.__dict__ or value.__kwdefaults__
        if not has_state and LITERAL_TYPES.issuperset(map(type, value.__defaults__ or ())):
            return _hash_parts((value.__code__.co_filename, value.__code__.co_firstlineno, value.__defaults__))
    elif cls is _LAZY_IMPORT_TYPE:
        return UNRESOLVED
    elif issubclass(cls, type):
        return _hash_parts((type.__repr__(value),))
    elif cls in LITERAL_TYPES or is_resource_class(cls):
        return _hash_parts(value if cls in LITERAL_TYPES else None)
    digest, pending, indexes = xxhash.xxh3_64(), [value], {id(value): 0}
    for item in pending:
        parts = [] if id(item) in process_ids else _hash_table(item, tables) or _list_parts(item)
        for index, part in enumerate(parts) if not LITERAL_TYPES.issuperset(map(type, parts)) else ():
            if is_resource_class(part_class := cast(Any, type(part))):
                parts[index] = None
            elif part_class not in LITERAL_TYPES:
                # The compiler and the import system decide which equal tuples are shared.
                if type(part) is tuple or id(part) not in indexes:
                    indexes[id(part)] = len(pending)
                    pending.append(part)
                parts[index] = (indexes[id(part)],)
        digest.update(marshal.dumps(parts, _MARSHAL_VERSION))
    return digest.intdigest()


def _hash_table(value: Any, tables: _Tables | None) -> list[Any]:
    """Returns the digest of a large container of literals as its only part, or else no part."""
    if type(value) not in (dict, list, tuple, set, frozenset) or len(value) < _MIN_TABLE_LENGTH:
        return []
    tables = {} if tables is None else tables
    if id(value) not in tables:
        items = [*value, *value.values()] if type(value) is dict else value
        if not LITERAL_TYPES.issuperset(map(type, items)):
            return []
        is_ordered = type(value) not in (set, frozenset)
        tables[id(value)] = _hash_parts(items if is_ordered else sorted(map(_hash_parts, items))), value
    return [type(value).__name__, tables[id(value)][0]]


def _hash_parts(parts: Any) -> int:
    return xxhash.xxh3_64_intdigest(marshal.dumps(parts, _MARSHAL_VERSION))


def _list_parts(value: Any) -> list[Any]:
    cls: Any = type(value)
    if cls is types.FunctionType:
        if (code := value.__code__) is DISPATCHER_CODE:  # Its closure holds a cache.
            return [dict(value.__dict__["registry"])]
        cells, attributes = value.__closure__, value.__dict__ or None
        return [code.co_filename, code.co_firstlineno, value.__defaults__, value.__kwdefaults__, cells, attributes]
    if cls is tuple or cls is list:
        return [cls.__name__, *value]
    if issubclass(cls, type):
        return [type.__repr__(value)]
    if issubclass(cls, types.ModuleType):
        return ["module", get_variables(value).get("__name__")]
    parts: list[Any] = [cls.__name__]
    if names := _NATIVE_ATTRIBUTES.get(cls):
        with suppress(ValueError, AttributeError):  # A cell may be empty.
            parts += [getattr(value, name) for name in names]
        return parts
    if cls is dict:
        return parts if "__builtins__" in value else ["dict", *value, *value.values()]
    if issubclass(cls, _OPAQUE_TYPES) or cls.__module__ == "typing" or is_resource_class(cls):
        return parts
    if cls in SETTING_TYPES:
        with suppress(LookupError):
            parts.append(value.get())
        return parts
    if issubclass(cls, PurePath):  # Its attributes are caches.
        return [str(value)]
    return [*parts, *_list_content(value), _get_attributes(value)]


def _list_content(value: Any) -> Iterable[object]:
    cls: Any = type(value)
    if issubclass(cls, dict):
        factory = value.default_factory if issubclass(cls, defaultdict) else None
        return [factory, *dict.keys(value), *dict.values(value)]
    if issubclass(cls, set | frozenset):
        items = list((set if issubclass(cls, set) else frozenset).__iter__(value))
        return sorted(_hash_parts(item) if type(item) in LITERAL_TYPES else _hash_item(item) for item in items)
    for base in (list, tuple, deque):
        if issubclass(cls, base):
            return list(base.__iter__(value))
    if cls is types.MappingProxyType:
        return gc.get_referents(value)
    if cls.__module__ in _VALUE_MODULES and type(cls.__reduce__) is types.MethodDescriptorType:
        if getattr(getattr(value, "dtype", None), "char", "") in ("g", "G"):  # A long double has undefined padding.
            return [repr(value)]
        with suppress(Exception):  # Most objects of builtins cannot be pickled.
            parts = () if cls.__reduce__ is object.__reduce__ else value.__reduce__()[1:3]
            return [part for part in parts if type(part) is not dict]  # _get_attributes covers __dict__.
    return [base.__repr__(value) for base in (str, bytes, int, float) if issubclass(cls, base)]


def _hash_item(item: object, depth: int = 2) -> int:
    """For an item of a set, whose order differs between processes. Its deeper parts rarely tell it from another."""
    if type(item) in LITERAL_TYPES:
        return _hash_parts(item)
    return _hash_parts([_hash_item(part, depth - 1) for part in _list_parts(item)]) if depth else 0


def _get_attributes(value: Any) -> object:
    cls: Any = type(value)
    attributes, slots = None, {}
    with suppress(AttributeError, TypeError):
        if issubclass(cls, threading.local):  # Those of this thread.
            return value.__dict__ or None
        attributes = object.__getattribute__(value, "__dict__") if cls.__dictoffset__ else None
    for name, descriptor in _list_slots(cls):
        with suppress(AttributeError):
            slots[name] = descriptor.__get__(value)
    return (attributes or None, slots) if slots else attributes or None


@functools.lru_cache(8192)
def _list_slots(cls: Any) -> list[tuple[str, Any]]:
    items = (item for base in cls.__mro__ if "__slots__" in vars(base) for item in vars(base).items())
    return [(name, item) for name, item in items if type(item) is types.MemberDescriptorType]
