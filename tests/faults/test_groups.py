"""Groups on real processes: a fault within a group costs time, and leaves no file behind."""

import contextlib
import os
import random
import signal
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from partita.client.job import JobClient
from partita.model.job import TaskManifest
from partita.model.settings import JobSettings
from partita.storage.crash_points import CrashPoint
from partita.storage.job_store import JobStore
from partita.worker.group_attempt import parse_group_id
from tests.support.cluster import Cluster, Node, assert_no_integrity_failure, list_manifests, wait_until
from tests.support.configured_driver import COSTLY_OPENS, start_configured_driver

SLOT_COUNT = 4
FILE_COUNT = 16
ROWS_PER_FILE = 4000
CONFIG = COSTLY_OPENS | {
    "is_storage_remote": True,
    "min_task_bytes": 1 << 12,
    "tail_task_bytes": 1 << 14,
    "max_group_slot_bytes": 1 << 17,
    "max_task_bytes": 1 << 17,
    "opens_per_second": 10**12,
}
SETTINGS = JobSettings(bucket_count=64, late_materialization="off", shuffle_compression="none")
LOSE_MERGED_ROWS_ONCE = """
import contextlib, msgspec
from partita.worker import attempt

def combine_results(task, plan, function=attempt.combine_results):
    with contextlib.suppress(FileExistsError), open({path!r}, "x"):
        task = msgspec.structs.replace(task, merges=())
    return function(task, plan)

attempt.combine_results = combine_results
"""


class GroupJob:
    """Keeps the newest row of each key. Its 6 MB pass through several scan groups and a level of merge groups."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._directory = cluster, cluster.directory
        (self._directory / "input").mkdir()
        generator, self._newest_rows = random.Random(0), {}
        for index in range(FILE_COUNT):
            rows = [
                {"key": generator.randrange(50_000), "version": version, "text": generator.randbytes(40).hex()}
                for version in range(index * ROWS_PER_FILE, (index + 1) * ROWS_PER_FILE)
            ]
            self._newest_rows |= {row["key"]: row for row in rows}
            pq.write_table(pa.Table.from_pylist(rows), self._directory / "input" / f"{index}.parquet", 250)

    def submit(self) -> JobStore:
        query = f"""
            SELECT * FROM '{self._directory}/input/*.parquet'
            QUALIFY row_number() OVER (PARTITION BY key ORDER BY version DESC) = 1"""
        script = f"COPY ({query}) TO '{self._directory}/output' (FORMAT parquet)"
        self.store = self._cluster.submit_script(script, SETTINGS)
        return self.store

    def list_groups(self) -> list[TaskManifest]:
        return [manifest for manifest in list_manifests(self.store) if manifest.result.group_files]

    def assert_commits(self) -> None:
        history = self._cluster.wait_for_job(self.store)
        assert history.state == "committed", history.failure_message
        expected_rows = [self._newest_rows[key] for key in sorted(self._newest_rows)]
        assert pq.read_table(self._directory / "output").sort_by("key").to_pylist() == expected_rows


@pytest.fixture
def group_job(cluster: Cluster) -> GroupJob:
    return GroupJob(cluster)


def start_cluster(cluster: Cluster, *slot_counts: int, **options: object) -> None:
    start_configured_driver(cluster, **CONFIG)
    for slot_count in slot_counts:
        cluster.start_worker(slot_count, "400MiB", **options)
    cluster.wait_for_workers(len(slot_counts))


def submit_query(cluster: Cluster, query: str) -> JobStore:
    script = f"COPY ({query}) TO '{cluster.directory}/result' (FORMAT parquet)"
    return cluster.submit_script(script, replace(SETTINGS, broadcast_limit_bytes=0))


def assert_query_commits(cluster: Cluster, store: JobStore, query: str) -> None:
    history = cluster.wait_for_job(store)
    assert history.state == "committed", history.failure_message
    with duckdb.connect() as connection:
        rows = connection.sql(f"FROM '{cluster.directory}/result/*.parquet' ORDER BY ALL").fetchall()
        assert rows == connection.sql(f"FROM ({query}) ORDER BY ALL").fetchall()


def list_subtask_ids(worker: Node, set_name: str) -> list[str]:
    entries = worker.read_log("executing attempt")
    return [entry["attempt_id"] for entry in entries if entry["task_id"].startswith(f"{set_name}-")]


def wait_for_local_cleanup(directory: Path) -> None:
    wait_until(lambda: not list(directory.glob("partita-spill-*/group-*")), "the groups' local files are removed")


def pause_executor_in_group(cluster: Cluster, job: GroupJob) -> tuple[Node, int]:
    """Returns the only worker and a stopped executor, whose subtask keeps the first scan group from its merges."""
    driver = start_configured_driver(cluster, **CONFIG, crash_point=f"{CrashPoint.ADAPTIVE_AFTER_LINK}:stop")
    worker = cluster.start_worker(SLOT_COUNT, "400MiB")
    job.submit()
    driver.wait_for_crash_point()

    def list_executor_ids() -> list[int]:
        process_ids = [process.pid for process in worker.list_descendants() if process.ppid() != worker.process.pid]
        return process_ids if len(process_ids) == SLOT_COUNT else []

    os.kill(process_id := wait_until(list_executor_ids, "all executors have started")[0], signal.SIGSTOP)
    driver.resume()
    wait_until(lambda: list(cluster.directory.glob("partita-spill-*/group-*/*")), "a subtask has written a local file")
    return worker, process_id


@pytest.mark.parametrize("slot_counts", [(4, 4), (4, 9, 1), (1, 1)])
def test_groups_follow_the_workers(cluster: Cluster, group_job: GroupJob, slot_counts: tuple[int, ...]) -> None:
    start_cluster(cluster, *slot_counts)
    group_job.submit()
    group_job.assert_commits()
    assert cluster.wait_for_report(group_job.store).failed_attempt_count == 0
    for worker, slot_count in zip(cluster.workers, slot_counts, strict=True):
        attempt_ids = [entry["attempt_id"] for entry in worker.read_log("executing attempt")]
        assert any("-sub" in attempt_id for attempt_id in attempt_ids) <= (slot_count > 1)
    for set_name in ("stage0", "stage1-merge0"):
        attempt_ids = [attempt_id for worker in cluster.workers for attempt_id in list_subtask_ids(worker, set_name)]
        assert any("-sub" in attempt_id for attempt_id in attempt_ids) == (max(slot_counts) > 1)
    wait_for_local_cleanup(cluster.directory)


def test_killed_executor_repeats_only_its_subtask(cluster: Cluster, group_job: GroupJob) -> None:
    _, process_id = pause_executor_in_group(cluster, group_job)
    os.kill(process_id, signal.SIGKILL)

    group_job.assert_commits()
    assert cluster.wait_for_report(group_job.store).failed_attempt_count == 0
    wait_for_local_cleanup(cluster.directory)


def test_ledger_mismatch_that_a_retry_repairs_is_logged(cluster: Cluster, group_job: GroupJob) -> None:
    cluster.expects_integrity_failure = True
    patch = LOSE_MERGED_ROWS_ONCE.format(path=str(cluster.directory / "fault"))
    (cluster.directory / "sitecustomize.py").write_text(patch)
    start_cluster(cluster, SLOT_COUNT, environment={"PYTHONPATH": str(cluster.directory)})
    group_job.submit()

    group_job.assert_commits()
    with pytest.raises(AssertionError, match="the rows that a group merged are 0"):
        assert_no_integrity_failure(cluster.drivers + cluster.workers)


def test_group_of_a_killed_worker_runs_on_a_worker_of_one_slot(cluster: Cluster, group_job: GroupJob) -> None:
    worker, _ = pause_executor_in_group(cluster, group_job)
    worker.kill()
    other_worker = cluster.start_worker(1, "400MiB")

    group_job.assert_commits()
    assert any("-sub" in attempt_id for attempt_id in list_subtask_ids(other_worker, "stage0"))


def test_new_driver_adopts_a_running_group(cluster: Cluster, group_job: GroupJob) -> None:
    worker, process_id = pause_executor_in_group(cluster, group_job)
    (group_id,) = {parse_group_id(attempt_id) for attempt_id in list_subtask_ids(worker, "stage0")}
    cluster.drivers[0].kill()
    start_configured_driver(cluster, **CONFIG)

    def is_group_adopted() -> bool:
        """The status has no stages while the new driver loads the job."""
        status = cluster.get_job_status(group_job.store)
        return bool(status and status.stages and status.stages[1].running_task_count)

    wait_until(is_group_adopted, "adoption")
    os.kill(process_id, signal.SIGCONT)

    group_job.assert_commits()
    entries = worker.read_log("commit resolved")
    assert [entry["outcome"] for entry in entries if entry["attempt_id"] == group_id] == ["won"]


def test_small_job_runs_beside_a_group_that_holds_every_slot(cluster: Cluster, group_job: GroupJob) -> None:
    _, process_id = pause_executor_in_group(cluster, group_job)
    small_job = cluster.submit_script(f"COPY (SELECT 1 AS id) TO '{cluster.directory}/small' (FORMAT parquet)")
    assert cluster.wait_for_job(small_job).state == "committed"
    with contextlib.suppress(ProcessLookupError):  # Its subtask may have been the preempted one.
        os.kill(process_id, signal.SIGCONT)

    group_job.assert_commits()
    report = cluster.wait_for_report(group_job.store)
    assert report.stages[1].attempt_count == report.stages[1].task_count


def test_cancelled_group_removes_its_local_files(cluster: Cluster, group_job: GroupJob) -> None:
    pause_executor_in_group(cluster, group_job)
    JobClient(cluster.storage, group_job.store.read_spec()).cancel()
    wait_for_local_cleanup(cluster.directory)


@pytest.mark.parametrize("point", [point for point in CrashPoint if point.startswith("task")])
def test_executor_crash_while_committing_a_group(cluster: Cluster, group_job: GroupJob, point: CrashPoint) -> None:
    driver = start_configured_driver(cluster, **CONFIG, crash_point=f"{CrashPoint.ADAPTIVE_AFTER_LINK}:stop")
    first_worker = cluster.start_worker(SLOT_COUNT, "400MiB")
    group_job.submit()
    driver.wait_for_crash_point()
    first_worker.kill()
    driver.kill()
    start_cluster(cluster, SLOT_COUNT, crash_point=f"{point}:kill")
    cluster.workers[-1].wait_for_crash_point()

    group_job.assert_commits()
    assert cluster.wait_for_report(group_job.store).recomputed_task_count == 0


def test_group_on_a_full_local_disk_is_split_into_tasks(
    cluster: Cluster, group_job: GroupJob, small_mount: Path
) -> None:
    start_configured_driver(cluster, **CONFIG | {"max_group_slot_bytes": 1 << 19})
    cluster.start_worker(SLOT_COUNT, "400MiB", spill_directory=small_mount)
    group_job.submit()

    group_job.assert_commits()
    report = cluster.wait_for_report(group_job.store)
    assert report.split_task_count > 0
    wait_for_local_cleanup(small_mount)


@pytest.mark.parametrize("is_removed", [True, False])
def test_lost_file_of_a_scan_group_is_written_again(cluster: Cluster, group_job: GroupJob, is_removed: bool) -> None:
    driver = start_configured_driver(cluster, **CONFIG, crash_point=f"{CrashPoint.ADAPTIVE_AFTER_LINK}:stop:2")
    cluster.start_worker(SLOT_COUNT, "400MiB")
    store = group_job.submit()
    driver.wait_for_crash_point()
    path = Path(store.storage.resolve_path(store.job_directory), group_job.list_groups()[0].result.group_files[1].path)
    if is_removed:
        path.unlink()
    else:
        with path.open("r+b") as file:
            file.write(b"damaged")
    driver.resume()

    group_job.assert_commits()
    assert cluster.wait_for_report(store).recomputed_task_count == 1  # Its consumers stay valid.


@pytest.mark.parametrize("offset", [100, -20], ids=["block", "index"])
def test_damaged_local_file_is_detected(cluster: Cluster, group_job: GroupJob, offset: int) -> None:
    _, process_id = pause_executor_in_group(cluster, group_job)

    def list_complete_files() -> list[Path]:
        paths = cluster.directory.glob("partita-spill-*/group-*/*")
        return [path for path in paths if path.read_bytes().endswith(b"PARTEX01")]

    content = bytearray((path := wait_until(list_complete_files, "a local file is complete")[0]).read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)
    os.kill(process_id, signal.SIGCONT)

    group_job.assert_commits()
    report = cluster.wait_for_report(group_job.store)
    assert (report.failed_attempt_count, report.recomputed_task_count) == (1, 0)
    assert report.split_task_count > 0


def test_group_of_a_drained_worker_runs_elsewhere(cluster: Cluster, group_job: GroupJob) -> None:
    worker, _ = pause_executor_in_group(cluster, group_job)
    worker.process.terminate()
    cluster.start_worker(SLOT_COUNT, "400MiB")

    group_job.assert_commits()
    wait_until(lambda: worker.process.poll() is not None, "the drained worker exits")
    assert cluster.wait_for_report(group_job.store).failed_attempt_count == 0
    wait_for_local_cleanup(cluster.directory)


def test_groups_of_two_jobs_share_a_worker(cluster: Cluster, group_job: GroupJob) -> None:
    start_cluster(cluster, SLOT_COUNT)
    group_job.submit()
    query = f"SELECT *, count(*) OVER (PARTITION BY key % 1000) FROM '{cluster.directory}/input/*.parquet'"
    assert_query_commits(cluster, submit_query(cluster, query), query)
    group_job.assert_commits()
    wait_for_local_cleanup(cluster.directory)


@pytest.mark.parametrize(
    "template",
    [
        "SELECT *, count(*) OVER (PARTITION BY {key}) FROM {input}",
        "SELECT * FROM {input} QUALIFY row_number() OVER (PARTITION BY {key} ORDER BY version DESC) <= 3",
        "SELECT a.*, b.text AS other_text FROM {input} a LEFT JOIN {input} b ON {key_of_a} = b.version",
    ],
    ids=["window", "filtered", "join"],
)
def test_scan_group_with_a_hot_key_is_recomputed_identically(
    cluster: Cluster, group_job: GroupJob, template: str
) -> None:
    """The cuts at hot keys are not in the layout, and the other worker has other slots and memory."""
    point = f"{CrashPoint.ADAPTIVE_AFTER_LINK}:stop:{template.count('{input}') + 1}"
    driver = start_configured_driver(cluster, **CONFIG, crash_point=point)
    first_worker = cluster.start_worker(SLOT_COUNT, "400MiB")
    key = "CASE WHEN {0}version % 5 < 3 THEN 7 ELSE {0}key END"
    source = f"'{cluster.directory}/input/*.parquet'"
    query = template.format(key=key.format(""), key_of_a=key.format("a."), input=source)
    store = submit_query(cluster, query)
    driver.wait_for_crash_point()
    first_worker.kill()
    lost_group = max(list_manifests(store), key=lambda manifest: len(manifest.result.group_files))
    assert lost_group.result.group_files
    for file in lost_group.result.group_files:
        Path(store.storage.resolve_path(store.job_directory), file.path).unlink()
    driver.kill()
    start_configured_driver(cluster, **CONFIG, crash_point=f"{CrashPoint.DECISION_BEFORE_LINK}:stop")
    cluster.start_worker(SLOT_COUNT + 1, "300MiB")
    cluster.drivers[-1].wait_for_crash_point()
    files = store.read_task_record(lost_group.task_id, 1).result.group_files
    assert [file.checksum for file in files] == [file.checksum for file in lost_group.result.group_files]
    cluster.drivers[-1].resume()

    assert_query_commits(cluster, store, query)


def test_group_that_runs_out_of_memory_is_split_into_tasks(cluster: Cluster, group_job: GroupJob) -> None:
    start_configured_driver(cluster, **CONFIG)
    cluster.start_worker(SLOT_COUNT, "200MiB")
    width = "CASE WHEN version = 5 THEN 1500000 ELSE 1 END"
    query = f"""
        SELECT *, count(*) OVER (PARTITION BY key)
        FROM (SELECT key, md5(repeat(text, {width})) AS text FROM '{cluster.directory}/input/*.parquet')"""
    assert_query_commits(cluster, store := submit_query(cluster, query), query)
    assert any("-sub" in attempt_id for attempt_id in list_subtask_ids(cluster.workers[0], "stage0"))
    assert cluster.wait_for_report(store).split_task_count > 0
