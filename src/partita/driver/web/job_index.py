"""Summaries of all jobs on storage, cached so that the number of open pages does not affect storage traffic."""

import asyncio
import time

from msgspec.structs import replace

from partita.control.process import run_in_thread
from partita.model.errors import CorruptRecordError, FormatVersionError, PartitaError, UsageError
from partita.model.job import JobHistory, Resumption
from partita.model.record import Record
from partita.model.status import JobStatus
from partita.storage.interface import list_if_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage
from partita.storage.reports import read_status
from partita.storage.submission import list_job_ids

_REFRESH_INTERVAL_SECONDS = 10.0
_REFRESH_TIMEOUT_SECONDS = 3.0


class JobSummary(Record, frozen=True):
    status: JobStatus
    user: str = ""
    submitted_at: float | None = None

    def matches_search(self, search: str) -> bool:
        text = f"{self.status.job_id} {self.user} {self.status.state} {self.status.output_path}".casefold()
        return all(word in text for word in search.casefold().split())


def read_stored_status(store: JobStore, history: JobHistory) -> JobStatus:
    """Also describes a job for which no driver has stored a status."""
    status = history.correct_status(read_status(store, history, JobStatus) or JobStatus(store.job_id, "pending"))
    decision = history.final_decision
    return replace(status, finished_at=(decision.decided_at or status.finished_at) if decision else None)


def count_runs(history: JobHistory) -> int:
    return 1 + sum(isinstance(decision, Resumption) for decision in history.decisions)


class JobIndex:
    def __init__(self) -> None:
        self.errors: list[str] = []
        """Why the latest result of list_jobs may be incomplete."""
        self._entries: dict[str, tuple[int, JobSummary]] = {}
        """By job id, with the hash of the names in the record directory, which every decision changes."""
        self._refresh: asyncio.Future[None] | None = None
        self._expires_at = 0.0
        self._live_job_ids: set[str] = set()

    async def list_jobs(self, storage: PosixStorage, live_statuses: list[JobStatus]) -> list[JobSummary]:
        """While the mount hangs, one thread is blocked, and the result has the cached and the live jobs."""
        live_job_ids = {status.job_id for status in live_statuses}
        is_outdated = time.monotonic() > self._expires_at or live_job_ids != self._live_job_ids
        if self._refresh is None or (self._refresh.done() and is_outdated):
            self._refresh, self._live_job_ids = run_in_thread(self._read_entries, storage), live_job_ids
        _, pending = await asyncio.wait([self._refresh], timeout=_REFRESH_TIMEOUT_SECONDS)
        if pending:
            self.errors = [f"storage has not listed its jobs within {_REFRESH_TIMEOUT_SECONDS:g} seconds"]
        summaries = {job_id: summary for job_id, (_, summary) in self._entries.items()}
        for status in live_statuses:
            summary = summaries.get(status.job_id, JobSummary(status))
            summaries[status.job_id] = replace(summary, status=_remove_details(status, summary.status.output_path))
        return list(summaries.values())

    def _read_entries(self, storage: PosixStorage) -> None:
        entries, errors = {}, []

        @translate_storage_errors()
        def read_entry(job_id: str) -> None:
            try:
                store = JobStore(storage, job_id)
                names_hash = hash(frozenset(list_if_present(storage, store.record_directory)))
                cached = self._entries.get(job_id)
                entries[job_id] = cached if cached and cached[0] == names_hash else (names_hash, _read_summary(store))
            except (CorruptRecordError, FormatVersionError, UsageError) as error:
                errors.append(str(error))

        try:
            storage.run_parallel(read_entry, list_job_ids(storage))
            self._entries = entries
        except PartitaError as error:
            errors.append(str(error))
        self.errors, self._expires_at = errors, time.monotonic() + _REFRESH_INTERVAL_SECONDS


def _read_summary(store: JobStore) -> JobSummary:
    spec = store.read_spec()
    status = read_stored_status(store, store.read_history())
    return JobSummary(
        replace(_remove_details(status, spec.output_path), priority=spec.priority), spec.user, spec.submitted_at
    )


def _remove_details(status: JobStatus, output_path: str) -> JobStatus:
    return replace(status, output_path=output_path, stages=(), ledger=(), skipped_files={}, error=None)
