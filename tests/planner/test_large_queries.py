"""Generated queries with many filters, columns or steps, and a large aggregate above a window of one task."""

from unittest import mock

import duckdb
import pytest

from partita.duckdb_adapter.script import parse_script
from partita.model import thresholds
from partita.model.settings import JobSettings
from partita.optimizer.late_materialization import push_expressions
from partita.planner.planner import plan_job
from tests.support.delta import TableJob, assert_table_equals
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

WORDS = [f"ab{index:02x}" for index in range(200)]


@pytest.fixture
def pages(tmp_path):
    rows = "SELECT range AS id, 'u' || id % 300 AS url, repeat(md5(id::VARCHAR), 32) AS text FROM range(500)"
    duckdb.execute(f"COPY ({rows}) TO '{tmp_path}/pages.parquet'")
    return f"'{tmp_path}/pages.parquet'"


@pytest.mark.parametrize(
    ("columns", "predicate"),
    [
        ("*", " AND ".join(f"NOT contains(text, '{word}')" for word in WORDS)),
        ("*", " OR ".join(f"text ILIKE '%{word}%'" for word in WORDS)),
        (", ".join(f"text[{index + 1}] AS c{index}" for index in range(600)), "strlen(text) > 9"),
    ],
    ids=["conjunction", "disjunction", "columns"],
)
def test_table_accepts_many_filters_and_columns(tmp_path, pages, columns, predicate):
    query = f"SELECT {columns} FROM (SELECT DISTINCT ON (url) * FROM {pages} ORDER BY id) WHERE {predicate}"
    row_count = TableJob(query, tmp_path / "table").commit().row_count
    assert TableJob(query, tmp_path / "table").commit().reused_row_count == row_count > 0
    assert assert_table_equals(tmp_path / "table", query) == row_count


def test_planning_work_is_linear_in_the_cleaning_steps(tmp_path, pages):
    def count_substitutions(step_count):
        query = f"SELECT DISTINCT ON (url) * FROM {pages}"
        for index in range(step_count):
            value = f"CASE WHEN text LIKE '{index:x}%' THEN substr(text, 2) ELSE text END"
            query = f"SELECT * REPLACE ({value} AS text) FROM ({query}) WHERE length(text) > {index}"
        substitute = mock.Mock(wraps=push_expressions.substitute_attributes)
        with mock.patch.object(push_expressions, "substitute_attributes", substitute):
            plan_job(parse_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"), JobSettings())
        return substitute.call_count

    assert count_substitutions(20) < 3 * count_substitutions(10)


def test_large_string_agg_above_a_small_window_runs_in_several_tasks(tmp_path, monkeypatch, pages):
    monkeypatch.setattr(thresholds, "SINGLE_AGGREGATE_BYTES", 1 << 10)
    rows = f"SELECT (sum(length(text)) OVER (ORDER BY id) // 8000)::BIGINT AS chunk, id, text FROM {pages}"
    query = f"SELECT chunk, string_agg(text, '' ORDER BY id) AS packed FROM ({rows}) GROUP BY chunk"
    text = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    job = run_script(text, JobSettings(bucket_count=4))
    assert_matches_duckdb(text, tmp_path / "output")
    (stage_index,) = [index for index, stage in enumerate(job.plan.stages) if '"string_agg"(' in stage.sql]
    assert sum(getattr(task, "stage_index", None) == stage_index for task, _ in job.results) == 4
