"""A job whose aggregate, window or recursion does not fit in a task switches to the partitioned form."""

import json
from unittest import mock

import pytest

from partita.client.request import JobRequest
from partita.execution import runner
from partita.model.errors import PermanentTaskError, TaskMemoryError
from partita.model.memory import FALLBACK_FAILURE_COUNT
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.model.task import QueryTask
from partita.planner.explain import format_plan
from tests.fuzz.scaling import exhaust_unbounded_state
from tests.support.command import run_command
from tests.support.in_process_cluster import InProcessCluster
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb, run_in_duckdb

PAGES_SQL = """
SELECT id, if(id % 5 > 0, 'en', ['de', 'fr', NULL][id % 3 + 1]) AS language, 'page/' || hash(id) % 70 AS url,
  if(language = 'fr', NULL, (hash(id) % 997)::INT / 7 - 50) AS score, id % 9 AS day,
  make_timestamp((score * 1e13)::BIGINT + id) AS seen_at
FROM range(600) AS t(id)"""
MEDIAN = "SELECT language, median(score) AS score, count(DISTINCT url) AS url_count FROM pages GROUP BY language"
RECURSION = """
WITH RECURSIVE steps(id, depth) AS (SELECT day, {} FROM pages UNION SELECT id // 2, {} FROM steps WHERE depth < 3)
FROM steps"""


@pytest.fixture(scope="module")
def view_sql(tmp_path_factory):
    path = tmp_path_factory.mktemp("pages") / "pages.parquet"
    run_in_duckdb(f"COPY ({PAGES_SQL}) TO '{path}'")
    return f"CREATE VIEW pages AS FROM '{path}';"


def format_script(view_sql, query, output):
    return f"{view_sql} COPY ({query}) TO '{output}' (FORMAT parquet)"


@pytest.mark.parametrize(
    "query",
    [
        MEDIAN,
        "SELECT median(score) FROM pages",
        "SELECT language, quantile_cont(score::FLOAT, [0.37, 1]), quantile_disc(url, 0.9) FROM pages GROUP BY ALL",
        "SELECT language, day, quantile_cont(score::DECIMAL(9, 3), 0.37) FILTER (id > 99) FROM pages GROUP BY ALL",
        "SELECT language, mad(score), mode(url ORDER BY id), round(entropy(score), 9) FROM pages GROUP BY ALL",
        "SELECT id % 199, mad(((hash(id)::HUGEINT % 1e18::BIGINT - 5e17::BIGINT) * 0.0001)::DECIMAL(18, 4)), "
        "mad((hash(id) % 1e17::BIGINT)::DECIMAL(17)) FROM pages WHERE id < 900 GROUP BY ALL",
        *(
            f"SELECT language, mad({time}), quantile_cont({time}, 0.37) FROM pages GROUP BY language"
            for time in ("seen_at::TIMESTAMPTZ", "seen_at::DATE", "seen_at::TIME")
        ),
        "SELECT day, quantile_cont(if(id > 8, TIME '24:00:00', TIME '23:59:59.999999'), 0.01) FROM pages GROUP BY day",
        "SELECT id % 50, mad(((hash(id) / 2 ^ 63 - 1) * 9e14)::DECIMAL(18, 3)) FROM pages GROUP BY ALL",
        "SELECT id, count(DISTINCT url) OVER w, median(score) OVER w FROM pages WINDOW w AS (PARTITION BY language)",
        "SELECT id, max([url]) OVER (PARTITION BY language ORDER BY day, id ROWS 1 PRECEDING) FROM pages",
        "SELECT id, max(url) OVER w, rank() OVER w, last_value(url) OVER w FROM pages "
        "WINDOW w AS (PARTITION BY language ORDER BY day DESC, id)",
        RECURSION.format("id % 2", "depth + 1"),
    ],
)
def test_job_switches_to_the_partitioned_form(view_sql, query, tmp_path):
    cluster = InProcessCluster(tmp_path / "storage", seed=1, max_fault_count=2)
    script = format_script(view_sql, query, tmp_path / "output")
    with exhaust_unbounded_state():
        job = cluster.submit_request(JobRequest(script, JobSettings()))
        assert "runs out of memory, the job switches" in format_plan(plan := job.store.read_plan())
        assert "did not fit on a worker: injected" in cluster.run_job(job).fallback_reason
    assert len(plan.fallback.stages) > len(plan.stages)
    assert assert_matches_duckdb(script, tmp_path / "output") > 0


@pytest.mark.parametrize(
    ("start", "step", "is_counter"),
    [
        ("0", "depth + 1", True),
        ("-1", "(3 + depth - 1)::TINYINT", True),
        ("id % 2", "depth + 1", False),
        ("0", "depth + 1 - 1", False),
        ("0", "1 - depth", False),
        ("0", "id + 1", False),
        ("NULL::INT", "depth + 1", False),
    ],
)
def test_recursion_with_a_counter_keeps_no_earlier_rows(view_sql, start, step, is_counter, tmp_path):
    script = format_script(view_sql, RECURSION.format(start, step), tmp_path / "output")
    (sql,) = (stage.sql for stage in run_script(script).plan.stages if "WITH RECURSIVE" in stage.sql)
    assert ("UNION FROM" not in sql) == is_counter
    assert assert_matches_duckdb(script, tmp_path / "output") > 0


@pytest.mark.parametrize("union", ["UNION", "UNION ALL"])
@pytest.mark.parametrize("last_day", ["1460", "(SELECT max(day) + 1452 FROM pages)"])
def test_calendar_stays_in_one_task_after_a_switch(view_sql, union, last_day, tmp_path):
    calendar = f"WITH RECURSIVE days(day) AS (SELECT 0 {union} SELECT day + 1 FROM days WHERE day < {last_day})"
    query = f"{calendar} FROM days LEFT JOIN (SELECT day, median(score) FROM pages GROUP BY day) USING (day)"
    cluster, script = InProcessCluster(tmp_path / "storage"), format_script(view_sql, query, tmp_path / "output")
    with exhaust_unbounded_state():
        job = cluster.submit_request(JobRequest(script, JobSettings()))
        assert not any(exchange.recursion_name for exchange in job.store.read_plan().fallback.exchanges)
        assert cluster.run_job(job).fallback_reason
    assert assert_matches_duckdb(script, tmp_path / "output") == 1461


def test_table_is_created_and_refreshed_by_either_plan(view_sql, tmp_path):
    cluster, settings = InProcessCluster(tmp_path / "storage"), JobSettings(table=TableOptions())
    for index, is_exhausted in enumerate([True, False, True]):
        query = MEDIAN.replace("pages", f"pages WHERE language IS DISTINCT FROM 'de' OR id > {100 * index}")
        request = JobRequest(format_script(view_sql, query, tmp_path / "table"), settings, overwrite=True)
        with exhaust_unbounded_state() if is_exhausted else mock.MagicMock():
            assert bool(cluster.run_request(request).fallback_reason) == is_exhausted
        run_script(format_script("", f"FROM delta_scan('{tmp_path}/table')", output := tmp_path / f"output{index}"))
        assert assert_matches_duckdb(format_script(view_sql, query, output), output) == 4


def test_memory_failure_of_another_stage_fails_the_job(view_sql, tmp_path):
    cluster = InProcessCluster(tmp_path / "storage")
    with exhaust_unbounded_state():
        job = cluster.submit_request(JobRequest(format_script(view_sql, MEDIAN, tmp_path / "output"), JobSettings()))
    with (
        mock.patch("partita.execution.runner._run_query_task", side_effect=TaskMemoryError("injected")),
        pytest.raises(PermanentTaskError, match="splitting it does not help"),
    ):
        cluster.run_job(job)
    assert not cluster.observations["CommitFallback"]


def test_job_switches_before_it_sorts_the_keys_of_a_hot_group(view_sql, tmp_path):
    script = format_script(view_sql, MEDIAN, tmp_path / "output")
    with exhaust_unbounded_state(), mock.patch.object(runner, "_run_task", wraps=runner._run_task) as run_task:
        InProcessCluster(tmp_path / "storage").run_request(JobRequest(script, JobSettings()))
    tasks = [call.args[0] for call in run_task.call_args_list if isinstance(call.args[0], QueryTask)]
    assert max(task.memory_failure_count for task in tasks) == FALLBACK_FAILURE_COUNT - 1


def test_sharded_job_over_a_large_input_starts_with_the_partitioned_form(view_sql, tmp_path, monkeypatch):
    monkeypatch.setattr("partita.optimizer.estimates.SMALL_RELATION_BYTES", 0)
    query = "SELECT language, median(score) FROM pages GROUP BY language"
    script = format_script(view_sql, query, tmp_path / "output")
    with exhaust_unbounded_state():
        plan = run_script(script, JobSettings(shard_count=2)).plan
    assert plan.fallback is None and not any('"median"(' in stage.sql for stage in plan.stages)
    assert assert_matches_duckdb(script, tmp_path / "output") == 4


def test_median_of_a_group_that_exceeds_the_memory_limit(tmp_path):
    rows = "SELECT range < 9 AS is_rare, (range % 1001)::HUGEINT::DECIMAL(30, 0) AS score FROM range(10_010_009)"
    run_in_duckdb(f"COPY ({rows}) TO '{tmp_path}/pages.parquet'")
    query = f"SELECT is_rare, median(score) FROM '{tmp_path}/pages.parquet' GROUP BY is_rare"
    (tmp_path / "job.sql").write_text(script := format_script("", query, tmp_path / "output"))
    result = run_command("run", tmp_path / "job.sql", "--slots=1", "--task-memory=250MB", "--json")
    assert "did not fit on a worker" in json.loads(result.stdout)["fallback_reason"]
    assert assert_matches_duckdb(script, tmp_path / "output") == 2


def test_rows_frame_over_wide_text_of_a_hot_key_that_exceeds_the_memory_limit(tmp_path):
    rows = "SELECT range AS id, 'hot' AS url, repeat(md5(id::VARCHAR), 250) AS text FROM range(30000)"
    run_in_duckdb(f"COPY ({rows}) TO '{tmp_path}/pages.parquet' (ROW_GROUP_SIZE 2048, COMPRESSION zstd)")
    query = f"""
        SELECT id, md5(list_sort(approx_top_k(text, 2) OVER w)::VARCHAR) AS top, md5((max([text]) OVER w)[1]) AS high
        FROM '{tmp_path}/pages.parquet' WINDOW w AS (PARTITION BY url ORDER BY id ROWS 1 PRECEDING)"""
    (tmp_path / "job.sql").write_text(script := format_script("", query, tmp_path / "output"))
    run_command("run", tmp_path / "job.sql", "--slots=1", "--task-memory=400MB")
    assert assert_matches_duckdb(script, tmp_path / "output") == 30_000
