"""The paths that keep wide columns out of DuckDB's operators return DuckDB's rows."""

import random
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pytest

from partita.execution import stage_query
from partita.execution.context import TaskContext
from partita.execution.external_sort import sort_batches
from partita.execution.spill import ValueFile
from partita.model.memory import MemoryBudget
from partita.model.plan import ColumnBypass, ExchangeInput
from partita.model.settings import JobSettings
from tests.fuzz.scaling import shrink_buffers
from tests.support.inline import InlineJob, run_script
from tests.support.oracle import assert_matches_duckdb, run_in_duckdb

NEWEST = "row_number() OVER (PARTITION BY url ORDER BY day DESC, id)"
BY_ID = "OVER (PARTITION BY url ORDER BY id)"
COUNTS = "(SELECT url, count(*) AS row_count FROM pages GROUP BY url)"
PAGES_SQL = """
SELECT
  id,
  CASE WHEN id % 3 = 0 THEN 'hot' WHEN id % 31 > 0 THEN 'url' || id % 400 END AS url,
  CASE WHEN id % 5 > 0 THEN id % 4 END AS day,
  [INTERVAL 1 MONTH, INTERVAL 31 DAYS, INTERVAL 29 DAYS][id % 7 % 3 + 1] AS age,
  ['-0.0'::DOUBLE, 0, 'nan', 1, NULL][id % 11 % 5 + 1] AS score,
  CASE WHEN id % 13 > 0 THEN repeat(md5(id::VARCHAR), 1 + id % 300) END AS text
FROM (SELECT range * 7 % 3000 AS id FROM range(3000))
"""


@pytest.fixture(scope="module")
def pages_path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("wide") / "pages.parquet"
    run_in_duckdb(f"COPY ({PAGES_SQL}) TO '{path}' (COMPRESSION zstd, ROW_GROUP_SIZE 2048)")
    return path


def check_query(query: str, pages_path: Path, tmp_path: Path, broadcast_limit_bytes: int | None = None) -> InlineJob:
    """The low memory limit makes the single bucket run as several queries."""
    script = f"COPY (WITH pages AS NOT MATERIALIZED (FROM '{pages_path}') {query}) TO '{{output}}' (FORMAT parquet)"
    settings = JobSettings(
        bucket_count=1, task_size_bytes=1, broadcast_limit_bytes=broadcast_limit_bytes, late_materialization="off"
    )
    job = run_script(script, settings, {"output": str(tmp_path / "output")}, memory_limit_bytes=200 << 20)
    assert assert_matches_duckdb(script, tmp_path / "output") > 0
    return job


def list_exchange_inputs(job: InlineJob) -> list[ExchangeInput]:
    return [item for stage in job.plan.stages for item in stage.inputs if isinstance(item, ExchangeInput)]


@pytest.mark.parametrize(
    "query",
    [
        f"FROM pages QUALIFY {NEWEST} = 1",
        f"FROM pages QUALIFY {NEWEST} <= 3",
        "SELECT DISTINCT ON (url) * FROM pages ORDER BY age, id",
        "SELECT DISTINCT ON (url, day) * FROM pages ORDER BY score DESC NULLS FIRST, text, id",
        "SELECT DISTINCT ON (score) id, text FROM pages ORDER BY id",
        # Only rows that lose have an id that the cast rejects.
        "FROM (SELECT DISTINCT ON (day) * FROM pages ORDER BY id) WHERE id::TINYINT >= 0",
    ],
)
def test_top_k_selects_rows_by_index(query: str, pages_path: Path, tmp_path: Path) -> None:
    assert any(
        item.narrow_query and not item.narrow_query.columns
        for item in list_exchange_inputs(check_query(query, pages_path, tmp_path))
    )


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT *, {NEWEST} AS version FROM pages",
        "FROM pages QUALIFY rank() OVER (PARTITION BY url ORDER BY day) = 1",
        "SELECT *, lag(id) OVER (PARTITION BY url ORDER BY -id), sum(id) OVER (PARTITION BY url, day) FROM pages",
        f"FROM (SELECT *, {NEWEST} AS version FROM pages) WHERE id % 2 = 0 AND version > 1",
        f"FROM (SELECT *, {NEWEST} AS version FROM pages) ORDER BY id DESC LIMIT 5",
        f"FROM (SELECT *, {NEWEST} AS version FROM pages) JOIN (VALUES (1000), (1003)) AS chosen(id) USING (id)",
    ],
)
def test_window_results_are_attached_by_position(query: str, pages_path: Path, tmp_path: Path) -> None:
    assert any(
        item.narrow_query and item.narrow_query.columns
        for item in list_exchange_inputs(check_query(query, pages_path, tmp_path))
    )


@pytest.mark.parametrize(
    ("query", "is_opaque"),
    [
        (f"SELECT *, lag(text) {BY_ID}, lead(text, 2 IGNORE NULLS) {BY_ID} FROM pages", True),
        (f"SELECT id, url, nth_value(encode(text[33:]), 2) {BY_ID}, text FROM pages ORDER BY id", True),
        (f"SELECT *, {NEWEST} FROM pages LEFT JOIN {COUNTS} USING (url)", True),
        (f"FROM pages JOIN {COUNTS} USING (url) QUALIFY {NEWEST} <= 2", True),
        (f"SELECT id, count(*) OVER (PARTITION BY day), lag(text) {BY_ID}, text FROM pages", True),
        (f"SELECT id, lag(text, 1, '0 9') {BY_ID} FROM pages", False),
        (f"FROM pages QUALIFY text > lag(text) {BY_ID}", False),
        (f"SELECT id, lag(text) {BY_ID}, first_value(id ORDER BY text, id) {BY_ID} FROM pages", False),
        (f"SELECT *, count(*) OVER (PARTITION BY t) FROM (SELECT id, first(text) {BY_ID} AS t FROM pages)", False),
    ],
)
def test_hot_key_sorts_references_to_values(query: str, is_opaque: bool, pages_path: Path, tmp_path: Path) -> None:
    with shrink_buffers(16), mock.patch.object(stage_query, "ValueFile", wraps=ValueFile) as value_file:
        check_query(query, pages_path, tmp_path, broadcast_limit_bytes=0)
    assert value_file.called == is_opaque


@pytest.mark.parametrize(
    "query",
    [
        "SELECT upper(url) AS key, * FROM pages",
        "SELECT id, text FROM pages WHERE day > 1",
        "SELECT day, max(text) AS text, count(*) AS row_count FROM pages GROUP BY day",
        "SELECT a.id, b.text FROM pages AS a JOIN pages AS b ON a.text = b.text",
    ],
)
def test_wide_scan(query: str, pages_path: Path, tmp_path: Path) -> None:
    check_query(query, pages_path, tmp_path)


@pytest.mark.parametrize("order", ["text DESC NULLS FIRST, id", "score, day DESC, url, id"])
def test_sort_range_larger_than_memory(order: str, pages_path: Path, tmp_path: Path) -> None:
    """The constant prefix puts all rows into one sort range."""
    query = f"SELECT *, reverse(text) AS other FROM '{pages_path}' ORDER BY repeat('-', 300 + id // 10000), {order}"
    script = f"COPY ({query}) TO '{{output}}' (FORMAT parquet)"
    with mock.patch.object(stage_query, "sort_batches", wraps=sort_batches) as sort:
        run_script(
            script, JobSettings(bucket_count=1), {"output": str(tmp_path / "output")}, memory_limit_bytes=200 << 20
        )
    assert sort.called
    assert_matches_duckdb(script, tmp_path / "output", is_ordered=True)


@pytest.mark.parametrize(("row_count", "key_count"), [(0, 1), (5000, 1), (5000, 7), (5000, 100_000), (900, 300)])
def test_external_sort(row_count: int, key_count: int, tmp_path: Path) -> None:
    generator = random.Random(0)
    rows = [{"key": str(generator.randrange(key_count)).encode(), "id": index} for index in range(row_count)]
    schema = pa.schema({"key": pa.large_binary(), "id": pa.int64()})
    batches = [pa.RecordBatch.from_pylist(rows[start : start + 30], schema) for start in range(0, row_count, 30)]
    context = TaskContext(tmp_path, "attempt", 1 << 30, tmp_path)
    with mock.patch.object(TaskContext, "budget", MemoryBudget(0, 4000, 0, 0, 0, 0)):
        result = [row for batch in sort_batches(batches, context) for row in batch.to_pylist()]
    assert result == sorted(rows, key=lambda row: row["key"])
    assert not any(tmp_path.iterdir())


def test_partitioned_output_larger_than_memory_has_one_file_per_directory(pages_path: Path, tmp_path: Path) -> None:
    query = f"SELECT id, text, reverse(text) AS other, id % 2 AS part FROM '{pages_path}'"
    script = f"COPY ({query}) TO '{{output}}' (FORMAT parquet, PARTITION_BY (part))"
    settings = JobSettings(task_size_bytes=1 << 30)
    run_script(script, settings, {"output": str(tmp_path / "output")}, memory_limit_bytes=200 << 20)
    assert len(list(tmp_path.glob("output/part=0/*"))) == 1
    assert_matches_duckdb(script, tmp_path / "output")


def test_aggregate_spills_in_a_task_that_reads_part_of_a_file(tmp_path: Path) -> None:
    rows = "SELECT range AS id, repeat(md5(id::VARCHAR), 32) AS text FROM range({})"
    for name, row_count in (("a", 1000), ("b", 130_000)):
        run_in_duckdb(f"COPY ({rows.format(row_count)}) TO '{tmp_path}/{name}.parquet' (ROW_GROUP_SIZE 8192)")
    query = f"SELECT id, md5(max(text)) AS digest, count(*) AS row_count FROM '{tmp_path}/*.parquet' GROUP BY id"
    script = f"COPY ({query}) TO '{{output}}' (FORMAT parquet)"
    settings = JobSettings(task_size_bytes=(tmp_path / "b.parquet").stat().st_size * 9 // 10)
    run_script(script, settings, {"output": str(tmp_path / "output")}, memory_limit_bytes=400 << 20)
    assert_matches_duckdb(script, tmp_path / "output")


def test_large_scan_of_partial_files_passes_each_row_around_a_lookup_once(pages_path: Path, tmp_path: Path) -> None:
    query = f"SELECT id, text FROM read_parquet({[str(pages_path)] * 9}) ORDER BY hash(id)"
    script = f"COPY ({query}) TO '{{output}}' (FORMAT parquet)"
    settings = JobSettings(task_size_bytes=pages_path.stat().st_size * 9 // 2, late_materialization="off")
    job = run_script(script, settings, {"output": str(tmp_path / "output")}, memory_limit_bytes=360 << 20)
    assert any(isinstance(stage.strategy, ColumnBypass) and not stage.is_row_wise for stage in job.plan.stages)
    assert assert_matches_duckdb(script, tmp_path / "output") == 27_000


def test_references_to_values_pass_around_the_query(pages_path: Path, tmp_path: Path) -> None:
    run_in_duckdb(f"COPY (SELECT *, reverse(text) AS other FROM '{pages_path}') TO '{tmp_path}/pages.parquet'")
    with shrink_buffers(16), mock.patch.object(stage_query, "ValueFile", wraps=ValueFile) as value_file:
        job = check_query(f"SELECT *, lag(text) {BY_ID} FROM pages", tmp_path / "pages.parquet", tmp_path)
    assert value_file.called and isinstance(job.plan.stages[-1].strategy, ColumnBypass)


@pytest.mark.parametrize("options", ["", ", PARTITION_BY (day)"])
def test_only_some_key_ranges_of_a_task_have_wide_rows(options: str, pages_path: Path, tmp_path: Path) -> None:
    rows = f"SELECT id, url, day, if(url = 'hot', text, '') AS text FROM '{pages_path}'"
    script = f"COPY (SELECT *, {NEWEST} AS version FROM ({rows})) TO '{{output}}' (FORMAT parquet{options})"
    settings = JobSettings(bucket_count=1, late_materialization="off")
    with shrink_buffers(16), mock.patch("partita.model.thresholds.NARROW_ROW_BYTES", 512):
        run_script(script, settings, {"output": str(tmp_path / "output")}, memory_limit_bytes=200 << 20)
    assert assert_matches_duckdb(script, tmp_path / "output") == 3000


def test_only_some_key_ranges_of_an_exchange_producer_sort_references(pages_path: Path, tmp_path: Path) -> None:
    rows = f"SELECT id, day, lag(text) {BY_ID} AS text FROM '{pages_path}'"
    script = f"COPY (SELECT *, count(*) OVER (PARTITION BY day) FROM ({rows})) TO '{{output}}' (FORMAT parquet)"
    settings = JobSettings(bucket_count=1, task_size_bytes=1 << 30, late_materialization="off")
    with shrink_buffers(16), mock.patch.object(stage_query, "ValueFile", wraps=ValueFile) as value_file:
        run_script(script, settings, {"output": str(tmp_path / "output")}, memory_limit_bytes=200 << 20)
    assert value_file.called and assert_matches_duckdb(script, tmp_path / "output") == 3000
