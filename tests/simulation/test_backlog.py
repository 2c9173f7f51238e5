"""Every guarantee holds for a driver that is behind its messages or has several schedulers, and for recursions."""

from collections import Counter
from unittest import mock

import pytest

from tests.simulation import nodes
from tests.simulation.cluster import Cluster
from tests.simulation.nodes import Worker
from tests.simulation.schedule import create_world, run_schedule


@pytest.mark.parametrize(
    ("options", "required_events"),
    [
        ("backlog", ("event with backlog", "dropped heartbeat", "late heartbeat", "returned assignment")),
        ("leases", ("move with attempts", "move to an earlier scheduler", "rejoined earlier scheduler")),
        ("leases backlog groups prefixes", ("move with attempts", "scheduler restart", "merge group", "prefix")),
        ("recursion", ("iteration attempt", "recomputation", "adopted queue")),
        ("recursion backlog groups prefixes", ("iteration attempt", "merge group", "prefix", "late heartbeat")),
    ],
)
def test_guarantees_hold(options: str, required_events: tuple[str, ...]) -> None:
    results = [run_schedule(seed, **{f"has_{name}": True for name in options.split()}) for seed in range(60)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    counters = sum((result.counters for result in results), Counter())
    assert [event for event in required_events if not counters[event]] == []


@pytest.mark.parametrize("seed", range(12))
def test_queue_of_a_recursion_is_adopted(seed: int) -> None:
    """The driver dies when a worker queues an assignment. No attempt ends until its worker has joined the next one."""

    def handle_command(worker: Worker, *arguments) -> None:
        real_handle_command(worker, *arguments)
        if (
            worker._queue.list_attempt_ids()
            and world.counters["iteration attempt"]
            and not world.counters["kill_driver"]
        ):
            world.counters["kill_driver"] += 1
            cluster.find_driver().process.is_alive = False

    def find_outcome(worker: Worker, *arguments, **options):
        outcome = real_find_outcome(worker, *arguments, **options)
        while world.counters["kill_driver"] and not (worker.connection and worker.connection.driver.process.is_alive):
            world.kernel.sleep(0.1)
        return outcome

    real_handle_command, real_find_outcome = Worker.handle_command, Worker._find_outcome
    patch = mock.patch.multiple(Worker, handle_command=handle_command, _find_outcome=find_outcome)
    with create_world(seed) as world, patch, mock.patch.object(nodes, "_EARLY_RELEASE_PROBABILITY", 0):
        world.has_recursion, world.service.has_client_caches = True, bool(seed % 2)
        cluster = Cluster(world, worker_count=1 + seed % 3)
        while not world.counters["kill_driver"] and len(world.jobs) < 50:  # A job of few tasks queues none.
            cluster.add_job(f"output{len(world.jobs)}")
            cluster.wait_until_finished()
        world.kernel.run_delayed_operations()
        cluster.check_garbage_collection()
        assert world.counters["adopted queue"]
