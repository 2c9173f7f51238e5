"""A log entry in the job directory, whose link count shows whether a log has it, wherever that table now is.

A link count may be cached, so only two values prove anything. The entry has two names here from its staging on, and
never more: a count of 3 proves a link in a log. A count of 1 arises only after the removal of the name that drivers
link from, and so proves that no log will get one.
"""

import errno
from contextlib import suppress

from partita.model.job import CommitIntent
from partita.storage.delta.log import STAGED_ENTRY_NAME, compute_entry_hash
from partita.storage.interface import Storage, is_present
from partita.storage.job_store import JobStore
from partita.storage.layout import OUTPUT_MANIFEST_NAME, SECOND_LINK_SUFFIX
from partita.storage.reserve import ignore_full_storage
from partita.storage.staging import get_private_path

_REFUSED_SUFFIX = ".refused"
_OWN_LINK_COUNT = 2
_PROBE_COUNT = 3
"""Odd, so that a repeated call starts in the other state. Only its first count may be a new one."""


class StagedEntry:
    """Methods raise OSError if the result is unknown, and may then be repeated."""

    def __init__(self, store: JobStore, intent: CommitIntent) -> None:
        assert intent.table is not None
        self._storage, self._directory_path = store.storage, store.job_directory
        self._record_directory, self._expected_hash = store.record_directory, intent.table.entry_hash
        self._name = get_private_path(intent.staging_directory, STAGED_ENTRY_NAME)
        self._second_name, self._withdrawn_name = self._name + SECOND_LINK_SUFFIX, f"{self._name}.withdrawn"
        self._manifest_name = get_private_path(intent.staging_directory, OUTPUT_MANIFEST_NAME)
        self._has_format_2 = not intent.table.write_id
        """Its second name lies in the version's directory, so the count never reaches 1."""
        self.path = f"{store.job_directory}/{self._name}"

    def is_linked(self) -> bool:
        """False may be outdated."""
        return _read_link_count(self._storage, self.path) > _OWN_LINK_COUNT

    def is_withdrawn(self) -> bool:
        """False if someone has removed the job directory: the log may still show the outcome."""
        with suppress(FileNotFoundError), self._storage.open_directory(self._directory_path) as directory:
            directory.get_info(self._withdrawn_name if self._has_format_2 else self._second_name)
            return not is_present(directory, self._name)
        return False

    def mark_refused(self) -> None:
        """Renames a link that is no longer needed, because a quota may allow no new name."""
        with suppress(FileNotFoundError), ignore_full_storage():
            self._storage.rename(f"{self._directory_path}/{self._manifest_name}", self.path + _REFUSED_SUFFIX)

    def is_refused(self) -> bool:
        return is_present(self._storage, self.path + _REFUSED_SUFFIX)

    def is_damaged(self) -> bool:
        with suppress(FileNotFoundError, PermissionError):
            return self._expected_hash not in ("", compute_entry_hash(self._storage.read_file(self.path)))
        return False

    def is_lost(self) -> bool:
        """All its names in the job directory were removed, so no driver can link it."""
        with self._storage.open_directory("") as root:
            root.get_info(self._record_directory)  # Raises if the file system is not mounted.
            names = (self._name, self._second_name, self._withdrawn_name)
            return not any(is_present(root, f"{self._directory_path}/{name}") for name in names)

    def withdraw(self) -> bool:
        """Prevent any further link into a log. Return False if a log already has the entry."""
        with self._storage.open_directory(self._directory_path) as directory:
            with suppress(FileNotFoundError):
                directory.rename(self._name, self._withdrawn_name)
            directory.sync_directory("")
            if self._has_format_2:
                return _read_link_count(directory, self._withdrawn_name) <= _OWN_LINK_COUNT
            for _ in range(_PROBE_COUNT):
                if (link_count := _read_link_count(directory, self._second_name)) != _OWN_LINK_COUNT:
                    return link_count < _OWN_LINK_COUNT
                try:
                    directory.link(self._second_name, self._withdrawn_name)
                except FileExistsError:
                    directory.remove_file(self._withdrawn_name)
        raise OSError(errno.ESTALE, "the link count does not change, so the mount has cached it", self.path)


def _read_link_count(storage: Storage, path: str) -> int:
    storage.revalidate(path)
    return storage.get_info(path).link_count
