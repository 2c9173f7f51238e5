"""With ignore_errors, DuckDB drops a CSV row for an invalid value only in a column that its optimized plan reads."""

from pathlib import Path

import duckdb
import pytest

from partita.model.errors import UnsupportedQueryError
from tests.support.text_input import run_query

VIEW = """CREATE VIEW t AS FROM read_csv(
    '*/*.csv', columns = {a: 'INTEGER', b: 'INTEGER'}, header = true, ignore_errors = true
);"""


@pytest.fixture(autouse=True)
def write_input(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for day in (1, 2):
        Path(f"day={day}").mkdir()
        Path(f"day={day}/0.csv").write_text("a,b\n2,3\ninvalid,4\n")


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("SELECT sum(b) FROM (FROM t ORDER BY a)", 6),
        ("SELECT count(*) FROM (FROM t ORDER BY a + 1) WHERE day = 2", 1),
        ("SELECT max(range) FROM range(9) WHERE range IN (SELECT b FROM t ORDER BY a)", 3),
        ("SELECT max(range) FROM range(9) WHERE EXISTS (FROM t WHERE b = range ORDER BY a)", 3),
        ("SELECT sum(b) FROM (SELECT b, a IN (FROM range(3)) FROM t)", 6),
        ("SELECT sum(b) FROM (SELECT a, b::BIGINT AS b FROM t ORDER BY a)", 6),
        ("SELECT sum(b) FROM ((SELECT b FROM t ORDER BY a) UNION ALL SELECT b FROM t)", 20),
        ("SELECT count(*) FROM t", 4),
        ("SELECT sum(b) FROM t WHERE true OR a > 0", 14),
        ("SELECT sum(b) FROM t WHERE 4 IN (4, a)", 14),
        ("SELECT sum(b) FROM t WHERE 4 NOT BETWEEN 5 AND a AND day = 2", 7),
        ("SELECT sum(b) FROM t WHERE 2 IN (4, a)", 6),
        ("SELECT sum(b) FROM (SELECT b, row_number() OVER (ORDER BY a) FROM t)", 14),
        ("WITH c AS MATERIALIZED (FROM t) SELECT sum(b) FROM (FROM c UNION ALL FROM c)", 28),
        ("WITH c AS (FROM t ORDER BY a) SELECT sum(b) FROM (SELECT b FROM c UNION ALL SELECT b FROM c LIMIT 9)", 12),
        ("WITH c AS (FROM t) SELECT sum(b) FROM (SELECT b FROM c UNION ALL SELECT a FROM c LIMIT 9)", 10),
        ("SELECT sum(a + b) FROM (FROM t QUALIFY row_number() OVER (PARTITION BY day ORDER BY b DESC) = 1)", 10),
        (
            "WITH c AS (FROM t), d AS (FROM t) SELECT sum(b) FROM "
            "(SELECT b FROM c UNION ALL SELECT b FROM c UNION ALL SELECT a FROM d UNION ALL SELECT a FROM d LIMIT 99)",
            36,
        ),
    ],
)
def test_invalid_row_is_dropped_as_in_duckdb(query, expected):
    assert run_query(query, VIEW) == duckdb.connect().execute(VIEW + query).fetchall() == [(expected,)]


@pytest.mark.parametrize("value", ["3", "{'b': 3}"])
def test_join_with_an_input_of_one_column_runs(value):
    duckdb.connect().execute(f"COPY (SELECT {value} AS item) TO 'blocked.parquet'")
    key = "item" if value == "3" else "item.b"
    assert run_query(f"SELECT sum(b) FROM t ANTI JOIN 'blocked.parquet' ON b = {key}", VIEW) == [(8,)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT sum(b ORDER BY a) FROM t",
        "SELECT b FROM t LEFT JOIN (SELECT a, count(*) FROM (VALUES (1), (2)) AS keys(a) GROUP BY a) USING (a)",
        "WITH c AS MATERIALIZED (SELECT max(b ORDER BY a) FROM t) FROM c UNION ALL FROM c",
    ],
)
def test_column_that_only_duckdb_prunes_is_refused(query):
    with pytest.raises(UnsupportedQueryError, match="column a of"):
        run_query(query, VIEW)
    text_view = VIEW.replace("a: 'INTEGER'", "a: 'VARCHAR'")
    query = query.replace("(1), (2)", "('1'), ('2')")
    assert sorted(run_query(query, text_view)) == sorted(duckdb.connect().execute(text_view + query).fetchall())
