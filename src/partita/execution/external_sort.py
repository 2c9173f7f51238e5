"""A stable merge sort whose memory is bounded in bytes. DuckDB's holds a fixed number of rows of any width."""

import bisect
from collections.abc import Iterable, Iterator, Sequence
from operator import methodcaller
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

from partita.execution.arrow.batches import concatenate_batches, group_batches, measure_batch
from partita.execution.arrow.row_sizes import compute_row_sizes, cut_by_size
from partita.execution.arrow.string_views import copy_views, gather_rows
from partita.execution.spill import SpillFile
from partita.model import thresholds

_get_value = methodcaller("as_py")


def sort_batches(batches: Iterable[pa.RecordBatch], run_bytes: int, spill_directory: Path) -> Iterator[pa.RecordBatch]:
    """Orders rows by the bytes of their first column, which has no NULLs. It holds about twice run_bytes in memory."""
    block_bytes = run_bytes // thresholds.MAX_MERGED_RUN_COUNT // 2
    runs: list[SpillFile] = []
    for group in group_batches(filter(len, batches), run_bytes):
        is_only_run = not runs and sum(map(measure_batch, group)) < run_bytes
        blocks = _sort_rows(concatenate_batches(group), block_bytes)
        if is_only_run:
            yield from blocks
            return
        runs.append(SpillFile(map(copy_views, blocks), spill_directory))
    while len(runs) > thresholds.MAX_MERGED_RUN_COUNT:
        groups = [
            runs[start : start + thresholds.MAX_MERGED_RUN_COUNT]
            for start in range(0, len(runs), thresholds.MAX_MERGED_RUN_COUNT)
        ]
        runs = [SpillFile(_merge_runs(group, block_bytes), spill_directory) for group in groups]
    yield from _merge_runs(runs, block_bytes)


def _sort_rows(rows: pa.RecordBatch, block_bytes: int) -> Iterator[pa.RecordBatch]:
    order = pc.array_sort_indices(rows.column(0).dictionary_encode()).to_numpy().view("i8")
    for indexes in cut_by_size(compute_row_sizes(rows)[order], block_bytes):
        yield gather_rows(rows, order[indexes])


def _merge_runs(runs: Sequence[SpillFile], block_bytes: int) -> Iterator[pa.RecordBatch]:
    readers = [run.read_batches() for run in runs]
    blocks = {reader: next(reader) for reader in readers}
    while blocks:
        # No unread row precedes the last row of this run's block. Equal keys of later runs follow it.
        limiting_reader = min(blocks, key=lambda reader: blocks[reader].column(0)[-1].as_py())
        last_key = blocks[limiting_reader].column(0)[-1].as_py()
        find_end = bisect.bisect_right
        pieces = []
        for reader, block in list(blocks.items()):
            row_count = find_end(block.column(0), last_key, key=_get_value)
            pieces.append(block.slice(0, row_count))
            if remainder := block.slice(row_count) or next(reader, None):
                blocks[reader] = remainder
            else:
                del blocks[reader]
            if reader is limiting_reader:
                find_end = bisect.bisect_left
        yield from _sort_rows(concatenate_batches(pieces), block_bytes)
