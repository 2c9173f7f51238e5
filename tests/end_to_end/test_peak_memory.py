"""A job's peak task memory does not include what an executor has kept of an earlier job."""

import duckdb

from tests.support.cluster import Cluster


def test_small_job_after_a_large_one_reports_its_own_peak(tmp_path):
    duckdb.execute(
        "COPY (SELECT range AS id, repeat(md5(range::VARCHAR), 30) AS text FROM range(300_000)) "
        f"TO '{tmp_path}/input.parquet'"
    )
    queries = {
        "before": "SELECT 1 AS id",
        "large": f"SELECT id, upper(text) AS text FROM '{tmp_path}/input.parquet' ORDER BY hash(id)",
        "after": "SELECT 1 AS id",
    }
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.start_worker(slot_count=1)
        jobs = (
            cluster.submit_script(f"COPY ({q}) TO '{tmp_path}/{name}' (FORMAT parquet)") for name, q in queries.items()
        )
        before, large, after = (cluster.wait_for_report(job).peak_task_memory_bytes for job in jobs)
    assert large > 2 * before
    assert after - before < (large - before) / 2
