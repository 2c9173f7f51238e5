"""A client takes a lost mount for an invalid argument."""

import subprocess

import pytest

from partita.client.discovery import open_storage
from partita.client.job import JobClient
from partita.model.errors import JobNotFoundError, StorageUnavailableError
from partita.storage.mount import initialize_storage
from tests.support.jobs import create_job


@pytest.mark.xfail(strict=True, raises=JobNotFoundError, reason="only open_storage checks the mount")
def test_mount_that_is_lost_before_the_job_is_read_is_an_outage(small_mount, tmp_path):
    storage = open_storage(initialize_storage(small_mount / "storage").directory)
    create_job(storage, "job", tmp_path / "output")
    subprocess.run(["umount", small_mount], check=True)
    try:
        with pytest.raises(StorageUnavailableError):
            JobClient.open(storage, "job")
    finally:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", small_mount], check=True)
