"""Refuses a function if its workers may create an object differently whose state no comparison can read."""

import functools
import inspect
import os
import stat
import time
from collections.abc import Callable, Collection, Iterable, Mapping
from pathlib import Path
from types import ModuleType
from typing import Any

from partita.model.errors import UsageError
from partita.udf.caches import has_mutable_entry, list_results, list_wrappers, map_cached_calls
from partita.udf.classes import CACHE_WRAPPER_TYPE
from partita.udf.clock_readings import map_readings
from partita.udf.code_names import collect_code_names
from partita.udf.dependencies import Dependencies
from partita.udf.modules import is_library_module
from partita.udf.native_files import ImportInputs
from partita.udf.program_changes import Use
from partita.udf.state_digest import StateHasher, read_attributes
from partita.udf.variables import VariableKey, has_identity

_RELEASE_METHODS = ("close", "shutdown", "cache_clear", "cache_info")


def check_native_uses(dependencies: Dependencies, updated_keys: Collection[VariableKey]) -> None:
    """The program may use a native object only in the ways in which its registered functions read it."""
    keys = dependencies.list_native_keys().difference(updated_keys)
    objects = [item for key in keys for item in dependencies.descriptions[key].objects]
    objects += [dependencies.hasher.variables[key] for key in keys]
    objects += [item for used in dependencies.list_used_descriptions() for item in used.incomplete_objects]
    for wrapper, results in _list_caches(dependencies):
        is_uncompared = len(results) < wrapper.cache_info().currsize and has_mutable_entry(wrapper)
        if is_uncompared or StateHasher({}).describe_value(results).has_native_state:
            objects += [wrapper, *filter(has_identity, results)]
    if not objects:
        return
    object_ids, updated_names = set(map(id, objects)), {key.qualified_name.rpartition(".")[2] for key in updated_keys}
    # A flag that a trial call has set would make workers skip the statement that it guards.
    guarded_uses = (
        use
        for use in dependencies.uses.function_uses
        if use.access in ("assign", "modify") and updated_names & collect_code_names(use.code).all_names
    )
    if use := _find_foreign_use(dependencies, object_ids, guarded_uses):
        raise UsageError(
            f"the program may have changed an object that each worker creates again: {use.code.co_qualname} uses "
            f"{'.'.join(filter(None, use.path))}. Use the object only where it is created and in registered functions, "
            "or call its loader's cache_clear() before you submit."
        )


def has_used_cache(dependencies: Dependencies) -> bool:
    """Whether the program may have changed a cached result, so that it must be compared exactly."""
    objects = (
        item for wrapper, results in _list_caches(dependencies) for item in (wrapper, *filter(has_identity, results))
    )
    return _find_foreign_use(dependencies, set(map(id, objects))) is not None


def _list_caches(dependencies: Dependencies) -> list[tuple[Any, list[object]]]:
    wrappers = [item for item in list_wrappers(dependencies.list_used_descriptions()) if item.cache_info().currsize]
    calls = map_cached_calls(wrappers)
    return [(wrapper, list_results(wrapper, calls)) for wrapper in wrappers]


def _find_foreign_use(dependencies: Dependencies, object_ids: set[int], further_uses: Iterable[Use] = ()) -> Use | None:
    uses = dependencies.uses
    reads = [use for use in uses.function_uses if use.access in ("read", "register")]
    operations = {operation for use in reads for operation in use.list_operations(object_ids)}
    operations -= {
        item for use in uses.function_uses if use.access == "modify" for item in use.list_operations(object_ids)
    }
    read_paths = {(id(use.values[-1]), use.path[-1]) for use in reads}
    for use in (*uses.other_uses, *further_uses) if object_ids else ():
        value, is_resolved = use.values[-1], len(use.values) == len(use.path)
        is_warm_up = use.access == "modify" and is_resolved and type(value) is CACHE_WRAPPER_TYPE
        if is_warm_up or use.path[-1] in _RELEASE_METHODS:
            continue
        if own_operations := use.list_operations(object_ids):
            is_foreign = use.access in ("assign", "modify") or not own_operations <= operations
        else:  # The value may hold one of the objects.
            is_read = (id(value), use.path[-1]) in read_paths or (
                not is_resolved and issubclass(type(value), ModuleType)
            )
            is_foreign = not (is_read or object_ids.isdisjoint(map(id, uses.list_held_objects(value, {}))))
        if is_foreign:
            return use
    return None


def check_unchanged_files(subject: VariableKey, paths: Iterable[str]) -> None:
    """The program may have imported its modules at any time since its start."""
    start_ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    started_at = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + (start_ticks + 1) / os.sysconf("SC_CLK_TCK")
    files = [Path(item) for path in paths for item in (path, os.path.realpath(path))]
    for path in sorted({item for file in files for item in (file, *file.parents)}):
        status = path.lstat()
        # A new entry sets both times of its directory. A rename of the directory sets only one.
        is_new_entry = stat.S_ISDIR(status.st_mode) and status.st_mtime_ns == status.st_ctime_ns
        if status.st_ctime > started_at and not is_new_entry:
            raise UsageError(
                f"{path} has changed since the program started, so workers may create another {subject} at import. "
                "Restart the program, or create the object in a functools.cache loader."
            )


def check_clock_readings(dependencies: Dependencies, keys: Iterable[VariableKey], inputs: ImportInputs) -> None:
    """keys are the variables with a native object."""
    readings = map_readings(_map_sources(dependencies), inputs.executed_names)
    for key in sorted(keys):
        if location := _find_reading(dependencies, key, readings, _map_constructor_readings):
            raise UsageError(
                f"{key} may depend on the clock ({location}), so workers may create another one at import. "
                "Create it from fixed values, or pass the time to the function as an argument."
            )


def check_updated_inputs(
    dependencies: Dependencies, keys: Iterable[VariableKey], inputs: ImportInputs, updated_keys: Iterable[VariableKey]
) -> None:
    """keys are the variables with a native object. Workers import all modules before they update any variable."""
    sources = _map_sources(dependencies)
    for origin in sorted(updated_keys):
        name, source = origin.qualified_name.rpartition(".")[2], dependencies.modules.get(origin.module_name)
        if not any(name in names.all_names for names in dependencies.module_code.values()):
            continue
        readings = map_readings(sources, inputs.executed_names, name, (source and source.path) or "")
        for key in sorted(key for key in keys if key.module_name != origin.module_name):
            if location := _find_reading(dependencies, key, readings, lambda _: {}):
                raise UsageError(
                    f"{key} may depend on {origin} ({location}), which differs from its value after an import, so "
                    "workers may create another one. Create it in a functools.cache loader."
                )


def _map_sources(dependencies: Dependencies) -> dict[str, bytes]:
    return {source.path: source.text for source in dependencies.modules.values() if source.path}


def _find_reading(
    dependencies: Dependencies,
    key: VariableKey,
    readings: Mapping[str, str],
    map_class_readings: Callable[[Any], Mapping[str, str]],
) -> str:
    """Returns the location of a reading that reaches a native object of the variable key, or ""."""
    # A call into its package creates the object of an installed module.
    is_installed = key in dependencies.installed_keys
    root_name = key.module_name.partition(".")[0] if is_installed else key.qualified_name.rpartition(".")[2]
    locations = [readings.get(root_name)]
    for item in dependencies.descriptions[key].objects:
        for name, value in read_attributes(item).items():
            location = readings.get(name) or map_class_readings(type(item)).get(name)
            locations += [location] if location and StateHasher({}).describe_value(value).has_native_state else []
    return min(filter(None, locations), default="")


@functools.lru_cache(1024)
def _map_constructor_readings(cls: type) -> dict[str, str]:
    """As map_readings, for the __init__ method of a library's class and the functions that it names."""
    code = getattr(inspect.getattr_static(cls, "__init__"), "__code__", None)
    if code is None or not is_library_module(str(cls.__module__)) or not os.path.isfile(code.co_filename):
        return {}
    return map_readings({code.co_filename: Path(code.co_filename).read_bytes()}, {"__init__", *code.co_names})


def check_import_inputs(subject: VariableKey, inputs: ImportInputs) -> None:
    entries = (os.fsdecode(item).partition("=") for item in Path("/proc/self/environ").read_bytes().split(b"\0"))
    initial_values = {name: value for name, _, value in entries}
    causes = [f"{name} uses random values at import" for name in inputs.random_callers]
    causes += [
        f"the program has changed the environment variable {name}"
        for name in inputs.variable_readers
        if initial_values.get(name) != os.environ.get(name)
    ]
    if causes:
        raise UsageError(
            f"{min(causes)}, so workers may create another {subject}. "
            "Create it from fixed values, or in a functools.cache loader."
        )
