"""A job's final status and logs, readable without a driver. JobHistory, not the status, decides the job's state."""

from contextlib import suppress

from partita.model.job import JobHistory
from partita.storage import layout
from partita.storage.blocked_writes import limit_blocked_writes
from partita.storage.interface import list_if_present, read_if_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.records import (
    RECOMPUTABLE_RECORD_ERRORS,
    Value,
    decode_record,
    encode_record,
    read_recomputable_record,
    replace_file,
)


@translate_storage_errors()
@limit_blocked_writes()
def write_status(store: JobStore, history: JobHistory, status: object) -> None:
    """Store status under the length of history, so that a late driver cannot replace the status of a later run."""
    path = f"{store.record_directory}/{layout.STATUS_PREFIX}{len(history.decisions)}"
    replace_file(store.storage, path, encode_record(status))


@translate_storage_errors()
def read_status(store: JobStore, history: JobHistory, status_type: type[Value]) -> Value | None:
    """Return the latest intact status written at or before history, or None."""
    with store.storage.open_directory(store.record_directory) as directory:
        for decision_count in range(len(history.decisions), -1, -1):
            name = f"{layout.STATUS_PREFIX}{decision_count}"
            with suppress(*RECOMPUTABLE_RECORD_ERRORS):
                return decode_record(name, read_recomputable_record(directory, name) or b"", status_type)
    return None


@translate_storage_errors()
def write_log(store: JobStore, name: str, text: str) -> None:
    """Store or replace one log. name must be a valid file name, such as an attempt id."""
    path = f"{store.record_directory}/{layout.LOG_PREFIX}{name}"
    replace_file(store.storage, path, text.encode(errors="backslashreplace"))


@translate_storage_errors()
def read_logs(store: JobStore) -> dict[str, str]:
    """Return the text of each log, ordered by name."""
    logs = {}
    for name in sorted(list_if_present(store.storage, store.record_directory)):
        if name.startswith(layout.LOG_PREFIX) and not name.endswith(layout.TEMPORARY_SUFFIX):
            data = read_if_present(store.storage, f"{store.record_directory}/{name}")
            if data is not None:
                logs[name.removeprefix(layout.LOG_PREFIX)] = data.decode(errors="replace")
    return logs
