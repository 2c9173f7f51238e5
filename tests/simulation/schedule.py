"""Runs one seeded schedule: jobs under random faults, then a fault-free period in which they must finish."""

import traceback
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from functools import partial
from typing import NamedTuple
from unittest import mock

from msgspec.structs import replace

from partita.model.plan import ExchangeInput, Stage
from tests.simulation.cluster import Cluster
from tests.simulation.faults import PROFILES, FaultInjector
from tests.simulation.kernel import Violation
from tests.simulation.leases import use_leases
from tests.simulation.retained_runs import run_jobs_with_state
from tests.simulation.tables import run_table_writers
from tests.simulation.world import World


class ScheduleResult(NamedTuple):
    seed: int
    violation: str | None
    trace_digest: str
    counters: Counter[str]


def _has_part_filter(stage: Stage) -> bool:
    """A simulated stage has no steps."""
    return bool(stage.function_names and stage.is_row_wise and not isinstance(stage.inputs[0], ExchangeInput))


@contextmanager
def create_world(seed: int, is_verbose: bool = False) -> Iterator[World]:
    world = World(seed, is_verbose)
    with (
        mock.patch("time.time", lambda: world.kernel.now),
        mock.patch("partita.storage.publisher.time", world.kernel),  # For its sleep.
        mock.patch("partita.driver.heartbeat_filter._MIN_WAITING_WORKER_COUNT", 1),
        mock.patch.object(Stage, "has_part_filter", property(_has_part_filter)),
        # No simulated fault causes a ledger mismatch, so a rescan would only hide a bug.
        mock.patch("partita.scheduler.graph.topology.discard_consumed_runs", return_value=False),
    ):
        try:
            yield world
        finally:
            world.kernel.close()


def run_schedule(
    seed: int,
    is_verbose: bool = False,
    has_table: bool = False,
    has_state: bool = False,
    has_digests: bool = True,
    has_prefixes: bool = False,
    has_groups: bool = False,
    has_functions: bool = False,
    has_recursion: bool = False,
    has_backlog: bool = False,
    has_leases: bool = False,
    has_slow_writes: bool = False,
    has_synced_changes: bool = False,
    has_lost_records: bool = False,
) -> ScheduleResult:
    with create_world(seed, is_verbose) as world, use_leases() if has_leases else nullcontext():
        violation, world.has_request_digests = None, has_digests
        world.has_functions, world.has_slow_writes = has_functions, has_slow_writes
        world.has_recursion, world.has_backlog = has_recursion, has_backlog
        world.has_lost_records = has_lost_records
        if has_backlog:
            world.config = replace(world.config, slots_per_batched_task=1)
        if has_prefixes:
            world.has_prefixes, world.config = True, replace(world.config, min_prefix_task_seconds=0.0)
        if has_synced_changes:
            fields = {"changes_per_second": 750, "key_bytes_per_second": 1, "max_unmerged_run_file_count": 1}
            world.config = replace(world.config, is_storage_remote=True, **fields)
        if has_groups:
            world.has_groups = True
            world.config = replace(world.config, is_storage_remote=True, min_group_slot_count=2, min_merge_open_count=4)
        try:
            (run_table_writers if has_table else run_jobs_with_state if has_state else _run_jobs_under_faults)(world)
        except Violation as error:
            violation = str(error)
        except Exception:
            violation = f"exception: {traceback.format_exc()}"
        return ScheduleResult(seed, violation, world.kernel.get_trace_digest(), +world.counters)


def _run_jobs_under_faults(world: World) -> None:
    random, kernel = world.random, world.kernel
    world.service.has_client_caches = random.random() < 0.7
    cluster = Cluster(world, worker_count=random.randint(1, 4))
    profile = random.choice(PROFILES)
    output_names = random.choice(
        ["a a", "a a a", "a a/b", "a a/b a/b"] if profile == "publication" else ["a", "a", "a b", "a a"]
    )
    for output_name in output_names.split():
        job_id = cluster.add_job(output_name, overwrite=random.random() < 0.5)
        kernel.call_later(random.random() * 2, None, lambda job_id=job_id: cluster.clients.submit_job(job_id))
    duration_seconds = random.choice([5.0, 15.0, 40.0])
    FaultInjector(cluster).start_faults(profile, duration_seconds)
    for _ in range(2 * (output_names == "a a")):
        kernel.call_later(4.9, None, partial(cluster.add_update, "a"))
    for _ in range(2 * (output_names == "a a a")):  # They see the output of one of the first jobs.
        kernel.call_later(random.uniform(2, 4.9), None, partial(cluster.add_overwrite, "a"))
    kernel.run_until(kernel.now + duration_seconds)
    cluster.wait_until_finished()
    # Paused nodes and delayed operations now act on the finished jobs.
    kernel.run_delayed_operations()
    cluster.check_garbage_collection()
    for job_id in world.jobs:
        world.counters[f"job ended with {cluster.checker.get_last_decision(job_id)['type']}"] += 1
