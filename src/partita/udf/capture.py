"""Captures a function with the state that it reaches, and proves in a fresh process that a worker restores both."""

import dataclasses
import functools
import pickle
import sys
from collections import OrderedDict
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import xxhash

from partita.model.errors import UsageError
from partita.udf import fresh_process
from partita.udf.bundle import Bundle, Update
from partita.udf.caches import hash_results, list_wrappers, map_cached_calls
from partita.udf.child_process import ChildProcess
from partita.udf.code_pickle import Reference, pickle_value
from partita.udf.constants import pickle_constants
from partita.udf.deferred_imports import DeferredImports, find_deferred_imports
from partita.udf.dependencies import Dependencies, hash_source, list_modules_in_pickles
from partita.udf.fresh_process import CACHE_SUBJECT, Comparison, OpenedFiles
from partita.udf.library_changes import Baseline, LibraryChanges, find_changes, is_cache_name
from partita.udf.library_digests import LibraryDigests, hash_leaves, hash_loaded_modules, list_compared_modules
from partita.udf.modules import get_importable_name, is_library_module, list_loaded_modules
from partita.udf.native_files import hash_environment, hash_file
from partita.udf.native_settings import (
    check_native_settings,
    check_setter_methods,
    check_view_assignments,
    list_native_paths,
    read_native_paths,
)
from partita.udf.native_state import (
    check_clock_readings,
    check_import_inputs,
    check_native_uses,
    check_unchanged_files,
    check_updated_inputs,
    has_used_cache,
)
from partita.udf.packages import find_package_versions, hash_builds, list_missing_modules
from partita.udf.sources import SourceTree
from partita.udf.state_digest import StateHasher, list_all_classes
from partita.udf.variables import CALL_SUFFIX, VariableKey, extract_content, format_shape, list_cell_contents

_MAX_VERIFIED_COUNT = 32

_Result = TypeVar("_Result")


@dataclass(frozen=True)
class CapturedCode:
    code: bytes
    """A pickle that loads as the function."""
    digest: str
    """Equal in every run of an unchanged program."""
    package_versions: dict[str, str]
    missing_modules: tuple[str, ...]
    variable_digests: dict[str, str]
    """Of the variables that digest covers because they differ from a plain import."""
    library_variables: tuple[str, ...]
    """Those among them that the program has changed in installed modules."""
    unreusable_reason: str
    """That of PythonFunction."""


@dataclass(frozen=True)
class _FreshImport:
    """What a fresh process has observed."""

    further_names: set[str]
    copied_keys: set[VariableKey]
    """The variables of installed modules that hold an object of the program instead of the module's own."""
    files: OpenedFiles
    variables: dict[VariableKey, tuple[str, str]]
    package_names: set[str]
    lazy_files: dict[str, OpenedFiles] = dataclasses.field(default_factory=dict)
    """By the name of a module that the program has not imported. Complete once the function has been verified."""
    lazy_digests: dict[VariableKey, str] = dataclasses.field(default_factory=dict)
    """Of the variables of those modules that the function may read."""

    def is_current(self) -> bool:
        """Whether a new import would open the same files. No variable of the program holds their content."""
        return not self.lazy_files and all(hash_file(path) == value for path, value in self.files.native_files.items())


class _UnsentCacheError(Exception):
    """The function was refused with the caches of installed modules, which workers can fill themselves."""


class _UnpicklableVariableError(UsageError):
    """A changed variable of a package cannot be sent. The program's further imports may reproduce it on workers."""


_verified_imports: OrderedDict[str, _FreshImport] = OrderedDict()
"""By the digest of the program's state. Each action of a session captures its functions again."""
_baselines: OrderedDict[str, Baseline] = OrderedDict()
"""By the digest of the program's state without its changes to installed modules."""


def capture_code(function: object, file_paths: Sequence[Path] = ()) -> CapturedCode:
    """Raises UsageError unless a worker can restore function. file_paths are the files that it may unpickle."""
    try:
        with ChildProcess(is_silent=True) as process:
            capture = functools.partial(_capture_code, function, list_modules_in_pickles(file_paths), process)
            with suppress(_UnsentCacheError):
                return capture(sends_caches=True)
            process.stop()
            return capture(sends_caches=False)
    except Exception as error:  # A module's top level and an object's __reduce__ may raise anything.
        raise UsageError(f"the function cannot be sent to workers: {error}") from error


def _capture_code(
    function: object,
    root_names: set[str],
    process: ChildProcess,
    imported_names: tuple[str, ...] = (),
    *,
    sends_caches: bool,
) -> CapturedCode:
    """imported_names are those of LibraryChanges."""
    dependencies = Dependencies(function, root_names, LibraryChanges(imported_names=imported_names))
    if subclass_modules := _list_subclass_modules(dependencies):
        dependencies = Dependencies(function, root_names := root_names | subclass_modules, dependencies.changes)
    state_digest, program, fresh = _check_state(dependencies), LibraryDigests(), None
    if (baseline := _baselines.get(state_digest)) is None:
        baseline = Baseline(dependencies.list_installed_modules(), dependencies.list_packages())
        with ThreadPoolExecutor() as pool:
            pristine_import = pool.submit(baseline.hash_pristine_modules, baseline.package_names)
            dependencies, fresh = _import_in_process(function, root_names, dependencies, process)
            compared_names = baseline.package_names | fresh.package_names
            if has_modules := bool(dependencies.build_tree().loaded_names):
                step = functools.partial(hash_loaded_modules, list_compared_modules(), compared_names)
                hashing = pool.submit(_call_step, process, "reading its packages", step)
            program.add_modules(list_compared_modules(compared_names))
            baseline.configured = hashing.result() if has_modules else baseline.configured
            pristine_import.result()
        if keys := baseline.list_reassigned_keys():
            baseline.configured_leaves = _call_step(process, "reading its packages", hash_leaves, keys)
        baseline.package_names |= fresh.package_names | dependencies.list_packages()
        _store_entry(_baselines, state_digest, baseline)
    package_names: set[str] | None = None
    new_names, changes = baseline.package_names | baseline.pristine.package_names, dependencies.changes
    try:
        while package_names != new_names:  # The value of a changed variable may need further packages.
            baseline.hash_pristine_modules(package_names := new_names)
            program.add_modules(list_compared_modules(package_names))
            descriptions = dependencies.function, *dependencies.descriptions.values()
            objects = [item for description in descriptions for item in description.objects]
            changes = find_changes(baseline, program, dependencies.uses.other_uses, objects, sends_caches=sends_caches)
            changes = dataclasses.replace(changes, imported_names=imported_names)
            if changes != dependencies.changes:
                process.stop()
                state_digest = _check_state(dependencies := Dependencies(function, root_names, changes))
                new_names, fresh = package_names | dependencies.list_packages(), None
            if fresh is None and new_names == package_names:  # Another comparison would outdate the import.
                dependencies, fresh = _find_import(function, root_names, dependencies, state_digest, process)
                new_names = package_names | dependencies.list_packages()
        assert fresh is not None
        is_verified = fresh is _verified_imports.get(state_digest)
        captured = _build_code(function, dependencies, fresh, None if is_verified else process)
    except UsageError as error:
        if isinstance(error, _UnpicklableVariableError) and not imported_names:
            names = tuple(filter(is_library_module, list_compared_modules(new_names)))
            if set(names) - set(baseline.root_names):
                process.stop()
                return _capture_code(function, root_names, process, names, sends_caches=sends_caches)
        if sends_caches and any(map(is_cache_name, changes.changed_keys)):
            raise _UnsentCacheError from error
        raise
    _store_entry(_verified_imports, state_digest, fresh)
    return captured


def _store_entry(cache: OrderedDict[str, _Result], state_digest: str, value: _Result) -> None:
    cache[state_digest] = value
    if len(cache) > _MAX_VERIFIED_COUNT:
        cache.popitem(last=False)


def _check_state(dependencies: Dependencies) -> str:
    """Returns the digest of the program's state."""
    _check_code(dependencies)
    wrappers = list_wrappers(dependencies.list_used_descriptions())
    hasher = StateHasher(dependencies.hasher.variables, is_exact=has_used_cache(dependencies))
    objects = [item for description in dependencies.list_used_descriptions() for item in description.objects]
    check_view_assignments(dependencies.uses.other_uses, objects)
    check_setter_methods(dependencies.uses, objects, dependencies.function.objects)
    native_values = read_native_paths(list_native_paths(dependencies.uses), objects)
    context = dependencies.build_tree(), hash_results(hasher, wrappers, map_cached_calls(wrappers)), native_values
    return _hash_state(dependencies, dependencies.descriptions, repr(context))


def _find_import(
    function: object, root_names: set[str], dependencies: Dependencies, state_digest: str, process: ChildProcess
) -> tuple[Dependencies, _FreshImport]:
    """As _import_in_process, which it calls unless state_digest has been verified."""
    if (fresh := _verified_imports.get(state_digest)) is None or not fresh.is_current():
        _verified_imports.pop(state_digest, None)
        return _import_in_process(function, root_names, dependencies, process)
    if fresh.further_names or fresh.copied_keys:
        dependencies = Dependencies(function, root_names | fresh.further_names, dependencies.changes, fresh.copied_keys)
    return dependencies, fresh


def _import_in_process(
    function: object, root_names: set[str], dependencies: Dependencies, process: ChildProcess
) -> tuple[Dependencies, _FreshImport]:
    """Extends dependencies by the modules that only the import reveals."""
    further_names: set[str] = set()
    while True:
        tree, keys = dependencies.build_tree(), sorted(dependencies.installed_keys)
        pickled_names = list(list_loaded_modules("pickled"))
        has_native_state = _has_native_state(dependencies)
        options = tree, pickled_names, keys, has_native_state
        result = _call_step(process, "importing its modules", fresh_process.import_tree, *options)
        if result.further_names <= further_names:
            break
        further_names |= result.further_names
        dependencies = Dependencies(function, root_names | further_names, dependencies.changes)
        process.stop()
    variables, required_keys = dependencies.hasher.variables, dependencies.hasher.references.required_keys
    missing_keys = {key for key in keys if result.installed_shapes.get(key) != format_shape(variables.get(key))}
    copied_keys, stale_keys = set[VariableKey](), missing_keys - required_keys
    while True:
        if stale_keys:
            copied_keys |= stale_keys
            dependencies = Dependencies(function, root_names | further_names, dependencies.changes, copied_keys)
        arguments = tree.loaded_names, dependencies.installed_keys
        digests = _call_step(process, "reading its modules", fresh_process.describe_variables, *arguments)
        # A holder that has changed is a cache or registry, to which the program has added the object.
        holders = {key: dependencies.descriptions[key].digest for key in dependencies.holder_keys}
        if not (stale_keys := {key for key, digest in holders.items() if digest != digests.get(key, ("",))[0]}):
            break
    _check_code(dependencies)
    return dependencies, _FreshImport(further_names, copied_keys, result.files, digests, result.package_names)


def _has_native_state(dependencies: Dependencies) -> bool:
    """Whether the import may read files or environment variables into a value that no variable's digest covers."""
    used = dependencies.list_used_descriptions()
    return (
        any(dependencies.descriptions[key].has_native_state for key in dependencies.list_imported_keys())
        or any(cls.__module__ == "sqlite3" for description in used for cls in description.classes)
        or any(wrapper.cache_info().currsize for wrapper in list_wrappers(used))
    )


def _call_step(process: ChildProcess, activity: str, step: Callable[..., _Result], *arguments: Any) -> _Result:
    try:
        return process.call(step, *arguments)
    except (ChildProcessError, EOFError) as error:
        raise UsageError(f"{activity} in a new process failed: {error or 'the process exited'}") from None


def _build_code(
    function: object, dependencies: Dependencies, fresh: _FreshImport, process: ChildProcess | None
) -> CapturedCode:
    """Without process, the same state has been verified before."""
    data_files, native_files = fresh.files.data_files, fresh.files.native_files
    tree = dataclasses.replace(dependencies.build_tree(), data_files=data_files, native_files=native_files)
    updates = _list_updates(dependencies, fresh.variables)
    check_native_uses(dependencies, updates.keys())
    if native_keys := dependencies.list_native_keys() - updates.keys():
        source_paths = [
            source.path for name, source in tree.modules.items() if source.path and name in tree.loaded_names
        ]
        check_unchanged_files(min(native_keys), [*source_paths, *tree.data_files, *tree.native_files])
        check_import_inputs(min(native_keys), fresh.files.inputs)
        check_clock_readings(dependencies, native_keys, fresh.files.inputs)
        check_updated_inputs(dependencies, native_keys, fresh.files.inputs, updates.keys())
    loader_names = {getattr(item, "__qualname__", "") for item in list_wrappers(dependencies.list_used_descriptions())}
    readers = fresh.files.inputs.variable_readers
    variable_names = [name for name in readers if native_keys or readers[name] & loader_names]
    tree = dataclasses.replace(tree, environment=hash_environment(variable_names))
    bundle, references = _build_bundle(function, dependencies, tree, updates)
    omitted_keys = frozenset(key for key, (action, _) in updates.items() if action == "delete")
    deferred = find_deferred_imports(dependencies)
    if process:
        calls = map_cached_calls(list_wrappers(dependencies.list_used_descriptions()))
        comparison = Comparison(
            module_names=tree.loaded_names,
            installed_keys=bundle.installed_keys,
            updated_keys=frozenset(updates),
            omitted_keys=omitted_keys,
            cached_calls=calls,
            has_used_cache=has_used_cache(dependencies),
            base_names=_list_base_names(dependencies),
            native_paths=list_native_paths(dependencies.uses),
        )
        _compare_loaded_code(function, pickle.dumps(bundle, pickle.HIGHEST_PROTOCOL), comparison, process)
        if lazy_names := deferred.lazy_names:
            step = fresh_process.import_lazy_modules
            fresh.lazy_files.update(_call_step(process, "importing its modules", step, tree, lazy_names))
            names = tree.modules.keys() - set(tree.loaded_names), dependencies.list_function_names()
            digests = _call_step(process, "reading its modules", fresh_process.describe_lazy_variables, *names)
            fresh.lazy_digests.update(digests)
    tree = dataclasses.replace(
        tree,
        data_files=data_files
        | {path: data for item in fresh.lazy_files.values() for path, data in item.data_files.items()},
        lazy_native_files={name: item.native_files for name, item in sorted(fresh.lazy_files.items())},
    )
    code = pickle.dumps(dataclasses.replace(bundle, tree=tree), pickle.HIGHEST_PROTOCOL)
    # An unchanged variable of an installed module is covered by the package's version.
    default_keys = dependencies.installed_keys - updates.keys() - dependencies.changes.configured_keys
    hashed_keys = dependencies.list_readable_keys() - default_keys - omitted_keys
    deleted_keys = sorted(omitted_keys & dependencies.installed_keys)
    sources = [(name, hash_source(source.text)) for name, source in tree.modules.items()]
    files = [(Path(path).name, xxhash.xxh3_128_hexdigest(content)) for path, content in tree.data_files.items()]
    for content_hashes in (native_files, *tree.lazy_native_files.values()):
        files += [(Path(path).name, content_hash) for path, content_hash in content_hashes.items()]
    external_names = {name for name in dependencies.external_names if name.partition(".")[0] not in tree.modules}
    versions = find_package_versions(external_names)
    context = sources, sorted(files), tree.environment, tree.initializers, deleted_keys, sorted(references, key=str)
    packages = hash_builds(versions), sorted(dependencies.changes.imported_names)
    arguments = [tree.arguments] if dependencies.may_read_arguments() else []
    digest = _hash_state(dependencies, hashed_keys, repr((context, fresh.lazy_digests, packages, *arguments)))
    sent_keys = sorted(hashed_keys & dependencies.descriptions.keys() & {*updates, *bundle.configured_keys})
    return CapturedCode(
        code,
        digest,
        versions,
        list_missing_modules(external_names),
        {str(key): dependencies.descriptions[key].digest for key in sent_keys},
        tuple(str(key) for key in sent_keys if key in dependencies.changes.changed_keys),
        _explain_unknown_imports(deferred, fresh),
    )


def _explain_unknown_imports(deferred: DeferredImports, fresh: _FreshImport) -> str:
    """Returns "" unless a call may import a module whose version or files only workers can read."""
    if deferred.computing_names:
        return (
            f"computes the name of an imported module in {min(deferred.computing_names)}, so an upgrade of that module "
            "would go unnoticed. Write an import statement, or begin the name with a constant such as 'package.'"
        )
    if missing_names := list_missing_modules(deferred.external_names):
        return (
            f"may import {missing_names[0]}, which is not installed on the submitting machine, so an upgrade on the "
            "workers would go unnoticed. Install the workers' version where you submit the job"
        )
    for name in deferred.lazy_names:
        if error_name := fresh.lazy_files.get(name, OpenedFiles()).error_name:
            return (
                f"may import {name}, whose import raises {error_name} on the submitting machine, so a change of its "
                "files would go unnoticed. Move the statement that fails into a functools.cache loader"
            )
    return ""


def _compare_loaded_code(function: object, code: bytes, comparison: Comparison, process: ChildProcess) -> None:
    loaded = _call_step(process, "loading it", fresh_process.load_and_compare, code, comparison)
    if differences := loaded.items() ^ comparison.compute_digests(function).items():
        subject = min(differences)[0]
        remedy = (
            "Make your changes inside that function, and call its cache_clear() before you submit."
            if subject.startswith(CACHE_SUBJECT)
            else "A pickle may omit an attribute. Create and configure the classes and values that it uses at the top "
            "level of a module, or in the function. "
            "Reload a module that you have edited."
        )
        raise UsageError(f"{subject} differs after it is loaded in a new process. {remedy}")


def _hash_state(dependencies: Dependencies, keys: Iterable[VariableKey], context: str) -> str:
    descriptions = dependencies.descriptions
    digests = [(str(key), descriptions[key].digest) for key in sorted(keys) if key in descriptions]
    return xxhash.xxh3_128_hexdigest(ascii((context, dependencies.function.digest, digests)).encode())


def _list_updates(
    dependencies: Dependencies, fresh: Mapping[VariableKey, tuple[str, str]]
) -> dict[VariableKey, Update]:
    """Returns what turns the variables of a fresh import into the program's. Updates in place if possible."""
    hasher, descriptions = dependencies.hasher, dependencies.descriptions
    updates: dict[VariableKey, Update] = {}
    changed_keys = {key for key, item in descriptions.items() if item.digest != fresh.get(key, ("",))[0]}
    while changed_keys:
        for key in sorted(changed_keys):
            value, shape = hasher.variables[key], hasher.get_shape(key)
            content = extract_content(value) if shape and shape == fresh.get(key, ("", ""))[1] else None
            if content is None and key.qualified_name.endswith(CALL_SUFFIX):
                raise UsageError(f"the cached result of {key} differs in a new process. Call its cache_clear().")
            updates[key] = ("assign", value) if content is None else ("replace_content", content)
        # Whatever refers to an assigned variable would keep the object of the fresh import.
        assigned_keys = {key for key in changed_keys if updates[key][0] == "assign"}
        changed_keys = {key for key, item in descriptions.items() if item.keys & assigned_keys} - updates.keys()
    deleted_keys = sorted(fresh.keys() - descriptions.keys(), reverse=True)
    return {**dict.fromkeys(deleted_keys, ("delete", None)), **updates}


def _build_bundle(
    function: object, dependencies: Dependencies, tree: SourceTree, updates: dict[VariableKey, Update]
) -> tuple[Bundle, set[Reference]]:
    """Also returns the references to parts of variables that the pickle holds.

    An update that cannot be pickled becomes a deletion if the function does not use its variable.
    """
    hasher, descriptions = dependencies.hasher, dependencies.descriptions
    unchanged = {key: item for key, item in descriptions.items() if key not in updates}
    assigned_keys = {key for key, (action, _) in updates.items() if action == "assign"}
    references: dict[int, Reference] = {
        id(item): (*key, index)
        for key, description in reversed(unchanged.items())
        for index, item in enumerate(description.objects)
    }
    named_objects = hasher.object_keys | hasher.process_keys
    references |= {object_id: (*key, None) for object_id, key in named_objects.items() if key not in assigned_keys}
    copied_ids = {object_id for object_id, key in hasher.object_keys.items() if key in assigned_keys}
    for key in updates.keys() & descriptions.keys() - dependencies.used_keys - dependencies.installed_keys:
        if not _can_pickle(updates[key], references, copied_ids):
            updates[key] = ("delete", None)
    content = function, updates, dependencies.changes.registrations
    try:
        payload, has_hash_methods, used_references = pickle_value(content, references, copied_ids)
    except Exception as error:
        subject = next((key for key in updates if not _can_pickle(updates[key], references, copied_ids)), None)
        cause = f"{subject} differs from its value after an import, and {error}" if subject else error
        remedy = (
            "Make that change at the top level of a local module that the function uses."
            if subject in dependencies.installed_keys
            else "Create connections, locks and models in a functools.cache loader."
        )
        is_package_state = subject and is_library_module(subject.module_name) and not is_cache_name(subject)
        raise (_UnpicklableVariableError if is_package_state else UsageError)(f"{cause}. {remedy}") from error
    class_ids = {id(item) for item in dependencies.function.objects if isinstance(item, type)} - references.keys()
    bundle = Bundle(
        tree,
        tuple((list_loaded_modules("shipped") | list_loaded_modules("pickled")).keys() - tree.modules.keys()),
        tuple(sorted(dependencies.installed_keys)),
        dependencies.changes.configured_keys,
        {key: item.digest for key, item in unchanged.items()},
        pickle_constants(hasher, unchanged.keys() & dependencies.list_imported_keys()),
        payload,
        has_hash_methods,
        frozenset(key for key in updates.keys() & descriptions if class_ids & set(map(id, descriptions[key].objects))),
    )
    return bundle, {reference for reference in used_references if reference[2] is not None}


def _can_pickle(value: object, references: Mapping[int, Reference], copied_ids: set[int]) -> bool:
    try:
        pickle_value(value, references, copied_ids)
    except Exception:  # An object's __reduce__ may raise anything.
        return False
    return True


def _list_base_names(dependencies: Dependencies) -> frozenset[str] | None:
    callers = [names for names in dependencies.module_code.values() if "__subclasses__" in names.all_names]
    return frozenset(name for names in callers for name in names.all_names) if callers else None


def _list_subclass_modules(dependencies: Dependencies) -> set[str]:
    """Returns the modules that define a class which __subclasses__ may return."""
    if (base_names := _list_base_names(dependencies)) is None:
        return set()
    return {
        str(cls.__module__)
        for cls in list_all_classes()
        for base in cls.__mro__[1:-1]
        if base.__module__ in dependencies.modules or base.__name__ in base_names
    } & list_loaded_modules("shipped").keys()


def _check_code(dependencies: Dependencies) -> None:
    """Refuses the code whose results a comparison of values cannot cover."""
    if sys.flags.hash_randomization and (caller := dependencies.find_hash_caller()):
        raise UsageError(
            f"{caller} calls hash(), whose results differ between this program and the workers. "
            "Use hashlib or zlib.crc32, or start the program with PYTHONHASHSEED=0."
        )
    check_native_settings(dependencies.uses, dependencies.named_values, dependencies.external_names)
    if "__main__" in dependencies.hasher.references.module_values:
        raise UsageError("it refers to the module __main__. Move the function into a module.")
    for function, names in dependencies.list_pickled_code():
        has_lookup = names.has_dynamic_import or {"sys", "modules"} <= names.all_names
        values = [*map(function.__globals__.get, names.global_names), *list_cell_contents(function).values()]
        has_struct = any(isinstance(item, msgspec.StructMeta) and not get_importable_name(item) for item in values)
        for construct, is_used in {
            "calls __subclasses__": "__subclasses__" in names.all_names,
            "calls globals()": "globals" in names.global_names,
            "looks up its own module": "__main__" in names.imported_names
            or (has_lookup and ("__name__" in names.global_names or "__main__" in names.strings)),
            "may subclass a msgspec.Struct": has_struct
            and (names.defines_class or "defstruct" in names.all_names or "__annotations__" in names.strings),
        }.items():
            if is_used:
                raise UsageError(f"{function.__qualname__} {construct}. Move it and what it uses into a module.")
