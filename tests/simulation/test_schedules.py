import os
import subprocess
import sys
from collections import Counter

import pytest

from tests.simulation.cluster import Cluster
from tests.simulation.kernel import Violation
from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.schedule import create_world, run_schedule
from tests.simulation.workloads import SHAPES

RARELY_CAUGHT_BUGS = (
    *("abort_without_rename", "trust_enoent_of_unmounted_storage"),
    *(
        "trust_failed_lookup_of_aborted_directory",
        "trust_cached_absence_of_output",
        "omit_lock",
        "release_lock_before_renames",
    ),
    *("check_replaced_commit_only_before_rename", "omit_backup_on_full_storage", "publish_despite_lost_decision"),
)
"""Each needs hundreds of schedules: run them with --bug. Directed tests here and in tests/storage script them."""
REQUIRED_EVENTS = (
    *(f"{shape} plan" for shape in SHAPES),
    *("reused output", "preemption", "in-place update"),
    *("queued assignment", "returned assignment", "adopted queue"),
    *(
        "merge attempt",
        "CommitSplit",
        "CommitFallback",
        "recomputation",
        "DeleteFiles",
        "PublishOutput",
        "output replaced",
    ),
    *("commit lost", "commit unknown", "resent operation", "effect after error", "lose_power", "compaction attempt"),
    *("stale entry", "stale negative entry", "stale listing", "start_stale_worker", "reused job id", "early link"),
)


@pytest.mark.parametrize("first_seed", [0, 250])
@pytest.mark.parametrize("has_digests", [True, False])
def test_guarantees_hold(first_seed: int, has_digests: bool) -> None:
    results = [run_schedule(seed, has_digests=has_digests) for seed in range(first_seed, first_seed + 250)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    counters = sum((result.counters for result in results), Counter())
    assert [event for event in REQUIRED_EVENTS if not counters[event]] == []


@pytest.mark.parametrize("bug_name", [name for name in PLANTED_BUGS if name not in RARELY_CAUGHT_BUGS])
def test_planted_bug_is_caught_and_replays(bug_name: str) -> None:
    with PLANTED_BUGS[bug_name]():
        results = map(run_schedule, range(2000))
        result = next(result for result in results if (result.violation or "").startswith(("P", "F3")))
        assert run_schedule(result.seed) == result
    assert run_schedule(result.seed).violation is None


def fail_overwrite_on_full_storage(seed: int) -> str:
    """The output path is taken between the two renames. Returns the failure message."""
    with create_world(seed) as world:
        cluster = Cluster(world, worker_count=2)
        cluster.add_job("a", "payload")
        cluster.wait_until_finished()

        def observe_change(operation: str, paths: tuple[str, ...]) -> None:
            if operation == "rename" and "/_replaced-" in paths[-1]:
                cluster.add_job("a/b/c", "payload")
                for path in ("/outputs/a", "/outputs/a/b"):
                    world.file_system.create_directory(world.file_system.resolve(path))
            if operation == "rename" and paths[-1].endswith(".aborted"):
                world.service.full_until = world.kernel.now + 5

        world.change_observers.append(observe_change)
        job_id = cluster.add_job("a", "payload", overwrite=True)
        cluster.wait_until_finished()
        return cluster.checker.read_decisions(job_id)[-2]["message"]


def test_failure_on_full_storage_names_the_backup() -> None:
    assert "/jobs/job1/_replaced-" in fail_overwrite_on_full_storage(0)
    with PLANTED_BUGS["omit_backup_on_full_storage"](), pytest.raises(Violation, match="moved the old output"):
        fail_overwrite_on_full_storage(0)


def test_replay_is_exact_in_another_process() -> None:
    program = "from tests.simulation.schedule import *; print(*(run_schedule(s).trace_digest for s in range(20)))"
    environment = os.environ | {"PYTHONHASHSEED": "1"}
    output = subprocess.run([sys.executable, "-c", program], env=environment, capture_output=True, check=True).stdout
    digests = [run_schedule(seed).trace_digest for seed in range(20)]
    assert output.decode().split() == digests
    assert len(set(digests)) == 20


@pytest.mark.parametrize("has_digests", [True, False])
def test_in_place_update_ends_if_the_replaced_manifest_becomes_unreadable(has_digests):
    assert not run_schedule(98304582, has_digests=has_digests).violation


def test_driver_on_full_storage_waits_for_the_cache_timeout():
    result = run_schedule(907261)
    assert result.violation is None and result.counters["fill_storage"]
