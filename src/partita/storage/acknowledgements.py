"""Records, in a job's record directory, that someone may know of the commit of an unnamed write.

Without such a record, an identical request is the job's retry. With one it may be a second write, so it is refused.
Each record is committed before the user is told, and is never removed.
"""

from contextlib import suppress

from partita.model.job import JobHistory, Resumption
from partita.storage.interface import read_if_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.records import create_exclusively
from partita.storage.reserve import ignore_full_storage

_OBSERVED_NAME = "observed"
_RETRY_SUFFIX = "-retry"
_AWAITED_SUFFIX = "-awaited"


@translate_storage_errors()
def claim_outcome(store: JobStore, history: JobHistory, token: str) -> bool:
    """Return whether the submitter with token is the one that may succeed through the job's latest run."""
    name = _format_claim_name(history)
    with store.open_record_directory() as directory:
        with ignore_full_storage():
            if winner := create_exclusively(directory, name, token.encode()):
                return winner == token.encode()
        # An empty claim needs no block. Its second name identifies the winner, also for a repeated call.
        token_name = f"{name}.{token}"
        directory.write_file(token_name, b"")
        with suppress(FileExistsError):
            directory.link(token_name, name)
        directory.sync_directory("")
        directory.revalidate(token_name)
        return directory.get_info(token_name).link_count > 1 or directory.read_file(name) == token.encode()


@translate_storage_errors()
def mark_observed(store: JobStore, is_retry: bool = False) -> None:
    """For a caller that has named the job. It does not compete with the submitter."""
    names = [_OBSERVED_NAME]
    if is_retry:
        names.append(_format_claim_name(store.read_existing_history()) + _RETRY_SUFFIX)
    with store.open_record_directory() as directory:
        for name in names:
            if read_if_present(directory, name) is None:
                create_exclusively(directory, name, b"")


@translate_storage_errors()
def mark_awaited(store: JobStore) -> None:
    """For a submitter that waits after its claim, which therefore no longer shows that it has succeeded."""
    name = _format_claim_name(store.read_existing_history()) + _AWAITED_SUFFIX
    with store.open_record_directory() as directory:
        create_exclusively(directory, name, b"")


@translate_storage_errors()
def is_acknowledged(store: JobStore, history: JobHistory) -> bool:
    names = (_OBSERVED_NAME, _format_claim_name(history))
    with store.open_record_directory() as directory:
        return any(read_if_present(directory, name) is not None for name in names)


@translate_storage_errors()
def is_claimed(store: JobStore, history: JobHistory) -> bool:
    """Unlike is_acknowledged, ignore a caller that has only read the status, such as a monitor."""
    name = _format_claim_name(history)
    with store.open_record_directory() as directory:
        has_claim, is_awaited, is_reported = (
            read_if_present(directory, name + suffix) is not None for suffix in ("", _AWAITED_SUFFIX, _RETRY_SUFFIX)
        )
    return is_reported or (has_claim and not is_awaited)


def _format_claim_name(history: JobHistory) -> str:
    return f"reporter-{sum(isinstance(decision, Resumption) for decision in history.decisions)}"
