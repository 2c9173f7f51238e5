"""Delays synthetic attempts as a metadata server of limited rate and a slow fsync would."""

import asyncio
import random
import time
from collections.abc import Callable

from benchmarks.full_scale.scenarios import Scenario
from partita.model.assignment import Assignment
from partita.model.task import GroupCleanup, GroupCommit, MergeTask, TaskResult

_THREAD_COUNT = 32
_OPENS_PER_WRITTEN_FILE = 4
_LOOKUPS_PER_OPEN = 4
_FSYNC_SIGMA = 0.5
"""Of a log-normal distribution. The slowest of 400 then takes 4.4 times the median."""


class MetadataServer:
    """Each process has one queue, with the share of the rate that its workers have of all."""

    def __init__(self, scenario: Scenario, worker_count: int) -> None:
        self._scenario = scenario
        self._open_seconds = scenario.worker_count / worker_count / scenario.opens_per_second
        self._busy_until = 0.0

    def open_files(self, assignment: Assignment, result: TaskResult, callback: Callable[[], None]) -> None:
        """The merges of a group open local files, and its other subtasks write them."""
        task, is_subtask = assignment.task, bool(assignment.group_id)
        reads_storage = not isinstance(task, GroupCommit | GroupCleanup)
        reads_storage &= not (is_subtask and isinstance(task, MergeTask))
        write_count = _writes_storage(assignment, result) + (not is_subtask)
        self._send_requests(
            reads_storage * result.metrics.files_opened + write_count * _OPENS_PER_WRITTEN_FILE, callback
        )

    def draw_fsync_seconds(self, assignment: Assignment, result: TaskResult) -> tuple[float, float]:
        """Returns those of the attempt's file and of its manifest."""
        seconds = self._scenario.fsync_seconds * random.lognormvariate(0, _FSYNC_SIGMA)
        return seconds * _writes_storage(assignment, result), seconds / 2 * (not assignment.group_id)

    def _send_requests(self, open_count: int, callback: Callable[[], None]) -> None:
        if open_count <= 0:
            return callback()
        now = time.time()
        self._busy_until = max(self._busy_until, now) + min(open_count, _THREAD_COUNT) * self._open_seconds
        seconds = self._busy_until - now + _LOOKUPS_PER_OPEN * self._scenario.lookup_seconds
        asyncio.get_running_loop().call_later(seconds, self._send_requests, open_count - _THREAD_COUNT, callback)


def _writes_storage(assignment: Assignment, result: TaskResult) -> bool:
    if assignment.group_id or isinstance(assignment.task, GroupCommit):
        return isinstance(assignment.task, MergeTask)
    return bool(result.files)
