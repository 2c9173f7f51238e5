"""Delays synthetic attempts as a metadata server of limited rate and a slow fsync would."""

import asyncio
import math
import random
import time
from collections import defaultdict
from collections.abc import Callable, Collection

from benchmarks.full_scale.scenarios import Scenario
from partita.model.assignment import Assignment
from partita.model.task import GroupCleanup, GroupCommit, MergeTask, QueryTask, SnapshotTask, Task, TaskResult
from partita.scheduler.graph.task_builder import list_intermediate_files

_THREAD_COUNT = 32
_OPENS_PER_WRITTEN_FILE = 4
_CHANGES_PER_WRITTEN_FILE = 7
"""Five, and three for each further chunk, or two for the link of an output file."""
_CHANGES_PER_APPEND = 2
_LOOKUPS_PER_OPEN = 4
_FSYNC_SIGMA = 0.5
"""Of a log-normal distribution. The slowest of 400 then takes 4.4 times the median."""


class MetadataServer:
    """Each process has one queue, with the share of the rate that its workers have of all."""

    def __init__(self, scenario: Scenario, worker_count: int) -> None:
        self._scenario = scenario
        self._open_seconds = scenario.worker_count / worker_count / scenario.opens_per_second
        self._change_seconds = scenario.worker_count / worker_count / (scenario.changes_per_second or math.inf)
        self._busy_until = 0.0
        self._opened_paths: defaultdict[str, set[str]] = defaultdict(set)
        """By worker id."""

    def open_files(
        self, worker_id: str, assignment: Assignment, result: TaskResult, callback: Callable[[], None]
    ) -> int:
        """Returns the number of changes. The merges of a group open local files, and its other subtasks write them."""
        task, is_subtask = assignment.task, bool(assignment.group_id)
        reads_storage = not isinstance(task, GroupCommit | GroupCleanup)
        reads_storage &= not (is_subtask and isinstance(task, MergeTask))
        file_count = _writes_storage(assignment, result)
        open_count = (
            reads_storage * result.metrics.files_opened + (file_count + 1 - is_subtask) * _OPENS_PER_WRITTEN_FILE
        )
        files = list_intermediate_files(task) if reads_storage else ()
        open_count -= sum(bool(getattr(file, "bundle_entry", None)) for file in files) * 2 // 3  # It needs no open.
        change_count = self._record_opens(worker_id, _list_read_paths(task) if reads_storage else ())
        change_count += file_count * _CHANGES_PER_WRITTEN_FILE + 1 - is_subtask
        change_count += _CHANGES_PER_APPEND * bool(
            isinstance(task, QueryTask) and task.bundle_path and result.exchange_file
        )
        self._send_requests(open_count, change_count / max(open_count, 1), callback)
        return change_count

    def prefetch_files(self, worker_id: str, paths: Collection[str]) -> int:
        """Returns the number of changes."""
        change_count = self._record_opens(worker_id, paths)
        if self._change_seconds and paths:
            self._send_requests(len(paths), change_count / len(paths), lambda: None, thread_count=1)
        return change_count

    def draw_fsync_seconds(self, assignment: Assignment, result: TaskResult) -> tuple[float, float]:
        """Returns those of the attempt's file and of its manifest."""
        seconds = self._scenario.fsync_seconds * random.lognormvariate(0, _FSYNC_SIGMA)
        return seconds * _writes_storage(assignment, result), seconds / 2 * (not assignment.group_id)

    def _record_opens(self, worker_id: str, paths: Collection[str]) -> int:
        new_paths = set(paths) - self._opened_paths[worker_id]
        self._opened_paths[worker_id] |= new_paths
        return len(new_paths)

    def _send_requests(
        self, open_count: int, changes_per_open: float, callback: Callable[[], None], thread_count: int = _THREAD_COUNT
    ) -> None:
        if open_count <= 0:
            return callback()
        now, open_seconds = time.time(), self._open_seconds + changes_per_open * self._change_seconds
        self._busy_until = max(self._busy_until, now) + min(open_count, thread_count) * open_seconds
        seconds = self._busy_until - now + _LOOKUPS_PER_OPEN * self._scenario.lookup_seconds
        arguments = open_count - thread_count, changes_per_open, callback, thread_count
        asyncio.get_running_loop().call_later(seconds, self._send_requests, *arguments)


def _list_read_paths(task: Task) -> list[str]:
    if isinstance(task, SnapshotTask):
        return [file.path for file in task.files]
    splits = task.unpack_splits().file_splits.values() if isinstance(task, QueryTask) else ()
    paths = [(getattr(file, "bundle_entry", None) or file).path for file in list_intermediate_files(task)]
    return paths + [item.file.path for items in splits for item in items]


def _writes_storage(assignment: Assignment, result: TaskResult) -> bool:
    if assignment.group_id or isinstance(assignment.task, GroupCommit):
        return isinstance(assignment.task, MergeTask)
    return bool(result.files)
