"""Reads the files of a table's previous version, and gives them new deletion vectors or rewrites them."""

import itertools
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash
from pyroaring import BitMap64

from partita.execution.arrow.cursor import Cursor
from partita.execution.context import TaskContext
from partita.execution.file_writer import DurableFileWriter
from partita.execution.table.positions import Positions
from partita.execution.table.table_sink import select_stored_columns, write_directory
from partita.execution.write_verifier import WriteVerifier
from partita.model.errors import PermanentTaskError, StorageUnavailableError
from partita.model.plan import KeyRange, TableSink
from partita.model.table import CHANGES_DIRECTORY, REJECTED_DIRECTORY, SMALL_FILE_BYTES, FileChange, TableFile
from partita.model.task import OutputFile
from partita.storage.delta import deletion_vectors
from partita.storage.delta.log import resolve_log_path
from partita.storage.delta.schema import format_partition_directory
from partita.storage.posix import PosixStorage

_DELETED_SHARE_LIMITS = (0.05, 0.25)
"""Each file has its own limit in this range, so that files of one age are not all rewritten in one night."""
_MIN_MERGED_FILE_COUNT = 4
_BATCH_BYTES = 3 << 20


class FileUpdate(NamedTuple):
    file_index: int
    file: TableFile
    newly_deleted_rows: BitMap64


class TableFileReader:
    def __init__(self, table_path: str, context: TaskContext) -> None:
        self._storage = PosixStorage(table_path)
        self._context = context

    def read_deleted_rows(self, file: TableFile) -> BitMap64:
        with self._translate_errors(file):
            return deletion_vectors.read_deleted_rows(self._storage, self._storage.directory, file.deletion_vector)

    def read_live_rows(
        self, file: TableFile, deleted_rows: BitMap64, column_names: Sequence[str] | None = None
    ) -> Iterator[tuple[pa.RecordBatch, Positions]]:
        """Yields batches without deleted_rows, and the index of each row in the file."""
        counters = self._context.counters
        is_live = np.ones(file.row_count, bool)
        is_live[np.frombuffer(deleted_rows.to_array(), np.uint64)] = False
        path = resolve_log_path(self._storage.directory, file.log_path)
        with self._translate_errors(file), pa.OSFile(path) as stream:
            reader = pq.ParquetFile(stream, pre_buffer=False, buffer_size=1 << 20, page_checksum_verification=True)
            if (stream.size(), reader.metadata.num_rows) != (file.size_bytes, file.row_count):
                raise ValueError("its size or row count differs from the log")
            counters.files_opened += 1
            start = 0
            for index in range(reader.num_row_groups):
                row_group = reader.metadata.row_group(index)
                chunks = list(map(row_group.column, range(row_group.num_columns)))
                chunks = [chunk for chunk in chunks if column_names is None or chunk.path_in_schema in column_names]
                counters.input_bytes += sum(chunk.total_compressed_size for chunk in chunks)
                row_count = _BATCH_BYTES * row_group.num_rows // sum(chunk.total_uncompressed_size for chunk in chunks)
                row_count = min(max(row_count, 1), row_group.num_rows)
                for batch in reader.iter_batches(row_count, [index], column_names, use_threads=False):
                    mask = is_live[start : start + len(batch)]
                    counters.progress_bytes += batch.nbytes
                    yield batch if mask.all() else batch.filter(mask), (np.flatnonzero(mask) + start).view(np.uint64)
                    start += len(batch)

    @contextmanager
    def _translate_errors(self, file: TableFile) -> Iterator[None]:
        try:
            yield
        except (OSError, ValueError) as error:
            message = f"the file {file.log_path} of the table {self._storage.directory} is unreadable: {error}"
            if getattr(error, "errno", None) and not isinstance(error, FileNotFoundError | PermissionError):
                raise StorageUnavailableError(message) from error
            raise PermanentTaskError(f"{message}. Run the job again with --full-refresh.") from error


def update_files(
    updates: Sequence[FileUpdate], sink: TableSink, key_range: KeyRange, cursor: Cursor, context: TaskContext
) -> tuple[OutputFile, ...]:
    """Returns the rewritten files, and one file of deletion vectors that reports every change."""
    reader = TableFileReader(sink.path, context)
    output_files: list[OutputFile] = []
    changes: list[FileChange] = []
    vectors = bytearray(deletion_vectors.FILE_HEADER)
    small_bytes = min(SMALL_FILE_BYTES, sink.table.file_size_bytes // _MIN_MERGED_FILE_COUNT)
    for directory, items in itertools.groupby(updates, lambda update: _get_directory(update.file)):
        group = list(items)
        is_merging = sum(update.file.size_bytes < small_bytes for update in group) >= _MIN_MERGED_FILE_COUNT
        rewritten_files = []
        for file_index, file, newly_deleted_rows in group:
            deleted_count = file.deleted_row_count + len(newly_deleted_rows)
            is_merged = is_merging and file.size_bytes < small_bytes
            if is_merged or deleted_count > (0 if sink.table.purge_deleted else _get_deleted_row_limit(file)):
                changes.append(FileChange(file_index, deleted_count))
                if deleted_count < file.row_count:
                    rewritten_files.append((file, reader.read_deleted_rows(file) | newly_deleted_rows))
            elif newly_deleted_rows:
                data = deletion_vectors.serialize_bitmap(reader.read_deleted_rows(file) | newly_deleted_rows)
                changes.append(FileChange(file_index, deleted_count, len(vectors), len(data)))
                vectors += deletion_vectors.frame_bitmap(data)
        if rewritten_files:
            schema = cursor.get_transport(select_stored_columns(sink, directory).columns).schema
            batches = (
                batch.rename_columns(schema.names).cast(schema)
                for file, deleted_rows in rewritten_files
                for batch, _ in reader.read_live_rows(file, deleted_rows)
            )
            output_files += write_directory(batches, sink, directory, key_range, cursor, context)
    if changes:
        output_files.append(_write_vector_file(bytes(vectors), changes, key_range, context))
    return tuple(output_files)


def _get_directory(file: TableFile) -> str:
    return REJECTED_DIRECTORY if file.is_rejected else format_partition_directory(file.partition_values)


def _get_deleted_row_limit(file: TableFile) -> float:
    share = np.interp(xxhash.xxh32_intdigest(file.log_path.encode()), (0, 1 << 32), _DELETED_SHARE_LIMITS)
    return float(share * file.row_count)


def _write_vector_file(data: bytes, changes: list[FileChange], key_range: KeyRange, context: TaskContext) -> OutputFile:
    """Each change counts as one row, and the final checksum as the footer."""
    path = context.allocate_file_path(".part")
    verifier = WriteVerifier(context.job_directory / path)
    with DurableFileWriter(context.job_directory / path, verifier.observe_buffer) as file:
        file.write(data)
        checksum = file.finish()
    verifier.verify_file(len(data), checksum)
    context.counters.output_bytes += len(data)
    footer = data[-4:]
    return OutputFile(
        path,
        len(data),
        checksum,
        xxhash.xxh3_64_hexdigest(footer),
        len(changes),
        key_range,
        CHANGES_DIRECTORY,
        len(footer),
        file_changes=tuple(changes),
    )
