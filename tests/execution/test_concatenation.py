from collections.abc import Sequence
from pathlib import Path

import duckdb
import psutil
import pyarrow.parquet as pq
import pytest

from partita.execution.context import TaskContext
from partita.execution.parquet import thrift
from partita.execution.runner import execute_task
from partita.model.errors import IntegrityError, IntermediateFileError, UnreadableFileError
from partita.model.plan import KeyRange
from partita.model.task import CompactionTask, OutputFile
from partita.scheduler.graph.checks import check_output_schema
from partita.storage.close_pacing import CloseBudget, DeferredCloser
from tests.support.cluster import wait_until
from tests.support.tasks import build_plan, create_context, write_output_file

NESTED_ROWS = "SELECT range AS id, 'label' || id // 700 AS label, [{{'x': id / 2}}] AS items FROM range({}, {})"


@pytest.fixture
def context(tmp_path: Path) -> TaskContext:
    return create_context(tmp_path)


def write_files(context: TaskContext, queries: Sequence[str], **options) -> list[OutputFile]:
    return [
        write_output_file(query, context, KeyRange(i, i + 1), row_group_size=2048, **options)
        for i, query in enumerate(queries)
    ]


def compact_files(context: TaskContext, files: Sequence[OutputFile]) -> tuple[OutputFile, ...]:
    return execute_task(CompactionTask(tuple(files)), build_plan("", (), "", "", ()), context).output_files


def query_files(context: TaskContext, sql: str, files: Sequence[OutputFile]) -> list[tuple]:
    return [row for file in files for row in duckdb.execute(sql, [str(context.job_directory / file.path)]).fetchall()]


@pytest.mark.parametrize("compression", ["gzip", "zstd"])
def test_rows_keep_their_order_and_statistics(context: TaskContext, compression: str) -> None:
    files = write_files(
        context, [NESTED_ROWS.format(start, start + 5000) for start in range(0, 30_000, 5000)], compression=compression
    )
    (result,) = compact_files(context, files)
    assert (result.row_count, result.key_range) == (30_000, KeyRange(0, 6))
    expected_rows = duckdb.sql(NESTED_ROWS.format(0, 30_000)).to_arrow_table().to_pylist()
    assert pq.read_table(context.job_directory / result.path).to_pylist() == expected_rows
    for sql in (
        "FROM read_parquet(?) WHERE label = 'label33'",
        "SELECT stats_min_value, stats_max_value, bloom_filter_length, encodings FROM parquet_metadata(?)",
    ):
        assert query_files(context, sql, [result]) == query_files(context, sql, files) != []


def test_every_type_is_kept(context: TaskContext) -> None:
    files = write_files(context, ["SELECT * EXCLUDE (empty_struct) FROM test_all_types()"] * 2)
    (result,) = compact_files(context, files)
    sql = "SELECT COLUMNS(*)::VARCHAR, typeof(COLUMNS(*)) FROM read_parquet(?)"
    assert query_files(context, sql, [result]) == query_files(context, sql, files)


def test_files_with_different_schemas_or_directories_stay_separate(context: TaskContext) -> None:
    queries = [f"SELECT {x} AS x, 1 AS a" for x in (1, 2, 2.5)]
    partitioned_files = write_files(context, queries[2:], partition_by=("a",), write_partition_columns=True)
    results = compact_files(context, write_files(context, queries) + partitioned_files)
    check_output_schema(results[1:])
    with pytest.raises(IntegrityError, match="different schemas"):
        check_output_schema(results)
    assert [(file.partition_directory, file.row_count) for file in results] == [("", 2), ("", 1), ("a=1", 1)]


@pytest.mark.parametrize("damage", ["missing", "truncated", "page", "footer"])
def test_damaged_file_is_named(context: TaskContext, damage: str) -> None:
    files = write_files(context, [NESTED_ROWS.format(0, 100)] * 2)
    path = context.job_directory / files[1].path
    content = bytearray(path.read_bytes())
    content[50 if damage == "page" else -50] ^= 1
    path.write_bytes(content[:100] if damage == "truncated" else content)
    if damage == "missing":
        path.unlink()
    with pytest.raises(UnreadableFileError if damage == "missing" else IntermediateFileError) as raised:
        compact_files(context, files)
    assert raised.value.path == files[1].path


def test_files_beyond_the_close_budget_stay_open_on_moosefs(context: TaskContext, monkeypatch) -> None:
    files = write_files(context, ["SELECT 1 AS x"] * 5)
    monkeypatch.setattr("partita.storage.close_pacing.is_on_moosefs", lambda _: True)
    monkeypatch.setattr("partita.storage.close_pacing._task_closer", DeferredCloser(CloseBudget(2)))
    compact_files(context, files)
    open_paths = {file.path for file in psutil.Process().open_files()}
    assert [str(context.job_directory / file.path) in open_paths for file in files] == [False] * 2 + [True] * 3
    monkeypatch.setattr("partita.storage.close_pacing.REPORT_INTERVAL_SECONDS", 0)
    wait_until(lambda: not any(str(context.job_directory) in f.path for f in psutil.Process().open_files()), "closes")


def test_thrift_field_with_a_distant_id() -> None:
    content = bytes([0x16, 0x01, 0x06, 0xC8, 0x01, 0xD8, 0x04, 0x00])
    fields = thrift.decode_struct(content)
    assert {field_id: thrift.decode_integer(field) for field_id, field in fields.items()} == {1: -1, 100: 300}
    assert thrift.encode_struct({1: thrift.encode_int64(-1), 100: thrift.encode_int64(300)}) == content
