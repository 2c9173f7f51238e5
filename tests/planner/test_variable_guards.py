"""A job fails if a variable from a table has a value for which DuckDB reads a CSV file differently, and only then."""

from pathlib import Path

import pytest

from partita.execution import variable_guard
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
        (f"SELECT (id + {FIRST})::VARCHAR AS x FROM {PRICES}", [0], [1]),
        (f"SELECT (id * ({FIRST} - 4))::VARCHAR AS x FROM {PRICES}", [5], [1]),
        (f"SELECT x::VARCHAR AS y FROM (SELECT id * ({FIRST} - 4) AS x FROM {PRICES})", [5], [1]),
        (f"SELECT x FROM (SELECT price::INT * ({FIRST} - 4) AS x, id / 2 AS y FROM {PRICES})", [5], [1]),
        (
            f"SELECT x, y, z + {SECOND} FROM (SELECT price::INT x, id + ({FIRST} - 4) y, id + id z FROM {PRICES})",
            [4, "NULL"],
            [1, 2],
        ),
        (f"SELECT CASE WHEN {FIRST} > 5 THEN price::VARCHAR END AS x FROM {PRICES}", [6], [1]),
        (f"SELECT price::VARCHAR AS x FROM {PRICES} WHERE {FIRST} IS NULL OR id > {FIRST}", ["NULL"], [1]),
        (f"SELECT id FROM {LENIENT_PRICES} WHERE {FIRST} IN (4, quantity)", [4], [3]),
        (f"SELECT id FROM {LENIENT_PRICES} WHERE {FIRST} NOT BETWEEN 5 AND quantity", [4], [9]),
        (f"SELECT id FROM {LENIENT_PRICES} WHERE {FIRST} > 0 OR quantity > 2", [1], [0]),
        (f"SELECT id FROM {LENIENT_PRICES} WHERE id = {FIRST} OR (id = 2 AND quantity > 1)", [2], [1]),
        (f"SELECT id FROM {LENIENT_PRICES} WHERE id = {FIRST} OR (id = {SECOND} AND quantity > 1)", [2, 2], [1, 3]),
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
        f"SELECT id + coalesce({FIRST}, 0) AS x, id / 2 AS y FROM {PRICES}",
        f"SELECT id * ({FIRST} - 1) AS x, id * price AS y FROM {PRICES}",
        f"SELECT id FROM {LENIENT_PRICES} WHERE quantity BETWEEN {FIRST} AND {SECOND} OR {FIRST} IN (id, quantity)",
        f"SELECT id FROM {LENIENT_PRICES} WHERE {FIRST} BETWEEN id AND quantity",
        f"SELECT id FROM read_csv({PRICES}, ignore_errors = true) WHERE {FIRST}::TEXT IN ('1', quantity) AND id > 0",
        f"SELECT price::INT AS x FROM {PRICES} WHERE {FIRST} IN (1, id)",
        f"SELECT id, count(*) AS n FROM {LENIENT_PRICES} GROUP BY id HAVING {FIRST} BETWEEN 1 AND count(*)",
        f"FROM {LENIENT_PRICES} WHERE id > 2 OR {FIRST} IN (1, quantity) OR {FIRST} IS NULL",
        f"SELECT (id + coalesce({FIRST} - 1, 0))::INT AS x, quantity FROM {PRICES}",
        f"SELECT price::INT * ({FIRST} + 2) AS x, '__partita_variable_99' AS y FROM {PRICES}",
        f"SELECT x, {FIRST} AS y FROM (SELECT id, price::INT AS x FROM {PRICES}) WHERE id < {SECOND}",
    ],
)
def test_value_that_changes_nothing_is_accepted(query, value):
    assert_matches_duckdb(format_script(query, value))


@pytest.mark.parametrize(
    "items",
    [
        f"(id + {FIRST})::VARCHAR AS a, (id * {FIRST})::VARCHAR AS b",
        f"(id + ({FIRST} - 1))::INT AS a, (id * ({FIRST} - 1))::INT AS b",
        f"(id + {FIRST})::VARCHAR AS a, {FIRST} AS b",
        f"(id + {FIRST})::VARCHAR AS a, (id + {FIRST})::INT AS b",
    ],
)
def test_variable_may_occur_twice_beside_a_cast(items):
    assert_matches_duckdb(format_script(f"SELECT price::INT AS x, {items} FROM {PRICES}", 4))


@pytest.mark.parametrize(
    "condition",
    [
        f"id < {FIRST}",
        f"id >= {FIRST} - 3 AND id < 3",
        f"id BETWEEN {SECOND} AND {FIRST}",
        f"id >= {SECOND} AND id < {FIRST}",
        f"x < {FIRST}",
        f"day < {FIRST}",
        f"day < {FIRST} AND id < {FIRST}",
        "id / 2 < getvariable('mean')",
        "quantity <> getvariable('text')",
        "list_contains(getvariable('list'), id)",
        "id::VARCHAR < getvariable('date')::VARCHAR",
        "id < getvariable('limits').high",
        "id < getvariable('rows')[1].high",
    ],
)
def test_filter_above_a_cast_is_pushed_down_as_with_a_constant(condition):
    values = {"mean": "avg(first)", "text": "'x'", "list": "[1, 3]", "date": "DATE '2020-01-01'"}
    values |= {"limits": "{high: first}", "rows": "[{high: first}]"}
    variables = "".join(f"SET VARIABLE {name} = (SELECT {value} FROM numbers);" for name, value in values.items())
    query = f"SELECT x FROM (SELECT id, day, quantity, price::INT AS x FROM {PRICES}) WHERE {condition}"
    assert_matches_duckdb(format_script(query, 4, 1).replace("COPY", f"{variables} COPY"))


def test_zero_is_accepted_in_many_variables():
    variables = "".join(f"SET VARIABLE v{index} = (SELECT min(n) FROM numbers);" for index in range(4))
    sums = ", ".join(f"id + getvariable('v{index}') AS sum{index}" for index in range(4))
    copy = f"COPY (SELECT id / 2 AS half, {sums} FROM {PRICES}) TO 'output' (FORMAT parquet)"
    assert_matches_duckdb(f"CREATE TABLE numbers AS FROM range(3) t(n); {variables} {copy}")


def test_range_between_date_variables_stops_a_cast():
    Path("days.csv").write_text("day,price\n2024-01-02,2.50\n2024-01-09,0.50\n")
    query = f"FROM (SELECT day, price::INT AS x FROM 'days.csv') WHERE day >= {FIRST} AND day < {SECOND}"
    variables = "SET VARIABLE first = (SELECT low FROM days); SET VARIABLE second = (SELECT low + 7 FROM days);"
    table = "CREATE TABLE days AS SELECT DATE '2024-01-01' AS low;"
    assert_matches_duckdb(f"{table} {variables} COPY ({query}) TO 'output' (FORMAT parquet)")


@pytest.mark.parametrize("call", [f"max({FIRST})", f"max({FIRST}) OVER ()", f"unnest([{FIRST}, 7])"])
def test_guarded_variable_may_be_the_only_argument_of_a_call(call):
    query = f"SELECT id, quantity > {FIRST} AS x, {call} AS y FROM {LENIENT_PRICES} GROUP BY id, x"
    assert_matches_duckdb(format_script(query, 2))
    with pytest.raises(PermanentTaskError, match="DuckDB casts or checks other columns"):
        run_script(format_script(query, "NULL").replace("'output'", "'other_output'"))


def test_check_sees_the_definitions_and_variables_of_the_script():
    definitions = f"""SET VARIABLE bounds = [{{'it''s': 2}}]; SET VARIABLE "no value" = NULL;
        CREATE TEMP TABLE ids (id INT DEFAULT 2, name VARCHAR COLLATE nocase); INSERT INTO ids (name) VALUES ('a');
        CREATE MACRO is_kept(a, b) AS true; CREATE VIEW prices AS FROM {LENIENT_PRICES};
        CREATE VIEW kept AS SELECT id FROM query_table('prices') WHERE is_kept(id, quantity);
        CREATE OR REPLACE MACRO is_kept(a, b) AS a = {FIRST} OR (a = getvariable('bounds')[1]['it''s'] AND b > 1);
        COPY"""
    query = "SELECT id, getvariable('no value')::INT AS x FROM kept FULL JOIN ids USING (id)"
    with pytest.raises(PermanentTaskError, match="DuckDB casts or checks other columns"):
        run_script(format_script(query, 2).replace("COPY", definitions))
    assert_matches_duckdb(format_script(query, 3).replace("COPY", definitions))


def test_check_sees_all_elements_of_a_list_that_a_constant_term_reads():
    variable = "SET VARIABLE ids = (SELECT list(range) FROM numbers, range(1500)); COPY"
    query = f"SELECT id FROM {LENIENT_PRICES} WHERE list_contains(getvariable('ids'), 1400) OR quantity > 2"
    with pytest.raises(PermanentTaskError, match="DuckDB casts or checks other columns"):
        run_script(format_script(query, 1).replace("COPY", variable))
    assert_matches_duckdb(format_script(query.replace("1400", "id + 1400"), 1).replace("COPY", variable))


@pytest.mark.parametrize("kind", ["TABLE", "TEMP TABLE"])
def test_macro_that_only_a_default_calls_is_not_needed(kind):
    setup = f"""CREATE MACRO get_id() AS 2;
        CREATE {kind} blocked("the id" INT DEFAULT get_id(), reason VARCHAR COLLATE nocase DEFAULT 'Spam');
        INSERT INTO blocked(reason) VALUES ('Old');"""
    query = f"""SELECT id FROM {PRICES} JOIN blocked ON id = "the id" WHERE id > {FIRST} AND reason = 'old'"""
    assert_matches_duckdb(setup + format_script(query, 1))


def test_check_gets_a_large_map_only_if_a_constant_expression_reads_it(monkeypatch):
    find_changed_reading, entry_counts = variable_guard.find_changed_reading, set()

    def record_entry_count(encoded_query, texts, binder):
        entry_counts.add(texts[0].count("="))
        return find_changed_reading(encoded_query, texts, binder)

    monkeypatch.setattr(variable_guard, "find_changed_reading", record_entry_count)
    script = """CREATE TABLE keys AS FROM range(1500);
        SET VARIABLE counts = (SELECT histogram(range)::MAP(BIGINT, INT) FROM keys);
        COPY (SELECT price::INT * getvariable('counts')[{}] AS x FROM {}) TO 'output' (FORMAT parquet)"""
    with pytest.raises(PermanentTaskError, match="DuckDB casts or checks other columns"):
        run_script(script.format(1400, PRICES))
    assert_matches_duckdb(script.format("id + 1400", PRICES))
    assert entry_counts == {1500, 1000}
