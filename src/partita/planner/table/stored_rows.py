"""Finds the files of a table whose rows a refresh can compare with the query's."""

from collections.abc import Sequence

from msgspec.structs import replace

from partita.model.plan import InputFile, Source
from partita.model.table import REWRITTEN_COLUMN, TableFile, TableState
from partita.storage.delta import log
from partita.storage.delta.deletion_vectors import get_vector_path
from partita.storage.delta.file_suffix import parse_file_suffix
from partita.storage.delta.snapshot import TableSnapshot
from partita.storage.interface import read_file_sizes, translate_storage_errors
from partita.storage.posix import PosixStorage
from partita.storage.trees import ObjectTree

_MAX_DELETED_ROWS_PER_LIVE_ROW = 0.25
"""Readers decode deleted rows too. A lower limit copies more rows each night (journal/table-ageing.md)."""


@translate_storage_errors()
def find_table_state(storage: PosixStorage | ObjectTree, snapshot: TableSnapshot) -> TableState | None:
    manifest = log.find_refresh_manifest(storage, snapshot.path, snapshot.version)
    return manifest.table if manifest else None


@translate_storage_errors()
def select_comparable_files(
    storage: PosixStorage | ObjectTree, files: Sequence[TableFile], file_tag: str
) -> list[TableFile]:
    """Returns the files whose tag starts with file_tag, and that are intact. A refresh replaces the rows of all others.

    Another program can restore a version whose deletion vectors a vacuum has removed, or whose rows have the
    hash of another key.
    """
    files = [file for file in files if parse_file_suffix(file.log_path).tag.startswith(file_tag)]
    vectors = {vector.path_or_inline_dv: vector for file in files if (vector := file.deletion_vector)}
    vector_paths = {location: get_vector_path(storage.directory, vector) for location, vector in vectors.items()}
    sizes = dict.fromkeys(filter(None, vector_paths.values())) | {file.log_path: file.size_bytes for file in files}
    actual_sizes = read_file_sizes(storage, sizes)  # No task opens a file that a retained run covers.
    lost_paths = {
        path for path, size in sizes.items() if path not in actual_sizes or size not in (actual_sizes[path], None)
    }
    return [
        file
        for file in files
        if file.log_path not in lost_paths
        and not (file.deletion_vector and vector_paths[file.deletion_vector.path_or_inline_dv] in lost_paths)
    ]


def mark_compacted_files(files: Sequence[TableFile]) -> list[TableFile]:
    """Sets is_compacted, from the largest share of deleted rows down, until the other files meet the table's limit."""
    excess_count = sum(file.deleted_row_count - _MAX_DELETED_ROWS_PER_LIVE_ROW * file.live_row_count for file in files)
    paths = set()
    for file in sorted(files, key=lambda file: -file.deleted_row_count / max(file.row_count, 1)):
        if excess_count <= 0:
            break
        excess_count -= file.deleted_row_count
        paths.add(file.log_path)
    return [replace(file, is_compacted=file.log_path in paths) for file in files]


def describe_table_files(
    table_path: str, files: Sequence[TableFile], rewritten_width: float = 0
) -> tuple[Source, tuple[InputFile, ...]]:
    """Files that can be merged are adjacent, so that one task gets them."""
    files = sorted(files, key=lambda f: (f.is_rejected, str(f.partition_values), -1 if f.is_compacted else f.size_tier))
    size_bytes, row_count = sum(file.size_bytes for file in files), sum(file.row_count for file in files)
    source = Source("table", table_path, {}, (), len(files), size_bytes, row_count, {REWRITTEN_COLUMN: rewritten_width})
    return source, tuple(InputFile(f"{table_path}/{file.log_path}", table_file=file) for file in files)
