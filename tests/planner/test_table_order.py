"""All readers of a table agree on one total order, which is DuckDB's wherever the script determines it."""

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.duckdb_adapter.script import parse_script
from partita.model.settings import JobSettings
from partita.optimizer.late_materialization import lineage
from partita.planner.planner import plan_job
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

SETTINGS = JobSettings(bucket_count=3, task_size_bytes=1, broadcast_limit_bytes=0)
SETUP = "CREATE VIEW pages AS FROM 'pages-*.parquet'; CREATE VIEW digits AS FROM 'digits.parquet';"
LINES = "(SELECT id, unnest([id + 5, id + 2, id + 7]) % 10 AS digit FROM pages)"
LATERAL_LINES = "(SELECT id, n % 10 AS digit FROM pages, unnest([id + 5, id + 2, id + 7]) u(n))"


@pytest.fixture(autouse=True)
def write_inputs(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for index in range(3):
        ids = range(index * 40, index * 40 + 40)
        pq.write_table(pa.table({"id": ids, "host": [i * i % 23 for i in ids]}), f"pages-{index}.parquet", 20)
    pq.write_table(pa.table({"digit": range(200, -1, -1)}), "digits.parquet")


@pytest.mark.parametrize(
    "table",
    [
        "AS SELECT DISTINCT id AS x FROM pages",
        "AS SELECT unnest([2 * id, 2 * id + 1]) AS x FROM (SELECT DISTINCT id FROM pages)",
        "AS SELECT id AS x FROM pages GROUP BY id ORDER BY count(*)",
        "AS SELECT 1000 * a.id + b.id AS x FROM pages a JOIN pages b USING (host)",
        "AS SELECT coalesce(id, -1 - digit) AS x FROM pages FULL JOIN digits ON id = digit - 100",
        "AS SELECT DISTINCT id AS x FROM pages; INSERT INTO t SELECT DISTINCT -1 - id FROM pages",
    ],
)
def test_readers_agree_on_the_order(table):
    readers = {
        "numbered": "SELECT x, row_number() OVER () AS number FROM t",
        "head": "FROM t LIMIT 30",
        "tail": "FROM t OFFSET 30",
        "sorted_head": "FROM t ORDER BY x % 2 = 0 LIMIT 30",
        "sorted_tail": "FROM t ORDER BY x % 2 = 0 OFFSET 30",
        "aggregated": "SELECT list(x), first(x), last(x) FROM t",
        "selected": "SELECT DISTINCT ON (x % 2 = 0) x FROM t",
        "correlated": "SELECT (SELECT x FROM t WHERE abs(x % 2) = parity LIMIT 1) FROM range(2) u(parity)",
    }
    copies = "".join(f"COPY ({query}) TO 'output/{name}' (FORMAT parquet);" for name, query in readers.items())
    run_script(f"{SETUP} CREATE TABLE t {table}; {copies}", SETTINGS, seed=1)
    rows = {name: duckdb.sql(f"FROM 'output/{name}/*.parquet'").fetchall() for name in readers}
    values = {name: [row[0] for row in rows[name]] for name in readers}
    expected = [x for x, _ in sorted(rows["numbered"], key=lambda row: row[1])]
    assert len(set(expected)) == len(expected) >= 120
    assert (sorted(values["head"]), sorted(values["tail"])) == (sorted(expected[:30]), sorted(expected[30:]))
    assert values["sorted_head"] + values["sorted_tail"] == sorted(expected, key=lambda x: x % 2 == 0)
    assert rows["aggregated"] == [(expected, expected[0], expected[-1])]
    first_values = sorted({x % 2: x for x in reversed(expected)}.values())
    assert sorted(values["selected"]) == sorted(values["correlated"]) == first_values


def test_readers_of_a_cte_divide_its_rows():
    cte = "WITH d AS (SELECT unnest([id, -1 - id]) AS x FROM (SELECT DISTINCT id FROM pages))"
    script = f"{SETUP} COPY ({cte} (FROM d LIMIT 50) UNION ALL (FROM d OFFSET 50)) TO 'output' (FORMAT parquet)"
    run_script(script, SETTINGS, seed=1)
    assert duckdb.sql("FROM 'output/*.parquet' ORDER BY x").fetchall() == [(x,) for x in range(-120, 120)]


@pytest.mark.parametrize(
    "table",
    [
        "AS SELECT id AS x FROM pages WHERE id > 99; INSERT INTO t SELECT id FROM pages WHERE id < 50;"
        "CREATE OR REPLACE TABLE t AS FROM t ANTI JOIN (VALUES (3), (101)) b(x) USING (x)",
        "AS SELECT id AS x FROM pages ORDER BY hash(id);"
        "CREATE OR REPLACE TABLE t AS FROM t ANTI JOIN (VALUES (3), (101)) b(x) USING (x)",
        "AS SELECT id AS x FROM pages WHERE id > 99 UNION ALL SELECT id FROM pages WHERE id < 50",
        "AS SELECT row_number() OVER () AS x FROM (SELECT DISTINCT id FROM pages)",
        "AS WITH RECURSIVE r(x) AS (SELECT 5 UNION ALL SELECT x * 3 % 31 FROM r WHERE x > 1) FROM r",
        "AS FROM (VALUES (7), ((SELECT max(id) FROM pages)), (3), ((SELECT min(host) FROM pages)), (5)) v(x)",
    ],
)
def test_table_keeps_the_order_of_insertion(tmp_path, table):
    query = "SELECT list(x) AS xs, (SELECT list(x) FROM (FROM t LIMIT 3)) AS head FROM t"
    run_script(
        script := f"{SETUP} CREATE TABLE t {table}; COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)", SETTINGS
    )
    assert_matches_duckdb(script, tmp_path / "output")


@pytest.mark.parametrize("join", [f"{LINES} JOIN digits", f"digits JOIN {LINES}", f"digits JOIN {LATERAL_LINES}"])
def test_joined_lines_keep_their_order(join):
    query = "SELECT id, list(digit) FROM t GROUP BY id"
    run_script(
        f"{SETUP} CREATE TABLE t AS FROM {join} USING (digit); COPY ({query}) TO 'output' (FORMAT parquet)", SETTINGS
    )
    expected = [(index, [(index + offset) % 10 for offset in (5, 2, 7)]) for index in range(120)]
    assert duckdb.sql("FROM 'output/*.parquet' ORDER BY id").fetchall() == expected


def test_sort_key_of_nested_unions_does_not_double():
    tables = "CREATE TABLE t AS SELECT 0 AS x;" + "CREATE OR REPLACE TABLE t AS FROM t UNION ALL SELECT 1;" * 36
    run_script(f"{tables} COPY (SELECT list(x) FROM t) TO 'output' (FORMAT parquet)")
    assert duckdb.sql("FROM 'output/*.parquet'").fetchall() == [([0] + [1] * 36,)]


def test_limit_of_a_joined_table_reads_only_leading_rows():
    table = "CREATE TABLE t AS FROM digits JOIN pages ON id = digit"
    plan = plan_job(
        parse_script(f"{SETUP} {table}; COPY (FROM t LIMIT 5) TO 'output' (FORMAT parquet)"), JobSettings()
    ).plan
    assert [stage.row_limit for stage in plan.stages if stage.row_limit] == [5]


def test_ordered_chain_of_self_joins_in_unions_grows_linearly(monkeypatch):
    calls = []
    trace_union = lineage._Tracer._trace_union
    monkeypatch.setattr(lineage._Tracer, "_trace_union", lambda *values: calls.append(1) or trace_union(*values))
    rows = "SELECT a.id, b.host FROM t a JOIN t b ON a.host = b.id UNION ALL FROM t WHERE id < 0"
    tables = "CREATE TABLE t AS FROM pages;" + f"CREATE OR REPLACE TABLE t AS {rows};" * 7
    plan = run_script(f"{SETUP} {tables} COPY (FROM t ORDER BY id) TO 'output' (FORMAT parquet)").plan
    assert sum("md5_number" in stage.sql for stage in plan.stages) == 6, "each inner side's union key needs a digest"
    assert len(calls) < 100


def test_sort_keys_do_not_make_a_small_table_too_large_for_one_task():
    duckdb.execute("COPY (FROM range(6000) t(id)) TO 'ids.parquet'")
    table = "CREATE TABLE t AS FROM 'ids.parquet' a JOIN 'ids.parquet' b USING (id)"
    run_script(f"{table}; COPY (SELECT list(id ORDER BY id) FROM t) TO 'output' (FORMAT parquet)")
    assert duckdb.sql("FROM 'output/*.parquet'").fetchall() == [(list(range(6000)),)]


def test_row_bound_of_a_chain_of_self_joins_does_not_overflow():
    rows = "SELECT a.id, b.host FROM t a JOIN t b ON a.host = b.id"
    tables = "CREATE TABLE t AS FROM pages;" + f"CREATE OR REPLACE TABLE t AS {rows};" * 9
    run_script(f"{SETUP} {tables} COPY (SELECT id FROM t ORDER BY id) TO 'output' (FORMAT parquet)")
    assert duckdb.sql("FROM 'output/*.parquet'").fetchall() == [(index,) for index in range(120)]
