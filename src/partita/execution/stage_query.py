"""Runs a stage over the inputs of one task, and streams the result.

The plan chooses the strategy. This module only fits it into memory, from the exact sizes of the task's inputs.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pyarrow as pa

from partita.execution.arrow.allocator import release_freed_memory
from partita.execution.arrow.batches import group_batches
from partita.execution.exchange.format import ROUTING_KEY_FIELD
from partita.execution.exchange.reader import ExchangeReader
from partita.execution.exchange.sorting import divide_key_range
from partita.execution.exchange_input import ExchangeSlice, open_exchange
from partita.execution.external_sort import sort_batches
from partita.execution.pipeline import Pipeline
from partita.execution.row_wise import select_rows
from partita.execution.scan.source_input import SourceRelation
from partita.execution.spill import ValueFile, load_values
from partita.model import thresholds
from partita.model.memory import divide_memory
from partita.model.plan import (
    ALL_KEYS,
    Column,
    ExchangeInput,
    ExternalSort,
    FetchInput,
    KeyRange,
    RowSelection,
)

_SORT_KEY = Column("__partita_sort_key", "BLOB")
_Slices = dict[ExchangeInput, ExchangeSlice]


class StageQuery:
    """Opens a task's inputs, which the stack closes."""

    def __init__(self, pipeline: Pipeline) -> None:
        task, plan, session, context, stack = (
            pipeline.task,
            pipeline.plan,
            pipeline.session,
            pipeline.context,
            pipeline.stack,
        )
        self._task = task
        self._plan = plan
        self._stage = plan.stages[task.stage_index]
        self._session = session
        self._cursor = session.get_cursor("stage")
        self._context = context
        self._stack = stack
        self._budget = divide_memory(context.memory_limit_bytes)
        self._readers: dict[ExchangeInput, ExchangeReader] = {}
        self._sources: list[SourceRelation] = []
        self.input_row_counts: Counter[str] = Counter()
        """Complete once read_batches is exhausted."""
        self._output_columns, self._routing_key = plan.get_output_columns(self._stage.output), None
        if (index := self._stage.output_exchange_index) is not None:
            self._routing_key = f"CAST({plan.exchanges[index].routing_key} AS UINTEGER) AS {ROUTING_KEY_FIELD.name}"
        for item in self._stage.inputs:
            if isinstance(item, ExchangeInput):
                self._readers[item] = self._open_exchange(
                    item, ALL_KEYS if item.is_broadcast else task.key_range, stack
                )
            else:
                positions = self._open_exchange(item, task.key_range, stack) if isinstance(item, FetchInput) else None
                splits = task.file_splits[item.relation]
                self._sources.append(SourceRelation(item, plan, splits, positions, session, context, stack))
        self._estimate_progress()
        row_bytes = self._estimate_row_bytes(item for item in self._readers if item.can_widen_output)
        self._batch_row_count = min(max(int(self._budget.batch_bytes / row_bytes), 1), thresholds.MAX_BATCH_ROW_COUNT)
        self._cursor.set_vector_filling(self._budget.can_hold_vector(self._estimate_row_bytes(self._readers)))

    def omit_positions(self, positions: np.ndarray) -> None:
        """For a stage whose only input is a fetch."""
        self._sources[0].written_positions = positions

    def read_batches(self) -> Iterator[pa.RecordBatch]:
        """Yields the result in transport encoding, after the routing key if the stage writes an exchange."""
        key_ranges = self._divide_task()
        cache_limit_bytes = (
            self._budget.prefetch_bytes if len(key_ranges) > 1 or isinstance(self._stage.strategy, RowSelection) else 0
        )
        broadcast_slices = {
            item: self._open_slice(item, ALL_KEYS, cache_limit_bytes) for item in self._readers if item.is_broadcast
        }
        for key_range in key_ranges:
            slices = {item: self._open_slice(item, key_range, 0) for item in self._readers if not item.is_broadcast}
            yield from self._run_range(key_range, slices, broadcast_slices)
            self._finish_slices(slices)
            release_freed_memory(self._context.memory_limit_bytes)
        self._finish_slices(broadcast_slices)
        for source in self._sources:
            if (row_count := source.count_rows()) is not None:
                self.input_row_counts[source.name] = row_count

    def _open_exchange(self, item: ExchangeInput | FetchInput, key_range: KeyRange, stack: ExitStack) -> ExchangeReader:
        exchange, files = self._plan.exchanges[item.exchange_index], self._task.exchange_files[item.relation]
        return open_exchange(exchange, files, key_range, self._session, self._context, stack, len(self._stage.inputs))

    def _estimate_progress(self) -> None:
        input_bytes = sum(int(reader.blocks["decoded_bytes"].sum()) for reader in self._readers.values())
        input_bytes += sum(int(source.row_bytes * source.split_row_count) for source in self._sources)
        input_bytes = input_bytes or sum(  # A text file has no known row count.
            split.file.size_bytes for splits in self._task.file_splits.values() for split in splits
        )
        # Rows are counted again when they are written to an exchange.
        self._context.counters.expected_progress_bytes = input_bytes * (1 if self._routing_key is None else 2)

    def _run_range(self, key_range: KeyRange, slices: _Slices, broadcast_slices: _Slices) -> Iterator[pa.RecordBatch]:
        all_slices = slices | broadcast_slices
        for item, rows in all_slices.items():
            rows.define_view(self._cursor, item.relation, self._compute_row_weight(item))
        if isinstance(self._stage.strategy, RowSelection):
            assert key_range == self._task.key_range or not self._sources, "a source streams all rows of the task"
            first_input = self._stage.inputs[0]
            first_rows = all_slices[first_input] if isinstance(first_input, ExchangeInput) else self._sources[0]
            batches = self._select_rows(self._stage.strategy, first_rows)
        else:
            for source in self._sources:
                source.define_view(self._cursor, key_range)
            batches = self._run_query(self._stage.sql, self._output_columns)
        if sum(rows.size_bytes for rows in (slices or broadcast_slices).values()) <= self._budget.max_range_bytes:
            return batches
        value_files = {
            output_index + (self._routing_key is not None): rows.value_files[name]
            for item, rows in slices.items()
            for output_index, name in item.opaque_columns
            if rows.value_files
        }
        return load_values(self._run_oversized_range(batches), value_files, self._batch_row_count)

    def _select_rows(self, selection: RowSelection, rows: SourceRelation | ExchangeSlice) -> Iterator[pa.RecordBatch]:
        return select_rows(
            self._cursor,
            selection,
            self._stage.inputs[0].relation,
            rows.read_batches(),
            rows.columns,
            self._output_columns,
            self._routing_key,
            self._budget.prefetch_bytes // 2,
        )

    def _run_query(self, sql: str, columns: tuple[Column, ...]) -> Iterator[pa.RecordBatch]:
        query = self._cursor.get_transport(columns).build_encode_query(sql, self._routing_key)
        return self._cursor.read_batches(query, self._batch_row_count)

    def _run_oversized_range(self, batches: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        """For a key range that exceeds the memory budget and cannot be cut. batches is its result, not yet started."""
        if self._stage.is_row_wise:  # It streams, so there is memory for a second thread.
            # A timeout can interrupt a Python function only on the main thread.
            yield from batches if self._plan.functions else self._read_ahead(batches)
        elif self._budget.can_hold_sort_partition(self._estimate_row_bytes(self._readers)):
            yield from batches
        elif not isinstance(self._stage.strategy, ExternalSort):
            with self._cursor.reduce_sort_memory():
                yield from batches
        else:
            rows = self._run_query(self._stage.strategy.unsorted_sql, (_SORT_KEY, *self._output_columns))
            for batch in sort_batches(rows, self._budget.sort_bytes, self._context.spill_directory):
                self._context.counters.progress_bytes += batch.nbytes
                yield batch.remove_column(0)

    def _create_value_files(self, item: ExchangeInput, key_range: KeyRange) -> dict[str, ValueFile]:
        """Keeps the opaque columns of a key range on local disk if DuckDB could not sort them."""
        reader = self._readers[item]
        is_oversized = not item.is_broadcast and reader.estimate_size(key_range) > self._budget.max_range_bytes
        if not is_oversized or self._budget.can_hold_sort_partition(reader.row_bytes):
            return {}
        return {name: ValueFile(self._context.spill_directory) for name in {name for _, name in item.opaque_columns}}

    def _read_ahead(self, batches: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        """Overlaps the query with the writing of its result. A hot key outlasts the other tasks, so cores are idle."""
        groups = group_batches(batches, 2 * self._budget.prefetch_bytes)
        thread = self._stack.enter_context(ThreadPoolExecutor(1))  # It ends before the inputs are closed.
        next_group = thread.submit(next, groups, None)
        while group := next_group.result():
            next_group = thread.submit(next, groups, None)
            while group:
                yield group.popleft()
        thread.shutdown()

    def _divide_task(self) -> list[KeyRange]:
        """A stage's SQL is valid on any key range, so a large task runs as several queries that fit in memory."""
        partitioned = [
            reader.blocks
            for item, reader in self._readers.items()
            if not item.is_broadcast and self._plan.exchanges[item.exchange_index].kind != "single"
        ]
        if len(self._sources) == 1 and not partitioned:
            broadcast_bytes = sum(reader.estimate_size(ALL_KEYS) for reader in self._readers.values())
            return self._sources[0].divide_scan(self._stage, self._task.key_range, broadcast_bytes)
        # A bucketed source has no index to cut by, and would be read again for each range.
        if not partitioned or self._sources:
            return [self._task.key_range]
        return divide_key_range(self._task.key_range, partitioned, self._budget.query_input_bytes)

    def _open_slice(self, item: ExchangeInput, key_range: KeyRange, cache_limit_bytes: int) -> ExchangeSlice:
        columns, value_files = (
            self._plan.exchanges[item.exchange_index].columns,
            self._create_value_files(item, key_range),
        )
        cache_limit_bytes = self._budget.max_range_bytes if item.narrow_query else cache_limit_bytes
        rows = ExchangeSlice(self._readers[item], columns, key_range, cache_limit_bytes, value_files)
        if item.narrow_query:
            cursor, directory = self._session.get_cursor("scan"), self._context.spill_directory
            rows.apply_narrow_query(item.narrow_query, cursor, item.relation, self._batch_row_count, directory)
        return rows

    def _compute_row_weight(self, item: ExchangeInput) -> float:
        """DuckDB builds a join's hash table from the input with fewer rows, however long its strings are."""
        widths = [*(source.row_bytes for source in self._sources), *(r.row_bytes for r in self._readers.values())]
        return self._readers[item].row_bytes / max(widths) if max(widths) > thresholds.NARROW_ROW_BYTES else 1

    def _finish_slices(self, slices: dict[ExchangeInput, ExchangeSlice]) -> None:
        for item, rows in slices.items():
            self.input_row_counts[item.relation] += rows.count_rows()
            rows.release_cache()

    def _estimate_row_bytes(self, exchange_inputs: Iterable[ExchangeInput]) -> float:
        row_bytes = sum(source.max_row_bytes for source in self._sources)
        return max(row_bytes + sum(self._readers[item].row_bytes for item in exchange_inputs), 1)
