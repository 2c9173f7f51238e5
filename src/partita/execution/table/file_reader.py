"""Reads the files of a table's previous version."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from pyroaring import BitMap64

from partita.duckdb_adapter.scan_sql import ROW_INDEX_BITS
from partita.execution.context import TaskContext
from partita.model.errors import PermanentTaskError, StorageUnavailableError
from partita.model.plan import POSITION_COLUMN
from partita.model.table import TableFile
from partita.model.task import FileSplit
from partita.storage.delta import deletion_vectors
from partita.storage.delta.log import resolve_log_path
from partita.storage.posix import PosixStorage

_BATCH_BYTES = 3 << 20


class TableFileReader:
    def __init__(self, table_path: str, context: TaskContext) -> None:
        self._storage = PosixStorage(table_path)
        self._context = context

    def read_deleted_rows(self, file: TableFile) -> BitMap64:
        with self._translate_errors(file):
            return deletion_vectors.read_deleted_rows(self._storage, self._storage.directory, file.deletion_vector)

    def scan_files(self, splits: Sequence[FileSplit], schema: pa.Schema) -> Iterator[pa.RecordBatch]:
        """Yields the position and the other columns of schema for every row, even of a deleted one."""
        for split in splits:
            assert split.file.table_file is not None
            start = split.first_routing_key << ROW_INDEX_BITS
            for batch in self.read_rows(split.file.table_file, schema.names[1:]):
                positions = pa.array(np.arange(start, start + len(batch), dtype=np.uint64))
                yield batch.append_column(POSITION_COLUMN, positions).select(schema.names).cast(schema)
                start += len(batch)

    def read_rows(self, file: TableFile, column_names: Sequence[str] | None = None) -> Iterator[pa.RecordBatch]:
        counters = self._context.counters
        path = resolve_log_path(self._storage.directory, file.log_path)
        with self._translate_errors(file), pa.OSFile(path) as stream:
            reader = pq.ParquetFile(stream, pre_buffer=False, buffer_size=1 << 20, page_checksum_verification=True)
            if (stream.size(), reader.metadata.num_rows) != (file.size_bytes, file.row_count):
                raise ValueError("its size or row count differs from the log")
            counters.files_opened += 1
            for index in range(reader.num_row_groups):
                row_group = reader.metadata.row_group(index)
                chunks = list(map(row_group.column, range(row_group.num_columns)))
                chunks = [chunk for chunk in chunks if column_names is None or chunk.path_in_schema in column_names]
                counters.input_bytes += sum(chunk.total_compressed_size for chunk in chunks)
                row_count = _BATCH_BYTES * row_group.num_rows // sum(chunk.total_uncompressed_size for chunk in chunks)
                row_count = min(max(row_count, 1), row_group.num_rows)
                for batch in reader.iter_batches(row_count, [index], column_names, use_threads=False):
                    counters.progress_bytes += batch.nbytes
                    yield batch

    @contextmanager
    def _translate_errors(self, file: TableFile) -> Iterator[None]:
        try:
            yield
        except (OSError, ValueError) as error:
            message = f"the file {file.log_path} of the table {self._storage.directory} is unreadable: {error}"
            if getattr(error, "errno", None) and not isinstance(error, FileNotFoundError | PermissionError):
                raise StorageUnavailableError(message) from error
            raise PermanentTaskError(f"{message}. Run the job again with --full-refresh.") from error
