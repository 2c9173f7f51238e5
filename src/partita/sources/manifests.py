"""Checks a listing against the manifests of the Partita outputs that it reads."""

import os
import re
from collections import Counter
from collections.abc import Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass
from statistics import median_low

import duckdb

from partita.formats.hive import parse_partitions
from partita.model.errors import CorruptRecordError, FormatVersionError, PlanningError, StorageUnavailableError
from partita.model.file_names import TEXT_EXTENSIONS
from partita.model.job import ManifestFile, OutputManifest
from partita.model.paths import make_absolute_path
from partita.model.plan import Bucketing, Column, KeyRange
from partita.sources.errors import UnstableListingError
from partita.sources.listing import ANY_FORMAT, Expansion, infer_format, match_glob
from partita.sources.versions import read_metadata
from partita.storage.layout import OUTPUT_MANIFEST_NAME
from partita.storage.output_manifest import read_output_manifest
from partita.storage.trees import open_tree

_HIVE_SUFFIX = re.compile(r"([^/=]+=[^/]*/)*[^/]*\Z")


class _DeniedManifestError(PlanningError):
    pass


@dataclass(frozen=True)
class CommittedFile:
    entry: ManifestFile
    bucketing: Bucketing | None
    is_placeholder: bool = False
    """It holds only the schema of an empty partitioned output, for which DuckDB would write no file."""
    null_keys: tuple[Column, ...] = ()
    """The partition columns, if a placeholder's path has them. Their values are NULL, and so show no type."""


def find_committed_files(
    expansion: Expansion,
    file_format: str,
    read_paths: Collection[str] | None = None,
    allows_removed_files: bool = False,
) -> dict[str, CommittedFile]:
    """Returns the listed files that a manifest names, by path.

    Within an output's directory, the glob must list all of the manifest's files that it matches, unless
    allows_removed_files. The manifest must name all of read_paths there, which default to the listed paths. Raises
    UnstableListingError if they differ because an overwrite has committed since the listing.
    """
    if expansion.glob is None or expansion.glob.endswith(OUTPUT_MANIFEST_NAME) or not expansion.matches_files:
        return {}
    directories = set(expansion.marked_directories)
    listed_paths = set(expansion.paths if directories else ()) - expansion.output_directories
    committed_files = {}
    output_directories = set()
    for directory in sorted(directories):  # The manifest of a member follows that of its group.
        manifest = _read_manifest(directory)
        if manifest is None or (
            file_format not in ("parquet", ANY_FORMAT)
            and not any(file.path.endswith(TEXT_EXTENSIONS) for file in manifest.files)
        ):
            continue
        output_directories.add(directory)
        for entry in manifest.files:
            path = directory + entry.path
            if path in listed_paths:
                is_placeholder = bool(manifest.partition_by) and not entry.row_count
                key_names = parse_partitions(entry.path) if is_placeholder else {}
                null_keys = tuple(column for column in manifest.columns if column.name in key_names)
                committed_files[path] = CommittedFile(entry, manifest.bucketing, is_placeholder, null_keys)
            elif infer_format(path) == file_format if expansion.directory else match_glob(expansion.glob, path):
                _confirm_listing(path, is_listed=False)
                if allows_removed_files:
                    continue
                raise PlanningError(
                    f"the input file {path} is missing, but {directory}{OUTPUT_MANIFEST_NAME} lists it: "
                    "restore the file or write that output again"
                )
    checked_paths = listed_paths if read_paths is None else listed_paths.intersection(read_paths)
    for path in sorted(checked_paths - committed_files.keys()) if output_directories else ():
        parents = (path[: index + 1] for index in range(-1, len(path)) if index < 0 or path[index] == "/")
        for directory in output_directories.intersection(parents):
            _confirm_listing(path, is_listed=True)
            raise PlanningError(
                f"the input file {path} is inside a Partita output, but {directory}{OUTPUT_MANIFEST_NAME} does not "
                "list it: move the file out of that directory"
            )
    return committed_files


def select_committed_paths(paths: Sequence[str]) -> set[str]:
    """Returns those of paths that a readable manifest names, in their directory or above its key=value directories."""
    roots = {_HIVE_SUFFIX.sub("", path) for path in paths if _may_be_output_file(path)}
    committed_paths: set[str] = set()
    for root in roots:
        with suppress(_DeniedManifestError, CorruptRecordError, FormatVersionError):
            manifest = _read_manifest(root)
            committed_paths.update(root + file.path for file in (manifest.files if manifest else ()))
    return committed_paths.intersection(paths)


def _confirm_listing(path: str, *, is_listed: bool) -> None:
    if bool(read_metadata([make_absolute_path(path)], skips_missing=True)) != is_listed:
        raise UnstableListingError(path, "disappeared" if is_listed else "appeared")


def _read_manifest(directory: str) -> OutputManifest | None:
    try:
        return read_output_manifest(open_tree(directory), make_absolute_path(directory))
    except StorageUnavailableError as error:
        if isinstance(cause := error.__cause__, PermissionError):
            raise _DeniedManifestError(f"cannot read {directory}{OUTPUT_MANIFEST_NAME}: {cause.strerror}") from cause
        raise


def _may_be_output_file(path: str) -> bool:
    return infer_format(path) == "parquet" or os.path.basename(path).startswith("part-")


def find_common_bucketing(
    files: Sequence[CommittedFile | None], columns: Sequence[Column], generated_column_names: Collection[str]
) -> Bucketing | None:
    """Returns the bucketing that manifests state for every file, if this engine hashes the same stored values.

    The snapshot stage fails a job whose file differs from its manifest entry, so a stale manifest has no effect.
    """
    bucketings = {file.bucketing if file else None for file in files}
    bucketing = bucketings.pop()
    if bucketings or bucketing is None or bucketing.engine_version != duckdb.__version__:
        return None
    stored_columns = {column for column in columns if column.name not in generated_column_names}
    return bucketing if stored_columns.issuperset(bucketing.columns) else None


def count_excess_bucket_rows(files: Sequence[CommittedFile | None]) -> int:
    """Returns Source.excess_bucket_row_count. All rows of a single bucket count, because nothing shows their spread."""
    row_counts: Counter[KeyRange] = Counter()
    sizes: Counter[KeyRange] = Counter()
    for file in files:
        if file and file.bucketing and file.entry.row_count:
            row_counts[file.entry.key_range] += file.entry.row_count
            sizes[file.entry.key_range] += file.entry.size_bytes
    if len(row_counts) < 2:
        return row_counts.total()
    return round(row_counts.total() * max(_compute_excess_share(row_counts), _compute_excess_share(sizes)))


def _compute_excess_share(counts: Counter[KeyRange]) -> float:
    count_per_key = median_low(count / (keys.end - keys.start) for keys, count in counts.items())
    excess_count = max(count - count_per_key * (keys.end - keys.start) for keys, count in counts.items())
    return excess_count / (counts.total() or 1)
