"""Compares an output with DuckDB's: the names and types of every file, and the rows."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import duckdb

from partita.ir.quoting import quote_string_list
from tests.fuzz.case import Query


def describe_difference(
    connection: duckdb.DuckDBPyConnection, query: Query, expected_path: Path, output_directory: Path
) -> str | None:
    paths = sorted(output_directory.glob("*.parquet"))
    try:
        return compare_schemas(connection, expected_path, paths) or _compare_rows(
            connection, query, [expected_path], paths
        )
    except (duckdb.Error, UnicodeError) as error:
        return f"DuckDB cannot read the output: {error}"


def read_rows(connection: duckdb.DuckDBPyConnection, paths: Sequence[Path]) -> list[tuple[str | None, ...]]:
    """Omits the sign of NaN, because the dictionary of DuckDB's Parquet writer does not keep it."""
    query = f"SELECT replace(COLUMNS(*)::VARCHAR, '-nan', 'nan') FROM {_format_reader(paths)}"
    return connection.execute(query).fetchall()


def _format_reader(paths: Sequence[Path], function: str = "read_parquet") -> str:
    return f"{function}({quote_string_list(map(str, paths))})"


def compare_schemas(connection: duckdb.DuckDBPyConnection, expected_path: Path, paths: Sequence[Path]) -> str | None:
    def read_columns(path: Path) -> list[tuple[str, str]]:
        return [row[:2] for row in connection.execute(f"DESCRIBE FROM {_format_reader([path])}").fetchall()]

    expected_columns = read_columns(expected_path)
    for path in paths:
        if (columns := read_columns(path)) != expected_columns:
            return f"the columns of {path.name} are {columns}, expected {expected_columns}"
    elements = connection.execute(f"SELECT * EXCLUDE (file_name) FROM {_format_reader(paths, 'parquet_schema')}")
    differing_elements = [element for element, count in Counter(elements.fetchall()).items() if count % len(paths)]
    return f"only some files have the schema elements {differing_elements}" if differing_elements else None


def _compare_rows(connection: duckdb.DuckDBPyConnection, query: Query, *outputs: Sequence[Path]) -> str | None:
    """outputs holds the expected files, then the actual ones."""
    expected_rows, actual_rows = (
        Counter((*row, index) for index, row in enumerate(rows)) if query.is_ordered else Counter(rows)
        for rows in (read_rows(connection, paths) for paths in outputs)
    )
    if expected_rows == actual_rows:
        return None
    if not query.is_exact and expected_rows.total() == actual_rows.total():
        position = "row_number() OVER ()" if query.is_ordered else "0"
        difference = " EXCEPT ALL ".join(f"SELECT *, {position} FROM {_format_reader(paths)}" for paths in outputs)
        if connection.execute(f"SELECT count(*) FROM ({difference})").fetchall() == [(0,)]:
            return None
    return ", ".join(
        f"{rows.total()} {label} rows {[tuple(str(value)[:60] for value in row) for row in sorted(rows, key=str)[:3]]}"
        for label, rows in (("missing", expected_rows - actual_rows), ("extra", actual_rows - expected_rows))
    )
