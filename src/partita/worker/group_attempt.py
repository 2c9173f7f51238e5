"""The order of the subtasks in one attempt of a group. It uses no process, file or clock."""

import itertools
import math
import os
import re
from collections import Counter, deque
from collections.abc import Iterator

from msgspec.structs import replace

from partita.model.assignment import Assignment, AttemptFailure
from partita.model.job import TaskManifest, TaskRecord
from partita.model.plan import KeyRange
from partita.model.task import GroupCleanup, GroupCommit, GroupTask, MergeTask, QueryTask, Task, TaskResult

_SUBTASK_SUFFIX = re.compile(r"-sub\d+$")
_MAX_SUBTASK_RETRY_COUNT = 1
"""Otherwise a rare storage error would fail most attempts of a group of 200 subtasks."""


def parse_group_id(attempt_id: str) -> str:
    """Returns the id of a subtask's group, and any other id unchanged."""
    return _SUBTASK_SUFFIX.sub("", attempt_id)


class GroupAttempt:
    """Runs all loads, then all merges, then the commit, and after any outcome a cleanup."""

    def __init__(self, assignment: Assignment, task: GroupTask) -> None:
        self.attempt = assignment.attempt
        self.outcome: TaskRecord | AttemptFailure | None = None
        self.running: dict[str, int] = {}
        """The index of each running subtask by its attempt id, in the order of their starts."""
        self._assignment = assignment
        self._task = task
        self._subtasks: list[Task] = list(task.loads)
        self._pending = deque(range(len(task.loads)))
        self._results: dict[int, TaskResult] = {}
        self._failure_counts: Counter[int] = Counter()
        self._numbers = itertools.count()
        self._written_paths: list[str] = []
        self._has_merges = False
        self._add_next_subtasks()

    @property
    def has_pending_subtask(self) -> bool:
        return bool(self._pending)

    @property
    def has_started_all_merges(self) -> bool:
        """It then never needs more slots than now, unless a subtask fails."""
        return self._has_merges and not self._pending

    def compute_progress(self, subtask_progress: dict[str, float]) -> float:
        """The loads and the merges count half each."""
        progress = dict.fromkeys(self._results, 1.0)
        progress |= {index: subtask_progress.get(attempt_id, 0) for attempt_id, index in self.running.items()}
        counts = len(self._task.loads), len(self._subtasks) - len(self._task.loads)
        return min(sum(value / 2 / counts[index >= counts[0]] for index, value in progress.items()), 1.0)

    def start_subtask(self) -> Assignment:
        """The commit has the group's own attempt id, which goes into the manifest."""
        index, group_id = self._pending.popleft(), self.attempt.attempt_id
        is_commit = isinstance(task := self._subtasks[index], GroupCommit)
        attempt_id = group_id if is_commit else f"{group_id}-sub{next(self._numbers)}"
        self.running[attempt_id] = index
        if isinstance(task, MergeTask):
            self._written_paths.append(f"{attempt_id}-0.exchange")
        elif is_commit:
            self._written_paths = []  # From now on a manifest may name them.
        attempt = replace(self.attempt, attempt_id=attempt_id, slot_count=1)
        assignment = replace(self._assignment, is_repeated=self._assignment.is_repeated and not self._results)
        return replace(assignment, attempt=attempt, task=task, group_id="" if is_commit else group_id)

    def finish_subtask(self, attempt_id: str, outcome: TaskRecord | AttemptFailure) -> None:
        """A subtask that was aborted runs again. Any record but a subtask's own holds the name of the group's task."""
        index = self.running.pop(attempt_id)
        if self.outcome is not None and not isinstance(self._subtasks[index], GroupCleanup):
            return
        if isinstance(outcome, AttemptFailure):
            self._failure_counts[index] += outcome.kind != "aborted"
            is_local = outcome.path is not None and os.path.isabs(outcome.path)
            may_succeed = outcome.kind in ("aborted", "crash", "storage") and outcome.path is None
            if may_succeed and self._failure_counts[index] <= _MAX_SUBTASK_RETRY_COUNT:
                self._pending.appendleft(index)
            else:
                self.end(replace(outcome, kind="disk", path=None, byte_range=None) if is_local else outcome)
        elif isinstance(outcome, TaskManifest) and outcome.attempt_id == attempt_id != self.attempt.attempt_id:
            self._results[index] = outcome.result
            self._add_next_subtasks()
        else:
            self.end(outcome)

    def end(self, outcome: TaskRecord | AttemptFailure) -> None:
        """Leaves only the cleanup pending. The caller must abort the running subtasks before it starts that."""
        if self.outcome is None:
            self.outcome = outcome
            self._pending = deque([len(self._subtasks)])
            self._subtasks.append(GroupCleanup(tuple(self._written_paths)))

    def _add_next_subtasks(self) -> None:
        if self._pending or self.running or self.outcome is not None:
            return
        results = [self._results[index] for index in range(len(self._subtasks))]
        subtasks: list[Task] = []
        if not self._has_merges:
            self._has_merges = True
            subtasks += _iterate_merges(self._task, results)
        if not subtasks:
            loads = self._task.loads
            stage_index = loads[0].stage_index if loads and isinstance(loads[0], QueryTask) else None
            subtasks = [GroupCommit(stage_index, tuple(results[: len(loads)]), tuple(results[len(loads) :]))]
        self._pending.extend(range(len(self._subtasks), len(self._subtasks) + len(subtasks)))
        self._subtasks += subtasks


def _iterate_merges(task: GroupTask, loads: list[TaskResult]) -> Iterator[MergeTask]:
    """They depend only on the task and on the rows of its loads, so every attempt writes the same files."""
    files = [file for load in loads for file in load.exchange_files]
    key_sizes: Counter[int] = Counter()
    for load in loads:
        key_sizes.update(load.histogram.hot_keys if load.histogram else ())
    part_counts = {
        key: math.ceil(size / task.max_key_bytes) for key, size in key_sizes.items() if size > task.max_key_bytes
    }
    for merge in task.merges:
        start, end = merge.key_range.start, merge.key_range.end
        cuts = {cut for key in part_counts if start <= key < end for cut in (key, key + 1)}
        for key_range in itertools.starmap(KeyRange, itertools.pairwise(sorted({start, end} | cuts))):
            merged_files = tuple(file for file in files if file.key_range.overlaps(key_range))
            count = min(part_counts.get(key_range.start, 1), len(merged_files))
            for index in range(count):
                yield replace(merge, key_range=key_range, exchange_files=merged_files[index::count])
