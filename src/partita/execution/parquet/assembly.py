"""Builds a Parquet file from the unchanged pages of other Parquet files.

The constants are field ids in the format's parquet.thrift.
"""

import json
from collections.abc import Iterable, Mapping, Sequence

import pyarrow as pa
import xxhash

from partita.execution.file_writer import DurableFileWriter
from partita.execution.parquet import thrift
from partita.execution.parquet.footer import MAGIC, TRAILER_BYTES, ParquetFooter
from partita.execution.parquet.schema import CHILD_COUNT, FILE_SCHEMA, SchemaNode, parse_schema
from partita.model.task import merge_geometry_columns

_FILE_ROW_COUNT, _FILE_ROW_GROUPS, _FILE_KEY_VALUES, _FILE_COLUMN_ORDERS = 3, 4, 5, 7
_GROUP_COLUMNS, _GROUP_UNCOMPRESSED_SIZE, _GROUP_ROW_COUNT, _GROUP_OFFSET, _GROUP_SIZE = 1, 2, 3, 5, 6
_CHUNK_OFFSET, _CHUNK_METADATA = 2, 3
_UNCOMPRESSED_SIZE, _COMPRESSED_SIZE, _DATA_OFFSET, _DICTIONARY_OFFSET = 6, 7, 9, 11
_KEY, _VALUE = 1, 2
_TYPE_DEFINED_ORDER = thrift.decode_struct(b"\x1c\0\0")


class EncodedColumns:
    """A Parquet file in memory that has one row group, or no rows."""

    def __init__(self, content: pa.Buffer) -> None:
        self.content = content
        end = len(content) - TRAILER_BYTES
        serialized_metadata = content[end - int.from_bytes(content[end : end + 4], "little") : end].to_pybytes()
        self.metadata = thrift.decode_struct(serialized_metadata)
        self.root = parse_schema(serialized_metadata).root
        row_groups = thrift.decode_struct_list(self.metadata[_FILE_ROW_GROUPS])
        assert len(row_groups) <= 1
        self.chunks = [chunk for group in row_groups for chunk in thrift.decode_struct_list(group[_GROUP_COLUMNS])]


EncodedColumn = tuple[EncodedColumns, SchemaNode]


class FileAssembler:
    def __init__(self, file: DurableFileWriter) -> None:
        self.file = file
        self.row_count = 0
        self.geometry_columns: dict[str, str] = {}
        """See OutputFile.geometry_columns."""
        self._metadata: thrift.Fields = {}
        self._row_groups: list[thrift.Fields] = []
        file.write(MAGIC)

    def append_row_group(self, columns: Sequence[EncodedColumn], row_count: int) -> None:
        """Copies the chunks in schema order, because Spark assigns a row group to a task by its first column."""
        self._metadata = self._metadata or _join_schemas(columns)
        if not row_count:
            return
        first_offset = self.file.size_bytes
        chunks = []
        uncompressed_bytes = 0
        for part, node in columns:
            for leaf_index in node.leaf_indexes:
                chunk = part.chunks[leaf_index]
                fields = thrift.decode_struct(chunk[_CHUNK_METADATA].content)
                start = thrift.decode_integer(fields.get(_DICTIONARY_OFFSET, fields[_DATA_OFFSET]))
                chunks.append(_shift_chunk(chunk, fields, self.file.size_bytes - start))
                self.file.write(part.content.slice(start, thrift.decode_integer(fields[_COMPRESSED_SIZE])))
                uncompressed_bytes += thrift.decode_integer(fields[_UNCOMPRESSED_SIZE])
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
        """Copies a file that this class wrote. pages are its bytes between the magic number and the footer."""
        shift_bytes = self.file.size_bytes - len(MAGIC)
        for content in pages:
            self.file.write(content)
        self._metadata = thrift.decode_struct(footer.serialized_metadata)
        self.row_count += thrift.decode_integer(self._metadata[_FILE_ROW_COUNT])
        for row_group in thrift.decode_struct_list(self._metadata[_FILE_ROW_GROUPS]):
            chunks = [
                _shift_chunk(chunk, thrift.decode_struct(chunk[_CHUNK_METADATA].content), shift_bytes)
                for chunk in thrift.decode_struct_list(row_group[_GROUP_COLUMNS])
            ]
            shifted_group = _shift_offsets(row_group, [_GROUP_OFFSET], shift_bytes)
            self._row_groups.append(shifted_group | {_GROUP_COLUMNS: thrift.encode_struct_list(chunks)})

    def add_geometry_columns(self, geometry_columns: Mapping[str, str]) -> None:
        self.geometry_columns = merge_geometry_columns([self.geometry_columns, geometry_columns])

    def write_footer(self) -> tuple[ParquetFooter, str]:
        """Also returns a hash of all that determines the names and types of the columns."""
        schema = {FILE_SCHEMA: self._metadata[FILE_SCHEMA], **_build_key_values(self.geometry_columns)}
        metadata = {key: field for key, field in self._metadata.items() if key != _FILE_KEY_VALUES} | schema
        metadata[_FILE_ROW_COUNT] = thrift.encode_int64(self.row_count)
        metadata[_FILE_ROW_GROUPS] = thrift.encode_struct_list(self._row_groups)
        footer = ParquetFooter.from_serialized_metadata(thrift.encode_struct(metadata))
        self.file.write(footer.content)
        return footer, xxhash.xxh3_64_hexdigest(thrift.encode_struct(schema))


def _join_schemas(columns: Sequence[EncodedColumn]) -> thrift.Fields:
    """Returns the file metadata of the first column's file, with the schema of all columns."""
    first, _ = columns[0]
    child_count = first.root.element[CHILD_COUNT]._replace(content=thrift.encode_int64(len(columns)).content)
    elements = [element for _, node in columns for element in node.list_elements()]
    leaf_count = sum(len(node.leaf_indexes) for _, node in columns)
    return first.metadata | {
        FILE_SCHEMA: thrift.encode_struct_list([first.root.element | {CHILD_COUNT: child_count}, *elements]),
        _FILE_COLUMN_ORDERS: thrift.encode_struct_list([_TYPE_DEFINED_ORDER] * leaf_count),
    }


def _build_key_values(geometry_columns: Mapping[str, str]) -> thrift.Fields:
    columns = {name: json.loads(entry) for name, entry in sorted(geometry_columns.items()) if entry}
    if not columns:
        return {}
    value = json.dumps({"version": "1.0.0", "primary_column": min(columns), "columns": columns})
    pair = {_KEY: thrift.encode_binary(b"geo"), _VALUE: thrift.encode_binary(value.encode())}
    return {_FILE_KEY_VALUES: thrift.encode_struct_list([pair])}


def _shift_chunk(chunk: thrift.Fields, metadata: thrift.Fields, shift_bytes: int) -> thrift.Fields:
    """Drops the chunk's other fields. They refer to the page index, which is optional and lies outside the footer."""
    content = thrift.encode_struct(_shift_offsets(metadata, [_DATA_OFFSET, _DICTIONARY_OFFSET], shift_bytes))
    return {_CHUNK_OFFSET: thrift.encode_int64(0), _CHUNK_METADATA: chunk[_CHUNK_METADATA]._replace(content=content)}


def _shift_offsets(fields: thrift.Fields, field_ids: Iterable[int], shift_bytes: int) -> thrift.Fields:
    offsets = {field_id: thrift.decode_integer(fields[field_id]) for field_id in field_ids if field_id in fields}
    return fields | {key: thrift.encode_int64(offset + shift_bytes) for key, offset in offsets.items()}
