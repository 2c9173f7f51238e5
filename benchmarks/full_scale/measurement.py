"""Runs one scenario on a driver, a standby and synthetic workers, over loopback sockets."""

import multiprocessing
import re
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import psutil

from benchmarks.full_scale import timed_driver
from benchmarks.full_scale.amplification import ReadSampler, measure_amplification
from benchmarks.full_scale.attempt_log import LoggedAttempt, read_attempts
from benchmarks.full_scale.refresh_results import build_result_model
from benchmarks.full_scale.scenarios import Scenario, generate_sample, plan_scaled_job
from benchmarks.full_scale.workers import LOSS_SIGNAL_NAME, run_workers
from partita.client.job import JobClient
from partita.model.job import JobSpec
from partita.model.plan import PlannedJob
from partita.model.status import FINAL_JOB_STATES, JobStatus
from partita.storage.cleanup import list_discarded_paths
from partita.storage.interface import is_present
from partita.storage.job_store import JobStore
from partita.storage.layout import STATE_DIRECTORY, get_job_directory
from partita.storage.state.store import StateStore
from partita.storage.submission import submit_job
from tests.support.cluster import Cluster, Node

_POLL_SECONDS = 0.1
_MEMORY_POLL_SECONDS = 1.0
"""Finding the subprocesses reads all of /proc."""
_DRIVER_ARGUMENTS = ("--state-limit", "100TB")
_TRIM_SECONDS = 5.0
"""The driver removes superseded runs after the job has ended."""
_PRINT_SECONDS = 10.0


@dataclass
class Observations:
    """Of the polling client. Times are Unix times, and the keys are job ids."""

    jobs: tuple[JobStatus, ...] = ()
    max_status_seconds: float = 0.0
    fault_at: float | None = None
    cleaned_up_at: dict[str, float] = field(default_factory=dict)
    max_memory_bytes: int = 0
    """Of a driver and its subprocesses."""


class Measurement(NamedTuple):
    jobs: tuple[JobStatus, ...]
    observations: Observations
    attempts: list[LoggedAttempt]
    wall_seconds: float
    takeover_count: int
    closed_connection_count: int
    """Of workers, by either side."""
    max_event_seconds: float
    driver_cpu_seconds: float
    amplifications: dict[str, float]
    state_bytes: int
    table_file_count: int
    planning_seconds: float


def measure_scenario(scenario: Scenario, directory: Path, process_count: int, night: int = 1) -> Measurement:
    """The earlier nights must have run in directory."""
    if night == 1:
        generate_sample(directory / "sample")
        (directory / STATE_DIRECTORY).mkdir()
    with ExitStack() as stack:
        cluster_directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=directory)))
        cluster = Cluster(cluster_directory, log_level="info")
        state_directory = (directory / STATE_DIRECTORY).rename(cluster.storage.resolve_path(STATE_DIRECTORY))
        stack.callback(state_directory.rename, directory / STATE_DIRECTORY)
        stack.enter_context(cluster)
        cluster.python_command = [
            sys.executable,
            timed_driver.__file__,
            str(scenario.time_scale),
            str(scenario.lookup_seconds),
            str(scenario.changes_per_second or 0),
        ]
        cluster.start_driver(*_DRIVER_ARGUMENTS).wait_for_log("became the active driver")
        cluster.start_driver(*_DRIVER_ARGUMENTS).wait_for_log("standing by")
        started_at = time.monotonic()
        jobs = [plan_scaled_job(scenario, directory / "sample", index, night) for index in range(scenario.job_count)]
        planning_seconds = time.monotonic() - started_at
        table_file_count = sum(source.file_count for source in jobs[0][1].plan.sources if source.format == "table")
        sampler = ReadSampler(jobs[0][1].plan, scenario.task_memory_bytes, cluster.directory)
        job_directory = Path(cluster.storage.resolve_path(get_job_directory(jobs[0][0].job_id)))
        for index in range(process_count):
            worker_indexes = range(index, scenario.worker_count, process_count)
            model = build_result_model(jobs[0][1], scenario, night, job_directory)
            arguments = (cluster.storage.directory, cluster.directory, model, sampler, scenario, worker_indexes)
            process = multiprocessing.get_context("spawn").Process(target=run_workers, args=arguments)
            process.start()
            stack.callback(process.kill)
        cluster.wait_for_workers(scenario.worker_count)
        started_at = time.monotonic()
        observations = _run_jobs(cluster, scenario, jobs)
        wall_seconds = time.monotonic() - started_at
        time.sleep(_TRIM_SECONDS * (len(scenario.nights) > 1))
        delays = [entry["seconds"] for node in cluster.drivers for entry in node.read_log(timed_driver.DELAY_MESSAGE)]
        has_fault = observations.fault_at is not None
        return Measurement(
            observations.jobs,
            observations,
            read_attempts(cluster.directory),
            wall_seconds,
            sum(len(node.read_log("became the active driver")) for node in cluster.drivers) - 1 - has_fault,
            sum(len(node.read_log(f"worker {verb}")) for node in cluster.drivers for verb in ("left", "disconnected")),
            max(delays),
            _sum_cpu_seconds(cluster.drivers[has_fault:]),
            measure_amplification(cluster.directory),
            sum(entry.size_bytes for entry in StateStore(cluster.storage).list_entries()),
            table_file_count,
            planning_seconds,
        )


def summarize_job(measurement: Measurement) -> dict[str, Any]:
    """serial_seconds is the client's planning, and the time in which the first job runs at most snapshot tasks."""
    job = measurement.jobs[0]
    stages = [stage for stage in job.stages if stage.finished_at and stage.kind != "snapshot"]
    serial_seconds, busy_until = measurement.planning_seconds, job.started_at
    for stage in sorted(stages, key=lambda stage: stage.started_at):
        serial_seconds += max(stage.started_at - busy_until, 0)
        busy_until = max(busy_until, stage.finished_at)
    serial_seconds += (job.finished_at or busy_until) - busy_until
    names = ("state", "task_count", "files_opened", "shuffle_bytes", "shuffle_read_bytes", "output_row_count", "table")
    summary = {name: msgspec.to_builtins(getattr(job, name)) for name in names}
    return summary | {"serial_seconds": round(serial_seconds, 1)}


def _read_stored_statuses(cluster: Cluster, job_ids: set[str]) -> list[JobStatus]:
    """A driver does not list the jobs whose commit its predecessor decided."""
    stores = (JobStore(cluster.storage, job_id) for job_id in sorted(job_ids))
    return [JobClient(cluster.storage, store.read_spec()).read_recorded_status(None) for store in stores]


def _run_jobs(cluster: Cluster, scenario: Scenario, unsubmitted_jobs: list[tuple[JobSpec, PlannedJob]]) -> Observations:
    """Returns once all jobs have ended and are cleaned up, or at the timeout. Each request makes a new connection."""
    job_ids = {spec.job_id for spec, _ in unsubmitted_jobs}
    while unsubmitted_jobs:
        submit_job(cluster.storage, *unsubmitted_jobs.pop())
    seen = Observations()
    sampled_at = 0.0
    started_at = printed_at = requested_at = time.time()
    deadline = started_at + scenario.job_count * scenario.job_timeout_seconds
    while len(seen.cleaned_up_at) < scenario.job_count and time.time() < deadline:
        progress = max((job.stages[-1].progress for job in seen.jobs if job.stages), default=0)
        if scenario.driver_fault and not seen.fault_at and progress > scenario.fault_progress:
            seen.fault_at = time.time()
            cluster.drivers[0].kill() if scenario.driver_fault == "kill" else cluster.drivers[0].pause()
            cluster.drivers[1].wait_for_log("became the active driver")
            requested_at = time.time()
        if scenario.sudden_loss_share and progress > scenario.fault_progress:
            (cluster.directory / LOSS_SIGNAL_NAME).touch()
        drivers = cluster.drivers[seen.fault_at is not None :]
        for node in drivers:
            assert node.process.poll() is None, f"a driver has exited: {node.log_path.read_text()[-5000:]}"
        cluster.client.close()
        status, now = cluster.get_status(), time.time()
        seen.max_status_seconds = max(seen.max_status_seconds, now - requested_at)
        if now - sampled_at > _MEMORY_POLL_SECONDS:
            sampled_at, seen.max_memory_bytes = now, max(seen.max_memory_bytes, *map(_read_peak_memory, drivers))
        seen.jobs = status.jobs if status else seen.jobs
        if seen.fault_at and seen.jobs and all(job.state in FINAL_JOB_STATES for job in seen.jobs):
            seen.jobs = [*seen.jobs, *_read_stored_statuses(cluster, job_ids - {job.job_id for job in seen.jobs})]
        for job in seen.jobs:
            if job.state in FINAL_JOB_STATES and (job.state != "committed" or _is_cleaned_up(cluster, job.job_id)):
                seen.cleaned_up_at.setdefault(job.job_id, now)
        if status is not None and now - printed_at > _PRINT_SECONDS:
            printed_at = now
            usage = f"{_sum_cpu_seconds(drivers):4.0f} CPU s, {seen.max_memory_bytes / 1e9:.2f} GB"
            usage += f", {sum(worker.busy_slot_count for worker in status.workers)} busy"
            usage += f", {sum(job.committed_task_count for job in seen.jobs)} tasks"
            stages = " | ".join(_format_progress(job) for job in seen.jobs if job.job_id not in seen.cleaned_up_at)
            print(
                f"{now - started_at:4.0f} s, {usage}, status {seen.max_status_seconds:.2f} s: {stages[:200]}",
                flush=True,
            )
        time.sleep(_POLL_SECONDS)
        requested_at = requested_at if status is None else time.time()
    return seen


def _is_cleaned_up(cluster: Cluster, job_id: str) -> bool:
    return not is_present(cluster.storage, get_job_directory(job_id)) and not list_discarded_paths(cluster.storage)


def _format_progress(job: JobStatus) -> str:
    stages = [stage for stage in job.stages if stage.state == "running"]
    return (
        " ".join(f"{stage.name} {stage.committed_task_count}/{stage.task_count}" for stage in stages)
        or job.stall_reason
        or job.state
    )


def _sum_cpu_seconds(nodes: list[Node]) -> float:
    """Includes their subprocesses."""
    seconds = 0.0
    for parent in (psutil.Process(node.process.pid) for node in nodes):
        for process in (parent, *parent.children(recursive=True)):
            with suppress(psutil.Error):
                seconds += sum(process.cpu_times()[:4])
    return seconds


def _read_peak_memory(node: Node) -> int:
    """The peak of the driver's process, and the pages that only its subprocesses have now."""
    size_bytes = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) << 10
    for process in psutil.Process(node.process.pid).children(recursive=True):
        with suppress(psutil.Error):
            size_bytes += (info := process.memory_info()).rss - info.shared
    return size_bytes
