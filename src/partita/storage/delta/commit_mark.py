"""Shows the loss of a table's last log entries. Without the mark, the rest equals the files of an unfinished commit."""

import posixpath
import sys
from contextlib import suppress

from partita.storage.delta import log
from partita.storage.interface import FileTree, is_present, list_if_present
from partita.storage.output_manifest import find_manifest_header
from partita.storage.reserve import ignore_full_storage

COMMIT_MARK_NAME = "_committed"
_FIRST_MARKED_FORMAT = 5


def mark_committed(table: FileTree, directory: str, umask: int) -> None:
    """Call once the log entry of the version in directory is durable. Full storage must not delay the outcome."""
    with ignore_full_storage(), suppress(PermissionError, FileNotFoundError, NotADirectoryError):
        table.create_empty_file(path := f"{directory}/{COMMIT_MARK_NAME}")
        table.restrict_mode(path, umask)
        table.sync_directory(directory)


def has_commit_mark(storage: FileTree, directory: str) -> bool:
    with suppress(PermissionError, NotADirectoryError):
        return is_present(storage, f"{directory}/{COMMIT_MARK_NAME}")
    return False


def is_discarded(table: FileTree, version: int) -> bool:
    """Whether the mark of version was removed, which discards a version that has no log entry."""
    names = list_if_present(table, log.DATA_DIRECTORY)
    commits = (commit for commit in log.parse_commit_directories(names, version) if commit[0] == version)
    directories = [log.get_commit_directory(*commit) for commit in commits]
    headers = filter(None, (find_manifest_header(table, directory) for directory in directories))
    return not any(has_commit_mark(table, directory) for directory in directories) and any(
        header.format_version >= _FIRST_MARKED_FORMAT for header in headers
    )


def find_later_commit(
    storage: FileTree, table_path: str, min_version: int, ignored_job_id: str
) -> tuple[int, str] | None:
    """Return the last version, at least min_version, that may have been committed, and what to say if it has no entry.

    0.6.0 and earlier wrote no mark, so each of their directories counts, unless its link is pending or it belongs to
    ignored_job_id.
    """
    with suppress(PermissionError, NotADirectoryError):
        names = list_if_present(storage, posixpath.join(table_path, log.DATA_DIRECTORY))
        for version, commit_id in reversed(log.parse_commit_directories(names, sys.maxsize)):
            if version < min_version:
                break
            path = posixpath.join(table_path, directory := log.get_commit_directory(version, commit_id))
            loss = f"{log.get_entry_path('', version)} is missing. Restore that file, or discard the version by"
            if has_commit_mark(storage, path):
                return version, f"version {version} was committed, but {loss} removing {directory}/{COMMIT_MARK_NAME}."
            header = find_manifest_header(storage, path)
            is_unmarked = header and header.format_version < _FIRST_MARKED_FORMAT and header.job_id != ignored_job_id
            if (
                header
                and is_unmarked
                and not is_present(storage, posixpath.join(table_path, log.get_pending_path(version)))
            ):
                return version, (
                    f"job {header.job_id} of an earlier release wrote version {version}, but {loss} moving {directory} "
                    "out of the table. If that job is unfinished, start its driver or repeat its local run instead."
                )
    return None
