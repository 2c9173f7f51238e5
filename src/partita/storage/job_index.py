"""An index of the jobs by submission time, so that status and gc need not list or read old jobs (journal/job-index.md).

A submission adds its entries before the job exists. An entry only selects a job to read, so a stale one is harmless.
Each is an empty file, in the directory of its day for ever and in the collection queue until gc is done with the job.
"""

import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from datetime import UTC, datetime
from typing import NamedTuple

from partita.model.errors import PartitaError
from partita.model.job import JobSpec
from partita.storage import layout
from partita.storage.commit_tickets import generate_private_directory
from partita.storage.interface import Storage, is_present, list_if_present, translate_storage_errors
from partita.storage.job_store import JobStore

_QUEUE_DIRECTORY = f"{layout.JOB_INDEX_DIRECTORY}/uncollected"
_COMPLETE_PATH = f"{layout.JOB_INDEX_DIRECTORY}/complete"
"""Exists once the jobs of earlier releases have entries too."""
_NAME_PATTERN = re.compile(r"([0-9]{1,17})-(query|write|overwrite)-([A-Za-z0-9][A-Za-z0-9_.:+-]{0,127})")


class IndexEntry(NamedTuple):
    submitted_microseconds: int
    kind: str
    """"query" if the rows only went to the client, "overwrite" if the job may hold a replaced output, else "write"."""
    job_id: str

    @property
    def name(self) -> str:
        return f"{self.submitted_microseconds}-{self.kind}-{self.job_id}"

    @property
    def submitted_at(self) -> float:
        return self.submitted_microseconds / 1e6


def build_entry(spec: JobSpec) -> IndexEntry:
    is_query = layout.UNPUBLISHED_DIRECTORY_PATTERN.search(spec.output_path)
    kind = "query" if is_query else "overwrite" if spec.overwrite else "write"
    return IndexEntry(int(spec.submitted_at * 1e6), kind, spec.job_id)


def add_entries(storage: Storage, entries: Iterable[IndexEntry]) -> None:
    """Makes them durable. The queue comes first, because update_index does not repeat an entry that its day has."""
    names_by_directory: dict[str, list[str]] = {}
    for entry in entries:
        day = datetime.fromtimestamp(entry.submitted_at, UTC).strftime("%Y%m%d")
        for path in (_QUEUE_DIRECTORY, f"{layout.JOB_INDEX_DIRECTORY}/{day}"):
            names_by_directory.setdefault(path, []).append(entry.name)
    for path, names in names_by_directory.items():
        if not is_present(storage, path):
            _create_directory(storage, path)
        with storage.open_directory(path) as directory:
            directory.run_parallel(directory.create_empty_file, names)
            directory.sync_directory("")


@translate_storage_errors()
def update_index(storage: Storage, job_ids: Iterable[str]) -> None:
    """Adds entries for those of job_ids, which are all jobs, that have none, and marks the index as complete."""
    add_entries(storage, read_entries(storage, set(job_ids) - {entry.job_id for entry in iterate_entries(storage)}))
    _create_directory(storage, _COMPLETE_PATH)


@translate_storage_errors()
def is_index_complete(storage: Storage) -> bool:
    with suppress(PermissionError):
        return is_present(storage, _COMPLETE_PATH)
    return False


@translate_storage_errors()
def read_entries(storage: Storage, job_ids: Iterable[str]) -> list[IndexEntry]:
    """Builds the entries from the jobs' records. gc visits a job whose spec is unreadable, and so reports it."""

    def read_entry(job_id: str) -> IndexEntry | None:
        store = JobStore(storage, job_id)
        with suppress(PartitaError):
            return build_entry(store.read_spec())._replace(job_id=job_id)
        with suppress(FileNotFoundError):
            return IndexEntry(int(storage.get_info(store.record_directory).modified_at * 1e6), "overwrite", job_id)
        return None

    return list(filter(None, storage.run_parallel(read_entry, sorted(job_ids))))


def iterate_entries(storage: Storage) -> Iterator[IndexEntry]:
    """Yields the newest first, and lists a day only when its turn comes."""
    with translate_storage_errors():
        for day in sorted(filter(str.isdecimal, list_if_present(storage, layout.JOB_INDEX_DIRECTORY)), reverse=True):
            yield from sorted(_list_entries(storage, f"{layout.JOB_INDEX_DIRECTORY}/{day}"), reverse=True)


def list_queued_entries(storage: Storage) -> list[IndexEntry]:
    return _list_entries(storage, _QUEUE_DIRECTORY)


def dequeue_entry(storage: Storage, entry: IndexEntry) -> None:
    with suppress(FileNotFoundError):
        storage.remove_file(f"{_QUEUE_DIRECTORY}/{entry.name}")


def postpone_entry(storage: Storage, entry: IndexEntry) -> None:
    """For a job whose replaced output is gone: gc need not visit it again before the end of the retention period."""
    with suppress(FileNotFoundError):
        storage.rename(f"{_QUEUE_DIRECTORY}/{entry.name}", f"{_QUEUE_DIRECTORY}/{entry._replace(kind='write').name}")


def _create_directory(storage: Storage, path: str) -> None:
    with storage.open_directory("") as root:
        root.get_info(layout.JOBS_DIRECTORY)  # Raises if the file system is not mounted.
        for directory_path, parent_path in ((layout.JOB_INDEX_DIRECTORY, ""), (path, layout.JOB_INDEX_DIRECTORY)):
            if not storage.shares_new_entries:
                root.create_directory(directory_path)
            elif not is_present(root, directory_path):
                _create_shared_directory(storage, directory_path)
            root.sync_directory(parent_path)


def _create_shared_directory(storage: Storage, path: str) -> None:
    """By a rename: after a crash between mkdir and chmod, no other user could add an entry, and so submit a job."""
    storage.create_directory(private_path := generate_private_directory(storage))
    storage.create_empty_file(f"{private_path}/placeholder")  # Another rename would replace an empty directory.
    try:
        storage.rename(private_path, path)
    except OSError:  # private_path is left to gc: after a resent rename, a cached entry leads to the index.
        if not is_present(storage, path):
            raise


def _list_entries(storage: Storage, path: str) -> list[IndexEntry]:
    matches = filter(None, map(_NAME_PATTERN.fullmatch, list_if_present(storage, path)))
    return [IndexEntry(int(match[1]), match[2], match[3]) for match in matches]
