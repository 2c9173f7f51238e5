"""Jobs whose sample misleads the planner switch to their fallback plan."""

import re
from itertools import count
from types import SimpleNamespace

import duckdb
import pytest

from partita.client.request import JobRequest
from partita.model.settings import JobSettings
from partita.planner.explain import format_plan
from tests.support.in_process_cluster import InProcessCluster
from tests.support.oracle import assert_matches_duckdb

NEWEST = "QUALIFY row_number() OVER (PARTITION BY md5(text) ORDER BY id) = 1"
QUERIES = {
    "exchanged text": f"FROM pages WHERE {{condition}} {NEWEST}",
    "sort in one task": "SELECT id, url FROM pages WHERE {condition} ORDER BY url, id",
    "broadcast": "SELECT id FROM pages SEMI JOIN (SELECT url FROM pages WHERE {condition}) USING (url)",
}


@pytest.fixture(autouse=True)
def scale_limits(monkeypatch):
    monkeypatch.setattr("partita.model.thresholds.MIN_SAMPLED_INPUT_BYTES", 0)
    for name in ("MIN_FALLBACK_BYTES", "SINGLE_SORT_BYTES", "NEGLIGIBLE_BROADCAST_BYTES"):
        monkeypatch.setattr(f"partita.model.thresholds.{name}", 4 << 10)
    monkeypatch.setattr("partita.sources.samples._RANGE_COUNTS", (2, 2))
    monkeypatch.setattr("partita.scheduler.fallback._EXCHANGED_BYTES_PER_SECOND", 0)


@pytest.fixture(scope="module")
def view_sql(tmp_path_factory):
    """The sample comes from files 1 and 4, which alone have no English page."""
    directory = tmp_path_factory.mktemp("pages")
    for index in range(6):
        duckdb.sql(f"""
            SELECT id, 'page/' || id % 900 AS url, '{"de" if index % 3 == 1 else "en"}' AS language,
                repeat(md5(url), 60) AS text
            FROM range({index * 200}, {index * 200 + 200}) AS t(id)""").write_parquet(f"{directory}/{index}.parquet")
    return f"CREATE VIEW pages AS FROM '{directory}/*.parquet';"


def submit_query(cluster, view_sql, query, directory):
    script = f"{view_sql} COPY ({query}) TO '{directory}/output' (FORMAT parquet)"
    return cluster.submit_request(JobRequest(script, JobSettings(task_size_bytes=1)))


def check_output(view_sql, query, directory):
    text = f"{view_sql} COPY ({query}) TO '{{output}}' (FORMAT parquet)"
    assert assert_matches_duckdb(text, directory / "output", {"output": f"{directory}/output"}) > 0


@pytest.mark.parametrize("name", QUERIES)
def test_job_switches_plans_under_faults(view_sql, name, tmp_path):
    cluster = InProcessCluster(tmp_path / "storage", seed=1, max_fault_count=4)
    query = QUERIES[name].format(condition="language = 'en'")
    job = submit_query(cluster, view_sql, query, tmp_path)
    assert "may switch to a fallback plan" in format_plan(job.store.read_plan())
    status = cluster.run_job(job)
    assert "instead of the estimated" in status.fallback_reason
    assert all(stage.name.startswith(("snapshot", "fallback-")) for stage in status.stages)
    check_output(view_sql, query, tmp_path)


def test_new_driver_continues_the_fallback_plan(view_sql, tmp_path, monkeypatch):
    cluster, attempt_numbers = InProcessCluster(tmp_path / "storage"), count(1)
    monkeypatch.setattr(cluster, "_draw_fault", lambda: None if next(attempt_numbers) % 4 else "takeover")
    query = QUERIES["exchanged text"].format(condition="language = 'en'")
    status = cluster.run_job(submit_query(cluster, view_sql, query, tmp_path))
    assert status.fallback_reason and status.recovered_task_count > 2
    assert cluster.observations["CommitFallback"] == cluster.observations["SnapshotTask"] == 1
    check_output(view_sql, query, tmp_path)


def test_both_plans_have_the_same_clock_and_random_values(view_sql, tmp_path):
    query = f"SELECT *, now()::VARCHAR AS time, uuid() AS token FROM pages WHERE language = 'en' {NEWEST}"
    plan = submit_query(InProcessCluster(tmp_path / "storage"), view_sql, query, tmp_path).store.read_plan()
    first, second = (
        set(re.findall(r"'(?:\d{4}-[^']+|[0-9a-f]{32})'", " ".join(stage.sql for stage in item.stages)))
        for item in (plan, plan.fallback)
    )
    assert first == second and len(first) == 2


@pytest.mark.parametrize(("condition", "bytes_per_second"), [("id % 50 = 0", 0), ("language = 'en'", 1e15)])
def test_plan_stays_if_its_estimate_holds_or_a_switch_loses_more(
    view_sql, condition, bytes_per_second, tmp_path, monkeypatch
):
    monkeypatch.setattr("partita.scheduler.fallback._EXCHANGED_BYTES_PER_SECOND", bytes_per_second)
    cluster = InProcessCluster(tmp_path / "storage")
    job = submit_query(cluster, view_sql, QUERIES["exchanged text"].format(condition=condition), tmp_path)
    assert job.store.read_plan().fallback is not None
    assert cluster.run_job(job).fallback_reason is None


def test_slow_storage_does_not_prevent_the_switch(view_sql, tmp_path, monkeypatch):
    clock = SimpleNamespace(monotonic=count(step=10.0).__next__, process_time=float)
    monkeypatch.setattr("partita.scheduler.fallback._EXCHANGED_BYTES_PER_SECOND", 100 << 20)
    monkeypatch.setattr("partita.execution.runner.time", clock)
    cluster, query = (
        InProcessCluster(tmp_path / "storage"),
        QUERIES["exchanged text"].format(condition="language = 'en'"),
    )
    assert (
        "instead of the estimated" in cluster.run_job(submit_query(cluster, view_sql, query, tmp_path)).fallback_reason
    )
    check_output(view_sql, query, tmp_path)


def test_sharded_job_switches_plans_whatever_time_it_loses(view_sql, tmp_path, monkeypatch):
    monkeypatch.setattr("partita.scheduler.fallback._EXCHANGED_BYTES_PER_SECOND", 1e15)
    # A sharded job reads no sample, and the guess for each equality is too low.
    query = QUERIES["broadcast"].format(condition="language = 'en' AND len(language) = 2 AND url[1] = 'p'")
    script = f"{view_sql} COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    status = InProcessCluster(tmp_path / "storage").run_request(JobRequest(script, JobSettings(shard_count=2)))
    assert "instead of the estimated" in status.fallback_reason
    check_output(view_sql, query, tmp_path)
