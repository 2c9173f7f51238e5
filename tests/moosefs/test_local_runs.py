"""Local runs on two machines must not share the storage directory of one output."""

import signal
from unittest import mock

import pytest

from partita.client.local_storage import LocalStorage
from partita.model.errors import PlanningError
from tools.moosefs import get_skip_reason, run_local_moosefs


def open_local_storage(mount_path, host_name):
    with (
        mock.patch("partita.client.local_storage._find_directory", return_value=f"{mount_path}/storage"),
        mock.patch("socket.gethostname", return_value=host_name),
    ):
        return LocalStorage(f"{mount_path}/output")


def test_lock_excludes_another_machine_but_not_a_restarted_one(tmp_path):
    if reason := get_skip_reason():
        pytest.skip(reason)
    with run_local_moosefs(tmp_path, mount_count=2, has_client_caches=True) as (service, mount_paths):
        first_storage = open_local_storage(mount_paths[0], "first")
        with pytest.raises(PlanningError, match=r"another local run is writing .* on first"):
            open_local_storage(mount_paths[1], "second")
        service.send_signal("mount0", signal.SIGKILL)
        assert not open_local_storage(mount_paths[1], "first").close()
        assert not (mount_paths[1] / "storage").exists()
        first_storage.release_lock()
