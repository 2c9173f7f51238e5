"""The queues of a driver that is slower than its workers: they take turns, with one message each."""

from collections import deque
from collections.abc import Callable, Hashable

from tests.simulation.kernel import Process
from tests.simulation.world import World


class Backlog:
    def __init__(self, world: World, process: Process) -> None:
        self.queues: dict[Hashable, deque[Callable[[], None]]] = {}
        """By sender, in the order of their next turns. A call stays queued while it runs."""
        self._world = world
        self._process = process
        self._max_call_seconds = world.random.choice([0.01, 0.1, 0.5])

    def add_call(self, sender: Hashable, call: Callable[[], None]) -> None:
        if not self.queues:
            self._schedule_turn()
        self.queues.setdefault(sender, deque()).append(call)

    def _schedule_turn(self) -> None:
        """A rare long turn stands for the messages of hundreds of other workers."""
        kernel, random = self._world.kernel, self._world.random
        seconds = random.uniform(2, 12) if random.random() < 0.005 else random.random() ** 4 * self._max_call_seconds
        kernel.call_later(seconds if kernel.now < self._world.backlog_ends_at else 0.001, self._process, self._run_turn)

    def _run_turn(self) -> None:
        sender, calls = next(iter(self.queues.items()))
        calls[0]()
        calls.popleft()
        del self.queues[sender]
        if calls:
            self.queues[sender] = calls
        if self.queues:
            self._schedule_turn()
