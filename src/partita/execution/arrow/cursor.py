"""A DuckDB connection that reads and returns streams of Arrow batches in transport encoding."""

import functools
import tempfile
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import IO, NoReturn

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from partita.duckdb_adapter.private_interfaces import ArrowScanSource, fetch_table, open_batch_reader, register_source
from partita.execution.arrow.string_views import copy_views
from partita.execution.arrow.transport import Transport
from partita.execution.parquet.types import get_parquet_type
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.plan import Column

BatchOpener = Callable[[], Iterable[pa.RecordBatch]]


class Cursor:
    def __init__(
        self, connection: duckdb.DuckDBPyConnection, stream_errors: list[Exception], map_directory: Path | None = None
    ) -> None:
        """With map_directory, the maps of a stream pass through Parquet files there. See REPEATED_MAP_KEY_MESSAGE."""
        self.connection = connection
        self.get_transport = functools.lru_cache(maxsize=256)(functools.partial(Transport, connection))
        """Takes a tuple of columns."""
        self._stream_errors = stream_errors
        self._sources: dict[str, _StreamSource] = {}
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
    ) -> None:
        """Makes batches that have at least these columns readable as a view. Each scan calls open_batches again.

        String views are copied, unless view_schema states the exact schema of the batches.
        """
        transport = self.get_transport(columns)
        if self._map_directory and (map_names := [n for n, f in transport.plain_fields.items() if _has_map(f.type)]):
            relations = [self._write_parquet_file(name, [transport.plain_fields[n] for n in map_names], open_batches)]
            if other_columns := tuple(column for column in columns if column.name not in map_names):
                self.define_stream_view(f"{name}_others", other_columns, open_batches)
                relations.append(quote_identifier(f"{name}_others"))
            select_list = ", ".join(quote_identifier(column.name) for column in columns)
            query = f"SELECT {select_list} FROM {' POSITIONAL JOIN '.join(relations)}"
            self.define_view(name, transport.build_typed_query(query))
            return
        source = self._sources.get(name)
        if source is None or (source.columns, source.view_schema) != (columns, view_schema):
            source = _StreamSource(transport, view_schema, self._stream_errors)
            source_name = f"__partita_stream_{name}"
            register_source(self.connection, source_name, source)
            self.define_view(name, transport.build_decode_query(quote_identifier(source_name)))
            self._sources[name] = source
        source.open_batches = open_batches
        source.estimated_row_count = estimated_row_count

    def set_vector_filling(self, is_enabled: bool) -> None:
        """By default, filters and joins copy small outputs into a full vector, outside DuckDB's memory limit."""
        if is_enabled != self._is_vector_filling_enabled:
            self.connection.execute(f"SET enable_caching_operators = {is_enabled}")
            self._is_vector_filling_enabled = is_enabled

    @contextmanager
    def reduce_sort_memory(self) -> Iterator[None]:
        """Makes an external sort merge 2,048 rows at a time instead of 122,880. Only this pragma controls that."""
        self.connection.execute("PRAGMA verify_parallelism")
        yield
        self.connection.execute("PRAGMA disable_verify_parallelism")  # After an error, the session is closed.

    def read_batches(self, query: str, batch_row_count: int) -> Generator[pa.RecordBatch, None, None]:
        with open_batch_reader(self.connection, query, batch_row_count) as reader:
            yield from reader

    def read_table(self, query: str) -> pa.Table:
        return fetch_table(self.connection, query)

    def release_stream(self, name: str) -> None:
        """Drops the view's reference to its batches."""
        if name in self._sources:
            self._sources[name].open_batches = _refuse_scan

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


def _refuse_scan() -> NoReturn:
    raise AssertionError("a query reads a stream that has been released")


def _has_map(data_type: pa.DataType) -> bool:
    return pa.types.is_map(data_type) or any(_has_map(data_type.field(i).type) for i in range(data_type.num_fields))


class _StreamSource(ArrowScanSource):
    schema_is_stable = True

    def __init__(self, transport: Transport, view_schema: pa.Schema | None, errors: list[Exception]) -> None:
        super().__init__(self)
        self.columns = transport.columns
        self.open_batches: BatchOpener = _refuse_scan
        self.estimated_row_count = 1
        self.view_schema = view_schema
        # Arrow's C interface ends a name at a NUL character, so the fields are named by index.
        types = (transport.schema if view_schema is None else view_schema).types
        self._schema = pa.schema(pa.field(f"c{i}", types[i], True, f.metadata) for i, f in enumerate(transport.schema))
        self._errors = errors

    def __arrow_c_schema__(self) -> object:
        return self._schema.__arrow_c_schema__()

    def rows(self) -> int:
        return max(self.estimated_row_count, 1)

    def stream(self, columns: Sequence[int] | None, filters: Sequence[object]) -> tuple[object, bool]:
        indexes = range(len(self.columns)) if columns is None else columns
        batches = self._read_batches([self.columns[index].name for index in indexes], indexes)
        reader = pa.RecordBatchReader.from_batches(pa.schema(map(self._schema.field, indexes)), batches)
        return reader.__arrow_c_stream__(), columns is not None

    def _read_batches(self, column_names: list[str], indexes: Sequence[int]) -> Iterator[pa.RecordBatch]:
        try:
            for batch in self.open_batches():
                batch = batch.select(column_names).rename_columns([f"c{index}" for index in indexes])
                yield copy_views(batch) if self.view_schema is None else batch
        except Exception as error:
            self._errors.append(error)
            raise
