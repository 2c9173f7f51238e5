"""Late materialization: reads the source rows that a position exchange names, and skips all other row groups."""

import bisect
import itertools
from collections import deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from partita.execution.arrow.batches import group_batches
from partita.execution.arrow.cursor import Cursor
from partita.execution.arrow.string_views import VIEW_TYPES, take_rows
from partita.execution.context import TaskContext
from partita.execution.parquet.types import convert_array, has_same_values, is_pyarrow_compatible
from partita.execution.reading.scan import ROW_INDEX_BITS, build_scan_sql
from partita.execution.reading.split_reader import SplitReader
from partita.model.errors import InputFileError, StorageUnavailableError
from partita.model.memory import divide_memory
from partita.model.plan import POSITION_COLUMN, Source
from partita.model.task import FileSplit

_BATCH_BYTES = 3 << 20
_MAX_PENDING_ROW_GROUP_COUNT = 16
_MIN_VIEW_WIDTH = 256
_MAX_BATCH_ROW_COUNT = 65_536


@dataclass(frozen=True, slots=True)
class _Selection:
    """The exchange rows that name one row group, sorted by position."""

    routing_key: int
    rows: pa.RecordBatch
    row_indexes: np.ndarray


def fetch_rows(
    cursor: Cursor,
    source: Source,
    column_names: Sequence[str],
    position_batches: Iterator[pa.RecordBatch],
    splits: Sequence[FileSplit],
    context: TaskContext,
    position_column: str = POSITION_COLUMN,
    use_views: bool = True,
) -> Iterator[pa.RecordBatch]:
    """Yields each exchange row followed by column_names of its source row, in transport encoding and source order.

    With use_views, wide text columns are string views.
    position_batches are sorted by routing key. Nothing else may use the cursor until the iterator ends.
    """
    selections = _group_by_row_group(position_batches, position_column)
    if not column_names:
        yield from (selection.rows for selection in selections)
        return
    reader = _RowGroupReader(cursor, source, column_names, use_views, context)
    yield from reader.read_selections(splits, selections)


def _group_by_row_group(batches: Iterator[pa.RecordBatch], position_column: str) -> Iterator[_Selection]:
    for routing_key, runs in itertools.groupby(_cut_at_key_changes(batches, position_column), lambda run: run[0]):
        rows = pa.concat_batches([batch for _, batch in runs])
        positions = rows[position_column].to_numpy()
        order = np.argsort(positions, kind="stable")
        yield _Selection(routing_key, rows.take(order), positions[order].astype(np.uint32).astype(np.int64))


def _cut_at_key_changes(
    batches: Iterator[pa.RecordBatch], position_column: str
) -> Iterator[tuple[int, pa.RecordBatch]]:
    for batch in batches:
        if batch.num_rows:
            keys = batch[position_column].to_numpy() >> np.uint64(ROW_INDEX_BITS)
            boundaries = [0, *(np.flatnonzero(keys[1:] != keys[:-1]) + 1).tolist(), len(keys)]
            for start, end in itertools.pairwise(boundaries):
                yield int(keys[start]), batch.slice(start, end - start)


class _RowGroupReader:
    """Decodes with PyArrow where the file stores the planned types, and with DuckDB otherwise."""

    def __init__(
        self, cursor: Cursor, source: Source, column_names: Sequence[str], use_views: bool, context: TaskContext
    ) -> None:
        columns = {column.name: column for column in source.columns}
        self._connection = connection = cursor.connection
        self._source = source
        self._names = list(column_names)
        self._context = context
        self._transport = cursor.get_transport(tuple(columns[name] for name in column_names))
        self._schema = self._transport.schema  # Runs a query, which is impossible while a result is open.
        self._view_types = {
            name: VIEW_TYPES[field.type]
            for name, field in zip(column_names, self._schema, strict=True)
            if use_views and field.type in VIEW_TYPES and source.estimated_column_widths.get(name, 0) >= _MIN_VIEW_WIDTH
        }
        self._output_types = dict(zip(column_names, self._schema.types, strict=True)) | self._view_types
        self._has_compatible_types = all(is_pyarrow_compatible(columns[name], connection) for name in column_names)
        self._estimated_width = source.estimate_row_width(column_names)

    def read_selections(
        self, splits: Sequence[FileSplit], selections: Iterator[_Selection]
    ) -> Iterator[pa.RecordBatch]:
        """Requests the following row groups, also those of other files, before it decodes one."""
        split_ends = [split.first_routing_key + split.row_group_end for split in splits]
        max_bytes = divide_memory(self._context.memory_limit_bytes).prefetch_bytes
        files: deque[SplitReader] = deque()
        pending: deque[tuple[SplitReader, _Selection, int]] = deque()

        def read_oldest_selection() -> Iterator[pa.RecordBatch]:
            file, selection, _ = pending.popleft()
            if files[0] is not file:
                files.popleft().close()
            yield from self._read_selection(file, selection)
            file.release_row_group()

        try:
            for selection in selections:
                split = splits[bisect.bisect_right(split_ends, selection.routing_key)]
                if not files or files[-1].split is not split:
                    files.append(SplitReader(split, self._names, self._can_use_pyarrow, self._context))
                size_bytes = files[-1].request_row_group(selection.routing_key - split.first_routing_key) or max_bytes
                size_bytes += selection.rows.nbytes + selection.row_indexes.nbytes
                pending.append((files[-1], selection, max(size_bytes, max_bytes // _MAX_PENDING_ROW_GROUP_COUNT)))
                while sum(size_bytes for _, _, size_bytes in pending) > max_bytes:
                    yield from read_oldest_selection()
            while pending:
                yield from read_oldest_selection()
        finally:
            for file in files:
                file.close()

    def _read_selection(self, file: SplitReader, selection: _Selection) -> Iterator[pa.RecordBatch]:
        split = file.split
        index = selection.routing_key - split.first_routing_key
        row_count = self._choose_batch_row_count(file.parquet_file.metadata.row_group(index))
        if file.can_use_pyarrow:
            return self._read_with_pyarrow(file.parquet_file, split.file.path, index, row_count, selection)
        row_group = FileSplit(split.file, index, index + 1, split.first_routing_key)
        return self._read_with_duckdb(row_group, row_count, selection)

    def _can_use_pyarrow(self, parquet_file: pq.ParquetFile) -> bool:
        schema = parquet_file.schema_arrow
        lowercase_names = [name.lower() for name in schema.names]
        return self._has_compatible_types and all(
            name in schema.names
            and lowercase_names.count(name.lower()) == 1
            and "." not in name  # PyArrow selects columns by dotted prefix.
            and name not in self._source.generated_column_names  # A hive key overrides the stored column.
            and has_same_values(schema.field(name).type, field.type)
            for name, field in zip(self._names, self._schema, strict=True)
        )

    def _choose_batch_row_count(self, row_group: pq.RowGroupMetaData) -> int:
        width = max(1, self._estimated_width, row_group.total_byte_size / row_group.num_rows)
        return max(1, min(_MAX_BATCH_ROW_COUNT, int(_BATCH_BYTES / width)))

    def _read_with_pyarrow(
        self, parquet_file: pq.ParquetFile, path: str, index: int, row_count: int, selection: _Selection
    ) -> Iterator[pa.RecordBatch]:
        batches = parquet_file.iter_batches(row_count, [index], self._names, use_threads=False)
        try:
            for batch in self._select_rows(batches, selection):
                batch.validate(full=True)  # DuckDB rejects invalid UTF-8, and PyArrow's decoder does not check it.
                yield batch
        except (pa.ArrowInvalid, OSError) as error:
            # PyArrow reports corrupt pages as an OSError without errno.
            error_type = StorageUnavailableError if getattr(error, "errno", None) else InputFileError
            raise error_type(f"input file {path} is unreadable: {error}") from error

    def _read_with_duckdb(self, split: FileSplit, row_count: int, selection: _Selection) -> Iterator[pa.RecordBatch]:
        sql = self._transport.build_encode_query(build_scan_sql(self._source, self._names, [split], self._context))
        # One thread reads one row group, so the rows arrive in file order.
        with self._connection.sql(sql).to_arrow_reader(row_count) as batches:
            yield from self._select_rows(iter(batches), selection)

    def _select_rows(self, batches: Iterator[pa.RecordBatch], selection: _Selection) -> Iterator[pa.RecordBatch]:
        names = selection.rows.schema.names + self._names
        first_row_index = start = 0
        for batch in self._combine_batches(batches) if self._view_types else batches:
            self._context.counters.progress_bytes += batch.nbytes
            end = int(np.searchsorted(selection.row_indexes, first_row_index + batch.num_rows))
            arrays = [convert_array(batch[name], type) for name, type in self._output_types.items() if start < end]
            # A position that occurs many times must not multiply the size of a batch.
            for offset in range(start, end, max(1, batch.num_rows)):
                row_indexes = selection.row_indexes[offset : min(end, offset + batch.num_rows)] - first_row_index
                selected = take_rows(arrays, row_indexes)
                yield pa.record_batch(selection.rows.slice(offset, len(row_indexes)).columns + selected, names)
            if end == len(selection.row_indexes):
                return
            first_row_index, start = first_row_index + batch.num_rows, end
        raise InputFileError(f"row group {selection.routing_key} of {self._source.description} lacks rows")

    def _combine_batches(self, batches: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        """Small batches decode fastest, and large ones make all later steps cheap. Views join without a copy."""
        group_bytes = divide_memory(self._context.memory_limit_bytes).prefetch_bytes
        for group in group_batches(map(self._convert_to_views, batches), group_bytes):
            yield pa.concat_batches([group.popleft() for _ in range(len(group))])

    def _convert_to_views(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        for name, view_type in self._view_types.items():
            array = convert_array(convert_array(batch[name], self._schema.field(name).type), view_type)
            batch = batch.set_column(batch.schema.get_field_index(name), name, array)
        return batch
