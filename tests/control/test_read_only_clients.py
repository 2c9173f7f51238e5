"""A client that cannot create a nonce has the driver create one."""

import errno
import shutil
from unittest import mock

import pytest

from partita.control.client import DriverClient
from partita.control.errors import DriverUnavailableError
from partita.storage.posix import PosixStorage
from tests.support.cluster import Cluster


def test_read_only_client_uses_the_driver_of_the_original_but_not_of_a_copy(tmp_path, monkeypatch):
    monkeypatch.setattr("partita.control.client.NONCE_TIMEOUT_SECONDS", 60)
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.wait_for_workers(0)
        for name in ("jobs", "scratch"):
            (tmp_path / "copy" / name).mkdir(parents=True)
        shutil.copy(tmp_path / "storage/secret", tmp_path / "copy")
        shutil.copytree(tmp_path / "storage/epochs", tmp_path / "copy/epochs", ignore=shutil.ignore_patterns("*.tmp"))
        with mock.patch("partita.control.client.create_nonce", side_effect=OSError(errno.EROFS, "read-only")):
            with DriverClient(cluster.storage) as client:
                assert client.get_cluster_status().driver.epoch == 1
            copy_client = DriverClient(PosixStorage(tmp_path / "copy"))
            with copy_client, pytest.raises(DriverUnavailableError, match="another storage directory"):
                copy_client.get_cluster_status()
        assert not list((tmp_path / "storage/scratch").glob("nonce-*"))
