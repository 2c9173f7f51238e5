"""Decides when a driver becomes the active one, and notices when it has been replaced.

Timeouts only choose the moment of a takeover. A wrong guess makes two drivers work for a while, which the commit
protocol tolerates.
"""

import asyncio
import contextlib
import logging
import time

import msgspec

from partita.control.channel import CHANNEL_ERRORS, connect_as_client
from partita.control.client import request_storage_proof
from partita.control.messages import DriverStatus, DriverStatusRequest
from partita.control.process import retry_storage_call, run_in_thread, run_until_first_exits
from partita.model.errors import CorruptRecordError, StorageUnavailableError
from partita.model.job import NO_PORT, EpochRecord
from partita.storage.cluster import (
    claim_epoch,
    find_latest_epoch_number,
    load_secret,
    read_activity,
    read_latest_epoch,
    read_unreachable_report,
    write_health_probe,
)
from partita.storage.interface import Storage
from partita.storage.mount import probe_mount

TAKEOVER_SECONDS = 5.0
_REACQUIRE_SECONDS = 60.0
"""How long a replaced driver waits for its first answer from the successor, or for a sign of its activity. Two
drivers without workers that reach storage but not each other would otherwise replace each other every few seconds."""
_CONFIRMATION_SECONDS = 10.0
"""How long a driver that answers must be the only one that cannot write, or be unreachable for all workers."""
_UNREACHABLE_BACKOFF_FACTOR = 4
"""Multiplies that time after each of this driver's takeovers since workers last reached a driver. A driver must come to
last long enough to load the jobs and apply their stall timeouts."""
_POLL_SECONDS = 0.5
_EPOCH_POLL_SECONDS = 1.0

_logger = logging.getLogger(__name__)


class Election:
    def __init__(self, storage: Storage, driver_id: str, host: str, port: int) -> None:
        self._storage = storage
        self.secret = b""
        """Read again for each epoch, because the file system may have been mounted after this process started."""
        self._candidate = EpochRecord(0, driver_id, host, port)
        self._was_replaced = False
        self._takeover_at = 0.0
        self._active_write_problem: str | None = None
        self._unreachable_takeover_count = 0
        self._unreachable_since: float | None = None
        self._storage_read_at = time.monotonic()
        self._storage_available_at = time.monotonic()
        """The end of this driver's latest storage outage."""

    def get_seconds_without_storage(self) -> float:
        return time.monotonic() - self._storage_read_at

    async def wait_until_active(self) -> EpochRecord:
        while True:
            latest = await self._read_latest_epoch()
            previous_secret, self.secret = self.secret, await retry_storage_call(load_secret, self._storage)
            self._was_replaced &= self.secret == previous_secret  # Another secret means another cluster's directory.
            if latest.driver_id == self._candidate.driver_id:
                return latest  # A claim that raised an error had taken effect.
            if latest.port != NO_PORT and (self._was_replaced or not self._holds_address_of(latest)):
                await self._wait_as_standby(latest)
            # If a later epoch exists, this claim loses to it.
            epoch = latest.epoch + 1
            claim = msgspec.structs.replace(self._candidate, epoch=epoch, started_at=time.time())
            try:
                if await run_in_thread(claim_epoch, self._storage, claim) == claim:
                    return claim
            except (StorageUnavailableError, CorruptRecordError) as error:
                _logger.warning("cannot claim the epoch", extra={"epoch": epoch, "reason": str(error)})
                await asyncio.sleep(_EPOCH_POLL_SECONDS)

    async def wait_until_replaced(self, record: EpochRecord) -> None:
        await self._wait_for_other_epoch(record)
        self._was_replaced = True

    def _holds_address_of(self, record: EpochRecord) -> bool:
        return (record.host, record.port) == (self._candidate.host, self._candidate.port)

    async def _wait_as_standby(self, active: EpochRecord) -> None:
        """Returns when the active driver has failed or has been replaced."""
        _logger.info("standing by", extra={"epoch": active.epoch, "active_driver_id": active.driver_id})
        self._takeover_at = time.monotonic() + (_REACQUIRE_SECONDS if self._was_replaced else TAKEOVER_SECONDS)
        self._active_write_problem = self._unreachable_since = None
        await run_until_first_exits(
            self._wait_for_other_epoch(active),
            self._watch_driver(active),
            self._watch_activity(active),
            self._watch_writes(),
            self._watch_unreachable_reports(),
            self._wait_for_takeover_time(),
        )

    async def _wait_for_takeover_time(self) -> None:
        while True:
            slept_at = time.monotonic()
            await asyncio.sleep(min(max(self._takeover_at - slept_at, _POLL_SECONDS / 10), _POLL_SECONDS))
            now = time.monotonic()
            if now - slept_at > TAKEOVER_SECONDS / 2:  # This process was paused, so the silence proves nothing.
                self._takeover_at = max(self._takeover_at, now + TAKEOVER_SECONDS)
            has_storage = self.get_seconds_without_storage() < TAKEOVER_SECONDS / 2
            if now > self._takeover_at and has_storage:
                return

    async def _watch_driver(self, active: EpochRecord) -> None:
        """Postpones the takeover while the driver answers. Returns if it is certainly gone or has lost its storage."""
        while True:
            try:
                await run_in_thread(request_storage_proof, self._storage, active, self.secret)
                async with connect_as_client(active.host, active.port, self.secret) as channel:
                    while True:
                        status = await channel.send_request(DriverStatusRequest(), DriverStatus)
                        self._takeover_at = time.monotonic() + TAKEOVER_SECONDS
                        self._was_replaced = False
                        self._active_write_problem = status.write_problem
                        if self._has_better_storage_than(status):
                            return
                        await asyncio.sleep(_POLL_SECONDS)
            except CHANNEL_ERRORS as error:
                if isinstance(error, ConnectionRefusedError):
                    if not self._was_replaced:
                        return
                    self._takeover_at = min(self._takeover_at, time.monotonic() + TAKEOVER_SECONDS)
                await asyncio.sleep(_POLL_SECONDS / 5)

    async def _watch_activity(self, active: EpochRecord) -> None:
        """Postpones the takeover while workers reach the driver: then it is this standby that is cut off."""
        previous_value = await retry_storage_call(read_activity, self._storage, active.epoch)
        if await retry_storage_call(read_activity, self._storage, active.epoch - 1):
            self._unreachable_takeover_count = 0  # Workers reached the predecessor, which may have been this driver.
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            value = await retry_storage_call(read_activity, self._storage, active.epoch)
            if value not in (previous_value, None):
                self._takeover_at = time.monotonic() + TAKEOVER_SECONDS
                self._unreachable_since, self._unreachable_takeover_count = None, 0
                previous_value = value

    async def _watch_writes(self) -> None:
        """Returns if the active driver cannot write while this one can."""
        writable_since = None
        while True:
            await asyncio.sleep(_EPOCH_POLL_SECONDS)
            if not (self._active_write_problem and await self._can_write_promptly()):
                writable_since = None
            elif writable_since is None:
                writable_since = time.monotonic()
            elif time.monotonic() - writable_since >= _CONFIRMATION_SECONDS:
                _logger.warning("the active driver cannot write", extra={"reason": self._active_write_problem})
                return

    async def _can_write_promptly(self) -> bool:
        started_at = time.monotonic()
        try:
            await run_in_thread(write_health_probe, self._storage)
        except StorageUnavailableError:
            return False
        return time.monotonic() - started_at < TAKEOVER_SECONDS

    async def _watch_unreachable_reports(self) -> None:
        """Returns if workers keep reporting that they cannot reach the driver, and its activity shows no other."""
        previous_value = await retry_storage_call(read_unreachable_report, self._storage)
        while True:
            await asyncio.sleep(_EPOCH_POLL_SECONDS)
            value = await retry_storage_call(read_unreachable_report, self._storage)
            if value == previous_value:
                continue
            previous_value, now = value, time.monotonic()
            timeout_seconds = _CONFIRMATION_SECONDS * _UNREACHABLE_BACKOFF_FACTOR**self._unreachable_takeover_count
            if self._unreachable_since is None or self._storage_available_at > self._unreachable_since:
                self._unreachable_since = now
            elif now - self._unreachable_since >= timeout_seconds:
                _logger.warning("no worker reaches the active driver")
                self._unreachable_takeover_count += 1
                return

    def _has_better_storage_than(self, status: DriverStatus) -> bool:
        """False during an outage that affects both drivers, and while the active one recovers from it."""
        seconds_with_storage = self._storage_read_at - self._storage_available_at
        is_current = self.get_seconds_without_storage() < TAKEOVER_SECONDS / 2
        return is_current and min(seconds_with_storage, status.seconds_without_storage) > TAKEOVER_SECONDS

    async def _wait_for_other_epoch(self, record: EpochRecord) -> None:
        while True:
            await asyncio.sleep(_EPOCH_POLL_SECONDS)
            if await self._read_latest_epoch() != record:
                return

    async def _read_latest_epoch(self) -> EpochRecord:
        record = await retry_storage_call(_read_epoch_or_placeholder, self._storage)
        if self.get_seconds_without_storage() > TAKEOVER_SECONDS / 2:
            self._storage_available_at = time.monotonic()
        self._storage_read_at = time.monotonic()
        return record


def _read_epoch_or_placeholder(storage: Storage) -> EpochRecord:
    """Returns a record without an address if storage works, but the latest record is missing or unreadable."""
    if record := _try_read_epoch(storage):
        return record
    probe_mount(storage)  # Raises during an outage, and if the file system is not mounted.
    epoch = find_latest_epoch_number(storage)
    return _try_read_epoch(storage) or EpochRecord(epoch, "", "", NO_PORT)


def _try_read_epoch(storage: Storage) -> EpochRecord | None:
    with contextlib.suppress(StorageUnavailableError, CorruptRecordError):
        return read_latest_epoch(storage)
    return None
