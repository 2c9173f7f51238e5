"""Lists the files of one reader call, with the versions by which tasks notice that one has changed since."""

import dataclasses
import itertools
import math
import os
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from partita.duckdb_adapter.variables import PLACEHOLDER
from partita.model.errors import CorruptRecordError, FormatVersionError, PlanningError
from partita.model.plan import FileStatus, InputFile
from partita.sources.errors import ReplacedInputError, UnstableListingError, translate_os_error
from partita.sources.listing import expand_path
from partita.sources.manifests import CommittedFile, find_committed_files
from partita.sources.matched_outputs import expand_matched_outputs
from partita.sources.versions import get_directory_prefix, read_file_statuses, wait_for_late_times
from partita.sources.work_files import refuse_work_files
from partita.storage.layout import OUTPUT_MANIFEST_NAME

_RETRY_DELAYS_SECONDS = (0.1, 0.5, 1.5)
MAX_RELISTING_COUNT = 4
ANY_FORMAT = "any"
"""Accepts files of every name, and no directory."""


@dataclass(frozen=True)
class Listing:
    """The sequences are parallel, in DuckDB's order."""

    spelled_paths: list[str]
    """As DuckDB's filename column spells them."""
    files: tuple[InputFile, ...]
    committed_files: list[CommittedFile | None]
    max_directory_entry_count: int
    statuses: Mapping[str, FileStatus]
    """By absolute path."""
    has_globs: bool
    schema_paths: list[str]
    """spelled_paths, and the omitted files of empty partitioned outputs."""

    @property
    def paths(self) -> list[str]:
        return [file.path for file in self.files]

    def replace_statuses(self, new_statuses: Mapping[str, FileStatus]) -> "Listing":
        statuses = {path: new_statuses.get(path, status) for path, status in self.statuses.items()}
        files = tuple(
            replace(file, planned_version=statuses[file.path].version, inode=statuses[file.path].inode)
            for file in self.files
        )
        return dataclasses.replace(self, files=files, statuses=statuses)


@dataclass
class _Matches:
    """The names that all patterns of a reader call match."""

    spelled_paths: list[str] = field(default_factory=list)
    paths: list[str] = field(default_factory=list)
    """The same, absolute."""
    committed_by_path: dict[str, CommittedFile] = field(default_factory=dict)
    max_entry_count: int = 0
    has_globs: bool = False
    has_only_globs: bool = True

    def read_statuses(self, paths: Sequence[str]) -> dict[str, FileStatus]:
        statuses = read_file_statuses(paths, self.max_entry_count, trusts_directories=self.has_only_globs)
        if None in statuses:
            raise UnstableListingError(paths[statuses.index(None)].removeprefix(f"{os.getcwd()}/"), "disappeared")
        return dict(zip(paths, filter(None, statuses), strict=True))


def list_input_files(
    file_format: str, patterns: Sequence[str], allows_empty_pattern: bool = False, previous: Listing | None = None
) -> Listing:
    """Starts again if a directory or file disappears meanwhile.

    With a previous listing of the same patterns, it lists once without waiting, and keeps the earlier versions.
    """
    match_patterns = partial(_match_patterns, file_format, patterns, allows_empty_pattern)

    def list_once() -> Listing:
        try:
            return _build_listing(match_patterns, previous)
        except FileNotFoundError as error:
            raise UnstableListingError(error.filename or patterns[0], "disappeared") from error
        except OSError as error:
            raise translate_os_error(patterns[0], error) from error
        except (CorruptRecordError, FormatVersionError) as error:
            raise PlanningError(f"cannot check {patterns[0]} against its manifest: {error}") from error

    for delay_seconds in _RETRY_DELAYS_SECONDS:
        with suppress(UnstableListingError, ReplacedInputError):
            return list_once()
        time.sleep(delay_seconds)
    return list_once()


def _match_patterns(file_format: str, patterns: Sequence[str], allows_empty_pattern: bool) -> _Matches:
    matches, directory = _Matches(max_entry_count=len(patterns)), os.path.join(os.getcwd(), "")
    expansions = [expand_path(pattern, file_format, OUTPUT_MANIFEST_NAME) for pattern in patterns]
    for expansion in expansions if file_format != ANY_FORMAT else ():
        refuse_work_files(expansion)
        matches.committed_by_path |= find_committed_files(expansion) if file_format == "parquet" else {}
    outputs = expand_matched_outputs(expansions)
    for output in outputs.values():
        matches.committed_by_path |= output
    for pattern, expansion in zip(patterns, expansions, strict=True):
        if not expansion.paths and not allows_empty_pattern:
            raise build_no_match_error(pattern)
        for path in expansion.paths:
            matches.spelled_paths += outputs[path] if path in expansion.output_directories else [path]
        matches.has_globs |= expansion.glob is not None
        matches.has_only_globs &= expansion.glob is not None
        matches.max_entry_count = max(matches.max_entry_count, expansion.max_entry_count)
    _refuse_undecodable_names(matches.spelled_paths)
    matches.paths = [path if path.startswith("/") else directory + path for path in matches.spelled_paths]
    return matches


def _build_listing(match_patterns: Callable[[], _Matches], previous: Listing | None) -> Listing:
    """The names must still be current after the versions, because tasks accept every earlier change."""
    matches = match_patterns()
    statuses = dict(previous.statuses) if previous else {}
    statuses |= matches.read_statuses([path for path in matches.paths if path not in statuses])
    if not previous:
        matches = _relist_until_final(match_patterns, matches, statuses)
    schema_paths = matches.spelled_paths
    _remove_placeholders(matches, statuses)
    committed_files = list(map(matches.committed_by_path.get, matches.spelled_paths))
    files = [
        InputFile(path, planned_version=statuses[path].version, inode=statuses[path].inode) for path in matches.paths
    ]
    if matches.committed_by_path:
        files = list(map(_add_manifest_entry, files, committed_files))
    if len(set(matches.paths)) < len(files):
        files = list(_add_occurrences(files))
    return Listing(
        matches.spelled_paths,
        tuple(files),
        committed_files,
        matches.max_entry_count,
        statuses,
        matches.has_globs,
        schema_paths,
    )


def _relist_until_final(
    match_patterns: Callable[[], _Matches], matches: _Matches, statuses: dict[str, FileStatus]
) -> _Matches:
    """Like _relist_until_stable, and also waits for late modification times."""
    final_paths: set[str] = set()
    for _ in range(1 + MAX_RELISTING_COUNT):
        if matches.has_globs:
            matches = _relist_until_stable(match_patterns, matches, statuses)
        # The writer of a committed file has set its time.
        pairs = zip(matches.paths, matches.spelled_paths, strict=True)
        final_paths.update(path for path, name in pairs if name in matches.committed_by_path)
        versions = {path: statuses[path].version for path in matches.paths if path not in final_paths}
        if not (late_statuses := wait_for_late_times(versions, matches.max_entry_count)):
            return matches
        statuses |= late_statuses  # A rewrite of equal size looks the same, and may have moved rows to a new file.
        final_paths.update(versions)
    # The files of a further listing would need a further wait, so it only confirms that files were merely added.
    if error := find_instability(matches.paths, match_patterns().paths, late_statuses):
        raise error
    return matches


def _relist_until_stable(
    match_patterns: Callable[[], _Matches], matches: _Matches, statuses: dict[str, FileStatus]
) -> _Matches:
    """Repeats the listing until two in a row are equal, and adds each new file to statuses.

    A file that is renamed during a listing may be absent from it, and a rewrite between the listing of a file and its
    stat call may have moved rows to a new file. The last repetition is accepted only if files were merely added, as a
    crawler does continually.
    """
    error = None
    new_paths: list[str] = []
    for _ in range(MAX_RELISTING_COUNT):
        unconfirmed_statuses = {path: statuses[path] for path in new_paths}
        earlier_paths, matches = set(matches.paths), match_patterns()
        if earlier_paths == set(matches.paths):
            return matches
        new_paths = [path for path in matches.paths if path not in earlier_paths]
        error = find_instability(earlier_paths, matches.paths, unconfirmed_statuses) or error
        statuses.update(matches.read_statuses(new_paths))
    if error:
        raise error
    return matches


def find_instability(
    earlier_paths: Collection[str], later_paths: Collection[str], unconfirmed_statuses: Mapping[str, FileStatus]
) -> UnstableListingError | None:
    if removed_paths := set(earlier_paths).difference(later_paths):
        return UnstableListingError(min(removed_paths), "disappeared")
    rewritten_path = _find_rewritten_path(list(set(later_paths).difference(earlier_paths)), unconfirmed_statuses)
    return UnstableListingError(rewritten_path, "was rewritten") if rewritten_path else None


def _find_rewritten_path(new_paths: Sequence[str], statuses: Mapping[str, FileStatus]) -> str | None:
    """Returns a path of statuses that was written after one of new_paths had been created in its directory.

    The change time of a directory is an upper bound for the creation of its entries, on the clock of its files.
    """
    directories = sorted(set(map(get_directory_prefix, new_paths)))
    directory_statuses = read_file_statuses([f"{directory}." for directory in directories], trusts_directories=True)
    changed_ns = {path: item.changed_ns for path, item in zip(directories, directory_statuses, strict=True) if item}
    for path, status in statuses.items():
        if min(status.modified_ns, status.changed_ns) > changed_ns.get(get_directory_prefix(path), math.inf):
            return path
    return None


def _remove_placeholders(matches: _Matches, statuses: Mapping[str, FileStatus]) -> None:
    """One path without the hive keys would hide them in all other files. A changed file stays, so that a task fails."""
    sizes = {path: file.entry.size_bytes for path, file in matches.committed_by_path.items() if file.is_placeholder}
    pairs = zip(matches.spelled_paths, matches.paths, strict=True) if sizes else ()
    if kept := [(spelled, path) for spelled, path in pairs if sizes.get(spelled) != statuses[path].size_bytes]:
        matches.spelled_paths, matches.paths = map(list, zip(*kept, strict=True))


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
