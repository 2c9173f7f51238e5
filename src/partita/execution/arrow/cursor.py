"""A DuckDB connection that reads and returns streams of Arrow batches in transport encoding."""

import functools
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager

import duckdb
import pyarrow as pa
from duckdb._sources import ArrowScanSource

from partita.execution.arrow.string_views import copy_views
from partita.execution.arrow.transport import Transport
from partita.ir.quoting import quote_identifier
from partita.model.plan import Column

BatchOpener = Callable[[], Iterable[pa.RecordBatch]]


class Cursor:
    def __init__(self, connection: duckdb.DuckDBPyConnection, stream_errors: list[Exception]) -> None:
        self.connection = connection
        self.get_transport = functools.lru_cache(maxsize=256)(functools.partial(Transport, connection))
        """Takes a tuple of columns."""
        self._stream_errors = stream_errors
        self._sources: dict[str, _StreamSource] = {}
        self._is_vector_filling_enabled = True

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
        source = self._sources.get(name)
        if source is None or (source.columns, source.view_schema) != (columns, view_schema):
            transport = self.get_transport(columns)
            source = _StreamSource(transport, view_schema, self._stream_errors)
            source_name = f"__partita_stream_{name}"
            self.connection._register_arrow_source(source_name, source)
            self.define_view(name, transport.build_decode_query(source_name))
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

    def read_batches(self, query: str, batch_row_count: int) -> Iterator[pa.RecordBatch]:
        # connection.sql would parse and bind the query twice, and connection.execute would not stream it.
        with self.connection._submit(query, None, "stream", batch_row_count).arrow_reader() as reader:
            yield from reader

    def read_table(self, query: str) -> pa.Table:
        return self.connection._submit(query, None, "arrow").arrow_table()

    def release_streams(self) -> None:
        for source in self._sources.values():
            source.open_batches = tuple


class _StreamSource(ArrowScanSource):
    """Through its public interfaces, DuckDB estimates a stream at one row, and so builds joins on the wrong side."""

    schema_is_stable = True

    def __init__(self, transport: Transport, view_schema: pa.Schema | None, errors: list[Exception]) -> None:
        super().__init__(self)
        self.columns = transport.columns
        self.open_batches: BatchOpener = tuple
        self.estimated_row_count = 1
        self.view_schema = view_schema
        self._schema = transport.schema if view_schema is None else view_schema
        self._errors = errors

    def __arrow_c_schema__(self) -> object:
        return self._schema.__arrow_c_schema__()

    def rows(self) -> int:
        return max(self.estimated_row_count, 1)

    def stream(self, columns: Sequence[int] | None, filters: Sequence[object]) -> tuple[object, bool]:
        schema = self._schema if columns is None else pa.schema([self._schema.field(index) for index in columns])
        reader = pa.RecordBatchReader.from_batches(schema, self._read_batches(schema.names))
        return reader.__arrow_c_stream__(), columns is not None

    def _read_batches(self, column_names: list[str]) -> Iterator[pa.RecordBatch]:
        try:
            for batch in self.open_batches():
                batch = batch.select(column_names)
                yield copy_views(batch) if self.view_schema is None else batch
        except Exception as error:
            self._errors.append(error)
            raise
