import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from partita.model.plan import (
    ALL_KEYS,
    Bucketing,
    DirectorySink,
    ParquetOptions,
    Sink,
)
from partita.model.task import OutputFile
from partita.scheduler.config import MEBIBYTE, SchedulerConfig
from partita.scheduler.sizing.compaction import plan_compaction_tasks
from tests.scheduler.fake_cluster import JOB_ID, TEST_CONFIG, FakeCluster
from tests.scheduler.plans import COLUMNS, build_scan_plan

SINK = DirectorySink("", COLUMNS, ParquetOptions())
SIZED_SINK = replace(SINK, options=ParquetOptions(file_size_bytes=100 * MEBIBYTE))
BUCKETING = Bucketing(COLUMNS, "test")


@pytest.mark.parametrize(
    ("sink", "mebibytes_by_directory", "expected_ranges"),
    [
        (SINK, {"": [7] * 19}, [(0, 9), (9, 18)]),
        (SINK, {"": [150, 80, 2, 2] * 5}, []),
        (SINK, {"": [1] * 16}, []),
        (SINK, {"": [0.01] * 600}, [(0, 256), (256, 512), (512, 600)]),
        (SINK, {"a=1": [1, 1], "a=2": [20, 20], "a=3": [1], "a=4": [1] * 12}, [(0, 2), (5, 17)]),
        (SIZED_SINK, {"": [150, 60, 30, 20, 20, 90]}, [(1, 3), (3, 5)]),
        (replace(SINK, bucketing=BUCKETING), {"": [1] * 20}, []),
        (replace(SIZED_SINK, bucketing=BUCKETING), {"": [1, 1]}, [(0, 2)]),
    ],
)
def test_selection_of_files(sink: Sink, mebibytes_by_directory: dict[str, list[float]], expected_ranges: list) -> None:
    files = [
        OutputFile("", round(size * MEBIBYTE), "", "", 1, ALL_KEYS, directory)
        for directory, sizes in mebibytes_by_directory.items()
        for size in sizes
    ]
    specs = plan_compaction_tasks(files, sink, SchedulerConfig())
    assert [(spec.key_range.start, spec.key_range.end) for spec in specs] == expected_ranges


@pytest.fixture
def compacting_cluster(tmp_path: Path) -> FakeCluster:
    """One compaction task is committed, and another is running."""
    cluster = FakeCluster(
        tmp_path, replace(TEST_CONFIG, small_file_bytes=1000, compacted_file_bytes=450, max_uncompacted_file_count=0)
    )
    cluster.add_worker("worker")
    cluster.submit_job(build_scan_plan())
    cluster.finish_attempt(cluster.run_to_set("compaction"))
    assert cluster.list_running("compaction")
    return cluster


def test_output_keeps_the_row_order(compacting_cluster: FakeCluster) -> None:
    status = compacting_cluster.run_to_commit()
    paths = sorted((compacting_cluster.directory / JOB_ID).glob("*.parquet"))
    assert [row for path in paths for row in json.loads(path.read_text())] == list(range(status.output_row_count))
    assert [stage.task_count for stage in status.stages[1:]] == [8, 2]
    assert len(paths) == 4


def test_restarted_driver_repeats_no_compaction_task(compacting_cluster: FakeCluster) -> None:
    compacting_cluster.restart_driver()
    status = compacting_cluster.run_to_commit()
    assert status.attempt_count == status.task_count == len(compacting_cluster.executed)


@pytest.mark.parametrize(("is_deterministic", "expected_count"), [(True, 1), (False, 2)])
def test_lost_file_is_recomputed(compacting_cluster: FakeCluster, is_deterministic: bool, expected_count: int) -> None:
    executor = compacting_cluster.executors[JOB_ID]
    executor.is_deterministic = is_deterministic
    (start,) = compacting_cluster.list_running("compaction")
    (executor.job_directory / start.assignment.task.output_files[0].path).unlink()
    assert compacting_cluster.run_to_commit().recomputed_task_count == expected_count


def test_task_that_omits_a_file_fails_the_job(compacting_cluster: FakeCluster) -> None:
    (start,) = compacting_cluster.list_running("compaction")
    task = replace(start.assignment.task, output_files=start.assignment.task.output_files[1:])
    compacting_cluster.finish_attempt(replace(start, assignment=replace(start.assignment, task=task)))
    assert "integrity check failed" in compacting_cluster.run_to_end().error.message
