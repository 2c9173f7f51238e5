"""Imports a program's local modules from their shipped source, with the data files that they open at import."""

import builtins
import importlib
import importlib.util
import io
import os
import sys
import tempfile
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import ExitStack, chdir, contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from importlib.machinery import ModuleSpec, SourceFileLoader
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any

from partita.model.errors import PermanentTaskError, UsageError
from partita.udf.mirror_links import MirrorLinks
from partita.udf.modules import import_installed_modules
from partita.udf.native_files import check_file_contents, check_opened_files, hash_environment
from partita.udf.variables import VariableKey


@dataclass(frozen=True)
class ModuleSource:
    path: str | None
    """On the submitting machine. None for a namespace package."""
    text: bytes
    package_paths: tuple[str, ...] | None


@dataclass(frozen=True)
class SourceTree:
    modules: dict[str, ModuleSource]
    loaded_names: tuple[str, ...]
    """The modules that the program has imported, in that order. The others are imported on demand."""
    working_directory: str
    arguments: tuple[str, ...] | None
    """The program's sys.argv, if a module or a call reads it."""
    native_files: dict[str, str] = field(default_factory=dict)
    """The hashes of the files that native code opens at import, by absolute path. Each worker reads them in place."""
    data_files: dict[str, bytes] = field(default_factory=dict)
    """By absolute path on the submitting machine."""
    environment: dict[str, str] = field(default_factory=dict)
    """The digests of the environment variables that an import may put into a native object or a cache."""
    lazy_native_files: dict[str, dict[str, str]] = field(default_factory=dict)
    """As native_files, by the name of a module that is imported on demand."""
    installed_names: tuple[str, ...] = ()
    """Imported after loaded_names, so that no later import overwrites a change of the program."""
    initializers: tuple[VariableKey, ...] = ()
    """The functions of installed modules to call after the imports."""


class _SourceLoader(SourceFileLoader):
    def __init__(self, name: str, path: str, text: bytes) -> None:
        super().__init__(name, path)
        self._text = text

    def get_code(self, fullname: str) -> CodeType:
        return compile(self._text, self.path.removeprefix(_finder.path_prefix), "exec", dont_inherit=True)

    def exec_module(self, module: ModuleType) -> None:
        """An import in a function's body has the same working directory and files as the others."""
        if _finder.is_importing:
            return super().exec_module(module)
        tree = _finder.trees[self.name]
        check_file_contents(tree.lazy_native_files.get(self.name, {}))
        with _enter_import_context(tree) as prefix:
            names = sys.modules.keys() - {self.name}
            _set_locations(self.name, prefix)
            super().exec_module(module)
        for name in (sys.modules.keys() - names) & _finder.modules.keys():
            _set_locations(name, "")

    def get_source(self, fullname: str) -> str:
        return importlib.util.decode_source(self._text)


class _SourceFinder:
    def __init__(self) -> None:
        self.modules: dict[str, ModuleSource] = {}
        self.trees: dict[str, SourceTree] = {}
        """By module name."""
        self.unshipped_names: set[str] = set()
        self.native_files: dict[str, str] = {}
        """Those that the import for an earlier function has checked."""
        self.path_prefix = ""
        self.is_importing = False
        self.copy_directory: Path | None = None

    def find_spec(self, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        if (source := self.modules.get(name)) is None:
            if name in self.unshipped_names:  # This machine's copy would lack the changes that the program has made.
                raise ImportError(
                    f"the local module {name} was not sent with the function. If it is not the running program, "
                    f"add `import {name}` to the function's body."
                )
            return None
        origin = source.path and self.path_prefix + source.path
        spec = ModuleSpec(name, _SourceLoader(name, origin, source.text) if origin else None, origin=origin)
        spec.has_location = bool(origin)
        if source.package_paths is not None:
            spec.submodule_search_locations = [self.path_prefix + item for item in source.package_paths]
        return spec


_finder = _SourceFinder()
"""An executor serves one job, so all functions of a process have the same version of a module."""


def set_copy_directory(directory: Path) -> None:
    """directory receives the copies of data files. It must be removed when the process exits."""
    _finder.copy_directory = directory


def create_mirror_directory() -> str:
    """Returns an empty directory to use as a prefix of the program's absolute paths."""
    return os.path.realpath(tempfile.mkdtemp(prefix="partita-modules-", dir=_finder.copy_directory))


def is_importing() -> bool:
    return _finder.is_importing


def check_not_importing() -> None:
    if _finder.is_importing:
        raise UsageError(
            'a module runs a job at import, which every worker would repeat. Guard it with if __name__ == "__main__".'
        )


def block_imports(names: Collection[str]) -> None:
    """Makes the import of these modules fail, unless a function ships them."""
    _finder.unshipped_names.update(names)


def import_sources(tree: SourceTree) -> str:
    """Imports tree.loaded_names. Returns the prefix of the paths that the modules saw, if they read copied files."""
    if _finder not in sys.meta_path:
        sys.meta_path.insert(0, _finder)
    for name, source in tree.modules.items():
        if _finder.modules.get(name) != source:
            sys.modules.pop(name, None)  # A local module shadows an installed one, as in the program.
    _finder.modules |= tree.modules
    _finder.trees |= dict.fromkeys(tree.modules, tree)
    names = [name for name in tree.loaded_names if name not in sys.modules]
    if names and (differences := tree.environment.items() - hash_environment(tree.environment).items()):
        raise PermanentTaskError(
            f"a native object or cached loader reads the environment variable {min(differences)[0]} at import, which "
            "has another value on a worker. Set it there, or use a functools.cache loader that only the function calls."
        )
    prefix, native_files = "", dict(tree.native_files.items() - _finder.native_files.items())
    if names:
        with _enter_import_context(tree) as prefix, check_opened_files(native_files) if native_files else nullcontext():
            _finder.native_files |= native_files
            _import_modules(names)
    for name in names if prefix else ():  # A function may open further files beside its module.
        _set_locations(name, "")
    import_installed_modules(tree.installed_names)
    for key in tree.initializers:
        key.get_value()()
    return prefix


def _set_locations(name: str, prefix: str) -> None:
    source, variables = _finder.modules[name], vars(sys.modules[name])
    variables["__file__"] = source.path and prefix + source.path
    if source.package_paths is not None:
        variables["__path__"] = [prefix + path for path in source.package_paths]


@contextmanager
def _enter_import_context(tree: SourceTree) -> Iterator[str]:
    """Provides the program's data files, working directory and arguments. Yields as _provide_data_files does."""
    with ExitStack() as stack:
        prefix = stack.enter_context(_provide_data_files(tree))
        with suppress(OSError):  # Without that directory, a module that needs it fails.
            stack.enter_context(chdir(prefix + tree.working_directory))
        stack.callback(setattr, sys, "argv", sys.argv)
        sys.argv = list(tree.arguments or sys.argv)
        _finder.path_prefix, _finder.is_importing = prefix, True
        try:
            yield prefix
        finally:
            _finder.path_prefix, _finder.is_importing = "", False


def _import_modules(names: Sequence[str]) -> None:
    """A cycle may be importable only from the module at which the program entered it, which is its last in names."""
    for name in names:
        with suppress(ImportError, AttributeError):
            importlib.import_module(name)
    for name in reversed(names):
        importlib.import_module(name)


@contextmanager
def _provide_data_files(tree: SourceTree) -> Iterator[str]:
    """Yields "" if this machine has the same files. Otherwise yields a directory that mirrors their paths."""
    if all(_has_content(path, content) for path, content in tree.data_files.items()):
        yield ""
        return
    prefix = create_mirror_directory()
    sources = {source.path: source.text for source in tree.modules.values() if source.path}
    for path, content in (sources | tree.data_files).items():
        Path(prefix + path).parent.mkdir(parents=True, exist_ok=True)
        Path(prefix + path).write_bytes(content)
    os.makedirs(prefix + tree.working_directory, exist_ok=True)
    with _redirect_absolute_paths({path: prefix + path for path in tree.data_files}):
        yield prefix
    MirrorLinks(prefix, is_importing).link_other_entries()


def _has_content(path: str, content: bytes) -> bool:
    with suppress(OSError):
        return Path(path).read_bytes() == content
    return False


@contextmanager
def _redirect_absolute_paths(copies: Mapping[str, str]) -> Iterator[None]:
    original_open = open

    def open_copy(file: Any, *arguments: Any, **options: Any) -> Any:
        path = os.path.normpath(os.fsdecode(file)) if isinstance(file, str | bytes | os.PathLike) else ""
        return original_open(copies.get(path, file), *arguments, **options)

    builtins.open = io.open = open_copy
    try:
        yield
    finally:
        builtins.open = io.open = original_open
