"""A deterministic event loop in simulated time. Blocking code runs unchanged, in greenlets."""

import heapq
import itertools
import random
from collections.abc import Callable

import greenlet
import xxhash

START_TIME = 1_700_000_000.0


class Violation(Exception):
    """A guarantee or an invariant does not hold."""


class Process:
    """A group of threads and callbacks that are paused or killed together."""

    def __init__(self, name: str, parent: "Process | None" = None) -> None:
        self.name = name
        self.parent = parent or self
        """Pausing or killing the parent has the same effect on this process."""
        self.is_alive = True
        self.paused_until = 0.0


class Kernel:
    def __init__(self, seed: int, is_verbose: bool = False) -> None:
        self.random = random.Random(seed)
        self.now = START_TIME
        self.last_delay_end = 0.0
        self.current_process: Process | None = None
        self._is_verbose = is_verbose
        self._queue: list[tuple[float, int, Process | None, Callable[[], object]]] = []
        self._sequence = itertools.count()
        self._trace = xxhash.xxh3_64()
        self._threads: dict[greenlet.greenlet, None] = {}
        self._main = greenlet.getcurrent()

    def trace(self, text: str) -> None:
        line = f"{self.now - START_TIME:10.4f} {text}"
        self._trace.update(line.encode())
        if self._is_verbose:
            print(line)

    def get_trace_digest(self) -> str:
        return self._trace.hexdigest()

    def call_later(self, delay: float, process: Process | None, callback: Callable[[], object]) -> None:
        """The callback waits while its process is paused, and is dropped if the process dies."""
        heapq.heappush(self._queue, (self.now + delay, next(self._sequence), process, callback))

    def start_thread(self, process: Process, function: Callable[[], object]) -> None:
        def run_thread() -> None:
            function()
            del self._threads[thread]

        thread = greenlet.greenlet(run_thread, self._main)
        self._threads[thread] = None
        self.call_later(0.0, process, thread.switch)

    def sleep(self, delay: float) -> None:
        self.call_later(delay, self.current_process, greenlet.getcurrent().switch)
        self._main.switch()

    def run_until(self, deadline: float) -> None:
        queue = self._queue
        while queue and queue[0][0] <= deadline:
            self.now, _, process, callback = heapq.heappop(queue)
            if process is not None:
                if not (process.is_alive and process.parent.is_alive):
                    continue
                if process.parent.paused_until > self.now:
                    heapq.heappush(queue, (process.parent.paused_until, next(self._sequence), process, callback))
                    continue
            self.current_process = process
            callback()
        self.now = deadline

    def run_delayed_operations(self) -> None:
        """Run until each delay that record_delay has seen is over."""
        self.run_until(max(self.now, self.last_delay_end + 0.5))

    def record_delay(self, delay: float) -> float:
        self.last_delay_end = max(self.last_delay_end, self.now + delay)
        return delay

    def close(self) -> None:
        """Unwind the threads that are still blocked: the garbage collector cannot free a suspended greenlet."""
        self._is_verbose = False
        for thread in list(self._threads):
            while thread:
                thread.throw()
        self._threads.clear()
        self._queue.clear()
