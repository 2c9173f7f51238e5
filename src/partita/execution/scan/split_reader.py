"""Opens a Parquet input for PyArrow. On a network mount, its row groups are prefetched with direct I/O."""

import os
from collections.abc import Callable, Sequence
from contextlib import ExitStack

import pyarrow as pa
import pyarrow.parquet as pq

from partita.execution.context import TaskContext
from partita.execution.direct_io import bypass_page_cache
from partita.execution.parquet.footer import list_column_ranges, list_leaf_indexes
from partita.execution.scan.prefetch import PrefetchedFile
from partita.execution.scan.snapshot import open_unchanged
from partita.model.memory import divide_memory
from partita.model.task import FileSplit
from partita.storage.file_systems import is_on_network_mount

_READ_BUFFER_BYTES = 64 << 10


class SplitReader:
    """An open Parquet file. Its row groups are requested, and later released, in the same order."""

    def __init__(
        self,
        split: FileSplit,
        column_names: Sequence[str],
        can_use_pyarrow: Callable[[pq.ParquetFile], bool],
        context: TaskContext,
    ) -> None:
        self.split = split
        self._counters = context.counters
        self._counters.files_opened += 1
        self._prefetched_file: PrefetchedFile | None = None
        with ExitStack() as stack:
            descriptor, footer = stack.enter_context(open_unchanged(split.file, context))
            assert footer is not None, "the planner fetches only from Parquet sources"
            self._metadata = footer.parse_metadata()
            self._leaf_indexes = list_leaf_indexes(self._metadata, column_names)
            if is_on_network_mount(split.file.path) and self._has_small_row_groups(context):
                # Through the page cache, MooseFS reads up to 64 MiB beyond the task's last row group.
                bypass_page_cache(descriptor)
                self._prefetched_file = stack.enter_context(PrefetchedFile(descriptor, split.file.size_bytes))
                stream, buffer_bytes = pa.PythonFile(self._prefetched_file, "r"), 0
            else:
                stream, buffer_bytes = stack.enter_context(pa.OSFile(os.dup(descriptor))), _READ_BUFFER_BYTES
            self.parquet_file = pq.ParquetFile(
                stream, metadata=self._metadata, buffer_size=buffer_bytes, pre_buffer=False
            )
            self.can_use_pyarrow = can_use_pyarrow(self.parquet_file)
            if not self.can_use_pyarrow:
                self._prefetched_file = None
            self.close = stack.pop_all().close

    def request_row_group(self, index: int) -> int | None:
        """Returns the number of bytes that are prefetched, or None if the file is read on demand."""
        ranges = self._list_ranges(index)
        if self.can_use_pyarrow:  # DuckDB's scan counts its own bytes.
            self._counters.input_bytes += sum(map(len, ranges))
        if self._prefetched_file is None:
            return None
        self._prefetched_file.prefetch_ranges(ranges)
        return sum(map(len, ranges))

    def release_row_group(self) -> None:
        if self._prefetched_file is not None:
            self._prefetched_file.release_oldest_ranges()

    def _has_small_row_groups(self, context: TaskContext) -> bool:
        max_bytes = divide_memory(context.memory_limit_bytes).prefetch_bytes
        indexes = range(self.split.row_group_start, self.split.row_group_end)
        return all(sum(map(len, self._list_ranges(index))) <= max_bytes for index in indexes)

    def _list_ranges(self, index: int) -> list[range]:
        return list_column_ranges(self._metadata, [index], self._leaf_indexes)
