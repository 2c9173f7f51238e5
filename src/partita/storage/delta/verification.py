"""`partita verify` for a table: checks the latest version against its log and the manifests of its commits."""

import os
from functools import partial
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from partita.model.job import ManifestFile
from partita.model.table import TableFile
from partita.storage.delta import log
from partita.storage.delta.checkpoint_statistics import find_checkpoint_damage
from partita.storage.delta.deletion_vectors import read_deleted_rows
from partita.storage.delta.log_check import find_log_damage
from partita.storage.delta.snapshot import TableSnapshot, add_missing_row_counts
from partita.storage.interface import translate_storage_errors
from partita.storage.output_manifest import find_output_manifest
from partita.storage.trees import open_tree
from partita.storage.verification import CheckRunner, VerificationReport, open_uncached, run_file_checks, verify_file


class _ExpectedFile(NamedTuple):
    file: TableFile
    entry: ManifestFile | None
    size_bytes: int


@translate_storage_errors()
def verify_table(snapshot: TableSnapshot, run_checks: CheckRunner | None = None) -> VerificationReport:
    """The files of other writers have no checksum, so only their sizes and row counts are checked."""
    table = open_tree(snapshot.path)
    has_row_counts = all(file.row_count for file in snapshot.files)
    snapshot = add_missing_row_counts(table, snapshot, is_required=False)
    marker = log.read_commit_marker(table, "", snapshot.version)
    manifest = log.read_version_manifest(table, "", snapshot.version)
    state = manifest.table if manifest else None
    files = snapshot.files + (state.rejected_files if state else ())
    entries: dict[str, ManifestFile] = {}
    for directory in {os.path.dirname(file.log_path) for file in files if log.is_own_file(file.log_path)}:
        if directory_manifest := find_output_manifest(table, directory):
            entries |= {f"{directory}/{entry.path}": entry for entry in directory_manifest.files}
    expected_files = [_ExpectedFile(file, entries.get(file.log_path), file.size_bytes) for file in files]
    check_file = partial(_verify_table_file, table.directory)
    results = run_file_checks(table, check_file, expected_files, run_checks, log.get_entry_path("", snapshot.version))
    problems = [f"{file.log_path}: {problem}" for file, problem in zip(files, results, strict=True) if problem]
    row_count = sum(file.live_row_count for file in snapshot.files)
    log_problems = find_log_damage(table, snapshot)
    if marker and not log_problems and (state is None or (has_row_counts and state.change.row_count != row_count)):
        log_problems.append(f"{log.get_entry_path('', snapshot.version)}: does not match the manifest of its commit")
    problems += log_problems or find_checkpoint_damage(table, snapshot.version)
    size_bytes = sum(file.size_bytes for file in snapshot.files)
    return VerificationReport(
        marker.job_id if marker else "", len(snapshot.files), size_bytes, row_count, tuple(problems)
    )


def _verify_table_file(table_path: str, expected: _ExpectedFile) -> str | None:
    table, (file, entry, _) = open_tree(table_path), expected
    path = log.resolve_log_path(table.directory, file.log_path)
    if log.is_own_file(file.log_path) and (
        problem := verify_file("", replace(entry, path=path)) if entry else "in no manifest"
    ):
        return problem
    try:
        with open_uncached(path) as stream:
            size_bytes, row_count = stream.seek(0, os.SEEK_END), pq.read_metadata(stream).num_rows
        deleted_rows = read_deleted_rows(table, table.directory, file.deletion_vector)
    except FileNotFoundError as error:
        return f"{error.filename} is missing"
    except (pa.ArrowInvalid, ValueError) as error:
        return str(error)
    if (size_bytes, row_count) != (file.size_bytes, file.row_count or row_count):
        return f"has {size_bytes} bytes and {row_count} rows, but the log states {file.size_bytes} and {file.row_count}"
    return "its deletion vector names a row that it lacks" if deleted_rows and deleted_rows.max() >= row_count else None
