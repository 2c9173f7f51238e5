"""Commit bugs reported against other engines, each as one fault aimed at every task commit of a job in turn."""

from collections import Counter
from collections.abc import Callable
from functools import partial

import pytest

from tests.simulation.cluster import Cluster
from tests.simulation.executor import EXCHANGE_SUFFIX, OUTPUT_SUFFIX
from tests.simulation.faulty_storage import STORAGE_DIRECTORY
from tests.simulation.kernel import Violation
from tests.simulation.schedule import create_world

SEEDS = range(3)
WORKER_COUNT = 2


def run_job(seed: int, shape: str, commit_index: int, inject_fault: Callable[[Cluster], None]) -> Counter[str]:
    """Call inject_fault right after the job's task commit with this index. The checker verifies the rows."""
    with create_world(seed) as world:
        cluster = Cluster(world, WORKER_COUNT)
        job_id = cluster.add_job("output", shape)

        def observe_change(operation: str, paths: tuple[str, ...]) -> None:
            if operation == "link" and paths[-1].endswith(".task"):
                if world.counters["task record"] == commit_index:
                    inject_fault(cluster)
                world.counters["task record"] += 1

        world.change_observers.append(observe_change)
        cluster.wait_until_finished()
        world.kernel.run_delayed_operations()
        cluster.check_garbage_collection()
        assert [decision["type"] for decision in cluster.checker.read_decisions(job_id)] == ["commit", "published"]
        return world.counters


def run_at_every_commit(seed: int, shape: str, inject_fault: Callable[[Cluster], None]) -> Counter[str]:
    commit_count = run_job(seed, shape, -1, inject_fault)["task record"]
    return sum((run_job(seed, shape, index, inject_fault) for index in range(commit_count)), Counter())


@pytest.mark.parametrize("seed", SEEDS)
def test_retry_that_routes_rows_differently(seed: int) -> None:
    """spark#20393: the row count was right, but some rows were repeated and others lost."""

    def lose_first_exchange_file(cluster: Cluster) -> None:
        entries = cluster.world.file_system.find(f"{STORAGE_DIRECTORY}/work-job0").entries
        for name in [name for name in entries if name.endswith(EXCHANGE_SUFFIX)][:1]:
            cluster.checker.damaged_paths.add(f"work-job0/{name}")
            del entries[name]

    assert run_at_every_commit(seed, "random_routing", lose_first_exchange_file)["recomputation"] > 0


@pytest.mark.parametrize("seed", SEEDS)
def test_worker_dies_between_commit_and_report(seed: int) -> None:
    """spark#36564: the retry committed too."""

    def kill_committing_worker(cluster: Cluster) -> None:
        cluster.checker.allows_recomputation = False
        process = cluster.world.kernel.current_process.parent
        next(worker for worker in cluster.workers if worker.process is process).kill()

    counters = run_at_every_commit(seed, "late_materialization", kill_committing_worker)
    assert counters["attempt"] > counters["task record"]


@pytest.mark.parametrize("seed", SEEDS)
def test_restarted_driver_repeats_no_attempt_name(seed: int) -> None:
    """spark#21558: cleanup deleted the committed data of an earlier attempt with the same number."""

    def kill_driver(cluster: Cluster) -> None:
        cluster.checker.allows_recomputation = False
        cluster.find_driver().process.is_alive = False

    counters = run_at_every_commit(seed, "payload", kill_driver)
    assert counters["LoadJob"] > counters["payload plan"]


@pytest.mark.parametrize("seed", SEEDS)
def test_paused_worker_wakes_after_its_retry(seed: int) -> None:
    """spark#21577: both attempts committed."""

    def pause_worker(worker_index: int, cluster: Cluster) -> None:
        kernel, worker = cluster.world.kernel, cluster.workers[worker_index]
        worker.process.paused_until = kernel.now + kernel.record_delay(30.0)
        cluster.world.counters["paused attempt"] += len(worker.attempts)
        cluster.world.counters["paused after commit"] += worker.process is kernel.current_process.parent

    # The scheduler may place every task on one worker, so each worker is paused in turn.
    counters = Counter()
    for worker_index in range(WORKER_COUNT):
        counters += run_at_every_commit(seed, "divisible_join", partial(pause_worker, worker_index))
    retry_count = counters["attempt"] - counters["task record"]
    assert retry_count >= counters["paused attempt"] > counters["paused after commit"] > 0


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("check_name", ["_has_footer", "_has_checksum"])
def test_output_file_is_damaged_after_its_early_link(
    seed: int, check_name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """FaultInjector.lose_files replaces only one name, so the link in the staging directory keeps the intact file."""

    def flip_last_bit(cluster: Cluster) -> None:
        entries = cluster.world.file_system.find(f"{STORAGE_DIRECTORY}/work-job0").entries
        for name in [name for name in entries if name.endswith(OUTPUT_SUFFIX)][:1]:
            cluster.checker.damaged_paths.add(f"work-job0/{name}")
            file = entries[name]
            file.data = file.data[:-1] + bytes([file.data[-1] ^ 1])

    if check_name == "_has_footer":
        monkeypatch.setattr("partita.storage.staged_files._MAX_CHECKSUMMED_OUTPUT_BYTES", 0)
    assert run_at_every_commit(seed, "payload", flip_last_bit)["recomputation"] > 0
    monkeypatch.setattr(f"partita.storage.staged_files.{check_name}", lambda *arguments: True)
    with pytest.raises(Violation, match=r"P[12]"):
        run_at_every_commit(seed, "payload", flip_last_bit)
