"""An open Parquet input file. DuckDB and PyArrow both read its bytes through read_range."""

import bisect
import zlib
from collections.abc import Container, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, suppress
from dataclasses import dataclass
from operator import attrgetter

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from partita.execution.context import TaskContext
from partita.execution.direct_io import allocate_pages, bypass_page_cache, is_in_page_cache, read_pages
from partita.execution.parquet import text_reader
from partita.execution.parquet.footer import ParquetFooter
from partita.execution.parquet.pages import DICTIONARY_PAGE, PageHeader, is_data_page_without_crc, read_page_header
from partita.execution.parquet.schema import BYTE_ARRAY, OPTIONAL, PHYSICAL_TYPE, REPETITION
from partita.execution.read_errors import repeat_failed_read
from partita.execution.scan.prefetch import LocalCopy, take_local_copy
from partita.execution.scan.read_ahead import ReadAhead
from partita.execution.scan.snapshot import open_unchanged
from partita.model import thresholds
from partita.model.errors import BadFileError, StorageUnavailableError
from partita.model.task import FileSplit
from partita.storage.file_systems import is_on_network_mount

_VALUE_BYTES = 8
"""The decoded size of a number, or of the offset of a string."""
_CRC_READ_BYTES = 4 << 20
_MIN_MEASURED_ENTRY_BYTES = 4096


@dataclass(slots=True)
class _Chunk:
    column_name: str
    leaf_index: int
    start: int
    end: int
    decoded_bytes: float
    text_codec: str | None
    """Set if the chunk has long values that decode_text can read."""
    verified_offset: int
    """The CRCs of the pages before it are verified."""
    is_gzip: bool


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
        self.counts_progress = False
        """Set if a query reads the file itself, so that no decoder counts its rows."""
        self._read_ahead = read_ahead
        self._context = context
        self._descriptor: int | None = None
        self._local_copy: LocalCopy | None = None
        with ExitStack() as own_stack:
            descriptor, footer = repeat_failed_read(
                split.file.path, lambda: (stack or own_stack).enter_context(self._open_file())
            )
        assert footer is not None
        self.footer = footer
        self.schema = footer.parse_schema()
        self._footer_offset = split.file.size_bytes - len(footer.content)
        self._is_remote = is_on_network_mount(split.file.path)
        if stack:
            self._descriptor = descriptor
            if self._is_remote:
                bypass_page_cache(descriptor)  # Through it, MooseFS reads up to 64 MiB beyond a request.
        names = {name.lower(): name for name in column_names}
        leaves = [(names.get(node.name.lower()), i) for node in self.schema.root.children for i in node.leaf_indexes]
        metadata = footer.parse_metadata()
        self._row_groups: dict[int, list[_Chunk]] = {}
        for index in range(split.row_group_start, split.row_group_end):
            get_column = metadata.row_group(index).column
            self._row_groups[index] = [self._describe_chunk(name, i, get_column(i)) for name, i in leaves if name]
        self._chunks = sorted((c for chunks in self._row_groups.values() for c in chunks), key=attrgetter("start"))
        read_bytes = sum(chunk.end - chunk.start for chunk in self._chunks)
        self._local_copy = take_local_copy(split, footer, read_bytes, context, stack) if stack else None

    def estimate_decoded_bytes(self, row_group_index: int, column_names: Container[str] | None = None) -> float:
        """By default, of all columns that the task reads."""
        chunks = self._row_groups[row_group_index]
        return sum(chunk.decoded_bytes for chunk in chunks if column_names is None or chunk.column_name in column_names)

    def estimate_row_sizes(self, row_group_index: int, column_names: Container[str] | None) -> np.ndarray:
        """Reads all page headers, which show where the large rows of a row group are."""
        row_count = self.split.file.row_group_row_counts[row_group_index]
        sizes = np.ones(row_count)
        for chunk in self._row_groups[row_group_index]:
            if column_names is not None and chunk.column_name not in column_names:
                continue
            pages, offset = [(0, 1)], chunk.start
            with suppress(ValueError, LookupError):  # Decoding reports it.
                while offset < chunk.end:
                    header = read_page_header(self._read_unscheduled_range, offset, chunk.end)
                    pages += [] if header.type == DICTIONARY_PAGE else [(header.value_count, header.uncompressed_bytes)]
                    offset = header.body.stop
            value_counts, byte_counts = np.cumsum(pages, axis=0).T
            shares = np.interp(
                np.linspace(0, value_counts[-1], row_count + 1), value_counts, byte_counts / byte_counts[-1]
            )
            sizes += np.diff(shares) * chunk.decoded_bytes
        return sizes

    def has_no_nulls(self, column_name: str) -> bool:
        """Whether the statistics of the split's row groups prove it."""
        nodes = [node for node in self.schema.root.children if node.name.lower() == column_name.lower()]
        if len(nodes) != 1 or nodes[0].name != column_name or nodes[0].get_integer(PHYSICAL_TYPE) != BYTE_ARRAY:
            return False
        metadata = self.footer.parse_metadata()
        statistics = (metadata.row_group(i).column(nodes[0].leaf_indexes[0]).statistics for i in self._row_groups)
        return all(item is not None and item.null_count == 0 for item in statistics)

    def list_text_columns(self, row_group_index: int) -> set[str]:
        return {chunk.column_name for chunk in self._row_groups[row_group_index] if chunk.text_codec}

    def decode_text(self, row_group_index: int, column_name: str, view_type: pa.DataType) -> Iterator[pa.Array]:
        """For a column of list_text_columns that the file stores as a plain string or blob."""
        (chunk,) = (chunk for chunk in self._row_groups[row_group_index] if chunk.column_name == column_name)
        (node,) = (node for node in self.schema.root.children if node.name == column_name)
        assert chunk.text_codec is not None
        row_count = self.split.file.row_group_row_counts[row_group_index]
        is_optional = node.get_integer(REPETITION) == OPTIONAL
        byte_range = range(chunk.start, chunk.end)
        return text_reader.decode_text_chunk(
            self.read_range, byte_range, chunk.text_codec, row_count, is_optional, view_type
        )

    def schedule_row_group(self, index: int, prunable_names: Sequence[str] = ()) -> int:
        """Returns the number of bytes. The decoder may read only some leaves of the columns in prunable_names."""
        ranges = []
        for chunk in self._row_groups[index]:
            if chunk.column_name in prunable_names:
                self._read_ahead.schedule_ranges(self, [range(chunk.start, chunk.end)], chunk.leaf_index)
            else:
                ranges.append(range(chunk.start, chunk.end))
        self._read_ahead.schedule_ranges(self, ranges)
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
            if self.counts_progress and (byte_count := min(end, chunk.end) - max(start, chunk.start)) > 0:
                self._context.counters.progress_bytes += int(
                    chunk.decoded_bytes * byte_count / (chunk.end - chunk.start)
                )
            index += 1
        return self._read_unverified_range(start, end)

    def _verify_next_page(self, chunk: _Chunk) -> None:
        """A writer gives a CRC to all data pages of a chunk or to none."""
        prefix = self._read_unverified_range(chunk.verified_offset, min(chunk.verified_offset + 32, chunk.end))
        if is_data_page_without_crc(prefix) and not chunk.is_gzip:
            chunk.verified_offset = chunk.end
            return
        try:
            header = read_page_header(self._read_unverified_range, chunk.verified_offset, self._footer_offset)
            if header.crc is None and chunk.is_gzip:
                self._verify_gzip_stream(header)
                chunk.verified_offset = header.body.stop
                return
            if header.crc is None:
                chunk.verified_offset = header.body.stop if header.type == DICTIONARY_PAGE else chunk.end
                return
            crc = 0
            for start in header.body[::_CRC_READ_BYTES]:
                crc = zlib.crc32(
                    self._read_unverified_range(start, min(start + _CRC_READ_BYTES, header.body.stop)), crc
                )
            if crc != header.crc:
                raise ValueError(f"the CRC of the page at offset {chunk.verified_offset} does not match")
        except ValueError as error:
            raise BadFileError({self.split.file.path: f'column "{chunk.column_name}": {error}'}) from error
        chunk.verified_offset = header.body.stop

    def _verify_gzip_stream(self, header: PageHeader) -> None:
        """DuckDB ignores its checksum. A page of version 2 may be stored uncompressed."""
        value_bytes = header.uncompressed_bytes - header.level_bytes
        if value_bytes and len(header.body) != header.uncompressed_bytes:
            content = self._read_unverified_range(header.body.start + header.level_bytes, header.body.stop)
            try:
                pa.decompress(content, value_bytes, "gzip")
            except OSError as error:
                raise ValueError(f"the gzip stream at offset {header.body.start} is damaged") from error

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
        if self._local_copy and (content := self._local_copy.read_range(start, end, pages)):
            return content
        return repeat_failed_read(self.split.file.path, lambda: self._read_stored_pages(start, end, pages))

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
                with suppress(ValueError, LookupError):  # Decoding reports it.
                    header = read_page_header(self._read_unverified_range, start, end)
                    entry_bytes = header.uncompressed_bytes / max(header.value_count, 1)
                    decoded_bytes = max(decoded_bytes, value_count * entry_bytes)
        is_wide = decoded_bytes >= thresholds.MIN_TEXT_VALUE_BYTES * value_count
        is_text = (
            is_wide and metadata.compression in text_reader.CODECS and {*metadata.encodings} <= text_reader.ENCODINGS
        )
        decoded_bytes = max(decoded_bytes, _VALUE_BYTES * value_count)
        return _Chunk(
            column_name,
            leaf_index,
            start,
            end,
            decoded_bytes,
            metadata.compression if is_text else None,
            start,
            metadata.compression == "GZIP",
        )
