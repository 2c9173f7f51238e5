"""Runs the real scheduler on a model of one wave of tasks that write to chunkservers of unequal speeds.

A server shares its bandwidth equally among its chunks, and a chunk advances at the rate of its slower copy. The chunks
of a stopped attempt are still written. It prints the stage's seconds and the extra bytes, as the mean over the seeds.
"""

import argparse
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from partita.model.settings import JobSettings
from partita.model.task import TaskMetrics
from partita.scheduler import events
from partita.scheduler.commands import StopAttempt
from tests.scheduler import plans
from tests.scheduler.fake_cluster import TEST_CONFIG, TIMER_SECONDS, FakeCluster, get_task_id

WORKER_COUNT, SLOT_COUNT, SERVER_COUNT = 400, 2, 60
SERVER_RATE, CHUNK_SIZE, FILE_SIZE = 200, 67, 136
"""In MB/s and MB."""
COMPUTE_SECONDS, UNCACHED_SECONDS, TAKEOVER_SECONDS = 3.5, 4.5, 8
SLOW_RATES = {
    "equal": [],
    "two at 59 MB/s": [59, 59],
    "one at 20 MB/s": [20],
    "15 at 85 to 160 MB/s": np.append(np.linspace(85, 160, 15), np.linspace(165, 230, 45)),
    "all at 59 to 213 MB/s": 213 - 154 * np.linspace(0, 1, SERVER_COUNT) ** 2,
}


@dataclass
class Write:
    started_at: float
    compute_seconds: float
    size: float
    chunk_indexes: list[int] = field(default_factory=list)


class Servers:
    def __init__(self, slow_rates, load_ratio: float, generator: np.random.Generator) -> None:
        self.rates = np.append(slow_rates, [SERVER_RATE] * (SERVER_COUNT - len(slow_rates)))
        self.pairs, self.remaining_sizes, self.total_size = np.zeros((0, 2), int), np.zeros(0), 0.0
        self._load_ratio, self._generator, self._grace_seconds = load_ratio, generator, np.zeros(SERVER_COUNT)
        self._chunk_counts, self._is_avoided = np.zeros(SERVER_COUNT), np.zeros(SERVER_COUNT, bool)

    def add_chunk(self, size: float) -> int:
        pair = np.argsort(self._chunk_counts + 3 * self._generator.random(SERVER_COUNT) + 1e6 * self._is_avoided)[:2]
        self._chunk_counts[pair] += 1
        self._chunk_counts[self._is_avoided] = self._chunk_counts[~self._is_avoided].mean()
        self.pairs, self.remaining_sizes = np.vstack([self.pairs, pair]), np.append(self.remaining_sizes, size)
        self.total_size += size
        return len(self.pairs) - 1

    def advance_writes(self, seconds: float) -> None:
        """The master avoids a server with over 4 chunks and load_ratio times the mean, unless a fifth qualify."""
        active = np.flatnonzero(self.remaining_sizes > 0)
        pairs, chunk_rates = self.pairs[active], np.zeros(len(active))
        loads = np.bincount(pairs.ravel(), minlength=SERVER_COUNT)
        for _ in range(8):
            free_rates = self.rates - np.bincount(pairs.ravel(), chunk_rates.repeat(2), SERVER_COUNT)
            chunk_rates += (free_rates / np.maximum(loads, 1))[pairs].min(axis=1)
        self.remaining_sizes[active] -= np.minimum(chunk_rates, SERVER_RATE / 2) * seconds
        is_heavy = loads > max(4, self._load_ratio * loads.mean())
        self._grace_seconds = np.where(is_heavy, 3, self._grace_seconds - seconds)
        self._is_avoided = (self._grace_seconds > 0) & ((self._grace_seconds > 0).mean() <= 0.2)


def run_stage(scenario: str, load_ratio: float, fault_seconds: float, seed: int) -> tuple[float, float]:
    generator = np.random.default_rng(seed)
    servers = Servers(SLOW_RATES[scenario], load_ratio, generator)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        cluster = FakeCluster(Path(directory), replace(TEST_CONFIG, is_storage_remote=True))
        for index in range(WORKER_COUNT):
            cluster.add_worker(f"worker{index}", SLOT_COUNT)
        task_count, settings = WORKER_COUNT * SLOT_COUNT, JobSettings(task_size_bytes=1)
        plan = plans.build_fetch_plan()
        plan = replace(plan, exchanges=(replace(plan.exchanges[0], estimated_bytes=1 << 30),))
        executor = cluster.submit_job(plan, "job", task_count, 1, settings)
        cluster.run_to_set("stage1")
        started_at, writes, finished_ids, execute_task = cluster.now, {}, set(), executor.execute_task
        executor.execute_task = lambda task, key: replace(
            execute_task(task, key),
            metrics=TaskMetrics(cpu_seconds=COMPUTE_SECONDS, wall_seconds=cluster.now - writes[key].started_at),
        )
        while len(finished_ids) < task_count:
            seconds = cluster.now - started_at
            if seconds == fault_seconds:
                lost_ids = list(cluster.slot_counts)[::4]
                cluster.slot_counts = {key: SLOT_COUNT for key in cluster.slot_counts if key not in lost_ids}
                for start in [start for start in cluster.list_running() if start.worker_id in lost_ids]:
                    del cluster.running[key := start.assignment.attempt.attempt_id]
                    servers.remaining_sizes[writes[key].chunk_indexes if key in writes else []] = 0
            elif seconds == fault_seconds + TAKEOVER_SECONDS:
                cluster.restart_driver()
            has_driver = not fault_seconds <= seconds < fault_seconds + TAKEOVER_SECONDS
            progress = defaultdict(dict)
            for key, start in list(cluster.running.items()):
                if key not in writes:
                    is_cached = start.assignment.cache_mode == "read"
                    compute_seconds = (COMPUTE_SECONDS if is_cached else UNCACHED_SECONDS) * generator.uniform(0.8, 1.3)
                    writes[key] = Write(cluster.now, compute_seconds, FILE_SIZE * generator.uniform(0.9, 1.1))
                write = writes[key]
                share = progress[start.worker_id][key] = min(
                    (cluster.now - write.started_at) / write.compute_seconds, 1
                )
                while (offset := len(write.chunk_indexes) * CHUNK_SIZE) < share * write.size:
                    write.chunk_indexes.append(servers.add_chunk(min(write.size - offset, CHUNK_SIZE)))
                if share == 1 and max(servers.remaining_sizes[write.chunk_indexes]) <= 0:
                    finished_ids.add(get_task_id(start))
                    (cluster.finish_attempt if has_driver else cluster.execute_attempt)(start)
            for command in cluster.list_commands(StopAttempt):
                if command.attempt_id in cluster.running:
                    cluster.fail_attempt(cluster.running[command.attempt_id], "aborted")
            cluster.commands.clear()
            servers.advance_writes(TIMER_SECONDS)
            cluster.now += TIMER_SECONDS
            if has_driver:
                for worker_id in cluster.slot_counts:
                    cluster.send_event(events.HeartbeatReceived(worker_id, progress[worker_id]))
                cluster.send_event(events.TimerFired())
        return cluster.now - started_at, servers.total_size / task_count / FILE_SIZE - 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument(
        "--fault-seconds", type=float, default=np.inf, help="when the driver and a quarter of the workers are lost"
    )
    parser.add_argument(
        "--load-ratios", nargs="+", type=float, default=[1000, 2], help="the master's CS_HEAVY_LOAD_RATIO_THRESHOLD"
    )
    args = parser.parse_args()
    print(f"| Load ratio | {' | '.join(SLOW_RATES)} |\n|{'---|' * (len(SLOW_RATES) + 1)}")
    with ProcessPoolExecutor(4) as pool:
        for load_ratio in args.load_ratios:
            cases = [(name, load_ratio, args.fault_seconds, seed) for name in SLOW_RATES for seed in range(args.seeds)]
            results = np.array(list(pool.map(run_stage, *zip(*cases, strict=True))))
            means = results.reshape(len(SLOW_RATES), args.seeds, 2).mean(axis=1)
            cells = (f"{seconds:.0f} s, {extra_share:+.0%}" for seconds, extra_share in means)
            print(f"| {load_ratio:g} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
