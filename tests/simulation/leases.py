"""A driver with several schedulers, and workers that move between them. LeaseBalancer and Lease are real."""

from __future__ import annotations

import contextlib
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from unittest import mock

from partita.control.messages import MoveOrder
from partita.model.errors import StorageUnavailableError
from partita.model.requirements import Environment
from partita.scheduler import commands, events
from partita.scheduler.leases import LeaseBalancer
from partita.scheduler.scheduler import Scheduler
from partita.storage.cluster import read_latest_epoch
from partita.worker.lease import Lease
from tests.simulation.checker import Checker
from tests.simulation.nodes import Connection, Driver, Worker, WorkerCommand
from tests.simulation.workloads import ROW_BYTES
from tests.simulation.world import World

_SCHEDULER_COUNT = 3
_BALANCE_SECONDS = 0.25
_FAULT_PROBABILITY = 0.01
_RANDOM_MOVE_PROBABILITY = 0.1
"""These two are for each round of the balancer."""
_MAX_PAUSE_SECONDS = 3.0


@contextlib.contextmanager
def use_leases() -> Iterator[None]:
    with (
        mock.patch.multiple("tests.simulation.cluster", Driver=LeasingDriver, Worker=LeasedWorker),
        mock.patch("tests.simulation.faults.Worker", LeasedWorker),
    ):
        yield


class FurtherScheduler(Driver):
    def __init__(self, world: World, checker: Checker, driver: LeasingDriver) -> None:
        self._driver = driver
        super().__init__(world, checker)

    def _run(self) -> None:
        """It goes on while its driver is paused, until it sees a later epoch."""
        self.epoch, kernel = self._driver.epoch, self._world.kernel
        self.scheduler = Scheduler(f"{self.epoch}{self.process.name}", self._world.config, self.epoch)
        self._fire_timer()
        while self._driver.process.is_alive and not self._is_replaced():
            kernel.sleep(1.0)
        self.process.is_alive = False

    def _is_replaced(self) -> bool:
        self.ignores_successor_until = self._driver.ignores_successor_until
        with contextlib.suppress(StorageUnavailableError):
            latest = read_latest_epoch(self.storage)
            return bool(latest) and latest.epoch > self.epoch and self._world.kernel.now >= self.ignores_successor_until
        return False


class LeasingDriver(Driver):
    def __init__(self, world: World, checker: Checker) -> None:
        super().__init__(world, checker)
        self._schedulers: dict[int, Driver] = {0: self}
        self._balancer = LeaseBalancer()
        self._index_offset = world.random.choice([0, 0, 0, 1])
        """With 1, this driver has not found where its predecessor placed the jobs."""
        world.kernel.call_later(_BALANCE_SECONDS, self.process, self._balance_leases)

    def get_scheduler(self, index: int) -> Driver | None:
        if self.scheduler and not (index in self._schedulers and self._schedulers[index].process.is_alive):
            self._world.counters["scheduler restart"] += index in self._schedulers
            self._schedulers[index] = FurtherScheduler(self._world, self._checker, self)
        return node if (node := self._schedulers.get(index)) and node.scheduler else None

    def handle_event(self, event: events.Event) -> None:
        job_ids = [] if self._world.has_functions else list(self._world.jobs)
        is_placed = isinstance(event, events.JobChanged) and event.job_id in job_ids
        index = (job_ids.index(event.job_id) + 1 + self._index_offset) % _SCHEDULER_COUNT if is_placed else 0
        if not index:
            super().handle_event(event)
        elif node := self.get_scheduler(index):
            self._world.kernel.call_later(0.001, node.process, partial(node.handle_event, event))

    def _balance_leases(self) -> None:
        world, kernel = self._world, self._world.kernel
        kernel.call_later(_BALANCE_SECONDS, self.process, self._balance_leases)
        nodes = {index: node for index in list(self._schedulers) if (node := self.get_scheduler(index))}
        loads = {index: node.scheduler.get_load() for index, node in nodes.items()}
        moves = self._balancer.plan_moves(loads, kernel.now) if loads else {}
        if len(nodes) > 1 and kernel.now < world.backlog_ends_at:
            source, target = world.random.sample(list(nodes), 2)
            if world.random.random() < _RANDOM_MOVE_PROBABILITY and loads[source].workers:
                moves[source][world.random.choice(loads[source].workers).worker_id] = target
            if world.random.random() < _FAULT_PROBABILITY and source:
                self._pause_or_kill(nodes[source])
        slot_count = self._balancer.count_slots(worker for load in loads.values() for worker in load.workers)
        event = events.ClusterChanged(slot_count, {k: v for load in loads.values() for k, v in load.job_sizes.items()})
        for index, node in nodes.items():
            kernel.call_later(0.001, node.process, partial(self._synchronize, node, event, moves[index]))

    def _pause_or_kill(self, node: Driver) -> None:
        seconds = self._world.random.choice([0, self._world.random.uniform(0, 2 * _MAX_PAUSE_SECONDS)])
        node.process.paused_until = self._world.kernel.now + seconds
        if not 0 < seconds < _MAX_PAUSE_SECONDS:
            kill_process = partial(setattr, node.process, "is_alive", False)
            self._world.kernel.call_later(min(seconds, _MAX_PAUSE_SECONDS), None, kill_process)

    def _synchronize(self, node: Driver, event: events.ClusterChanged, moves: dict[str, int]) -> None:
        node.handle_event(event)
        for worker_id, index in moves.items():
            if node.scheduler is None or node.scheduler.has_released_worker(worker_id):
                continue
            node.handle_event(events.WorkerDraining(worker_id))
            if connection := node.connections.get(worker_id):
                connection.send_command(MoveOrder(index))


class LeasedWorker(Worker):
    """The base class keeps the connection to the scheduler that holds the lease."""

    def __init__(self, world: World, checker: Checker, find_driver: Callable[[], LeasingDriver | None]) -> None:
        self._lease = Lease()
        self._find_scheduler = lambda index: (driver := find_driver()) and driver.get_scheduler(index)
        self._earlier_connections: dict[int, Connection] = {}
        self._earlier_reports: defaultdict[int, list[events.Event]] = defaultdict(list)
        super().__init__(world, checker, lambda: self._find_scheduler(self._lease.scheduler_index))

    def handle_command(self, command: WorkerCommand | MoveOrder, connection: Connection) -> None:
        if isinstance(command, MoveOrder):
            if connection is self.connection:
                self._move_lease(command.scheduler_index)
        elif isinstance(command, commands.StartAttempt) and connection is not self.connection:
            connection.start_order_count += 1
            connection.send_event(events.AssignmentsReturned(self.worker_id, (command.assignment.attempt.attempt_id,)))
        else:
            super().handle_command(command, connection)

    def kill(self) -> None:
        super().kill()
        for connection in self._earlier_connections.values():
            connection.close()

    def _move_lease(self, index: int) -> None:
        self._world.counters["move with attempts" if self.attempts else "idle move"] += 1
        self._return_assignments(self._queue.list_attempt_ids())
        self._earlier_connections[self._lease.scheduler_index], self.connection = self.connection, None
        self._lease.move_to(index, [attempt for attempt, _ in self.attempts.values()])
        self._unsent_reports += self._earlier_reports.pop(index, ())
        if (connection := self._earlier_connections.pop(index, None)) and connection.is_open:
            self._world.counters["move to an earlier scheduler"] += 1
            self.connection, attempts = connection, tuple(attempt for attempt, _ in self.attempts.values())
            if not self.is_draining:
                connection.send_event(events.LeaseReturned(self.worker_id, attempts, self._queue.get_state()))
        elif (node := self._find_driver()) and self._world.kernel.now >= self.partitioned_until:
            self._join_driver(node)

    def _join_driver(self, driver: Driver) -> None:
        super()._join_driver(driver)
        if self.connection and not self._unit_count:
            self.connection.send_event(events.EnvironmentChanged(self.worker_id, Environment()))

    def _send_heartbeat(self) -> None:
        for index in set(range(_SCHEDULER_COUNT)) - {self._lease.scheduler_index}:
            is_needed = self._lease.needs_scheduler(index) or self._earlier_reports[index]
            node, connection = is_needed and self._find_scheduler(index), self._earlier_connections.pop(index, None)
            if connection and not (connection.is_open and connection.driver is node):
                connection = connection.close()
            now = self._world.kernel.now
            if node and not connection and now >= max(self.partitioned_until, node.process.paused_until):
                connection = self._rejoin_scheduler(index, node)
            if connection:
                self._earlier_connections[index] = connection
                connection.send_event(
                    events.HeartbeatReceived(self.worker_id, dict.fromkeys(self.attempts, 0.1), sent_at=now)
                )
        super()._send_heartbeat()

    def _rejoin_scheduler(self, index: int, node: Driver) -> Connection:
        self._world.counters["rejoined earlier scheduler"] += 1
        connection = node.connections[self.worker_id] = Connection(self._world, node, self)
        attempts = self._lease.select_attempts(index, [attempt for attempt, _ in self.attempts.values()])
        sizes = self._slot_count, 64 * ROW_BYTES
        node.handle_event(events.WorkerJoined(self.worker_id, "host", *sizes, attempts, is_draining=True))
        for event in (events.EnvironmentChanged(self.worker_id, Environment()), *self._earlier_reports.pop(index, ())):
            connection.send_event(event)
        return connection

    def _send_outcome(self, event: events.Event) -> None:
        is_report = not isinstance(event, events.AssignmentsReturned)
        if is_report and (index := self._lease.end_attempt(event.attempt_id)) != self._lease.scheduler_index:
            if (connection := self._earlier_connections.get(index)) and connection.is_open:
                connection.send_event(event)
            else:
                self._earlier_reports[index].append(event)
            event = events.AssignmentsReturned(self.worker_id, (event.attempt_id,))
        super()._send_outcome(event)
