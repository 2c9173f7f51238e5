"""Steps, hot keys and errors have the user's names and statements."""

import json
from pathlib import Path

import duckdb
import pytest

from partita.duckdb_adapter.script import parse_script
from partita.model.settings import JobSettings
from partita.planner.planner import plan_job
from tests.support.command import run_command


@pytest.fixture(autouse=True)
def write_input(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    duckdb.execute(
        "COPY (SELECT range AS a, range * 7 AS b, repeat(md5((range // 2)::VARCHAR), 20) AS text, "
        "if(range = 50, 'x', '1') AS s FROM range(5000)) TO 'x.parquet'"
    )


def list_step_names(script, **settings):
    plan = plan_job(parse_script(script), JobSettings(**settings)).plan
    return [step.name for stage in plan.stages for step in stage.steps], plan


def test_merged_filter_names_the_statement_of_each_predicate():
    names, _ = list_step_names(
        "CREATE TABLE e AS FROM 'x.parquet' WHERE a >= 10;\n"
        "COPY (SELECT a FROM e WHERE b < 900) TO 'o' (FORMAT parquet)"
    )
    assert "filter: (a >= 10) in CREATE TABLE e (line 1), and (b < 900) in COPY (line 2)" in names


def test_computed_key_is_named_by_its_expression():
    names, plan = list_step_names(
        "COPY (SELECT a % 5 AS k, count(*) FROM 'x.parquet' GROUP BY k) TO 'o' (FORMAT parquet)"
    )
    assert "aggregate: (a % 5)" in names
    assert [list(exchange.key_names.values()) for exchange in plan.exchanges] == [["(a % 5)"]]


def test_hash_of_a_wide_key_is_no_hot_key():
    names, plan = list_step_names(
        "COPY (FROM 'x.parquet' QUALIFY row_number() OVER (PARTITION BY text ORDER BY a) = 1) TO 'o' (FORMAT parquet)",
        late_materialization="on",
    )
    assert "aggregate: hash(text)" in names
    assert {name for exchange in plan.exchanges for name in exchange.key_names.values()} == {"text"}


def test_steps_and_keys_of_a_table_have_no_internal_name():
    Path("job.sql").write_text(
        "COPY (FROM 'x.parquet' WHERE length(text) > 3 AND upper(text) <> 'A' "
        "QUALIFY row_number() OVER (PARTITION BY a % 3 ORDER BY a) = 1) TO 'o' (FORMAT parquet)"
    )
    stages = json.loads(run_command("run", "job.sql", "--output-format=delta", "--json").stdout)["stages"]
    names = [step["name"] for stage in stages for step in stage["steps"]]
    assert "top 1 per key: (a % 3)" in names and not any("is_accepted" in name for name in names)
    assert {name for stage in stages for key in stage["hot_keys"] for name in key["column_names"]} == {"(a % 3)"}


def test_error_names_only_the_statement_that_can_raise_it():
    Path("job.sql").write_text(
        "CREATE TABLE t AS FROM 'x.parquet' WHERE a >= 10;\n"
        "COPY (SELECT s::INTEGER AS v FROM t) TO 'o' (FORMAT parquet)"
    )
    assert "failed: in COPY (line 2): Conversion Error" in run_command("run", "job.sql", exit_code=1).stderr


def test_names_stay_short_if_many_projections_redefine_a_column_named_key():
    value = "CASE WHEN key LIKE '%{0}' THEN replace(key, '{0}', '') ELSE key END"
    steps = "".join(f", s{index + 1} AS (SELECT {value.format(index)} AS key FROM s{index})" for index in range(8))
    _, plan = list_step_names(
        f"COPY (WITH s0 AS (SELECT text AS key FROM 'x.parquet'){steps} SELECT key, count(*) FROM s8 GROUP BY key) "
        "TO 'o' (FORMAT parquet)"
    )
    (name,) = (name for exchange in plan.exchanges for name in exchange.key_names.values())
    assert name.startswith("CASE WHEN") and len(name) <= 200


def test_error_of_the_output_names_no_earlier_statement():
    duckdb.execute("COPY (SELECT 1 AS a, repeat('x', 300) AS text) TO 'x.parquet'")
    Path("job.sql").write_text(
        "CREATE TABLE t AS SELECT a + 1 AS v, text FROM 'x.parquet';\n"
        "COPY (FROM t WHERE text <> '') TO 'o' (FORMAT parquet, PARTITION_BY (text))"
    )
    assert "failed: the PARTITION_BY directory" in run_command("run", "job.sql", exit_code=1).stderr
