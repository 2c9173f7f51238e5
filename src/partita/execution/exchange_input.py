"""An exchange as the input relation of a stage, with the exact row count that the ledger needs."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from partita.execution.arrow.batches import concatenate_batches, group_batches, zip_batches
from partita.execution.arrow.cursor import Cursor
from partita.execution.arrow.string_views import VIEW_TYPES, is_text_field, take_rows
from partita.execution.context import TaskContext
from partita.execution.exchange.format import ROUTING_KEY_FIELD
from partita.execution.exchange.reader import ExchangeReader
from partita.execution.session import Session
from partita.execution.spill import SpillFile, ValueFile
from partita.model import thresholds
from partita.model.memory import divide_memory
from partita.model.plan import ROW_INDEX_COLUMN, Column, Exchange, KeptRows, KeyRange, WindowColumns
from partita.model.task import ExchangeFile


def open_exchange(
    exchange: Exchange,
    files: Sequence[ExchangeFile],
    key_range: KeyRange,
    session: Session,
    context: TaskContext,
    stack: ExitStack,
    reader_count: int = 1,
) -> ExchangeReader:
    schema = session.get_cursor("stage").get_transport(exchange.columns).schema.insert(0, ROUTING_KEY_FIELD)
    prefetch_bytes = divide_memory(context.memory_limit_bytes).prefetch_bytes
    return stack.enter_context(
        ExchangeReader(
            context.job_directory,
            files,
            key_range,
            schema,
            prefetch_bytes,
            context.counters,
            session.tail_cache,
            reader_count,
        )
    )


class ExchangeSlice:
    """The rows of a reader in one key range. DuckDB may scan them any number of times, and may stop a scan early."""

    def __init__(
        self,
        reader: ExchangeReader,
        columns: tuple[Column, ...],
        key_range: KeyRange,
        cache_limit_bytes: int,
        value_files: Mapping[str, ValueFile],
    ) -> None:
        """A slice of at most cache_limit_bytes is read from storage only once."""
        self.columns = columns
        self.value_files = value_files
        """By column name. The batches hold references to these files in place of the values."""
        self._reader = reader
        self._key_range = key_range
        self.estimated_row_count = reader.estimate_row_count(key_range)
        self.size_bytes = reader.estimate_size(key_range)
        is_narrow = self.size_bytes <= thresholds.NARROW_ROW_BYTES * self.estimated_row_count
        fields = list(reader.schema)[1:]
        self._view_fields = {
            index: field.with_type(VIEW_TYPES[field.type])
            for index, field in enumerate(fields)
            if is_text_field(field) and not is_narrow
        }
        """String views are combined and selected without a copy of their text."""
        self._group_bytes = thresholds.NARROW_BLOCK_GROUP_BYTES
        if not is_narrow:
            self._group_bytes = (
                0 if any(pa.types.is_nested(field.type) for field in fields) else thresholds.WIDE_BLOCK_GROUP_BYTES
            )
        self._should_cache = self.size_bytes <= cache_limit_bytes
        self._cached_batches: list[pa.RecordBatch] | None = None
        self._selected_indexes: NDArray[np.int64] | None = None
        self._attached_columns: SpillFile | None = None
        self._row_count: int | None = None

    def define_view(self, cursor: Cursor, relation: str, row_weight: float) -> None:
        """DuckDB's estimate of the row count is multiplied by row_weight."""
        row_count, schema = round(self.estimated_row_count * row_weight), self._build_schema(cursor, self.columns)
        cursor.define_stream_view(relation, self.columns, self.read_batches, row_count, schema)

    def apply_narrow_query(
        self,
        query: KeptRows | WindowColumns,
        cursor: Cursor,
        relation: str,
        batch_row_count: int,
        spill_directory: Path,
    ) -> None:
        """Restricts or extends the rows of read_batches."""
        columns = (*self.columns, Column(ROW_INDEX_COLUMN, "BIGINT"))
        schema = self._build_schema(cursor, columns)
        cursor.define_stream_view(relation, columns, self._read_indexed_batches, self.estimated_row_count, schema)
        if isinstance(query, KeptRows):
            self._selected_indexes = np.sort(cursor.read_table(query.sql).column(0).to_numpy())
            self.estimated_row_count = len(self._selected_indexes)
        else:
            sql = cursor.get_transport(query.columns).build_encode_query(query.sql)
            self._attached_columns = SpillFile(cursor.read_batches(sql, batch_row_count), spill_directory)
            self.columns += query.columns

    def read_batches(self) -> Iterator[pa.RecordBatch]:
        if self._selected_indexes is None:
            batches, columns = self._read_all_batches(), self._attached_columns
            yield from batches if columns is None else zip_batches(batches, columns.read_batches())
            return
        first_index = start = 0
        for batch in self._read_all_batches():
            end = int(self._selected_indexes.searchsorted(first_index + batch.num_rows))
            if end > start:
                arrays = take_rows(batch.columns, self._selected_indexes[start:end] - first_index)
                yield pa.record_batch(arrays, schema=batch.schema)
            first_index, start = first_index + batch.num_rows, end

    def count_rows(self) -> int:
        """Returns the rows that a complete scan read, or counts them in the files if no scan was complete."""
        if self._row_count is None:
            self._row_count = self._reader.count_rows(self._key_range)
        return self._row_count

    def release_cache(self) -> None:
        self._cached_batches = self._attached_columns = None
        self.value_files = {}

    def _read_indexed_batches(self) -> Iterator[pa.RecordBatch]:
        first_index = 0
        for batch in self._read_all_batches():
            yield batch.append_column(ROW_INDEX_COLUMN, pa.arange(first_index, first_index + batch.num_rows))
            first_index += batch.num_rows

    def _read_all_batches(self) -> Iterator[pa.RecordBatch]:
        """Yields the same rows in the same order every time."""
        if self._cached_batches is not None:
            yield from self._cached_batches
            return
        batches = self._reader.read_batches(self._key_range)
        for column_name, file in self.value_files.items():
            batches = file.store_values(batches, column_name)
        groups = group_batches(batches, self._group_bytes)
        cached_batches = []
        row_count = 0
        for batch in map(self._combine_batches, groups):
            row_count += batch.num_rows
            if self._should_cache:
                cached_batches.append(batch)
            yield batch
        self._row_count = row_count
        if self._should_cache:
            self._cached_batches = cached_batches

    def _build_schema(self, cursor: Cursor, columns: tuple[Column, ...]) -> pa.Schema:
        fields = cursor.get_transport(columns).schema
        return pa.schema(self._view_fields.get(index, field) for index, field in enumerate(fields))

    def _combine_batches(self, batches: Iterable[pa.RecordBatch]) -> pa.RecordBatch:
        table = pa.Table.from_batches(batches).remove_column(0)
        for index, field in self._view_fields.items():
            table = table.set_column(index, field, table.column(index).cast(field.type))
        return concatenate_batches(table.to_batches())
