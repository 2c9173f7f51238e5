"""Builds a Parquet file from the unchanged pages of other Parquet files.

The constants are field ids in the format's parquet.thrift.
"""

import functools
import itertools
import json
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial

import pyarrow as pa
import xxhash

from partita.execution.file_writer import DurableFileWriter
from partita.execution.parquet import thrift
from partita.execution.parquet.footer import MAGIC, TRAILER_BYTES, ParquetFooter
from partita.execution.parquet.page_selection import PageSelection
from partita.execution.parquet.pages import DICTIONARY_PAGE, PLAIN, RLE, add_page_checksums
from partita.execution.parquet.schema import BYTE_ARRAY, FILE_SCHEMA, SchemaNode, parse_schema
from partita.model.task import merge_geometry_columns
from partita.model.version import __version__

_FILE_VERSION, _, _FILE_ROW_COUNT, _FILE_ROW_GROUPS, _FILE_KEY_VALUES, _FILE_WRITER, _FILE_COLUMN_ORDERS = range(1, 8)
_GROUP_COLUMNS, _GROUP_UNCOMPRESSED_SIZE, _GROUP_ROW_COUNT, _GROUP_OFFSET, _GROUP_SIZE = 1, 2, 3, 5, 6
_CHUNK_OFFSET, _CHUNK_METADATA = 2, 3
_CHUNK_OFFSET_INDEX = (4, 5)
_VALUE_COUNT, _UNCOMPRESSED_SIZE, _COMPRESSED_SIZE, _DATA_OFFSET, _DICTIONARY_OFFSET = 5, 6, 7, 9, 11
_PAGE_OFFSETS = (_DATA_OFFSET, _DICTIONARY_OFFSET)
_PAGE_LOCATIONS = 0
"""No field of the format: a ChunkWriter returns its offset index under this id."""
WRITER_PREFIX = "partita version "
CODEC_IDS = {"snappy": 1, "zstd": 6}
_KEY, _VALUE = 1, 2
_TYPE_DEFINED_ORDER = thrift.decode_struct(b"\x1c\0\0")

ChunkWriter = Callable[[DurableFileWriter], thrift.Fields]
"""Writes the pages of a column chunk, and returns its metadata with offsets that count from the first page."""


def split_file(content: pa.Buffer, has_page_checksums: bool = False) -> list[tuple[SchemaNode, list[ChunkWriter]]]:
    """Returns the columns of a Parquet file that has one row group, or none."""
    end = len(content) - TRAILER_BYTES
    metadata = content[end - int.from_bytes(content[end : end + 4], "little") : end].to_pybytes()
    row_groups = thrift.decode_struct_list(thrift.decode_struct(metadata)[_FILE_ROW_GROUPS])
    assert len(row_groups) <= 1
    chunks: list[ChunkWriter] = []
    copy_chunk = _copy_chunk_with_checksums if has_page_checksums else _copy_chunk
    for chunk in thrift.decode_struct_list(row_groups[0][_GROUP_COLUMNS]) if row_groups else ():
        chunks.append(partial(copy_chunk, content, thrift.decode_struct(chunk[_CHUNK_METADATA].content)))
    return [
        (node, chunks[node.leaf_indexes.start : node.leaf_indexes.stop])
        for node in parse_schema(metadata).root.children
    ]


def describe_plain_chunk(
    name: str, codec: str, value_count: int, uncompressed_bytes: int, size_bytes: int
) -> thrift.Fields:
    fields = [
        thrift.encode_int32(BYTE_ARRAY),
        thrift.encode_list([thrift.encode_int32(PLAIN), thrift.encode_int32(RLE)]),
        thrift.encode_list([thrift.encode_binary(name.encode())]),
        thrift.encode_int32(CODEC_IDS[codec]),
        *map(thrift.encode_int64, (value_count, uncompressed_bytes, size_bytes)),
    ]
    return dict(enumerate(fields, start=1)) | {_DATA_OFFSET: thrift.encode_int64(0)}


def describe_page_locations(boundaries: Sequence[tuple[int, int]]) -> thrift.Fields:
    """boundaries has the file offset and the first row's index of each page, and then of the chunk's end."""
    locations = [
        {1: thrift.encode_int64(start), 2: thrift.encode_int32(end - start), 3: thrift.encode_int64(row_index)}
        for (start, row_index), (end, _) in itertools.pairwise(boundaries)
    ]
    return {_PAGE_LOCATIONS: thrift.encode_struct_list(locations)}


class FooterEditor:
    """Decodes the parts of a footer that PyArrow does not expose."""

    def __init__(self, footer: ParquetFooter) -> None:
        self._fields = thrift.decode_struct(footer.serialized_metadata)
        self._leaf_count = len(footer.parse_schema().root.leaf_indexes)
        columns = [group[_GROUP_COLUMNS] for group in thrift.decode_struct_list(self._fields[_FILE_ROW_GROUPS])]
        self._decode_chunks = functools.lru_cache(maxsize=1)(lambda index: thrift.decode_struct_list(columns[index]))

    def find_offset_index(self, row_group_index: int, leaf_index: int) -> range:
        """Returns its file offsets, which are empty if the chunk has none."""
        chunk = self._decode_chunks(row_group_index)[leaf_index]
        start, length = (thrift.decode_integer(chunk[key]) if key in chunk else 0 for key in _CHUNK_OFFSET_INDEX)
        return range(start, start + length)

    def describe_pages(self, row_group_index: int, selection: PageSelection) -> ParquetFooter:
        """Returns the footer of a file that holds only the selected pages. The other leaves have empty chunks."""
        headers, row_count = selection.headers, thrift.encode_int64(sum(selection.row_counts))
        data_headers = [header for header in headers if header.type != DICTIONARY_PAGE]
        sizes = [header.body.stop - header.offset for header in headers]
        numbers = {
            _VALUE_COUNT: sum(header.value_count for header in data_headers),
            _UNCOMPRESSED_SIZE: sum(header.uncompressed_bytes for header in headers),
            _COMPRESSED_SIZE: sum(sizes),
            _DATA_OFFSET: len(MAGIC),
        }
        if len(data_headers) < len(headers):
            numbers |= {_DICTIONARY_OFFSET: len(MAGIC), _DATA_OFFSET: len(MAGIC) + sizes[0]}
        leaf_index = selection.chunk.leaf_index
        stored = thrift.decode_struct(self._decode_chunks(row_group_index)[leaf_index][_CHUNK_METADATA].content)
        metadata = {key: value for key, value in stored.items() if key < _VALUE_COUNT}
        # DuckDB can reject a chunk without values although it does not read that column.
        empty_chunk = metadata | dict.fromkeys(numbers, thrift.encode_int64(0)) | {_VALUE_COUNT: row_count}
        chunks = [_build_chunk(empty_chunk, 0)] * self._leaf_count
        chunks[leaf_index] = _build_chunk(metadata | {key: thrift.encode_int64(n) for key, n in numbers.items()}, 0)
        row_group = {
            _GROUP_COLUMNS: thrift.encode_struct_list(chunks),
            _GROUP_UNCOMPRESSED_SIZE: thrift.encode_int64(numbers[_UNCOMPRESSED_SIZE]),
            _GROUP_ROW_COUNT: row_count,
        }
        fields = {key: value for key, value in self._fields.items() if key <= _FILE_WRITER} | {
            _FILE_ROW_COUNT: row_count,
            _FILE_ROW_GROUPS: thrift.encode_struct_list([row_group]),
        }
        return ParquetFooter.from_serialized_metadata(thrift.encode_struct(fields))


class FileAssembler:
    def __init__(self, file: DurableFileWriter) -> None:
        self.file = file
        self.row_count = 0
        self.geometry_columns: dict[str, str] = {}
        """See OutputFile.geometry_columns."""
        self._schema = thrift.encode_struct_list([])
        self._row_groups: list[thrift.Fields] = []
        self._indexed_chunks: dict[int, list[tuple[thrift.Fields, thrift.Field | None]]] = {}
        file.write(MAGIC)

    def set_schema(self, schema: thrift.Field) -> None:
        """schema is a result of encode_schema."""
        self._schema = schema

    def append_row_group(self, chunk_writers: Iterable[ChunkWriter], row_count: int) -> None:
        """Writes the chunks in schema order, because Spark assigns a row group to a task by its first column."""
        first_offset = self.file.size_bytes
        chunks, page_locations = [], []
        uncompressed_bytes = 0
        for write_chunk in chunk_writers:
            offset, metadata = self.file.size_bytes, write_chunk(self.file)
            page_locations.append(metadata.pop(_PAGE_LOCATIONS, None))
            chunks.append(_build_chunk(metadata, offset))
            uncompressed_bytes += thrift.decode_integer(metadata[_UNCOMPRESSED_SIZE])
        if any(page_locations):
            self._indexed_chunks[len(self._row_groups)] = list(zip(chunks, page_locations, strict=True))
        self.row_count += row_count
        self._row_groups.append(
            {
                _GROUP_COLUMNS: thrift.encode_struct_list(chunks),
                _GROUP_UNCOMPRESSED_SIZE: thrift.encode_int64(uncompressed_bytes),
                _GROUP_ROW_COUNT: thrift.encode_int64(row_count),
                _GROUP_OFFSET: thrift.encode_int64(first_offset),
                _GROUP_SIZE: thrift.encode_int64(self.file.size_bytes - first_offset),
            }
        )

    def append_file(self, footer: ParquetFooter, pages: Iterable[bytes]) -> None:
        """Copies a file of this class, but no offset index. pages lie between its magic number and its footer."""
        shift_bytes = self.file.size_bytes - len(MAGIC)
        for content in pages:
            self.file.write(content)
        metadata = thrift.decode_struct(footer.serialized_metadata)
        self._schema = metadata[FILE_SCHEMA]
        self.row_count += thrift.decode_integer(metadata[_FILE_ROW_COUNT])
        for row_group in thrift.decode_struct_list(metadata[_FILE_ROW_GROUPS]):
            chunks = [
                _build_chunk(thrift.decode_struct(chunk[_CHUNK_METADATA].content), shift_bytes)
                for chunk in thrift.decode_struct_list(row_group[_GROUP_COLUMNS])
            ]
            shifted_group = _shift_offsets(row_group, [_GROUP_OFFSET], shift_bytes)
            self._row_groups.append(shifted_group | {_GROUP_COLUMNS: thrift.encode_struct_list(chunks)})

    def add_geometry_columns(self, geometry_columns: Mapping[str, str]) -> None:
        self.geometry_columns = merge_geometry_columns([self.geometry_columns, geometry_columns])

    def write_footer(self) -> tuple[ParquetFooter, str]:
        """Also returns a hash of all that determines the names and types of the columns."""
        for index, chunks in self._indexed_chunks.items():  # The format puts all page indexes near the footer.
            columns = [chunk | self._write_offset_index(pages) if pages else chunk for chunk, pages in chunks]
            self._row_groups[index][_GROUP_COLUMNS] = thrift.encode_struct_list(columns)
        schema = {FILE_SCHEMA: self._schema, **_build_key_values(self.geometry_columns)}
        leaf_count = len(parse_schema(thrift.encode_struct(schema)).root.leaf_indexes)
        metadata = schema | {
            _FILE_VERSION: thrift.encode_int32(1),
            _FILE_ROW_COUNT: thrift.encode_int64(self.row_count),
            _FILE_ROW_GROUPS: thrift.encode_struct_list(self._row_groups),
            _FILE_WRITER: thrift.encode_binary(f"{WRITER_PREFIX}{__version__}".encode()),
            _FILE_COLUMN_ORDERS: thrift.encode_struct_list([_TYPE_DEFINED_ORDER] * leaf_count),
        }
        footer = ParquetFooter.from_serialized_metadata(thrift.encode_struct(metadata))
        self.file.write(footer.content)
        return footer, xxhash.xxh3_64_hexdigest(thrift.encode_struct(schema))

    def _write_offset_index(self, page_locations: thrift.Field) -> thrift.Fields:
        offset, content = self.file.size_bytes, thrift.encode_struct({1: page_locations})
        self.file.write(content)
        return dict(
            zip(_CHUNK_OFFSET_INDEX, (thrift.encode_int64(offset), thrift.encode_int32(len(content))), strict=True)
        )


def _copy_chunk(content: pa.Buffer, metadata: thrift.Fields, file: DurableFileWriter) -> thrift.Fields:
    start = thrift.decode_integer(metadata.get(_DICTIONARY_OFFSET, metadata[_DATA_OFFSET]))
    file.write(content.slice(start, thrift.decode_integer(metadata[_COMPRESSED_SIZE])))
    return _shift_offsets(metadata, _PAGE_OFFSETS, -start)


def _copy_chunk_with_checksums(content: pa.Buffer, metadata: thrift.Fields, file: DurableFileWriter) -> thrift.Fields:
    """DuckDB's writer has no option for page checksums."""
    start = thrift.decode_integer(metadata.get(_DICTIONARY_OFFSET, metadata[_DATA_OFFSET]))
    chunk = content.slice(start, thrift.decode_integer(metadata[_COMPRESSED_SIZE]))
    first_offset, new_offsets = file.size_bytes, {}
    for offset, header, body in add_page_checksums(chunk):
        new_offsets[start + offset] = file.size_bytes - first_offset
        file.write(header)
        file.write(body)
    metadata = _shift_offsets(
        metadata, (_UNCOMPRESSED_SIZE, _COMPRESSED_SIZE), file.size_bytes - first_offset - len(chunk)
    )
    old_offsets = {key: thrift.decode_integer(metadata[key]) for key in _PAGE_OFFSETS if key in metadata}
    return metadata | {key: thrift.encode_int64(new_offsets[offset]) for key, offset in old_offsets.items()}


def _build_key_values(geometry_columns: Mapping[str, str]) -> thrift.Fields:
    columns = {name: json.loads(entry) for name, entry in sorted(geometry_columns.items()) if entry}
    if not columns:
        return {}
    value = json.dumps({"version": "1.0.0", "primary_column": min(columns), "columns": columns})
    pair = {_KEY: thrift.encode_binary(b"geo"), _VALUE: thrift.encode_binary(value.encode())}
    return {_FILE_KEY_VALUES: thrift.encode_struct_list([pair])}


def _build_chunk(metadata: thrift.Fields, shift_bytes: int) -> thrift.Fields:
    shifted_metadata = thrift.encode_struct_field(_shift_offsets(metadata, _PAGE_OFFSETS, shift_bytes))
    return {_CHUNK_OFFSET: thrift.encode_int64(0), _CHUNK_METADATA: shifted_metadata}


def _shift_offsets(fields: thrift.Fields, field_ids: Iterable[int], shift_bytes: int) -> thrift.Fields:
    offsets = {field_id: thrift.decode_integer(fields[field_id]) for field_id in field_ids if field_id in fields}
    return fields | {key: thrift.encode_int64(offset + shift_bytes) for key, offset in offsets.items()}
