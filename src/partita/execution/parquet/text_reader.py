"""Decodes a chunk of long strings or blobs into views of its decompressed pages, so that no value is copied.

It handles the plain and dictionary encodings of a column that is not nested. For anything else, and for corrupt
content, it raises ValueError, LookupError or OSError.
"""

import itertools
from collections.abc import Iterator
from contextlib import suppress

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from partita.duckdb_adapter.file_system import RangeReader, VirtualFile
from partita.execution.arrow.string_views import build_views, get_unaligned_words, take_views
from partita.execution.arrow.utf8 import validate_utf8
from partita.execution.parquet import pages, thrift
from partita.model import thresholds

CODECS = frozenset({"ZSTD", "SNAPPY", "GZIP"})
ENCODINGS = frozenset({"PLAIN", "PLAIN_DICTIONARY", "RLE_DICTIONARY", "RLE", "BIT_PACKED"})
_ENCODING, _LEVEL_ENCODING, _V2_ENCODING, _V2_LEVEL_BYTES, _V2_REPETITION_BYTES, _V2_IS_COMPRESSED = range(2, 8)
"""Field ids in the two versions of a data page's header."""
_LENGTH_BYTES = 4


def decode_text_chunk(
    read_range: RangeReader, chunk: range, codec: str, row_count: int, is_optional: bool, view_type: pa.DataType
) -> Iterator[pa.Array]:
    dictionary = pa.array([], view_type)
    offset = chunk.start
    while row_count:
        header = pages.read_page_header(read_range, offset, chunk.stop)
        offset = header.body.stop
        if header.type == pages.DICTIONARY_PAGE:
            stream = _open_values(read_range, header.body, codec, header.uncompressed_bytes)
            dictionary = pa.concat_arrays([dictionary[:0], *_decode_plain(stream, header.value_count, view_type)])
        elif 0 <= header.value_count <= row_count:
            row_count -= header.value_count
            yield from _decode_data_page(read_range, header, codec, is_optional, dictionary)
        else:
            raise ValueError("the pages have more values than the row group has rows")


def _decode_data_page(
    read_range: RangeReader, header: pages.PageHeader, codec: str, is_optional: bool, dictionary: pa.Array
) -> Iterator[pa.Array]:
    if header.type == pages.DATA_PAGE and (header.get_detail(_LEVEL_ENCODING) == pages.RLE or not is_optional):
        encoding = header.get_detail(_ENCODING)
        stream = _open_values(read_range, header.body, codec, header.uncompressed_bytes)
        levels = stream.read(int.from_bytes(stream.read(_LENGTH_BYTES), "little")) if is_optional else b""
    elif header.type == pages.DATA_PAGE_V2 and not header.get_detail(_V2_REPETITION_BYTES):
        encoding, level_bytes = header.get_detail(_V2_ENCODING), header.get_detail(_V2_LEVEL_BYTES)
        levels = read_range(header.body.start, header.body.start + level_bytes).to_pybytes()
        page_codec = None if header.details.get(_V2_IS_COMPRESSED) == thrift.FALSE else codec
        stream = _open_values(
            read_range, header.body[level_bytes:], page_codec, header.uncompressed_bytes - level_bytes
        )
    else:
        raise ValueError("the page has an unusual layout")
    is_valid = _decode_runs(levels, 1, header.value_count) > 0 if is_optional else np.ones(header.value_count, bool)
    valid_indexes = np.flatnonzero(is_valid)
    if not len(valid_indexes) or encoding == pages.PLAIN:
        pieces = _decode_plain(stream, len(valid_indexes), dictionary.type)
    elif encoding in (pages.PLAIN_DICTIONARY, pages.RLE_DICTIONARY):
        bit_width = stream.read(1)[0]
        pieces = iter([take_views(dictionary, _decode_runs(stream.read(), bit_width, len(valid_indexes)))])
    else:
        raise ValueError(f"the page has encoding {encoding}")
    start = value_count = 0
    for values in pieces:
        value_count += len(values)
        end = int(valid_indexes[value_count - 1]) + 1
        mask = is_valid[start:end]
        yield values if len(values) == len(mask) else take_views(values, np.cumsum(mask) - 1, mask)
        start = end
    if start < len(is_valid):
        yield pa.nulls(len(is_valid) - start, dictionary.type)


def _open_values(read_range: RangeReader, body: range, codec: str | None, size_bytes: int) -> pa.NativeFile:
    if codec is None or not body:
        return pa.BufferReader(bytearray(read_range(body.start, body.stop)))
    if size_bytes <= thresholds.MAX_WHOLE_PAGE_BYTES or codec == "SNAPPY":
        return pa.BufferReader(pa.decompress(read_range(body.start, body.stop), size_bytes, codec))
    file = VirtualFile(read_range, body.stop)
    file.seek(body.start)
    return pa.CompressedInputStream(pa.PythonFile(file, "r"), codec)


def _decode_plain(stream: pa.NativeFile, value_count: int, view_type: pa.DataType) -> Iterator[pa.Array]:
    """Each value follows its length."""
    remainder = np.empty(0, np.uint8)
    while value_count > 0:
        content = _read_piece(stream, remainder)
        offsets = _find_values(content, value_count)
        remainder, value_count = content[offsets[-1] :], value_count + 1 - len(offsets)
        if view_type == pa.string_view():
            get_unaligned_words(content)[offsets[:-1]] = 0  # No character can span two values.
            validate_utf8(content[: offsets[-1]])
        if len(offsets) > 1:
            yield build_views(content, offsets[:-1] + _LENGTH_BYTES, np.diff(offsets) - _LENGTH_BYTES, view_type)


def _read_piece(stream: pa.NativeFile, remainder: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """Returns remainder, which is the start of a value, and at least the rest of that value."""
    if isinstance(stream, pa.BufferReader) and not len(remainder):
        buffer = stream.read_buffer()
        content = np.frombuffer(buffer.parent, np.uint8)[-len(buffer) :] if buffer else remainder  # It is writable.
    else:
        length = int.from_bytes(remainder[:_LENGTH_BYTES].tobytes(), "little")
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
            offsets.append(offset := offset + read_length(offset) + _LENGTH_BYTES)
    return np.array(offsets if offset <= len(content) else offsets[:-1], np.int64)


def _decode_runs(content: bytes, bit_width: int, count: int) -> NDArray[np.int64]:
    """Decodes the hybrid of repeated and bit-packed runs."""
    values = np.empty(count, np.int64)
    offset = index = 0
    while index < count:
        header, start = thrift.read_varint(content, offset)
        length, is_packed = divmod(header, 2)
        offset = start + (length * bit_width if is_packed else (bit_width + 7) // 8)
        run = np.frombuffer(content, np.uint8, offset - start, start)
        if is_packed:
            length *= 8
            bits = np.unpackbits(run, bitorder="little").reshape(length, bit_width)[: count - index]
            values[index : index + length] = bits @ (1 << np.arange(bit_width))
        else:
            values[index : index + length] = int.from_bytes(run[:4].tobytes(), "little")
        index += length
    return values
