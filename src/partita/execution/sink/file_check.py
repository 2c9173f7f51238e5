"""Compares an output file with the rows that were written to it, or read from it."""

from collections.abc import Sequence
from functools import partial

import numpy as np
import pyarrow as pa

from partita.execution.arrow.cursor import Cursor
from partita.execution.arrow.row_sizes import compute_row_sizes
from partita.execution.direct_io import read_range
from partita.execution.failures import classify_error
from partita.execution.ledger import check_equal
from partita.execution.parquet.footer import ParquetFooter
from partita.execution.parquet.types import can_pyarrow_write
from partita.execution.pipeline import Pipeline
from partita.execution.value_check import check_sample, hash_batches, hash_query
from partita.files.interface import FileReader
from partita.files.stores import select_store
from partita.model.errors import IntegrityError, PermanentTaskError, SampleMismatchError
from partita.model.ledger import RowSetChecksum
from partita.model.memory import DUCKDB_VECTOR_ROW_COUNT
from partita.model.paths import is_absolute_path
from partita.model.plan import Column


def check_footer(footer: ParquetFooter) -> int:
    """Returns the file's row count, as PyArrow reads it. Each chunk must have its own bytes, and one value per row."""
    metadata, end = footer.parse_metadata(), 0
    are_flat = [not column.max_repetition_level for column in metadata.schema]
    row_groups = list(map(metadata.row_group, range(metadata.num_row_groups)))
    for row_group in row_groups:
        for index, is_flat in enumerate(are_flat):
            chunk = row_group.column(index)
            if is_flat:
                check_equal("the values of a written column are", chunk.num_values, row_group.num_rows)
            if (start := chunk.dictionary_page_offset or chunk.data_page_offset) < end:
                raise IntegrityError(f"two written column chunks share the offset {start}")
            end = start + chunk.total_compressed_size
    check_equal("the rows in the written row groups are", sum(item.num_rows for item in row_groups), metadata.num_rows)
    return int(metadata.num_rows)


class StoredRows:
    """The rows of one file, in order."""

    def __init__(
        self, columns: tuple[Column, ...], cursor: Cursor, pipeline: Pipeline, expressions: Sequence[str] = ()
    ) -> None:
        """expressions select columns from the file, unless it stores exactly those."""
        self._pipeline = pipeline
        self._cursor = cursor
        fields = self._cursor.get_transport(columns).plain_fields if columns else {}
        self._columns = {i: c for i, c in enumerate(columns) if c.name in fields and can_pyarrow_write(fields[c.name])}
        """By index, those whose values Parquet keeps exactly."""
        self._column_count = len(columns)
        self._expressions = expressions
        self._row_count = 0
        self._samples: list[tuple[int, RowSetChecksum]] = []
        """The first row of each run of sampled rows, and their hash."""

    def add_batches(self, batches: list[pa.RecordBatch], is_sampled: bool) -> None:
        if is_sampled and self._columns and self._can_read_vector(batches):
            start, sample = self._row_count, hash_batches(self._cursor, batches, tuple(self._columns.values()))
            if self._samples and self._samples[-1][0] + self._samples[-1][1].row_count == start:
                start, sample = self._samples[-1][0], self._samples.pop()[1] + sample
            self._samples.append((start, sample))
        self._row_count += sum(map(len, batches))

    def check_file(self, path: str, size_bytes: int, row_count: int) -> None:
        """path is absolute, or relative to the job directory."""
        check_equal(f"the rows in the footer of {path} are", row_count, self._row_count)
        for start, expected in self._samples:
            file_path = path if is_absolute_path(path) else str(self._pipeline.context.get_output_path(path))
            with select_store(file_path).open_file(file_path, None) as reader:
                actual = self._hash_stored_rows(path, size_bytes, reader, start, expected.row_count)
            check_sample(f"reading a sample of {path} gave", actual, expected)

    def _can_read_vector(self, batches: list[pa.RecordBatch]) -> bool:
        sizes = np.sort(np.concatenate(list(map(compute_row_sizes, batches))))[-DUCKDB_VECTOR_ROW_COUNT:]
        return self._pipeline.context.budget.can_hold_vector(sizes.mean(), len(sizes))

    def _hash_stored_rows(
        self, path: str, size_bytes: int, reader: FileReader, start: int, row_count: int
    ) -> RowSetChecksum:
        read_bytes = partial(read_range, reader.fill_pages)
        virtual_path = self._pipeline.session.file_system.add_file("/", read_bytes, size_bytes)
        values, aliases = (
            ", ".join(f"c{i}" for i in indexes) for indexes in (self._columns, range(self._column_count))
        )
        rows = f"read_parquet([{{'filename': '{virtual_path}'}}])"
        if self._expressions:
            rows = f"(SELECT {', '.join(self._expressions)}, row_number() OVER () - 1 AS file_row_number FROM {rows})"
        rows += f" AS stored({aliases})"
        query = f"SELECT {values} FROM {rows} WHERE file_row_number BETWEEN {start} AND {start + row_count - 1}"
        try:
            return hash_query(self._cursor, query, tuple(self._columns.values()))
        except Exception as error:
            if isinstance(classify_error(error, self._pipeline.context), PermanentTaskError):  # No input is to blame.
                raise SampleMismatchError(f"DuckDB cannot read the written file {path}: {error}") from error
            raise
