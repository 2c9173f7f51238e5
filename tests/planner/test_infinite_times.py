"""The partitioned forms of mad and quantile_cont compute with infinite times as DuckDB does."""

import pytest

from partita.client.request import JobRequest
from partita.model.settings import JobSettings
from tests.fuzz.scaling import exhaust_unbounded_state
from tests.support.in_process_cluster import InProcessCluster
from tests.support.oracle import assert_matches_duckdb, run_in_duckdb

GROUPS = [
    ["2020-01-01", "2020-01-05", "2021-03-04", "infinity", None],
    ["2020-01-01", "infinity"],
    ["-infinity", "2020-01-01"],
    ["-infinity", "infinity"],
    ["1970-01-01", "1970-01-01", "infinity"],
    [None],
]


@pytest.mark.parametrize("time_type", ["DATE", "TIMESTAMPTZ"])
def test_partitioned_form_accepts_infinite_times(time_type, tmp_path):
    rows = " UNION ALL ".join(
        f"SELECT {key} AS key, unnest({values}::TIMESTAMP[])::{time_type} AS time".replace("None", "NULL")
        for key, values in enumerate(GROUPS)
    )
    run_in_duckdb(f"COPY ({rows}) TO '{tmp_path}/input.parquet'")
    calls = "mad(time)::VARCHAR AS deviation, quantile_cont(time, [0, 0.37, 0.9, 1])::VARCHAR AS quantiles"
    query = f"SELECT key, {calls} FROM '{tmp_path}/input.parquet' GROUP BY key"
    script, cluster = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)", InProcessCluster(tmp_path / "storage")
    with exhaust_unbounded_state():
        assert cluster.run_request(JobRequest(script, JobSettings())).fallback_reason
    assert assert_matches_duckdb(script, tmp_path / "output") == len(GROUPS)
