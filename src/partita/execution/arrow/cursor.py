"""A DuckDB connection that reads and returns streams of Arrow batches in transport encoding."""

import functools
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager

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
from partita.execution.arrow.maps import derive_map_type, derive_remainder_type, format_merge, has_storable_map
from partita.execution.arrow.string_views import copy_views
from partita.execution.spill_file_system import SpillFileSystem, generate_file_url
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
        self,
        connection: duckdb.DuckDBPyConnection,
        stream_errors: list[Exception],
        map_files: SpillFileSystem | None = None,
    ) -> None:
        """With map_files, the maps of a stream pass through Parquet files there. See REPEATED_MAP_KEY_MESSAGE."""
        self.connection = connection
        self.get_transport = functools.lru_cache(maxsize=256)(functools.partial(Transport, connection, type_fields={}))
        """Takes a tuple of columns."""
        self._stream_errors = stream_errors
        self._sources: dict[str, StreamSource] = {}
        self._view_keys: dict[str, object] = {}
        """The arguments that define the view of each of _sources."""
        self._is_vector_filling_enabled = True
        self._map_files = map_files
        self._map_urls: dict[str, str] = {}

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
        if self._map_files and any(map(has_storable_map, transport.schema.types)):
            self._define_map_view(name, transport, lambda: check_batches(map(copy_views, open_batches())))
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

    def define_arrow_view(
        self,
        name: str,
        columns: tuple[Column, ...],
        selected_names: Sequence[str],
        schema: pa.Schema,
        open_batches: BatchOpener,
        estimated_row_count: int,
    ) -> None:
        """Like define_stream_view, for batches that have schema and no transport encoding."""
        source, source_name = StreamSource(columns, schema, None, self._stream_errors), f"__partita_stream_{name}"
        source.open_batches, source.estimated_row_count = open_batches, estimated_row_count
        register_source(self.connection, source_name, source)
        values = {column.name: f"CAST(c{index} AS {column.type})" for index, column in enumerate(columns)}
        select_list = ", ".join(f"{values[item]} AS {quote_identifier(item)}" for item in selected_names)
        self.define_view(name, f"SELECT {select_list} FROM {quote_identifier(source_name)}")
        self._sources[name], self._view_keys[name] = source, None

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
        for name in list(self._map_urls):
            self._remove_map_file(name)

    def _remove_map_file(self, name: str) -> None:
        if self._map_files and name in self._map_urls:
            self._map_files.rm(self._map_urls.pop(name))

    def _define_map_view(self, name: str, transport: Transport, open_batches: BatchOpener) -> None:
        """DuckDB reads the maps from a Parquet file, and all other values from a stream."""
        fields = list(transport.schema)
        map_schema = pa.schema((f.name, derive_map_type(f.type)) for f in fields if has_storable_map(f.type))
        assert self._map_files is not None
        url = generate_file_url()
        self._remove_map_file(name)
        self._map_urls[name] = url
        with closing(self._map_files.open(url, "wb")) as file, pq.ParquetWriter(file, map_schema) as writer:
            for batch in open_batches():
                writer.write_batch(batch.select(map_schema.names).cast(map_schema))
        schema = pa.schema(field.with_type(derive_remainder_type(field.type)) for field in fields)
        source_name = f"__partita_remainder_{name}"
        source = self._sources[source_name] = StreamSource(transport.columns, schema, None, self._stream_errors)
        source.open_batches = lambda: (batch.select(schema.names).cast(schema) for batch in open_batches())
        register_source(self.connection, source_name, source)
        values = ", ".join(
            f"{format_merge(f'maps.{quote_identifier(field.name)}', f'remainder.c{index}', field.type)} AS c{index}"
            for index, field in enumerate(fields)
        )
        # The subquery hides virtual columns such as filename.
        maps = f"(FROM read_parquet([{{'filename': {quote_string(url)}}}], hive_partitioning = false))"
        rows = f"(SELECT {values} FROM {maps} AS maps POSITIONAL JOIN {quote_identifier(source_name)} AS remainder)"
        self.define_view(name, transport.build_decode_query(rows))


def _add_row_numbers(open_batches: BatchOpener) -> Iterator[pa.RecordBatch]:
    start = 1
    for batch in open_batches():
        yield batch.add_column(0, ROW_INDEX_COLUMN, pa.array(np.arange(start, start := start + len(batch))))
