"""A job whose end was confirmed commits after no restore, and an end that a restore could undo is not confirmed."""

import errno
import os
import shutil
import subprocess
import time
from pathlib import Path
from unittest import mock

import pytest

from partita.client import job as job_client
from partita.client.errors import OutcomeUnknownError
from partita.client.job import JobClient
from partita.client.request import JobRequest
from partita.client.submission import parse_request, submit_request
from partita.model.errors import StorageUnavailableError, UsageError
from partita.model.job import Cancellation
from partita.model.settings import JobSettings
from partita.storage.commit_tickets import confirm_revocation, revoke_tickets
from partita.storage.committer import publish_output
from partita.storage.garbage_collection import collect_garbage
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from partita.storage.posix import PosixStorage
from tests.storage.test_restored_jobs import back_up_storage, cancel_job, fail_running_job, restore_storage
from tests.support.command import run_command
from tests.support.intercepted_storage import intercept_once
from tests.support.jobs import commit_intent, commit_job, create_job, read_values, resume_job, submit_overwrite
from tests.support.users import (
    MEMBER_ID,
    OTHER_USER_ID,
    OWNER_ID,
    create_owned_directory,
    create_public_directory,
    requires_root,
    set_acl,
    switch_user,
)

CLOCK_TICK_SECONDS = 0.02
"""Exceeds the granularity of a local file system's change times."""


@pytest.fixture(autouse=True)
def disable_wait_for_driver(monkeypatch):
    monkeypatch.setattr(job_client, "_DRIVER_REVOCATION_SECONDS", 0)


def build_refusing_storage(storage, code):
    class RefusingStorage(PosixStorage):
        def remove_file(self, path):
            if ".partita-job-" in path:
                raise OSError(code, os.strerror(code))
            super().remove_file(path)

    return RefusingStorage(storage.directory)


@pytest.mark.parametrize("code", [errno.EACCES, errno.EPERM, errno.EROFS])
def test_ticket_that_cannot_be_removed_is_an_error(storage, store, code):
    client = JobClient.open(build_refusing_storage(storage, code), "job")
    for operation in (client.cancel, client.wait):
        with pytest.raises(OutcomeUnknownError, match=r"is cancelled, but its ticket .* cannot be removed"):
            operation()
    (problem,) = collect_garbage(client.storage, time.time()).problems
    assert "cannot be removed" in problem
    assert JobClient.open(storage, "job").wait().state == "cancelled"
    assert client.cancel() == client.wait().state == "cancelled"


def test_ticket_outside_the_mounts_of_the_client_is_not_taken_for_removed(storage, store):
    class ContainerStorage(PosixStorage):
        def get_info(self, path):
            return super().get_info(path)._replace(device=int(path == ".."))

    ticket_parent = Path(store.read_spec().ticket_path).parent
    ticket_parent.rename(ticket_parent.with_name("hidden"))
    with pytest.raises(OutcomeUnknownError, match="another file system"):
        JobClient.open(ContainerStorage(storage.directory), "job").cancel()


class MovedStorage(PosixStorage):
    """Its former mount point is a directory of another file system."""

    def get_info(self, path):
        return super().get_info(path)._replace(device=int(path.endswith(("..", "/old"))))


def move_storage(tmp_path, moves_ticket):
    """Returns the storage at its new mount point."""
    (old_path := tmp_path / "old").mkdir()
    create_job(initialize_storage(old_path / "storage"), "job", old_path / "output")
    old_path.rename(new_path := tmp_path / "new")
    old_path.mkdir()
    if not moves_ticket:
        shutil.rmtree(next(new_path.glob(".partita-job-*")))
    return MovedStorage(new_path / "storage")


def test_cancellation_removes_a_ticket_that_has_moved_with_the_storage_directory(tmp_path):
    client = JobClient.open(move_storage(tmp_path, moves_ticket=True), "job")
    assert client.cancel() == client.wait().state == "cancelled"
    assert not list(tmp_path.rglob(".partita-job-*"))


def test_outcome_is_reported_if_no_driver_can_reach_the_ticket(tmp_path):
    client = JobClient.open(move_storage(tmp_path, moves_ticket=False), "job")
    fail_running_job(client.store)
    assert client.wait().state == "failed"
    assert client.cancel() == "cancelled"


@requires_root
def test_submitter_removes_the_parent_of_its_ticket_from_a_sticky_directory():
    with create_public_directory() as directory:
        directory.chmod(0o1777)
        path = create_owned_directory(directory / "storage", 0o2770)
        with switch_user(OWNER_ID):
            initialize_storage(path)
        with switch_user(MEMBER_ID):
            create_job(PosixStorage(path), "job", directory / "output")
        with switch_user(OWNER_ID):
            history = commit_job(JobStore(PosixStorage(path), "job"), [1])
        assert history.state == "committed" and list(directory.glob(".partita-job-*"))
        with switch_user(MEMBER_ID):
            confirm_revocation(store := JobStore(PosixStorage(path), "job"), store.read_spec(), history)
        assert not list(directory.glob(".partita-job-*"))


@requires_root
@pytest.mark.parametrize(
    ("submitter_id", "canceller_id"), [(0, OWNER_ID), (MEMBER_ID, OWNER_ID), (OWNER_ID, MEMBER_ID)]
)
def test_each_writer_of_the_storage_directory_can_remove_a_ticket(submitter_id, canceller_id):
    with create_public_directory() as directory:
        directory.chmod(0o1777)
        path = create_owned_directory(directory / "storage", 0o755)
        for kind in ("access", "default") if submitter_id else ():
            set_acl(path, kind, 0, {OWNER_ID: 7, MEMBER_ID: 7})
        with switch_user(OWNER_ID, OWNER_ID):
            initialize_storage(path)
        with switch_user(submitter_id, submitter_id):
            ticket_path = Path(create_job(PosixStorage(path), "job", directory / "output").read_spec().ticket_path)
        with switch_user(OTHER_USER_ID, OTHER_USER_ID):
            assert not os.access(ticket_path, os.W_OK) and not os.access(ticket_path.parent, os.W_OK)
        with switch_user(canceller_id, canceller_id):
            store = JobStore(PosixStorage(path), "job")
            revoke_tickets(store, store.commit_latest_decision(Cancellation()))
        assert not ticket_path.exists()


@pytest.mark.parametrize("stop_job", [cancel_job, fail_running_job])
@pytest.mark.parametrize("relative_path", ["outputs/clean", "storage/outputs/clean"])
@pytest.mark.parametrize("copy_option", ["--archive", "-al", "-rP"])
def test_restored_ticket_is_not_valid(tmp_path, stop_job, relative_path, copy_option):
    (root := tmp_path / "root").mkdir()
    store = create_job(initialize_storage(root / "storage"), "job", root / relative_path)
    subprocess.run(["cp", copy_option, root, tmp_path / "backup"], check=True)
    stop_job(store)
    time.sleep(CLOCK_TICK_SECONDS)
    shutil.rmtree(root)
    subprocess.run(["cp", copy_option, tmp_path / "backup", root], check=True)
    assert (commit_job(store, [1]).state, read_values(root / relative_path)) == ("failed", None)


@pytest.mark.parametrize(
    "command",
    ["find .partita-job-* -empty -delete", "chmod -R g+w .partita-job-*", "cp -al .partita-job-* backup"],
)
def test_ticket_stays_valid_during_routine_maintenance(store, output_path, tmp_path, command):
    time.sleep(CLOCK_TICK_SECONDS)
    subprocess.run(command, shell=True, cwd=tmp_path, check=True)
    assert (commit_job(store, [1]).state, read_values(output_path)) == ("committed", [1])


def test_job_commits_on_a_file_system_without_symbolic_links(storage, output_path, tmp_path, monkeypatch):
    monkeypatch.setattr(os, "symlink", mock.Mock(side_effect=OSError(errno.ENOSYS, "injected")))
    assert commit_job(create_job(storage, "job", output_path), [1]).state == "committed"
    assert not list(tmp_path.glob(".partita-*"))


def interrupt_overwrite(storage, output_path):
    """Returns the store of a job whose driver has died between the two renames."""

    def kill_after(call):
        call()
        raise KeyboardInterrupt

    commit_job(submit_overwrite(storage, "first", output_path), [0])
    history = commit_intent(store := submit_overwrite(storage, "job", output_path), [1])
    with pytest.raises(KeyboardInterrupt):
        client = intercept_once(storage, "rename", "_replaced-", kill_after)
        publish_output(JobStore(client, "job"), store.read_spec(), history)
    return store


def finish_commit(store):
    return publish_output(store, store.read_spec(), store.read_history())


def test_restored_overwrite_does_not_recreate_the_output_that_it_replaced(storage, output_path):
    store = interrupt_overwrite(storage, output_path)
    back_up_storage(storage)
    assert finish_commit(store).state == "committed"
    shutil.rmtree(output_path)
    restore_storage(storage)
    assert (finish_commit(store).state, os.listdir(output_path.parent)) == ("failed", [])


def test_overwrite_that_loses_its_ticket_between_the_renames_moves_the_old_output_back(storage, output_path):
    store = interrupt_overwrite(storage, output_path)
    shutil.rmtree(store.read_spec().ticket_path)
    assert (finish_commit(store).state, read_values(output_path)) == ("failed", [0])


def submit_script(storage, output_path, job_id):
    request = JobRequest(f"COPY (FROM range(3)) TO '{output_path}' (FORMAT parquet)", JobSettings(), job_id=job_id)
    return submit_request(storage, request, parse_request(request))


@pytest.mark.parametrize("job_id", ["nightly", None])
@pytest.mark.parametrize("is_failed_at_backup", [False, True])
def test_repeated_command_does_not_resume_a_job_that_was_cancelled_after_the_backup(
    storage, output_path, job_id, is_failed_at_backup
):
    store = submit_script(storage, output_path, job_id).job.store
    fail_running_job(store)
    assert submit_script(storage, output_path, job_id).action == "resumed"
    if is_failed_at_backup:
        fail_running_job(store)
    back_up_storage(storage)
    cancel_job(store)
    # As rsync does, this restore keeps the unchanged files.
    max(Path(storage.resolve_path(store.record_directory)).glob("decision-*")).unlink()
    subprocess.run(["cp", "-an", f"{storage.directory}-backup/.", storage.directory])
    if not is_failed_at_backup:
        fail_running_job(store)
    if job_id:
        with pytest.raises(UsageError, match="may have been cancelled"):
            submit_script(storage, output_path, job_id)
    else:
        assert submit_script(storage, output_path, job_id).job.store.job_id != store.job_id
    assert store.read_history().state == "failed"


@pytest.mark.parametrize(
    ("job_id", "command"), [("nightly", "rm -r {0}"), ("nightly", "rm -r {0}/*"), (None, "rm -r {0}/*")]
)
def test_repeated_command_resumes_a_job_whose_job_directory_was_removed(storage, output_path, job_id, command):
    store = submit_script(storage, output_path, job_id).job.store
    for _ in range(2):
        fail_running_job(store)
        os.makedirs(storage.resolve_path(f"{store.job_directory}/files"), exist_ok=True)
        subprocess.run(command.format(store.job_directory), shell=True, cwd=storage.directory, check=True)
        assert submit_script(storage, output_path, job_id).action == "resumed"
    cancel_job(store)
    assert not list(Path(storage.directory).rglob("retry-*"))


def test_cancelled_job_does_not_hide_a_commit_of_its_id_from_another_storage_directory(storage, output_path, tmp_path):
    cancel_job(submit_script(storage, output_path, "nightly").job.store)
    assert submit_script(storage, output_path, "nightly").action == "cancelled"
    script = f"COPY (FROM range(3)) TO '{output_path}' (FORMAT parquet)"
    (tmp_path / "job.sql").write_text(script)
    run_command("run", tmp_path / "job.sql", "--job-id=nightly", "--slots=1")
    assert submit_script(storage, output_path, "nightly").state == "committed"


def test_gc_does_not_expire_a_restored_job_while_its_output_is_unreadable(storage, output_path):
    class BlindStorage(PosixStorage):
        def read_file(self, path, *arguments, **options):
            if path.endswith("_manifest.json"):
                raise OSError(errno.ETIMEDOUT, "injected")
            return super().read_file(path, *arguments, **options)

    fail_running_job(store := submit_overwrite(storage, "job", output_path))
    back_up_storage(storage)
    resume_job(store)
    commit_job(store, [1])
    restore_storage(storage)
    assert collect_garbage(BlindStorage(storage.directory), time.time(), 0).expired_job_ids == []
    collect_garbage(storage, time.time(), 0)
    assert store.read_history().state == "committed"


@pytest.mark.parametrize("method_name", ["_check_driver_version", "find_replaced_files"])
def test_resume_is_not_confirmed_if_the_mount_vanishes(storage, store, monkeypatch, method_name):
    def unmount_storage(*_):
        os.rename(storage.directory, f"{storage.directory}-unmounted")
        os.mkdir(storage.directory)
        monkeypatch.setattr(JobStore, "read_spec", lambda _: client.spec)  # Each of these reads precedes an unmount.
        return {}

    fail_running_job(store)
    client = JobClient.open(storage, "job")
    monkeypatch.setattr(client, method_name, unmount_storage)
    with pytest.raises((StorageUnavailableError, OutcomeUnknownError)):
        client.resume()
