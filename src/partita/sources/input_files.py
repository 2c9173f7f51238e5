"""Lists the files of one reader call, with the versions by which tasks notice that one has changed since."""

import dataclasses
import itertools
import os
from array import array
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from partita.duckdb_adapter.variables import PLACEHOLDER
from partita.files.dangling_links import refuse_dangling_links
from partita.files.interface import ObjectMetadata
from partita.formats.hive import parse_partitions
from partita.model.errors import PlanningError
from partita.model.paths import S3_PREFIX, is_object_url, join_path, make_absolute_path
from partita.model.plan import InputFile
from partita.sources.directory_inputs import check_directory_files
from partita.sources.listing import ANY_FORMAT, Expansion, expand_path
from partita.sources.manifests import CommittedFile, find_committed_files, select_committed_paths
from partita.sources.matched_outputs import expand_matched_outputs
from partita.sources.work_files import refuse_unpublished_files, refuse_work_files
from partita.storage.layout import OUTPUT_MANIFEST_NAME


@dataclass(frozen=True)
class Listing:
    """The sequences are parallel, in DuckDB's order."""

    expanded_paths: list[str]
    """As DuckDB's filename column spells them."""
    files: tuple[InputFile, ...]
    committed_files: list[CommittedFile | None]
    max_directory_entry_count: int
    schema_paths: list[str]
    """expanded_paths, the omitted files of empty partitioned outputs, and the directories that glob() returns."""
    directories: list[str]
    dangling_paths: tuple[str, ...]


@dataclass
class Matches:
    """The names that all patterns of a reader call match."""

    expanded_paths: list[str] = field(default_factory=list)
    paths: list[str] = field(default_factory=list)
    """The same, absolute."""
    committed_by_path: dict[str, CommittedFile] = field(default_factory=dict, compare=False)
    """By spelled path."""
    committed_paths: set[str] = field(default_factory=set, compare=False)
    """The absolute paths that a manifest names. Their versions are weak, because a cleanup sets their change times."""
    max_entry_count: int = field(default=0, compare=False)
    entry_ids: Sequence[int] = field(default=(), compare=False)
    """Empty, or parallel to paths. The client need not read the version of a file whose id is not 0."""
    metadata: dict[str, ObjectMetadata] = field(default_factory=dict, compare=False)
    """What the listings have read of the files in the directories of the matches, by absolute path."""
    has_globs: bool = False
    has_only_globs: bool = True
    directories: list[str] = field(default_factory=list)
    """The directories among the result of glob(), as it spells them."""
    name_order: list[str] = field(default_factory=list, compare=False)
    """If a pattern can match directories, these and expanded_paths in the order of that result."""
    unchecked_globs: list[Expansion] = field(default_factory=list, compare=False)
    """Those of ANY_FORMAT. The script may filter their paths, so check_selected_files checks what a reader receives."""
    dangling_paths: list[str] = field(default_factory=list)
    """As in Source."""

    def omit_paths(self, paths: Collection[str]) -> "Matches":
        is_kept = [path not in paths for path in self.paths]
        return dataclasses.replace(
            self,
            expanded_paths=list(itertools.compress(self.expanded_paths, is_kept)),
            paths=list(itertools.compress(self.paths, is_kept)),
            entry_ids=array("Q", itertools.compress(self.entry_ids, is_kept)),
            directories=[path for path in self.directories if make_absolute_path(path) not in paths],
        )

    def list_names(self) -> list[str]:
        """Returns the result of glob()."""
        names = {*self.expanded_paths, *self.directories} if self.name_order else None
        return self.expanded_paths if names is None else [name for name in self.name_order if name in names]

    def iterate_entries(self) -> Iterator[tuple[str, int]]:
        return zip(self.paths, self.entry_ids or itertools.repeat(0), strict=False)


def match_patterns(
    file_format: str,
    patterns: Sequence[str],
    allows_empty_pattern: bool,
    output_path: str,
    min_entry_id_count: float,
    allows_removed_files: bool = False,
) -> Matches:
    """Lists the names once, and reads no version.

    output_path is that of the job. The result has entry_ids if it has at least min_entry_id_count paths.
    allows_removed_files skips dangling links, and the absent files that a manifest names. No job may read such matches.
    """
    matches, directory = Matches(max_entry_count=len(patterns)), os.path.join(os.getcwd(), "")
    expansions = [expand_path(pattern, file_format, OUTPUT_MANIFEST_NAME, True) for pattern in patterns]
    for expansion in () if allows_removed_files else expansions:
        # A filter on hive keys may exclude a link below key=value, which only the optimizer can tell.
        is_prunable = file_format != ANY_FORMAT and expansion.paths
        refuse_dangling_links(path for path in expansion.dangling_paths if not (is_prunable and parse_partitions(path)))
        matches.dangling_paths += (os.path.join(directory, path) for path in expansion.dangling_paths)
    for expansion in expansions:
        if file_format == ANY_FORMAT:
            refuse_unpublished_files(expansion)
            find_committed_files(expansion, file_format, (), allows_removed_files)
            matches.unchecked_globs += [dataclasses.replace(expansion, listings={})] * bool(expansion.glob)
            continue
        refuse_work_files(expansion)
        matches.committed_by_path |= find_committed_files(expansion, file_format, None, allows_removed_files)
        if expansion.directory is not None:
            check_directory_files(expansion.directory, file_format, expansion)
    outputs = expand_matched_outputs(expansions, output_path, allows_removed_files)
    for output in outputs.values():
        matches.committed_by_path |= output
    path_groups, has_directories = [], any(expansion.name_order for expansion in expansions)
    for pattern, expansion in zip(patterns, expansions, strict=True):
        if not expansion.paths and not allows_empty_pattern:
            raise build_no_match_error(pattern)
        paths = _replace_outputs(expansion.paths, expansion, outputs)
        path_groups.append(paths)
        matches.expanded_paths += paths
        matches.directories += expansion.matched_directories
        if has_directories:
            matches.name_order += _replace_outputs(list(expansion.name_order), expansion, outputs) or paths
        for parent, listing in expansion.listings.items():
            for name, item in listing.metadata.items():
                matches.metadata[(parent if parent.startswith("/") else directory + parent) + name] = item
        matches.has_globs |= expansion.glob is not None or not expansion.paths  # An absent file may yet arrive.
        matches.has_only_globs &= expansion.glob is not None
        matches.max_entry_count = max(matches.max_entry_count, expansion.max_entry_count)
    _refuse_undecodable_names([*matches.expanded_paths, *matches.directories])
    matches.paths = [path if path.startswith(("/", S3_PREFIX)) else directory + path for path in matches.expanded_paths]
    named_paths = [path for expansion in expansions if expansion.glob is None for path in expansion.paths]
    committed_paths = (*matches.committed_by_path, *select_committed_paths(named_paths))
    matches.committed_paths = {join_path(directory, path) for path in committed_paths}
    if len(matches.paths) >= min_entry_id_count and not any(map(is_object_url, patterns)):
        entry_ids = itertools.chain.from_iterable(map(Expansion.iterate_entry_ids, expansions, path_groups))
        if placeholders := {path for path, file in matches.committed_by_path.items() if file.is_placeholder}:
            pairs = zip(matches.expanded_paths, entry_ids, strict=True)
            entry_ids = itertools.chain(0 if path in placeholders else entry_id for path, entry_id in pairs)
        matches.entry_ids = array("Q", entry_ids)
    return matches


def _replace_outputs(paths: list[str], expansion: Expansion, outputs: Mapping[str, Iterable[str]]) -> list[str]:
    """Puts their files in place of the output_directories of expansion."""
    if not expansion.output_directories:
        return paths
    return [item for path in paths for item in (outputs[path] if path in expansion.output_directories else [path])]


def check_selected_files(expansion: Expansion, file_format: str, paths: Collection[str]) -> None:
    """Applies a reader's checks to the matches of a glob() that it receives. paths are absolute and normalized."""
    read_paths = [
        path for path in (*expansion.paths, *expansion.matched_directories) if make_absolute_path(path) in paths
    ]
    names_by_directory: dict[str, list[str]] = {}
    for directory, separator, name in (path.rpartition("/") for path in read_paths):
        names_by_directory.setdefault(directory + separator, []).append(name)
    if read_paths:
        refuse_work_files(dataclasses.replace(expansion, names_by_directory=names_by_directory))
        data_paths = [path for path in read_paths if not path.endswith(OUTPUT_MANIFEST_NAME)]
        find_committed_files(expansion, file_format, data_paths)


def build_listing(matches: Matches, metadata: Mapping[str, ObjectMetadata]) -> Listing:
    """metadata is by absolute path. A path with neither that nor an entry id was replaced, and fails a task."""

    def describe_file(path: str, entry_id: int) -> InputFile:
        if (item := metadata.get(path)) is None:
            return InputFile(path, entry_id=entry_id)
        if path in matches.committed_paths:
            return InputFile(path, planned_version=item.version.weaken())
        return InputFile(path, planned_version=item.version, attribute_hash=item.attribute_hash)

    kept = _omit_placeholders(matches, metadata)
    committed_files = list(map(matches.committed_by_path.get, kept.expanded_paths))
    files = list(itertools.starmap(describe_file, kept.iterate_entries()))
    if matches.committed_by_path:
        files = list(map(_add_manifest_entry, files, committed_files))
    if len(set(kept.paths)) < len(files):
        files = list(_add_occurrences(files))
    return Listing(
        kept.expanded_paths,
        tuple(files),
        committed_files,
        matches.max_entry_count,
        matches.list_names(),
        matches.directories,
        tuple(matches.dangling_paths),
    )


def _omit_placeholders(matches: Matches, metadata: Mapping[str, ObjectMetadata]) -> Matches:
    """One path without the hive keys would hide them in all other files. A changed file stays, so that a task fails."""
    sizes = {path: file.entry.size_bytes for path, file in matches.committed_by_path.items() if file.is_placeholder}
    pairs = zip(matches.expanded_paths, matches.paths, strict=True) if sizes else ()
    paths = {
        path for spelled, path in pairs if path in metadata and sizes.get(spelled) == metadata[path].version.size_bytes
    }
    return matches.omit_paths(paths) if paths and not paths.issuperset(matches.paths) else matches


def build_no_match_error(pattern: str) -> PlanningError:
    placeholder = PLACEHOLDER.search(pattern)
    remedy = f"pass --var {placeholder[1]}=VALUE" if placeholder else "check the path"
    return PlanningError(f"no files match {pattern}: {remedy}")


def _refuse_undecodable_names(paths: Sequence[str]) -> None:
    try:
        "".join(itertools.filterfalse(str.isascii, paths)).encode()
    except UnicodeEncodeError as error:
        name_part = error.object[max(0, error.start - 40) : error.end + 20]
        raise PlanningError(f"the name of an input file is not UTF-8, near {name_part!a}: rename the file") from error


def _add_manifest_entry(file: InputFile, committed_file: CommittedFile | None) -> InputFile:
    if committed_file is None:
        return file
    entry = committed_file.entry
    return replace(file, size_bytes=entry.size_bytes, footer_hash=entry.footer_hash, key_range=entry.key_range)


def _add_occurrences(files: Sequence[InputFile]) -> Iterator[InputFile]:
    counts: dict[str, int] = {}
    for file in files:
        occurrence = counts[file.path] = counts.get(file.path, -1) + 1
        yield replace(file, occurrence=occurrence) if occurrence else file
