"""Prometheus metrics, computed from the scheduler's status at each scrape. Nothing is counted on the task path."""

from collections import Counter
from collections.abc import Iterator, Sequence
from typing import get_args, get_type_hints

from prometheus_client import PROCESS_COLLECTOR, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from partita.model.status import FINAL_JOB_STATES, JobState, JobStatus, WorkerStatus, count_resource_units

_WORKER_STATES = get_args(get_type_hints(WorkerStatus)["state"])
# Metric name, JobStatus field and help text.
_JOB_GAUGES = (
    ("tasks", "task_count", "Tasks decided so far."),
    ("committed_tasks", "committed_task_count", "Tasks with a committed manifest."),
    ("attempts", "attempt_count", "Task attempts."),
    ("failed_attempts", "failed_attempt_count", "Task attempts that failed."),
    ("speculative_attempts", "speculative_attempt_count", "Duplicates of slow tasks."),
    ("input_bytes", "input_bytes", "Bytes read from input files."),
    ("shuffle_bytes", "shuffle_bytes", "Bytes written to exchange files."),
    ("output_bytes", "output_bytes", "Bytes written to output files."),
    ("peak_task_memory_bytes", "peak_task_memory_bytes", "Highest resident memory of a task."),
    ("wall_seconds", "wall_seconds", "Duration of the current run."),
    ("remaining_seconds", "remaining_seconds", "Estimated time to completion."),
)


def format_metrics(
    epoch: int | None,
    jobs: Sequence[JobStatus],
    workers: Sequence[WorkerStatus],
    other_job_states: Sequence[JobState] = (),
) -> bytes:
    """epoch is None for a standby. other_job_states has the state of each job without a status."""
    return generate_latest(_StatusCollector(epoch, jobs, workers, other_job_states))


class _StatusCollector(Collector):
    def __init__(
        self,
        epoch: int | None,
        jobs: Sequence[JobStatus],
        workers: Sequence[WorkerStatus],
        other_job_states: Sequence[JobState],
    ) -> None:
        self._epoch = epoch
        self._jobs = jobs
        self._job_states = [*(job.state for job in jobs), *other_job_states]
        self._workers = workers

    def collect(self) -> Iterator[Metric]:
        yield from PROCESS_COLLECTOR.collect()
        yield GaugeMetricFamily("partita_driver_active", "0 for a standby.", int(self._epoch is not None))
        if self._epoch is not None:
            yield GaugeMetricFamily("partita_driver_epoch", "Increases with each takeover.", self._epoch)
            yield from self._collect_jobs()
            yield from self._collect_workers()

    def _collect_jobs(self) -> Iterator[Metric]:
        yield _count_states(
            "partita_jobs", "Unfinished and recently finished jobs.", get_args(JobState), self._job_states
        )
        unfinished_jobs = [job for job in self._jobs if job.state not in FINAL_JOB_STATES]
        for name, field, description in _JOB_GAUGES:
            gauge = GaugeMetricFamily(f"partita_job_{name}", description, labels=["job_id"])
            for job in unfinished_jobs:
                if (value := getattr(job, field)) is not None:
                    gauge.add_metric([job.job_id], value)
            yield gauge

    def _collect_workers(self) -> Iterator[Metric]:
        worker_states = [worker.state for worker in self._workers]
        yield _count_states("partita_workers", "Connected and recently lost workers.", _WORKER_STATES, worker_states)
        workers = [worker for worker in self._workers if worker.state != "lost"]
        yield GaugeMetricFamily("partita_slots", "Task slots.", sum(worker.slot_count for worker in workers))
        busy_slot_count = sum(worker.busy_slot_count for worker in workers)
        yield GaugeMetricFamily("partita_busy_slots", "Slots that run an attempt.", busy_slot_count)
        for index, (name, description) in enumerate(
            [("busy_", "Units that an attempt holds."), ("", "Declared units.")]
        ):
            gauge = GaugeMetricFamily(f"partita_{name}resource_units", description, labels=["resource"])
            for resource, counts in count_resource_units(workers).items():
                gauge.add_metric([resource], counts[index])
            yield gauge
        attempts = CounterMetricFamily("partita_worker_attempts", "Finished attempts.", labels=["worker_id", "outcome"])
        for worker in workers:
            attempts.add_metric([worker.worker_id, "committed"], worker.committed_attempt_count)
            attempts.add_metric([worker.worker_id, "failed"], worker.failed_attempt_count)
        yield attempts


def _count_states(name: str, description: str, states: Sequence[str], current_states: Sequence[str]) -> Metric:
    counts = Counter(current_states)
    gauge = GaugeMetricFamily(name, description, labels=["state"])
    for state in states:
        gauge.add_metric([state], counts[state])
    return gauge
