"""A recomputed task can leave another number of files, which shifts the indexes that compaction tasks name."""

import json

from msgspec.structs import replace

from tests.scheduler.fake_cluster import JOB_ID, TEST_CONFIG, FakeCluster
from tests.scheduler.plans import build_scan_plan


def test_compaction_is_planned_again_for_other_files(tmp_path):
    config = replace(TEST_CONFIG, small_file_bytes=1000, compacted_file_bytes=10_000, max_uncompacted_file_count=0)
    cluster = FakeCluster(tmp_path, config)
    cluster.add_worker("worker")
    executor = cluster.submit_job(build_scan_plan())
    start = cluster.run_to_set("compaction")
    (executor.job_directory / start.assignment.task.output_files[0].path).unlink()
    cluster.finish_attempt(start)
    cluster.fail_attempt(cluster.run_to_set("stage0"), "memory")  # The task is split, and each piece leaves a file.
    status = cluster.run_to_commit()
    (path,) = (cluster.directory / JOB_ID).glob("*.parquet")
    assert json.loads(path.read_text()) == list(range(status.output_row_count))
