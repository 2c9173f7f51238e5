"""Writes a task's rows as one exchange file, through sorted runs on local disk if they exceed the memory budget."""

from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow as pa

from partita.execution.arrow.allocator import release_freed_memory
from partita.execution.arrow.fingerprint import checksum_exchange_rows
from partita.execution.arrow.row_sizes import compute_row_sizes
from partita.execution.arrow.string_views import copy_views
from partita.execution.context import TaskContext, TaskCounters
from partita.execution.exchange.format import compute_checksum, encode_block, encode_index
from partita.execution.exchange.histogram import HistogramBuilder
from partita.execution.exchange.hot_key_report import HotKeyCounter
from partita.execution.exchange.local_files import LocalFileWriter
from partita.execution.external_sort import SortedRows, sort_rows
from partita.execution.file_writer import DurableFileWriter
from partita.model import thresholds
from partita.model.plan import Exchange, KeyRange
from partita.model.task import ExchangeFile, TaskResult

_BLOCKS_PER_GATHER = 16
"""Fewer if the blocks exceed thresholds.MAX_EXCHANGE_BLOCK_BYTES."""
_BLOCKS_PER_READER = 4
_READER_COUNTS = (16, 128)
"""The bounds on the assumed readers of a file. The scheduler merges files rather than let many more tasks read them."""
_MIN_SERVER_RESTART_SECONDS = 0.25
"""A file that was written and fsynced in less time cannot have been damaged by a restart of its servers."""


def write_exchange(
    batches: Iterable[pa.RecordBatch], exchange: Exchange, context: TaskContext, hot_keys: HotKeyCounter | None = None
) -> TaskResult:
    """Sorts and stores batches whose first column is the routing key.

    The file's bytes depend only on the sequence of rows, not on the batch boundaries or the memory limit.
    """
    batch_sizes = []

    def count_bytes(batch: pa.RecordBatch) -> int:
        if batch.column(0).null_count:
            raise AssertionError("the plan's routing key is NULL")
        batch_sizes.append(int(compute_row_sizes(batch).sum()))
        context.counters.progress_bytes += batch_sizes[-1]
        return batch_sizes[-1]

    sorted_rows = sort_rows(batches, context, count_bytes)
    return write_sorted_rows(sorted_rows, sum(batch_sizes), exchange, context, hot_keys)


def write_sorted_rows(
    sorted_rows: Iterator[SortedRows],
    total_bytes: int,
    exchange: Exchange,
    context: TaskContext,
    hot_keys: HotKeyCounter | None = None,
) -> TaskResult:
    """Stores rows that arrive in routing key order. total_bytes, their decoded size, may be an estimate."""
    if (rows := next(sorted_rows, None)) is None:
        return TaskResult()
    histogram = HistogramBuilder(exchange.bucket_count, total_bytes, exchange.key_count)
    output: LocalFileWriter | DurableFileWriter
    if context.local_directory:
        path, output = str(context.get_local_path(0)), LocalFileWriter(context.get_local_path(0))
    else:
        path = context.allocate_file_path(".exchange")
        output = DurableFileWriter(context.job_directory / path, context.umask, context.buffer_permits, is_output=False)
    with output:
        blocks = _BlockWriter(output, _choose_block_size(total_bytes, exchange), exchange, context.counters)
        while rows is not None:
            blocks.add_rows(rows)
            histogram.add_rows(rows.routing_keys, rows.row_sizes)
            if hot_keys is not None:
                hot_keys.add_rows(rows)
            del rows  # Released before the iterator sorts the next rows.
            release_freed_memory(context.memory_limit_bytes)
            rows = next(sorted_rows, None)
        file = blocks.finish(path)
        if isinstance(output, DurableFileWriter):
            with context.report_syncing():
                output.finish(_MIN_SERVER_RESTART_SECONDS)
    context.counters.shuffle_write_bytes += file.size_bytes
    return TaskResult(exchange_file=file, histogram=histogram.build_histogram())


def write_index(output: LocalFileWriter | DurableFileWriter, entries: list[tuple[int, ...]], path: str) -> ExchangeFile:
    """Ends a file whose blocks have been written, and returns its description."""
    output.write(index := encode_index(entries))
    key_range = KeyRange(int(entries[0][0]), int(entries[-1][1]) + 1)
    return ExchangeFile(path, output.size_bytes, compute_checksum(index), sum(entry[2] for entry in entries), key_range)


def _choose_block_size(total_bytes: int, exchange: Exchange) -> int:
    """Balances the fixed cost of a block against the bytes that consumers read beyond their key ranges."""
    producer_count = exchange.estimated_bytes // max(total_bytes, 1)
    reader_count = min(max(producer_count, _READER_COUNTS[0]), _READER_COUNTS[1])
    block_bytes = max(total_bytes // (_BLOCKS_PER_READER * reader_count), thresholds.MIN_EXCHANGE_BLOCK_BYTES)
    min_bytes = len(exchange.columns) * thresholds.MIN_EXCHANGE_ARRAY_BYTES
    return max(min(block_bytes, thresholds.MAX_EXCHANGE_BLOCK_BYTES), min_bytes)


class _BlockWriter:
    """Cuts sorted rows into blocks. A row belongs to the block in which its first byte falls."""

    def __init__(
        self,
        file: LocalFileWriter | DurableFileWriter,
        block_bytes: int,
        exchange: Exchange,
        counters: TaskCounters,
    ) -> None:
        self._file = file
        self._block_bytes = block_bytes
        self._gathered_block_count = min(
            max(_BLOCKS_PER_GATHER * thresholds.MAX_EXCHANGE_BLOCK_BYTES // block_bytes, 1), _BLOCKS_PER_GATHER
        )
        self._exchange = exchange
        self._counters = counters
        self._entries: list[tuple[int, ...]] = []
        self._open_block: list[pa.RecordBatch] = []
        self._open_block_number = 0
        self._decoded_bytes = 0

    def add_rows(self, rows: SortedRows) -> None:
        sizes = rows.row_sizes
        ends = np.cumsum(sizes) + self._decoded_bytes
        self._decoded_bytes = int(ends[-1])
        block_numbers = (ends - sizes) // self._block_bytes
        starts = [0, *(np.flatnonzero(block_numbers[1:] != block_numbers[:-1]) + 1).tolist()]
        span_end = 0
        for start, end in zip(starts, [*starts[1:], len(sizes)], strict=True):
            if start == span_end:
                end_number = block_numbers[start] + self._gathered_block_count
                span_start, span_end = start, int(block_numbers.searchsorted(end_number))
                span = copy_views(rows.gather_rows(start, span_end))
            if block_numbers[start] != self._open_block_number:
                self._flush_block()
                self._open_block_number = block_numbers[start]
            self._counters.progress_bytes += int(ends[end - 1] - ends[start] + sizes[start])
            self._open_block.append(span[start - span_start : end - span_start])

    def finish(self, path: str) -> ExchangeFile:
        self._flush_block()
        return write_index(self._file, self._entries, path)

    def _flush_block(self) -> None:
        pieces, self._open_block = self._open_block, []
        batch = pa.concat_batches(pieces)
        fingerprint = checksum_exchange_rows(batch).fingerprint if self._exchange.has_block_fingerprints else 0
        stored, entry = encode_block(batch, self._exchange.compression, self._file.size_bytes, fingerprint)
        self._file.write(stored)
        self._entries.append(entry)
        self._file.write(bytes(-stored.size % 8))  # Keeps the buffers of an uncompressed block aligned.
