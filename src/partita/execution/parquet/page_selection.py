"""Finds the pages of a column chunk that hold given rows, from its offset index or else from all its page headers.

A wrong row number would put one row's value into another row. So every row number has a second source: the headers
before or after a selected page must agree with the offset index, or else all of them must add up to the footer's count.
"""

import functools
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

import numpy as np

from partita.duckdb_adapter.file_system import RangeReader
from partita.execution.parquet import pages, thrift
from partita.execution.parquet.pages import ColumnChunk, PageHeader
from partita.model import thresholds

_MIN_SKIPPED_FRACTION = 0.15
_SAMPLE_PAGE_COUNT = 3
_PAGE_LOCATION_FIELDS = b"\x16\x15\x16"
"""The offset, size and first row index of a page."""
_HeaderReader = Callable[[int], PageHeader]
_Boundaries = list[tuple[int, int]]
"""The file offset and the index of the first row of each data page."""


@dataclass(frozen=True, slots=True)
class PageSelection:
    chunk: ColumnChunk
    headers: list[PageHeader]
    """In file order. The dictionary page is among them only if another one needs it."""
    row_counts: list[int]
    row_indexes: np.ndarray
    """Of the requested rows, among the rows of these pages."""
    first_rows: dict[int, int]
    """By the file offset of a data page."""

    def list_stored_rows(self) -> np.ndarray:
        """Returns the index in the chunk of each row of these pages."""
        starts = (self.first_rows.get(header.offset, 0) for header in self.headers)
        return np.concatenate([start + np.arange(count) for start, count in zip(starts, self.row_counts, strict=True)])


def can_skip_pages(row_indexes: np.ndarray, row_count: int, page_row_count: float) -> bool:
    """Estimates from the gaps between the sorted row_indexes whether enough pages hold none of them."""
    if row_count - len(row_indexes) - page_row_count < _MIN_SKIPPED_FRACTION * row_count:
        return False
    gaps = np.diff(row_indexes, prepend=-page_row_count / 2, append=row_count + page_row_count / 2)
    return bool((gaps - page_row_count).clip(0).sum() >= _MIN_SKIPPED_FRACTION * row_count)


def select_pages(
    read_range: RangeReader, chunk: ColumnChunk, offset_index: range, row_indexes: np.ndarray, is_own_file: bool = False
) -> PageSelection | None:
    """Returns None if the whole chunk must be read, or costs little more. offset_index may be an empty byte range.

    If Partita has written the file, only the headers of the selected pages are read, which reveals a damaged entry.
    """
    read_header = functools.cache(lambda offset: pages.read_page_header(read_range, offset, chunk.end))
    if offset_index:
        with suppress(ValueError, LookupError, RecursionError, OverflowError):
            content = read_range(offset_index.start, offset_index.stop).to_pybytes()
            return _build_selection(read_header, chunk, _parse_offset_index(content), row_indexes, is_own_file)
    with suppress(ValueError, LookupError):  # The decoder reports a corrupt chunk.
        if boundaries := _walk_headers(read_range, read_header, chunk, row_indexes):
            return _build_selection(read_header, chunk, boundaries, row_indexes, is_trusted=True)
    return None


def _parse_offset_index(content: bytes) -> _Boundaries:
    offsets, _, first_rows = thrift.decode_integer_table(content, _PAGE_LOCATION_FIELDS).T.tolist()
    return list(zip(offsets, first_rows, strict=True))


def _walk_headers(
    read_range: RangeReader, read_header: _HeaderReader, chunk: ColumnChunk, row_indexes: np.ndarray
) -> _Boundaries | None:
    boundaries: _Boundaries = []
    offset, row_index = chunk.start, 0
    while offset < chunk.end:
        header = read_header(offset)
        if offset > chunk.start or header.type != pages.DICTIONARY_PAGE:
            row_count = _get_row_count(chunk, header)
            if row_count is None or (chunk.is_repeated and not pages.starts_with_row(read_range, chunk, header)):
                return None
            boundaries.append((offset, row_index))
            row_index += row_count
            if len(boundaries) == _SAMPLE_PAGE_COUNT and 2 * row_index < chunk.row_count:  # noqa: SIM102
                if not can_skip_pages(row_indexes, chunk.row_count, row_index / _SAMPLE_PAGE_COUNT):
                    return None
        offset = header.body.stop
        if _exceeds_header_limit(len(boundaries), offset - chunk.start):
            return None
    return boundaries if (offset, row_index) == (chunk.end, chunk.row_count) else None


def _build_selection(
    read_header: _HeaderReader, chunk: ColumnChunk, boundaries: _Boundaries, row_indexes: np.ndarray, is_trusted: bool
) -> PageSelection | None:
    """Raises ValueError if a header contradicts boundaries."""
    offsets, first_rows = np.vstack([boundaries, (chunk.end, chunk.row_count)]).T
    row_counts = np.diff(first_rows)
    if first_rows[0] or row_counts.min() < 0 or offsets[0] < chunk.start or np.diff(offsets).min() <= 0:
        raise ValueError("the page boundaries do not ascend")
    page_indexes = first_rows.searchsorted(row_indexes, "right") - 1
    is_selected = np.bincount(page_indexes, minlength=len(row_counts)) > 0
    is_verified = is_selected if is_trusted else _exclude_longest_gap(is_selected)
    selected = np.flatnonzero(is_selected).tolist()
    if is_selected.all() or _exceeds_header_limit(int(is_verified.sum()), chunk.end - chunk.start):
        return None
    for index in np.flatnonzero(is_verified):
        header = read_header(int(offsets[index]))
        if (header.body.stop, _get_row_count(chunk, header)) != (offsets[index + 1], row_counts[index]):
            raise ValueError("a page header contradicts the page boundaries")
    headers = [read_header(int(offsets[index])) for index in selected]
    dictionary = [read_header(chunk.start)] if any(h.encoding in pages.DICTIONARY_ENCODINGS for h in headers) else []
    if any(header.type != pages.DICTIONARY_PAGE for header in dictionary):
        raise ValueError("the chunk does not start with its dictionary")
    skipped_row_counts = np.cumsum(row_counts * ~is_selected)
    counts = [0] * len(dictionary) + row_counts[selected].tolist()
    row_indexes = row_indexes - skipped_row_counts[page_indexes]
    return PageSelection(chunk, dictionary + headers, counts, row_indexes, dict(boundaries))


def _exclude_longest_gap(is_selected: np.ndarray) -> np.ndarray:
    """Returns a mask of the fewest pages that connect each selected one to the start or the end of the chunk."""
    bounds = np.flatnonzero(np.r_[True, is_selected, True])
    index, mask = np.diff(bounds).argmax(), np.ones_like(is_selected)
    mask[bounds[index] : bounds[index + 1] - 1] = False
    return mask


def _get_row_count(chunk: ColumnChunk, header: PageHeader) -> int | None:
    if header.type == pages.DICTIONARY_PAGE:
        return 0
    if not chunk.is_repeated:
        return header.value_count
    return header.details[pages.V2_ROW_COUNT] if header.type == pages.DATA_PAGE_V2 else None


def _exceeds_header_limit(header_count: int, byte_count: int) -> bool:
    return (header_count - 2 * _SAMPLE_PAGE_COUNT) * thresholds.MIN_COMPRESSED_PAGE_BYTES > byte_count
