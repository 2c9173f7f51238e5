"""Expands a path to the files that DuckDB would read, and refuses it where DuckDB would silently skip data."""

import fnmatch
import itertools
import os
import re
import stat
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial

from partita.duckdb_adapter.reader_options import READER_FORMATS, infer_reader_name
from partita.files.dangling_links import refuse_dangling_links
from partita.files.interface import DirectoryListing
from partita.files.posix.file_systems import is_on_network_mount
from partita.files.posix.metadata import revalidate_entries
from partita.files.posix.real_paths import read_file_mode, resolve_real_path
from partita.files.s3.store import read_object_mode
from partita.files.stores import select_store
from partita.model.errors import PlanningError
from partita.model.file_names import PARQUET_EXTENSION, TEXT_EXTENSIONS
from partita.model.paths import S3_PREFIX, is_object_url, join_path, normalize_path
from partita.sources import output_names
from partita.sources.errors import ReplacedInputError, UnstableListingError, translate_os_error
from partita.sources.output_names import RECURSIVE_COMPONENT, PathTemplate
from partita.sources.replacement_check import AbsentOutput, find_absent_output, read_marker
from partita.storage.delta import log
from partita.storage.layout import (
    HIDDEN_SUFFIX,
    JOBS_DIRECTORY,
    LOCAL_STORAGE_PREFIX,
    MANAGED_DIRECTORIES,
    REPLACEMENT_GUARD_INFIX,
    REPLACEMENT_MARKER_PREFIX,
    TICKET_PREFIX,
    TOMBSTONE_NAME,
    TOP_LEVEL_DIRECTORIES,
    format_marker_suffix,
    get_job_directory,
)

_FILE_URL_PREFIX = re.compile(r"\Afile:(//(localhost)?)?(?=/[^/])")
_ROOT = re.compile(f"/|{S3_PREFIX}[^/]*/?")
_FILE_EXTENSION = re.compile(r"\.[A-Za-z]\w*\Z")
GLOB_CHARACTER = re.compile(r"[*?\[]")
_INTERNAL_NAME = re.compile(f"{re.escape(HIDDEN_SUFFIX)}|{re.escape(REPLACEMENT_GUARD_INFIX)}")
_HIVE_FILE_NAME = re.compile(r"\d{6}_\d+(_copy_\d+)*")
DATASET_METADATA_NAMES = frozenset({"dataset_dict.json", "dataset_info.json", "dataset_infos.json"})
"""Hugging Face's library writes these beside the data."""
_LISTING_THREAD_COUNT = 32
ANY_FORMAT = "any"
"""That of glob(), read_text and the like. They accept files of every name, and take no directory for its files."""
_RECOVERY_DIRECTORY = "lost+found/"
"""It holds no input, and only root may list it."""
_NameFilter = Callable[[Iterable[str]], list[str]]


@dataclass(frozen=True)
class Expansion:
    paths: list[str]
    """Spelled as DuckDB's filename column spells them, so relative if the pattern is."""
    names_by_directory: dict[str, list[str]]
    """The same files, in any order. A directory is empty or ends in a slash."""
    glob: str | None = None
    """The normalized pattern, or None for the name of one file."""
    marked_directories: tuple[str, ...] = ()
    """Those that may hold the marker file: listed ones that do, and unlisted parents of a key=value component."""
    max_entry_count: int = 0
    """The number of entries of the largest directory that was listed."""
    output_directories: frozenset[str] = frozenset()
    """The paths that are no files, but directories that are named like a data file and hold the marker file."""
    table_directories: tuple[str, ...] = ()
    """The Delta tables with a version of Partita that the glob has entered."""
    directory: str | None = None
    """The path, if it is that of a directory."""
    omitted_paths: tuple[str, ...] = ()
    """The files below directory that lack an extension of the format."""
    listings: Mapping[str, DirectoryListing] = field(default_factory=dict)
    """By directory."""
    matched_directories: tuple[str, ...] = ()
    """Those that glob() returns besides paths, without a final slash."""
    name_order: Sequence[str] = ()
    """If the pattern can match directories, these and paths in the order of glob()."""
    matches_files: bool = True
    """False if the pattern ends in a wildcard and a slash, which glob lacks."""
    dangling_paths: tuple[str, ...] = ()
    """The matching symbolic links without a target. One that stands for a directory ends in a slash."""

    def iterate_entry_ids(self, paths: Iterable[str]) -> Iterator[int]:
        """Yields the entry id of each path. It is 0 for a symbolic link, and outside the directories of the matches."""
        for directory, group in itertools.groupby(paths, lambda path: path[: path.rfind("/") + 1]):
            listing = self.listings.get(directory) if directory in self.names_by_directory else None
            entry_ids = dict(zip(listing.file_names, listing.entry_ids, strict=True)) if listing else {}
            entry_ids |= dict.fromkeys(listing.symlink_names if listing else (), 0)
            yield from [entry_ids.get(path[len(directory) :], 0) for path in group]


@dataclass(frozen=True)
class _DirectoryEntries(DirectoryListing):
    """Without the directories that hold no input."""

    replacement_markers: list[str] = field(default_factory=list)


def get_listing_format(function_name: str) -> str:
    """function_name is that of a reader, or one of PATH_FUNCTION_NAMES."""
    if function_name in READER_FORMATS:
        return READER_FORMATS[function_name]
    if function_name.startswith("parquet_"):
        return "parquet"
    return "json" if "json_objects" in function_name else ANY_FORMAT


def matches_directories(pattern: str, file_format: str) -> bool:
    """DuckDB's glob() also returns directories, if the pattern ends in a slash or in a name without a wildcard."""
    is_local_glob = bool(GLOB_CHARACTER.search(pattern)) and not is_object_url(pattern)
    return file_format == ANY_FORMAT and is_local_glob and not GLOB_CHARACTER.search(os.path.basename(pattern))


def expand_path(pattern: str, file_format: str, marker_name: str, skips_dangling_links: bool = False) -> Expansion:
    """Lists a file, a glob or a directory, which stands for all files below it with an extension of file_format.

    A link to an output that is being replaced is refused even with skips_dangling_links.
    """
    expansion = _expand_path(pattern, file_format, marker_name)
    refuse_dangling_links(() if skips_dangling_links else expansion.dangling_paths)
    return expansion


def _expand_path(pattern: str, file_format: str, marker_name: str) -> Expansion:
    pattern = _FILE_URL_PREFIX.sub("", pattern)
    select_store(pattern)  # Refuses a URL of another scheme.
    pattern = os.path.expanduser(pattern)
    try:
        if GLOB_CHARACTER.search(pattern):
            expansion = _expand_glob(pattern, marker_name, output_format=file_format)
            if expansion.paths or expansion.dangling_paths or not stat.S_ISREG(_read_mode(pattern)):
                return expansion
        try:
            mode = read_object_mode(pattern) if is_object_url(pattern) else os.stat(pattern).st_mode  # noqa: TID251
        except (FileNotFoundError, NotADirectoryError):
            _refuse_replaced_path(pattern)
            return Expansion([], {}, dangling_paths=tuple(filter(_is_link, [pattern])))
        if stat.S_ISDIR(mode) and file_format == ANY_FORMAT:
            if _read_mode(os.path.join(pattern, marker_name)):
                raise PlanningError(
                    f"{pattern} is an output directory, where DuckDB's COPY would have written one file: "
                    f"pass {os.path.join(escape_glob(pattern), '**/part-*')} for its files"
                )
            return Expansion([], {})
        if stat.S_ISDIR(mode):
            return _expand_directory(pattern, file_format, marker_name)
    except FileNotFoundError as error:
        raise UnstableListingError(error.filename or pattern, "disappeared") from error
    except OSError as error:
        # Skipping a directory after any other error would silently shorten the listing.
        raise translate_os_error(pattern, error) from error
    directory, separator, name = pattern.rpartition("/")
    return Expansion([pattern], {directory + separator: [name]})


def escape_glob(path: str) -> str:
    return GLOB_CHARACTER.sub(r"[\g<0>]", path)


def is_relative_path(pattern: str) -> bool:
    return not pattern.startswith(("/", "~", "file:", S3_PREFIX))


def make_absolute(pattern: str) -> str:
    return join_path(escape_glob(os.getcwd()), os.path.expanduser(_FILE_URL_PREFIX.sub("", pattern)))


def match_glob(glob: str, path: str) -> bool:
    """Tells whether expanding the normalized glob would list a regular file at path."""
    components, names = align_glob(glob, path), path.split("/")
    return len(components) == len(names) and all(map(fnmatch.fnmatchcase, names, components))


def align_glob(glob: str, path: str) -> list[str]:
    """Returns the components of the glob, with '**' replaced by one '*' for each level of path that it spans."""
    components = glob.split("/")
    if RECURSIVE_COMPONENT in components:
        index = components.index(RECURSIVE_COMPONENT)
        minimum_depth = 1 if index == len(components) - 1 else 0
        components[index : index + 1] = ["*"] * max(minimum_depth, path.count("/") - len(components) + 2)
    return components


def _expand_directory(directory: str, file_format: str, marker_name: str) -> Expansion:
    if file_format == "python":
        raise PlanningError(f"{directory} is a directory: pass read_files a glob of the files in it")

    def filter_names(names: Iterable[str]) -> list[str]:
        if file_format == "parquet":  # DuckDB decompresses only text files.
            return list(filter(has_parquet_name, names))
        names = (name for name in names if name not in DATASET_METADATA_NAMES and name != marker_name)
        return [name for name in names if infer_format(name) == file_format]

    pattern = os.path.join(directory, RECURSIVE_COMPONENT, f"*.{file_format}")
    expand_pattern = partial(_expand_glob, pattern, marker_name)
    expansion = expand_pattern(filter_names)
    if file_format == "parquet" and not (expansion.paths or expansion.dangling_paths):
        expansion = expand_pattern(lambda names: list(filter(_HIVE_FILE_NAME.fullmatch, names)))
    return replace(expansion, directory=normalize_path(directory))


def _expand_glob(
    pattern: str,
    marker_name: str,
    filter_names: _NameFilter | None = None,
    *,
    output_format: str | None = None,
) -> Expansion:
    """filter_names replaces the last component of pattern. An output named like a file of output_format matches too."""
    if "\\" in pattern:
        raise PlanningError(f"the glob {pattern} contains a backslash: separate directories with '/'")
    glob = normalize_path(pattern)
    root = match[0] if (match := _ROOT.match(glob)) else ""
    *directory_components, file_component = glob.removeprefix(root).split("/")
    if [*directory_components, file_component].count(RECURSIVE_COMPONENT) > 1:
        raise PlanningError(f"the glob {pattern} contains '**' more than once")
    if file_component == RECURSIVE_COMPONENT:
        directory_components.append(RECURSIVE_COMPONENT)
    with ThreadPoolExecutor(_LISTING_THREAD_COUNT) as pool:
        walker = _Walker(pool, file_component, filter_names or partial(fnmatch.filter, pat=file_component))
        directories = [root]
        partition_parents: list[str] = []
        for component in directory_components:
            partition_parents += directories if "=" in component else ()
            directories = walker.find_directories(directories, component)
        directories.sort(key=lambda directory: directory[:-1])
        walker.list_directories(directories)
        has_directories = matches_directories(pattern, output_format or "")
        matched_directories = walker.select_matched_directories(directories) if has_directories else []
        matches_files = not (has_directories and GLOB_CHARACTER.search(file_component))
        if not matches_files:
            directories = []
        outputs = walker.find_output_names(directories, marker_name, output_format) if output_format else {}
        names_by_directory = {
            directory: sorted(names)
            for directory in directories
            if (names := walker.filter_file_names(directory) + outputs.get(directory, []))
        }
    for directory, entries in walker.entries.items():
        for output in _iterate_absent_outputs(directory, entries):
            if _may_match_absent_output(glob, output, has_directories):
                raise ReplacedInputError(output.path, output.marker_path)
    paths = _order_paths([[directory + name for name in names] for directory, names in names_by_directory.items()])
    name_order = sorted({*paths, *matched_directories}) if has_directories else []
    if not pattern.endswith("/"):  # Each directory has one match at most.
        name_order = _order_paths([[path] for path in sorted(name_order, key=os.path.dirname)])
    marked = tuple(directory for directory, entries in walker.entries.items() if marker_name in entries.file_names)
    unlisted = tuple(directory for directory in partition_parents if directory not in walker.entries)
    logged = [
        directory for directory, entries in walker.entries.items() if log.LOG_DIRECTORY in entries.directory_names
    ]
    tables = tuple(filter(_is_partita_table, (*logged, *unlisted)))
    output_directories = frozenset(directory + name for directory, names in outputs.items() for name in names)
    omitted_paths = tuple(
        directory + name
        for directory in (directories if filter_names else ())
        for name in sorted(set(walker.entries[directory].file_names).difference(names_by_directory.get(directory, ())))
    )
    return Expansion(
        paths,
        names_by_directory,
        glob,
        marked + unlisted,
        walker.max_entry_count,
        output_directories,
        tables,
        omitted_paths=omitted_paths,
        listings=walker.entries,
        name_order=name_order,
        matched_directories=tuple(path for path in matched_directories if path not in output_directories),
        matches_files=matches_files,
        dangling_paths=tuple(sorted(walker.dangling_paths)),
    )


def _order_paths(path_groups: list[list[str]]) -> list[str]:
    """Each group has the files of one directory. DuckDB lists directories until it has two files, and sorts those."""
    if path_groups and len(path_groups[0]) == 1:
        path_groups[:2] = [sorted(itertools.chain(*path_groups[:2]))]
    return list(itertools.chain.from_iterable(path_groups))


def _iterate_absent_outputs(directory: str, entries: _DirectoryEntries) -> Iterator[AbsentOutput]:
    for marker in entries.replacement_markers:
        if not marker.endswith(tuple(map(format_marker_suffix, entries.directory_names))):
            yield read_marker(directory + marker)


def _may_match_absent_output(glob: str, output: AbsentOutput, has_directories: bool) -> bool:
    """The marker states neither the format of the output nor its partition keys."""
    components, key = glob.split("/"), output_names.build_key_directory(None)
    files = [output_names.MANIFEST_PATH]
    for extension in (PARQUET_EXTENSION, *TEXT_EXTENSIONS):
        files += output_names.iterate_data_files(extension)
    root = output_names.build_literal_path(output.path.split("/"))
    members = [output_names.build_literal_path([name]) for name in output.member_names]
    directories = [root + member + (key,) * count for member in ((), *members) for count in range(len(components))]
    paths: list[PathTemplate] = [directory + file for directory in directories for file in files]
    paths += directories if has_directories else [root] * bool(infer_format(output.path))
    return any(output_names.may_match_path(components, path) for path in paths)


def _refuse_replaced_path(path: str) -> None:
    """path is absent, or a dangling link."""
    if output := find_absent_output(path):
        raise ReplacedInputError(output.path, output.marker_path)


def _is_partita_table(directory: str) -> bool:
    """Another program's vacuum may have removed the guard file."""
    own_paths = (directory + log.GUARD_NAME, directory + log.DATA_DIRECTORY)
    return stat.S_ISDIR(_read_mode(directory + log.LOG_DIRECTORY)) and any(map(_read_mode, own_paths))


def _read_mode(path: str) -> int:
    """Returns 0 for an absent path."""
    with suppress(FileNotFoundError):
        return read_object_mode(path) if is_object_url(path) else read_file_mode(path)
    return 0


def _is_link(path: str) -> bool:
    return stat.S_ISLNK(read_file_mode(path, follow_symlinks=False))


def infer_format(path: str) -> str | None:
    return READER_FORMATS.get(infer_reader_name(path) or "")


def has_parquet_name(path: str) -> bool:
    return path.lower().endswith(".parquet")


class _Walker:
    """Lists each directory once, many at a time. A directory is a path prefix: empty, or ending in a slash."""

    def __init__(self, pool: ThreadPoolExecutor, file_component: str, filter_names: _NameFilter) -> None:
        self.dangling_paths: set[str] = set()
        self._pool = pool
        self._filter_names = filter_names
        self._file_component = file_component
        self.entries: dict[str, _DirectoryEntries] = {}
        self._absent_directories: set[str] = set()

    @property
    def max_entry_count(self) -> int:
        return max((len(item.file_names) + len(item.directory_names) for item in self.entries.values()), default=0)

    def list_directories(self, directories: Sequence[str]) -> list[_DirectoryEntries]:
        unlisted = [directory for directory in directories if directory not in self.entries]
        listings = _list_input_directories(unlisted) if unlisted else []
        self.entries.update(zip(unlisted, map(_omit_internal_directories, unlisted, listings), strict=True))
        for directory, listing in zip(unlisted, listings, strict=True):
            if listing is None and not is_object_url(directory):
                self._confirm_absence(directory)
                self._absent_directories.add(directory)
            elif listing and TOMBSTONE_NAME in listing.file_names:
                raise UnstableListingError(directory, "was replaced")
        return [self.entries[directory] for directory in directories]

    def filter_file_names(self, directory: str) -> list[str]:
        entries = self.entries[directory]
        for name in self._filter_names(entries.dangling_names):
            self._add_dangling_link(directory + name)
        if self._file_component == RECURSIVE_COMPONENT:
            return [name for name in entries.file_names if name not in entries.symlink_names]
        return self._filter_names(entries.file_names)

    def select_matched_directories(self, parents: Sequence[str]) -> list[str]:
        if self._file_component == RECURSIVE_COMPONENT:
            return [parent[:-1] or "." for parent in parents if parent not in self._absent_directories]
        return [path[:-1] for path in self.find_directories(list(parents), self._file_component, must_exist=True)]

    def find_output_names(self, parents: Sequence[str], marker_name: str, file_format: str) -> dict[str, list[str]]:
        """Returns, by parent, the matching directories that are named like a file_format file and hold the marker."""
        candidates = [
            (parent, name)
            for parent in parents
            for name in self._filter_names(self.entries[parent].directory_names)
            if (name_format := infer_format(name)) and file_format in (name_format, ANY_FORMAT)
        ]
        directories = self._revalidate_directories([f"{parent}{name}/" for parent, name in candidates])
        names: dict[str, list[str]] = {}
        for (parent, name), entries in zip(candidates, self.list_directories(directories), strict=True):
            if marker_name in entries.file_names:
                names.setdefault(parent, []).append(name)
        return names

    def find_directories(self, parents: list[str], component: str, *, must_exist: bool = False) -> list[str]:
        if component == RECURSIVE_COMPONENT:
            return self._find_descendants(parents)
        if not (must_exist or GLOB_CHARACTER.search(component)):
            return self._revalidate_directories([f"{parent}{component}/" for parent in parents])
        directories = []
        for parent, entries in zip(parents, self.list_directories(parents), strict=True):
            self._add_dangling_directories(parent, entries, component)
            directories += [f"{parent}{name}/" for name in fnmatch.filter(entries.directory_names, component)]
        return self._revalidate_directories(directories)

    def _add_dangling_link(self, path: str) -> None:
        _refuse_replaced_path(path.rstrip("/"))
        self.dangling_paths.add(path)

    def _add_dangling_directories(self, parent: str, entries: _DirectoryEntries, component: str) -> None:
        """A dangling link counts as a directory if its target is being replaced, or its name has = or no extension."""
        for name in fnmatch.filter(entries.dangling_names, component):
            _refuse_replaced_path(parent + name)
            if "=" in name or not _FILE_EXTENSION.search(name):
                self.dangling_paths.add(f"{parent}{name}/")

    def _revalidate_directories(self, directories: list[str]) -> list[str]:
        if directories and not is_object_url(directories[0]) and is_on_network_mount(os.path.abspath(directories[0])):
            revalidate_entries((directory[:-1] for directory in directories), self.max_entry_count, self._pool)
        return directories

    def _confirm_absence(self, directory: str) -> None:
        """ENOENT also results from a remount or a cached lookup, so only the parent's listing proves an absence."""
        parent, separator, name = directory[:-1].rpartition("/")
        if name:
            (entries,) = self.list_directories([parent + separator])
            if name in entries.dangling_names:
                self._add_dangling_link(directory)
            if name not in entries.directory_names:
                return
        raise UnstableListingError(directory or ".", "disappeared")

    def _find_descendants(self, roots: list[str]) -> list[str]:
        descendants, parents, skipped_paths = [], roots, []
        while parents:
            descendants += parents
            children = []
            for parent, entries in zip(parents, self.list_directories(parents), strict=True):
                self._add_dangling_directories(parent, entries, "*")
                children += [
                    f"{parent}{name}/" for name in entries.directory_names if name not in entries.symlink_names
                ]
                skipped_names = entries.symlink_names
                if self._file_component != RECURSIVE_COMPONENT:
                    skipped_names = skipped_names.intersection(entries.directory_names)
                skipped_paths += [parent + name for name in sorted(skipped_names)]
            parents = self._revalidate_directories(children)
        covered_paths = {resolve_real_path(root) for root in roots} if skipped_paths else set()
        for path in skipped_paths:
            if self._reaches_other_files(path, covered_paths):
                raise PlanningError(
                    f"{path} is a symbolic link to input files, which DuckDB skips below '**' or a directory: "
                    "match each level with '*', or list the paths"
                )
        return descendants

    def _reaches_other_files(self, path: str, covered_paths: set[str]) -> bool:
        """Whether path leads to a matching file outside covered_paths, to which it adds each visited directory."""
        target = resolve_real_path(path)
        ancestors = itertools.accumulate(target.split("/"), lambda parent, name: f"{parent}/{name}")
        if _is_link(path) and not covered_paths.isdisjoint(ancestors):
            return False
        if not stat.S_ISDIR(read_file_mode(target)):
            return True
        if target in covered_paths:
            return False
        covered_paths.add(target)
        entries = _omit_internal_directories(f"{target}/", _list_directory(target))
        return bool(self._filter_names(entries.file_names)) or any(
            self._reaches_other_files(f"{target}/{name}", covered_paths) for name in entries.directory_names
        )


def list_matching_directories(parents: Sequence[str], component: str) -> list[str]:
    """Returns the directories and the dangling links that component matches. Each parent ends in a slash."""
    listings = map(_omit_internal_directories, parents, _list_input_directories(parents) if parents else ())
    return [
        f"{parent}{name}/"
        for parent, entries in zip(parents, listings, strict=True)
        for name in fnmatch.filter([*entries.directory_names, *entries.dangling_names], component)
    ]


def _list_input_directories(directories: Sequence[str]) -> list[DirectoryListing | None]:
    store, listings = select_store(directories[0]), {}
    for directory in (item for item in directories if f"/{item}".endswith(f"/{_RECOVERY_DIRECTORY}")):
        try:
            (listings[directory],) = store.list_directories([directory])
        except PermissionError:
            listings[directory] = DirectoryListing()
    other_directories = [directory for directory in directories if directory not in listings]
    listings.update(zip(other_directories, store.list_directories(other_directories), strict=True))
    return [listings[directory] for directory in directories]


def _list_directory(path: str) -> DirectoryListing:
    return select_store(path).list_directories([f"{path}/"])[0] or DirectoryListing()


def _omit_internal_directories(directory: str, listing: DirectoryListing | None) -> _DirectoryEntries:
    if listing is None:
        return _DirectoryEntries()
    internal_names = {
        name
        for name in listing.directory_names
        if name.startswith((REPLACEMENT_MARKER_PREFIX, LOCAL_STORAGE_PREFIX, TICKET_PREFIX))
        or _INTERNAL_NAME.search(name)
    }
    if set(TOP_LEVEL_DIRECTORIES).issubset(listing.directory_names):
        # A storage directory. An entry that is only named like a job directory may hold a user's input.
        job_ids = _list_directory(directory + JOBS_DIRECTORY).directory_names
        internal_names.update(MANAGED_DIRECTORIES, map(get_job_directory, job_ids))
    return _DirectoryEntries(
        listing.file_names,
        [name for name in listing.directory_names if name not in internal_names],
        listing.symlink_names - internal_names,
        listing.dangling_names,
        listing.entry_ids,
        listing.metadata,
        sorted(name for name in internal_names if name.startswith(REPLACEMENT_MARKER_PREFIX)),
    )
