"""Keeps an iteration of the driver's event loop short when hundreds of workers have sent data at once."""

import itertools
import selectors
import time

_MAX_WORKER_SOCKET_COUNT = 16
"""Each read releases the GIL, and waits for it again if other threads are busy."""
_POLL_SECONDS = 0.05
"""While workers wait for their turn. A poll costs time in proportion to the ready descriptors."""


class WorkerThrottlingSelector(selectors.EpollSelector):
    """Reports every other ready descriptor, but only the few workers that have waited longest."""

    def __init__(self) -> None:
        super().__init__()
        self.worker_turns: dict[int, int] = {}
        """By descriptor: the number of its latest turn. The server updates the keys for each new connection."""
        self._turn_numbers = itertools.count(1)
        self._readable_descriptors: set[int] = set()
        self._waiting_workers: list[tuple[selectors.SelectorKey, int]] = []
        self._polled_at = 0.0

    def take_readable_descriptors(self) -> set[int]:
        """Returns those that have had data since the previous call, whether or not they were reported."""
        descriptors, self._readable_descriptors = self._readable_descriptors, set()
        return descriptors

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        ready, turns = [], self.worker_turns
        if not self._waiting_workers or time.monotonic() - self._polled_at > _POLL_SECONDS:
            ready = super().select(timeout)
            self._polled_at, self._waiting_workers = time.monotonic(), []
            self._readable_descriptors.update(key.fd for key, events in ready if events & selectors.EVENT_READ)
            if len(ready) <= _MAX_WORKER_SOCKET_COUNT:
                return ready
            self._waiting_workers = sorted(
                (item for item in ready if item[0].fd in turns), key=lambda x: turns[x[0].fd]
            )
            ready = [item for item in ready if item[0].fd not in turns]
        # asyncio tolerates a descriptor that is no longer ready, but not a key that has been replaced.
        workers, keys = self._waiting_workers[:_MAX_WORKER_SOCKET_COUNT], self.get_map()
        del self._waiting_workers[:_MAX_WORKER_SOCKET_COUNT]
        workers = [item for item in workers if keys.get(item[0].fd) is item[0]]
        turns.update((key.fd, next(self._turn_numbers)) for key, _ in workers if key.fd in turns)
        return ready + workers
