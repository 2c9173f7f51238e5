"""Shows standbys through storage that the active driver is alive, whether or not its event loop is busy."""

import contextlib
import threading
import time

from partita.model.errors import StorageUnavailableError
from partita.storage.cluster import write_activity
from partita.storage.interface import Storage

_ACTIVITY_SECONDS = 2.0
_MAX_BUSY_SECONDS = 60.0
"""An event loop that is blocked for longer counts as hung, so that a standby takes over."""


class ActivityPublisher:
    def __init__(self, storage: Storage, epoch: int) -> None:
        self.has_worker_message = False
        self.loop_ran_at = time.monotonic()
        self._storage = storage
        self._epoch = epoch
        self._stopped = threading.Event()

    def run(self) -> None:
        """Blocks until close is called. A driver that no worker reaches stays silent, because it may be cut off."""
        while not self._stopped.wait(_ACTIVITY_SECONDS):
            is_busy = _ACTIVITY_SECONDS / 2 < time.monotonic() - self.loop_ran_at < _MAX_BUSY_SECONDS
            if self.has_worker_message or is_busy:
                self.has_worker_message = False
                with contextlib.suppress(StorageUnavailableError):
                    write_activity(self._storage, self._epoch)

    def close(self) -> None:
        self._stopped.set()
