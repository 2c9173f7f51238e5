"""Knows which attempts occupy slots and which files they wait for, so that no further attempt joins the wait."""

from collections import Counter
from collections.abc import Sequence

from partita.scheduler.graph.task_set import RunningAttempt, TaskState


class AttemptIndex:
    """Covers every attempt that occupies a slot, including stopped ones and those of unhealthy workers."""

    def __init__(self) -> None:
        self._attempts_by_task: dict[tuple[str, str], list[RunningAttempt]] = {}
        self._blocked_workers: dict[str, dict[str, Counter[str]]] = {}
        """By job id and path: the number of blocked attempts on each worker."""

    def add_attempt(self, running: RunningAttempt) -> None:
        self._attempts_by_task.setdefault((running.attempt.job_id, running.attempt.task_id), []).append(running)

    def remove_attempt(self, running: RunningAttempt) -> None:
        self.set_blocked_paths(running, frozenset())
        key = running.attempt.job_id, running.attempt.task_id
        self._attempts_by_task[key].remove(running)
        if not self._attempts_by_task[key]:
            del self._attempts_by_task[key]

    def set_blocked_paths(self, running: RunningAttempt, paths: frozenset[str]) -> None:
        if paths == running.blocked_paths:
            return
        workers_by_path = self._blocked_workers.setdefault(running.attempt.job_id, {})
        for path in paths - running.blocked_paths:
            workers_by_path.setdefault(path, Counter())[running.worker_id] += 1
        for path in running.blocked_paths - paths:
            counts = workers_by_path[path]
            counts[running.worker_id] -= 1
            if not counts[running.worker_id]:
                del counts[running.worker_id]
            if not counts:
                del workers_by_path[path]
        if not workers_by_path:
            del self._blocked_workers[running.attempt.job_id]
        running.blocked_paths = paths

    def list_attempts(self, job_id: str, task: TaskState) -> Sequence[RunningAttempt]:
        return self._attempts_by_task.get((job_id, task.task_id), ())

    def is_waiting_for_server(self, running: RunningAttempt) -> bool:
        """Whether a file blocks this attempt and another worker's, so that this worker's mount is not the cause."""
        return any(len(self._blocked_workers[running.attempt.job_id][path]) > 1 for path in running.blocked_paths)
