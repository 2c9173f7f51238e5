"""A plan has one fallback. If that runs a recursion as stages, the job switches only for lack of memory."""

import duckdb

from partita.client.request import JobRequest
from partita.model.settings import JobSettings
from tests.support.in_process_cluster import InProcessCluster
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("the fallback for lack of memory replaces the fallback for a wrong estimate")
def test_plan_with_a_small_recursion_can_switch_by_size(tmp_path, monkeypatch):
    def get_size_limits(name, numbers):
        pages = f"FROM '{tmp_path}/pages.parquet' WHERE language = 1 AND id % 7 = 0"
        pages += " QUALIFY row_number() OVER (PARTITION BY md5(text) ORDER BY id) = 1"
        query = f"WITH RECURSIVE numbers(n) AS ({numbers}) FROM ({pages}) LEFT JOIN numbers ON id = n"
        request = JobRequest(f"COPY ({query}) TO '{tmp_path}/{name}' (FORMAT parquet)", JobSettings(task_size_bytes=1))
        return cluster.submit_request(request).store.read_plan().fallback.size_limits

    monkeypatch.setattr("partita.model.thresholds.MIN_SAMPLED_INPUT_BYTES", 0)
    for name in ("MIN_FALLBACK_BYTES", "SINGLE_SORT_BYTES", "NEGLIGIBLE_BROADCAST_BYTES"):
        monkeypatch.setattr(f"partita.model.thresholds.{name}", 4 << 10)
    rows = "SELECT range AS id, range % 50 AS language, repeat(md5(range::VARCHAR), 60) AS text FROM range(1000)"
    duckdb.execute(f"COPY ({rows}) TO '{tmp_path}/pages.parquet'")
    cluster = InProcessCluster(tmp_path / "storage")
    assert get_size_limits("range", "FROM range(100)")
    size_limits = get_size_limits("recursion", "FROM range(2) UNION ALL SELECT n + 2 FROM numbers WHERE n < 98")
    with expect_known_issue():
        assert size_limits
