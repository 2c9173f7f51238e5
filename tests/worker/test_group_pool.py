"""Which subtasks run on a worker's slots. The base pool is replaced by one whose attempts the test ends."""

import asyncio

from partita.control.messages import AttemptReport
from partita.model.assignment import Assignment, Attempt, AttemptFailure, BlockedRead
from partita.model.job import TaskManifest
from partita.model.plan import ALL_KEYS, KeyRange
from partita.model.task import (
    CopyTask,
    ExchangeFile,
    GroupCleanup,
    GroupTask,
    KeyHistogram,
    MergeTask,
    SnapshotTask,
    TaskResult,
)
from partita.worker.group_attempt import GroupAttempt
from partita.worker.group_pool import GroupPool
from partita.worker.pool import ExecutorPool

SLOT_COUNT = 3
FILE = ExchangeFile("/local", 1, "", 1, ALL_KEYS)
GROUP = GroupTask(
    (CopyTask(ALL_KEYS, ()),) * 4, (MergeTask(0, KeyRange(0, 9), ()), MergeTask(0, KeyRange(9, 20), ())), 100
)


class ManualPool(ExecutorPool):
    def get_attempts(self) -> tuple[Attempt, ...]:
        return tuple(assignment.attempt for assignment in self.assignments.values())

    def start_attempt(self, storage_directory: str, worker_id: str, assignment: Assignment) -> None:
        self.assignments[assignment.attempt.attempt_id] = assignment
        held_attempts = [item.attempt for item in self.assignments.values() if not isinstance(item.task, GroupCleanup)]
        assert sum(attempt.slot_count for attempt in held_attempts) <= SLOT_COUNT

    def abort_attempt(self, attempt_id: str, reason: str) -> None:
        self._report_attempt(
            AttemptReport(self.assignments.pop(attempt_id).attempt, failure=AttemptFailure("aborted", reason))
        )


class Worker(GroupPool, ManualPool):
    def __init__(self) -> None:
        self.reports: list[AttemptReport] = []
        self.assignments: dict[str, Assignment] = {}
        super().__init__(None, SLOT_COUNT, 1 << 30, None, self.reports.append)

    def start_task(self, attempt_id: str, task, slot_count: int = 1) -> None:
        self.start_attempt("", "", Assignment(Attempt("job", "task", 0, attempt_id, slot_count), task, ""))

    async def end_attempt(self, attempt_id: str, failure: AttemptFailure | None = None) -> None:
        manifest = TaskManifest("task", 0, attempt_id, "", TaskResult(exchange_file=FILE))
        attempt = self.assignments.pop(attempt_id).attempt
        self._report_attempt(AttemptReport(attempt, None if failure else manifest, failure))
        await asyncio.sleep(0)

    async def run_until(self, task_type: type) -> list[str]:
        while not (ids := [key for key, item in self.assignments.items() if isinstance(item.task, task_type)]):
            await self.end_attempt(next(key for key in self.assignments if key.startswith("group")))
        return ids


def test_other_attempts_take_slots_from_the_newest_subtasks() -> None:
    async def run() -> None:
        worker = Worker()
        worker.start_task("group", GROUP, SLOT_COUNT)
        worker.start_task("other", SnapshotTask(0, ()), 2)
        await asyncio.sleep(0)
        assert list(worker.assignments) == ["group-sub0", "other"]
        assert [attempt.attempt_id for attempt in worker.get_attempts()] == ["other", "group"]

        (cleanup_id,) = await worker.run_until(GroupCleanup)
        assert worker.assignments[cleanup_id].task.paths == ()
        assert [(report.attempt.slot_count, report.record.attempt_id) for report in worker.reports] == [(3, "group")]

    asyncio.run(run())


def test_group_is_ending_only_once_all_its_merges_have_started() -> None:
    async def run() -> None:
        worker = Worker()
        worker.start_task("other", SnapshotTask(0, ()), SLOT_COUNT - 1)
        worker.start_task("group", GROUP, SLOT_COUNT)
        while not isinstance((subtask := list(worker.assignments.values())[-1]).task, MergeTask):
            assert worker.list_ending_group_ids() == ()
            await worker.end_attempt(subtask.attempt.attempt_id)
        assert worker.list_ending_group_ids() == ()
        await worker.end_attempt(subtask.attempt.attempt_id)
        assert worker.list_ending_group_ids() == ("group",)

    asyncio.run(run())


def test_failed_group_stops_its_subtasks_and_removes_their_files() -> None:
    async def run() -> None:
        worker = Worker()
        worker.start_task("group", GROUP, SLOT_COUNT)
        first_id, second_id = await worker.run_until(MergeTask)
        await worker.end_attempt(first_id, AttemptFailure("intermediate", "damaged", FILE.path))

        assert [report.failure for report in worker.reports] == [AttemptFailure("disk", "damaged")]
        ((cleanup_id, cleanup),) = worker.assignments.items()
        assert cleanup.task.paths == (f"{first_id}-0.exchange", f"{second_id}-0.exchange")
        await worker.end_attempt(cleanup_id)
        assert (len(worker.reports), worker.get_attempts(), worker.assignments) == (1, (), {})

    asyncio.run(run())


def test_cleanup_runs_on_a_full_worker() -> None:
    async def run() -> None:
        worker = Worker()
        worker.start_task("group", GROUP, SLOT_COUNT)
        worker.abort_attempt("group", "stopped")
        worker.start_task("first", SnapshotTask(0, ()), SLOT_COUNT)
        await asyncio.sleep(0)
        await worker.end_attempt("first")
        worker.start_task("second", SnapshotTask(0, ()), SLOT_COUNT)
        assert list(worker.assignments) == ["group-sub3", "second"]
        assert worker.assignments["group-sub3"].task == GroupCleanup(())

    asyncio.run(run())


def test_blocked_reads_of_subtasks_are_those_of_their_group() -> None:
    worker, reads = Worker(), [BlockedRead(path, None, 6.0) for path in "ab"]
    worker.start_task("group", GROUP, SLOT_COUNT)
    for assignment, read in zip(worker.assignments.values(), reads, strict=False):
        worker.blocked_reads.set_reads(assignment.attempt, (read,))
    (blocked,) = worker.blocked_reads.list_attempts()
    assert (blocked.attempt.attempt_id, [read.path for read in blocked.reads]) == ("group", ["a", "b"])


def test_hot_key_of_a_scan_group_is_divided_among_merges() -> None:
    group = GroupAttempt(Assignment(Attempt("job", "task", 0, "group"), GROUP, ""), GROUP)
    for index, load in enumerate([group.start_subtask() for _ in GROUP.loads]):
        file, attempt_id = ExchangeFile(f"/{index}", 1, "", 1, ALL_KEYS), load.attempt.attempt_id
        result = TaskResult(exchange_file=file, histogram=KeyHistogram(b"", b"", {3: 40, 15: 20}))
        group.finish_subtask(attempt_id, TaskManifest("task", 0, attempt_id, "", result))
    merges = []
    while group.has_pending_subtask:
        task = group.start_subtask().task
        merges.append((task.key_range.start, task.key_range.end, "".join(file.path for file in task.exchange_files)))
    assert merges == [(0, 3, "/0/1/2/3"), (3, 4, "/0/2"), (3, 4, "/1/3"), (4, 9, "/0/1/2/3"), (9, 20, "/0/1/2/3")]
