"""Looks in plain DuckDB for evidence that a mismatch is not Partita's fault. Without evidence, it is."""

import re
from collections import Counter
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path

import duckdb

from partita.ir.quoting import quote_string
from tests.fuzz.case import Query
from tests.fuzz.comparison import compare_schemas, describe_difference, read_rows
from tests.fuzz.expressions import UNGUARDED

ORACLE_SETTINGS = {
    "threads": 1,
    "memory_limit": "2GB",
    "max_temp_directory_size": "2GB",
    "autoinstall_known_extensions": False,
    "enable_external_file_cache": False,  # Seeds reuse file names.
    "disabled_optimizers": "top_n_window_elimination",  # duckdb#23677
}
WITHOUT_OPTIMIZER = "PRAGMA disable_optimizer;"
_WITHOUT_IEJOIN = "SET nested_loop_join_threshold = 1000000;"
_SIMPLER_PLANS = (
    WITHOUT_OPTIMIZER + _WITHOUT_IEJOIN,
    _WITHOUT_IEJOIN,
    "CREATE MACRO arg_max(x, k) AS (list(x ORDER BY k DESC) FILTER (x IS NOT NULL AND k IS NOT NULL))[1];",
    "CREATE MACRO is_histogram_other_bin(x) AS if(x IS NULL, NULL, system.main.is_histogram_other_bin(x));",
)
"""Each avoids code that has returned wrong values: the optimizer, IEJoin, arg_max (which loses the sign of a zero) and
the NULL handling of is_histogram_other_bin."""
_SPECIAL_FLOAT = re.compile(r"-?\binf\b")
_INTERNAL_ERROR = re.compile(r"input file (\S+\.parquet)\b.*?(INTERNAL Error.*)")


def run_alternative(query: Query, statements: str, directory: Path) -> bool:
    """Runs the query in a new database after statements. Returns False if it raises an error."""
    try:
        with duckdb.connect(config=ORACLE_SETTINGS) as connection:
            connection.execute(f"{query.setup} {statements} {query.format_copy(directory)}")
    except duckdb.Error:
        return False
    return True


def matches_simpler_plan(query: Query, output_directory: Path, scratch_directory: Path) -> bool:
    # Without its optimizer, DuckDB would also evaluate the casts of unused columns.
    query = replace(query, setup=query.setup.replace(UNGUARDED, "TRY"), sql=query.sql.replace(UNGUARDED, "TRY"))
    outputs = query.locate_outputs(scratch_directory).items()
    with duckdb.connect(config=ORACLE_SETTINGS) as connection:
        return any(
            run_alternative(query, statements, scratch_directory)
            and not any(describe_difference(connection, q, path, output_directory / path.name) for path, q in outputs)
            for statements in _SIMPLER_PLANS
        )


def matches_other_row_order(query: Query, expected_path: Path, output_directory: Path, scratch_directory: Path) -> bool:
    """Whether only non-finite values and signs of zero differ, and DuckDB returns each row for some input order."""
    with duckdb.connect(config=ORACLE_SETTINGS) as connection:
        expected_rows = read_rows(connection, [expected_path])
        actual_rows = read_rows(connection, paths := sorted(output_directory.glob("*.parquet")))
        if compare_schemas(connection, expected_path, paths):
            return False
        unexplained_rows = set(actual_rows) - set(expected_rows)
        if not unexplained_rows or _merge_special_floats(actual_rows) != _merge_special_floats(expected_rows):
            return False
        for sql in query.reordered_forms:
            if unexplained_rows and run_alternative(replace(query, sql=sql), "", scratch_directory):
                unexplained_rows -= set(read_rows(connection, [scratch_directory / "0"]))
    return not unexplained_rows


def is_internal_error_of_file(message: str) -> bool:
    """Whether plain DuckDB raises the job's internal error when it prints the values of the file that it names."""
    if match := _INTERNAL_ERROR.search(message):
        try:
            with duckdb.connect(config=ORACLE_SETTINGS) as connection:
                connection.execute(f"SELECT COLUMNS(*)::VARCHAR FROM {quote_string(match[1])}").fetchall()
        except duckdb.Error as error:
            return match[2] in str(error)
    return False


def _merge_special_floats(rows: Iterable[tuple[str | None, ...]]) -> Counter[str]:
    return Counter(re.sub(r"-0\.0\b", "0.0", _SPECIAL_FLOAT.sub("nan", str(row))) for row in rows)
