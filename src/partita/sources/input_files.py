"""Lists the files of one reader call, each with the version that every task must find."""

import os
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

from partita.duckdb_adapter.variables import PLACEHOLDER
from partita.model.errors import PlanningError
from partita.model.plan import FileVersion, InputFile
from partita.sources.errors import ReplacedInputError, UnstableListingError, translate_os_error
from partita.sources.listing import expand_path
from partita.sources.manifests import CommittedFile, find_committed_files
from partita.sources.versions import read_file_versions
from partita.sources.work_files import refuse_work_files
from partita.storage.layout import OUTPUT_MANIFEST_NAME

_RETRY_DELAYS_SECONDS = (0.1, 0.5, 1.5)


@dataclass(frozen=True)
class Listing:
    """Parallel sequences, in DuckDB's order."""

    spelled_paths: list[str]
    """As DuckDB's filename column spells them."""
    files: tuple[InputFile, ...]
    versions: list[FileVersion]
    committed_files: list[CommittedFile | None]


def list_input_files(file_format: str, patterns: Sequence[str], allows_empty_pattern: bool = False) -> Listing:
    """Starts again if a directory or file disappears meanwhile."""
    for delay_seconds in _RETRY_DELAYS_SECONDS:
        with suppress(UnstableListingError, ReplacedInputError):
            return _list_once(file_format, patterns, allows_empty_pattern)
        time.sleep(delay_seconds)
    return _list_once(file_format, patterns, allows_empty_pattern)


def _list_once(file_format: str, patterns: Sequence[str], allows_empty_pattern: bool) -> Listing:
    paths: list[str] = []
    committed_by_path: dict[str, CommittedFile] = {}
    try:
        for pattern in patterns:
            expansion = expand_path(pattern, file_format, OUTPUT_MANIFEST_NAME)
            refuse_work_files(expansion)
            committed_by_path |= find_committed_files(expansion) if file_format == "parquet" else {}
            if not expansion.paths and not allows_empty_pattern:
                raise _build_no_match_error(pattern)
            paths += expansion.paths
        if not paths:
            raise _build_no_match_error(patterns[0])
        _refuse_undecodable_names(paths)
        directory = os.path.join(os.getcwd(), "")
        absolute_paths = [path if path.startswith("/") else directory + path for path in paths]
        found_versions = read_file_versions(absolute_paths)
        if len(versions := list(filter(None, found_versions))) < len(paths):
            raise UnstableListingError(paths[found_versions.index(None)], "disappeared")
    except FileNotFoundError as error:
        raise UnstableListingError(error.filename or patterns[0], "disappeared") from error
    except OSError as error:
        raise translate_os_error(patterns[0], error) from error
    committed_files = list(map(committed_by_path.get, paths))
    files = tuple(map(_build_input_file, absolute_paths, committed_files, versions, _count_occurrences(absolute_paths)))
    return Listing(paths, files, versions, committed_files)


def _build_no_match_error(pattern: str) -> PlanningError:
    placeholder = PLACEHOLDER.search(pattern)
    remedy = f"pass --var {placeholder[1]}=VALUE" if placeholder else "check the path"
    return PlanningError(f"no files match {pattern}: {remedy}")


def _refuse_undecodable_names(paths: Sequence[str]) -> None:
    try:
        "".join(paths).encode()
    except UnicodeEncodeError as error:
        name_part = error.object[max(0, error.start - 40) : error.end + 20]
        raise PlanningError(f"the name of an input file is not UTF-8, near {name_part!a}: rename the file") from error


def _count_occurrences(paths: Sequence[str]) -> list[int]:
    """Returns the number of equal paths before each path."""
    occurrences = [0] * len(paths)
    if len(set(paths)) < len(paths):
        counts: Counter[str] = Counter()
        for index, path in enumerate(paths):
            occurrences[index] = counts[path]
            counts[path] += 1
    return occurrences


def _build_input_file(path: str, file: CommittedFile | None, version: FileVersion, occurrence: int) -> InputFile:
    if file is None:
        return InputFile(path, planned_version=version, occurrence=occurrence)
    entry = file.entry
    return InputFile(path, entry.size_bytes, entry.footer_hash, entry.key_range, version, occurrence=occurrence)
