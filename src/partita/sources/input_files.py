"""Lists the files of one reader call, with the evidence by which tasks notice that one has changed since.

One machine needs up to a minute for the versions of 600,000 files on a network mount. So a large listing has those of a
sample, and the snapshot tasks compare the change times of the others with the time of the listing.
"""

import itertools
import os
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass

from msgspec.structs import replace

from partita.duckdb_adapter.variables import PLACEHOLDER
from partita.model import thresholds
from partita.model.errors import PlanningError
from partita.model.plan import InputFile
from partita.sources.errors import ReplacedInputError, UnstableListingError, translate_os_error
from partita.sources.listing import expand_path
from partita.sources.manifests import CommittedFile, find_committed_files
from partita.sources.versions import get_directory_prefix, read_directory_inodes, read_file_statuses
from partita.sources.work_files import refuse_work_files
from partita.storage.interface import translate_storage_errors
from partita.storage.layout import OUTPUT_MANIFEST_NAME

_RETRY_DELAYS_SECONDS = (0.1, 0.5, 1.5)
_SAMPLE_FILE_COUNT = 128


@dataclass(frozen=True)
class Listing:
    """The sequences are parallel, in DuckDB's order."""

    spelled_paths: list[str]
    """As DuckDB's filename column spells them."""
    files: tuple[InputFile, ...]
    committed_files: list[CommittedFile | None]
    listed_ns: int
    max_directory_entry_count: int


def list_input_files(file_format: str, patterns: Sequence[str], allows_empty_pattern: bool = False) -> Listing:
    """Starts again if a directory or file disappears meanwhile."""
    for delay_seconds in _RETRY_DELAYS_SECONDS:
        with suppress(UnstableListingError, ReplacedInputError):
            return _list_once(file_format, patterns, allows_empty_pattern)
        time.sleep(delay_seconds)
    return _list_once(file_format, patterns, allows_empty_pattern)


@translate_storage_errors()
def add_versions(files: Sequence[InputFile]) -> tuple[InputFile, ...]:
    """Gives each existing file of a large listing its current version as the planned one."""
    paths = [file.path for file in files if file.directory_inode and not file.planned_version]
    statuses = dict(zip(paths, read_file_statuses(paths), strict=True))
    return tuple(
        replace(file, planned_version=status.version, directory_inode=0)
        if (status := statuses.get(file.path))
        else file
        for file in files
    )


def _list_once(file_format: str, patterns: Sequence[str], allows_empty_pattern: bool) -> Listing:
    paths: list[str] = []
    directories: list[str] = []
    committed_by_path: dict[str, CommittedFile] = {}
    max_entry_count, has_only_globs = len(patterns), True
    try:
        for pattern in patterns:
            expansion = expand_path(pattern, file_format, OUTPUT_MANIFEST_NAME)
            refuse_work_files(expansion)
            committed_by_path |= find_committed_files(expansion) if file_format == "parquet" else {}
            if not expansion.paths and not allows_empty_pattern:
                raise _build_no_match_error(pattern)
            paths += expansion.paths
            has_only_globs &= expansion.glob is not None
            directories += expansion.names_by_directory
            max_entry_count = max(max_entry_count, expansion.max_entry_count)
        if not paths:
            raise _build_no_match_error(patterns[0])
        _refuse_undecodable_names(paths)
        directory = os.path.join(os.getcwd(), "")
        absolute_paths = [path if path.startswith("/") else directory + path for path in paths]
        is_large = len(paths) > thresholds.MAX_VERSIONED_FILE_COUNT
        listed_ns = time.time_ns() if is_large else 0
        inodes = read_directory_inodes(os.path.join(directory, path) for path in directories if is_large)
        sample = _sample_paths(absolute_paths) if is_large else absolute_paths
        found_statuses = read_file_statuses(sample, max_entry_count, trusts_directories=has_only_globs)
        statuses = dict(zip(sample, found_statuses, strict=True))
        for path in (path for path, value in (statuses | inodes).items() if not value):
            raise UnstableListingError(path.removeprefix(directory), "disappeared")
    except FileNotFoundError as error:
        raise UnstableListingError(error.filename or patterns[0], "disappeared") from error
    except OSError as error:
        raise translate_os_error(patterns[0], error) from error
    committed_files = list(map(committed_by_path.get, paths))
    files = [
        InputFile(path, planned_version=status.version)
        if (status := statuses.get(path))
        else InputFile(path, directory_inode=inodes[get_directory_prefix(path)])
        for path in absolute_paths
    ]
    if committed_by_path:
        files = list(map(_add_manifest_entry, files, committed_files))
    if len(patterns) > 1:
        files = list(_add_occurrences(files))
    return Listing(paths, tuple(files), committed_files, listed_ns, max_entry_count)


def _sample_paths(paths: Sequence[str]) -> list[str]:
    """Evenly spaced, from the first path to the last."""
    count = min(_SAMPLE_FILE_COUNT, thresholds.MAX_VERSIONED_FILE_COUNT)
    return [paths[index * (len(paths) - 1) // count] for index in range(count + 1)]


def _build_no_match_error(pattern: str) -> PlanningError:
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
