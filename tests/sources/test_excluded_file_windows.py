"""A window aggregates no rows of a file that a filter on hive keys or file names excludes."""

import duckdb
import pytest

from partita.model.plan import BucketedInput
from partita.model.settings import JobSettings
from tests.support.inline import run_script
from tests.support.outputs import write_output_with_manifest


@pytest.fixture(params=["p = 1", "filename LIKE '%/p=1/%'"])
def query(request, tmp_path):
    """The filter keeps 5 of the 15 rows of each key."""
    rows = "SELECT range AS id, range % 4 AS k, range % 3 AS p FROM range(60)"
    write_output_with_manifest(rows, tmp_path / "input", JobSettings(2, bucket_output_by=("k",)), "PARTITION_BY p")
    reader = f"read_parquet('{tmp_path}/input/*/*.parquet', filename = true)"
    return f"SELECT count(*) OVER (PARTITION BY k) AS n FROM {reader} WHERE {request.param}"


def test_window_in_a_variable(query, tmp_path):
    run_script(
        f"SET VARIABLE counts = (SELECT list(n) FROM ({query}));"
        f"COPY (SELECT getvariable('counts')) TO '{tmp_path}/output' (FORMAT parquet)"
    )
    assert duckdb.sql(f"FROM '{tmp_path}/output/*.parquet'").fetchall() == [([5] * 20,)]


def test_window_over_a_bucketed_input(query, tmp_path):
    job = run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert isinstance(job.plan.stages[-1].inputs[0], BucketedInput)
    assert duckdb.sql(f"FROM '{tmp_path}/output/*.parquet'").fetchall() == [(5,)] * 20
