"""Jobs that are unfinished in a restored copy of the storage directory, whose outputs were not restored."""

import errno
import os
import shutil
import time

import pytest

from partita.client.errors import OutcomeUnknownError
from partita.client.job import JobClient
from partita.model.errors import PlanningError, StorageUnavailableError
from partita.model.job import Failure
from partita.storage.commit_tickets import revoke_tickets
from partita.storage.committer import fail_job, publish_output
from partita.storage.garbage_collection import collect_garbage
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from partita.storage.posix import PosixStorage
from tests.support.delta import TableJob, assert_table_equals
from tests.support.intercepted_storage import fail_before, intercept_once
from tests.support.jobs import commit_intent, commit_job, create_job, read_values, resume_job, submit_overwrite


def back_up_storage(storage):
    shutil.copytree(storage.directory, f"{storage.directory}-backup", symlinks=True)


def restore_storage(storage):
    shutil.rmtree(storage.directory)
    shutil.copytree(f"{storage.directory}-backup", storage.directory, symlinks=True)


def cancel_job(store):
    assert JobClient.open(store.storage, store.job_id).cancel() == "cancelled"


def fail_running_job(store):
    assert fail_job(store, store.read_history(), Failure("stalled")).state == "failed"


@pytest.mark.parametrize("stop_job", [cancel_job, fail_running_job])
@pytest.mark.parametrize("relative_path", ["output", "absent/parent/output"])
def test_job_that_stopped_after_the_backup_writes_its_output_only_after_a_resume(
    storage, tmp_path, stop_job, relative_path
):
    store = create_job(storage, "job", output_path := tmp_path / relative_path)
    back_up_storage(storage)
    stop_job(store)
    assert sorted(os.listdir(tmp_path)) == ["storage", "storage-backup"]
    restore_storage(storage)
    assert "has ended since the backup" in commit_job(store, [1]).failure_message
    assert read_values(output_path) is None
    resume_job(store)
    assert (commit_job(store, [1]).state, read_values(output_path)) == ("committed", [1])
    assert not list(tmp_path.rglob(".partita-*"))


@pytest.mark.parametrize("stop_job", [cancel_job, fail_running_job])
@pytest.mark.parametrize("is_resumed", [False, True])
def test_job_that_stopped_on_full_storage_after_the_backup_writes_no_output(
    storage, store, output_path, stop_job, is_resumed
):
    class FullStorage(PosixStorage):
        def create_directory(self, *arguments):
            raise OSError(errno.ENOSPC, "injected")

    if is_resumed:
        fail_running_job(store)
        resume_job(store)
    back_up_storage(storage)
    stop_job(JobStore(FullStorage(storage.directory), "job"))
    restore_storage(storage)
    assert (commit_job(store, [1]).state, read_values(output_path)) == ("failed", None)


def test_restored_job_does_not_write_its_removed_output_again(storage, store, output_path):
    back_up_storage(storage)
    commit_job(store, [1])
    shutil.rmtree(output_path)
    restore_storage(storage)
    assert (commit_job(store, [1]).state, read_values(output_path)) == ("failed", None)


def test_cancellation_is_not_confirmed_while_the_ticket_exists(storage, store):
    client = intercept_once(storage, "remove_directory", "ticket", fail_before(errno.EIO))
    with pytest.raises(OutcomeUnknownError):
        JobClient.open(client, "job").cancel()
    cancel_job(store)
    assert not os.path.exists(os.path.dirname(store.read_spec().ticket_path))


@pytest.mark.parametrize("command", ["wait", "gc"])
def test_client_removes_the_ticket_of_a_driver_that_died_after_the_failure(storage, store, tmp_path, command):
    store.commit_latest_decision(Failure("stalled"))
    assert len(list(tmp_path.glob(".partita-*"))) == 1
    if command == "wait":
        assert JobClient.open(storage, "job").wait().state == "failed"
    else:
        collect_garbage(storage, time.time())
    assert not list(tmp_path.glob(".partita-*"))


def test_late_cleanup_and_a_repeated_resume_keep_only_the_ticket_of_the_next_run(store, output_path, tmp_path):
    history = store.commit_latest_decision(Failure("stalled"))
    resume_job(store)
    resume_job(store)
    revoke_tickets(store, history)
    assert len(list(tmp_path.glob(".partita-*"))) == 1
    assert (commit_job(store, [1]).state, read_values(output_path)) == ("committed", [1])


@pytest.mark.parametrize("call", [("create_directory", "ticket"), ("write_file", "decision-1"), ("rename", "jobs/")])
def test_command_that_finds_no_space_leaves_no_ticket(storage, store, output_path, tmp_path, call):
    fail_running_job(store)
    client = intercept_once(storage, *call, fail_before(errno.EDQUOT))
    with pytest.raises(StorageUnavailableError):
        create_job(client, "other", output_path) if "rename" in call else resume_job(JobStore(client, "job"))
    assert not list(tmp_path.glob(".partita-*"))


def test_job_commits_after_the_parent_of_its_output_was_removed(storage, tmp_path):
    (output_path := tmp_path / "lake" / "nightly" / "output").parent.mkdir(parents=True)
    store = create_job(storage, "job", output_path)
    shutil.rmtree(tmp_path / "lake")
    assert (commit_job(store, [1]).state, read_values(output_path)) == ("committed", [1])


def test_append_that_was_cancelled_after_the_backup_adds_no_version(tmp_path):
    TableJob("SELECT 0 AS id", path := tmp_path / "table").commit()
    job = TableJob("SELECT 1 AS id", path, append=True)
    back_up_storage(job.store.storage)
    cancel_job(job.store)
    restore_storage(job.store.storage)
    assert job.publish().state == "failed"
    assert_table_equals(path, "SELECT 0 AS id")


def test_intent_that_failed_after_the_backup_is_not_published(storage, store, output_path):
    history = commit_intent(store, [1])
    back_up_storage(storage)
    (output_path / "other").mkdir(parents=True)
    assert publish_output(store, store.read_spec(), history).state == "failed"
    shutil.rmtree(output_path)
    restore_storage(storage)
    assert (publish_output(store, store.read_spec(), history).state, read_values(output_path)) == ("failed", None)


@pytest.mark.parametrize("is_staged", [False, True])
@pytest.mark.parametrize("other_storage_name", ["storage", "other-storage"])
def test_restored_job_does_not_replace_a_later_output(storage, output_path, tmp_path, is_staged, other_storage_name):
    commit_job(submit_overwrite(storage, "first", output_path), [0])
    store = submit_overwrite(storage, "old", output_path)
    history = commit_intent(store, [1]) if is_staged else None
    back_up_storage(storage)
    commit_job(submit_overwrite(initialize_storage(tmp_path / other_storage_name), "new", output_path), [2])
    restore_storage(storage)
    if is_staged:
        assert publish_output(store, store.read_spec(), history).state == "failed"
    else:
        with pytest.raises(PlanningError, match="job new has written it"):
            commit_job(store, [1])
    assert read_values(output_path) == [2]


def test_job_that_committed_after_the_backup_does_not_commit_again_after_a_resume(storage, output_path):
    store = submit_overwrite(storage, "job", output_path)
    store.commit_latest_decision(Failure("stalled"))
    back_up_storage(storage)
    resume_job(store)
    commit_job(store, [1])
    commit_job(submit_overwrite(storage, "new", output_path), [2])
    restore_storage(storage)
    history = resume_job(store)
    with pytest.raises(PlanningError) as raised:
        commit_job(store, [1])
    assert (fail_job(store, history, Failure(str(raised.value))).state, read_values(output_path)) == ("committed", [2])


def test_job_that_was_unfinished_at_the_backup_commits_after_the_restore(storage, output_path):
    commit_job(submit_overwrite(storage, "first", output_path), [0])
    store = submit_overwrite(storage, "job", output_path)
    back_up_storage(storage)
    restore_storage(storage)
    assert (commit_job(store, [1]).state, read_values(output_path)) == ("committed", [1])
    assert os.listdir(output_path.parent) == [output_path.name]


def test_overwrite_fails_if_its_output_becomes_a_symbolic_link_loop(storage, output_path):
    store = submit_overwrite(storage, "night", output_path)
    history = commit_intent(store, [1])
    output_path.parent.mkdir(parents=True, exist_ok=True)
    output_path.symlink_to(output_path.name)
    assert publish_output(store, store.read_spec(), history).job_state == "failed"
