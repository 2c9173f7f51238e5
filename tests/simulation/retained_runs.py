"""Schedules in which overlapping jobs list different files of one corpus, and share retained runs under faults."""

import errno
from functools import partial

from msgspec.structs import replace

from partita.storage.layout import STATE_DIRECTORY
from tests.simulation.cluster import Cluster
from tests.simulation.faults import PROFILES, FaultInjector
from tests.simulation.faulty_storage import STORAGE_DIRECTORY
from tests.simulation.file_system import File
from tests.simulation.workloads import ROWS_PER_GROUP, SourceData, generate_source
from tests.simulation.world import World

_JOB_COUNT = 5


def run_jobs_with_state(world: World) -> None:
    random, kernel = world.random, world.kernel
    world.service.has_client_caches = random.random() < 0.7
    world.config = replace(
        world.config,
        max_unmerged_run_file_count=random.choice([1, 8]),
        max_state_bytes=random.choice([1500, 1 << 30, 1 << 30]),
    )
    cluster = Cluster(world, worker_count=random.randint(1, 4))
    hot_share = random.choice([0.0, 0.7])
    corpus = [
        generate_source(random, "pages", 8, 200 if world.has_functions else 20, hot_share),
        generate_source(random, "blocklist", 3, 60, 0.0),
    ]
    start_seconds = 0.0
    for index in range(_JOB_COUNT):
        shape = "cached" if world.has_functions else None
        job_id = cluster.add_job(f"night{index}", shape, sources=[_draw_listing(files, random) for files in corpus])
        kernel.call_later(start_seconds, None, partial(cluster.clients.submit_job, job_id))
        start_seconds += random.choice([0.0, 1.0, 4.0, 8.0])
    profile, duration_seconds = random.choice(PROFILES), start_seconds + 5
    FaultInjector(cluster).start_faults(profile, duration_seconds)
    for _ in range(0 if profile == "kills" else random.choice([0, 3, 10])):
        kernel.call_later(random.uniform(0, duration_seconds), None, partial(_damage_state, world))
    kernel.run_until(kernel.now + duration_seconds)
    cluster.wait_until_finished()
    kernel.run_delayed_operations()
    cluster.check_garbage_collection()


def _draw_listing(files: SourceData, random) -> SourceData:
    paths = random.sample(list(files), random.randint(len(files) // 2, len(files)))
    listing, group_index = {}, 0
    for path in sorted(paths) if random.random() < 0.5 else paths:
        listing[path] = [
            [(key, index * ROWS_PER_GROUP + position % ROWS_PER_GROUP) for key, position in group]
            for index, group in enumerate(files[path], group_index)
        ]
        group_index += len(files[path])
    return listing


def _damage_state(world: World) -> None:
    """Remove, truncate or block one file of a run, or a job's position maps."""
    world.file_system.sync_all()
    storage = world.file_system.find(STORAGE_DIRECTORY)
    state = storage.entries.get(STATE_DIRECTORY)
    files = [(run, name) for run in (state.entries.values() if state else ()) for name in run.entries]
    jobs = [node for name, node in storage.entries.items() if name.startswith("work-")]
    files += [(job, name) for job in jobs for name in job.entries if name.endswith(".positions")]
    if files:
        directory, name = world.random.choice(files)
        data, damage = directory.entries.pop(name).data, world.random.choice(["remove", "truncate", "block"])
        if damage != "remove":
            directory.entries[name] = File(data[:-1], True, 0.0, errno.ENXIO * (damage == "block"))
        world.counters["damaged state"] += 1
