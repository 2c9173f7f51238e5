"""A job can end, and so free its space, on a real file system that has no free block."""

import errno
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from partita.model.errors import StorageUnavailableError
from partita.model.job import Cancellation, EpochRecord, Failure, JobHistory, Resumption
from partita.storage.cleanup import clean_up_job
from partita.storage.cluster import claim_epoch, load_secret
from partita.storage.committer import publish_output
from partita.storage.garbage_collection import collect_garbage
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from partita.storage.reserve import write_reserved_decisions
from tests.storage.test_staged_damage import get_staged_path, publish_intent
from tests.support.command import run_command
from tests.support.jobs import commit_intent, create_job, read_values


@pytest.fixture
def store(small_mount: Path) -> JobStore:
    storage = initialize_storage(small_mount / "storage")
    write_reserved_decisions(storage)
    return create_job(storage, "job", small_mount / "output")


def fill_storage(store: JobStore) -> None:
    with pytest.raises(OSError) as raised:
        store.storage.write_file(f"{store.job_directory}/large", bytes(2 << 20))
    assert raised.value.errno == errno.ENOSPC


def assert_has_space(store: JobStore) -> None:
    store.storage.write_file("scratch/file", bytes(1 << 19))


def test_cancel(store):
    fill_storage(store)
    clean_up_job(store, store.commit_latest_decision(Cancellation("user", 1.0)))
    assert_has_space(store)


def test_publish(store, small_mount):
    history = commit_intent(store, [1])
    fill_storage(store)
    clean_up_job(store, publish_output(store, store.read_spec(), history))
    assert read_values(small_mount / "output") == [1]
    assert_has_space(store)


@pytest.mark.parametrize("overwrite", [False, True])
def test_removed_staged_directory_fails_the_job(store, small_mount, overwrite):
    store = create_job(store.storage, "new", small_mount / "output", overwrite)
    commit_intent(store, [1])
    shutil.rmtree(get_staged_path(store))
    fill_storage(store)
    assert publish_intent(store).state == "failed"


def test_failure_then_gc(store):
    fill_storage(store)
    assert "was full" in store.commit_decision(JobHistory(), Failure("stalled", time.time())).failure_message
    with pytest.raises(StorageUnavailableError, match="No space"):
        store.commit_latest_decision(Resumption())
    assert collect_garbage(store.storage, time.time()).resumable_job_ids == ["job"]
    assert collect_garbage(store.storage, time.time(), retention_seconds=0).expired_job_ids == ["job"]
    assert_has_space(store)


def test_job_fails_and_is_cancelled_without_a_free_inode(store, small_mount):
    """Like a MooseFS quota, tmpfs counts each link as an inode."""
    subprocess.run(["mount", "-o", "remount,nr_inodes=200", small_mount], check=True)
    for decision in (Failure("stalled", 1.0), Cancellation("user", 2.0)):
        with pytest.raises(OSError, match="No space"):
            while True:
                store.storage.create_empty_file(f"{store.job_directory}/{store.storage.generate_token()}")
        history = store.commit_latest_decision(decision)
    assert [type(decision) for decision in history.decisions] == [Failure, Cancellation]
    clean_up_job(store, history)
    assert_has_space(store)


def test_query_reports_that_its_result_directory_cannot_be_created(store, small_mount):
    claim_epoch(store.storage, EpochRecord(1, "driver", "127.0.0.1", 0))
    load_secret(store.storage)
    subprocess.run(["mount", "-o", "remount,nr_inodes=200", small_mount], check=True)
    with pytest.raises(OSError, match="No space"):
        while True:
            store.storage.create_empty_file(store.storage.generate_token())
    assert "No space" in run_command("sql", "SELECT 1", "--storage", store.storage.directory, exit_code=5).stderr
