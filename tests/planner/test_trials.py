"""A LIMIT or a sample reads only part of its input."""

from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.duckdb_adapter.script import parse_script
from partita.ir import sampling
from partita.model.settings import JobSettings
from partita.planner.planner import plan_job
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

FILE_COUNT, ROWS_PER_FILE = 20, 5000


@pytest.fixture(autouse=True)
def write_input(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for index in range(FILE_COUNT):
        ids = pa.arange(index * ROWS_PER_FILE, (index + 1) * ROWS_PER_FILE)
        pq.write_table(pa.table({"id": ids, "text": ids.cast(pa.string())}), f"{index:02}.parquet", row_group_size=250)
    Path("blocked.csv").write_text("id\n1\n")


def format_script(query):
    return f"COPY (WITH t AS NOT MATERIALIZED (FROM '*.parquet') {query}) TO '{Path.cwd()}/output' (FORMAT parquet)"


@pytest.mark.parametrize(
    ("query", "row_limits"),
    [
        ("FROM t WHERE text LIKE '%999' LIMIT 12 OFFSET 2", [14]),
        ("FROM t ANTI JOIN 'blocked.csv' USING (id) LIMIT 5", [5]),
        ("SELECT unnest([id, -id]) AS n FROM t LIMIT 5", [5]),
        ("FROM t ORDER BY id DESC LIMIT 5", []),
        ("SELECT id % 1 AS k, count(*) FROM t GROUP BY k LIMIT 5", []),
        ("FROM t WHERE id + 9 > (SELECT max(id) FROM t) LIMIT 5", []),
    ],
)
def test_limit_ends_a_scan_only_if_later_rows_cannot_matter(query, row_limits):
    job = run_script(format_script(query), JobSettings(task_size_bytes=150_000))
    assert [stage.row_limit for stage in job.plan.stages if stage.row_limit] == row_limits
    assert_matches_duckdb(format_script(query), Path.cwd() / "output", is_ordered=True)


def test_task_does_not_evaluate_rows_far_beyond_its_limit():
    script = format_script("FROM t WHERE CASE WHEN id < 90000 THEN id % 2 = 0 ELSE error('too far') END LIMIT 5")
    run_script(script)
    assert assert_matches_duckdb(script, Path.cwd() / "output", is_ordered=True) == 5


@pytest.mark.parametrize("min_file_count", [10, 256])
def test_system_sample_skips_row_groups(monkeypatch, min_file_count):
    monkeypatch.setattr(sampling, "_MIN_SAMPLED_FILE_COUNT", min_file_count)
    job = run_script(format_script("FROM t USING SAMPLE 2% (system)"), JobSettings(task_size_bytes=150_000))
    sql = "SELECT count(*), count(DISTINCT id), count(DISTINCT id // 250) FROM 'output/*.parquet'"
    ((row_count, distinct_count, row_group_count),) = duckdb.execute(sql).fetchall()
    assert 1300 < row_count == distinct_count < 2700 and row_group_count <= 20
    total_bytes = sum(path.stat().st_size for path in Path().glob("*.parquet"))
    assert sum(result.metrics.input_bytes for _, result in job.results) < total_bytes / 5


def test_file_sample_restricts_every_scan_of_the_largest_input():
    query = "FROM t a JOIN read_parquet('*.parquet', filename = true) b USING (id) JOIN 'blocked.csv' USING (id)"
    job = plan_job(parse_script(format_script(query)), JobSettings(sampled_file_share=0.1))
    names = sorted([Path(file.path).name for file in listing] for listing in job.listings)
    assert names == [["05.parquet", "15.parquet"]] * 2 + [["blocked.csv"]]
