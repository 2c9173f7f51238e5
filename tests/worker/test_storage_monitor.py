"""A worker tells an overdue write, which saturated storage causes, from a failure of its mount."""

import asyncio
import threading

import pytest

from partita.control import storage_health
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
