"""Inputs that exhaust a task's memory although splitting cannot help."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.model.errors import TaskMemoryError
from tests.support.command import run_command
from tests.support.inline import run_script
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.oracle import run_in_duckdb

ROW_COUNT = 30_000
ROWS = f"SELECT range AS id, 'hot' AS url, repeat(md5(id::VARCHAR), 250) AS text FROM range({ROW_COUNT})"


@mark_known_issue("DuckDB sorts the wide values, and a RANGE frame has no partitioned form", raises=TaskMemoryError)
@pytest.mark.parametrize("aggregate", ["approx_top_k(text, 2)", "max([text])"])
def test_window_aggregates_wide_text_of_a_hot_key(tmp_path, aggregate):
    run_in_duckdb(f"COPY ({ROWS}) TO '{tmp_path}/pages.parquet' (ROW_GROUP_SIZE 2048, COMPRESSION zstd)")
    call = f"{aggregate} OVER (PARTITION BY url ORDER BY id RANGE 1 PRECEDING)"
    query = f"SELECT id, md5(({call})::VARCHAR) FROM '{tmp_path}/pages.parquet'"
    run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)", memory_limit_bytes=400 << 20)
    assert len(pq.read_table(tmp_path / "output")) == ROW_COUNT


@mark_known_issue("the memory of a scan and a sink grows with the column count, however few rows a task has")
def test_thousands_of_columns_with_the_least_memory(tmp_path):
    values = pa.array(range(1000)).cast(pa.string())
    pq.write_table(pa.table({f"c{index}": values for index in range(3000)}), tmp_path / "wide.parquet")
    (tmp_path / "job.sql").write_text(f"COPY (FROM '{tmp_path}/wide.parquet') TO '{tmp_path}/output' (FORMAT parquet)")
    with expect_known_issue():
        run_command("run", tmp_path / "job.sql", "--slots=1", "--task-memory=200MB")
    assert len(pq.read_table(tmp_path / "output")) == len(values)


@mark_known_issue("only DuckDB decides that a page without a checksum is damaged, and it loads the whole page")
def test_file_with_a_damaged_huge_page_is_skipped(tmp_path):
    options = {"use_dictionary": False, "data_page_size": 1 << 30, "write_statistics": False, "compression": "zstd"}
    for name, last_value in (("intact", b"text"), ("damaged", b"\xff")):
        values = pa.array([b"word " * 20_000] * 800 + [last_value]).view(pa.string())
        pq.write_table(pa.table({"text": values}), tmp_path / f"{name}.parquet", **options)
    query = f"SELECT md5(text) FROM '{tmp_path}/*.parquet'"
    (tmp_path / "job.sql").write_text(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    with expect_known_issue():
        run_command("run", tmp_path / "job.sql", "--slots=1", "--task-memory=250MB", "--max-bad-files=1")
    assert len(pq.read_table(tmp_path / "output")) == len(values)


@mark_known_issue("one value must fit in the memory of a task", raises=TaskMemoryError)
@pytest.mark.parametrize("size", ["len(list(text)[2:])", "strlen(string_agg(text))"])
def test_aggregate_collects_the_text_of_a_hot_key(tmp_path, size):
    run_in_duckdb(f"COPY ({ROWS}) TO '{tmp_path}/pages.parquet' (ROW_GROUP_SIZE 2048, COMPRESSION zstd)")
    query = f"SELECT url, {size} AS size FROM '{tmp_path}/pages.parquet' GROUP BY url"
    run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)", memory_limit_bytes=400 << 20)
    assert pq.read_table(tmp_path / "output")["size"].to_pylist() in ([ROW_COUNT - 1], [8001 * ROW_COUNT - 1])


@mark_known_issue("the hash table of one key cannot be divided", raises=TaskMemoryError)
def test_join_compares_text_within_a_key_that_is_large_on_both_sides(tmp_path):
    rows = "SELECT 'hot' AS url, repeat(md5(range::VARCHAR), 2500) AS text FROM range(3000)"
    run_in_duckdb(f"COPY ({rows}) TO '{(path := tmp_path / 'pages.parquet')}' (COMPRESSION zstd)")
    query = f"SELECT count(*) AS pair_count FROM '{path}' a JOIN '{path}' b ON a.url = b.url AND a.text < b.text"
    run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)", memory_limit_bytes=400 << 20)
    assert pq.read_table(tmp_path / "output")["pair_count"].to_pylist() == [3000 * 2999 // 2]
