"""Decides which intermediate files are lost. One worker's report is never enough: its mount may be at fault."""

import math
from typing import NamedTuple

from partita.model.assignment import BlockedRead, ByteRange
from partita.scheduler.commands import CheckFile, ProbeStorage
from partita.scheduler.context import SchedulerContext
from partita.scheduler.events import FilesChecked
from partita.scheduler.graph.graph import JobGraph
from partita.scheduler.recovery.storage_requests import StorageRequests

_MAX_SUSPECT_COUNT = 128
_MAX_CLEARED_READ_COUNT = 4096
_SAMPLE_FILE_COUNT = 256
"""Files are often lost together, so each loss is followed by a sample of this many other files."""
_MAX_SAMPLING_CHECK_COUNT = 4
"""Below the driver's threads for reads that may block, so that no sample expires while it waits for a thread."""
_PROBE_INTERVAL_SECONDS = 1.0
_MAX_PROBE_GAP_SECONDS = 5.0
"""A longer time between two successful writes counts as an outage."""
_PROBES_PER_CHECK = 8
"""On a saturated mount a check takes longer than a probe, and later checks overtake it (journal/lost-files.md)."""
_PROBE_DECAY_FACTOR = 0.8


class _Suspect(NamedTuple):
    unreadable_since: float
    checked_since: float


class LossDetector:
    """The driver repeats each read that failed or blocks on a worker. The file is lost if that fails or blocks too."""

    def __init__(self, job_id: str, graph: JobGraph, requests: StorageRequests, context: SchedulerContext) -> None:
        self._job_id = job_id
        self._graph = graph
        self._requests = requests
        self._context = context
        self._suspects: dict[str, _Suspect] = {}
        self._cleared_at: dict[tuple[str, ByteRange | None], float] = {}
        self._corruption_reporters: dict[str, str] = {}
        self._unsampled_paths: list[str] = []
        self._remaining_sample_count = 0
        self._is_sample_due = False
        self._check_count = 0
        self._probed_at = self._writable_since = -math.inf
        self._probe_issued_at = 0.0
        self._probe_seconds = 0.0
        """The longest duration of the recent probes, except those of an outage."""

    @property
    def is_file_check_pending(self) -> bool:
        """Storage accepts writes, so a suspect file is read or found lost within lost_file_seconds."""
        return bool(self._suspects) and self._context.now - self._probed_at <= _MAX_PROBE_GAP_SECONDS

    def check_read(self, read: BlockedRead) -> None:
        """Repeat the read on the driver, unless that has succeeded since the read began."""
        now = self._context.now
        if read.path in self._suspects or len(self._suspects) >= _MAX_SUSPECT_COUNT:
            return
        is_cleared = self._cleared_at.get((read.path, read.byte_range), -math.inf) > now - read.seconds
        if not is_cleared and (size_bytes := self._graph.find_needed_file_size(read.path)) is not None:
            self._suspects[read.path] = _Suspect(now - read.seconds, now)
            self._check_count += 1
            self._requests.issue(CheckFile(self._job_id, read.path, size_bytes, read.byte_range), now)

    def confirm_corruption(self, path: str, worker_id: str) -> bool:
        """Return whether another worker has found the same file corrupt. The driver verifies no checksums."""
        return self._corruption_reporters.setdefault(path, worker_id) != worker_id

    def handle_timer(self) -> None:
        now = self._context.now
        oldest_suspect = next(iter(self._suspects.values()), None)
        is_due = oldest_suspect and now - max(oldest_suspect.checked_since, self._probed_at) >= _PROBE_INTERVAL_SECONDS
        if is_due and not self._requests.is_pending(ProbeStorage):
            self._probe_issued_at = now
            self._requests.issue(ProbeStorage(self._job_id), now)

    def find_lost_paths(self, event: FilesChecked) -> list[str]:
        """During a slow check, consumers may have finished, and their inputs may have been deleted for that reason."""
        command = event.command
        paths = self._list_expired_suspects() if isinstance(command, ProbeStorage) else event.lost_paths
        if isinstance(command, CheckFile):
            if (suspect := self._suspects.pop(command.path, None)) and not paths:
                self._context.passed_file_checks.append((suspect.checked_since, self._context.now))
            if len(self._cleared_at) >= _MAX_CLEARED_READ_COUNT:
                self._cleared_at.clear()
            self._cleared_at[command.path, command.byte_range] = self._context.now
            self._check_count -= 1
            self._start_samples()
        return [path for path in paths if self._graph.find_needed_file_size(path) is not None]

    def sample_other_files(self) -> None:
        """Call after a loss. The samples continue where the last ended."""
        self._remaining_sample_count = _SAMPLE_FILE_COUNT
        if not self._unsampled_paths and not self._suspects:
            self._unsampled_paths = self._graph.list_needed_paths()
        self._start_samples()

    def _start_samples(self) -> None:
        while self._remaining_sample_count and self._unsampled_paths and self._check_count < _MAX_SAMPLING_CHECK_COUNT:
            self._remaining_sample_count -= 1
            self.check_read(BlockedRead(self._unsampled_paths.pop(), None, 0.0))

    def _sample_beside_blocked_check(self) -> None:
        """Other lost files should begin their wait now, unless a saturated mount explains the check's duration."""
        now, oldest_suspect = self._context.now, next(iter(self._suspects.values()), None)
        usual_seconds = _PROBES_PER_CHECK * (now - self._probe_issued_at)
        if self._is_sample_due and oldest_suspect and now - oldest_suspect.checked_since >= usual_seconds:
            self._is_sample_due, self._unsampled_paths = False, self._graph.list_needed_paths()
            self.sample_other_files()

    def _list_expired_suspects(self) -> tuple[str, ...]:
        """Call after a successful write. A mount may block a read for minutes before it reports an error."""
        now, config = self._context.now, self._context.config
        if now - self._probed_at > _MAX_PROBE_GAP_SECONDS:
            self._writable_since, self._is_sample_due = now, True
        else:
            self._probe_seconds = max(now - self._probe_issued_at, _PROBE_DECAY_FACTOR * self._probe_seconds)
        self._probed_at = now
        self._sample_beside_blocked_check()
        check_seconds = max(config.file_check_seconds, _PROBES_PER_CHECK * self._probe_seconds)
        # A check may wait for a thread until the earlier checks have ended, which says nothing about its own file.
        checks, min_end = self._context.passed_file_checks, now - check_seconds
        queued_since = min((issued_at for issued_at, ended_at in checks if ended_at > min_end), default=math.inf)
        paths = tuple(
            path
            for path, suspect in self._suspects.items()
            if suspect.checked_since < queued_since
            and now - suspect.unreadable_since >= config.lost_file_seconds
            and now - max(suspect.checked_since, self._writable_since) >= check_seconds
        )
        for path in paths:
            del self._suspects[path]
        return paths
