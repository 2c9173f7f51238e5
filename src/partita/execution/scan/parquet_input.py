"""An open Parquet input file, whose bytes come from the read-ahead, a local copy or storage."""

from collections.abc import Sequence
from contextlib import AbstractContextManager, ExitStack

import pyarrow as pa

from partita.execution.context import TaskContext
from partita.execution.direct_io import allocate_pages, bypass_page_cache, is_in_page_cache, read_pages
from partita.execution.parquet.footer import ParquetFooter
from partita.execution.read_errors import repeat_failed_read
from partita.execution.scan.parquet_file import ParquetFile
from partita.execution.scan.prefetch import LocalCopy, take_local_copy
from partita.execution.scan.read_ahead import ReadAhead
from partita.execution.scan.snapshot import open_unchanged
from partita.model.errors import StorageUnavailableError
from partita.model.task import FileSplit
from partita.storage.file_systems import is_on_network_mount


class ParquetInput(ParquetFile):
    def __init__(
        self,
        split: FileSplit,
        column_names: Sequence[str],
        read_ahead: ReadAhead,
        context: TaskContext,
        stack: ExitStack | None,
    ) -> None:
        """Checks that the file is unchanged. It stays open until stack closes. Without one, each read opens it."""
        self.split = split
        self._read_ahead = read_ahead
        self._context = context
        self._descriptor: int | None = None
        self._local_copy: LocalCopy | None = None
        with ExitStack() as own_stack:
            descriptor, footer = repeat_failed_read(
                split.file.path, lambda: (stack or own_stack).enter_context(self._open_file())
            )
        assert footer is not None
        footer_bytes = len(footer.content)  # No call may separate the counter's load from its store: threads share it.
        context.counters.input_bytes += footer_bytes
        self._is_remote = is_on_network_mount(split.file.path)
        if stack:
            self._descriptor = descriptor
            if self._is_remote:
                bypass_page_cache(descriptor)  # Through it, MooseFS reads up to 64 MiB beyond a request.
        names = {name.lower(): name for name in column_names}
        nodes = [node for node in footer.parse_schema().root.children if node.name.lower() in names]
        leaves = [(names[node.name.lower()], index) for node in nodes for index in node.leaf_indexes]
        super().__init__(split, footer, leaves, context)
        read_bytes = sum(chunk.end - chunk.start for chunk in self._chunks)
        self._local_copy = take_local_copy(split, footer, read_bytes, context, stack) if stack else None

    def _schedule_streams(self, streams: list[list[range]], tag: int | None = None) -> None:
        self._read_ahead.schedule_streams(self, streams, tag)

    def _read_unverified_range(self, start: int, end: int) -> pa.Buffer:
        return self._read_ahead.read_range(self, start, min(end, self.split.file.size_bytes))

    def _read_unscheduled_range(self, start: int, end: int) -> pa.Buffer:
        return self.read_pages(start, end, allocate_pages(start, end))

    def is_cached(self, start: int, end: int) -> bool:
        descriptor = self._descriptor
        return (
            descriptor is not None
            and not self._is_remote
            and all(is_in_page_cache(descriptor, offset) for offset in (start, end - 1))
        )

    def read_pages(self, start: int, end: int, pages: pa.Buffer) -> pa.Buffer:
        content = self._local_copy and self._local_copy.read_range(start, end, pages)
        content = content or repeat_failed_read(
            self.split.file.path, lambda: self._read_stored_pages(start, end, pages)
        )
        byte_count = len(pages) if self._is_remote else len(content)  # Direct I/O transfers whole pages.
        self._context.counters.input_bytes += byte_count
        return content

    def _read_stored_pages(self, start: int, end: int, pages: pa.Buffer) -> pa.Buffer:
        try:
            if (descriptor := self._descriptor) is not None:
                return read_pages(descriptor, start, end, pages)
            with self._open_file() as (descriptor, _):
                return read_pages(descriptor, start, end, pages)
        except OSError as error:
            self._descriptor = None  # A mount may fail all its later reads.
            raise StorageUnavailableError(f"input file {self.split.file.path} is unreadable: {error}") from error

    def _open_file(self) -> AbstractContextManager[tuple[int, ParquetFooter | None]]:
        self._context.counters.files_opened += 1
        return open_unchanged(self.split.file, self._context)
