"""One fault after each link, rename and removal of a commit in turn, while a second job competes for the output."""

from collections import Counter
from contextlib import nullcontext
from unittest import mock

import pytest

from partita.model.job import Cancellation, CommitIntent, Failure
from partita.storage import commit_tickets
from partita.storage.job_store import JobStore
from tests.simulation.cluster import Cluster
from tests.simulation.faults import FaultInjector
from tests.simulation.faulty_storage import FaultyStorage
from tests.simulation.kernel import Violation
from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.schedule import create_world

FAULT_NAMES = ("kill_driver", "pause_driver", "lose_power", "unmount", "fill_storage", "block_job", "exchange_output")
BLOCKED_SECONDS = 20


def run_overwrites(seed: int, fault_name: str, step_index: int) -> Counter[str]:
    """Inject the fault after the step with this index, counted from the intent of job2 to its outcome."""

    def inject_fault() -> None:
        nonlocal blocked_until
        if fault_name in ("block_job", "exchange_output"):
            blocked_until = kernel.now + kernel.record_delay(BLOCKED_SECONDS)
        if fault_name != "block_job":
            kernel.call_later(0, None, getattr(FaultInjector(cluster), fault_name))
        kernel.call_later(0.1, None, lambda: cluster.add_overwrite("output"))

    def observe_change(operation: str, paths: tuple[str, ...]) -> None:
        if (steps or paths[-1].endswith("job2/decision-0")) and not any("job2/decision-1" in step for step in steps):
            steps.append(paths[-1])
            if len(steps) == step_index + 1:
                inject_fault()

    def call_storage(storage: FaultyStorage, name: str, operation, *paths: str, **options):
        """Only the calls of job2 block, so that the other job runs meanwhile."""
        directory = options.get("target_directory") or storage
        if kernel.now < blocked_until and "job2" in storage.directory + directory.directory + "".join(paths):
            kernel.sleep(blocked_until - kernel.now)
        return real_call(storage, name, operation, *paths, **options)

    steps, blocked_until, real_call = [], 0.0, FaultyStorage._call
    with create_world(seed) as world, mock.patch.object(FaultyStorage, "_call", call_storage):
        kernel, world.service.has_client_caches = world.kernel, bool(seed % 2)
        cluster = Cluster(world, worker_count=2)
        for index in range(2):
            if index:  # So that a user can move it back.
                cluster.clients.remove_output("job0")
            cluster.add_job("output", "payload")
            cluster.wait_until_finished()
            kernel.run_until(kernel.now + 40)  # The caches expire.
        world.change_observers.append(observe_change)
        cluster.add_overwrite("output")
        for _ in range(2):
            cluster.wait_until_finished()
            kernel.run_delayed_operations()
            kernel.run_until(kernel.now + 0.1)  # inject_fault may not have added its job yet.
        cluster.check_garbage_collection()
        return world.counters + Counter(step=len(steps))


def run_at_every_step(fault_name: str) -> Counter[str]:
    step_count = run_overwrites(0, fault_name, -1)["step"]
    assert step_count >= 8
    results = (run_overwrites(seed, fault_name, index) for seed in range(4) for index in range(step_count))
    return sum(results, Counter())


@pytest.mark.parametrize("fault_name", FAULT_NAMES)
def test_guarantees_hold_after_a_fault_at_each_step(fault_name):
    counters = run_at_every_step(fault_name)
    assert counters["output restored" if fault_name == "exchange_output" else "output replaced"] > 0


@pytest.mark.parametrize(
    ("bug_name", "fault_name"),
    [
        ("omit_lock", "block_job"),
        ("release_lock_before_renames", "block_job"),
        ("check_replaced_commit_only_before_rename", "exchange_output"),
    ],
)
def test_planted_bug_is_caught(bug_name, fault_name):
    with PLANTED_BUGS[bug_name](), pytest.raises(Violation, match=r"^P"):
        run_at_every_step(fault_name)


def lose_commit_intent(seed: int, winner: Cancellation | Failure, delays_revocation: bool = False) -> list[str]:
    """Another process decides after the output is staged, just before the first intent. Returns the decision types.

    With delays_revocation, no ticket is removed until the losing call has returned, so only that call can refuse.
    """

    def remove_ticket(*arguments):
        while commit_tickets.remove_ticket is remove_ticket:
            world.kernel.sleep(0.01)
        return commit_tickets.remove_ticket(*arguments)

    def commit_decision(store: JobStore, history, decision):
        if isinstance(decision, CommitIntent) and not history.decisions:
            with (
                mock.patch.object(commit_tickets, "remove_ticket", remove_ticket)
                if delays_revocation
                else nullcontext()
            ):
                real_commit_decision(JobStore(other_storage, store.job_id), history, winner)
                return real_commit_decision(store, history, decision)
        return real_commit_decision(store, history, decision)

    real_commit_decision = JobStore.commit_decision
    with create_world(seed) as world, mock.patch.object(JobStore, "commit_decision", commit_decision):
        world.service.has_client_caches = bool(seed % 2)
        cluster, (_, other_storage) = Cluster(world, worker_count=2), world.start_process("client")
        job_id = cluster.add_job("output", "payload")
        cluster.wait_until_finished()
        cluster.check_garbage_collection()
        return [decision["type"] for decision in cluster.checker.read_decisions(job_id)]


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize(
    ("winner", "expected_types"),
    [(Cancellation(), ["cancel"]), (Failure("injected"), ["fail", "resume", "commit", "published"])],
)
def test_lost_commit_intent_is_not_published(seed, winner, expected_types):
    assert lose_commit_intent(seed, winner) == expected_types
    assert lose_commit_intent(seed, winner, delays_revocation=True) == expected_types
    with PLANTED_BUGS["publish_despite_lost_decision"](), pytest.raises(Violation, match=r"P1: .* without a commit"):
        lose_commit_intent(seed, winner, delays_revocation=True)
