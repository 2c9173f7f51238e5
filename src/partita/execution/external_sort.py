"""A stable merge sort whose memory is bounded in bytes. DuckDB's holds a fixed number of rows of any width."""

import bisect
from collections.abc import Callable, Iterable, Iterator, Sequence
from operator import methodcaller

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from partita.execution.arrow.allocator import release_freed_memory
from partita.execution.arrow.batches import concatenate_batches, measure_batch
from partita.execution.arrow.row_sizes import compute_row_sizes, cut_by_size
from partita.execution.arrow.string_views import MAX_VIEW_BUFFER_BYTES, VIEW_TYPES, copy_views, gather_rows
from partita.execution.context import TaskContext
from partita.execution.spill import SpillFile
from partita.model import thresholds

_SORT_BYTES_PER_ROW = 48
"""The keys, permutation and row sizes that sorting and cutting blocks hold beside a row."""
_get_value = methodcaller("as_py")


class SortedRows:
    """Rows and the permutation that sorts them. The values are gathered later, a cache-sized block at a time."""

    def __init__(self, batches: list[pa.RecordBatch]) -> None:
        """Empties batches. Their first column has no NULLs, and holds routing keys or bytes."""
        self._view_names = _list_wide_strings(pa.Table.from_batches(batches).remove_column(0))
        self._rows = concatenate_batches(batches, self._view_names)
        if pa.types.is_uint32((keys := self._rows.column(0)).type):
            self._order, self.routing_keys = _sort_keys(keys.to_numpy())
        else:
            self._order = pc.array_sort_indices(keys.dictionary_encode()).to_numpy().astype(np.uint32)
        self.row_sizes = compute_row_sizes(self._rows)[self._order]
        """In sorted order, like routing_keys."""

    def __len__(self) -> int:
        return len(self._order)

    def gather_rows(self, start: int, end: int) -> pa.RecordBatch:
        batch = gather_rows(self._rows, self._order[start:end])
        return copy_views(batch) if self._view_names else batch


def sort_batches(batches: Iterable[pa.RecordBatch], context: TaskContext) -> Iterator[pa.RecordBatch]:
    yield from _gather_blocks(sort_rows(batches, context), context)


def sort_rows(
    batches: Iterable[pa.RecordBatch], context: TaskContext, measure: Callable[[pa.RecordBatch], int] = measure_batch
) -> Iterator[SortedRows]:
    """Consumes and measures all batches before it returns. It holds about twice the budget's sort_bytes in memory."""
    runs: list[SpillFile] = []
    buffered: list[pa.RecordBatch] = []
    buffered_bytes = 0
    for batch in filter(len, batches):
        required_bytes = measure(batch) + len(batch) * _SORT_BYTES_PER_ROW
        if buffered and buffered_bytes + required_bytes > context.budget.sort_bytes:
            runs.append(_write_run([SortedRows(buffered)], context))
            release_freed_memory(context.memory_limit_bytes)
            buffered_bytes = 0
        buffered.append(batch)
        buffered_bytes += required_bytes
    if not runs:
        return iter([SortedRows(buffered)] if buffered else [])
    runs.append(_write_run([SortedRows(buffered)], context))
    while len(runs) > (max_count := thresholds.MAX_MERGED_RUN_COUNT):
        runs = [_write_run(_merge_runs(runs[i : i + max_count]), context) for i in range(0, len(runs), max_count)]
    return _merge_runs(runs)


def _list_wide_strings(table: pa.Table) -> list[str]:
    return [
        name
        for name, column in zip(table.column_names, table.columns, strict=True)
        if column.type in VIEW_TYPES
        and column.num_chunks > 1
        and column.nbytes >= thresholds.WIDE_SORTED_VALUE_BYTES * len(column)
        and all(chunk.get_total_buffer_size() <= MAX_VIEW_BUFFER_BYTES for chunk in column.chunks)
    ]


def _sort_keys(keys: NDArray[np.uint32]) -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
    """Returns the stable order and the sorted keys. NumPy vectorizes a sort of (key, index) words, but no argsort."""
    words = np.empty((len(keys), 2), "<u4")
    words[:, 0] = np.arange(len(keys), dtype=np.uint32)
    words[:, 1] = keys
    words.view("<u8").reshape(-1).sort()
    return words[:, 0].copy(), words[:, 1].copy()


def _gather_blocks(sorted_rows: Iterable[SortedRows], context: TaskContext) -> Iterator[pa.RecordBatch]:
    block_bytes = context.budget.sort_bytes // thresholds.MAX_MERGED_RUN_COUNT // 2
    for rows in sorted_rows:
        for block in cut_by_size(rows.row_sizes, block_bytes):
            yield rows.gather_rows(block.start, block.stop)


def _write_run(sorted_rows: Iterable[SortedRows], context: TaskContext) -> SpillFile:
    return SpillFile(map(copy_views, _gather_blocks(sorted_rows, context)), context.spill_directory)


def _merge_runs(runs: Sequence[SpillFile]) -> Iterator[SortedRows]:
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
        yield SortedRows(pieces)
