"""The steps that a fresh process runs at submission. It imports and loads a function as an executor will."""

import importlib
import os
import pickle
import sys
import time
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from pathlib import Path
from types import FrameType
from typing import Any

from partita.udf.caches import Call, hash_results, list_wrappers
from partita.udf.code_names import REFLECTION_NAMES
from partita.udf.modules import get_module_kind, is_installed_path, list_loaded_modules, list_loaded_packages
from partita.udf.native_files import ImportInputs, hash_file, list_open_files, record_inputs
from partita.udf.native_settings import read_native_paths
from partita.udf.sources import SourceTree, block_imports, import_sources
from partita.udf.state_digest import StateHasher, list_all_classes
from partita.udf.variables import VariableKey, format_shape, list_variables

CACHE_SUBJECT = "a cached result of"
_SYSTEM_DIRECTORIES = ("/proc/", "/sys/", "/dev/", "/etc/", "/run/", "/usr/share/zoneinfo/")
_TIMESTAMP_RESOLUTION_NS = 20_000_000


@dataclass
class OpenedFiles:
    data_files: dict[str, bytes] = field(default_factory=dict)
    native_files: dict[str, str] = field(default_factory=dict)
    inputs: ImportInputs = field(default_factory=ImportInputs)
    error_name: str = ""
    """The class of the exception that ended the import, which may otherwise have opened further files."""


@dataclass(frozen=True)
class ImportResult:
    files: OpenedFiles
    further_names: set[str]
    """The local modules that were imported although they are not in the tree."""
    installed_shapes: dict[VariableKey, str]
    package_names: set[str]
    """The installed packages that the import has loaded."""


def import_tree(
    tree: SourceTree, pickled_names: Collection[str], installed_keys: list[VariableKey], has_native_state: bool
) -> ImportResult:
    """pickled_names are the modules that no worker can import."""
    earlier_packages = list_loaded_packages()
    block_imports(pickled_names)
    # The digest of a native object that can be pickled covers the file from which it was loaded.
    with _record_files(tree, has_native_state) as files:
        import_sources(tree)
    further_names = list_loaded_modules("shipped").keys() - tree.modules.keys()
    shapes = {key: format_shape(value) for key, value in list_variables((), installed_keys).items()}
    return ImportResult(files, further_names, shapes, list_loaded_packages() - earlier_packages)


def import_lazy_modules(tree: SourceTree, names: Iterable[str]) -> dict[str, OpenedFiles]:
    """Returns the files that the import of each module opens, as in a call of the loaded function."""
    result: dict[str, OpenedFiles] = {}
    for name in names:
        earlier_names = set(sys.modules)
        with _record_files(tree, has_native_state=True) as files:
            try:
                importlib.import_module(name)
            except (Exception, SystemExit) as error:  # The import may need a package or device that only workers have.
                files.error_name = type(error).__name__  # Its message may quote a secret.
        result = dict.fromkeys({name} | (sys.modules.keys() - earlier_names) & tree.modules.keys(), files) | result
    return result


def describe_lazy_variables(module_names: Iterable[str], used_names: set[str]) -> dict[VariableKey, str]:
    """Returns the digests of the variables in used_names and of those that they hold, for the loaded modules."""
    hasher = StateHasher(list_variables(name for name in module_names if name in sys.modules))
    reads_all, digests = bool(used_names & REFLECTION_NAMES), {}
    keys = [key for key in hasher.variables if reads_all or used_names.intersection(key.qualified_name.split("."))]
    for key in (key for key in keys if key not in digests):
        digests[key] = (description := hasher.describe_variable(key)).digest
        keys += sorted(description.keys)
    return digests


@contextmanager
def _record_files(tree: SourceTree, has_native_state: bool) -> Iterator[OpenedFiles]:
    """The result is complete after the block."""
    files, paths, python_paths = OpenedFiles(), set[str](), list_open_files()
    started_ns, is_recording = time.time_ns() - _TIMESTAMP_RESOLUTION_NS, True

    def record_open(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and is_recording and not isinstance(arguments[0], int):
            python_paths.add(path := os.path.abspath(os.fsdecode(arguments[0])))
            is_read = arguments[2] & os.O_ACCMODE == os.O_RDONLY
            if is_read and _is_data_file(path, _find_importing_module(sys._getframe()), tree):
                paths.add(path)

    sys.addaudithook(record_open)
    with record_inputs(tree.modules) if has_native_state else nullcontext(ImportInputs()) as files.inputs:
        yield files
    is_recording, native_paths = False, set(files.inputs.opened_paths)
    for path in list_open_files() - set(map(os.path.realpath, python_paths | native_paths)) if has_native_state else ():
        # A file that the import has written is not an input. Neither is SQLite's index of its log.
        if (status := os.stat(path)).st_size and status.st_mtime_ns < started_ns and not path.endswith("-shm"):
            native_paths.add(path)
    files.native_files = {path: hash_file(path) for path in sorted(native_paths - python_paths) if _is_input(path)}
    for path in sorted(paths):
        with suppress(OSError):  # The module's own attempt has failed too.
            files.data_files[path] = Path(path).read_bytes()


def _is_input(path: str) -> bool:
    return not is_installed_path(path) and not path.startswith(_SYSTEM_DIRECTORIES)


def _find_importing_module(frame: FrameType | None) -> str:
    """Returns "" if the import system itself opens the file."""
    if frame and frame.f_back and frame.f_back.f_code.co_name == "get_data":
        frame = frame.f_back.f_back
        if frame and frame.f_code.co_name in ("get_code", "get_source"):
            return ""
    while frame and frame.f_code.co_name != "<module>":
        frame = frame.f_back
    return str(frame.f_globals.get("__name__")) if frame else ""


def _is_data_file(path: str, module_name: str, tree: SourceTree) -> bool:
    """Hidden files, such as .env, ~/.aws and ~/.cache, hold secrets and caches. Each worker reads its own."""
    source = tree.modules.get(module_name)
    if not source or not source.path or not _is_input(path):
        return False
    parts = Path(path).relative_to(os.path.commonpath([path, source.path])).parts
    return bool(parts) and not any(part.startswith(".") for part in parts) and os.path.isfile(path)


def describe_variables(
    module_names: Iterable[str], installed_keys: Iterable[VariableKey]
) -> dict[VariableKey, tuple[str, str]]:
    """Returns the digest and the shape of each variable."""
    hasher = StateHasher(list_variables(module_names, installed_keys))
    return {key: (hasher.describe_variable(key).digest, hasher.get_shape(key)) for key in hasher.variables}


@dataclass(frozen=True)
class Comparison:
    """What the submitter and the fresh process must agree on after the function is loaded."""

    module_names: tuple[str, ...]
    installed_keys: tuple[VariableKey, ...]
    updated_keys: frozenset[VariableKey]
    omitted_keys: frozenset[VariableKey]
    """The variables that workers lack."""
    cached_calls: dict[str, list[Call]]
    has_used_cache: bool
    """Otherwise the state of a library's model is not compared, because a mere call fills its internal caches."""
    base_names: frozenset[str] | None
    """The installed classes whose __subclasses__ a module may call. None if no module names that method."""
    native_paths: frozenset[tuple[str, ...]]

    def compute_digests(self, function: object) -> dict[str, str]:
        """Returns them by a phrase that names the compared value."""
        variables = list_variables(self.module_names, self.installed_keys)
        variables = {key: value for key, value in variables.items() if key not in self.omitted_keys}
        exact, inexact = StateHasher(variables), StateHasher(variables, is_exact=False)
        descriptions = {"a value that it uses": inexact.describe_value(function)}
        for key in variables:
            descriptions[str(key)] = (inexact if key in self.updated_keys else exact).describe_variable(key)
        digests = {subject: description.digest for subject, description in descriptions.items()}
        if self.native_paths:
            values = exact.describe_value(function), *map(exact.describe_variable, variables)
            digests |= read_native_paths(self.native_paths, [item for value in values for item in value.objects])
        for base, subclasses in self.list_subclasses():
            digests[f"{base.__qualname__}.__subclasses__()"] = str([cls.__name__ for cls in subclasses])
        results = hash_results(
            exact if self.has_used_cache else inexact, list_wrappers(descriptions.values()), self.cached_calls
        )
        return digests | {f"{CACHE_SUBJECT} {name}": digest for name, digest in results.items()}

    def list_subclasses(self) -> list[tuple[type, list[type]]]:
        """Returns the base classes that have subclasses in the program, each with those."""
        bases = (
            cls
            for cls in (list_all_classes() if self.base_names is not None else ())
            if cls.__module__ in self.module_names or (cls is not object and cls.__name__ in (self.base_names or ()))
        )
        pairs: list[tuple[type, list[type]]] = [
            (base, list(filter(_is_program_class, type.__subclasses__(base)))) for base in bases
        ]
        return [(base, subclasses) for base, subclasses in pairs if subclasses]


def _is_program_class(cls: type) -> bool:
    return get_module_kind(str(cls.__module__)) != "installed"


def load_and_compare(code: bytes, comparison: Comparison) -> dict[str, str]:
    return comparison.compute_digests(pickle.loads(code))
