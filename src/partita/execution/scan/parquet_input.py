"""An open Parquet input file, whose bytes come from the read-ahead, the read cache or storage."""

import copy
import time
from collections.abc import Sequence
from contextlib import ExitStack

import numpy as np
import pyarrow as pa

from partita.execution.context import TaskContext
from partita.execution.direct_io import allocate_pages, read_range
from partita.execution.parquet.footer import ParquetFooter
from partita.execution.parquet.page_selection import PageSelection
from partita.execution.parquet.pages import ColumnChunk
from partita.execution.read_errors import repeat_failed_read
from partita.execution.scan.parquet_file import ParquetFile
from partita.execution.scan.read_ahead import ReadAhead
from partita.execution.scan.read_cache import CachedFile
from partita.execution.scan.snapshot import open_unchanged, translate_input_errors
from partita.files.interface import FileReader
from partita.files.posix.file_systems import is_on_network_mount
from partita.model import thresholds
from partita.model.errors import StorageUnavailableError
from partita.model.identifiers import fold_case
from partita.model.paths import is_object_url
from partita.model.task import FileSplit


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
        self._cached_file: CachedFile | None = None
        self._is_remote = is_on_network_mount(split.file.path)
        self.is_object = is_object_url(split.file.path)
        with ExitStack() as own_stack:
            reader, footer = repeat_failed_read(split.file.path, lambda: self._open_file(stack or own_stack))
            if self._is_remote and (directory := context.cache_directory):
                self._cached_file = CachedFile(directory, split.file, reader.version, context.is_cache_writable)
        self.reader = reader if stack else None
        names = {fold_case(name): name for name in column_names}
        nodes = [node for node in footer.parse_schema().root.children if fold_case(node.name) in names]
        leaves = [(names[fold_case(node.name)], index) for node in nodes for index in node.leaf_indexes]
        super().__init__(split, footer, leaves, context)

    def list_sparse_chunks(self, row_group_index: int, row_indexes: np.ndarray) -> list[ColumnChunk]:
        """In an object, each page costs a request for its header and one for its values."""
        chunks = super().list_sparse_chunks(row_group_index, row_indexes)
        min_bytes = 2 * len(row_indexes) * thresholds.MAX_OBJECT_READ_GAP_BYTES
        return [c for c in chunks if c.has_offset_index and c.end - c.start > min_bytes] if self.is_object else chunks

    def select_pages(self, row_group_index: int, chunk: ColumnChunk, row_indexes: np.ndarray) -> PageSelection | None:
        """A file that is not kept open is opened once for all page headers."""
        if self.reader is not None:
            if self._is_remote and not chunk.has_offset_index:
                self._read_unscheduled_range(chunk.end - 1, chunk.end)  # Only a long seek stops MooseFS's read-ahead.
            return super().select_pages(row_group_index, chunk, row_indexes)
        with ExitStack() as stack:
            file = copy.copy(self)
            file.reader = repeat_failed_read(self.split.file.path, lambda: self._open_file(stack))[0]
            return file.select_pages(row_group_index, chunk, row_indexes)

    def _schedule_streams(self, streams: list[list[range]], tag: int | None = None) -> None:
        self._read_ahead.schedule_streams(self, streams, tag)

    def _read_unverified_range(self, start: int, end: int) -> pa.Buffer:
        return self._read_ahead.read_range(self, start, min(end, self.split.file.size_bytes))

    def _read_unscheduled_range(self, start: int, end: int) -> pa.Buffer:
        return self.read_pages(start, end, allocate_pages(start, end))

    def is_cached(self, start: int, end: int) -> bool:
        reader = self.reader
        return reader is not None and all(map(reader.is_cached, ((start + end) // 2, end - 1)))

    def read_pages(self, start: int, end: int, pages: pa.Buffer) -> pa.Buffer:
        if self._cached_file is None:
            return self._read_uncached_pages(start, end, pages)
        counts_hits = self._context.counts_cache_hits
        read_storage = self._read_with_retries if counts_hits else self._read_uncached_pages
        content = self._cached_file.read_pages(start, end, pages, read_storage)
        self._record_read(len(pages) * counts_hits)
        return content

    def _read_uncached_pages(self, start: int, end: int, pages: pa.Buffer) -> pa.Buffer:
        content = self._read_with_retries(start, end, pages)
        self._record_read(len(pages if self._is_remote else content))  # Direct I/O transfers whole pages.
        return content

    def read_stored_range(self, start: int, end: int) -> pa.Buffer:
        """Bypasses the read-ahead and the read cache. An object has its own windows, for DuckDB's many small reads."""
        return self._read_with_footer(self._read_uncached_range, start, end)

    def _read_uncached_range(self, start: int, end: int) -> pa.Buffer:
        if self.is_object:
            path, version = self.split.file.path, self.split.file.version
            with translate_input_errors(path, self._context):
                content = read_range(self._read_ahead.get_object_reader(path, version).fill_pages, start, end)
            self._record_read(len(content))
            return content
        return self._read_uncached_pages(start, end, allocate_pages(start, end))

    def _read_with_retries(self, start: int, end: int, pages: pa.Buffer) -> pa.Buffer:
        return repeat_failed_read(self.split.file.path, lambda: self._read_stored_pages(start, end, pages))

    def _read_stored_pages(self, start: int, end: int, pages: pa.Buffer) -> pa.Buffer:
        try:
            if (reader := self.reader) is not None:
                return read_range(reader.fill_pages, start, end, pages)
            with ExitStack() as stack:
                return read_range(self._open_file(stack)[0].fill_pages, start, end, pages)
        except OSError as error:
            if self.is_object:  # No request preceded this one, so the object may be missing or denied.
                with translate_input_errors(self.split.file.path, self._context):
                    raise
            self.reader = None  # A mount may fail all its later reads.
            raise StorageUnavailableError(f"input file {self.split.file.path} is unreadable: {error}") from error

    def _open_file(self, stack: ExitStack) -> tuple[FileReader, ParquetFooter]:
        self._context.counters.files_opened += 1
        reader, footer = stack.enter_context(open_unchanged(self.split.file, self._context))
        self._record_read(len(footer.content))
        reader.disable_read_ahead()
        return reader, footer

    def _record_read(self, byte_count: int) -> None:
        self._context.read_times[self.split.file.path] = time.monotonic()
        self._context.counters.input_bytes += byte_count
