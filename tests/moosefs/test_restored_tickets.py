"""MooseFS keeps change times in a snapshot, and stores whole seconds."""

import shutil
from pathlib import Path

import pytest

from partita.storage.commit_tickets import has_retry_permit, is_ticket_valid
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from partita.storage.posix import PosixStorage
from tests.storage.test_restored_jobs import cancel_job
from tests.support.jobs import commit_job, create_job, read_values
from tools.moosefs import INSTALL_DIRECTORY, get_skip_reason, run_local_moosefs

SNAPSHOT_COMMAND = [str(INSTALL_DIRECTORY / "usr/bin/mfsmakesnapshot")]


@pytest.fixture(scope="module")
def moosefs(tmp_path_factory):
    if reason := get_skip_reason():
        pytest.skip(reason)
    with run_local_moosefs(tmp_path_factory.mktemp("moosefs"), mount_count=2) as service_and_mounts:
        yield service_and_mounts


def read_validity(root):
    store = JobStore(PosixStorage(root / "storage"), "job")
    return is_ticket_valid(store, store.read_history()), has_retry_permit(store, store.read_history())


@pytest.mark.parametrize("backup_command", [SNAPSHOT_COMMAND, ["cp", "-a"]], ids=["snapshot", "copy"])
def test_cancelled_job_does_not_commit_after_a_restore(moosefs, backup_command):
    service, mount_paths = moosefs
    root = mount_paths[0] / Path(backup_command[0]).name
    store = create_job(initialize_storage(root / "storage"), "job", root / "output")
    service.run_tool(*backup_command, str(root), str(backup_path := root.with_suffix(".backup")))
    cancel_job(store)
    shutil.rmtree(root)
    backup_path.rename(root)
    assert read_validity(root) == (False, False)
    store = JobStore(PosixStorage(root / "storage"), "job")
    assert (commit_job(store, [1]).state, read_values(root / "output")) == ("failed", None)


def test_ticket_stays_valid_after_a_snapshot_on_another_mount_and_after_a_remount(moosefs):
    service, mount_paths = moosefs
    root = mount_paths[0] / "healthy"
    create_job(initialize_storage(root / "storage"), "job", root / "output")
    service.run_tool(*SNAPSHOT_COMMAND, str(root), f"{root}.backup")
    assert read_validity(mount_paths[1] / "healthy") == (True, True)
    service.start_mount(0)
    assert read_validity(root) == (True, True)
