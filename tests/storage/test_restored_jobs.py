"""Overwrites that are unfinished in a restored copy of the storage directory."""

import shutil
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from partita.model.errors import PlanningError
from partita.model.job import Cancellation, EpochRecord, Failure, Resumption
from partita.storage.cluster import claim_epoch, find_latest_epoch_number, identify_storage
from partita.storage.committer import find_earlier_commit, publish_output, record_earlier_commit
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from partita.storage.restored_jobs import find_superseding_job_id
from partita.storage.submission import submit_job
from tests.support.cluster import wait_until
from tests.support.jobs import build_planned_job, build_spec, commit_intent, commit_job, read_values


def submit_overwrite(storage, job_id, output_path, **fields):
    spec = replace(build_spec(job_id, output_path, overwrite=True), request_digest=job_id, **fields)
    submit_job(storage, spec, build_planned_job(output_path))
    return JobStore(storage, job_id)


def claim_next_epoch(storage):
    record = EpochRecord(find_latest_epoch_number(storage) + 1, "driver", "", 0)
    claim_epoch(storage, identify_storage(storage, record))


def back_up_storage(storage):
    claim_next_epoch(storage)
    shutil.copytree(storage.directory, f"{storage.directory}-backup")


def restore_storage(storage):
    started_at, probe_path = time.time(), Path(f"{storage.directory}-probe")
    wait_until(lambda: probe_path.touch() or probe_path.stat().st_ctime > started_at, "the clock ticks")
    shutil.rmtree(storage.directory)
    shutil.copytree(f"{storage.directory}-backup", storage.directory)
    claim_next_epoch(storage)


def test_restored_job_replaces_a_later_output_only_after_a_resume(storage, output_path):
    store = submit_overwrite(storage, "old", output_path)
    back_up_storage(storage)
    store.commit_latest_decision(Cancellation())
    commit_job(submit_overwrite(storage, "new", output_path), [2])
    restore_storage(storage)
    with pytest.raises(PlanningError, match="the later job new has written it"):
        commit_job(store, [1])
    assert read_values(output_path) == [2]
    store.commit_latest_decision(Failure("refused"))
    store.commit_latest_decision(Resumption(decided_at=time.time()))
    assert (commit_job(store, [1]).state, read_values(output_path)) == ("committed", [1])


def test_restored_intent_does_not_replace_a_later_output(storage, output_path):
    store = submit_overwrite(storage, "old", output_path)
    history = commit_intent(store, [1])
    back_up_storage(storage)
    commit_job(submit_overwrite(storage, "new", output_path), [2])
    restore_storage(storage)
    assert (publish_output(store, store.read_spec(), history).state, read_values(output_path)) == ("failed", [2])


@pytest.mark.parametrize(("is_restored", "commit_order"), [(True, [0, 1]), (False, [0, 1]), (False, [1, 0])])
def test_queued_overwrites_commit(storage, output_path, is_restored, commit_order):
    commit_job(submit_overwrite(storage, "first", output_path), [9])
    stores = [submit_overwrite(storage, f"job{index}", output_path) for index in range(2)]
    back_up_storage(storage)
    if is_restored:
        restore_storage(storage)
    for index in commit_order:
        assert (commit_job(stores[index], [index]).state, read_values(output_path)) == ("committed", [index])


def test_job_of_an_earlier_release_is_superseded_only_after_a_restore(storage, output_path):
    store = submit_overwrite(storage, "old", output_path, result_version=1)
    shutil.copytree(storage.directory, f"{storage.directory}-backup")  # Without a copy marker.
    commit_job(submit_overwrite(storage, "new", output_path), [2])
    claim_next_epoch(storage)
    assert find_superseding_job_id(store, store.read_spec(), store.read_history()) is None
    restore_storage(storage)
    assert find_superseding_job_id(store, store.read_spec(), store.read_history()) == "new"


def test_overwrite_keeps_a_later_output_after_a_snapshot_rollback(storage, output_path, monkeypatch):
    # No system call sets a change time, so a constant simulates the snapshot.
    monkeypatch.setattr("partita.storage.cluster._read_marker_change_time", lambda _: 1)
    store = submit_overwrite(storage, "old", output_path)
    back_up_storage(storage)
    store.commit_latest_decision(Cancellation())
    commit_job(submit_overwrite(storage, "new", output_path), [2])
    restore_storage(storage)
    with pytest.raises(PlanningError, match="the later job"):
        commit_job(store, [1])
    assert read_values(output_path) == [2]


@pytest.mark.parametrize("is_commit_recorded", [False, True])
def test_overwrite_keeps_the_output_of_a_job_resumed_after_the_backup(storage, output_path, is_commit_recorded):
    resumed_store = submit_overwrite(storage, "resumed", output_path)
    resumed_store.commit_latest_decision(Failure("stalled"))
    cancelled_store = submit_overwrite(storage, "cancelled", output_path)
    back_up_storage(storage)
    cancelled_store.commit_latest_decision(Cancellation())
    resumed_store.commit_latest_decision(Resumption(decided_at=time.time()))
    commit_job(resumed_store, [2])
    restore_storage(storage)
    if is_commit_recorded:  # As gc does.
        spec = resumed_store.read_spec()
        record_earlier_commit(resumed_store, spec, find_earlier_commit(resumed_store, spec))
    with pytest.raises(PlanningError, match="the later job"):
        commit_job(cancelled_store, [1])
    assert read_values(output_path) == [2]


def test_queued_overwrite_replaces_the_output_of_another_cluster(storage, output_path, tmp_path):
    other_storage = initialize_storage(tmp_path / "other-storage")
    for item in (storage, other_storage):
        claim_next_epoch(item)
    store = submit_overwrite(storage, "queued", output_path)
    commit_job(submit_overwrite(other_storage, "other", output_path), [2])
    assert (commit_job(store, [1]).state, read_values(output_path)) == ("committed", [1])


def test_overwrite_fails_if_its_output_becomes_a_symbolic_link_loop(storage, output_path):
    claim_next_epoch(storage)
    store = submit_overwrite(storage, "night", output_path)
    history = commit_intent(store, [1])
    output_path.parent.mkdir(parents=True, exist_ok=True)
    output_path.symlink_to(output_path.name)
    assert publish_output(store, store.read_spec(), history).job_state == "failed"
