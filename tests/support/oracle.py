"""Compares a job's output with the output of the same script in plain DuckDB: names, types and the multiset of rows."""

import glob
import tempfile
from collections import Counter
from collections.abc import Mapping
from pathlib import Path

import duckdb

from partita.duckdb_adapter.databases import borrow_database
from partita.duckdb_adapter.variables import substitute_variables
from partita.ir.quoting import quote_identifier, quote_string_list

_EXAMPLE_ROW_COUNT = 5
Row = tuple[str | None, ...]


def assert_matches_duckdb(
    text: str,
    output_directory: Path,
    variables: Mapping[str, str] | None = None,
    *,
    is_ordered: bool = False,
    significant_digits: int | None = None,
) -> int:
    """Returns the row count. text names its output as {output}, or literally as output_directory.

    significant_digits rounds top-level FLOAT and DOUBLE columns, for sums whose order SQL leaves open.
    """
    with tempfile.TemporaryDirectory() as directory:
        expected_path = Path(directory, "expected")
        text = text.replace(f"'{output_directory}'", "'{output}'")
        run_in_duckdb(substitute_variables(text, {**(variables or {}), "output": str(expected_path)}))
        return assert_same_output(
            expected_path, output_directory, is_ordered=is_ordered, significant_digits=significant_digits
        )


def run_in_duckdb(text: str) -> None:
    with _connect() as connection:
        connection.execute(text)


def assert_same_output(
    expected_path: Path, actual_path: Path, *, is_ordered: bool = False, significant_digits: int | None = None
) -> int:
    """Each path is a Parquet file or a directory of them. Returns the row count."""
    expected_columns, expected_rows = read_output(expected_path, significant_digits)
    actual_columns, actual_rows = read_output(actual_path, significant_digits)
    assert actual_columns == expected_columns, f"columns are {actual_columns}, expected {expected_columns}"
    missing_rows, extra_rows = Counter(expected_rows), Counter(actual_rows)
    missing_rows, extra_rows = missing_rows - extra_rows, extra_rows - missing_rows
    assert not missing_rows and not extra_rows, (
        f"{len(actual_rows)} rows, expected {len(expected_rows)}; "
        f"missing {list(missing_rows.elements())[:_EXAMPLE_ROW_COUNT]}, "
        f"extra {list(extra_rows.elements())[:_EXAMPLE_ROW_COUNT]}"
    )
    assert not is_ordered or actual_rows == expected_rows, "the rows are equal, but their order differs"
    return len(actual_rows)


def read_output(path: Path, significant_digits: int | None = None) -> tuple[list[tuple[str, str]], list[Row]]:
    """Returns (name, type) pairs, and the rows in file name order as text, which is exact for every type."""
    files = [path] if path.is_file() else sorted(path.rglob("*.parquet"))
    assert files, f"{path} holds no Parquet file"
    is_partitioned = path.is_dir() and files[0].parent != path
    paths = quote_string_list(glob.escape(str(file)) for file in files)
    with borrow_database() as connection:
        relation = connection.sql(f"FROM read_parquet({paths}, hive_partitioning = {is_partitioned})")
        columns = list(zip(relation.columns, map(str, relation.types), strict=True))
        projections = [_format_value(name, column_type, significant_digits) for name, column_type in columns]
        return columns, relation.project(", ".join(projections)).fetchall()


def _format_value(name: str, column_type: str, significant_digits: int | None) -> str:
    value = quote_identifier(name)
    if column_type not in ("FLOAT", "DOUBLE"):
        return f"CAST({value} AS VARCHAR)"
    # Grouping may return either of two equal values, so zeros and NaNs lose their sign.
    text = f"printf('%.{significant_digits}g', {value})" if significant_digits else f"CAST({value} AS VARCHAR)"
    return f"CASE WHEN {value} = 0 THEN '0' WHEN isnan({value}) THEN 'nan' ELSE {text} END"


def _connect() -> duckdb.DuckDBPyConnection:
    # That optimizer has returned wrong rows for NULL ordering keys (duckdb#23677).
    return duckdb.connect(config={"threads": 1, "disabled_optimizers": "top_n_window_elimination"})
