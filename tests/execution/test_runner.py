"""Tasks report exact row counts, and classify each failure by what the scheduler should do next."""

from pathlib import Path

import duckdb
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from partita.execution.context import TaskContext
from partita.execution.failures import classify_error
from partita.execution.runner import execute_task
from partita.model.errors import (
    InputFileError,
    IntermediateFileError,
    LocalDiskError,
    PermanentTaskError,
    SpillLimitError,
    StorageUnavailableError,
    TaskMemoryError,
)
from partita.model.plan import ALL_KEYS, Column, KeyRange, Plan
from partita.model.task import MergeTask, TaskResult
from tests.support.tasks import build_plan, create_context, run_consumer, run_producer

ROW_COUNT = 300_000
NUMBER = Column("n", "BIGINT")


def build_number_plan(consumer_sql: str, output_type: str = "BIGINT", setup_statements: tuple[str, ...] = ()) -> Plan:
    producer_sql = f"SELECT range * 7 % {ROW_COUNT} FROM range({ROW_COUNT})"
    return build_plan(producer_sql, [NUMBER], "n", consumer_sql, [Column("n", output_type)], setup_statements)


def read_values(result: TaskResult, context: TaskContext) -> list[object]:
    tables = [pq.read_table(context.job_directory / file.path) for file in result.output_files]
    return [value for table in tables for value in table["n"].to_pylist()]


@pytest.fixture
def context(tmp_path: Path) -> TaskContext:
    return create_context(tmp_path)


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT count(*) FROM rows", [249_000]),
        ("SELECT n FROM rows LIMIT 1", [1000]),
        ("SELECT n FROM rows WHERE false", []),
        ("SELECT 5", [5]),
        ("SELECT count(*) FROM rows a JOIN rows b ON a.n = b.n + 1 WHERE a.n < (SELECT max(n) FROM rows)", [248_998]),
    ],
)
def test_row_count_is_exact_however_the_input_is_scanned(context: TaskContext, sql: str, expected: list[int]) -> None:
    plan = build_number_plan(sql)
    result = run_consumer(plan, [run_producer(plan, context)], context, KeyRange(1000, 250_000))
    assert read_values(result, context) == expected
    assert result.input_row_counts == {"rows": 249_000}


def test_input_without_files_is_empty(context: TaskContext) -> None:
    result = run_consumer(build_number_plan("SELECT count(*) FROM rows"), [], context)
    assert (read_values(result, context), result.input_row_counts) == ([0], {"rows": 0})


def test_order_of_the_stage_is_kept(context: TaskContext) -> None:
    plan = build_number_plan("SELECT n FROM rows ORDER BY n DESC")
    result = run_consumer(plan, [run_producer(plan, context)], context)
    assert read_values(result, context) == list(reversed(range(ROW_COUNT)))


def test_merge_keeps_exactly_its_key_range(context: TaskContext) -> None:
    plan = build_number_plan("SELECT n FROM rows")
    files = (run_producer(plan, context), run_producer(plan, context))
    merged = execute_task(MergeTask(0, KeyRange(10, 13), files), plan, context)
    assert merged.output_row_count == 6
    assert read_values(run_consumer(plan, [merged.exchange_file], context), context) == [10, 10, 11, 11, 12, 12]
    assert execute_task(MergeTask(0, KeyRange(ROW_COUNT, ROW_COUNT + 1), files), plan, context).exchange_file is None


def test_settings_of_one_job_do_not_reach_another(context: TaskContext) -> None:
    sql = "SELECT hour(TIMESTAMPTZ '2026-01-01 00:00:00+00')"
    for time_zone, expected_hour in [("Asia/Tokyo", 9), ("UTC", 0), ("Asia/Tokyo", 9)]:
        plan = build_number_plan(sql, setup_statements=(f"SET TimeZone = '{time_zone}'",))
        assert read_values(run_consumer(plan, [], context), context) == [expected_hour]


@pytest.mark.parametrize("output_type", ["BIGINT", "HUGEINT"], ids=["pyarrow_sink", "duckdb_sink"])
def test_sql_error_is_permanent_and_the_next_task_runs(context: TaskContext, output_type: str) -> None:
    sql = "SELECT CASE WHEN n = 299999 THEN error('Input/output error') ELSE n END FROM rows"
    plan = build_number_plan(sql, output_type)
    files = [run_producer(plan, context)]
    with pytest.raises(PermanentTaskError, match=r"^Invalid Input Error: Input/output error$"):
        run_consumer(plan, files, context)
    assert run_consumer(plan, files, context, KeyRange(0, 10)).output_row_count == 10


@pytest.mark.parametrize("output_type", ["BIGINT", "HUGEINT"], ids=["pyarrow_sink", "duckdb_sink"])
def test_corrupt_block_passes_through_duckdb_as_its_own_error(context: TaskContext, output_type: str) -> None:
    plan = build_number_plan("SELECT n FROM rows", output_type)
    file = run_producer(plan, context)
    with (context.job_directory / file.path).open("r+b") as stream:
        stream.seek(file.size_bytes * 9 // 10)
        stream.write(b"damage")
    with pytest.raises(IntermediateFileError) as error:
        run_consumer(plan, [file], context)
    assert error.value.path == file.path


def test_out_of_memory_is_a_memory_error(tmp_path: Path) -> None:
    plan = build_number_plan("SELECT len(list(range)) FROM range(100000000)")
    with pytest.raises(TaskMemoryError):
        run_consumer(plan, [], create_context(tmp_path, 256 << 20))


def test_missing_job_directory_is_a_storage_error(context: TaskContext) -> None:
    context.job_directory.rmdir()
    with pytest.raises(StorageUnavailableError):
        run_producer(build_number_plan("SELECT 1"), context)


@pytest.mark.parametrize(
    ("message", "expected_type"),
    [
        ('IO Error: Could not read from file "/data/a.parquet": Input/output error', StorageUnavailableError),
        ('IO Error: Cannot open file "/data/a.csv": Transport endpoint is not connected', StorageUnavailableError),
        ('IO Error: Could not write file "{spill}/duckdb-0/x.tmp": No space left on device', SpillLimitError),
        ('IO Error: Could not write file "{spill}/duckdb-0/x.tmp": Input/output error', LocalDiskError),
        ("IO Error: Failed to decode gzip stream: data error", InputFileError),
        ("Conversion Error: Could not convert string 'No space left on device' to INT32", PermanentTaskError),
        ("Conversion Error: string 'Could not open file \"a\": No such file or directory'", PermanentTaskError),
    ],
)
def test_duckdb_messages(context: TaskContext, message: str, expected_type: type[Exception]) -> None:
    message = message.format(spill=context.spill_directory)
    for error in (duckdb.Error(message), OSError(message)):
        assert type(classify_error(error, context)) is expected_type


def test_metrics_and_progress_describe_the_task(context: TaskContext, tmp_path: Path) -> None:
    plan = build_number_plan("SELECT n FROM rows")
    file = run_producer(plan, context)
    context = create_context(tmp_path)
    metrics = run_consumer(plan, [file], context, ALL_KEYS).metrics
    assert file.size_bytes <= metrics.shuffle_read_bytes <= file.size_bytes + 32_768
    assert (metrics.files_opened, metrics.files_created) == (1, 1)
    assert 0.8 < context.progress < 1


def test_later_tasks_reuse_small_files(tmp_path: Path) -> None:
    plan = build_plan("FROM range(9)", [NUMBER], "n", "FROM rows", [NUMBER])
    files = [run_producer(plan, create_context(tmp_path)) for _ in range(3)]
    results = [run_consumer(plan, files, create_context(tmp_path), KeyRange(n, n + 4)) for n in (0, 4)]
    assert [(result.output_row_count, result.metrics.files_opened) for result in results] == [(12, 3), (12, 0)]


@pytest.mark.parametrize(("kind", "routing_key", "is_divided"), [("hash", "n", True), ("single", "0", False)])
def test_large_task_runs_in_parts_unless_it_needs_all_rows(
    tmp_path: Path, kind: str, routing_key: str, is_divided: bool
) -> None:
    plan = build_plan("FROM range(2000000)", [NUMBER], routing_key, "SELECT count(*) FROM rows", [NUMBER])
    plan = replace(plan, exchanges=(replace(plan.exchanges[0], kind=kind),))
    context = create_context(tmp_path, 200 << 20)
    result = run_consumer(plan, [run_producer(plan, context)], context)
    counts = read_values(result, context)
    assert sum(counts) == result.input_row_counts["rows"] == 2_000_000
    assert (len(counts) > 1) == is_divided
