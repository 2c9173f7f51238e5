"""Tells bad input, which refuses a job, from a storage fault, after which the same job can be submitted again."""

import errno
import os

import duckdb

from partita.model.errors import PartitaError, PlanningError, StorageUnavailableError

_PATH_ERRNOS = {errno.ENOENT, errno.EACCES, errno.EPERM, errno.ENOTDIR, errno.EISDIR, errno.ELOOP, errno.ENAMETOOLONG}
_FAULT_MESSAGES = tuple(os.strerror(number) for number in errno.errorcode.keys() - _PATH_ERRNOS)


class UnstableListingError(StorageUnavailableError):
    """A remount or a concurrent writer interrupted a listing, which must start again."""

    def __init__(self, path: str, event: str) -> None:
        super().__init__(f"{path} {event} while the input was being listed")


def translate_os_error(subject: str, error: OSError) -> PartitaError:
    error_type = PlanningError if error.errno in _PATH_ERRNOS else StorageUnavailableError
    return error_type(f"cannot read {error.filename or subject}: {error.strerror}")


def translate_duckdb_error(subject: str, error: duckdb.Error) -> PartitaError:
    error_type = StorageUnavailableError if is_storage_fault(error) else PlanningError
    return error_type(f"cannot read {subject}: {shorten_message(error)}")


def is_storage_fault(error: duckdb.Error) -> bool:
    """DuckDB gives the errno of a failed call only as text."""
    message = shorten_message(error)
    return isinstance(error, duckdb.IOException) and any(f": {text}" in message for text in _FAULT_MESSAGES)


def shorten_message(error: duckdb.Error) -> str:
    """Drops the excerpt of generated SQL, and the CSV sniffer's lists of dialects and options."""
    message = str(error).partition("\n\nLINE ")[0].partition("\n\n  file = ")[0].strip()
    cause, search_space, _ = message.partition("\nThe search space used was")
    if not search_space:
        return message
    return (
        f"{cause}. Check for mixed line endings, unbalanced quotes and rows of different lengths, "
        "or pass options such as delim, skip, encoding or strict_mode = false"
    )
