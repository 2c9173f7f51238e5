"""Reads the epoch records and probes writes in threads, and judges the health of the worker's mount by those calls."""

from partita.control.storage_health import TimedCall, WriteProbe
from partita.model.errors import StorageUnavailableError
from partita.model.job import EpochRecord
from partita.storage.cluster import load_secret, read_latest_epoch
from partita.storage.directory_identity import DirectoryIdentity
from partita.storage.mount import check_group_membership, probe_mount
from partita.storage.posix import PosixStorage

_READ_TIMEOUT_SECONDS = 10.0


class StorageMonitor:
    """Never creates the storage directory: on a machine where it is not mounted, that would hide the fault."""

    def __init__(self, directory: str, identity: DirectoryIdentity | None) -> None:
        self.storage = PosixStorage(directory, identity)
        self.epoch: EpochRecord | None = None
        self.secret = b""
        self._read = TimedCall(self._read_epoch, f"a read of {directory}", _READ_TIMEOUT_SECONDS)
        self.write_probe = WriteProbe(self.storage, directory)

    def get_unhealthy_reason(self) -> str | None:
        return self._read.get_problem() or self.write_probe.get_problem()

    def has_only_slow_writes(self) -> bool:
        """Also true for an overdue read: a metadata server that syncs a queue of writes delays all calls alike."""
        unhealthy_calls = [call for call in (self._read, self.write_probe) if call.get_problem()]
        return bool(unhealthy_calls) and all(call.is_only_overdue for call in unhealthy_calls)

    async def refresh_epoch(self) -> None:
        """Takes as long as the mount hangs. After an error the last known epoch stays."""
        await self._read.run()

    def _read_epoch(self) -> None:
        epoch = read_latest_epoch(self.storage)
        if epoch is None:
            raise StorageUnavailableError(
                f"{self.storage.directory} holds no epoch record: it is not mounted, or no driver has started"
            )
        if self.epoch is None:
            check_group_membership(self.storage)
            probe_mount(self.storage)
        if epoch != self.epoch:
            self.secret = load_secret(self.storage)
            self.epoch = epoch
