"""Reads the header of a Parquet page."""

from dataclasses import dataclass

from partita.duckdb_adapter.file_system import RangeReader
from partita.execution.parquet import thrift

_UNCOMPRESSED_SIZE, _COMPRESSED_SIZE, _CRC, _DICTIONARY_HEADER = 2, 3, 4, 7
_VALUE_COUNT = 1
_READ_SIZES = (256, 16 << 10, 16 << 20)
"""A header does not state its length, and may hold statistics with whole values."""


@dataclass(frozen=True, slots=True)
class PageHeader:
    body: range
    """The file offsets of the compressed bytes."""
    uncompressed_bytes: int
    crc: int | None
    dictionary_size: int
    """The number of values of a dictionary page, and otherwise 0."""


def read_page_header(read_range: RangeReader, offset: int, chunk_end: int) -> PageHeader:
    """Raises ValueError if no header starts at offset."""
    for byte_count in _READ_SIZES:
        content = read_range(offset, min(offset + byte_count, chunk_end)).to_pybytes()
        try:
            fields, header_bytes = thrift.read_struct(content, 0)
            start = offset + header_bytes
            dictionary = fields.get(_DICTIONARY_HEADER)
            return PageHeader(
                range(start, start + max(thrift.decode_integer(fields[_COMPRESSED_SIZE]), 0)),
                thrift.decode_integer(fields[_UNCOMPRESSED_SIZE]),
                thrift.decode_integer(fields[_CRC]) & 0xFFFFFFFF if _CRC in fields else None,
                thrift.decode_integer(thrift.decode_struct(dictionary.content)[_VALUE_COUNT]) if dictionary else 0,
            )
        except (LookupError, RecursionError):
            continue
    raise ValueError(f"the page header at offset {offset} is corrupt")
