"""The undocumented parts of DuckDB's Python package that tasks need for speed."""

from typing import Any

import duckdb
from duckdb._sources import ArrowScanSource as ArrowScanSource


def register_source(connection: duckdb.DuckDBPyConnection, name: str, source: ArrowScanSource) -> None:
    """Through its public interfaces, DuckDB estimates a stream at one row, and so builds joins on the wrong side."""
    connection._register_arrow_source(name, source)


def open_batch_reader(connection: duckdb.DuckDBPyConnection, query: str, batch_row_count: int) -> Any:
    """connection.sql would parse and bind the query twice, and connection.execute would not stream it."""
    return connection._submit(query, None, "stream", batch_row_count).arrow_reader()


def fetch_table(connection: duckdb.DuckDBPyConnection, query: str) -> Any:
    return connection._submit(query, None, "arrow").arrow_table()
