"""The values of a job's hot keys. They are input data, so no task record, status or control message holds them.

The submitter creates one file of JSON lines, to which workers may append and which only the submitter may read.
The values are only reported, so every function here ignores storage errors.
"""

import os
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from partita.model.status import JobStatus
from partita.storage import layout
from partita.storage.job_store import JobStore

_MAX_FILE_BYTES = 1 << 20


def create_value_file(store: JobStore, shared_group_id: int | None) -> None:
    with suppress(OSError), open(os.open(_get_path(store), os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        if shared_group_id is not None:
            os.fchown(file.fileno(), -1, shared_group_id)
            os.fchmod(file.fileno(), 0o620)


def append_hot_key_values(store: JobStore, stage_name: str, values: Mapping[int, str]) -> None:
    """values is by routing key. Only the task that creates a value's marker in the job directory appends it.

    A stage's first tasks finish together, and the appends to one file are serial (journal/time-breakdown.md).
    """
    for routing_key, value in values.items():
        marker_name = f"{stage_name}-{routing_key:08x}{layout.HOT_KEY_MARKER_SUFFIX}"
        marker_path = Path(store.storage.resolve_path(store.job_directory), marker_name)
        with suppress(OSError):
            if marker_path.exists():
                continue
            marker_path.touch(exist_ok=False)
            try:
                with open(os.open(_get_path(store), os.O_WRONLY | os.O_APPEND | os.O_NOFOLLOW), "ab") as file:
                    if file.tell() > _MAX_FILE_BYTES:
                        return
                    file.write(b"\n" + msgspec.json.encode((stage_name, routing_key, value)))
            except OSError:
                marker_path.unlink()


def add_hot_key_values(store: JobStore, status: JobStatus) -> JobStatus:
    """Returns status unchanged unless this process's user submitted the job."""
    if not any(stage.hot_keys for stage in status.stages):
        return status
    values = read_hot_key_values(store)
    stages = []
    for stage in status.stages:
        hot_keys = (replace(key, value=values.get(stage.name, {}).get(key.routing_key)) for key in stage.hot_keys)
        stages.append(replace(stage, hot_keys=tuple(hot_keys)))
    return replace(status, stages=tuple(stages))


def read_hot_key_values(store: JobStore) -> dict[str, dict[int, str]]:
    """Returns the values by stage name and routing key."""
    values: dict[str, dict[int, str]] = {}
    with suppress(OSError), open(_get_path(store), "rb") as file:
        for line in file if os.fstat(file.fileno()).st_uid == os.geteuid() else ():
            with suppress(msgspec.DecodeError, UnicodeDecodeError):  # A crash can truncate a line.
                stage_name, routing_key, value = msgspec.json.decode(line, type=tuple[str, int, str])
                values.setdefault(stage_name, {})[routing_key] = value
    return values


def _get_path(store: JobStore) -> str:
    return store.storage.resolve_path(f"{store.record_directory}/{layout.HOT_KEY_VALUES_NAME}")
