"""Decodes row groups into Arrow batches, and chooses PyArrow or DuckDB for each column of each file.

DuckDB defines the values. PyArrow is faster and can decode few rows at a time, so it takes a column if the file's
Parquet types and the reader options prove that it returns the same values. A column that it rejects goes to DuckDB.
Among PyArrow's columns, long strings and blobs go to parquet/text_reader.py.
"""

import functools
import itertools
from collections import deque
from collections.abc import Container, Iterator, Sequence
from operator import attrgetter
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from partita.duckdb_adapter.file_system import VirtualFile
from partita.execution.arrow.batches import measure_batch, zip_batches
from partita.execution.arrow.cursor import Cursor
from partita.execution.arrow.row_sizes import cut_by_size
from partita.execution.arrow.string_views import VIEW_TYPES, apply_view_types, is_text_field
from partita.execution.context import TaskContext
from partita.execution.parquet.schema import ParquetSchema
from partita.execution.parquet.types import can_pyarrow_read, convert_array
from partita.execution.scan.parquet_input import ParquetInput
from partita.execution.scan.scan_sql import build_scan_sql
from partita.model import thresholds
from partita.model.memory import divide_memory
from partita.model.plan import Column, Source
from partita.model.task import FileSplit

PYARROW_ERRORS = (ValueError, LookupError, pa.ArrowNotImplementedError, pa.ArrowCapacityError, OSError)
_PYARROW_OPTIONS = frozenset(
    # They change only which columns exist and their planned types, with which each file is compared.
    {"bound_schema", "schema", "binary_as_string", "int96_as", "filename", "file_row_number"}
    | {"hive_partitioning", "hive_types", "hive_types_autocast"}
    # They change no value.
    | {"allow_empty", "can_have_nan", "explicit_cardinality", "maximum_files_for_stats", "prefetch_strategy"}
    # It changes only the values that PyArrow rejects.
    | {"utf8_validation"}
)
"""The options of read_parquet that PyArrow honours. With any other, DuckDB decodes all columns."""
_RETRY_WIDTH_FACTOR = 16


class RowGroup(NamedTuple):
    file: ParquetInput
    index: int  # type: ignore[assignment]
    virtual_split: FileSplit
    """The file's split with the path that DuckDB reads."""

    @property
    def row_count(self) -> int:
        return self.file.split.file.row_group_row_counts[self.index]

    @property
    def routing_key(self) -> int:
        return self.file.split.first_routing_key + self.index

    def estimate_row_sizes(self, context: TaskContext, column_names: Container[str] | None = None) -> np.ndarray:
        """Returns the mean alone, or after a memory failure one size per row. Each further failure raises them."""
        if not context.memory_failure_count or not self.row_count:
            return np.array([1 + self.file.estimate_decoded_bytes(self.index, column_names) / max(self.row_count, 1)])
        sizes = self.file.estimate_row_sizes(self.index, column_names)
        sizes *= _RETRY_WIDTH_FACTOR ** (context.memory_failure_count - 1)
        return sizes


class Decoder:
    def __init__(
        self, cursor: Cursor, source: Source, columns: tuple[Column, ...], view_names: set[str], context: TaskContext
    ) -> None:
        """The text columns among view_names become string views. Nothing else may use the cursor."""
        self._cursor = cursor
        self._source = source
        self._columns = columns
        self._context = context
        transport = cursor.get_transport(columns)
        self._types = {field.name: field.type for field in apply_view_types(transport.schema, view_names)}
        # Small batches decode fastest, and large ones make all later steps cheap. Views join without a copy.
        has_views = list(self._types.values()) != transport.schema.types
        self.batch_bytes = (
            divide_memory(context.memory_limit_bytes).prefetch_bytes // 2
            if has_views
            else thresholds.DECODED_BATCH_BYTES
        )
        self._max_batch_bytes = self.batch_bytes * 3 // 2
        has_honoured_options = source.options.keys() <= _PYARROW_OPTIONS
        self._pyarrow_fields = {
            name: field
            for name, field in transport.plain_fields.items()
            if has_honoured_options and name not in source.generated_column_names and "\0" not in name
        }
        self._pyarrow_names: dict[ParquetSchema, frozenset[str]] = {}

    def choose_pyarrow_columns(self, file: ParquetInput) -> frozenset[str]:
        if file.schema not in self._pyarrow_names:
            nodes = file.schema.root.children
            has_unique_names = len({node.name.lower() for node in nodes}) == len(nodes)  # DuckDB renames the others.
            fields = self._pyarrow_fields if has_unique_names else {}
            self._pyarrow_names[file.schema] = frozenset(
                node.name for node in nodes if node.name in fields and can_pyarrow_read(node, fields[node.name])
            )
        return self._pyarrow_names[file.schema]

    def decode_row_groups(
        self, row_groups: Sequence[RowGroup], pyarrow_names: frozenset[str]
    ) -> Iterator[pa.RecordBatch]:
        """Yields all rows in transport encoding."""
        streams = self._open_pyarrow_streams(row_groups, pyarrow_names)
        if duckdb_columns := tuple(column for column in self._columns if column.name not in pyarrow_names):
            streams.append(self._decode_with_duckdb(row_groups, duckdb_columns))
        for batch in self._zip_streams(row_groups, streams):
            self._context.counters.progress_bytes += measure_batch(batch)
            yield self._convert_batch(batch.select(list(self._types)))

    def reject_failing_column(self, row_groups: Sequence[RowGroup], pyarrow_names: frozenset[str]) -> bool:
        """Leaves the first column that PyArrow cannot decode to DuckDB. Returns False if there is none."""
        first = row_groups[0]
        for name in sorted(pyarrow_names, key=lambda name: first.file.estimate_decoded_bytes(first.index, [name])):
            try:
                deque(self._zip_streams(row_groups, self._open_pyarrow_streams(row_groups, frozenset([name]))), 0)
            except PYARROW_ERRORS:
                del self._pyarrow_fields[name]
                self._pyarrow_names.clear()
                return True
        return False

    def _zip_streams(
        self, row_groups: Sequence[RowGroup], streams: list[Iterator[pa.RecordBatch]]
    ) -> Iterator[pa.RecordBatch]:
        """An unnamed column of NULLs sets the boundaries of the batches."""
        row_counts = self._list_row_counts(row_groups, self._max_batch_bytes)
        batches: Iterator[pa.RecordBatch] = (pa.record_batch([pa.nulls(count)], [""]) for count in row_counts)
        return functools.reduce(zip_batches, streams, batches)

    def _open_pyarrow_streams(
        self, row_groups: Sequence[RowGroup], names: frozenset[str]
    ) -> list[Iterator[pa.RecordBatch]]:
        wide_names = names.intersection(*(file.list_text_columns(index) for file, index, _ in row_groups))
        text_names = sorted(name for name in wide_names if is_text_field(self._pyarrow_fields[name]))
        streams = [self._decode_text(row_groups, name) for name in text_names]
        if other_names := names.difference(text_names):
            streams.append(self._decode_with_pyarrow(row_groups, other_names))
        return streams

    def _decode_text(self, row_groups: Sequence[RowGroup], name: str) -> Iterator[pa.RecordBatch]:
        view_type = VIEW_TYPES[self._pyarrow_fields[name].type]
        for file, index, _ in row_groups:
            yield from (pa.record_batch([array], [name]) for array in file.decode_text(index, name, view_type))

    def _decode_with_pyarrow(self, row_groups: Sequence[RowGroup], names: frozenset[str]) -> Iterator[pa.RecordBatch]:
        for file, items in itertools.groupby(row_groups, attrgetter("file")):
            group = list(items)
            reader = pq.ParquetReader()
            reader.open(
                pa.PythonFile(VirtualFile(file.read_range, file.split.file.size_bytes), "r"),
                metadata=file.footer.parse_metadata(names),
                buffer_size=64 << 10,
                pre_buffer=False,  # It would read whole chunks, and on other threads.
                binary_type=pa.large_binary(),
                list_type=pa.LargeListType,
            )
            leaf_indexes = [i for node in file.schema.root.children if node.name in names for i in node.leaf_indexes]
            row_counts = deque(self._list_row_counts(group, thresholds.DECODED_BATCH_BYTES, names))
            indexes = [item.index for item in group]
            for batch in reader.iter_batches(row_counts.popleft(), indexes, leaf_indexes, use_threads=False):
                if row_counts:
                    reader.set_batch_size(row_counts.popleft())
                batch.validate(full=True)  # The decoder accepts invalid UTF-8.
                yield self._convert_batch(batch)

    def _decode_with_duckdb(
        self, row_groups: Sequence[RowGroup], columns: tuple[Column, ...]
    ) -> Iterator[pa.RecordBatch]:
        splits: list[FileSplit] = []
        for _, index, split in row_groups:
            is_adjacent = splits and splits[-1].file is split.file and splits[-1].row_group_end == index
            start_index = splits.pop().row_group_start if is_adjacent else index
            splits.append(msgspec.structs.replace(split, row_group_start=start_index, row_group_end=index + 1))
        sql = build_scan_sql(self._source, [column.name for column in columns], splits)
        # The connection has one thread and preserves the insertion order, so the rows arrive in the order of splits.
        query = self._cursor.get_transport(columns).build_encode_query(sql)
        row_count = min(
            self._list_row_counts(row_groups, self._max_batch_bytes)[:-1], default=thresholds.MAX_BATCH_ROW_COUNT
        )
        for batch in self._cursor.read_batches(query, row_count):
            yield self._convert_batch(batch.rename_columns([column.name for column in columns]))

    def _list_row_counts(
        self, row_groups: Sequence[RowGroup], batch_bytes: int, names: Container[str] | None = None
    ) -> list[int]:
        """Divides the rows into batches, by the sizes of the columns in names or of all."""
        sizes = [np.broadcast_to(item.estimate_row_sizes(self._context, names), item.row_count) for item in row_groups]
        slices = cut_by_size(np.concatenate(sizes).clip(batch_bytes / thresholds.MAX_BATCH_ROW_COUNT), batch_bytes)
        return [row_slice.stop - row_slice.start for row_slice in slices]

    def _convert_batch(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        names = batch.schema.names
        return pa.record_batch(list(map(convert_array, batch.columns, map(self._types.get, names))), names)
