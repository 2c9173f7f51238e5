"""A Parquet file as the decoders read it: an input file, or some of its pages presented as a smaller file."""

import bisect
import functools
import itertools
from abc import ABC, abstractmethod
from collections.abc import Container, Hashable, Iterator, Sequence
from contextlib import suppress
from operator import attrgetter

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from partita.duckdb_adapter.file_system import RangeReader, VirtualFileSystem
from partita.execution.context import TaskContext
from partita.execution.ledger import check_equal
from partita.execution.parquet import text_reader
from partita.execution.parquet.assembly import WRITER_PREFIX, FooterEditor
from partita.execution.parquet.footer import MAGIC, ParquetFooter
from partita.execution.parquet.levels import check_levels
from partita.execution.parquet.page_selection import PageSelection, can_skip_pages, select_pages
from partita.execution.parquet.pages import CODECS, DICTIONARY_PAGE, ColumnChunk, read_page_header, verify_page
from partita.execution.parquet.schema import BYTE_ARRAY, OPTIONAL, PHYSICAL_TYPE, REPETITION
from partita.execution.scan.read_ahead import join_buffers
from partita.model import thresholds
from partita.model.errors import BadFileError
from partita.model.identifiers import fold_case
from partita.model.task import FileSplit, RowGroups
from partita.sources.hive import get_hive_path

_VALUE_BYTES = 8
"""The decoded size of a number, or of the offset of a string."""
_MIN_MEASURED_ENTRY_BYTES = 4096
_MAX_UNMEASURED_BYTES = 64 << 20


class ParquetFile(ABC):
    def __init__(
        self, split: FileSplit, footer: ParquetFooter, leaves: Sequence[tuple[str, int]], context: TaskContext
    ) -> None:
        """leaves has the column name and the index of each leaf that the task reads."""
        self.split = split
        self.footer = footer
        self.schema = footer.parse_schema()
        self.leaves = leaves
        self.counts_progress = False
        """Set if a query reads the file itself, so that no decoder counts its rows."""
        self.is_read = False
        self._context = context
        self._verified_offsets: dict[bool, dict[ColumnChunk, int]] = {False: {}, True: {}}
        self._paged_chunks: set[ColumnChunk] = set()
        self._footer_offset = split.file.size_bytes - len(footer.content)
        metadata, row_counts = footer.parse_metadata(), split.file.row_group_row_counts
        check_equal(f"the row groups of {split.file.path} are", metadata.num_row_groups, len(row_counts))
        self._is_own_file = (metadata.created_by or "").startswith(WRITER_PREFIX)
        levels = {i: metadata.schema.column(i).max_repetition_level for _, i in leaves}
        self._row_groups: dict[int, list[ColumnChunk]] = {}
        for index in range(split.row_group_start, split.row_group_end):
            get_column = (row_group := metadata.row_group(index)).column
            check_equal("the rows of an input row group are", row_group.num_rows, row_counts[index])
            self._row_groups[index] = [
                self._describe_chunk(name, i, row_counts[index], levels[i], get_column(i)) for name, i in leaves
            ]
        self._chunks = sorted((c for chunks in self._row_groups.values() for c in chunks), key=attrgetter("start"))

    @property
    def size_bytes(self) -> int:
        """As the decoders see it."""
        return self._footer_offset + len(self.footer.content)

    def replace_footer(self, footer: ParquetFooter) -> None:
        """footer differs only in its annotations. Call it before any read."""
        self.footer, self.schema = footer, footer.parse_schema()

    def register_split(self, file_system: VirtualFileSystem) -> FileSplit:
        """Returns the split with a path that DuckDB can read."""
        read_range = functools.partial(self.read_range, is_for_duckdb=True)
        path = file_system.add_file(get_hive_path(self.split.file), read_range, self.size_bytes)
        return replace(self.split, file=replace(self.split.file, path=path))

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

    def list_text_columns(self, row_group_index: int) -> set[str]:
        return {chunk.column_name for chunk in self._row_groups[row_group_index] if chunk.is_text}

    def list_unread_columns(self, row_group_index: int) -> set[str]:
        """Returns those with a chunk that neither PyArrow nor the text reader has read."""
        chunks = (chunk for chunk in self._row_groups[row_group_index] if chunk not in self._paged_chunks)
        return {chunk.column_name for chunk in chunks if chunk not in self._verified_offsets[False]}

    def list_chunk_kinds(self, row_group_index: int) -> set[Hashable]:
        """Returns the properties that have chosen the code path of each decoded chunk."""
        return {
            (c.leaf_index, c.codec, c.is_text, c.start < c.data_start, c in self._paged_chunks, c.has_offset_index)
            for c in self._row_groups[row_group_index]
        }

    def decode_text(self, row_group_index: int, column_name: str, report: text_reader.Reporter) -> Iterator[pa.Array]:
        """For a column of list_text_columns that the file stores as a plain string or blob."""
        (chunk,) = (chunk for chunk in self._row_groups[row_group_index] if chunk.column_name == column_name)
        (node,) = (node for node in self.schema.root.children if node.name == column_name)
        is_optional = node.get_integer(REPETITION) == OPTIONAL
        return text_reader.decode_text_chunk(self.read_range, chunk, is_optional, report, self._context)

    def read_range(self, start: int, end: int, is_for_duckdb: bool = False) -> pa.Buffer:
        """Verifies the CRC of each page that the range overlaps. For DuckDB, also gzip streams and list levels."""
        offsets, self.is_read = self._verified_offsets[is_for_duckdb], True
        if start >= self._footer_offset:
            return pa.py_buffer(self.footer.content)[start - self._footer_offset : end - self._footer_offset]
        self._context.last_read_path = self.split.file.path
        content = self._read_with_footer(self._read_unverified_range, start, end)

        def read_part(first: int, stop: int) -> pa.Buffer:
            is_inside = start <= first <= stop <= end
            return content[first - start : stop - start] if is_inside else self._read_unverified_range(first, stop)

        index = max(bisect.bisect_right(self._chunks, start, key=attrgetter("start")) - 1, 0)
        while index < len(self._chunks) and (chunk := self._chunks[index]).start < end:
            checks_levels = is_for_duckdb and chunk.max_repetition_level and chunk.is_repeated
            check = functools.partial(check_levels, self.schema) if checks_levels else None
            while start < chunk.end and (offset := offsets.get(chunk, chunk.start)) < min(end, chunk.end):
                try:
                    offsets[chunk] = verify_page(read_part, chunk, offset, self._footer_offset, is_for_duckdb, check)
                except ValueError as error:
                    raise BadFileError({self.split.file.path: f'column "{chunk.column_name}": {error}'}) from error
            if self.counts_progress and (byte_count := min(end, chunk.end) - max(start, chunk.start)) > 0:
                self._context.counters.progress_bytes += int(
                    chunk.decoded_bytes * byte_count / (chunk.end - chunk.start)
                )
            index += 1
        return content

    def has_no_nulls(self, column_name: str) -> bool:
        """Whether the statistics of the split's row groups prove it."""
        nodes = [node for node in self.schema.root.children if fold_case(node.name) == fold_case(column_name)]
        if len(nodes) != 1 or nodes[0].name != column_name or nodes[0].get_integer(PHYSICAL_TYPE) != BYTE_ARRAY:
            return False
        metadata = self.footer.parse_metadata()
        statistics = (metadata.row_group(i).column(nodes[0].leaf_indexes[0]).statistics for i in self._row_groups)
        return all(item is not None and item.null_count == 0 for item in statistics)

    def list_sparse_chunks(self, row_group_index: int, row_indexes: np.ndarray) -> list[ColumnChunk]:
        """Returns the chunks in which many pages may hold none of the sorted row_indexes."""
        page_bytes = thresholds.MIN_DECODED_PAGE_BYTES
        return [
            chunk
            for chunk in self._row_groups[row_group_index]
            if chunk.end - chunk.data_start >= 2 * thresholds.MIN_COMPRESSED_PAGE_BYTES
            and can_skip_pages(row_indexes, chunk.row_count, chunk.row_count * page_bytes / chunk.decoded_bytes)
        ]

    def select_pages(self, row_group_index: int, chunk: ColumnChunk, row_indexes: np.ndarray) -> PageSelection | None:
        """May be called on any thread."""
        offset_index = range(0)
        if chunk.has_offset_index:
            offset_index = self._editor.find_offset_index(row_group_index, chunk.leaf_index)
        return select_pages(self._read_unscheduled_range, chunk, offset_index, row_indexes, self._is_own_file)

    def open_pages(self, row_group_index: int, selection: PageSelection) -> "SelectedPages":
        self._paged_chunks.add(selection.chunk)
        footer = self._editor.describe_pages(row_group_index, selection)
        return SelectedPages(self.split, self._read_unverified_range, selection, footer, self._context)

    def schedule_row_group(
        self, index: int, prunable_names: Sequence[str] = (), selections: Sequence[PageSelection] = ()
    ) -> int:
        """Returns the number of bytes. The decoder may read only some leaves of the columns in prunable_names."""
        pages = {item.chunk.leaf_index: [range(h.offset, h.body.stop) for h in item.headers] for item in selections}
        streams = []
        for chunk in self._row_groups[index]:
            ranges = pages.get(chunk.leaf_index) or [range(chunk.start, chunk.end)]
            if chunk.column_name in prunable_names:
                self._schedule_streams([ranges], chunk.leaf_index)
            else:
                streams.append(ranges)
        self._schedule_streams(streams)
        return sum(len(byte_range) for ranges in streams for byte_range in ranges)

    @functools.cached_property
    def _editor(self) -> FooterEditor:
        return FooterEditor(self.footer)

    @abstractmethod
    def _schedule_streams(self, streams: list[list[range]], tag: int | None = None) -> None: ...

    @abstractmethod
    def _read_unverified_range(self, start: int, end: int) -> pa.Buffer: ...

    def _read_with_footer(self, read_stored: RangeReader, start: int, end: int) -> pa.Buffer:
        """Applies replace_footer to the result of read_stored."""
        if end <= (offset := self._footer_offset) or self.size_bytes == self.split.file.size_bytes:
            return read_stored(start, end)
        footer_part = pa.py_buffer(self.footer.content[max(start - offset, 0) : end - offset])
        return join_buffers([read_stored(start, offset), footer_part]) if start < offset else footer_part

    def _read_unscheduled_range(self, start: int, end: int) -> pa.Buffer:
        """For a small read that should start no read-ahead."""
        return self._read_unverified_range(start, end)

    def _describe_chunk(
        self, column_name: str, leaf_index: int, row_count: int, repetition_level: int, metadata: pq.ColumnChunkMetaData
    ) -> ColumnChunk:
        data_offset, value_count = metadata.data_page_offset, metadata.num_values
        start = min(metadata.dictionary_page_offset or data_offset, data_offset)
        end = min(start + metadata.total_compressed_size, self._footer_offset) if value_count else start
        decoded_bytes = metadata.total_uncompressed_size
        if start < data_offset < end and metadata.physical_type == "BYTE_ARRAY":
            # The footer omits the number of dictionary entries, but n bits per value suggest at least 2**n.
            min_entry_count = 2 ** min(8 * (end - data_offset) / value_count, 32)
            entry_bytes = decoded_bytes / min_entry_count
            max_bytes = value_count * entry_bytes * 4 ** (1 + repetition_level)  # Some of those bits are levels.
            if entry_bytes >= _MIN_MEASURED_ENTRY_BYTES or max_bytes >= decoded_bytes + _MAX_UNMEASURED_BYTES:
                with suppress(ValueError, LookupError):  # Decoding reports it.
                    header = read_page_header(self._read_unverified_range, start, end)
                    entry_bytes = header.uncompressed_bytes / max(header.value_count, 1)
                    decoded_bytes = max(decoded_bytes, value_count * entry_bytes)
        is_wide = decoded_bytes >= max(thresholds.MIN_TEXT_VALUE_BYTES * value_count, thresholds.MIN_TEXT_CHUNK_BYTES)
        codec = metadata.compression
        is_large = text_reader.is_too_large(metadata.total_uncompressed_size, self._context.memory_limit_bytes)
        encodings = text_reader.ENCODINGS | text_reader.DELTA_ENCODINGS if is_large else text_reader.ENCODINGS
        is_text = is_wide and codec in CODECS and {*metadata.encodings} <= encodings
        decoded_bytes = max(decoded_bytes, _VALUE_BYTES * value_count)
        return ColumnChunk(
            column_name,
            leaf_index,
            start,
            data_offset,
            end,
            codec,
            row_count,
            value_count,
            repetition_level,
            decoded_bytes,
            metadata.has_offset_index,
            is_text,
        )


class SelectedPages(ParquetFile):
    """A file of one row group that consists of some pages of one column chunk of another file."""

    def __init__(
        self,
        source: FileSplit,
        read_source: RangeReader,
        selection: PageSelection,
        footer: ParquetFooter,
        context: TaskContext,
    ) -> None:
        self._read_source = read_source
        self._selection = selection
        sizes = (header.body.stop - header.offset for header in selection.headers)
        self._offsets = list(itertools.accumulate(sizes, initial=len(MAGIC)))
        row_groups = RowGroups.pack([sum(selection.row_counts)], self._offsets[-1:])
        file = replace(source.file, size_bytes=self._offsets[-1] + len(footer.content), row_groups=row_groups)
        chunk = selection.chunk
        super().__init__(FileSplit(file, 0, 1, 0), footer, [(chunk.column_name, chunk.leaf_index)], context)
        # The text reader spends more time on a small page than PyArrow does.
        self._chunks[0].is_text &= (
            self._chunks[0].decoded_bytes >= len(selection.headers) * thresholds.MIN_DECODED_PAGE_BYTES
        )

    def _schedule_streams(self, streams: list[list[range]], tag: int | None = None) -> None:
        """The source file schedules the pages."""

    def _read_unverified_range(self, start: int, end: int) -> pa.Buffer:
        first_index = max(bisect.bisect_right(self._offsets, start) - 1, 0)
        pieces = [pa.py_buffer(MAGIC[start:end])]
        for index in range(first_index, bisect.bisect_left(self._offsets, end)):
            part = slice(max(start - self._offsets[index], 0), end - self._offsets[index])
            is_page = index < len(self._selection.headers)
            pieces.append(self._read_page(index, part) if is_page else pa.py_buffer(self.footer.content[part]))
        return join_buffers(list(filter(None, pieces)))

    def _read_page(self, index: int, part: slice) -> pa.Buffer:
        header = self._selection.headers[index]
        offsets = range(header.offset, header.body.stop)[part]
        return self._read_source(offsets.start, offsets.stop)
