"""Loads a real driver process with stub workers on real, authenticated sockets, and with concurrent jobs.

A stand-in answers each assignment with an invented manifest after a delay. Every job has a scan stage that feeds an
8,000-bucket exchange, and each manifest carries a full histogram. The run ends before the scans do.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import random
import sys
import tempfile
import time
from collections import deque
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from pathlib import Path

import msgspec
import numpy as np
import psutil

from partita import __version__
from partita.control import messages
from partita.control.channel import Channel, connect_channel
from partita.control.process import read_engine_version
from partita.model.assignment import Assignment
from partita.model.histogram import encode_histogram
from partita.model.job import EpochRecord, TaskManifest
from partita.model.plan import ALL_KEYS, InputFile, PlannedJob
from partita.model.settings import JobSettings
from partita.model.task import (
    ExchangeFile,
    FileSnapshot,
    RowGroups,
    SnapshotBlock,
    SnapshotTask,
    TaskMetrics,
    TaskResult,
)
from partita.storage.cluster import load_secret, read_latest_epoch
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage
from partita.storage.submission import build_job_spec, submit_job
from tests.scheduler.plans import build_shuffle_plan
from tests.support.cluster import Cluster, wait_until

SMALL_JOB_PREFIX = "small"
FILE_BYTES = 300_000_000
ROW_COUNT = 50_000
_ORDER_DECODER = msgspec.msgpack.Decoder(messages.DriverMessage)


@dataclass
class Observations:
    """Times are those of the machine's monotonic clock."""

    dispatches: list[tuple[float, float]] = field(default_factory=list)
    """For each completion: when it was reported, and the seconds until the freed slot got its next assignment."""
    small_job_starts: dict[str, float] = field(default_factory=dict)
    """When each small job's first scan task arrived, which is after its snapshot stage."""


class StandInWorker:
    def __init__(self, worker_id: str, args: argparse.Namespace, observations: Observations, directory: str) -> None:
        self._storage = PosixStorage(directory)
        self._unconfirmed_report_count = args.slots
        """The driver looks for the records of a worker's first reports on storage."""
        self._hello = messages.WorkerHello(
            __version__, read_engine_version(), worker_id, worker_id, args.slots, 4 << 30
        )
        self._task_seconds = args.task_seconds
        self._observations = observations
        self._random = random.Random(worker_id)
        self._progress: dict[str, float] = {}
        self._report_times: deque[float] = deque()
        self._histogram = encode_histogram(np.full(args.buckets, FILE_BYTES // args.buckets), {})

    async def serve(self, epoch: EpochRecord, secret: bytes) -> None:
        channel = await connect_channel(epoch.host, epoch.port, secret)
        channel.send_message(self._hello)
        await channel.receive_message(msgspec.msgpack.Decoder(messages.HelloAccepted))
        await asyncio.gather(self._receive_orders(channel), self._send_heartbeats(channel))

    async def _send_heartbeats(self, channel: Channel) -> None:
        await asyncio.sleep(self._random.random())
        while True:
            channel.send_message(messages.Heartbeat(self._progress, None))
            await asyncio.sleep(messages.HEARTBEAT_SECONDS)

    async def _receive_orders(self, channel: Channel) -> None:
        while True:
            order = await channel.receive_message(_ORDER_DECODER)
            if not isinstance(order, messages.StartOrder):
                continue
            now, assignment = time.monotonic(), order.assignment
            if self._report_times:
                reported_at = self._report_times.popleft()
                self._observations.dispatches.append((reported_at, now - reported_at))
            is_snapshot = isinstance(assignment.task, SnapshotTask)
            if assignment.attempt.job_id.startswith(SMALL_JOB_PREFIX) and not is_snapshot:
                self._observations.small_job_starts.setdefault(assignment.attempt.job_id, now)
                continue  # The small job has started, and keeps this slot.
            self._progress[assignment.attempt.attempt_id] = 0.5
            delay = 0.01 if is_snapshot else self._task_seconds * self._random.uniform(0.5, 1.5)
            asyncio.get_running_loop().call_later(delay, self._report_completion, channel, assignment)

    def _report_completion(self, channel: Channel, assignment: Assignment) -> None:
        attempt = assignment.attempt
        if isinstance(assignment.task, SnapshotTask):
            snapshots = tuple(
                FileSnapshot(file.path, FILE_BYTES, "", "0" * 16, RowGroups.pack([ROW_COUNT], [FILE_BYTES]))
                for file in assignment.task.files
            )
            result = TaskResult(TaskMetrics(), snapshots=SnapshotBlock.pack(snapshots))
        else:
            file = ExchangeFile(attempt.attempt_id, FILE_BYTES, "0" * 16, ROW_COUNT, ALL_KEYS)
            result = TaskResult(TaskMetrics(), {"rows": ROW_COUNT}, ROW_COUNT, (), file, self._histogram)
            self._report_times.append(time.monotonic())
        manifest = TaskManifest(attempt.task_id, attempt.generation, attempt.attempt_id, assignment.lineage, result)
        if self._unconfirmed_report_count:
            self._unconfirmed_report_count -= 1
            JobStore(self._storage, attempt.job_id, attempt.submission_id).commit_task(manifest)
        del self._progress[attempt.attempt_id]
        channel.send_message(messages.AttemptReport(attempt, manifest))


def run_stub_workers(
    indexes: range, args: argparse.Namespace, epoch: EpochRecord, secret: bytes, directory: str, pipe: Connection
) -> None:
    """Serves until the parent sends a message, and answers it with the observations."""
    observations = Observations()

    async def serve_until_asked() -> None:
        workers = [StandInWorker(f"worker{index}", args, observations, directory) for index in indexes]
        serving = asyncio.gather(*(worker.serve(epoch, secret) for worker in workers))
        await asyncio.wait([serving, asyncio.create_task(asyncio.to_thread(pipe.recv))], return_when="FIRST_COMPLETED")
        pipe.send(serving.exception() if serving.done() else observations)
        await asyncio.sleep(3600)

    asyncio.run(serve_until_asked())


def start_stub_workers(cluster: Cluster, args: argparse.Namespace, stack: contextlib.ExitStack) -> list[Connection]:
    epoch = wait_until(lambda: read_latest_epoch(cluster.storage), "the driver is active")
    pipes = []
    for index in range(args.processes):
        parent_pipe, child_pipe = multiprocessing.Pipe()
        arguments = (range(index, args.workers, args.processes), args, epoch, load_secret(cluster.storage))
        process = multiprocessing.Process(
            target=run_stub_workers, args=(*arguments, cluster.storage.directory, child_pipe)
        )
        process.start()
        stack.callback(process.kill)
        pipes.append(parent_pipe)
    return pipes


def submit_synthetic_job(cluster: Cluster, job_id: str, file_count: int, bucket_count: int) -> None:
    listing = tuple(InputFile(f"/shared/crawl/pages/part-{index:07}.parquet") for index in range(file_count))
    plan = build_shuffle_plan(bucket_count=bucket_count)
    source = msgspec.structs.replace(plan.sources[0], file_count=file_count)
    planned_job = PlannedJob(msgspec.structs.replace(plan, sources=(source,)), (listing,))
    spec = build_job_spec(job_id, "", JobSettings(task_size_bytes=1), planned_job, partita_version=__version__)
    submit_job(cluster.storage, spec, planned_job)
    cluster.client.notify_job(job_id)


def count_running_jobs(cluster: Cluster) -> int:
    time.sleep(0.5)
    jobs = cluster.client.get_cluster_status().jobs
    return sum(len(job.stages) > 1 and job.stages[1].committed_task_count > 0 for job in jobs)


def measure_load(cluster: Cluster, args: argparse.Namespace, pipes: list[Connection]) -> None:
    cluster.wait_for_workers(args.workers)
    for index in range(args.jobs):
        submit_synthetic_job(cluster, f"large{index}", args.tasks, args.buckets)
    wait_until(lambda: count_running_jobs(cluster) == args.jobs, "every job has completed scan tasks", timeout=30)
    time.sleep(args.task_seconds)
    driver = psutil.Process(cluster.drivers[0].process.pid)
    driver.cpu_percent()
    started_at, submission_times = time.monotonic(), {}
    for index in range(5):
        submission_times[f"{SMALL_JOB_PREFIX}{index}"] = time.monotonic()
        submit_synthetic_job(cluster, f"{SMALL_JOB_PREFIX}{index}", 1, args.buckets)
        time.sleep(args.seconds / 5)
    finished_at, cpu_percent = time.monotonic(), driver.cpu_percent()
    time.sleep(2)  # The last completions of the window still await their next assignment.
    status = cluster.client.get_cluster_status()
    for pipe in pipes:
        pipe.send(None)
    results: list[Observations] = [pipe.recv() for pipe in pipes]
    if errors := [result for result in results if isinstance(result, BaseException)]:
        sys.exit(f"a stand-in failed: {errors[0]!r}")
    if any(job.stages[1].state == "complete" or job.state != "running" for job in status.jobs):
        sys.exit(f"a job ran out of scan tasks or stopped: {[(job.state, job.error) for job in status.jobs]}")
    latencies = [seconds for result in results for at, seconds in result.dispatches if started_at <= at < finished_at]
    start_delays = [
        min(result.small_job_starts.get(job_id, np.inf) for result in results) - submitted_at
        for job_id, submitted_at in submission_times.items()
    ]
    median, p99, maximum = np.percentile(latencies, [50, 99, 100]) * 1000
    print(f"{len(status.workers)} workers, {args.jobs} jobs, {args.buckets} buckets")
    print(f"completions per second: {len(latencies) / (finished_at - started_at):.0f}")
    print(f"dispatch latency, ms: median {median:.1f}, p99 {p99:.1f}, maximum {maximum:.1f}")
    print(f"small job, seconds to its first scan task: {' '.join(f'{delay:.2f}' for delay in start_delays)}")
    print(f"driver: {cpu_percent:.0f}% of a core, {driver.memory_info().rss >> 20} MiB resident")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--task-seconds", type=float, default=1.6, help="the load is workers x slots / this")
    parser.add_argument("--jobs", type=int, default=5)
    parser.add_argument("--tasks", type=int, default=30_000, help="scan tasks of each job")
    parser.add_argument("--buckets", type=int, default=8000)
    parser.add_argument("--seconds", type=float, default=20.0)
    parser.add_argument("--processes", type=int, default=5, help="that host the stub workers")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(Path(directory), log_level="warning"))
        cluster.start_driver()
        measure_load(cluster, args, start_stub_workers(cluster, args, stack))


if __name__ == "__main__":
    main()
