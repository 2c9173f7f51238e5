"""A source as the input relation of a stage: scanned by DuckDB, or read as a stream of Arrow batches."""

import itertools
from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa

from partita.execution.arrow.cursor import Cursor
from partita.execution.context import TaskContext
from partita.execution.exchange.reader import ExchangeReader
from partita.execution.exchange.sorting import merge_files
from partita.execution.scan.fetch import fetch_rows
from partita.execution.scan.scan import ROW_INDEX_BITS, build_scan_sql, list_partial_file_boundaries
from partita.execution.session import Session
from partita.model.memory import divide_memory
from partita.model.plan import POSITION_COLUMN, BucketedInput, Column, FetchInput, KeyRange, Plan, ScanInput, Stage
from partita.model.task import FileSplit
from partita.storage.file_systems import is_on_network_mount

_WIDE_ROW_BYTES = 1024
"""If the unchanged columns are this wide, passing them around DuckDB saves more than PyArrow's reader costs."""
_MIN_STREAMED_BYTES = 2 << 20
"""Streaming costs a task two more queries."""
_GROUP_BYTES = 64
"""What an aggregate holds for each group, beside its values."""
_SCAN_BYTES_PER_BROADCAST_BYTE = 32
"""Each query reads the broadcast inputs again."""
_MIN_ROW_GROUPS_IN_MEMORY = 8
"""DuckDB limits its read-ahead to a quarter of its memory, but always holds the current row group and the next."""
_POSITION = Column(POSITION_COLUMN, "UBIGINT")


class SourceRelation:
    def __init__(
        self,
        stage_input: ScanInput | BucketedInput | FetchInput,
        plan: Plan,
        splits: Sequence[FileSplit],
        positions: ExchangeReader | None,
        context: TaskContext,
    ) -> None:
        """positions is the exchange of a FetchInput."""
        self.name = stage_input.relation
        self._input = stage_input
        self._source = plan.sources[stage_input.source_index]
        self._splits = splits
        self._positions = positions
        self._position_count: int | None = None
        self._context = context
        self._budget = divide_memory(context.memory_limit_bytes)
        self._stored_names = [name for name in stage_input.column_names if name != POSITION_COLUMN]
        source_columns = {column.name: column for column in self._source.columns}
        leading_columns: tuple[Column, ...] = (_POSITION,)
        if isinstance(stage_input, FetchInput):
            leading_columns = plan.exchanges[stage_input.exchange_index].columns
        self.columns = (*leading_columns, *(source_columns[name] for name in self._stored_names))
        """The columns of read_batches."""
        self.row_bytes = self._source.estimate_row_width(stage_input.column_names)
        self.split_row_count = sum(
            sum(split.file.row_group_row_counts[split.row_group_start : split.row_group_end]) for split in splits
        )

    def is_streamed(self, stage: Stage) -> bool:
        """Whether to use read_batches instead of DuckDB's reader."""
        if not isinstance(self._input, ScanInput) or self._source.format != "parquet":
            return isinstance(self._input, FetchInput)
        if not self._budget.can_hold_vector(self.row_bytes):
            return True  # DuckDB decodes a whole vector at a time, whatever its size.
        if self._input.is_filtered or not self._splits:
            return False  # Only DuckDB's reader skips the row groups that a filter excludes.
        if is_on_network_mount(self._splits[0].file.path):
            return True  # DuckDB waits for each of about 60 round trips per file.
        is_large = self.row_bytes * self.split_row_count >= _MIN_STREAMED_BYTES
        unchanged_bytes = self._source.estimate_row_width(stage.passthrough_columns.values())
        return is_large and unchanged_bytes >= _WIDE_ROW_BYTES and stage.selection_sql is not None

    def can_read_ahead(self, stage: Stage) -> bool:
        """Whether DuckDB scans a network mount, and has memory for several whole row groups."""
        if self._source.format != "parquet" or not self._splits or self.is_streamed(stage):
            return False
        max_bytes = self._budget.duckdb_bytes // _MIN_ROW_GROUPS_IN_MEMORY
        sizes = (size for split in self._splits for size in split.file.row_group_sizes)
        return is_on_network_mount(self._splits[0].file.path) and all(size <= max_bytes for size in sizes)

    def divide_scan(self, stage: Stage, key_range: KeyRange, broadcast_bytes: int) -> list[KeyRange]:
        """Gives each branch of a large scan its own query, because DuckDB cannot spill an aggregate over UNION ALL."""
        size_bytes = self.row_bytes * self.split_row_count
        if (
            not isinstance(self._input, ScanInput)
            or stage.is_row_wise
            or self.is_streamed(stage)
            or size_bytes + _GROUP_BYTES * self.split_row_count <= self._budget.query_input_bytes
            or size_bytes < _SCAN_BYTES_PER_BROADCAST_BYTE * broadcast_bytes
        ):
            return [key_range]
        boundaries = [key_range.start, *list_partial_file_boundaries(self._splits), key_range.end]
        return list(itertools.starmap(KeyRange, itertools.pairwise(boundaries)))

    def define_scan_view(self, cursor: Cursor, key_range: KeyRange) -> None:
        """key_range is the task's, or one of divide_scan."""
        splits = self._splits
        if isinstance(self._input, ScanInput):
            keys = range(key_range.start, key_range.end)
            splits = [split for split in splits if split.first_routing_key + split.row_group_start in keys]
        query = build_scan_sql(self._source, self._input.column_names, splits, self._context)
        if isinstance(self._input, BucketedInput):
            bounds = f"{key_range.start} AND {key_range.end - 1}"
            query = f"SELECT * FROM ({query}) WHERE ({self._input.routing_key}) BETWEEN {bounds}"
        cursor.define_view(self.name, query)

    def read_batches(self, session: Session, use_views: bool = False) -> Iterator[pa.RecordBatch]:
        if isinstance(self._input, FetchInput):
            positions, position_column = self._read_positions(), self._input.position_column
        else:
            positions, position_column = self._list_all_positions(), POSITION_COLUMN
        cursor = session.get_cursor("scan")
        return fetch_rows(
            cursor, self._source, self._stored_names, positions, self._splits, self._context, position_column, use_views
        )

    def count_rows(self) -> int | None:
        """Returns the input's entry in the row ledger, which a bucketed input does not have."""
        if self._positions is None:
            return self.split_row_count if isinstance(self._input, ScanInput) else None
        if self._position_count is None:  # DuckDB stopped the scan early.
            return self._positions.count_rows(self._positions.key_range)
        return self._position_count

    def _read_positions(self) -> Iterator[pa.RecordBatch]:
        assert self._positions is not None
        row_count = 0
        for rows in merge_files(self._positions, self._budget.sort_bytes // 4):
            row_count += len(rows)
            yield rows.gather_rows(0, len(rows)).remove_column(0)
        self._position_count = row_count

    def _list_all_positions(self) -> Iterator[pa.RecordBatch]:
        for split in self._splits:
            for index in range(split.row_group_start, split.row_group_end):
                first_position = np.uint64((split.first_routing_key + index) << ROW_INDEX_BITS)
                positions = np.arange(split.file.row_group_row_counts[index], dtype=np.uint64) + first_position
                yield pa.record_batch([positions], [POSITION_COLUMN])
