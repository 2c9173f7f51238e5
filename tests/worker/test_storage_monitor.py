"""A worker tells an overdue call, which saturated storage causes, from a failure of its mount."""

import asyncio
import threading

import pytest

from partita.control import storage_health
from partita.worker import storage_monitor
from partita.worker.storage_monitor import StorageMonitor


@pytest.mark.parametrize("has_read_failed", [False, True])
def test_overdue_write_is_no_mount_failure_while_reads_succeed(tmp_path, monkeypatch, has_read_failed):
    is_released = threading.Event()
    monkeypatch.setattr(storage_health, "_WRITE_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(storage_health, "write_health_probe", lambda _: is_released.wait())
    monitor = StorageMonitor(str(tmp_path), None)

    async def probe_storage() -> bool:
        if has_read_failed:
            await monitor.refresh_epoch()  # The directory holds no epoch record.
        write = asyncio.create_task(monitor.write_probe.run())
        await asyncio.sleep(0.01)
        has_only_slow_writes = monitor.has_only_slow_writes()
        is_released.set()
        await write
        return has_only_slow_writes

    assert asyncio.run(probe_storage()) != has_read_failed
    assert not monitor.has_only_slow_writes()


def test_overdue_read_is_a_mount_failure_only_once_it_fails(tmp_path, monkeypatch):
    is_released = threading.Event()
    monkeypatch.setattr(storage_monitor, "_READ_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(storage_monitor, "read_latest_epoch", lambda _: is_released.wait() and None)
    monitor = StorageMonitor(str(tmp_path), None)

    async def read_epoch() -> tuple[str | None, bool]:
        read = asyncio.create_task(monitor.refresh_epoch())
        await asyncio.sleep(0.01)
        health = monitor.get_unhealthy_reason(), monitor.has_only_slow_writes()
        is_released.set()
        await read
        return health

    assert asyncio.run(read_epoch()) == (f"a read of {tmp_path} has not returned for over 0 s", True)
    assert monitor.get_unhealthy_reason() and not monitor.has_only_slow_writes()
