"""A local run serves only a storage directory of its own user."""

import fcntl
import os

import pytest

from partita.client.local_storage import LocalStorage
from tests.support.command import run_command


def create_storage_directory(workspace):
    local_storage = LocalStorage(str(workspace.output))
    local_storage.release_lock()
    (directory,) = workspace.list_local_storage()
    return directory


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to give a directory to another user")
def test_directory_of_another_user_is_refused(workspace):
    directory = create_storage_directory(workspace)
    os.chown(directory, 54321, -1)
    result = run_command(*workspace.get_arguments("--slots", 1), exit_code=3)
    assert f"{directory} belongs to another user" in result.stderr
    assert not workspace.output.exists()


def test_symbolic_link_to_another_directory_is_refused(workspace):
    directory = create_storage_directory(workspace)
    directory.symlink_to(directory.rename(workspace.directory / "other"))
    assert "cannot create output" in run_command(*workspace.get_arguments("--slots", 1), exit_code=3).stderr
    assert not workspace.output.exists()


def test_own_directory_on_a_mount_that_maps_user_ids_is_accepted(workspace, monkeypatch):
    directory = create_storage_directory(workspace)
    monkeypatch.setattr(os, "geteuid", lambda: 54321)
    local_storage = LocalStorage(str(workspace.output))
    local_storage.release_lock()
    assert local_storage.storage.directory == str(directory)


def test_lock_file_of_another_host_refuses_a_run_only_while_it_is_locked(workspace):
    with open(create_storage_directory(workspace) / "lock-other-host", "wb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        assert f"remove {file.name}" in run_command(*workspace.get_arguments("--slots", 1), exit_code=3).stderr
    run_command(*workspace.get_arguments("--slots", 1))
    assert workspace.output.exists()
