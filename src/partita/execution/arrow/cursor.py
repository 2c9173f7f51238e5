"""A DuckDB connection that reads and returns streams of Arrow batches in transport encoding."""

import functools
import tempfile
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from partita.duckdb_adapter.arrow_transport import Transport
from partita.duckdb_adapter.private_interfaces import (
    BatchOpener,
    StreamSource,
    fetch_table,
    open_batch_reader,
    register_source,
)
from partita.duckdb_adapter.task_settings import SMALL_SORT_STATEMENTS, VECTOR_FILLING_STATEMENTS
from partita.execution.arrow.fingerprint import DIGEST_BITS
from partita.execution.arrow.string_views import copy_views
from partita.execution.parquet.types import get_parquet_type
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.plan import ROW_INDEX_COLUMN, Column

ROW_INDEX = Column(ROW_INDEX_COLUMN, "BIGINT")
MISNUMBERED_ROW_MESSAGE = "a row entered DuckDB with the index of another row"
_ROW_INDEX_FILTER = (
    f"QUALIFY CASE WHEN {{}} = row_number() OVER () THEN true ELSE system.main.error('{MISNUMBERED_ROW_MESSAGE}') END"
)
_FILTER_ESTIMATE_DIVISOR = 5
"""DuckDB divides its estimate of the row count by this at _ROW_INDEX_FILTER."""


class Cursor:
    def __init__(
        self, connection: duckdb.DuckDBPyConnection, stream_errors: list[Exception], map_directory: Path | None = None
    ) -> None:
        """With map_directory, the maps of a stream pass through Parquet files there. See REPEATED_MAP_KEY_MESSAGE."""
        self.connection = connection
        self.get_transport = functools.lru_cache(maxsize=256)(functools.partial(Transport, connection))
        """Takes a tuple of columns."""
        self._stream_errors = stream_errors
        self._sources: dict[str, StreamSource] = {}
        self._view_keys: dict[str, object] = {}
        """The arguments that define the view of each of _sources."""
        self._is_vector_filling_enabled = True
        self._map_directory = map_directory
        self._map_files: dict[str, IO[bytes]] = {}

    def define_view(self, name: str, query: str) -> None:
        """Only the queries that read the view bind it, which for a scan means opening files."""
        self._sources.pop(name, None)
        self.connection.execute(f"CREATE OR REPLACE TEMP VIEW {quote_identifier(name)} WITH (DEFER_BINDING) AS {query}")

    def define_stream_view(
        self,
        name: str,
        columns: tuple[Column, ...],
        open_batches: BatchOpener,
        estimated_row_count: int = 1,
        view_schema: pa.Schema | None = None,
        checks_sequence: bool = False,
        check_batches: Callable[[Iterable[pa.RecordBatch]], Iterable[pa.RecordBatch]] = iter,
    ) -> None:
        """Makes batches that have at least these columns readable as a view. Each scan calls open_batches again.

        String views are copied, unless view_schema states the exact schema of the batches.
        With checks_sequence, DuckDB compares ROW_INDEX with its own row number. It is added unless columns has it.
        check_batches is the last step before DuckDB.
        """
        transport, select_list = self.get_transport(columns), ", ".join(quote_identifier(c.name) for c in columns)
        if self._map_directory and (map_names := [n for n, f in transport.plain_fields.items() if _has_map(f.type)]):
            open_batches = functools.partial(lambda open_rows: check_batches(open_rows()), open_batches)
            relations = [self._write_parquet_file(name, [transport.plain_fields[n] for n in map_names], open_batches)]
            if other_columns := tuple(column for column in columns if column.name not in map_names):
                self.define_stream_view(f"{name}_others", other_columns, open_batches)
                relations.append(quote_identifier(f"{name}_others"))
            query = f"SELECT {select_list} FROM {' POSITIONAL JOIN '.join(relations)}"
            self.define_view(name, transport.build_typed_query(query))
            return
        view_key, row_number = (columns, view_schema, checks_sequence), f"({ROW_INDEX_COLUMN} >> {DIGEST_BITS}) + 1"
        if checks_sequence and ROW_INDEX not in columns:
            transport = self.get_transport(columns := (*columns, ROW_INDEX))
            view_schema = None if view_schema is None else view_schema.append(transport.schema.field(-1))
            open_batches, row_number = functools.partial(_add_row_numbers, open_batches), ROW_INDEX_COLUMN
        source = self._sources.get(name)
        if source is None or self._view_keys[name] != view_key:
            source = StreamSource(columns, transport.schema, view_schema, self._stream_errors)
            source_name = f"__partita_stream_{name}"
            register_source(self.connection, source_name, source)
            query = transport.build_decode_query(quote_identifier(source_name))
            if checks_sequence:
                query = f"SELECT {select_list} FROM ({query}) {_ROW_INDEX_FILTER.format(row_number)}"
            self.define_view(name, query)
            self._sources[name], self._view_keys[name] = source, view_key
        source.open_batches = lambda: check_batches(
            map(copy_views, open_batches()) if view_schema is None else open_batches()
        )
        source.estimated_row_count = estimated_row_count * (_FILTER_ESTIMATE_DIVISOR if checks_sequence else 1)

    def set_vector_filling(self, is_enabled: bool) -> None:
        if is_enabled != self._is_vector_filling_enabled:
            self.connection.execute(VECTOR_FILLING_STATEMENTS[is_enabled])
            self._is_vector_filling_enabled = is_enabled

    @contextmanager
    def reduce_sort_memory(self) -> Iterator[None]:
        self.connection.execute(SMALL_SORT_STATEMENTS[True])
        yield
        self.connection.execute(SMALL_SORT_STATEMENTS[False])  # After an error, the session is closed.

    def read_batches(self, query: str, batch_row_count: int) -> Generator[pa.RecordBatch, None, None]:
        with open_batch_reader(self.connection, query, batch_row_count) as reader:
            yield from reader

    def read_table(self, query: str) -> pa.Table:
        return fetch_table(self.connection, query)

    def release_stream(self, name: str) -> None:
        """Drops the view's reference to its batches."""
        if name in self._sources:
            self._sources[name].release_batches()

    def release_streams(self) -> None:
        for name in self._sources:
            self.release_stream(name)
        self._map_files.clear()

    def _write_parquet_file(self, view_name: str, fields: list[pa.Field], open_batches: BatchOpener) -> str:
        """Returns a subquery that reads the file. It hides virtual columns such as filename."""
        schema = pa.schema((field.name, get_parquet_type(field.type)) for field in fields)
        file = self._map_files[view_name] = tempfile.NamedTemporaryFile(dir=self._map_directory)  # noqa: SIM115
        with pq.ParquetWriter(file.name, schema) as writer:
            for batch in open_batches():
                writer.write_batch(batch.select(schema.names).cast(schema))
        return f"(FROM read_parquet([{{'filename': {quote_string(file.name)}}}], hive_partitioning = false))"


def _add_row_numbers(open_batches: BatchOpener) -> Iterator[pa.RecordBatch]:
    start = 1
    for batch in open_batches():
        yield batch.add_column(0, ROW_INDEX_COLUMN, pa.array(np.arange(start, start := start + len(batch))))


def _has_map(data_type: pa.DataType) -> bool:
    return pa.types.is_map(data_type) or any(_has_map(data_type.field(i).type) for i in range(data_type.num_fields))
