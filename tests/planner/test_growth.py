"""Planning and the tasks' SQL grow about linearly with the size of a script. The tests count calls and nodes."""

import re
import shutil
import sys
from contextlib import contextmanager

import duckdb
import pytest

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.script import parse_script
from partita.model import thresholds
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.planner import planner
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

NO_SEARCH = JobSettings(late_materialization="off")
"""The search for fetches has a fixed budget, which small scripts do not use up."""


@pytest.fixture
def pages(tmp_path):
    rows = "SELECT range AS id, id % 250 AS score, repeat(md5(id::VARCHAR), 20) AS text FROM range(500)"
    duckdb.execute(f"COPY ({rows}) TO '{tmp_path}/pages.parquet'")
    return f"'{tmp_path}/pages.parquet'"


@pytest.fixture(autouse=True)
def check_only_finished_plans(monkeypatch):
    monkeypatch.setattr(planner, "CHECKS_EVERY_RULE", False)


def format_copy(query, name="output"):
    return f"COPY ({query}) TO '{{directory}}/result/{name}' (FORMAT parquet);"


def plan_script(text, directory, settings=NO_SEARCH):
    return planner.plan_job(parse_script(text, {"directory": str(directory)}), settings).plan


def check_rows(text, directory, settings=NO_SEARCH):
    text = text.replace("{directory}/result", str(directory))
    job = run_script(text, settings)
    assert assert_matches_duckdb(text, directory / "output") > 0
    return job.plan


@contextmanager
def count_calls(max_count):
    """Yields a list with the number of Python calls so far, and fails once that exceeds max_count."""
    counts = [0]

    def count_call(frame, event, argument):
        counts[0] += 1
        if counts[0] > max_count:
            pytest.fail(f"planning takes more than {max_count} calls")

    original = sys.gettrace()
    sys.settrace(count_call)
    try:
        yield counts
    finally:
        sys.settrace(original)


def build_joins(pages, count):
    joins = " ".join(f"JOIN {pages} s{index} ON s{index}.id = p.id" for index in range(count))
    return format_copy(f"SELECT p.* FROM {pages} p {joins}")


def build_subqueries(pages, count):
    terms = (f"id >= (SELECT min(id) FROM {pages} s WHERE s.score = p.score AND id <> {i})" for i in range(count))
    return format_copy(f"FROM {pages} p WHERE {' AND '.join(terms)}")


def build_tables(pages, count):
    statement = "CREATE OR REPLACE TABLE t AS FROM t WHERE score > (SELECT min(score) FROM t);"
    return f"CREATE TABLE t AS FROM {pages};" + statement * count + format_copy("FROM t")


def build_tables_with_two_outputs(pages, count):
    return build_tables(pages, count) + format_copy("SELECT count(*) AS row_count FROM t", "count")


def build_self_inserts(pages, count):
    statements = (f"INSERT INTO t SELECT id + 1, score FROM t WHERE score = {index % 5};" for index in range(count))
    return f"CREATE TABLE t AS SELECT id, score FROM {pages};" + "".join(statements) + format_copy("FROM t")


def build_unions(pages, count, text="text", query="FROM t"):
    union = f"SELECT id, score, {text} AS text FROM t WHERE score < 99 UNION ALL FROM t WHERE score >= 99"
    return f"CREATE TABLE t AS FROM {pages};" + f"CREATE OR REPLACE TABLE t AS {union};" * count + format_copy(query)


def build_self_joins(pages, count):
    statement = "CREATE OR REPLACE TABLE t AS SELECT a.* FROM t a JOIN t b USING (id) WHERE b.score <> 1;"
    return f"CREATE TABLE t AS FROM {pages};" + statement * count + format_copy("FROM t")


def build_outputs(pages, count):
    return "".join(format_copy(f"FROM {pages} WHERE id % {count} = {index}", f"part{index}") for index in range(count))


@pytest.mark.parametrize(
    ("build_script", "count", "max_ratio"),
    [
        (build_joins, 8, 8),
        (build_subqueries, 8, 8),
        (build_tables, 15, 5),
        (build_tables_with_two_outputs, 15, 5),
        (build_self_inserts, 16, 5),
        (build_outputs, 20, 5),
    ],
)
def test_calls_for_four_times_the_size(tmp_path, pages, build_script, count, max_ratio):
    """Each join passes on the attributes of all earlier ones, so joins have a small quadratic term."""
    plan_script(build_script(pages, 2), tmp_path)  # Fills the caches of the process.
    with count_calls(10**7) as counts:
        plan_script(build_script(pages, count), tmp_path)
    with count_calls(max_ratio * counts[0]):
        plan_script(build_script(pages, 4 * count), tmp_path)


def test_chain_of_tables_may_exceed_the_recursion_limit(tmp_path, pages):
    assert len(plan_script(build_tables(pages, 220), tmp_path).stages) >= 220


def test_chain_of_self_inserts_keeps_the_order_of_insertion(tmp_path, pages):
    query = "CREATE TABLE u AS SELECT *, row_number() OVER () AS number FROM t;" + format_copy("FROM u")
    check_rows(build_self_inserts(pages, 18).replace(format_copy("FROM t"), query), tmp_path)


def test_chain_of_ctes_may_exceed_the_recursion_limit(tmp_path, pages):
    steps = "".join(f", c{i + 1} AS (SELECT id, score + 1 AS score FROM c{i} WHERE id <> {i})" for i in range(300))
    check_rows(format_copy(f"WITH c0 AS (FROM {pages} ORDER BY score DESC, id){steps} FROM c300 LIMIT 7"), tmp_path)


def test_chain_of_ctes_over_several_files_may_exceed_the_recursion_limit(tmp_path, pages):
    shutil.copy(tmp_path / "pages.parquet", tmp_path / "pages2.parquet")
    steps = "".join(f", c{i + 1} AS (SELECT id + 1 AS id FROM c{i} WHERE id <> -1)" for i in range(400))
    assert plan_script(format_copy(f"WITH c0 AS (FROM '{tmp_path}/pages*.parquet'){steps} FROM c400"), tmp_path).stages


def test_several_outputs_keep_the_cuts_in_a_chain_of_tables(tmp_path, pages):
    statement = "CREATE OR REPLACE TABLE t AS SELECT id + 1 AS id FROM t WHERE id <> -1;"
    outputs = format_copy("FROM t") + format_copy("SELECT count(*) AS row_count FROM t", "count")
    plan = plan_script(f"CREATE TABLE t AS FROM {pages};" + statement * 400 + outputs, tmp_path)
    assert max(stage.sql.count("SELECT") for stage in plan.stages) < 400


@pytest.mark.parametrize("value", ["text", "text || 'x'"])
def test_summary_does_not_follow_each_path_of_a_chain(tmp_path, pages, value):
    text = build_unions(pages, 20, value, "SELECT id, length(text) AS length FROM t")
    with count_calls(10**7):
        plan_script(text, tmp_path)
    check_rows(text, tmp_path)


def test_lineage_does_not_follow_each_path_of_a_chain(tmp_path, pages):
    with count_calls(10**7):
        plan_script(build_self_joins(pages, 20), tmp_path, JobSettings(broadcast_limit_bytes=0))


@pytest.mark.parametrize("build_script", [build_unions, build_self_joins])
def test_origins_of_a_refresh_do_not_follow_each_path_of_a_chain(tmp_path, pages, build_script):
    with count_calls(10**7):
        plan_script(build_script(pages, 20), tmp_path, JobSettings(table=TableOptions()))


def test_row_id_does_not_double_with_each_self_join(tmp_path, pages):
    statement = "CREATE OR REPLACE TABLE t AS SELECT a.id, a.score FROM t a LEFT JOIN t b ON a.id = b.score + 490;"
    query = "SELECT count(*) AS row_count, count(DISTINCT value) AS value_count FROM (SELECT random() AS value FROM t)"
    text = f"CREATE TABLE t AS FROM {pages} WHERE id IN (0, 1, 250, 490);" + statement * 20 + format_copy(query)
    with count_calls(10**7):
        plan_script(text, tmp_path)
    check_rows(text.replace(statement * 20, statement * 7), tmp_path)


def test_search_for_a_having_clause_does_not_follow_each_path_of_a_chain(tmp_path, pages):
    statement = "CREATE OR REPLACE TABLE t AS FROM t WHERE id IN (SELECT id + 1 FROM t);"
    keys = f"CREATE TABLE t AS SELECT id FROM {pages} GROUP BY id;" + statement * 22
    with count_calls(10**7):
        text = keys + format_copy(f"FROM {pages} WHERE id IN (FROM t)")
        plan_script(text, tmp_path, JobSettings(late_materialization="off", broadcast_limit_bytes=1))


def test_sample_queries_do_not_grow_with_the_outputs(tmp_path, pages, monkeypatch):
    statements = []
    run_statement = Binder.run_statement
    monkeypatch.setattr(Binder, "run_statement", lambda self, sql: statements.append(sql) or run_statement(self, sql))
    monkeypatch.setattr(thresholds, "MIN_SAMPLED_INPUT_BYTES", 0)
    plan_script(build_outputs(pages, 60), tmp_path)
    query_counts = [sql.count("SELECT") for sql in statements if "sampled_rows" in sql]
    assert query_counts and max(query_counts) < 100


def test_comparisons_of_a_cube_do_not_grow_with_its_sets(tmp_path, pages):
    keys = ", ".join(f"key{index}" for index in range(7))
    rows = f"SELECT {', '.join(f'nullif(hash(id, {index}) % 3, 2) AS key{index}' for index in range(7))} FROM {pages}"
    query = f"SELECT {keys}, grouping({keys}) AS mask, count(*) AS row_count FROM ({rows}) GROUP BY CUBE ({keys})"
    plan = check_rows(format_copy(query), tmp_path)
    assert max(stage.sql.count("WHEN") for stage in plan.stages) < 2**7


@pytest.mark.parametrize(
    "element",
    [
        """['it''s', '"', '\\', 'null', '', ' [é😀, ', chr(10), NULL][i % 8 + 1] || repeat('x', i // 1500)""",
        "nullif(i - 1000, 3) * 10000000000",
        "(i - 1000)::SMALLINT",
        "['0.1', '-0.0', 'inf', '5e-324', NULL][i % 5 + 1]::DOUBLE",
        "(i / 7)::DECIMAL(30, 4)",
        "i % 3 = 0",
        "unhex(md5(i::VARCHAR))",
        "md5(i::VARCHAR)::UUID",
        "to_json(struct_pack(a := i))",
        "to_days(i::INTEGER)",
    ],
)
def test_long_list_variable_is_one_literal(tmp_path, pages, element):
    variable = f"SET VARIABLE items = (SELECT list({element} ORDER BY i) FROM range(2500) t(i));"
    query = f"SELECT id, getvariable('items')[id * 5 + id % 5 + 1]::VARCHAR AS item FROM {pages}"
    (stage,) = check_rows(variable + format_copy(query), tmp_path).stages
    assert len(re.findall("list_value|CAST", stage.sql)) < 20
