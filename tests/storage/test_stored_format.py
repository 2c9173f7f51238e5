"""Opens the jobs and the output that write_fixture.py stored. A failure here means that the stored format changed."""

import shutil
from pathlib import Path

import duckdb
import msgspec
import pytest

from partita.driver.effects import run_storage_command
from partita.execution.context import TaskContext
from partita.execution.runner import execute_task
from partita.model.job import FORMAT_VERSION, Resumption, TaskManifest
from partita.model.plan import ALL_KEYS
from partita.model.status import JobStatus
from partita.model.task import MergeTask
from partita.scheduler import commands, events
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.scheduler import Scheduler
from partita.storage.cluster import read_latest_epoch
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from partita.storage.output_manifest import read_output_manifest
from partita.storage.posix import PosixStorage
from partita.storage.reports import read_status
from partita.storage.submission import list_job_ids
from partita.storage.verification import verify_output

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures" / f"version{FORMAT_VERSION}"
EXPECTED_ROWS = [(key, 15 + key) for key in range(5)]


@pytest.fixture
def storage(tmp_path: Path) -> PosixStorage:
    return initialize_storage(shutil.copytree(FIXTURE_DIRECTORY / "storage", tmp_path / "storage"))


@pytest.fixture
def stores_by_state(storage: PosixStorage) -> dict[str, JobStore]:
    stores = [JobStore(storage, job_id) for job_id in list_job_ids(storage)]
    return {store.read_history().state: store for store in stores}


def assert_output_is_exact(path: Path) -> None:
    assert verify_output(path).problems == ()
    assert duckdb.read_parquet(f"{path}/*.parquet").order("key").fetchall() == EXPECTED_ROWS


def test_output(storage, stores_by_state):
    assert_output_is_exact(FIXTURE_DIRECTORY / "output")
    manifest = read_output_manifest(storage, str(FIXTURE_DIRECTORY / "output"))
    assert manifest.script == stores_by_state["committed"].read_spec().script
    assert [column.name for column in manifest.bucketing.columns] == ["key"]
    assert (manifest.row_ledger[-1].output_row_count, len(manifest.inputs[0].files)) == (5, 1)


@pytest.mark.parametrize("state", ["committed", "failed"])
def test_finished_job(storage, stores_by_state, state):
    store = stores_by_state[state]
    assert read_status(store, store.read_history(), JobStatus).state == state
    assert store.read_plan().sink.path == store.read_spec().output_path
    assert read_latest_epoch(storage).epoch == 1


def test_exchange_file(storage, stores_by_state, tmp_path):
    store = stores_by_state["failed"]
    records = store.load_saved_work().task_records
    assert all(isinstance(record, TaskManifest) for record in records)
    file = next(record.result.exchange_file for record in records if record.task_id.startswith("stage0"))
    context = TaskContext(Path(storage.resolve_path(store.job_directory)), "test", 1 << 30, tmp_path)
    assert execute_task(MergeTask(0, ALL_KEYS, (file,)), store.read_plan(), context).output_row_count == 5


def test_failed_job_resumes_without_running_a_task(storage, stores_by_state, tmp_path):
    store = stores_by_state["failed"]
    store.commit_latest_decision(Resumption())
    scheduler = Scheduler("test", SchedulerConfig())
    pending_commands = scheduler.handle(events.JobChanged(store.job_id), 0.0)
    while pending_commands:
        command = pending_commands.pop(0)
        if isinstance(command, commands.StorageCommand):
            event = run_storage_command(storage, command)
            if isinstance(event, events.JobLoaded):
                spec = msgspec.structs.replace(event.spec, output_path=str(tmp_path / "output"))
                event = msgspec.structs.replace(event, spec=spec)
            pending_commands += scheduler.handle(event, 0.0)
    assert store.read_history().state == "committed"
    assert_output_is_exact(tmp_path / "output")
