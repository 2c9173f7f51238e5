"""Runs a stage over the inputs of one task, and streams the result.

The plan chooses the strategy. This module only fits it into memory, from the exact sizes of the task's inputs.
"""

import itertools
import time
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pyarrow as pa

from partita.execution.arrow.allocator import release_freed_memory
from partita.execution.arrow.batches import group_batches, limit_buffer_sizes
from partita.execution.arrow.fingerprint import (
    Digests,
    attach_digests,
    checksum_digests,
    digest_rows,
    get_digests,
    remove_digests,
)
from partita.execution.arrow.string_views import cast_text
from partita.execution.divided_sql import run_divided_step
from partita.execution.exchange.format import ROUTING_KEY_FIELD, get_routing_keys
from partita.execution.exchange.reader import ExchangeReader
from partita.execution.exchange.sorting import divide_key_range
from partita.execution.exchange_input import ExchangeSlice, define_constant_macros, open_input
from partita.execution.external_sort import sort_batches
from partita.execution.ledger import check_equal, checksum_batches
from partita.execution.narrow_query import IndexedRelation, NarrowResult
from partita.execution.pipeline import Pipeline
from partita.execution.query_ranges import QueryRanges
from partita.execution.scan.source_input import SourceRelation
from partita.execution.spill import ValueFile, load_values
from partita.execution.value_check import check_sample, hash_batches, hash_query
from partita.ir.quoting import quote_identifier
from partita.model import thresholds
from partita.model.ledger import RowSetChecksum
from partita.model.memory import FALLBACK_FAILURE_COUNT
from partita.model.plan import (
    ALL_KEYS,
    PART_VARIABLES,
    Column,
    ColumnBypass,
    DividedSql,
    ExchangeInput,
    ExchangeOutput,
    ExternalSort,
    FetchInput,
    KeyRange,
)
from partita.model.recursion import ITERATION_SEQUENCE
from partita.model.task import Remainder

_SORT_KEY = Column("__partita_sort_key", "BLOB")
_ROW_NUMBER = "system.main.nextval('result_rows')"  # Above a join or a union, a window would buffer all rows.
_RETRY_BATCH_DIVISOR = 16
_MAX_EXCHANGE_UNIT_COUNT = 64
_Slices = dict[ExchangeInput, ExchangeSlice]


class StageQuery:
    """Opens a task's inputs, which the stack closes."""

    def __init__(self, pipeline: Pipeline) -> None:
        task, plan, context = pipeline.task, pipeline.plan, pipeline.context
        self._pipeline = pipeline
        self._ledger = pipeline.ledger
        self._task = task
        self._plan = plan
        self._stage = pipeline.stage
        self._is_bypass = isinstance(self._stage.strategy, ColumnBypass)
        # Only a memory failure reveals that the sorted rows are far wider than the inputs.
        self._has_failed_sort = isinstance(self._stage.strategy, ExternalSort) and context.memory_failure_count > 0
        self._cursor = pipeline.session.get_cursor("stage")
        for name, value in zip(PART_VARIABLES, task.row_part, strict=True) if self._stage.has_part_filter else ():
            self._cursor.connection.execute(f"SET VARIABLE {name} = {value}")
        self._context = context
        self._budget = context.budget
        self._readers: dict[ExchangeInput, ExchangeReader] = {}
        self._sources: list[SourceRelation] = []
        self._has_skipped_blocks = False
        self.seconds = 0.0
        """The time spent in read_batches."""
        self.remainder: Remainder | None = None
        """Set by read_batches if it has ended after a prefix of the task's keys."""
        self._group_indexes = itertools.count()
        self._output_columns, self._routing_key = plan.get_output_columns(self._stage.output), None
        if (index := self._stage.output_exchange_index) is not None:
            self._routing_key = f"CAST({plan.exchanges[index].routing_key} AS UINTEGER) AS {ROUTING_KEY_FIELD.name}"
        self._names = [ROUTING_KEY_FIELD.name] * (index is not None) + [column.name for column in self._output_columns]
        for item in self._stage.inputs:
            if isinstance(item, ExchangeInput):
                self._readers[item] = open_input(item, pipeline)
                define_constant_macros(item, self._readers[item], self._cursor)
            else:
                positions = open_input(item, pipeline) if isinstance(item, FetchInput) else None
                splits = tuple(task.file_splits[item.relation])
                self._sources.append(SourceRelation(item, splits, pipeline, positions))
        self._skip_unmatched_blocks()
        self._estimate_progress()
        self._batch_row_count = self._compute_batch_row_count(item for item in self._readers if item.can_widen_output)
        self._cursor.set_vector_filling(self._budget.can_hold_vector(self._estimate_row_bytes(self._readers)))

    def omit_positions(self, positions: np.ndarray) -> None:
        """For a stage whose only input is a fetch."""
        self._sources[0].written_positions = positions

    def read_batches(self) -> Iterator[pa.RecordBatch]:
        """Yields the result in transport encoding, after the routing key if the stage writes an exchange."""
        resumed_at = time.monotonic()
        repeated_bytes = 0 if self._is_bypass else self._count_repeated_bytes()  # A bypass has short queries anyway.
        key_ranges = QueryRanges(
            self._divide_task(),
            self._list_units(),
            repeated_bytes,
            self._context.is_prefix_requested,
            self._task.prefix_share,
        )
        cache_limit_bytes = self._budget.prefetch_bytes if key_ranges.is_divided or self._is_bypass else 0
        broadcast_slices = {
            item: self._open_slice(item, ALL_KEYS, cache_limit_bytes) for item in self._readers if item.is_broadcast
        }
        schema = None  # The first key range decides whether text is in string views.
        for key_range in key_ranges:
            for source in self._sources:
                source.select_range(key_range)
            slices = {item: self._open_slice(item, key_range, 0) for item in self._readers if not item.is_broadcast}
            batches = self._run_range(slices, broadcast_slices)
            for batch in limit_buffer_sizes(batches, self._budget.batch_bytes):
                self.seconds += time.monotonic() - resumed_at
                schema = schema or batch.schema
                yield batch if batch.schema == schema else cast_text(batch, schema)
                resumed_at = time.monotonic()
            self._finish_slices(slices)
            for source in self._sources:
                source.finish_query(self._cursor, source.is_streamed or self._is_bypass)
            release_freed_memory(self._context.memory_limit_bytes)
        self._finish_slices(broadcast_slices)
        self.remainder = key_ranges.remainder
        self.seconds += time.monotonic() - resumed_at

    def count_input_rows(self) -> dict[str, int]:
        """Returns TaskResult.input_row_counts."""
        omitted = {source.name: source.omitted_row_count for source in self._sources}
        return {name: checksum.row_count + omitted.get(name, 0) for name, checksum in self._ledger.inputs.items()}

    def _skip_unmatched_blocks(self) -> None:
        """An iteration with few changes then reads few blocks of its large inputs."""
        key_range = self._task.key_range
        required = (reader for item, reader in self._readers.items() if item.is_required)
        if (smallest := min(required, key=lambda reader: reader.estimate_row_count(key_range), default=None)) is None:
            return
        others = {i: reader for i, reader in self._readers.items() if reader is not smallest and not i.is_broadcast}
        if smallest.estimate_row_count(key_range) > sum(len(reader.blocks) for reader in others.values()):
            return
        parts = [np.empty(0, np.uint32), *map(get_routing_keys, smallest.read_batches(key_range))]
        routing_keys = np.sort(np.concatenate(parts))
        for item, reader in others.items():
            checksum = reader.skip_blocks(routing_keys)
            self._ledger.inputs[item.relation] += checksum
            self._ledger.prefiltered_row_counts[item.relation] += checksum.row_count
            self._has_skipped_blocks |= checksum.row_count > 0

    def _estimate_progress(self) -> None:
        input_bytes = sum(int(reader.blocks["decoded_bytes"].sum()) for reader in self._readers.values())
        input_bytes += sum(int(source.row_bytes * source.split_row_count) for source in self._sources)
        input_bytes = input_bytes or sum(  # A text file has no known row count.
            split.file.size_bytes for splits in self._task.file_splits.values() for split in splits
        )
        for reader in itertools.islice(self._readers.values(), 1):
            self._context.counters.expected_row_count = reader.estimate_row_count(self._task.key_range)
        # Rows are counted again when they are written to an exchange.
        self._context.counters.expected_progress_bytes = input_bytes * (1 if self._routing_key is None else 2)

    def _run_range(self, slices: _Slices, broadcast_slices: _Slices) -> Iterator[pa.RecordBatch]:
        all_slices = slices | broadcast_slices
        for item, rows in all_slices.items():
            rows.define_view(
                self._cursor, item.relation, self._compute_row_weight(item), self._pipeline.checks_sequence
            )
        if isinstance(self._stage.strategy, ColumnBypass):
            first_input = self._stage.inputs[0]
            first_rows = all_slices[first_input] if isinstance(first_input, ExchangeInput) else self._sources[0]
            batches = self._bypass_columns(self._stage.strategy, first_rows)
        else:
            for source in self._sources:
                source.define_view(self._cursor)
            batches = self._run_query(self._stage.sql)
        range_bytes = sum(rows.size_bytes for rows in (slices or broadcast_slices).values())
        # No index tells a bucket's key sizes, the width of computed values, or the memory of a join.
        if self._stage.fallback_sql and self._context.memory_failure_count >= FALLBACK_FAILURE_COUNT:
            batches = self._run_divided_sql(self._stage.fallback_sql)
        elif self._stage.divided_sql and self._context.memory_failure_count:
            batches = self._run_divided_sql(self._stage.divided_sql)
        elif range_bytes > self._budget.max_range_bytes or self._has_failed_sort:
            batches = self._run_oversized_range(batches)
        value_files = {
            output_index + (self._routing_key is not None): rows.value_files[name]
            for item, rows in slices.items()
            for output_index, name in item.opaque_columns
            if rows.value_files
        }
        if not value_files:
            return batches
        references = checksum_batches(
            map(remove_digests, batches), lambda checksum: self._ledger.add_result(RowSetChecksum() - checksum)
        )
        return map(self._add_result, load_values(references, value_files, self._batch_row_count))

    def _bypass_columns(self, bypass: ColumnBypass, rows: SourceRelation | ExchangeSlice) -> Iterator[pa.RecordBatch]:
        """One query, which costs about 2 ms, runs for each group of batches."""
        relation, columns = self._stage.inputs[0].relation, self._output_columns
        names = {columns[index].name: name for index, name in bypass.passthrough_columns.items()}
        carried = set(rows.column_indexes.items() if isinstance(rows, SourceRelation) else ())
        passed = {(name, self._names.index(output_name)) for output_name, name in names.items()}
        # A Python function may be slow, have side effects or return another value each time.
        is_repeatable = not self._stage.function_names
        (report, measure), checksum = rows.get_scan_check(), RowSetChecksum()
        # DuckDB binds all columns of a view for each query. The first one keeps the row count.
        read_columns = (
            rows.columns[0],
            *(column for column in rows.columns[1:] if quote_identifier(column.name)[1:-1] in bypass.query.sql),
        )
        for group in group_batches(rows.read_batches(), self._budget.prefetch_bytes // 2):
            checksum += measure(table := pa.Table.from_batches(group))
            parts = [(table.select([column.name for column in read_columns]), _convert_digests(table, carried, passed))]
            indexed = IndexedRelation(
                relation, read_columns, parts[0][0].schema, len(table), parts.copy, names, self._names
            )
            result = NarrowResult(bypass.query, indexed, self._cursor, self._pipeline, self._routing_key)
            self._ledger.add_result(result.checksum)
            if isinstance(rows, SourceRelation):  # The sink checks the digests of the other rows.
                rows.check_dropped_rows(group, result.list_dropped_rows(len(table)))
            # The group is emptied, so that the consumer's memory replaces that of its batches.
            batches: Iterable[pa.RecordBatch] = result.join_rows(map(deque.popleft, [group] * len(group)))
            if is_repeatable and self._pipeline.is_sampled(next(self._group_indexes)):
                schema = pa.schema(table.field(column.name) for column in rows.columns)
                self._cursor.define_stream_view(relation, rows.columns, group.copy, len(table), schema)
                expected = hash_query(self._cursor, self._stage.sql, columns)
                actual = hash_batches(self._cursor, batches := list(batches), columns)
                check_sample("passing columns around DuckDB gave", actual, expected)
                self._cursor.release_stream(relation)
            del table, parts, indexed
            yield from batches
        report(checksum)

    def _run_query(self, sql: str, *leading_columns: Column) -> Iterator[pa.RecordBatch]:
        names = [*(column.name for column in leading_columns), *self._names]
        for batch in self._read_rows(
            sql, (*leading_columns, *self._output_columns), self._batch_row_count, self._routing_key
        ):
            yield self._add_result(batch.rename_columns(names))

    def _read_rows(
        self, sql: str, columns: tuple[Column, ...], batch_row_count: int, routing_key: str | None = None
    ) -> Iterator[pa.RecordBatch]:
        self._cursor.connection.execute("CREATE OR REPLACE TEMP SEQUENCE result_rows")
        if ITERATION_SEQUENCE in sql:
            self._cursor.connection.execute(f"CREATE OR REPLACE TEMP SEQUENCE {ITERATION_SEQUENCE}")
        leading_projection, start = ", ".join(filter(None, [_ROW_NUMBER, routing_key])), 1
        query = self._cursor.get_transport(columns).build_encode_query(sql, leading_projection)
        for batch in self._cursor.read_batches(query, batch_row_count):
            is_misnumbered = batch.column(0).to_numpy() != np.arange(start, start := start + len(batch))
            check_equal("the rows that left DuckDB out of sequence are", np.count_nonzero(is_misnumbered), 0)
            yield batch.remove_column(0)
            release_freed_memory(self._context.memory_limit_bytes, is_streaming=True)
        self._ledger.add_profile(self._cursor)

    def _add_result(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        self._ledger.add_result(checksum_digests(digests := digest_rows(batch.select(self._names))))
        has_digests = isinstance(self._stage.output, ExchangeOutput) and not self._is_bypass
        return attach_digests(batch, digests) if has_digests else batch

    def _run_oversized_range(self, batches: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        """For a key range that exceeds the memory budget and cannot be cut. batches is its result, not yet started."""
        if self._stage.is_row_wise:  # It streams, so there is memory for a second thread.
            # A timeout can interrupt a Python function only on the main thread.
            yield from batches if self._stage.function_names else self._read_ahead(batches)
        elif not self._has_failed_sort and self._budget.can_hold_sort_partition(
            self._estimate_row_bytes(self._readers)
        ):
            yield from batches
        elif (divided := self._stage.divided_sql) and (
            not divided.is_last_resort or self._count_repeated_bytes() > self._budget.duckdb_bytes // 2
        ):
            yield from self._run_divided_sql(divided)
        else:
            strategy = self._stage.strategy
            yield from self._sort_wide_rows(
                batches, strategy.unsorted_sql if isinstance(strategy, ExternalSort) else None
            )

    def _run_divided_sql(self, divided: DividedSql) -> Iterator[pa.RecordBatch]:
        read_rows = partial(self._read_rows, batch_row_count=self._compute_batch_row_count(self._readers))
        self._cursor.set_vector_filling(False)  # The loaded values may be far wider than the inputs.
        for step in divided.steps:
            run_divided_step(step, self._cursor, self._pipeline, read_rows)
        yield from self._sort_wide_rows(self._run_query(divided.sql), divided.unsorted_sql)
        for step in divided.steps:
            self._cursor.release_stream(step.result.name)

    def _sort_wide_rows(self, batches: Iterator[pa.RecordBatch], unsorted_sql: str | None) -> Iterator[pa.RecordBatch]:
        """With unsorted_sql, the executor sorts its rows, and batches is never started."""
        if unsorted_sql is None:
            with self._cursor.reduce_sort_memory():
                yield from batches
        else:
            for batch in sort_batches(self._run_query(unsorted_sql, _SORT_KEY), self._context):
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
        thread = self._pipeline.stack.enter_context(ThreadPoolExecutor(1))  # It ends before the inputs are closed.
        next_group = thread.submit(next, groups, None)
        while group := next_group.result():
            next_group = thread.submit(next, groups, None)
            while group:
                yield group.popleft()
        thread.shutdown()

    def _divide_task(self) -> list[KeyRange]:
        """A stage's SQL is valid on any key range, so a large task runs as several queries that fit in memory."""
        partitioned = [reader.blocks for reader in self._list_partitioned_readers()]
        if len(self._sources) == 1 and not partitioned:
            return self._sources[0].divide_scan(self._stage, self._task.key_range, self._count_repeated_bytes())
        # A bucketed source has no index to cut by, and would be read again for each range.
        if not partitioned or self._sources:
            return [self._task.key_range]
        return divide_key_range(self._task.key_range, partitioned, self._budget.query_input_bytes)

    def _list_units(self) -> list[tuple[int, float]]:
        """Returns the units of QueryRanges, or none if the task cannot commit a prefix."""
        task, stage, readers = self._task, self._stage, self._list_partitioned_readers()
        is_cheap = stage.function_names or (self._sources and (stage.is_row_wise or self._is_bypass))
        if self._has_skipped_blocks:  # The ledger has counted those of the whole key range.
            return []
        if task.prefix_policy == "never" or (task.prefix_policy == "if_cheap" and not is_cheap):
            return []
        if len(readers) < sum(not item.is_broadcast for item in self._readers):  # The stage must run as one task.
            return []
        if self._sources:
            return self._sources[0].list_units() if len(self._sources) == 1 and not readers else []
        if not readers:
            return []
        file_count = sum(len(task.exchange_files[item.relation]) for item in self._readers if not item.is_broadcast)
        total_bytes = sum(reader.estimate_size(task.key_range) for reader in readers)
        unit_bytes = max(total_bytes // _MAX_EXCHANGE_UNIT_COUNT, file_count * thresholds.MIN_SPLIT_FILE_BYTES)
        units = divide_key_range(task.key_range, [reader.blocks for reader in readers], unit_bytes)
        return [(unit.start, sum(reader.estimate_size(unit) for reader in readers)) for unit in units]

    def _list_partitioned_readers(self) -> list[ExchangeReader]:
        return [
            reader
            for item, reader in self._readers.items()
            if not item.is_broadcast and self._plan.exchanges[item.exchange_index].kind != "single"
        ]

    def _count_repeated_bytes(self) -> int:
        """Of the exchanges that every query reads whole."""
        partitioned = self._list_partitioned_readers()
        return sum(reader.estimate_size(ALL_KEYS) for reader in self._readers.values() if reader not in partitioned)

    def _open_slice(self, item: ExchangeInput, key_range: KeyRange, cache_limit_bytes: int) -> ExchangeSlice:
        columns, value_files = (
            self._plan.exchanges[item.exchange_index].columns,
            self._create_value_files(item, key_range),
        )
        cache_limit_bytes = self._budget.max_range_bytes if item.narrow_query else cache_limit_bytes
        rows = ExchangeSlice(self._readers[item], columns, key_range, cache_limit_bytes, value_files)
        if item.narrow_query:
            rows.apply_narrow_query(item.narrow_query, item.relation, self._pipeline, self._batch_row_count)
        return rows

    def _compute_row_weight(self, item: ExchangeInput) -> float:
        """DuckDB builds a join's hash table from the input with fewer rows, however long its strings are."""
        widths = [*(source.row_bytes for source in self._sources), *(r.row_bytes for r in self._readers.values())]
        return self._readers[item].row_bytes / max(widths) if max(widths) > thresholds.NARROW_ROW_BYTES else 1

    def _finish_slices(self, slices: dict[ExchangeInput, ExchangeSlice]) -> None:
        for item, rows in slices.items():
            self._ledger.inputs[item.relation] += rows.finish()
            is_exhausted = rows.is_view_exhausted and not self._context.has_repeated_map_keys  # That copies the view.
            self._ledger.are_exhausted[item.relation] = (
                self._ledger.are_exhausted.get(item.relation, True) and is_exhausted
            )

    def _compute_batch_row_count(self, exchange_inputs: Iterable[ExchangeInput]) -> int:
        """The result may be far wider than the inputs, which only running out of memory reveals."""
        max_row_count = thresholds.MAX_BATCH_ROW_COUNT / _RETRY_BATCH_DIVISOR**self._context.memory_failure_count
        return max(int(min(self._budget.batch_bytes / self._estimate_row_bytes(exchange_inputs), max_row_count)), 1)

    def _estimate_row_bytes(self, exchange_inputs: Iterable[ExchangeInput]) -> float:
        row_bytes = sum(source.max_row_bytes for source in self._sources)
        return max(row_bytes + sum(self._readers[item].row_bytes for item in exchange_inputs), 1)


def _convert_digests(rows: pa.Table, carried: set[tuple[str, int]], passed: set[tuple[str, int]]) -> Digests:
    """Returns the digests of the passed columns. Each set has pairs of a name in rows and an index to hash it with."""
    digests = get_digests(rows, dict(carried)) - digest_rows(rows, dict(carried - passed))
    return sum((digest_rows(rows.select([name]), {name: index}) for name, index in passed - carried), digests)
