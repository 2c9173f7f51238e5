"""The checks of a task's last reads, on a local disk that poses as a store which reports writes late."""

import os
import random
from pathlib import Path
from unittest import mock

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from partita.client.request import JobRequest
from partita.execution import runner
from partita.execution.scan import late_writes, parquet_input
from partita.files.posix.store import PosixStore
from partita.model.errors import PermanentTaskError
from partita.model.settings import JobSettings
from partita.model.task import CheckTask, QueryTask
from partita.scheduler.config import SchedulerConfig
from tests.support.in_process_cluster import InProcessCluster, draw_scaled_config

FILE_COUNT, ROW_COUNT = 6, 2000
QUERY = "FROM 'pages/*.parquet' QUALIFY row_number() OVER (PARTITION BY key ORDER BY id) = 1"
SCRIPT = f"COPY ({QUERY}) TO 'output' (FORMAT parquet)"


class RecordingCluster(InProcessCluster):
    """Its tasks use the virtual clock, which advances by gap_seconds before each attempt."""

    def __init__(self, seed: int = 0, gap_seconds: float = 0.0, max_fault_count: int = 0) -> None:
        super().__init__(Path("storage").absolute(), seed, draw_scaled_config(random.Random(seed)), max_fault_count)
        self.before_attempt = lambda task: None
        self.started_tasks = []
        """Each with its time."""
        self._gap_seconds = gap_seconds
        self._run_task, self._runner.run_attempt = self._runner.run_attempt, self._record_attempt

    def submit_script(self, late_materialization: str = "off", max_bad_files: int = 0):
        settings = JobSettings(late_materialization=late_materialization)
        return self.submit_request(JobRequest(SCRIPT, settings, max_bad_files=max_bad_files))

    def run_job(self, job):
        clock = mock.Mock(monotonic=lambda: self._now)
        with mock.patch.object(late_writes, "time", clock), mock.patch.object(parquet_input, "time", clock):
            return super().run_job(job)

    def _record_attempt(self, request):
        self._now += self._gap_seconds
        self.before_attempt(request.assignment.task)
        self.started_tasks.append((self._now, request.assignment.task))
        return self._run_task(request)


@pytest.fixture(autouse=True)
def pages(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(PosixStore, "may_miss_write", lambda *_: True)
    monkeypatch.setattr(late_writes, "MAX_BATCH_SECONDS", 0.25)
    Path("pages").mkdir()
    write_pages(lambda row_id: row_id // 2)


def write_pages(get_key) -> None:
    for index in range(FILE_COUNT):
        ids = range(index * ROW_COUNT, (index + 1) * ROW_COUNT)
        table = pa.table({"id": ids, "key": list(map(get_key, ids)), "text": [f"{i:0200}" for i in ids]})
        pq.write_table(table, f"pages/{index}.parquet", row_group_size=500)


def read_rows(query: str) -> list[tuple]:
    return duckdb.sql(f"FROM ({query}) ORDER BY id").fetchall()


@pytest.mark.parametrize("has_unread_files", [False, True])
@pytest.mark.parametrize("seed", range(6))
def test_each_file_is_checked_after_the_delay_despite_faults(seed, has_unread_files):
    """A fetch neither opens nor checks a file in which it needs no row."""
    if has_unread_files:
        write_pages(lambda row_id: row_id * 7 % 5000)
    cluster, checked_times, reads = RecordingCluster(seed, gap_seconds=seed % 2, max_fault_count=4), {}, set()

    def record_read(file, byte_count, record_read=parquet_input.ParquetInput._record_read):
        reads.add((len(cluster.started_tasks) - 1, file.split.file.path))
        record_read(file, byte_count)

    def read_metadata(paths, *arguments, read_metadata=late_writes.read_metadata, **options):
        checked_times.update(dict.fromkeys(paths, cluster.started_tasks[-1][0]))
        return read_metadata(paths, *arguments, **options)

    with (
        mock.patch.object(late_writes, "read_metadata", read_metadata),
        mock.patch.object(parquet_input.ParquetInput, "_record_read", record_read),
    ):
        cluster.run_job(job := cluster.submit_script("on"))
    assert read_rows("FROM 'output/*.parquet'") == read_rows(QUERY) and job.store.read_history().state == "committed"
    fetch_times = {}
    for index, (started_at, task) in enumerate(cluster.started_tasks):
        if isinstance(task, QueryTask) and task.exchange_files:
            for split in (split for splits in task.file_splits.values() for split in splits):
                if not has_unread_files or (index, split.file.path) in reads:
                    fetch_times.setdefault(split.file.path, {}).setdefault(task.key_range, started_at)
    assert len(fetch_times) >= (3 if has_unread_files else FILE_COUNT)
    for path, times in fetch_times.items():
        assert checked_times[path] >= max(times.values()) + late_writes.REPORT_SECONDS


@pytest.mark.parametrize("has_groups", [False, True])
def test_later_tasks_run_the_checks_of_earlier_ones(has_groups):
    cluster = RecordingCluster(gap_seconds=2)
    cluster.config = replace(cluster.config, is_storage_remote=has_groups)
    status = cluster.run_job(cluster.submit_script())
    assert next(stage for stage in status.stages if stage.name == "stage0").task_count > 1
    assert [len(task.checks) for _, task in cluster.started_tasks if isinstance(task, CheckTask)] in ([], [1])
    assert bool(cluster.observations["GroupTask"]) == has_groups


def test_input_may_be_removed_once_its_checks_have_passed():
    cluster, expected_rows = RecordingCluster(gap_seconds=2), read_rows(QUERY)
    cluster.config = replace(cluster.config, is_storage_remote=False)

    def remove_inputs(_task) -> None:
        if any(isinstance(task, CheckTask) for _, task in cluster.started_tasks):
            for path in Path("pages").iterdir():
                path.unlink()

    cluster.before_attempt = remove_inputs
    cluster.run_job(cluster.submit_script())
    assert not os.listdir("pages") and read_rows("FROM 'output/*.parquet'") == expected_rows


def test_file_that_is_removed_before_its_check_can_be_skipped():
    cluster = RecordingCluster()
    cluster.before_attempt = lambda task: isinstance(task, CheckTask) and Path("pages/0.parquet").unlink(True)
    with pytest.raises(PermanentTaskError, match=r"0\.parquet is unusable: it is missing"):
        cluster.run_job(job := cluster.submit_script())
    job.resume(max_bad_files=1)
    assert list(cluster.run_job(job).skipped_files) == [os.path.abspath("pages/0.parquet")]
    assert read_rows("FROM 'output/*.parquet'") == read_rows(QUERY)


def test_rewrite_during_a_task_that_restores_the_modification_time_fails_the_job(monkeypatch):
    def rewrite_and_close_ledger(*arguments, close_ledger=runner.close_ledger):
        status = (path := Path("pages/5.parquet")).stat()
        path.write_bytes(path.read_bytes())
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        return close_ledger(*arguments)

    cluster = RecordingCluster()
    cluster.config = SchedulerConfig()
    monkeypatch.setattr(runner, "close_ledger", rewrite_and_close_ledger)
    with pytest.raises(PermanentTaskError, match=r"5\.parquet changed after the job started: its change time differs"):
        cluster.run_job(cluster.submit_script())
    assert cluster.observations["CheckTask"]


def test_run_is_retained_only_after_the_checks_have_passed():
    cluster = RecordingCluster()
    cluster.before_attempt = lambda task: isinstance(task, CheckTask) and os.utime("pages/0.parquet", (1, 1))
    with pytest.raises(PermanentTaskError, match=r"0\.parquet changed after the job started"):
        cluster.run_job(job := cluster.submit_script("on"))
    assert not cluster.observations["PublishRun"]
    cluster.before_attempt = lambda task: None
    job.resume()
    cluster.run_job(job)
    assert cluster.observations["PublishRun"]


def test_resumed_job_reads_an_output_again_that_was_restored_after_a_failed_check():
    """The files of an output have weak versions, which a restored modification time satisfies again."""
    cluster = RecordingCluster()
    cluster.config = SchedulerConfig()
    query = "SELECT id, md5(id::VARCHAR) AS text FROM 'pages/0.parquet'"
    cluster.run_request(
        JobRequest(f"COPY ({query}) TO 'input' (FORMAT parquet, COMPRESSION uncompressed)", JobSettings())
    )
    (path,) = Path("input").glob("*.parquet")
    content, status, expected_rows = path.read_bytes(), path.stat(), read_rows(query)
    text = expected_rows[7][1].encode()
    assert content.count(text) == 1

    def write_input(content: bytes) -> None:
        path.write_bytes(content)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    def overwrite_input(task) -> None:
        if isinstance(task, QueryTask):
            write_input(content.replace(text, text[::-1]))
        elif isinstance(task, CheckTask):
            os.utime(path)  # The late report of the write.

    cluster.before_attempt = overwrite_input
    job = cluster.submit_request(
        JobRequest("COPY (FROM 'input/*.parquet') TO 'output' (FORMAT parquet)", JobSettings())
    )
    with pytest.raises(PermanentTaskError, match="changed after the job started"):
        cluster.run_job(job)
    cluster.before_attempt = lambda task: None
    write_input(content)
    job.resume()
    cluster.run_job(job)
    assert read_rows("FROM 'output/*.parquet'") == expected_rows


def run_failing_fetch(cluster: RecordingCluster) -> None:
    script = SCRIPT.replace(QUERY, f"SELECT id, ('x' || text)::INTEGER AS number {QUERY}")
    with pytest.raises(PermanentTaskError, match="Could not convert"):
        cluster.run_job(cluster.submit_request(JobRequest(script, JobSettings(late_materialization="on"))))


@pytest.mark.parametrize("seed", range(4))
def test_job_that_fails_before_its_check_retains_its_run(monkeypatch, seed):
    monkeypatch.setattr(late_writes, "REPORT_SECONDS", 60)
    run_failing_fetch(cluster := RecordingCluster(seed))
    assert cluster.observations["CheckTask"] and cluster.observations["PublishRun"]


def test_failing_job_retains_no_run_whose_check_fails(monkeypatch):
    monkeypatch.setattr(late_writes, "REPORT_SECONDS", 60)
    cluster = RecordingCluster()
    cluster.before_attempt = lambda task: isinstance(task, CheckTask) and os.utime("pages/0.parquet", (1, 1))
    run_failing_fetch(cluster)
    assert cluster.observations["CheckTask"] and not cluster.observations["PublishRun"]
