import errno
import os
import shutil
import stat
import tempfile
import traceback
from pathlib import Path

import pytest

from partita.model.errors import PlanningError, StorageUnavailableError, UsageError
from partita.model.job import Cancellation
from partita.storage.cleanup import clean_up_job
from partita.storage.cluster import load_secret
from partita.storage.committer import check_output_path
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage, probe_mount
from partita.storage.posix import PosixStorage
from tests.support.intercepted_storage import fail_before, intercept_once
from tests.support.jobs import build_manifest, build_spec, commit_job, create_job, read_values


def test_probe_accepts_a_local_disk_and_leaves_nothing(storage):
    probe_mount(storage)
    assert storage.list_directory("scratch") == []


def test_probe_refuses_a_link_that_replaces(storage):
    storage.link = lambda source, target: shutil.copy(storage.resolve_path(source), storage.resolve_path(target))
    with pytest.raises(UsageError, match="link replaced an existing file"):
        probe_mount(storage)


@pytest.mark.parametrize(("code", "expected_error"), [(errno.EPERM, UsageError), (errno.EIO, StorageUnavailableError)])
def test_probe_distinguishes_a_missing_feature_from_an_outage(storage, code, expected_error):
    with pytest.raises(expected_error):
        probe_mount(intercept_once(storage, "link", "link", fail_before(code)))


def test_storage_directory_that_is_a_file(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(UsageError, match="cannot use"):
        initialize_storage(tmp_path / "file")


def test_output_path_checks(storage, store, output_path, tmp_path):
    check_output_path(storage, build_spec("new", output_path))
    commit_job(store, [1])
    check_output_path(storage, build_spec("new", output_path, overwrite=True))
    (tmp_path / "file").touch()
    for path, overwrite, expected_message in [
        (output_path, False, "already exists"),
        (output_path.parent, True, "only a Partita output"),
        (tmp_path / "file", True, "only a Partita output"),
        (tmp_path / "file" / "output", False, "Not a directory"),
        (tmp_path, True, "contains the storage directory"),
        (storage.resolve_path("trash/output"), False, "directory that Partita manages"),
        (output_path / "day=1" / "nested", False, "inside the Partita output"),
        (tmp_path / "day=1" / "hour=2", False, "is a partition of"),
        ("/dev/partita-output", False, "not on the file system"),
    ]:
        with pytest.raises(PlanningError, match=expected_message):
            check_output_path(storage, build_spec("new", path, overwrite=overwrite))


@pytest.mark.parametrize(("directory_mode", "expected_mode"), [(0o755, 0o600), (0o2775, 0o660)])
def test_secret_is_stable_and_never_world_readable(tmp_path, directory_mode, expected_mode):
    tmp_path.chmod(directory_mode)
    assert load_secret(PosixStorage(tmp_path)) == load_secret(PosixStorage(tmp_path))
    assert stat.S_IMODE((tmp_path / "secret").stat().st_mode) == expected_mode


GROUP_ID = 61000


def run_as_user(user_id: int, action) -> None:
    process_id = os.fork()
    if process_id == 0:
        try:
            os.setgroups([GROUP_ID])
            os.setgid(user_id)
            os.setuid(user_id)
            os.umask(0o077)
            action()
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)
    assert os.waitpid(process_id, 0)[1] == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="acting as several Unix users needs root")
@pytest.mark.filterwarnings("ignore:.*multi-threaded.*:DeprecationWarning")
@pytest.mark.parametrize("directory_mode", [0o770, 0o2770])
def test_users_of_one_group_share_a_storage_directory(store, directory_mode):
    commit_job(store, [0])  # Loads every module while the interpreter's files are still readable.
    with tempfile.TemporaryDirectory() as name:
        shared = Path(name)
        directory, output_path = shared / "storage", shared / "output"
        directory.mkdir()
        for path in (shared, directory):
            os.chown(path, 0, GROUP_ID)
            path.chmod(directory_mode)

        def open_job(job_id: str) -> JobStore:
            return JobStore(PosixStorage(directory), job_id)

        run_as_user(61001, lambda: load_secret(initialize_storage(directory)))
        run_as_user(61002, lambda: [create_job(PosixStorage(directory), job_id, output_path) for job_id in "ab"])
        run_as_user(61003, lambda: load_secret(PosixStorage(directory)))
        run_as_user(61003, lambda: open_job("a").commit_task(build_manifest("s0", "x")))
        assert open_job("a").read_task_record("s0", 0)
        run_as_user(61001, lambda: clean_up_job(open_job("a"), commit_job(open_job("a"), [1])))
        run_as_user(61004, lambda: clean_up_job(open_job("b"), open_job("b").commit_latest_decision(Cancellation())))
        run_as_user(61002, lambda: next(output_path.glob("*.parquet")).read_bytes())
        assert read_values(output_path) == [1]
        assert not list(directory.glob("work-*"))
