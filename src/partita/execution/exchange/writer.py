"""Writes a task's rows as one exchange file, through sorted runs on local disk if they exceed the memory budget."""

import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa

from partita.execution.arrow.allocator import release_freed_memory
from partita.execution.arrow.batches import concatenate_batches
from partita.execution.arrow.row_sizes import compute_row_sizes
from partita.execution.context import TaskContext, TaskCounters
from partita.execution.exchange.format import compute_checksum, encode_block, encode_index
from partita.execution.exchange.histogram import HistogramBuilder
from partita.execution.exchange.hot_key_report import HotKeyCounter
from partita.execution.exchange.reader import ExchangeReader
from partita.execution.exchange.sorting import SortedRows, merge_files
from partita.execution.file_writer import DurableFileWriter
from partita.execution.spill import translate_spill_errors
from partita.execution.write_verifier import WriteVerifier
from partita.model import thresholds
from partita.model.memory import divide_memory
from partita.model.plan import ALL_KEYS, Compression, Exchange, KeyRange
from partita.model.task import ExchangeFile, KeyHistogram

_BLOCKS_PER_READER = 4
_READER_COUNTS = (16, 128)
"""The bounds on the assumed readers of a file. The scheduler merges files rather than let many more tasks read them."""
_MIN_SERVER_RESTART_SECONDS = 0.25
"""A file that was written and fsynced in less time cannot have been damaged by a restart of its servers."""
_SORT_BYTES_PER_ROW = 48
"""The keys, permutation and row sizes that sorting and cutting blocks hold beside a row."""


@dataclass(frozen=True, slots=True)
class WrittenExchange:
    """Both fields are None if there were no rows."""

    file: ExchangeFile | None = None
    histogram: KeyHistogram | None = None

    @property
    def row_count(self) -> int:
        return self.file.row_count if self.file else 0


def write_exchange(
    batches: Iterable[pa.RecordBatch], exchange: Exchange, context: TaskContext, hot_keys: HotKeyCounter | None = None
) -> WrittenExchange:
    """Sorts and stores batches whose first column is the routing key.

    The file's bytes depend only on the sequence of rows, not on the batch boundaries or the memory limit.
    """
    budget = divide_memory(context.memory_limit_bytes)
    with ExitStack() as stack:
        runs = _SortedRuns(context.spill_directory, stack)
        buffered: list[pa.RecordBatch] = []
        buffered_bytes = total_bytes = 0
        for batch in filter(len, batches):
            if batch.column(0).null_count:
                raise AssertionError("the plan's routing key is NULL")
            batch_bytes = int(compute_row_sizes(batch).sum())
            required_bytes = batch_bytes + batch.num_rows * _SORT_BYTES_PER_ROW
            if buffered and buffered_bytes + required_bytes > budget.sort_bytes:
                runs.write_run(SortedRows(buffered))
                release_freed_memory(context.memory_limit_bytes)
                buffered_bytes = 0
            buffered.append(batch)
            buffered_bytes += required_bytes
            total_bytes += batch_bytes
            context.counters.progress_bytes += batch_bytes
        if not buffered:
            return WrittenExchange()
        if not runs.files:
            return write_sorted_rows([SortedRows(buffered)], total_bytes, exchange, context, hot_keys)
        runs.write_run(SortedRows(buffered))
        sorted_rows = runs.merge_runs(batch.schema, budget.sort_bytes // 2, budget.prefetch_bytes)
        return write_sorted_rows(sorted_rows, total_bytes, exchange, context, hot_keys)


def write_sorted_rows(
    sorted_rows: Iterable[SortedRows],
    total_bytes: int,
    exchange: Exchange,
    context: TaskContext,
    hot_keys: HotKeyCounter | None = None,
) -> WrittenExchange:
    """Stores rows that arrive in routing key order. total_bytes, their decoded size, may be an estimate."""
    with ExitStack() as stack:
        histogram = HistogramBuilder(exchange.bucket_count, total_bytes, exchange.key_count)
        blocks = None
        for rows in sorted_rows:
            if blocks is None:
                path = context.allocate_file_path(".exchange")
                verifier, opened_at = WriteVerifier(context.job_directory / path), time.monotonic()
                output = stack.enter_context(DurableFileWriter(context.job_directory / path, verifier.observe_buffer))
                blocks = _BlockWriter(
                    output.write, _choose_block_size(total_bytes, exchange), exchange.compression, context.counters
                )
            blocks.add_rows(rows)
            histogram.add_rows(rows.keys, rows.row_sizes)
            if hot_keys is not None:
                hot_keys.add_rows(rows)
            del rows  # Released before the iterator sorts the next rows.
            release_freed_memory(context.memory_limit_bytes)
        if blocks is None:
            return WrittenExchange()
        file = blocks.finish(path)
        checksum = output.finish()
    if time.monotonic() - opened_at >= _MIN_SERVER_RESTART_SECONDS:
        verifier.verify_file(file.size_bytes, checksum)
    context.counters.shuffle_write_bytes += file.size_bytes
    return WrittenExchange(file, histogram.build_histogram())


def _choose_block_size(total_bytes: int, exchange: Exchange) -> int:
    """Balances the fixed cost of a block against the bytes that consumers read beyond their key ranges."""
    producer_count = exchange.estimated_bytes // max(total_bytes, 1)
    reader_count = min(max(producer_count, _READER_COUNTS[0]), _READER_COUNTS[1])
    return min(
        max(total_bytes // (_BLOCKS_PER_READER * reader_count), thresholds.MIN_EXCHANGE_BLOCK_BYTES),
        thresholds.MAX_EXCHANGE_BLOCK_BYTES,
    )


class _BlockWriter:
    """Cuts sorted rows into blocks. A row belongs to the block in which its first byte falls."""

    def __init__(
        self, write: Callable[[bytes], object], block_bytes: int, compression: Compression, counters: TaskCounters
    ) -> None:
        self._write = write
        self._block_bytes = block_bytes
        self._compression = compression
        self._counters = counters
        self._entries: list[tuple[int, ...]] = []
        self._open_block: list[pa.RecordBatch] = []
        self._open_block_number = 0
        self._decoded_bytes = 0
        self._stored_bytes = 0

    def add_rows(self, rows: SortedRows) -> None:
        sizes = rows.row_sizes
        ends = np.cumsum(sizes) + self._decoded_bytes
        self._decoded_bytes = int(ends[-1])
        block_numbers = (ends - sizes) // self._block_bytes
        starts = [0, *(np.flatnonzero(block_numbers[1:] != block_numbers[:-1]) + 1).tolist()]
        for start, end in zip(starts, [*starts[1:], len(sizes)], strict=True):
            if block_numbers[start] != self._open_block_number:
                self._flush_block()
                self._open_block_number = block_numbers[start]
            self._counters.progress_bytes += int(ends[end - 1] - ends[start] + sizes[start])
            self._open_block.append(rows.gather_rows(start, end))

    def finish(self, path: str) -> ExchangeFile:
        self._flush_block()
        index = encode_index(self._entries)
        self._write(index)
        return ExchangeFile(
            path=path,
            size_bytes=self._stored_bytes + len(index),
            checksum=compute_checksum(index),
            row_count=sum(entry[2] for entry in self._entries),
            key_range=KeyRange(int(self._entries[0][0]), int(self._entries[-1][1]) + 1),
        )

    def _flush_block(self) -> None:
        pieces, self._open_block = self._open_block, []
        stored, entry = encode_block(concatenate_batches(pieces), self._compression, self._stored_bytes)
        self._write(stored)
        self._entries.append(entry)
        padding = bytes(-stored.size % 8)  # Keeps the buffers of an uncompressed block aligned.
        if padding:
            self._write(padding)
        self._stored_bytes += stored.size + len(padding)


class _SortedRuns:
    """Exchange files in the local spill directory, which the stack deletes."""

    def __init__(self, spill_directory: Path, stack: ExitStack) -> None:
        self._spill_directory = spill_directory
        self._stack = stack
        self.files: list[ExchangeFile] = []

    def write_run(self, rows: SortedRows) -> None:
        path = self._spill_directory / f"{len(self.files)}.run"
        self._stack.callback(path.unlink, missing_ok=True)
        with translate_spill_errors(self._spill_directory), path.open("wb") as file:
            blocks = _BlockWriter(file.write, thresholds.MAX_EXCHANGE_BLOCK_BYTES, "none", TaskCounters())
            blocks.add_rows(rows)
            self.files.append(blocks.finish(path.name))

    def merge_runs(self, schema: pa.Schema, sort_bytes: int, prefetch_bytes: int) -> Iterator[SortedRows]:
        reader = ExchangeReader(self._spill_directory, self.files, ALL_KEYS, schema, prefetch_bytes, TaskCounters())
        with translate_spill_errors(self._spill_directory), reader:
            yield from merge_files(reader, sort_bytes)
