import duckdb

from partita.client.request import JobRequest
from partita.model.settings import JobSettings
from tests.support.in_process_cluster import InProcessCluster
from tests.support.oracle import assert_matches_duckdb


def test_retained_exchange_below_a_broadcast_join_may_have_other_keys(tmp_path):
    text = "repeat(md5(id::VARCHAR)[:1 + id % 9] || ' ', 150)"
    pages = f"SELECT id, 'url' || id % 1500 AS url, id % 50 AS host_id, {text} AS text FROM range(2000) t(id)"
    duckdb.execute(f"COPY ({pages}) TO '{tmp_path}/pages.parquet'")
    duckdb.execute(f"COPY (FROM range(40) t(host_id)) TO '{tmp_path}/hosts.parquet'")
    script = f"""COPY (SELECT id, text FROM '{tmp_path}/pages.parquet' JOIN '{tmp_path}/hosts.parquet' USING (host_id)
        WHERE length(text) / len(string_split(text, ' ')) > 3
        QUALIFY row_number() OVER (PARTITION BY url ORDER BY id) = 1) TO '{tmp_path}/output' (FORMAT parquet)"""
    InProcessCluster(tmp_path / "storage").run_request(JobRequest(script, JobSettings()))
    assert assert_matches_duckdb(script, tmp_path / "output")
