"""Compares a Delta table, as other programs read it, with DuckDB's result."""

import duckdb
import polars as pl
import pyarrow as pa
from deltalake import DeltaTable, QueryBuilder


def read_with_deltalake(table_path, version=None) -> pa.Table:
    builder = QueryBuilder().register("rows", DeltaTable(table_path, version))
    return pa.table(builder.execute('SELECT * FROM "rows"').read_all())


def read_with_polars(table_path, version=None) -> pa.Table:
    return pl.read_delta(str(table_path), version=version).to_arrow()


def assert_table_equals(table_path, query, version=None, readers=(read_with_deltalake, read_with_polars)) -> int:
    """Returns the row count."""
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute(f"CREATE TABLE expected AS {query}")
        for read_table in readers:
            actual = read_table(table_path, version)
            assert sorted(actual.column_names) == sorted(connection.table("expected").columns)
            connection.register("actual", actual.select(connection.table("expected").columns))
            difference = "(FROM actual EXCEPT ALL FROM expected) UNION ALL (FROM expected EXCEPT ALL FROM actual)"
            assert connection.sql(difference).limit(3).fetchall() == [], read_table.__name__
    return len(actual)
