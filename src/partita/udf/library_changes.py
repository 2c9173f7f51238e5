"""Finds the variables of installed modules in which the program differs from a fresh process."""

import dis
import functools
import inspect
import itertools
import os
import re
import sys
from collections.abc import Collection, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from types import CodeType, FunctionType, ModuleType
from typing import Any

from partita.udf.caches import has_mutable_entry, list_singletons
from partita.udf.child_process import ChildProcess
from partita.udf.classes import CACHE_WRAPPER_TYPE
from partita.udf.code_names import has_result, list_parameters, list_paths
from partita.udf.library_digests import (
    ADDRESS_PATH,
    UNRESOLVED,
    Leaves,
    LibraryDigests,
    hash_fresh_modules,
    hash_initialized_modules,
    hash_leaves,
    hash_value,
    inspect_fresh_variables,
    list_compared_modules,
)
from partita.udf.modules import get_importable_name, is_library_module
from partita.udf.omitted_attributes import can_copy
from partita.udf.process_state import is_host_object, is_resource_class
from partita.udf.program_changes import Use
from partita.udf.state_digest import StateHasher, read_attributes
from partita.udf.variables import (
    CALL_SUFFIX,
    VariableKey,
    extract_content,
    has_identity,
    list_variables,
    list_virtual_subclasses,
)

_CONTROL_SEEDS = (0, 1, 2, 3)
_FURTHER_SEEDS = (4, 5, 6, 7, 8, 9)
"""For an order on which the first controls agree, as they do for every eighth set of two items."""
_CACHE_PATTERN = re.compile(r"(cache|memo)s?_?$", re.IGNORECASE)
_OPENER_KEY, _CONSOLE_KEY = VariableKey("urllib.request", "_opener"), VariableKey("rich", "_console")

_Inspection = tuple[Leaves, set[VariableKey]]
_inspections: dict[tuple[tuple[str, ...], tuple[int, ...], VariableKey], list[_Inspection]] = {}
"""By the modules that the control processes have imported first, by their seeds and by variable."""


@dataclass(frozen=True)
class LibraryChanges:
    changed_keys: frozenset[VariableKey] = frozenset()
    """The variables that differ from those of a process that has imported the function's modules."""
    configured_keys: frozenset[VariableKey] = frozenset()
    """The other variables that the top level of a local module changes."""
    initializers: tuple[VariableKey, ...] = ()
    """The functions without parameters that have set a flag or loaded a model on first use. Workers call them too."""
    registrations: tuple[tuple[type, type], ...] = ()
    """Abstract classes, each with a virtual subclass."""
    imported_names: tuple[str, ...] = ()
    """Further installed modules for workers to import, because they register values that cannot be pickled."""


@dataclass
class Baseline:
    """What fresh processes have observed for one function."""

    root_names: tuple[str, ...]
    """The installed modules that workers import with the function."""
    package_names: set[str]
    """The compared packages, apart from the standard library."""
    pristine: LibraryDigests = field(default_factory=LibraryDigests)
    """Without the program's local modules."""
    configured: LibraryDigests = field(default_factory=LibraryDigests)
    """Of the modules that are loaded after the import of the function's local modules."""
    configured_leaves: dict[VariableKey, Leaves] = field(default_factory=dict)
    """Of list_reassigned_keys, in the process that has imported the local modules."""
    program_leaves: dict[VariableKey, tuple[int | None, Leaves]] = field(default_factory=dict)
    """Of the program's variables, each with the digest that the variable had when they were computed."""

    def list_reassigned_keys(self) -> list[VariableKey]:
        """Returns the variables that exist in both configured and pristine, with different digests."""
        modules = self.configured.modules, self.pristine.modules
        keys = (key for key in _list_differences(*modules) if not _is_result(key))
        return sorted(key for key in keys if all(_get_digest(digests, key) is not None for digests in modules))

    def hash_program_leaves(self, program: LibraryDigests, keys: Iterable[VariableKey]) -> dict[VariableKey, Leaves]:
        digests = {key: _get_digest(program.modules, key) for key in keys}
        known_keys = {key for key, (digest, _) in self.program_leaves.items() if digests.get(key) == digest is not None}
        self.program_leaves |= {
            key: (digests[key], item) for key, item in hash_leaves(digests.keys() - known_keys).items()
        }
        return {key: self.program_leaves[key][1] for key in digests}

    def hash_pristine_modules(self, package_names: set[str]) -> None:
        """Adds the modules of package_names and of the standard library that the program has loaded to pristine."""
        if list_compared_modules(package_names).keys() - self.pristine.modules.keys():
            names = [name for name in list_compared_modules() if name not in self.pristine.modules]
            is_standard = all(name.partition(".")[0] not in package_names for name in names)
            root_names = () if is_standard and self.pristine.modules else self.root_names
            with ChildProcess(is_silent=True) as process:
                digests = process.call(hash_fresh_modules, root_names, names, package_names)
            self.pristine.package_names = self.pristine.package_names or digests.package_names
            self.pristine.modules |= digests.modules
            self.pristine.registrations |= digests.registrations


def find_changes(
    baseline: Baseline, program: LibraryDigests, uses: Sequence[Use], objects: Iterable[object], *, sends_caches: bool
) -> LibraryChanges:
    """uses are those of the program's code that workers do not repeat. objects are those that the function reaches.

    Without sends_caches, omits the variables that are named as caches even if they have a setter.
    """
    _list_module_functions.cache_clear()
    fresh = baseline.pristine.modules | baseline.configured.modules
    configured_keys = _list_differences(baseline.configured.modules, baseline.pristine.modules)
    configured_keys = {key for key in configured_keys if not _is_result(key) and key not in (_OPENER_KEY, _CONSOLE_KEY)}
    values = list_variables((), changed_keys := _list_differences(program.modules, fresh))
    changed_keys -= {key for key, value in values.items() if is_host_object(value) or _is_import_cache(key, fresh)}
    changed_keys -= {key for key, value in values.items() if type(value) is int and value == os.getpid()}
    if _OPENER_KEY in changed_keys and _has_default_opener(uses):
        changed_keys.remove(_OPENER_KEY)
    if _CONSOLE_KEY in changed_keys and not _may_use_configured_console(baseline.root_names, uses):
        changed_keys.remove(_CONSOLE_KEY)
    changed_keys -= {key for key in changed_keys if _is_cache(key, uses, is_strict=sends_caches)}
    configured_keys -= {
        key
        for key, value in list_variables((), configured_keys).items()
        if _is_cache(key, uses, is_strict=True) or _is_native_memo(key, value, False, uses)
    }
    initializers = _map_initializers({key: values[key] for key in changed_keys & values.keys()}, fresh)
    # Each process opens its own connections. No argument has configured these.
    changed_keys -= {key for key in initializers if _holds_connection(values[key])}
    initializers = {key: item for key, item in initializers.items() if key in changed_keys}
    while initializers:  # One that does not reproduce its variable has not run, or the program has changed its result.
        module_names = tuple(sorted({key.module_name for key in changed_keys}))
        initialized = _hash_initialized_modules(baseline.root_names, _sort_keys(initializers.values()), module_names)
        equal_keys = {key for key in changed_keys if _get_digest(initialized, key) == _get_digest(program.modules, key)}
        if initializers.keys() <= equal_keys:
            needed = {key: item for key, item in initializers.items() if not _is_read_on_demand(key, item)}
            # Without a call, workers would lack its other effects.
            changed_keys -= (
                equal_keys & values.keys() if needed == initializers else {*initializers}
            ) - configured_keys
            initializers = needed
            break
        initializers = {key: item for key, item in initializers.items() if key in equal_keys}
    changed_keys -= _list_uncopyable_results(changed_keys)  # Often the only difference, which then needs no controls.
    results = _inspect_in_controls(baseline.root_names, changed_keys | configured_keys, _CONTROL_SEEDS)
    controls = {key: [leaves for leaves, _ in items] for key, items in results.items()}
    configured_keys = {key for key in configured_keys if not _has_unstable_value(controls[key])}
    configured_keys -= {
        key for key in configured_keys if _differs_in_addresses(baseline.configured_leaves.get(key), controls[key])
    }
    set_keys = (key for key in changed_keys - configured_keys if _get_digest(fresh, key) != hash_value(None))
    leaves = baseline.hash_program_leaves(program, set_keys)
    reordered_keys = [key for key in leaves if _differs_in_stable_order(leaves[key], controls[key])]
    for key, items in _inspect_in_controls(baseline.root_names, reordered_keys, _FURTHER_SEEDS).items():
        controls[key] += [item for item, _ in items]
    leaves = {key: item for key, item in leaves.items() if _is_result(key) or _list_unequal_paths(*controls[key])}
    changed_keys -= {key for key in leaves if _is_import_noise(key, leaves[key], controls[key], uses)}
    # An update in place would also change the variables that keep the object which the program has replaced.
    changed_keys |= {alias for key in changed_keys for alias in results[key][0][1] if alias.module_name in fresh}
    changed_keys -= _list_uncopyable_results(changed_keys)
    for key, value in list_variables((), changed_keys).items():
        if (fresh_digest := _get_digest(fresh, key)) in (None, hash_value(None)):
            continue
        if _is_native_memo(key, value, fresh_digest == hash_value({}), uses):
            changed_keys.remove(key)
        elif attribute_keys := _list_attributes_beside_resources(key, value):
            changed_keys = changed_keys - {key} | {item for item in attribute_keys if not is_cache_name(item)}
    changed_keys |= _list_called_loaders(program, uses)
    registrations = _list_registrations(baseline, program, set(map(id, objects)))
    return LibraryChanges(
        frozenset(changed_keys),
        frozenset(configured_keys - changed_keys),
        _sort_keys(initializers.values()),
        registrations,
    )


def _has_default_opener(uses: Iterable[Use]) -> bool:
    """Whether urlopen has created its opener, as it does in each process. No digest covers an opener's TLS context."""
    module = sys.modules[_OPENER_KEY.module_name]
    is_installed = any(use.values[-1] is module.install_opener for use in uses)
    return not is_installed and hash_value(_OPENER_KEY.get_value()) == hash_value(module.build_opener())


def _may_use_configured_console(root_names: Collection[str], uses: Iterable[Use]) -> bool:
    """Otherwise the console of rich serves only the program's terminal. Many packages create it for progress bars."""
    module = sys.modules[_CONSOLE_KEY.module_name]
    accessors = module.reconfigure, module.get_console
    return module.__name__ in root_names and any(
        item is accessor for use in uses for item in use.values for accessor in accessors
    )


def _holds_connection(value: object) -> bool:
    classes = () if can_copy(value) else StateHasher({}).describe_value(value).classes
    return any(base.__module__ in ("_socket", "_ssl") for cls in classes for base in cls.__mro__)


def _is_result(key: VariableKey) -> bool:
    return key.qualified_name.endswith(CALL_SUFFIX)


def _list_uncopyable_results(keys: Iterable[VariableKey]) -> set[VariableKey]:
    """Each process creates these again, as for the program's own loaders."""
    results = list_variables((), filter(_is_result, keys))
    return {key for key, value in results.items() if extract_content(value) is None or not can_copy(value)}


def _list_called_loaders(program: LibraryDigests, uses: Iterable[Use]) -> set[VariableKey]:
    """Returns the cached functions of packages from which the program has obtained a mutable result.

    Their results are compared like those of the program's own loaders.
    """
    wrappers = (item for use in uses for item in use.values if type(item) is CACHE_WRAPPER_TYPE)
    names = (get_importable_name(item) for item in wrappers if has_mutable_entry(item) and not list_singletons(item))
    return {VariableKey(*name) for name in names if name and name[0] in program.modules and is_library_module(name[0])}


def _sort_keys(keys: Iterable[VariableKey]) -> tuple[VariableKey, ...]:
    return tuple(sorted(set(keys)))


def is_cache_name(key: VariableKey) -> bool:
    return bool(_CACHE_PATTERN.search(key.qualified_name))


def _is_cache(key: VariableKey, uses: Iterable[Use], *, is_strict: bool) -> bool:
    """Whether a container is named as a cache and the program does not name it. With is_strict, it has no setter."""
    if not is_cache_name(key) or not has_identity(list_variables((), [key]).get(key)) or _is_named(key, uses):
        return False
    codes = [item.__code__ for item in _list_writers(key)] if is_strict else []
    return all(has_result(code) or not _stores_parameter(code, key) for code in codes)


def _get_digest(digests: dict[str, Any], key: VariableKey) -> int | None:
    return (digests.get(key.module_name) or {}).get(key.qualified_name)


@functools.lru_cache(32)
def _hash_initialized_modules(
    root_names: tuple[str, ...], initializers: tuple[VariableKey, ...], module_names: tuple[str, ...]
) -> dict[str, Any]:
    with ChildProcess(is_silent=True) as process:
        return process.call(hash_initialized_modules, root_names, initializers, module_names).modules


def _list_differences(digests: dict[str, Any], fresh_digests: dict[str, Any]) -> set[VariableKey]:
    """Omits the attributes of a class that has been replaced, and the modules that no fresh process can import."""
    keys = {
        VariableKey(module_name, name)
        for module_name, members in digests.items()
        if (fresh_members := fresh_digests.get(module_name)) is not None and members != fresh_members
        for name, _ in members.items() ^ fresh_members.items()
        if members.get(name) != UNRESOLVED
    }
    return {key for key in keys if (key.module_name, key.qualified_name.rpartition(".")[0]) not in keys}


def _is_import_cache(key: VariableKey, fresh_digests: dict[str, Any]) -> bool:
    """Whether the __getattr__ function of a module has stored a module or definition that it imports on demand."""
    variables = vars(sys.modules[key.module_name])
    is_lazy = "__getattr__" in variables or type(sys.modules[key.module_name]) is not ModuleType
    if not is_lazy or key.qualified_name in fresh_digests[key.module_name] or key.qualified_name not in variables:
        return False
    value = variables[key.qualified_name]
    name = (value.__name__,) if issubclass(type(value), ModuleType) else get_importable_name(value)
    return name is not None and name[-1].rpartition(".")[2] == key.qualified_name


def _inspect_in_controls(
    root_names: tuple[str, ...], keys: Collection[VariableKey], seeds: tuple[int, ...]
) -> dict[VariableKey, list[_Inspection]]:
    """Returns what a fresh process with each of the hash seeds finds for each variable."""

    def inspect_in_process(hash_seed: int) -> dict[VariableKey, _Inspection]:
        with ChildProcess(is_silent=True, hash_seed=hash_seed) as process:
            return process.call(inspect_fresh_variables, root_names, new_keys)

    if new_keys := sorted(key for key in keys if (root_names, seeds, key) not in _inspections):
        with ThreadPoolExecutor(len(_CONTROL_SEEDS)) as pool:
            results = list(pool.map(inspect_in_process, seeds))
        _inspections.update({(root_names, seeds, key): [result[key] for result in results] for key in new_keys})
    return {key: _inspections[root_names, seeds, key] for key in keys}


def _list_unequal_paths(first: Leaves, *others: Leaves) -> set[int]:
    return {path for other in others for path, _ in first.items() ^ other.items()}


def _differs_in_stable_order(leaves: Leaves, controls: Sequence[Leaves]) -> bool:
    return not _list_unequal_paths(*controls) and max(_list_unequal_paths(leaves, controls[0]), default=0) < 0


def _differs_in_addresses(leaves: Leaves | None, controls: Sequence[Leaves]) -> bool:
    """Whether nothing else differs from the first control, which has the same hash seed as the process of leaves."""
    return leaves is not None and _list_unequal_paths(leaves, controls[0]) == {ADDRESS_PATH}


def _has_unstable_value(controls: Sequence[Leaves]) -> bool:
    return any(path >= 0 for path in _list_unequal_paths(*controls))


def _is_import_noise(key: VariableKey, leaves: Leaves, controls: Sequence[Leaves], uses: Iterable[Use]) -> bool:
    """Whether only the parts differ that each import creates differently, as an address or the order of a set is.

    Such a value still counts if code may replace it, as with a random seed. An order counts if the program may set it.
    """
    unstable_paths = _list_unequal_paths(*controls)
    paths = _list_unequal_paths(leaves, controls[0]) - unstable_paths
    has_unstable_order = min(unstable_paths, default=0) < 0  # The controls may agree on the order of a small set.
    if any(path >= 0 or not has_unstable_order for path in paths):
        return False
    setters = [item for item in _list_writers(key) if _stores_parameter(item.__code__, key)]
    if _has_unstable_value(controls):
        return not (setters or _is_named(key, uses))
    calls_setter = any(use.values[-1] is item for use in uses for item in setters)
    return not (calls_setter or _is_named(key, (use for use in uses if use.access in ("assign", "modify"))))


def _is_named(key: VariableKey, uses: Iterable[Use]) -> bool:
    owner, name = key.get_owner(), key.qualified_name.rpartition(".")[2]
    value = vars(owner).get(name)
    return any(
        (item is owner and use.path[index + 1 : index + 2] == (name,)) or (item is value and has_identity(value))
        for use in uses
        for index, item in enumerate(use.values)
    )


def _list_writers(key: VariableKey) -> list[FunctionType]:
    """Returns the functions and methods of a variable's module that assign it, or store into it."""
    name = key.qualified_name.rpartition(".")[2]
    return [
        function
        for function in _list_functions(key)
        if name in function.__code__.co_names
        and any(name in path and access in ("assign", "modify") for path, access in list_paths(function.__code__))
    ]


def _list_functions(key: VariableKey) -> list[FunctionType]:
    variables, functions = vars(key.get_owner()), _list_module_functions(key.module_name)
    if "." in key.qualified_name:
        return list(functions | dict.fromkeys(_unwrap_functions(variables.values())))
    return [item for item in functions if item.__globals__ is variables]


@functools.cache
def _list_module_functions(module_name: str) -> dict[FunctionType, None]:
    """Returns an ordered set. find_changes clears the cache, because the program may have patched the module."""
    return dict.fromkeys(_unwrap_functions(list_variables([module_name]).values()))


def _unwrap_functions(values: Iterable[Any]) -> Iterator[FunctionType]:
    for value in list(values):
        value = value.__func__ if type(value) in (classmethod, staticmethod) else value
        if type(value) is FunctionType:
            value = vars(value).get("__wrapped__", value)
        elif callable(value):
            value = inspect.getattr_static(value, "__wrapped__", value)
        if type(value) is FunctionType:
            yield value


def _stores_parameter(code: CodeType, key: VariableKey) -> bool:
    """Whether a line of code names both the variable and a local variable, which may hold an argument."""
    local_lines, variable_lines = set(), set()
    for item in dis.get_instructions(code):
        line = item.positions and item.positions.lineno
        if item.argval == key.qualified_name.rpartition(".")[2]:
            variable_lines.add(line)
        elif "LOAD_FAST" in item.opname and item.argval not in ("self", "cls"):
            local_lines.add(line)
    return bool(local_lines & variable_lines and set(list_parameters(code)) - {"self", "cls"})


def _map_initializers(
    values: dict[VariableKey, object], fresh_digests: dict[str, Any]
) -> dict[VariableKey, VariableKey]:
    """Returns, by variable, the function without parameters that tests it, and sets it on its first call.

    With a copy of a flag, a worker would skip such a function's calls. No comparison can tell two native objects apart,
    so no other function may have created one.
    """
    initializers, unset_digests = {}, (hash_value(None), hash_value(False))
    for key, value in values.items():
        if _get_digest(fresh_digests, key) in unset_digests:
            writers = [item for item in _list_writers(key) if not _only_resets(item, key.qualified_name)]
            names = [get_importable_name(item) for item in writers if _is_initializer(item.__code__, key)]
            if len(names) == 1 and names[0] and (len(writers) == 1 or (value is not True and can_copy(value))):
                initializers[key] = VariableKey(*names[0])
    return initializers


def _is_read_on_demand(key: VariableKey, initializer: VariableKey) -> bool:
    """Whether only the variable's writers read it, so that no call can tell when initializer has returned it first."""
    readers = {item for item in _list_functions(key) if _reads_variable(item.__code__, key)}
    is_flag = type(key.get_value()) is bool
    return (
        not is_flag
        and has_result(inspect.unwrap(initializer.get_value()).__code__)
        and readers <= {*_list_writers(key)}
    )


def _is_initializer(code: CodeType, key: VariableKey) -> bool:
    accesses = [access for path, access in list_paths(code) if path[0] == key.qualified_name]
    return not list_parameters(code) and accesses[:1] == ["read"] and "assign" in accesses


def _only_resets(function: FunctionType, name: str) -> bool:
    pairs = itertools.pairwise(dis.get_instructions(function))
    values = [last for last, item in pairs if (item.opname, item.argval) == ("STORE_GLOBAL", name)]
    return bool(values) and all(item.opname == "LOAD_CONST" and not item.argval for item in values)


def _is_native_memo(key: VariableKey, value: object, starts_empty: bool, uses: Iterable[Use]) -> bool:
    """Whether value is a dictionary that cannot be pickled, and that only getters fill. Workers call those too."""
    if not isinstance(value, dict) or _is_named(key, uses):
        return False
    codes = [item.__code__ for item in _list_writers(key) if list_parameters(item.__code__)]
    has_getters = all(has_result(code) and _reads_variable(code, key) for code in codes)
    return (starts_empty or bool(codes)) and has_getters and not can_copy(value)


def _reads_variable(code: CodeType, key: VariableKey) -> bool:
    return any(key.qualified_name.rpartition(".")[2] in path and access == "read" for path, access in list_paths(code))


def _list_attributes_beside_resources(key: VariableKey, value: object) -> set[VariableKey]:
    """Returns the other attributes of an instance that holds a resource of the process, which workers keep."""
    attributes: dict[str, Any] = read_attributes(value) if not isinstance(value, type | ModuleType | dict) else {}
    names = {name for name, item in attributes.items() if not is_resource_class(item.__class__)}
    keys = {VariableKey(key.module_name, f"{key.qualified_name}.{name}") for name in names}
    return keys if len(names) < len(attributes) else set()


def _list_registrations(
    baseline: Baseline, program: LibraryDigests, object_ids: set[int]
) -> tuple[tuple[type, type], ...]:
    """Omits the virtual subclasses of which the function can have no instances."""
    fresh_registrations = baseline.pristine.registrations | baseline.configured.registrations
    return tuple(
        (key.get_value(), cls)
        for key in sorted(program.abstract_keys)
        for cls in sorted(list_virtual_subclasses(key.get_value()), key=type.__repr__)
        if (key, type.__repr__(cls)) not in fresh_registrations and baseline.pristine.modules.get(key.module_name)
        if id(cls) in object_ids or cls.__qualname__ in (baseline.pristine.modules.get(cls.__module__) or ())
    )
