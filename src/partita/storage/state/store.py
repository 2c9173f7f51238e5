"""The state directory: immutable entries that appear atomically, and that any process may remove at any time."""

import re
from collections.abc import Mapping
from contextlib import suppress
from typing import NamedTuple

from partita.storage import layout
from partita.storage.cleanup import remove_tree
from partita.storage.interface import Storage, is_present, list_if_present

_ENTRY_PATTERN = re.compile(rf"(incomplete|removed|(?:run|catalog)\d+-.+)-{layout.TOKEN_PATTERN.pattern}-(\d+)")
_INCOMPLETE_KEY = "incomplete"
_REMOVED_KEY = "removed"
_JOB_MARKER_PREFIX = "job-"
_ABANDONED_AFTER_SECONDS = 3600.0


class StateEntry(NamedTuple):
    """A directory named KEY-TOKEN-SIZE, so that one listing gives the size of all state."""

    name: str
    key: str
    size_bytes: int

    def get_path(self, file_name: str = "") -> str:
        """Return a path relative to the storage directory."""
        return f"{layout.STATE_DIRECTORY}/{self.name}/{file_name}".rstrip("/")


def parse_entry_name(name: str) -> StateEntry | None:
    match = _ENTRY_PATTERN.fullmatch(name)
    return StateEntry(name, match[1], int(match[2])) if match else None


class StateStore:
    """Only the user who runs the cluster can open the directory. Methods raise OSError.

    A power loss can leave an entry incomplete, so readers must verify its content.
    """

    def __init__(self, storage: Storage) -> None:
        self.storage = storage

    def list_entries(self, key_prefix: str = "") -> list[StateEntry]:
        entries = map(parse_entry_name, sorted(list_if_present(self.storage, layout.STATE_DIRECTORY)))
        return [entry for entry in entries if entry and entry.key.startswith(key_prefix)]

    def publish_entry(
        self, key: str, contents: Mapping[str, bytes], linked_sizes: Mapping[str, int] | None = None
    ) -> StateEntry:
        """Write contents by file name, and link each path of linked_sizes under its base name."""
        storage, linked_sizes = self.storage, linked_sizes or {}
        size_bytes = sum(map(len, contents.values())) + sum(linked_sizes.values())
        incomplete, entry = (self._build_entry(entry_key, size_bytes) for entry_key in (_INCOMPLETE_KEY, key))
        if not is_present(storage, layout.STATE_DIRECTORY):  # create_directory would share it with the group again.
            storage.create_directory(layout.STATE_DIRECTORY)
        storage.restrict_mode(layout.STATE_DIRECTORY, 0o077)
        try:
            storage.create_directory(incomplete.get_path())
            for name, content in contents.items():
                storage.write_file(incomplete.get_path(name), content)
            storage.run_parallel(
                lambda path: storage.link(path, incomplete.get_path(path.rpartition("/")[2])),
                list(linked_sizes),
                is_latency_bound=True,
            )
            storage.rename(incomplete.get_path(), entry.get_path())
        except OSError:
            with suppress(OSError):
                self.remove_entry(incomplete)
            raise
        return entry

    def mark_used(self, entry: StateEntry, job_id: str) -> None:
        """Postpone the entry's eviction. The marker changes the modification time of its directory."""
        self.storage.create_empty_file(entry.get_path(_JOB_MARKER_PREFIX + job_id))
        for name, is_job_open in self._list_job_markers(entry):
            if not is_job_open:
                with suppress(FileNotFoundError):
                    self.storage.remove_file(entry.get_path(name))

    def remove_entry(self, entry: StateEntry) -> int:
        """Return the number of removed files. The entry may be absent."""
        removed = entry if entry.key == _REMOVED_KEY else self._build_entry(_REMOVED_KEY, entry.size_bytes)
        if removed != entry:
            with suppress(FileNotFoundError):
                self.storage.rename(entry.get_path(), removed.get_path())
        return remove_tree(self.storage, removed.get_path(), is_intermediate=True)

    def remove_unless_used(self, entry: StateEntry, ignored_job_id: str) -> int:
        """Like remove_entry, but keep an entry that another unfinished job has marked."""
        if self._is_used(entry, ignored_job_id):
            return 0
        removed = self._build_entry(_REMOVED_KEY, entry.size_bytes)
        with suppress(FileNotFoundError):
            self.storage.rename(entry.get_path(), removed.get_path())
            if self._is_used(removed, ignored_job_id):  # No job can mark it after the rename.
                self.storage.rename(removed.get_path(), entry.get_path())
                return 0
        return self.remove_entry(removed)

    def remove_unpublished_entries(self) -> None:
        """Remove what interrupted publications and removals left behind. A running publication then fails."""
        for entry in self.list_entries():
            if entry.key in (_INCOMPLETE_KEY, _REMOVED_KEY):
                self.remove_entry(entry)

    def evict_entries(self, now: float, max_idle_seconds: float, max_bytes: float, ended_job_id: str = "") -> int:
        """Remove the idle entries, and the least recently used ones beyond max_bytes. Return the file count.

        An entry that an unfinished job uses is kept beyond max_bytes, like that job's own files.
        """

        def read_usage(entry: StateEntry) -> tuple[float, StateEntry] | None:
            with suppress(FileNotFoundError):
                return now - self.storage.get_info(entry.get_path()).modified_at, entry
            return None

        idle_limits = {_REMOVED_KEY: 0.0, _INCOMPLETE_KEY: min(_ABANDONED_AFTER_SECONDS, max_idle_seconds)}
        usages = self.storage.run_parallel(read_usage, self.list_entries(), is_latency_bound=True)
        kept_bytes = file_count = 0
        for idle_seconds, entry in sorted(filter(None, usages)):
            is_idle = max(idle_seconds, 0.0) >= idle_limits.get(entry.key, max_idle_seconds)
            if is_idle:
                file_count += self.remove_entry(entry)
            elif kept_bytes + entry.size_bytes > max_bytes:
                file_count += self.remove_unless_used(entry, ended_job_id)
            else:
                kept_bytes += entry.size_bytes
        return file_count

    def _is_used(self, entry: StateEntry, ignored_job_id: str) -> bool:
        markers = self._list_job_markers(entry)
        return any(is_job_open and name != _JOB_MARKER_PREFIX + ignored_job_id for name, is_job_open in markers)

    def _list_job_markers(self, entry: StateEntry) -> list[tuple[str, bool]]:
        """Return each name, and whether its job still has a job directory."""
        return [
            (name, is_present(self.storage, layout.get_job_directory(name.removeprefix(_JOB_MARKER_PREFIX))))
            for name in list_if_present(self.storage, entry.get_path())
            if name.startswith(_JOB_MARKER_PREFIX)
        ]

    def _build_entry(self, key: str, size_bytes: int) -> StateEntry:
        return StateEntry(f"{key}-{self.storage.generate_token()}-{size_bytes}", key, size_bytes)
