"""Decodes the requested rows into Arrow batches, and chooses PyArrow or DuckDB for each column of each file.

DuckDB defines the values. PyArrow is faster and can decode few rows at a time, so it takes a column if the file's
Parquet types and the reader options prove that it returns the same values. A column that it rejects goes to DuckDB.
Among PyArrow's columns, long strings and blobs go to parquet/text_reader.py.
"""

import functools
import itertools
from collections import deque
from collections.abc import Container, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing
from operator import attrgetter

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from partita.duckdb_adapter.file_system import VirtualFile
from partita.duckdb_adapter.reader_options import evaluate_option
from partita.execution.arrow.batches import distribute_indexes, measure_batch, zip_batches
from partita.execution.arrow.row_sizes import cut_by_size
from partita.execution.arrow.string_views import (
    apply_view_types,
    is_text_field,
    take_rows,
    take_views,
    validate_string_views,
)
from partita.execution.context import TaskContext
from partita.execution.ledger import check_equal
from partita.execution.parquet.page_selection import PageSelection
from partita.execution.parquet.schema import ParquetSchema, SchemaNode
from partita.execution.parquet.types import can_pyarrow_read, convert_array, get_parquet_type, merge_leaves
from partita.execution.scan.decoded_digests import DecodedDigests
from partita.execution.scan.parquet_file import ParquetFile
from partita.execution.scan.row_request import RowGroup, RowRequest
from partita.execution.session import Session
from partita.formats.scan_sql import build_scan_sql
from partita.model import thresholds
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
_Batches = Iterator[pa.RecordBatch]


class Decoder:
    def __init__(
        self,
        session: Session,
        source: Source,
        columns: tuple[Column, ...],
        view_names: set[str],
        column_indexes: Mapping[str, int],
        context: TaskContext,
    ) -> None:
        """The text columns among view_names become string views. Nothing else may use the session's scan cursors."""
        self._session = session
        self._source = source
        self._columns = columns
        self._context = context
        self._column_indexes = column_indexes
        self.digests = DecodedDigests([], column_indexes)
        """Of the current request."""
        transport = session.get_cursor("scan").get_transport(columns)
        self._types = {field.name: field.type for field in apply_view_types(transport.schema, view_names)}
        # Small batches decode fastest, and large ones make all later steps cheap. Views join without a copy.
        has_views = list(self._types.values()) != transport.schema.types
        group_bytes, array_bytes = context.budget.prefetch_bytes // 2, thresholds.MIN_DECODED_ARRAY_BYTES
        self._decoded_bytes = max(thresholds.DECODED_BATCH_BYTES, min(len(columns) * array_bytes, group_bytes))
        self.batch_bytes = group_bytes if has_views else self._decoded_bytes
        self._max_batch_bytes = self.batch_bytes * 3 // 2
        self._has_supported_options = source.options.keys() <= _PYARROW_OPTIONS
        connection = session.get_cursor("scan").connection
        self._converts_blobs = bool(evaluate_option(connection, source.options, "binary_as_string", "BOOLEAN"))
        self._pyarrow_fields = {
            name: field
            for name, field in transport.plain_fields.items()
            if self._has_supported_options and name not in source.generated_column_names and "\0" not in name
        }
        self._parse_metadata = functools.lru_cache(maxsize=2)(lambda file, names: file.footer.parse_metadata(names))
        self._pyarrow_names: dict[ParquetSchema, frozenset[str]] = {}

    def choose_pyarrow_columns(self, file: ParquetFile) -> frozenset[str]:
        if file.schema not in self._pyarrow_names:
            nodes = file.schema.root.children
            fields = self._pyarrow_fields if file.schema.has_unique_names else {}
            self._pyarrow_names[file.schema] = frozenset(
                node.name for node in nodes if node.name in fields and self._has_exact_type(node, fields[node.name])
            )
        return self._pyarrow_names[file.schema]

    def _has_exact_type(self, node: SchemaNode, field: pa.Field) -> bool:
        """Converting blobs to strings validates them, so DuckDB decides about any that are not UTF-8."""
        is_converted = self._converts_blobs and pa.types.is_large_string(field.type)
        is_blob = is_converted and can_pyarrow_read(node, field.with_type(pa.large_binary()))
        return is_blob or can_pyarrow_read(node, field)

    def can_select_pages(self, file: ParquetFile, column_name: str) -> bool:
        """The leaves of a column have different page boundaries, and DuckDB cannot decode them one by one."""
        if sum(name == column_name for name, _ in file.leaves) > 1:
            return column_name in self.choose_pyarrow_columns(file)
        is_stored = file.schema.has_unique_names and column_name not in self._source.generated_column_names
        return is_stored and self._has_supported_options

    def decode_rows(self, request: RowRequest) -> _Batches:
        """Yields the requested rows in transport encoding."""
        yielded_count = 0
        rows_per_result = sum(item.row_count for item in request.row_groups) / len(request.row_indexes)
        while True:
            files = {item.file for item in request.row_groups}
            pyarrow_names = frozenset.intersection(*map(self.choose_pyarrow_columns, files))
            decoded_count, self.digests = 0, DecodedDigests(request.row_groups, self._column_indexes)
            try:
                with ExitStack() as results:  # A cursor takes no query while it has an open result.
                    for batch in self._decode_columns(request, self._columns, pyarrow_names, results):
                        decoded_count += len(batch)
                        if decoded_count > yielded_count:
                            batch = self._convert_batch(batch[yielded_count - decoded_count :])
                            self._context.counters.progress_bytes += int(measure_batch(batch) * rows_per_result)
                            yielded_count = decoded_count
                            yield batch
                for file, index, _ in request.row_groups:
                    check_equal(
                        "the decoded but unread columns are", file.list_unread_columns(index) & pyarrow_names, set()
                    )
                return
            except PYARROW_ERRORS:
                if not self._reject_failing_column(request, pyarrow_names):
                    raise

    def _reject_failing_column(self, request: RowRequest, pyarrow_names: frozenset[str]) -> bool:
        """Leaves the first column that PyArrow cannot decode to DuckDB. Returns False if there is none."""
        file, index, _ = request.row_groups[0]
        columns = [column for column in self._columns if column.name in pyarrow_names]
        for column in sorted(columns, key=lambda column: file.estimate_decoded_bytes(index, [column.name])):
            try:
                deque(self._decode_columns(request, [column], pyarrow_names, ExitStack()), 0)
            except PYARROW_ERRORS:
                del self._pyarrow_fields[column.name]
                self._pyarrow_names.clear()
                return True
        return False

    def _decode_columns(
        self, request: RowRequest, columns: Sequence[Column], pyarrow_names: frozenset[str], results: ExitStack
    ) -> _Batches:
        file, streams, whole_columns = request.row_groups[0].file, [], []
        for column in columns:
            selections = [item for item in request.page_selections if item.chunk.column_name == column.name]
            if not selections or not self.can_select_pages(file, column.name):
                whole_columns.append(column)
                continue
            leaves = {index: request for name, index in file.leaves if name == column.name}
            leaves |= {item.chunk.leaf_index: self._open_pages(request.row_groups[0], item) for item in selections}
            if len(leaves) > 1:
                streams.append(self.digests.add_batches(self._decode_leaves(leaves, column.name), request.row_indexes))
            else:
                streams += self._open_streams(leaves.popitem()[1], [column], pyarrow_names, results)
        streams += self._open_streams(request, whole_columns, pyarrow_names, results)
        # An unnamed column of NULLs sets the boundaries of the batches. Views keep the skipped rows in memory too.
        ends = request.row_indexes.searchsorted(np.cumsum(self._list_row_counts(request, self._max_batch_bytes)))
        batches: _Batches = (pa.record_batch([pa.nulls(count)], [""]) for count in np.diff(ends, prepend=0))
        names = [column.name for column in columns]
        return (batch.select(names) for batch in functools.reduce(zip_batches, streams, batches))

    def _open_pages(self, row_group: RowGroup, selection: PageSelection) -> RowRequest:
        file = row_group.file.open_pages(row_group.index, selection)
        self.digests.row_numbers[file, 0] = selection.list_stored_rows()
        return RowRequest([RowGroup(file, 0, file.register_split(self._session.file_system))], selection.row_indexes)

    def _open_streams(
        self, request: RowRequest, columns: Sequence[Column], pyarrow_names: frozenset[str], results: ExitStack
    ) -> list[_Batches]:
        """Each stream has the requested rows of some of the columns."""
        names = pyarrow_names.intersection(column.name for column in columns)
        wide_names = names.intersection(*(file.list_text_columns(index) for file, index, _ in request.row_groups))
        text_names = sorted(name for name in wide_names if is_text_field(self._pyarrow_fields[name]))
        streams = [self._decode_text(request, name) for name in text_names]
        if other_names := names.difference(text_names):
            streams.append(map(self._convert_batch, self._decode_with_pyarrow(request, other_names)))
        if duckdb_columns := tuple(column for column in columns if column.name not in names):
            streams.append(self._decode_with_duckdb(request, duckdb_columns, results))
        return streams

    def _decode_text(self, request: RowRequest, name: str) -> _Batches:
        is_string = pa.types.is_large_string(self._pyarrow_fields[name].type)
        arrays = (
            array
            for file, index, _ in request.row_groups
            for array in file.decode_text(index, name, functools.partial(self.digests.add_text, file, index, name))
        )
        for array, indexes in distribute_indexes(arrays, request.row_indexes):
            columns = [validate_string_views(take_views(array, indexes))] if is_string else take_rows([array], indexes)
            yield pa.record_batch(columns, [name])

    def _decode_leaves(self, requests: dict[int, RowRequest], name: str) -> _Batches:
        """requests has an entry for the index of each leaf of the column."""
        streams = [self._decode_with_pyarrow(item, frozenset([name]), [index]) for index, item in requests.items()]
        for batch in functools.reduce(zip_batches, streams):
            array = merge_leaves(batch.columns, get_parquet_type(self._types[name]))
            yield self._convert_batch(pa.record_batch([array], [name]))

    def _decode_with_pyarrow(
        self, request: RowRequest, names: frozenset[str], leaf_indexes: Sequence[int] = ()
    ) -> _Batches:
        for batch, indexes in distribute_indexes(self._read_pyarrow(request, names, leaf_indexes), request.row_indexes):
            batch = pa.record_batch(take_rows(batch.columns, indexes), batch.schema)
            batch.validate(full=True)  # The decoder accepts invalid UTF-8.
            yield batch.select(sorted(names))  # Each file has its own column order.

    def _read_pyarrow(self, request: RowRequest, names: frozenset[str], leaf_indexes: Sequence[int]) -> _Batches:
        for file, items in itertools.groupby(request.row_groups, attrgetter("file")):
            part = request._replace(row_groups=list(items))
            reader = pq.ParquetReader()
            reader.open(
                pa.PythonFile(VirtualFile(file.read_range, file.size_bytes), "r"),
                metadata=self._parse_metadata(file, names),
                buffer_size=64 << 10,
                pre_buffer=False,  # It would read whole chunks, and on other threads.
                binary_type=pa.large_binary(),
                list_type=pa.LargeListType,
            )
            leaves = leaf_indexes or [index for name, index in file.leaves if name in names]
            row_counts = deque(self._list_row_counts(part, self._decoded_bytes, names))
            indexes = [item.index for item in part.row_groups]
            batches = reader.iter_batches(row_counts.popleft(), indexes, leaves, use_threads=False)
            if not leaf_indexes:  # A leaf alone has no digest.
                batches = self.digests.add_batches(batches, self.digests.list_rows((file, i) for i in indexes))
            for batch in batches:
                if row_counts:
                    reader.set_batch_size(row_counts.popleft())
                yield batch

    def _decode_with_duckdb(self, request: RowRequest, columns: tuple[Column, ...], results: ExitStack) -> _Batches:
        splits: list[FileSplit] = []
        for _, index, split in request.row_groups:
            is_adjacent = splits and splits[-1].file is split.file and splits[-1].row_group_end == index
            start_index = splits.pop().row_group_start if is_adjacent else index
            splits.append(msgspec.structs.replace(split, row_group_start=start_index, row_group_end=index + 1))
        sql = build_scan_sql(self._source, [column.name for column in columns], splits)
        cursor = self._session.get_cursor("scan", self._columns.index(columns[0]))
        # The connection has one thread and preserves the insertion order, so the rows arrive in the order of splits.
        query = cursor.get_transport(columns).build_encode_query(sql)
        row_counts = self._list_row_counts(request, self._max_batch_bytes)
        batches = cursor.read_batches(query, min(row_counts[:-1], default=thresholds.MAX_BATCH_ROW_COUNT))
        names, rows = (
            [column.name for column in columns],
            self.digests.list_rows(item[:2] for item in request.row_groups),
        )
        named = (batch.rename_columns(names) for batch in results.enter_context(closing(batches)))
        for batch, indexes in distribute_indexes(self.digests.add_batches(named, rows), request.row_indexes):
            yield self._convert_batch(pa.record_batch(take_rows(batch.columns, indexes), names))

    def _list_row_counts(self, request: RowRequest, batch_bytes: int, names: Container[str] | None = None) -> list[int]:
        """Divides all rows of the row groups into batches, by the sizes of the columns in names or of all."""
        items = request.row_groups
        sizes = [np.broadcast_to(item.estimate_row_sizes(self._context, names), item.row_count) for item in items]
        slices = cut_by_size(np.concatenate(sizes).clip(batch_bytes / thresholds.MAX_BATCH_ROW_COUNT), batch_bytes)
        return [row_slice.stop - row_slice.start for row_slice in slices]

    def _convert_batch(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        names = batch.schema.names
        return pa.record_batch(list(map(convert_array, batch.columns, map(self._types.get, names))), names)
