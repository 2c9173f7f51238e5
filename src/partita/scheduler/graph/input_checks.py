"""The tasks that run a stage's pending checks, beside later stages and before the commit."""

import itertools
import math
from collections.abc import Sequence

from partita.model.plan import ROUTING_KEY_COUNT, KeyRange
from partita.model.task import CheckTask, PendingCheck, TaskResult
from partita.scheduler.graph.layout import TaskSpec

_TASK_FILE_COUNT = 256


def list_pending_checks(results: Sequence[TaskResult]) -> tuple[PendingCheck, ...]:
    passed_ids = {attempt_id for result in results for attempt_id in result.passed_check_ids}
    return tuple(check for result in results for check in result.pending_checks if check.attempt_id not in passed_ids)


def plan_check_tasks(checks: Sequence[PendingCheck]) -> list[TaskSpec]:
    """A key range stands for a share of the checks, so the tasks also cover those of a recomputed stage."""
    count = min(math.ceil(sum(len(check.versions) for check in checks) / _TASK_FILE_COUNT), len(checks))
    keys = (-(-index * ROUTING_KEY_COUNT // count) for index in range(count + 1))
    return [TaskSpec(KeyRange(start, end), 1) for start, end in itertools.pairwise(keys)]


def build_check_task(checks: tuple[PendingCheck, ...], key_range: KeyRange) -> CheckTask:
    start, end = (key * len(checks) // ROUTING_KEY_COUNT for key in (key_range.start, key_range.end))
    return CheckTask(checks[start:end])
