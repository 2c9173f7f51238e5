"""Late materialization: reads the source rows that a position exchange names, and skips all other row groups."""

import bisect
import itertools
from collections import deque
from collections.abc import Generator, Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from partita.execution.arrow.batches import concatenate_batches, group_batches
from partita.execution.arrow.cursor import Cursor
from partita.execution.arrow.string_views import VIEW_TYPES, take_rows
from partita.execution.context import TaskContext
from partita.execution.parquet.types import convert_array, has_same_values, is_pyarrow_compatible
from partita.execution.scan.scan import ROW_INDEX_BITS, build_scan_sql
from partita.execution.scan.split_reader import SplitReader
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


@dataclass(frozen=True, slots=True)
class _DecodedBatch:
    """Consecutive source rows, the exchange rows that name some of them, and their indexes in batch."""

    batch: pa.RecordBatch
    rows: pa.RecordBatch
    row_indexes: np.ndarray
    path: str
    needs_validation: bool

    def get_total_buffer_size(self) -> int:
        return int(self.batch.get_total_buffer_size() + self.rows.nbytes)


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
        self._cursor = cursor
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
        self._has_compatible_types = all(
            is_pyarrow_compatible(columns[name], cursor.connection) for name in column_names
        )
        self._last_compatible_schema: pa.Schema | None = None
        self._estimated_width = source.estimate_row_width(column_names)

    def read_selections(
        self, splits: Sequence[FileSplit], selections: Iterator[_Selection]
    ) -> Iterator[pa.RecordBatch]:
        """Small batches decode fastest, and large ones make all later steps cheap. Views join without a copy."""
        group_bytes = divide_memory(self._context.memory_limit_bytes).prefetch_bytes // 2 if self._view_types else 0
        with closing(self._decode_selections(splits, selections)) as decoded:
            for _, run in itertools.groupby(decoded, lambda item: (item.batch.schema, item.needs_validation)):
                for group in group_batches(run, group_bytes):
                    yield from self._select_rows(group)

    def _decode_selections(
        self, splits: Sequence[FileSplit], selections: Iterator[_Selection]
    ) -> Generator[_DecodedBatch]:
        """Requests the following row groups, also those of other files, before it decodes one."""
        split_ends = [split.first_routing_key + split.row_group_end for split in splits]
        max_bytes = divide_memory(self._context.memory_limit_bytes).prefetch_bytes
        files: deque[SplitReader] = deque()
        pending: deque[tuple[SplitReader, _Selection, int]] = deque()

        def read_oldest_selection() -> Iterator[_DecodedBatch]:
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

    def _read_selection(self, file: SplitReader, selection: _Selection) -> Iterator[_DecodedBatch]:
        index = selection.routing_key - file.split.first_routing_key
        row_count = self._choose_batch_row_count(file.parquet_file.metadata.row_group(index))
        read_batches = self._read_with_pyarrow if file.can_use_pyarrow else self._read_with_duckdb
        first_row_index = start = 0
        with closing(read_batches(file, index, row_count)) as batches:
            for batch in batches:
                self._context.counters.progress_bytes += batch.get_total_buffer_size()
                end = int(selection.row_indexes.searchsorted(first_row_index + len(batch)))
                if start < end:
                    rows, row_indexes = selection.rows[start:end], selection.row_indexes[start:end] - first_row_index
                    batch = self._convert_to_views(batch)
                    yield _DecodedBatch(batch, rows, row_indexes, file.split.file.path, file.can_use_pyarrow)
                if end == len(selection.row_indexes):
                    return
                first_row_index, start = first_row_index + len(batch), end
        raise InputFileError(f"row group {selection.routing_key} of {self._source.description} lacks rows")

    def _can_use_pyarrow(self, parquet_file: pq.ParquetFile) -> bool:
        schema = parquet_file.schema_arrow
        if self._last_compatible_schema is None or not schema.equals(self._last_compatible_schema):
            if not self._is_compatible_schema(schema):
                return False
            self._last_compatible_schema = schema
        return True

    def _is_compatible_schema(self, schema: pa.Schema) -> bool:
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

    def _read_with_pyarrow(self, file: SplitReader, index: int, row_count: int) -> Generator[pa.RecordBatch]:
        with _translate_decoding_errors(file.split.file.path):
            yield from file.parquet_file.iter_batches(row_count, [index], self._names, use_threads=False)

    def _read_with_duckdb(self, file: SplitReader, index: int, row_count: int) -> Generator[pa.RecordBatch]:
        split = FileSplit(file.split.file, index, index + 1, file.split.first_routing_key)
        sql = self._transport.build_encode_query(build_scan_sql(self._source, self._names, [split], self._context))
        # One thread reads one row group, so the rows arrive in file order.
        yield from self._cursor.read_batches(sql, row_count)

    def _convert_to_views(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        for name, view_type in self._view_types.items():
            array = batch[name]
            if pa.types.is_dictionary(array.type):
                array = array.cast(self._schema.field(name).type)
            batch = batch.set_column(batch.schema.get_field_index(name), name, convert_array(array, view_type))
        return batch

    def _select_rows(self, group: deque[_DecodedBatch]) -> Iterator[pa.RecordBatch]:
        """Empties group."""
        needs_validation = group[0].needs_validation
        first_row_indexes = itertools.accumulate((len(item.batch) for item in group), initial=0)
        row_indexes = np.concatenate([item.row_indexes + next(first_row_indexes) for item in group])
        paths = np.array([item.path for item in group], object).repeat([len(item.rows) for item in group])
        rows = concatenate_batches([item.rows for item in group])
        batch = concatenate_batches([group.popleft().batch for _ in range(len(group))])
        arrays = [convert_array(batch[name], type) for name, type in self._output_types.items()]
        # A position that occurs many times must not multiply the size of a batch.
        for start in range(0, len(rows), len(batch)):
            row_slice = slice(start, start + len(batch))
            selected = take_rows(arrays, row_indexes[row_slice])
            if needs_validation:
                _validate_arrays(selected, paths[row_slice])
            yield pa.record_batch(rows[row_slice].columns + selected, rows.schema.names + self._names)


def _validate_arrays(arrays: list[pa.Array], paths: np.ndarray) -> None:
    """DuckDB rejects invalid UTF-8, and PyArrow's decoder does not check it. paths holds the file of each row."""
    try:
        for array in arrays:
            array.validate(full=True)
    except pa.ArrowInvalid:
        for path in dict.fromkeys(paths):
            with _translate_decoding_errors(path):
                for array in take_rows(arrays, np.flatnonzero(paths == path)):
                    array.validate(full=True)
        raise


@contextmanager
def _translate_decoding_errors(path: str) -> Iterator[None]:
    try:
        yield
    except (pa.ArrowInvalid, OSError) as error:
        # PyArrow reports corrupt pages as an OSError without errno.
        error_type = StorageUnavailableError if getattr(error, "errno", None) else InputFileError
        raise error_type(f"input file {path} is unreadable: {error}") from error
