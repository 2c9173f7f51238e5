"""Inputs that exhaust a task's memory although splitting cannot help."""

import json

import duckdb
import pyarrow.parquet as pq
import pytest

from partita.model.errors import TaskMemoryError
from partita.model.settings import JobSettings
from tests.support.command import run_command
from tests.support.inline import run_script
from tests.support.oracle import run_in_duckdb

ROW_COUNT = 30_000
ROWS = f"SELECT range AS id, 'hot' AS url, repeat(md5(id::VARCHAR), 250) AS text FROM range({ROW_COUNT})"


def count_result_rows(query, tmp_path, **settings):
    script = f"COPY ({query}) TO '{{output}}' (FORMAT parquet)"
    run_script(script, JobSettings(**settings), {"output": str(tmp_path / "output")}, memory_limit_bytes=400 << 20)
    return len(pq.read_table(tmp_path / "output"))


@pytest.mark.xfail(strict=True, raises=TaskMemoryError, reason="DuckDB sorts the wide values that a window inspects")
def test_window_aggregates_wide_text_of_a_hot_key(tmp_path):
    run_in_duckdb(f"COPY ({ROWS}) TO '{tmp_path}/pages.parquet' (ROW_GROUP_SIZE 2048, COMPRESSION zstd)")
    query = f"SELECT id, md5(max(text) OVER (PARTITION BY url ORDER BY id)) FROM '{tmp_path}/pages.parquet'"
    assert count_result_rows(query, tmp_path) == ROW_COUNT


@pytest.mark.xfail(strict=True, raises=TaskMemoryError, reason="a narrow query does not rank its wide order keys")
def test_window_orders_a_hot_key_by_wide_text_beside_another_wide_column(tmp_path):
    rows = f"SELECT *, reverse(text) AS html FROM ({ROWS})"
    run_in_duckdb(f"COPY ({rows}) TO '{tmp_path}/pages.parquet' (ROW_GROUP_SIZE 2048, COMPRESSION zstd)")
    query = f"SELECT html, rank() OVER (PARTITION BY url ORDER BY text) FROM '{tmp_path}/pages.parquet'"
    assert count_result_rows(query, tmp_path, late_materialization="off") == ROW_COUNT


@pytest.mark.xfail(strict=True, raises=TaskMemoryError, reason="a narrow query does not rank its wide order keys")
def test_top_rows_of_a_hot_key_by_wide_text(tmp_path):
    run_in_duckdb(f"COPY ({ROWS}) TO '{tmp_path}/pages.parquet' (ROW_GROUP_SIZE 2048, COMPRESSION zstd)")
    condition = "row_number() OVER (PARTITION BY url ORDER BY text, id) <= 20000"
    assert count_result_rows(f"SELECT id, text FROM '{tmp_path}/pages.parquet' QUALIFY {condition}", tmp_path) == 20000


@pytest.mark.xfail(strict=True, raises=TaskMemoryError, reason="DuckDB's CSV reader exceeds its memory limit")
def test_compressed_csv_file_of_wide_rows(tmp_path):
    run_in_duckdb(f"COPY ({ROWS}) TO '{tmp_path}/pages.csv.zst'")
    assert count_result_rows(f"SELECT id, md5(text) FROM '{tmp_path}/pages.csv.zst'", tmp_path) == ROW_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both decoders hold a whole dictionary page")
def test_dictionary_page_larger_than_the_memory_limit(tmp_path):
    with duckdb.connect() as connection:
        table = connection.sql(ROWS).to_arrow_table()
    pq.write_table(table, tmp_path / "pages.parquet", dictionary_pagesize_limit=1 << 30, compression="zstd")
    query = f"SELECT id, md5(text) FROM '{tmp_path}/pages.parquet'"
    (tmp_path / "job.sql").write_text(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    result = run_command("run", tmp_path / "job.sql", "--slots=1", "--task-memory=300MB", "--json")
    assert json.loads(result.stdout)["peak_task_memory_bytes"] <= 300_000_000  # The worker's polls may miss the peak.
    assert len(pq.read_table(tmp_path / "output")) == ROW_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one task reads the NULL keys of both bucketed inputs")
def test_full_join_of_bucketed_outputs_with_null_keys(tmp_path):
    def run_query(query, name, *options):
        (tmp_path / "job.sql").write_text(f"COPY ({query}) TO '{tmp_path}/{name}' (FORMAT parquet, COMPRESSION zstd)")
        run_command("run", tmp_path / "job.sql", "--slots=1", *options)

    rows = "SELECT range AS id, if(id % 10 = 0, id, NULL) AS key, repeat(md5(id::TEXT), 30) AS text FROM range(600000)"
    run_query(rows, "pages", "--bucket-output-by=key", "--buckets=4")
    pages = f"'{tmp_path}/pages/*.parquet'"
    run_query(
        f"SELECT a.text, b.text AS other FROM {pages} a FULL JOIN {pages} b USING (key)",
        "output",
        "--task-memory=300MB",
    )
    assert len(pq.read_table(tmp_path / "output", columns=[])) == 1_140_000


@pytest.mark.xfail(strict=True, raises=TaskMemoryError, reason="the task that merges a limit holds all its rows")
def test_limit_of_wide_text_above_an_aggregate(tmp_path):
    run_in_duckdb(f"COPY (SELECT range AS id FROM range(40000)) TO '{tmp_path}/ids.parquet'")
    groups = f"SELECT id, count(*) AS row_count FROM '{tmp_path}/ids.parquet' GROUP BY id"
    query = f"SELECT repeat(md5(id::VARCHAR), 1000) FROM ({groups}) ORDER BY row_count, id DESC LIMIT {ROW_COUNT}"
    assert count_result_rows(query, tmp_path) == ROW_COUNT
