"""Proves the last reads of a task on a store that reports a write late (journal/bugs/bug-late-write-report.md)."""

import itertools
import time
from collections import deque
from collections.abc import Hashable, Iterable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from partita.execution.context import TaskContext
from partita.execution.scan.snapshot import verify_unchanged
from partita.files.stores import select_store
from partita.model.errors import PartitaError
from partita.model.plan import Plan
from partita.model.task import FileSnapshot, PendingCheck, TaskResult
from partita.sources.versions import read_metadata

REPORT_SECONDS = 1.5
MAX_BATCH_SECONDS = 10.0
_BATCH_FILE_COUNT = 64
"""One listing of their directory answers for this many files, each of which would take two lookups."""
_MAX_BACKLOG_LENGTH = 256


def list_pending_checks(files: Iterable[FileSnapshot], context: TaskContext) -> tuple[PendingCheck, ...]:
    """Call it just before the task's own check of files, which proves the reads that are older than REPORT_SECONDS."""
    now = time.monotonic()
    delays = {
        (file.path, file.version): seconds
        for file in files
        if (seconds := context.read_times.get(file.path, now) + REPORT_SECONDS - now) > 0
        and select_store(file.path).may_miss_write(file.path, file.version)
    }
    return (PendingCheck(context.file_prefix, max(delays.values()), tuple(delays)),) if delays else ()


def list_deferred_paths(checks: Iterable[PendingCheck]) -> set[str]:
    """Returns the files for which checks replace the task's own. A weak version could be restored in between."""
    return {path for check in checks for path, version in check.versions if version != version.weaken()}


def run_checks(checks: Sequence[PendingCheck], plan: Plan, context: TaskContext) -> None:
    """The checks must be due. Raises like verify_unchanged.

    The inode proves the bytes, so a parent directory is looked up again only for a file that seems to have changed.
    """
    versions, metadata = [item for check in checks for item in check.versions], {}
    entry_count = max(source.max_directory_entry_count for source in plan.sources)
    with suppress(OSError):
        paths = sorted({path for path, _ in versions})
        metadata = read_metadata(paths, entry_count, trusts_directories=True, skips_missing=True)
    suspects = [
        (path, item) for path, item in versions if not (path in metadata and item.accepts(metadata[path].version))
    ]
    verify_unchanged(suspects, context, entry_count)


class CheckBacklog:
    """Lets an executor's later tasks run the checks of its earlier ones, so that few remain at the end of a stage."""

    def __init__(self) -> None:
        self._scope: Hashable = None
        self._checks: deque[tuple[float, PendingCheck]] = deque(maxlen=_MAX_BACKLOG_LENGTH)

    def run_due_checks(self, scope: Hashable, result: TaskResult, plan: Plan, context: TaskContext) -> TaskResult:
        """Returns result with the ids of the checks that passed. scope identifies the task's set.

        A check that fails or is forgotten stays pending, and a CheckTask repeats it.
        """
        if scope != self._scope:
            self._scope = scope
            self._checks.clear()
        now = time.monotonic()
        due_checks = self._take_due_checks(now)
        self._checks += ((now + check.delay_seconds, check) for check in result.pending_checks)
        if due_checks:
            with suppress(PartitaError):
                run_checks(due_checks, plan, context)
                return replace(result, passed_check_ids=tuple(check.attempt_id for check in due_checks))
        return result

    def _take_due_checks(self, now: float) -> list[PendingCheck]:
        checks = [check for _, check in itertools.takewhile(lambda item: item[0] <= now, self._checks)]
        is_full = sum(len(check.versions) for check in checks) >= _BATCH_FILE_COUNT
        if checks and (is_full or now - self._checks[0][0] >= MAX_BATCH_SECONDS):
            return [self._checks.popleft()[1] for _ in checks]
        return []
