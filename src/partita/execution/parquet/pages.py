"""Column chunks and their pages. The constants are field ids and values in the format's parquet.thrift."""

import re
import zlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

import cramjam
import numpy as np
import pyarrow as pa
from numpy.typing import DTypeLike, NDArray

from partita.duckdb_adapter.file_system import RangeReader
from partita.execution.parquet import thrift
from partita.files.interface import PAGE_BYTES

DATA_PAGE, DICTIONARY_PAGE, DATA_PAGE_V2 = 0, 2, 3
PLAIN, RLE, DELTA_LENGTH, DELTA = 0, 3, 6, 7
DICTIONARY_ENCODINGS = (2, 8)
CODECS = {
    "UNCOMPRESSED": None,
    "ZSTD": "zstd",
    "SNAPPY": "snappy",
    "GZIP": "gzip",
    "BROTLI": "brotli",
    "LZ4": "lz4_raw",
}
"""The name in pa.decompress of each codec that PyArrow's metadata names."""
_VALUE_COUNT, _ENCODING, DEFINITION_ENCODING, REPETITION_ENCODING = range(1, 5)
V2_ROW_COUNT, _V2_ENCODING, V2_DEFINITION_BYTES, V2_REPETITION_BYTES, V2_IS_COMPRESSED = range(3, 8)
LENGTH_BYTES = 4
_TYPE, _UNCOMPRESSED_SIZE, _COMPRESSED_SIZE, _CRC = range(1, 5)
_DETAILS = {DATA_PAGE: 5, DICTIONARY_PAGE: 7, DATA_PAGE_V2: 8}
_INTEGER_FIELD = rb"\x15[\x80-\xff]*[\0-\x7f]"
_HEADER_WITHOUT_CRC = re.compile(rb"(?:%s){3}[\x2c\x5c]" % _INTEGER_FIELD)
"""Three integer fields, and then the details of a data page."""
_DICTIONARY_HEADER_WITHOUT_CRC = re.compile(rb"(?:%s){2}(%s)\x4c(?:%s){2}[\x11\x12]?\0\0" % ((_INTEGER_FIELD,) * 3))
_READ_SIZES = (64, 4 << 10, 12 << 10, 256 << 10, 16 << 20)
"""A header does not state its length, and may hold statistics with whole values."""
_CRC_READ_BYTES = 4 << 20


@dataclass(slots=True, eq=False)
class ColumnChunk:
    column_name: str
    leaf_index: int
    start: int
    data_start: int
    """After the dictionary page, if the footer locates it."""
    end: int
    codec: str
    row_count: int
    value_count: int
    max_repetition_level: int
    decoded_bytes: float
    has_offset_index: bool
    is_text: bool
    """Whether it has long values that text_reader can decode."""

    @property
    def is_repeated(self) -> bool:
        """Each row has at least one value, which may be a NULL or an empty list."""
        return self.value_count != self.row_count


class PageHeader(NamedTuple):
    type: int
    offset: int
    body: range
    """The file offsets of the compressed bytes."""
    uncompressed_bytes: int
    crc: int | None
    details: dict[int, int]
    """The header of the page's type."""

    @property
    def value_count(self) -> int:
        return self.details[_VALUE_COUNT]

    @property
    def encoding(self) -> int:
        return self.details[_V2_ENCODING if self.type == DATA_PAGE_V2 else _ENCODING]

    @property
    def level_bytes(self) -> int:
        """Of the definition and repetition levels that precede the compressed bytes."""
        if self.type != DATA_PAGE_V2:
            return 0
        return self.details[V2_DEFINITION_BYTES] + self.details[V2_REPETITION_BYTES]


def read_page_header(read_range: RangeReader, offset: int, chunk_end: int, min_read_bytes: int = 0) -> PageHeader:
    """Raises ValueError if no header starts at offset."""
    content = b""
    for byte_count in (size for size in _READ_SIZES if size >= min_read_bytes):
        end = offset + byte_count + -(offset + byte_count) % PAGE_BYTES
        content += read_range(min(offset + len(content), chunk_end), min(end, chunk_end)).to_pybytes()
        try:
            fields, structs, header_bytes = thrift.read_integers(content, 0)
            body = range(offset + header_bytes, offset + header_bytes + max(fields[_COMPRESSED_SIZE], 0))
            crc = fields[_CRC] & 0xFFFFFFFF if _CRC in fields else None
            details = structs[_DETAILS[fields[_TYPE]]] if fields[_TYPE] in _DETAILS else {}
            return PageHeader(fields[_TYPE], offset, body, fields[_UNCOMPRESSED_SIZE], crc, details)
        except (LookupError, RecursionError):
            continue
    raise ValueError(f"the page header at offset {offset} is corrupt")


def encode_plain_page_header(value_count: int, uncompressed_bytes: int, body: pa.Buffer, has_crc: bool) -> bytes:
    fields = dict(enumerate(map(thrift.encode_int32, (DATA_PAGE, uncompressed_bytes, len(body))), start=1))
    fields |= {_CRC: _encode_crc(body)} if has_crc else {}
    details = dict(enumerate(map(thrift.encode_int32, (value_count, PLAIN, RLE, RLE)), start=1))
    return thrift.encode_struct(fields | {_DETAILS[DATA_PAGE]: thrift.encode_struct_field(details)})


def add_page_checksums(chunk: pa.Buffer) -> Iterator[tuple[int, bytes, pa.Buffer]]:
    """Yields for each page its offset in chunk, a header with a CRC, and its body."""
    offset = 0
    while offset < len(chunk):
        body = read_page_header(lambda start, end: chunk[start:end], offset, len(chunk)).body
        fields, content = thrift.decode_struct(chunk[offset : body.start].to_pybytes()), chunk[body.start : body.stop]
        yield offset, thrift.encode_struct(fields | {_CRC: _encode_crc(content)}), content
        offset = body.stop


def verify_page(
    read_range: RangeReader,
    chunk: ColumnChunk,
    offset: int,
    data_end: int,
    checks_gzip: bool,
    check_levels: Callable[[RangeReader, ColumnChunk, PageHeader], None] | None,
) -> int:
    """Returns the offset of the next page to verify, or raises ValueError. All data pages have a CRC, or none.

    check_levels is called for each page without a CRC.
    """
    is_gzip = checks_gzip and chunk.codec == "GZIP"
    prefix = b"" if is_gzip or check_levels else read_range(offset, min(offset + 32, chunk.end)).to_pybytes()
    if _HEADER_WITHOUT_CRC.match(prefix):  # The patterns are much faster than read_page_header.
        return chunk.end
    if match := _DICTIONARY_HEADER_WITHOUT_CRC.match(prefix):
        return offset + match.end() + thrift.read_varint(match[1], 1)[0] // 2
    try:
        header = read_page_header(read_range, offset, chunk.end)
    except ValueError:  # Old versions of parquet-mr omit the dictionary page's header from the size of a chunk.
        header = read_page_header(read_range, offset, data_end)
    if header.crc is not None:
        crc = 0
        for start in header.body[::_CRC_READ_BYTES]:
            crc = zlib.crc32(read_range(start, min(start + _CRC_READ_BYTES, header.body.stop)), crc)
        if crc != header.crc:
            raise ValueError("the CRC of a page does not match")
    elif is_gzip or check_levels:
        if is_gzip:
            _verify_gzip_stream(read_range, header)
        if check_levels:
            check_levels(read_range, chunk, header)
    elif header.type != DICTIONARY_PAGE:
        return chunk.end
    return header.body.stop


def decompress_page(content: pa.Buffer, size_bytes: int, codec: str) -> pa.Buffer:
    if codec != "snappy":
        return pa.decompress(content, size_bytes, codec)
    if thrift.read_varint(content[:5].to_pybytes(), 0)[0] != size_bytes:
        raise ValueError("a Snappy page differs from the size in its header")
    page = pa.allocate_buffer(size_bytes)
    try:
        cramjam.snappy.decompress_raw_into(content, page)  # It is 1.5 times as fast as PyArrow.
    except cramjam.DecompressionError as error:
        raise ValueError(str(error)) from error
    return page


def starts_with_row(read_range: RangeReader, chunk: ColumnChunk, header: PageHeader) -> bool:
    """For a page of version 2. The format requires it, but older writers divided rows between pages."""
    content = read_range(header.body.start, header.body.start + 8).to_pybytes()
    first_byte = content[thrift.read_varint(content, 0)[1]]
    return not first_byte % (1 << chunk.max_repetition_level.bit_length())


def decode_runs(content: bytes, bit_width: int, count: int, dtype: DTypeLike = np.int64) -> NDArray[Any]:
    """Decodes the hybrid of repeated and bit-packed runs."""
    values, lengths, packed_runs = [], [], []
    offset = index = 0
    while index < count:
        header, start = thrift.read_varint(content, offset)
        length, is_packed = divmod(header, 2)
        offset = start + (length * bit_width if is_packed else (bit_width + 7) // 8)
        if is_packed:
            packed_runs.append(content[start:offset])
        values.append(-1 if is_packed else int.from_bytes(content[start:offset][:4], "little"))
        lengths.append(min(length * 8 if is_packed else length, count - index))
        if lengths[-1] == count and not is_packed and offset <= len(content):  # As in each page without NULLs.
            return np.full(count, values[-1], np.int64).astype(dtype, copy=False)
        index += lengths[-1]
    if offset > len(content):
        raise ValueError("the last run of a page is truncated")
    run_values = np.array(values, np.int64)
    result, mask = run_values.astype(dtype).repeat(lengths), (run_values < 0).repeat(lengths)
    packed_count = int(np.count_nonzero(mask))
    bits = np.unpackbits(
        np.frombuffer(b"".join(packed_runs), np.uint8), count=packed_count * bit_width, bitorder="little"
    )
    result[mask] = bits.reshape(packed_count, bit_width) @ (1 << np.arange(bit_width)).astype(dtype)
    return result


def _encode_crc(body: pa.Buffer) -> thrift.Field:
    """The field is a signed integer."""
    return thrift.encode_int32((zlib.crc32(body) ^ 1 << 31) - (1 << 31))


def _verify_gzip_stream(read_range: RangeReader, header: PageHeader) -> None:
    """DuckDB ignores its checksum. A page of version 2 may be stored uncompressed."""
    value_bytes = header.uncompressed_bytes - header.level_bytes
    if value_bytes and len(header.body) != header.uncompressed_bytes:
        try:
            pa.decompress(read_range(header.body.start + header.level_bytes, header.body.stop), value_bytes, "gzip")
        except OSError as error:
            raise ValueError("the gzip stream of a page is damaged") from error
