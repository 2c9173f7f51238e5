"""Tells bad input, which refuses a job, from a storage fault, after which the same job can be submitted again."""

import duckdb

from partita.duckdb_adapter.error_texts import PATH_ERRNOS, is_storage_fault, shorten_message
from partita.model.errors import PartitaError, PlanningError, StorageUnavailableError


class UnstableListingError(StorageUnavailableError):
    """A remount or a concurrent writer interrupted a listing, which must start again."""

    def __init__(self, path: str, event: str) -> None:
        super().__init__(f"{path} {event} while the input was being listed")


class ReplacedInputError(PlanningError):
    """A glob would omit an output that is absent between the two renames of its replacement."""

    def __init__(self, path: str, marker_path: str) -> None:
        super().__init__(
            f"the input {path} is absent while a job replaces it. Let that job finish, or repeat its command if it "
            "was interrupted. If it has failed, its message names the directory to move back. "
            f"If the output was removed on purpose, remove {marker_path} too."
        )


def translate_os_error(subject: str, error: OSError) -> PartitaError:
    error_type = PlanningError if error.errno in PATH_ERRNOS else StorageUnavailableError
    return error_type(f"cannot read {error.filename or subject}: {error.strerror}")


def translate_duckdb_error(subject: str, error: duckdb.Error) -> PartitaError:
    error_type = StorageUnavailableError if is_storage_fault(error) else PlanningError
    return error_type(f"cannot read {subject}: {shorten_message(error)}")
