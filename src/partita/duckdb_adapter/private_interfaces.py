"""The undocumented parts of DuckDB's Python package that tasks need for speed."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NoReturn

import duckdb
import pyarrow as pa
from duckdb._sources import ArrowScanSource

from partita.model.plan import Column

BatchOpener = Callable[[], Iterable[pa.RecordBatch]]


class StreamSource(ArrowScanSource):
    schema_is_stable = True

    def __init__(
        self, columns: tuple[Column, ...], schema: pa.Schema, view_schema: pa.Schema | None, errors: list[Exception]
    ) -> None:
        super().__init__(self)
        self.columns = columns
        self.open_batches: BatchOpener = _refuse_scan
        self.estimated_row_count = 1
        # Arrow's C interface ends a name at a NUL character, so the fields are named by index.
        types = (schema if view_schema is None else view_schema).types
        self._schema = pa.schema(pa.field(f"c{i}", types[i], True, f.metadata) for i, f in enumerate(schema))
        self._errors = errors

    def release_batches(self) -> None:
        self.open_batches = _refuse_scan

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
                yield batch.select(column_names).rename_columns([f"c{index}" for index in indexes])
        except Exception as error:
            self._errors.append(error)
            raise


def _refuse_scan() -> NoReturn:
    raise AssertionError("a query reads a stream that has been released")


def register_source(connection: duckdb.DuckDBPyConnection, name: str, source: StreamSource) -> None:
    """Through its public interfaces, DuckDB estimates a stream at one row, and so builds joins on the wrong side."""
    connection._register_arrow_source(name, source)


def open_batch_reader(connection: duckdb.DuckDBPyConnection, query: str, batch_row_count: int) -> Any:
    """connection.sql would parse and bind the query twice, and connection.execute would not stream it."""
    return connection._submit(query, None, "stream", batch_row_count).arrow_reader()


def fetch_table(connection: duckdb.DuckDBPyConnection, query: str) -> Any:
    return connection._submit(query, None, "arrow").arrow_table()
