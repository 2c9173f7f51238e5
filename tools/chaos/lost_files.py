"""Finds out, without asking Partita, whether the saved work of a recomputed task was really unusable.

The retained files are read after the faults have ended, because during an outage an intact file gives the same errors
as a lost one. The caller must confirm that every file server is back.
"""

import errno
import os
import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from partita.storage.posix import PosixStorage
from partita.storage.records import decode_inline
from tools.chaos.history import Event, Execution, LostFile, UnavailableFile
from tools.chaos.retention import get_retained_path

_RECORD_FILE_NAME = re.compile(r'"([\w-]+\.\w+)"')
"""Does not match the input files in a record, whose paths are absolute."""
_LINEAGE_DIGEST = re.compile(rb'"lineage_digest":"(\w+)"')


def find_lost_files(retained_directory: Path, events: Sequence[Event]) -> Iterator[LostFile]:
    """For each recomputation, examines the previous generation's record and the files that it names."""
    unavailable_files = defaultdict(list)
    for event in events:
        if isinstance(event, UnavailableFile):
            unavailable_files[event.job_id, event.file_name].append(event)
    previous_tasks = {
        (event.job_id, event.task_id, event.generation - 1)
        for event in events
        if isinstance(event, Execution) and event.generation > 0
    }
    for task in sorted(previous_tasks):
        job_id, task_id, generation = task
        record_name = f"{task_id}.{generation}.task"
        names = [record_name]
        while names:
            name = names.pop()
            for file in unavailable_files[job_id, name]:
                yield LostFile(*task, name, file.cause, file.observed_at)
            try:
                content = _read_retained_file(get_retained_path(retained_directory, job_id, name))
            except FileNotFoundError:
                continue  # A file that was never linked is no evidence.
            except OSError as error:
                if error.errno not in (errno.EIO, errno.ENXIO):
                    raise
                _probe_storage(retained_directory)
                yield LostFile(*task, name)
                break
            if name == record_name:
                names = _RECORD_FILE_NAME.findall(content.decode())
                next_path = get_retained_path(retained_directory, job_id, f"{task_id}.{generation + 1}.task")
                if _has_other_lineage(content, next_path):
                    yield LostFile(*task, name, "outdated")


def _read_retained_file(path: Path) -> bytes:
    """A small task record is the target of a symbolic link."""
    return decode_inline(PosixStorage(path.parent).read_record(path.name)) if path.is_symlink() else path.read_bytes()


def _has_other_lineage(record: bytes, next_record_path: Path) -> bool:
    with suppress(OSError):
        return len(set(_LINEAGE_DIGEST.findall(record + _read_retained_file(next_record_path)))) == 2
    return False


def _probe_storage(directory: Path) -> None:
    """Raises OSError, or blocks, during a complete outage."""
    with (directory / "probe").open("wb", buffering=0) as file:
        file.write(b"probe")
        os.fsync(file.fileno())
