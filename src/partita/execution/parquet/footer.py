"""Reads the footer of a Parquet file through an open descriptor."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Self

import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

from partita.execution.direct_io import read_pages

MAGIC = b"PAR1"
_TRAILER_BYTES = 8  # The metadata length as a little-endian uint32, then the magic number.
_FIRST_READ_BYTES = 64 << 10


@dataclass(frozen=True, slots=True)
class ParquetFooter:
    content: bytes
    """The serialized file metadata and the trailer."""

    @classmethod
    def from_serialized_metadata(cls, metadata: bytes) -> Self:
        return cls(metadata + len(metadata).to_bytes(_TRAILER_BYTES - len(MAGIC), "little") + MAGIC)

    @property
    def serialized_metadata(self) -> bytes:
        return self.content[:-_TRAILER_BYTES]

    def compute_hash(self) -> str:
        return xxhash.xxh3_64_hexdigest(self.content)

    def parse_metadata(self) -> pq.FileMetaData:
        """Raises ValueError if the metadata is corrupt."""
        try:
            return pq.read_metadata(pa.BufferReader(MAGIC + self.content))
        except OSError as error:  # PyArrow reports Thrift errors as OSError.
            raise ValueError(str(error).strip()) from error


def read_footer(descriptor: int, size_bytes: int) -> ParquetFooter:
    """Raises ValueError if the file does not end in a Parquet footer."""
    tail = _read_tail(descriptor, size_bytes, min(size_bytes, _FIRST_READ_BYTES))
    footer_bytes = int.from_bytes(tail[-_TRAILER_BYTES : -len(MAGIC)], "little") + _TRAILER_BYTES
    if not tail.endswith(MAGIC) or footer_bytes > size_bytes - len(MAGIC):
        raise ValueError("it has no Parquet footer, so it is truncated or not a Parquet file")
    if footer_bytes > len(tail):
        tail = _read_tail(descriptor, size_bytes, footer_bytes)
    return ParquetFooter(tail[-footer_bytes:])


def list_leaf_indexes(metadata: pq.FileMetaData, column_names: Iterable[str]) -> list[int]:
    prefixes = tuple(f"{name.lower()}." for name in column_names)
    paths = (f"{metadata.schema.column(index).path.lower()}." for index in range(metadata.num_columns))
    return [index for index, path in enumerate(paths) if path.startswith(prefixes)]


def list_column_ranges(
    metadata: pq.FileMetaData, row_group_indexes: Iterable[int], leaf_indexes: Sequence[int]
) -> list[range]:
    """Returns the byte range of each chunk of the leaf columns in the row groups."""
    ranges = []
    for row_group in map(metadata.row_group, row_group_indexes):
        for chunk in map(row_group.column, leaf_indexes):
            start = chunk.dictionary_page_offset or chunk.data_page_offset
            ranges.append(range(start, start + chunk.total_compressed_size))
    return ranges


def _read_tail(descriptor: int, size_bytes: int, byte_count: int) -> bytes:
    return bytes(read_pages(descriptor, size_bytes - byte_count, size_bytes))
