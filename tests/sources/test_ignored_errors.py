"""With ignore_errors, DuckDB drops a CSV row for an invalid value only in a column that its optimized plan reads."""

from pathlib import Path

import duckdb
import pytest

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
        ("SELECT sum(b) FROM (SELECT b, row_number() OVER (ORDER BY a) FROM t)", 14),
        ("WITH c AS MATERIALIZED (FROM t) SELECT sum(b) FROM (FROM c UNION ALL FROM c)", 28),
    ],
)
def test_invalid_row_is_dropped_as_in_duckdb(query, expected):
    assert run_query(query, VIEW) == duckdb.connect().execute(VIEW + query).fetchall() == [(expected,)]
