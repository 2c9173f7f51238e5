"""An open Parquet input file. DuckDB and PyArrow both read its bytes through read_range."""

import bisect
import zlib
from collections.abc import Sequence
from contextlib import AbstractContextManager, ExitStack, suppress
from dataclasses import dataclass
from operator import attrgetter

import pyarrow as pa
import pyarrow.parquet as pq

from partita.execution.context import TaskContext
from partita.execution.direct_io import bypass_page_cache, read_pages
from partita.execution.parquet.footer import ParquetFooter
from partita.execution.parquet.pages import read_page_header
from partita.execution.scan.read_ahead import ReadAhead
from partita.execution.scan.snapshot import open_unchanged
from partita.model.errors import BadFileError, StorageUnavailableError
from partita.model.task import FileSplit
from partita.storage.file_systems import is_on_network_mount

_VALUE_BYTES = 8
"""The decoded size of a number, or of the offset of a string."""
_MIN_MEASURED_ENTRY_BYTES = 4096


@dataclass(slots=True)
class _Chunk:
    column_name: str
    leaf_index: int
    start: int
    end: int
    decoded_bytes: float
    verified_offset: int
    """The CRCs of the pages before it are verified."""


class ParquetInput:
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
        with ExitStack() as own_stack:
            descriptor, footer = (stack or own_stack).enter_context(self._open_file())
        assert footer is not None
        self.footer = footer
        self.schema = footer.parse_schema()
        self._footer_offset = split.file.size_bytes - len(footer.content)
        if stack:
            self._descriptor = descriptor
            if is_on_network_mount(split.file.path):
                bypass_page_cache(descriptor)  # Through it, MooseFS reads up to 64 MiB beyond a request.
        names = {name.lower(): name for name in column_names}
        leaves = [(names.get(node.name.lower()), i) for node in self.schema.root.children for i in node.leaf_indexes]
        metadata = footer.parse_metadata()
        self._row_groups: dict[int, list[_Chunk]] = {}
        for index in range(split.row_group_start, split.row_group_end):
            get_column = metadata.row_group(index).column
            self._row_groups[index] = [self._describe_chunk(name, i, get_column(i)) for name, i in leaves if name]
        self._chunks = sorted((c for chunks in self._row_groups.values() for c in chunks), key=attrgetter("start"))

    def estimate_decoded_bytes(self, row_group_index: int, column_name: str | None = None) -> float:
        """Of one column, or of all that the task reads."""
        chunks = self._row_groups[row_group_index]
        return sum(chunk.decoded_bytes for chunk in chunks if column_name in (None, chunk.column_name))

    def schedule_row_group(self, index: int, prunable_names: Sequence[str] = ()) -> int:
        """Returns the number of bytes. The decoder may read only some leaves of the columns in prunable_names."""
        ranges = []
        for chunk in self._row_groups[index]:
            if chunk.column_name in prunable_names:
                self._read_ahead.schedule_ranges(self._read_file, [range(chunk.start, chunk.end)], chunk.leaf_index)
            else:
                ranges.append(range(chunk.start, chunk.end))
        self._read_ahead.schedule_ranges(self._read_file, ranges)
        return sum(map(len, ranges))

    def read_range(self, start: int, end: int) -> pa.Buffer:
        """First verifies the CRC of each page that the range overlaps."""
        if start >= self._footer_offset:
            return pa.py_buffer(self.footer.content)[start - self._footer_offset : end - self._footer_offset]
        self._context.last_read_path = self.split.file.path
        index = max(bisect.bisect_right(self._chunks, start, key=attrgetter("start")) - 1, 0)
        while index < len(self._chunks) and (chunk := self._chunks[index]).start < end:
            while start < chunk.end and chunk.verified_offset < min(end, chunk.end):
                self._verify_next_page(chunk)
            index += 1
        return self._read_unverified_range(start, end)

    def _verify_next_page(self, chunk: _Chunk) -> None:
        """A writer gives a CRC to all pages of a chunk or to none."""
        try:
            header = read_page_header(self._read_unverified_range, chunk.verified_offset, self._footer_offset)
            if header.crc is None:
                chunk.verified_offset = header.body.stop if header.dictionary_size else chunk.end
                return
            if zlib.crc32(self._read_unverified_range(header.body.start, header.body.stop)) != header.crc:
                raise ValueError(f"the CRC of the page at offset {chunk.verified_offset} does not match")
        except ValueError as error:
            raise BadFileError({self.split.file.path: f'column "{chunk.column_name}": {error}'}) from error
        chunk.verified_offset = header.body.stop

    def _read_unverified_range(self, start: int, end: int) -> pa.Buffer:
        return self._read_ahead.read_range(self._read_file, start, min(end, self.split.file.size_bytes))

    def _read_file(self, start: int, end: int, pages: pa.Buffer) -> pa.Buffer:
        try:
            if self._descriptor is not None:
                return read_pages(self._descriptor, start, end, pages)
            with self._open_file() as (descriptor, _):
                return read_pages(descriptor, start, end, pages)
        except OSError as error:
            raise StorageUnavailableError(f"input file {self.split.file.path} is unreadable: {error}") from error

    def _open_file(self) -> AbstractContextManager[tuple[int, ParquetFooter | None]]:
        self._context.counters.files_opened += 1
        return open_unchanged(self.split.file, self._context)

    def _describe_chunk(self, column_name: str, leaf_index: int, metadata: pq.ColumnChunkMetaData) -> _Chunk:
        data_offset, value_count = metadata.data_page_offset, metadata.num_values
        start = min(metadata.dictionary_page_offset or data_offset, data_offset)
        end = min(start + metadata.total_compressed_size, self._footer_offset) if value_count else start
        decoded_bytes = metadata.total_uncompressed_size
        if start < data_offset < end and metadata.physical_type == "BYTE_ARRAY":
            # The footer omits the number of dictionary entries, but n bits per value suggest at least 2**n.
            min_entry_count = 2 ** min(8 * (end - data_offset) / value_count, 32)
            entry_bytes = decoded_bytes / min_entry_count
            if entry_bytes >= _MIN_MEASURED_ENTRY_BYTES:
                with suppress(ValueError):  # Decoding reports it.
                    header = read_page_header(self._read_unverified_range, start, end)
                    entry_bytes = header.uncompressed_bytes / max(header.dictionary_size, 1)
                    decoded_bytes = max(decoded_bytes, value_count * entry_bytes)
        return _Chunk(column_name, leaf_index, start, end, max(decoded_bytes, _VALUE_BYTES * value_count), start)
