"""Values that no row order reaches depend on the tasks, also in a sharded output (journal/bug-shard-ties.md)."""

import duckdb
import pyarrow.parquet as pq
import pytest

from partita.model.settings import JobSettings
from tests.support.inline import run_script


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="partial aggregates depend on the division of the input")
def test_floating_point_sum_is_independent_of_the_task_count(tmp_path):
    path = tmp_path / "pages.parquet"
    pq.write_table(duckdb.sql("SELECT range AS id FROM range(600)").to_arrow_table(), path, row_group_size=50)

    def write_shard(bucket_count, task_size_bytes):
        output_directory = tmp_path / f"output-{bucket_count}"
        query = f"SELECT sum(1 / (id + 1)) FROM '{path}' GROUP BY id % 7"
        text = f"COPY ({query}) TO '{output_directory}' (FORMAT parquet)"
        run_script(text, JobSettings(bucket_count, task_size_bytes=task_size_bytes, shard_count=1), seed=bucket_count)
        return duckdb.sql(f"FROM '{output_directory}/*.parquet'").fetchall()

    assert write_shard(5, 1) == write_shard(1, 1 << 30)
