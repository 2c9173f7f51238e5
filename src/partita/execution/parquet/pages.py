"""The header of a Parquet page. The constants are field ids and values in the format's parquet.thrift."""

import re
from dataclasses import dataclass

import pyarrow as pa

from partita.duckdb_adapter.file_system import RangeReader
from partita.execution.parquet import thrift

DATA_PAGE, DICTIONARY_PAGE, DATA_PAGE_V2 = 0, 2, 3
PLAIN, PLAIN_DICTIONARY, RLE, RLE_DICTIONARY = 0, 2, 3, 8
_TYPE, _UNCOMPRESSED_SIZE, _COMPRESSED_SIZE, _CRC = range(1, 5)
_DETAILS = {DATA_PAGE: 5, DICTIONARY_PAGE: 7, DATA_PAGE_V2: 8}
_HEADER_WITHOUT_CRC = re.compile(rb"(?:\x15[\x80-\xff]*[\0-\x7f]){3}[\x2c\x5c]")
"""Three integer fields, and then the details of a data page."""
_READ_SIZES = (256, 16 << 10, 16 << 20)
"""A header does not state its length, and may hold statistics with whole values."""


@dataclass(frozen=True, slots=True)
class PageHeader:
    type: int
    body: range
    """The file offsets of the compressed bytes."""
    uncompressed_bytes: int
    crc: int | None
    details: thrift.Fields
    """The header of the page's type."""

    @property
    def value_count(self) -> int:
        return self.get_detail(1)

    @property
    def level_bytes(self) -> int:
        """Of the definition and repetition levels that precede the compressed bytes."""
        return self.get_detail(5) + self.get_detail(6) if self.type == DATA_PAGE_V2 else 0

    def get_detail(self, field_id: int) -> int:
        return thrift.decode_integer(self.details[field_id])


def read_page_header(read_range: RangeReader, offset: int, chunk_end: int) -> PageHeader:
    """Raises ValueError if no header starts at offset."""
    for byte_count in _READ_SIZES:
        content = read_range(offset, min(offset + byte_count, chunk_end)).to_pybytes()
        try:
            fields, header_bytes = thrift.read_struct(content, 0)
            page_type, start = thrift.decode_integer(fields[_TYPE]), offset + header_bytes
            return PageHeader(
                page_type,
                range(start, start + max(thrift.decode_integer(fields[_COMPRESSED_SIZE]), 0)),
                thrift.decode_integer(fields[_UNCOMPRESSED_SIZE]),
                thrift.decode_integer(fields[_CRC]) & 0xFFFFFFFF if _CRC in fields else None,
                thrift.decode_struct(fields[_DETAILS[page_type]].content) if page_type in _DETAILS else {},
            )
        except (LookupError, RecursionError):
            continue
    raise ValueError(f"the page header at offset {offset} is corrupt")


def is_data_page_without_crc(content: pa.Buffer) -> bool:
    """Tests the start of a header, which is much faster than read_page_header. False proves nothing."""
    return _HEADER_WITHOUT_CRC.match(content) is not None
