"""A hot key whose values DuckDB cannot hold commits on a worker with one small slot."""

import contextlib
import json
import subprocess

import duckdb
import pytest

from tests.support.command import finish_command, start_command
from tests.support.oracle import run_in_duckdb

WIDE_ROWS = "SELECT range AS id, 'hot' AS url, repeat(md5(id::VARCHAR), 250) AS text FROM range(30000)"
WORDS = "SELECT range AS id, 'hot' AS url, md5(id::VARCHAR) AS word FROM range(30000)"
MANY_ROWS = "SELECT range AS id, 'hot' AS url, repeat(md5(id::VARCHAR), 5) AS text FROM range(3000000)"
UNDERESTIMATED = "(SELECT id, url, repeat(word, 250) AS text FROM pages)"
NEARBY = "OVER (PARTITION BY url ORDER BY id ROWS 1 PRECEDING)"


@pytest.mark.parametrize(
    ("rows", "query", "task_memory"),
    [
        (WIDE_ROWS, "SELECT id, approx_count_distinct(text) OVER (PARTITION BY url ORDER BY id) FROM pages", "400MB"),
        (WIDE_ROWS, f"SELECT id, md5((histogram(text) {NEARBY})::VARCHAR) FROM pages", "400MB"),
        (
            WORDS,
            f"SELECT id, md5(lag(text) OVER (PARTITION BY url ORDER BY text) || text) FROM {UNDERESTIMATED}",
            "400MB",
        ),
        (WORDS, f"SELECT url, md5(median(text)) FROM {UNDERESTIMATED} GROUP BY url", "400MB"),
        (MANY_ROWS, f"SELECT id, md5(lag(text) {NEARBY} || text) FROM pages", "200MB"),
    ],
    ids=["approx_count_distinct", "histogram", "underestimated_window", "underestimated_median", "least_memory"],
)
def test_hot_key_commits_within_the_memory_limit(rows, query, task_memory, tmp_path):
    run_in_duckdb(f"COPY ({rows}) TO '{tmp_path}/pages.parquet' (ROW_GROUP_SIZE 2048, COMPRESSION zstd)")
    query = query.replace("FROM pages", f"FROM '{tmp_path}/pages.parquet'")
    (tmp_path / "job.sql").write_text(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    process = start_command("run", tmp_path / "job.sql", "--slots=1", f"--task-memory={task_memory}", "--json")
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(400)  # The 3 million rows take 100 s, and their report fits in the pipe.
    assert (result := finish_command(process)).exit_code == 0, result
    # A poll may miss the peak, so the commit alone does not prove that the task stayed within its limit.
    max_peak_bytes = {"200MB": 180_000_000, "400MB": 400_000_000}[task_memory]
    assert json.loads(result.stdout)["peak_task_memory_bytes"] <= max_peak_bytes
    digest = "SELECT count(*), sum(hash(a, b)) FROM ({}) AS rows(a, b)"
    with duckdb.connect() as connection:
        actual, expected = (
            connection.sql(digest.format(sql)).fetchall() for sql in (f"FROM '{tmp_path}/output/*.parquet'", query)
        )
    assert actual == expected
