"""The record of a purge in the directory of each job that was unfinished at that time."""

import posixpath
from collections.abc import Iterable
from contextlib import suppress

import msgspec

from partita.model.record import Record
from partita.storage import layout
from partita.storage.interface import Storage, is_present, list_if_present

_PURGES_DIRECTORY = "purges"


class Purge(Record, frozen=True):
    """All paths are real paths."""

    table_path: str
    input_directories: frozenset[str]
    cache_fingerprints: frozenset[str] = frozenset()

    def covers_any(self, directories: set[str]) -> bool:
        has_table_files = any(f"{directory}/".startswith(f"{self.table_path}/") for directory in directories)
        return has_table_files or not self.input_directories.isdisjoint(directories)


def resolve_directories(storage: Storage, file_paths: Iterable[str]) -> set[str]:
    return set(map(storage.get_real_path, set(map(posixpath.dirname, file_paths))))


def record_purge(storage: Storage, purge: Purge) -> None:
    """Raises OSError."""
    content = msgspec.msgpack.encode(purge)
    for name in storage.list_directory(""):
        job_id = name.removeprefix(layout.JOB_DIRECTORY_PREFIX)
        if job_id != name and is_present(storage, layout.get_record_directory(job_id)):
            with suppress(FileNotFoundError, PermissionError):  # The job has ended, or no driver can run it.
                storage.create_directory(directory := f"{name}/{_PURGES_DIRECTORY}")
                storage.write_file(f"{directory}/{storage.generate_token()}", content)


def is_purged(storage: Storage, job_directory: str, fingerprint: str, file_paths: Iterable[str]) -> bool:
    """Whether a purge since the job's submission covers fingerprint or one of file_paths. Raises OSError."""
    directory = f"{job_directory}/{_PURGES_DIRECTORY}"
    storage.revalidate(directory)
    contents = [storage.read_file(f"{directory}/{name}") for name in list_if_present(storage, directory)]
    directories = resolve_directories(storage, file_paths) if contents else set()
    try:
        purges = [msgspec.msgpack.decode(content, type=Purge) for content in contents]
        return any(fingerprint in purge.cache_fingerprints or purge.covers_any(directories) for purge in purges)
    except msgspec.DecodeError:  # The record is being written.
        return True
