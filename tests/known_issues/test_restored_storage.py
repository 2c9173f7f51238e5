"""A restored storage directory lacks the decisions that followed its backup."""

import time
from contextlib import suppress

import pytest

from partita.model.errors import PlanningError
from partita.model.job import Cancellation, Failure, Resumption
from partita.storage.mount import initialize_storage
from tests.storage.test_restored_jobs import back_up_storage, restore_storage, submit_overwrite
from tests.support.jobs import commit_job, read_values


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the storage directory records a cancellation")
def test_job_that_was_cancelled_after_the_backup_writes_no_output(tmp_path):
    storage = initialize_storage(tmp_path / "storage")
    store = submit_overwrite(storage, "job", tmp_path / "output")
    back_up_storage(storage)
    store.commit_latest_decision(Cancellation())
    restore_storage(storage)
    commit_job(store, [1])
    assert read_values(tmp_path / "output") is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the copy marker's change time reveals a restore")
def test_overwrite_keeps_a_later_output_after_a_snapshot_rollback(tmp_path, monkeypatch):
    # No system call sets a change time, so a constant simulates the snapshot.
    monkeypatch.setattr("partita.storage.cluster._read_marker_change_time", lambda _: 1)
    storage = initialize_storage(tmp_path / "storage")
    store = submit_overwrite(storage, "old", tmp_path / "output")
    back_up_storage(storage)
    store.commit_latest_decision(Cancellation())
    commit_job(submit_overwrite(storage, "new", tmp_path / "output"), [2])
    restore_storage(storage)
    with suppress(PlanningError):
        commit_job(store, [1])
    assert read_values(tmp_path / "output") == [2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the restored records lack the resumption")
def test_overwrite_keeps_the_output_of_a_job_that_was_resumed_after_the_backup(tmp_path):
    storage = initialize_storage(tmp_path / "storage")
    resumed_store = submit_overwrite(storage, "resumed", tmp_path / "output")
    resumed_store.commit_latest_decision(Failure("stalled"))
    cancelled_store = submit_overwrite(storage, "cancelled", tmp_path / "output")
    back_up_storage(storage)
    cancelled_store.commit_latest_decision(Cancellation())
    resumed_store.commit_latest_decision(Resumption(decided_at=time.time()))
    commit_job(resumed_store, [2])
    restore_storage(storage)
    with suppress(PlanningError):
        commit_job(cancelled_store, [1])
    assert read_values(tmp_path / "output") == [2]
