"""A job fails if a variable from a table has a value for which DuckDB reads a CSV file differently, and only then."""

from pathlib import Path

import pytest

from partita.model.errors import PermanentTaskError
from tests.support.inline import run_script
from tests.support.oracle import assert_same_output, run_in_duckdb

PRICES = "'day=1/prices.csv'"
LENIENT_PRICES = f"read_csv({PRICES}, ignore_errors = true, types = {{'quantity': 'INT'}})"
FIRST, SECOND = "getvariable('first')", "getvariable('second')"


@pytest.fixture(autouse=True)
def write_input(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("day=1").mkdir()
    Path("day=1/prices.csv").write_text("id,price,quantity\n1,2.50,1\n2,1.25,x\n3,4.50,3\n")


def format_script(query, first, second=2):
    return f"""CREATE TABLE numbers AS SELECT {first}::INT AS first, {second}::INT AS second;
        SET VARIABLE first = (SELECT first FROM numbers); SET VARIABLE second = (SELECT second FROM numbers);
        COPY ({query}) TO 'output' (FORMAT parquet)"""


def assert_matches_duckdb(script):
    run_script(script)
    run_in_duckdb(script.replace("'output'", "'expected'"))
    assert_same_output(Path("expected"), Path("output"))


@pytest.mark.parametrize(
    ("query", "unsafe_values", "safe_values"),
    [
        (f"SELECT price::INT * {FIRST} AS x FROM {PRICES}", [1], [2]),
        (f"SELECT price::INT AS x, id + {FIRST} AS y FROM {PRICES}", [0], [1]),
        (f"SELECT price::INT AS x, (id + {FIRST})::VARCHAR AS y FROM {PRICES}", ["NULL"], [1]),
        (f"SELECT price::INT * {FIRST} AS x, id - {SECOND} AS y FROM {PRICES}", [1, 0], [2, 0]),
        (f"SELECT price::INT * ({FIRST} - 4) AS x FROM {PRICES}", [5], [1]),
        (f"SELECT price::INT * ({FIRST} - {SECOND}) AS x FROM {PRICES}", [8, 7], [1, 7]),
        (f"SELECT id, quantity > {FIRST} AS x FROM {LENIENT_PRICES}", ["NULL"], [0]),
        (f"SELECT id, quantity > {FIRST} AS x, quantity < {SECOND} AS y FROM {LENIENT_PRICES}", ["NULL"] * 2, [0, 1]),
        (f"SELECT id, quantity > TRY_CAST({FIRST} AS TINYINT) AS x FROM {LENIENT_PRICES}", [300], [1]),
        (f"SELECT id, quantity > {FIRST} AS x FROM {LENIENT_PRICES} WHERE id = 2", ["NULL"], [1]),
    ],
)
def test_value_that_changes_the_reading_fails_the_job(query, unsafe_values, safe_values):
    with pytest.raises(PermanentTaskError, match="DuckDB casts or checks other columns"):
        run_script(format_script(query, *unsafe_values))
    assert_matches_duckdb(format_script(query, *safe_values))


@pytest.mark.parametrize("value", [0, 1, "NULL"])
@pytest.mark.parametrize(
    "query",
    [
        f"SELECT price::DECIMAL(9, 1) * {FIRST} AS x FROM {PRICES}",
        f"SELECT price::INT * {FIRST} AS x, upper(quantity) AS y FROM {PRICES}",
        f"SELECT price::INT AS x FROM {PRICES} WHERE id > {FIRST}",
        f"SELECT price::INT AS x FROM {PRICES} WHERE day >= {FIRST}",
        f"SELECT price::INT AS x FROM {PRICES} WHERE day IN ({FIRST}, {SECOND}) OR day = 1",
        f"SELECT price::INT AS x FROM {PRICES} WHERE day >= {FIRST} AND id < {SECOND}",
        f"SELECT price::INT AS x FROM read_csv({PRICES}, filename = true) WHERE filename LIKE '%' || {FIRST} || '%'",
        f"SELECT id FROM {LENIENT_PRICES} WHERE quantity > {FIRST}",
        f"SELECT *, quantity > {FIRST} AS x FROM {LENIENT_PRICES}",
    ],
)
def test_value_that_changes_nothing_is_accepted(query, value):
    assert_matches_duckdb(format_script(query, value))
