"""Decodes a chunk of long strings or blobs into views of its decompressed pages, so that no value is copied.

It handles the plain, dictionary and delta encodings of a column that is not nested. For anything else, and for corrupt
content, it raises ValueError, LookupError or OSError.
"""

import io
import itertools
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from partita.duckdb_adapter.file_system import RangeReader, VirtualFile
from partita.execution.arrow.fingerprint import NULL_ENDS, gather_ends
from partita.execution.arrow.row_sizes import cut_by_size
from partita.execution.arrow.string_views import build_views, get_unaligned_words, take_views
from partita.execution.context import TaskContext
from partita.execution.parquet import lz4, pages, snappy
from partita.execution.parquet.delta_encodings import read_delta_values
from partita.execution.parquet.pages import LENGTH_BYTES, decode_runs
from partita.execution.parquet.piece_reader import PieceReader
from partita.execution.spill import ValueFile, parse_reference_length
from partita.model import thresholds

ENCODINGS = frozenset({"PLAIN", "PLAIN_DICTIONARY", "RLE_DICTIONARY", "RLE", "BIT_PACKED"})
DELTA_ENCODINGS = frozenset({"DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"})
"""PyArrow decodes these faster, but each page whole."""
_PIECE_DECOMPRESSORS = {"snappy": snappy.decompress_pieces, "lz4_raw": lz4.decompress_pieces}
_MEMORY_PER_PAGE_BYTE = 6
"""The _PIECE_DECOMPRESSORS are far slower than a library, so they get only pages that endanger the memory limit."""
_BUFFER_BYTES = 256 << 10
_HEADER_READ_BYTES = 12 << 10
"""PyArrow stores the least and the greatest value in a page header, each of up to 4 KiB."""
_Values = tuple[pa.Array, np.ndarray]
"""Views, and their gather_ends."""
_DictionaryReader = Callable[[np.ndarray], Iterator[_Values]]
"""Yields the dictionary entries with the given indexes."""
Reporter = Callable[[np.ndarray, np.ndarray], None]
"""Receives row indexes in the chunk, and their ends."""


def decode_text_chunk(
    read_range: RangeReader, chunk: pages.ColumnChunk, is_optional: bool, report: Reporter, context: TaskContext
) -> Iterator[pa.Array]:
    """Yields binary views. Zeros separate the values in their buffers, as validate_string_views requires."""
    dictionary = _load_dictionary([])
    offset, row_count, codec = chunk.start, chunk.row_count, pages.CODECS[chunk.codec]
    open_values = partial(_open_values, read_range, context.memory_limit_bytes)
    while row_count:
        header = pages.read_page_header(read_range, offset, chunk.end, _HEADER_READ_BYTES)
        offset = header.body.stop
        if header.type == pages.DICTIONARY_PAGE:
            stream = open_values(header.body, codec, header.uncompressed_bytes)
            pieces = _decode_plain(stream, header.value_count)
            is_oversized = header.uncompressed_bytes > context.budget.sort_bytes
            dictionary = _spill_dictionary(pieces, context) if is_oversized else _load_dictionary(pieces)
        elif 0 <= header.value_count <= row_count:
            first_row, row_count = chunk.row_count - row_count, row_count - header.value_count
            yield from _decode_data_page(
                read_range, open_values, header, codec, is_optional, dictionary, first_row, report
            )
        else:
            raise ValueError("the pages have more values than the row group has rows")


def _load_dictionary(pieces: Iterable[_Values]) -> _DictionaryReader:
    arrays, end_arrays = zip((pa.array([], pa.binary_view()), NULL_ENDS[:0]), *pieces, strict=True)
    entries, ends = pa.concat_arrays(arrays), np.concatenate(end_arrays)
    return lambda indexes: iter([(take_views(entries, indexes), ends[indexes])])


def _spill_dictionary(pieces: Iterable[_Values], context: TaskContext) -> _DictionaryReader:
    """Stores each entry on local disk in the plain encoding."""
    file = ValueFile(context.spill_directory)
    references: list[bytes | None] = []
    for array, _ in pieces:
        entries = (scalar.as_py() for scalar in array)
        references += file.append_values(len(entry).to_bytes(LENGTH_BYTES, "little") + entry for entry in entries)
    sizes = np.fromiter(map(parse_reference_length, references), np.int64)

    def read_entries(indexes: np.ndarray) -> Iterator[_Values]:
        for row_slice in cut_by_size(sizes[indexes], thresholds.PAGE_PIECE_BYTES):
            values = file.read_values(references[index] for index in indexes[row_slice])
            yield from _decode_plain(pa.BufferReader(bytearray().join(filter(None, values))), len(values))

    return read_entries


def _decode_data_page(
    read_range: RangeReader,
    open_values: Callable[[range, str | None, int], pa.NativeFile],
    header: pages.PageHeader,
    codec: str | None,
    is_optional: bool,
    read_entries: _DictionaryReader,
    first_row: int,
    report: Reporter,
) -> Iterator[pa.Array]:
    if header.type == pages.DATA_PAGE and (header.details[pages.DEFINITION_ENCODING] == pages.RLE or not is_optional):
        stream = open_values(header.body, codec, header.uncompressed_bytes)
        levels = stream.read(int.from_bytes(stream.read(LENGTH_BYTES), "little")) if is_optional else b""
    elif header.type == pages.DATA_PAGE_V2 and not header.details[pages.V2_REPETITION_BYTES]:
        level_bytes = header.level_bytes
        levels = read_range(header.body.start, header.body.start + level_bytes).to_pybytes()
        page_codec = codec if header.details.get(pages.V2_IS_COMPRESSED, True) else None
        stream = open_values(header.body[level_bytes:], page_codec, header.uncompressed_bytes - level_bytes)
    else:
        raise ValueError("the page has an unusual layout")
    is_valid = decode_runs(levels, 1, header.value_count) > 0 if is_optional else np.ones(header.value_count, bool)
    valid_indexes = np.flatnonzero(is_valid)
    if null_count := len(is_valid) - len(valid_indexes):
        report(first_row + np.flatnonzero(~is_valid), NULL_ENDS.repeat(null_count))
    if not len(valid_indexes) or header.encoding == pages.PLAIN:
        pieces = _decode_plain(stream, len(valid_indexes))
    elif header.encoding in pages.DICTIONARY_ENCODINGS:
        bit_width = stream.read(1)[0]
        indexes = decode_runs(stream.read(header.uncompressed_bytes), bit_width, len(valid_indexes))
        pieces = read_entries(indexes)
    elif header.encoding in (pages.DELTA_LENGTH, pages.DELTA):
        pieces = _decode_values(read_delta_values(stream, len(valid_indexes), header.encoding == pages.DELTA))
    else:
        raise ValueError(f"the page has encoding {header.encoding}")
    start = value_count = 0
    for values, ends in pieces:
        report(first_row + valid_indexes[value_count : value_count + len(ends)], ends)
        value_count += len(values)
        end = int(valid_indexes[value_count - 1]) + 1
        mask = is_valid[start:end]
        yield values if len(values) == len(mask) else take_views(values, np.cumsum(mask) - 1, mask)
        start = end
    if start < len(is_valid):
        yield pa.nulls(len(is_valid) - start, pa.binary_view())


def _open_values(
    read_range: RangeReader, memory_limit_bytes: int, body: range, codec: str | None, size_bytes: int
) -> pa.NativeFile:
    if not body or (codec is None and len(body) <= thresholds.MAX_WHOLE_PAGE_BYTES):
        return pa.BufferReader(bytearray(read_range(body.start, body.stop)))
    if codec in _PIECE_DECOMPRESSORS and is_too_large(size_bytes, memory_limit_bytes):
        pieces = _PIECE_DECOMPRESSORS[codec](read_range, body, size_bytes)
        return pa.PythonFile(io.BufferedReader(PieceReader(pieces)), "r")
    if codec and (size_bytes <= thresholds.MAX_WHOLE_PAGE_BYTES or codec in _PIECE_DECOMPRESSORS):
        return pa.BufferReader(pages.decompress_page(read_range(body.start, body.stop), size_bytes, codec))
    file = VirtualFile(read_range, body.stop)
    file.seek(body.start)
    stream = pa.PythonFile(file, "r")
    return pa.CompressedInputStream(stream, codec) if codec else pa.BufferedInputStream(stream, _BUFFER_BYTES)


def is_too_large(size_bytes: float, memory_limit_bytes: int) -> bool:
    """Whether a page of this size should be decoded in pieces, even if that is slower."""
    return size_bytes > memory_limit_bytes // _MEMORY_PER_PAGE_BYTE


def _decode_values(values: Iterable[bytes]) -> Iterator[_Values]:
    content, count = bytearray(), 0
    for value in values:
        content += len(value).to_bytes(LENGTH_BYTES, "little") + value
        count += 1
        if len(content) >= thresholds.PAGE_PIECE_BYTES:
            yield from _decode_plain(pa.BufferReader(content), count)
            content, count = bytearray(), 0
    yield from _decode_plain(pa.BufferReader(content), count)


def _decode_plain(stream: pa.NativeFile, value_count: int) -> Iterator[_Values]:
    """Each value follows its length."""
    remainder = np.empty(0, np.uint8)
    while value_count > 0:
        content = _read_piece(stream, remainder)
        offsets = _find_values(content, value_count)
        remainder, value_count = content[offsets[-1] :], value_count + 1 - len(offsets)
        if len(offsets) > 1:
            ends = gather_ends(content, offsets)
            get_unaligned_words(content)[offsets[:-1]] = 0
            starts = offsets[:-1] + LENGTH_BYTES
            yield build_views(content[: offsets[-1]], starts, offsets[1:] - starts), ends


def _read_piece(stream: pa.NativeFile, remainder: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """Returns remainder, which is the start of a value, and at least the rest of that value."""
    if isinstance(stream, pa.BufferReader) and not len(remainder):
        buffer = stream.read_buffer()
        content = np.frombuffer(buffer.parent, np.uint8)[-len(buffer) :] if buffer else remainder  # It is writable.
    else:
        length = int.from_bytes(remainder[:LENGTH_BYTES].tobytes(), "little")
        content = np.frombuffer(pa.allocate_buffer(length + thresholds.PAGE_PIECE_BYTES), np.uint8)
        content[: len(remainder)] = remainder
        content = content[: len(remainder) + stream.readinto(content[len(remainder) :])]
    if len(content) == len(remainder):
        raise ValueError("the page ends within a value")
    return content


def _find_values(content: NDArray[np.uint8], max_count: int) -> NDArray[np.int64]:
    """Returns the boundaries of the values that are complete."""
    offset, offsets, read_length = 0, [0], get_unaligned_words(content).item
    with suppress(IndexError):
        for _ in itertools.repeat(None, max_count):
            offsets.append(offset := offset + read_length(offset) + LENGTH_BYTES)
    return np.array(offsets if offset <= len(content) else offsets[:-1], np.int64)
