"""Drivers take over on a file system that has no free block."""

import errno
from contextlib import suppress
from unittest.mock import patch

import pytest

from partita.model.errors import StorageUnavailableError
from partita.model.job import EpochRecord
from partita.storage.cluster import claim_epoch, read_latest_epoch, write_activity
from partita.storage.layout import TEMPORARY_SUFFIX
from partita.storage.mount import initialize_storage
from partita.storage.reserve import write_reserved_decisions
from tests.support.cluster import Cluster, wait_until
from tests.support.command import run_command


def fill_file_system(directory):
    with pytest.raises(OSError, match="No space"), (directory / "filler").open("ab") as file:
        file.write(bytes(2 << 20))


def test_seventh_driver_takes_over_and_answers_a_client(small_mount, tmp_path):
    with Cluster(small_mount) as cluster:
        cluster.directory = tmp_path  # For the logs.
        driver = cluster.start_driver()
        wait_until((small_mount / "storage/reserve/block-3").exists, "the driver has reserved its blocks")
        for epoch in range(2, 8):
            driver.kill()
            fill_file_system(small_mount)
            driver = cluster.start_driver()
            wait_until(lambda epoch=epoch: read_latest_epoch(cluster.storage).epoch == epoch, f"epoch {epoch} exists")
        assert (small_mount / "storage/epochs/7").stat().st_size == 0
        wait_until(
            lambda: "driver: epoch 7" in run_command("status", "--storage", cluster.storage.directory).stdout,
            "the driver answers",
        )


def test_any_number_of_drivers_take_over_and_leave_no_temporary_file(small_mount):
    write_reserved_decisions(storage := initialize_storage(small_mount / "storage"))
    for epoch in range(1, 9):
        fill_file_system(small_mount)
        record = EpochRecord(epoch, "driver", "127.0.0.1", 34000)
        assert claim_epoch(storage, record) == record
        assert claim_epoch(storage, EpochRecord(epoch, "standby", "::1", 34001)) == record
        assert read_latest_epoch(storage) == record
        with suppress(StorageUnavailableError):
            write_activity(storage, epoch)
    assert not list(small_mount.rglob(f"*{TEMPORARY_SUFFIX}"))


def test_epoch_is_claimed_on_a_full_file_system_that_copies_on_write(tmp_path):
    write_reserved_decisions(storage := initialize_storage(tmp_path / "storage"))
    record = EpochRecord(1, "driver", "127.0.0.1", 34000)
    with patch("os.write", side_effect=OSError(errno.ENOSPC, "No space left on device")):
        assert claim_epoch(storage, record) == record
