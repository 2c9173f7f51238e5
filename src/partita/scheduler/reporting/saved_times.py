"""Recovers the times of the tasks that committed before a takeover or a reload."""

from collections.abc import Iterable

from partita.model.job import JobHistory, Resumption, TaskManifest, TaskRecord
from partita.scheduler.graph.layout import parse_set_name

SetTimes = dict[str, tuple[float, float]]
"""By the name of a task set: its first start and last finish on the workers' clocks. No guarantee depends on them."""


def compute_set_times(records: Iterable[TaskRecord], history: JobHistory) -> SetTimes:
    """Ignores the tasks of runs before the latest resumption."""
    resumed_at = max((item.decided_at for item in history.decisions if isinstance(item, Resumption)), default=0.0)
    times: SetTimes = {}
    for record in records:
        if isinstance(record, TaskManifest) and record.started_at > resumed_at:
            name = parse_set_name(record.task_id)
            started_at, finished_at = times.get(name, (record.started_at, record.finished_at))
            times[name] = min(started_at, record.started_at), max(finished_at, record.finished_at)
    return times
