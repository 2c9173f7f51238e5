"""Removes the files of finished jobs for a driver whose own mount cannot keep up."""

import random
import time
from concurrent.futures import Future
from contextlib import suppress

from partita.control.messages import RemovalOrder
from partita.control.threads import start_daemon_call
from partita.storage.cleanup import remove_discarded_files
from partita.storage.interface import Storage


class TrashRemover:
    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._removal: Future[None] | None = None

    def start_removal(self, order: RemovalOrder) -> None:
        """Ignores the order while the previous one runs. The driver removes whatever remains."""
        if self._removal is None or self._removal.done():
            self._removal = start_daemon_call(self._remove_files, order)

    def _remove_files(self, order: RemovalOrder) -> None:
        # Random times keep the requests of all workers from arriving together.
        now, generator = time.monotonic(), random.Random()
        file_count = sum(map(len, order.names_by_token.values()))
        due_times = iter(sorted(now + generator.uniform(0, order.duration_seconds) for _ in range(file_count)))

        def wait_until_due() -> None:
            time.sleep(max(next(due_times) - time.monotonic(), 0))

        for token, names in order.names_by_token.items():
            with suppress(OSError):
                remove_discarded_files(self._storage, token, names, wait_until_due)
