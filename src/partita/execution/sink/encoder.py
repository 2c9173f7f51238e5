"""Encodes row groups, and chooses PyArrow or DuckDB for each column.

DuckDB defines the Parquet type of a column. PyArrow is faster, so it takes the types that it stores in the same way.
Long strings and blobs go to parquet/text_writer.py.
"""

import json
from collections.abc import Iterator, Mapping
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from partita.execution.arrow.cursor import Cursor
from partita.execution.arrow.fingerprint import Digests, digest_rows, hash_summaries
from partita.execution.arrow.row_sizes import compute_array_size, cut_batches
from partita.execution.arrow.string_views import is_text_field
from partita.execution.context import TaskContext
from partita.execution.parquet.assembly import CODEC_IDS, ChunkWriter, FileAssembler, split_file
from partita.execution.parquet.schema import SchemaNode, encode_schema
from partita.execution.parquet.text_writer import write_text_chunk
from partita.execution.parquet.types import can_pyarrow_write, convert_array, get_parquet_type
from partita.execution.spill_file_system import SpillFileSystem, generate_file_url
from partita.ir.quoting import quote_string
from partita.model import thresholds
from partita.model.plan import Column, ParquetOptions

_PYARROW_CODECS = {"zstd": "zstd", "snappy": "snappy", "uncompressed": "none"}
"""PyArrow's name of each DuckDB codec that both write in the same format."""
_DUCKDB_ZSTD_LEVEL = 3
_DUCKDB_ROW_GROUP_SIZE = 122_880
_MAX_ROW_GROUP_SIZE = 64 << 20
"""PyArrow cuts a larger table into several row groups."""
_SAMPLE_ROW_COUNT = 1024
_MAX_STATISTICS_WIDTH = 256
_RELATION = "__partita_output"


class Encoder:
    def __init__(
        self,
        cursor: Cursor,
        columns: tuple[Column, ...],
        options: ParquetOptions,
        context: TaskContext,
        spill_files: SpillFileSystem,
        has_page_checksums: bool = False,
    ):
        self._cursor = cursor
        self._columns = columns
        self._options = options
        self._has_page_checksums = has_page_checksums
        self._column_indexes: Mapping[str, int] = {}
        self._digests = np.zeros(0, np.uint64)
        self._spill_files = spill_files
        fields = cursor.get_transport(columns).plain_fields if options.compression in _PYARROW_CODECS else {}
        self._pyarrow_names = dict.fromkeys(name for name, field in fields.items() if can_pyarrow_write(field))
        self._duckdb_columns = tuple(column for column in columns if column.name not in self._pyarrow_names)
        has_text_codec = options.compression in CODEC_IDS
        self._text_names = [name for name, field in fields.items() if has_text_codec and is_text_field(field)]
        level = _DUCKDB_ZSTD_LEVEL if options.compression_level is None else options.compression_level
        self._level = level if options.compression == "zstd" else None
        self._nodes = self._find_schema_nodes()
        self._schema = encode_schema(list(self._nodes.values()))
        max_bytes = context.memory_limit_bytes // 6
        # DuckDB holds a row group as rows, as pages and compressed, beside the stage's query. PyArrow can need as much.
        if self._duckdb_columns or context.has_small_duckdb_limit:
            max_bytes = context.budget.duckdb_bytes // 8
        default_bytes = max(thresholds.OUTPUT_ROW_GROUP_BYTES, len(columns) * thresholds.MIN_OUTPUT_CHUNK_BYTES)
        requested_bytes = options.row_group_size_bytes or (max_bytes if options.row_group_size else default_bytes)
        self._row_group_bytes = min(requested_bytes, max_bytes)

    def cut_row_groups(self, batches: Iterator[pa.RecordBatch]) -> Iterator[list[pa.RecordBatch]]:
        row_limit = min(self._options.row_group_size or _DUCKDB_ROW_GROUP_SIZE, _MAX_ROW_GROUP_SIZE)
        return cut_batches(batches, self._row_group_bytes, row_limit)

    def write_schema(self, assembler: FileAssembler) -> None:
        assembler.set_schema(self._schema)

    def write_row_group(
        self, batches: list[pa.RecordBatch], assembler: FileAssembler, column_indexes: Mapping[str, int]
    ) -> Digests:
        """Empties batches, which are in transport encoding. Returns the digests of what reached an encoding library."""
        self._column_indexes, self._digests = column_indexes, np.zeros(sum(map(len, batches)), np.uint64)
        table = pa.Table.from_batches(batches).rename_columns(list(self._nodes))
        batches.clear()
        sizes = {name: sum(map(compute_array_size, table[name].chunks)) for name in self._pyarrow_names}
        chunks: dict[str, list[ChunkWriter]] = {}
        for name in self._text_names:
            if sizes[name] >= thresholds.MIN_OUTPUT_TEXT_VALUE_BYTES * len(table):
                arguments = name, table[name], pa.Codec(self._options.compression, self._level)
                report, page_bytes = partial(self._add_summaries, name), self._options.text_page_bytes
                chunks[name] = [
                    partial(
                        write_text_chunk,
                        *arguments,
                        report,
                        page_bytes=page_bytes,
                        has_page_checksums=self._has_page_checksums,
                    )
                ]
                del sizes[name]
        columns = split_file(self._encode_with_pyarrow(table, sizes), self._has_page_checksums) if sizes else []
        if self._duckdb_columns:
            columns += split_file(content := self._encode_with_duckdb(table), self._has_page_checksums)
            assembler.add_geometry_columns(self._describe_geometry_columns(table, content))
        for node, column_chunks in columns:
            assert node.list_elements() == self._nodes[node.name].list_elements()
            chunks[node.name] = column_chunks
        assembler.append_row_group((chunk for name in self._nodes for chunk in chunks[name]), len(table))
        return self._digests

    def _add_summaries(self, name: str, summaries: Digests) -> None:
        self._digests += hash_summaries(summaries, self._column_indexes[name])

    def _find_schema_nodes(self) -> dict[str, SchemaNode]:
        schema = self._cursor.get_transport(self._columns).schema
        table = pa.table([pa.nulls(0, field.type) for field in schema], schema)
        sizes = dict.fromkeys(self._pyarrow_names, 0)
        columns = split_file(self._encode_with_pyarrow(table, sizes)) if sizes else []
        columns += split_file(self._encode_with_duckdb(table)) if self._duckdb_columns else []
        nodes = {node.name: node for node, _ in columns}
        return {name: nodes[name] for name in schema.names}

    def _encode_with_pyarrow(self, table: pa.Table, sizes: dict[str, int]) -> pa.Buffer:
        """Returns a file with the columns whose decoded bytes sizes states."""
        table = pa.table(
            [convert_array(array, get_parquet_type(array.type)) for array in map(table.column, sizes)], list(sizes)
        )
        narrow_names = [
            field.name
            for field in table.schema
            if len(table)
            and not pa.types.is_nested(field.type)
            and sizes[field.name] <= _MAX_STATISTICS_WIDTH * len(table)
        ]
        stream = pa.BufferOutputStream()
        self._digests += digest_rows(table, self._column_indexes)
        pq.write_table(
            table,
            stream,
            row_group_size=max(len(table), 1),
            compression=_PYARROW_CODECS[self._options.compression],
            compression_level=self._level,
            use_dictionary=[name for name in narrow_names if _has_repeated_values(table[name][:_SAMPLE_ROW_COUNT])],
            # PyArrow's bounds ignore NaN, which DuckDB orders above all numbers, so a reader could skip matching rows.
            write_statistics=[name for name in narrow_names if not pa.types.is_floating(table[name].type)],
            # The page size is checked once per write batch.
            write_batch_size=max(1, min(1024, thresholds.OUTPUT_PAGE_BYTES * len(table) // max(1, *sizes.values()))),
            data_page_size=thresholds.OUTPUT_PAGE_BYTES,
            store_schema=False,
        )
        return stream.getvalue()

    def _encode_with_duckdb(self, table: pa.Table) -> pa.Buffer:
        options = f"FORMAT parquet, COMPRESSION {quote_string(self._options.compression)}, WRITE_BLOOM_FILTER false"
        options += f", ROW_GROUP_SIZE {len(table) + 2048}, USE_TMP_FILE false"
        if self._options.compression_level is not None:
            options += f", COMPRESSION_LEVEL {self._options.compression_level}"
        self._digests += digest_rows(table.select([c.name for c in self._duckdb_columns]), self._column_indexes)
        self._cursor.define_stream_view(_RELATION, self._duckdb_columns, table.to_batches)
        # For a NULL array, DuckDB writes one definition level per element, which other readers reject.
        query = self._cursor.get_transport(self._duckdb_columns).build_list_query(_RELATION)
        url = generate_file_url()
        try:
            self._cursor.connection.execute(f"COPY ({query}) TO {quote_string(url)} ({options})")
            self._cursor.release_stream(_RELATION)
            return pa.py_buffer(self._spill_files.read_file(url))
        finally:
            self._spill_files.rm(url)

    def _describe_geometry_columns(self, table: pa.Table, content: pa.Buffer) -> dict[str, str]:
        """Returns OutputFile.geometry_columns, without the parts of an entry that depend on the rows."""
        fields = self._cursor.get_transport(self._duckdb_columns).plain_fields
        names = [name for name, field in fields.items() if b"geoarrow.wkb" in (field.metadata or {}).values()]
        if not names:
            return {}
        key_values = pq.read_metadata(pa.BufferReader(content)).metadata or {}
        entries = json.loads(key_values.get(b"geo", "{}")).get("columns", {})
        for entry in entries.values():
            entry.pop("bbox", None)
            entry["geometry_types"] = []
        return {
            name: json.dumps(entries[name]) if name in entries else ""
            for name in names
            if table[name].null_count < len(table)
        }


def _has_repeated_values(array: pa.ChunkedArray) -> bool:
    return bool(2 * len(pc.unique(array)) <= len(array))
