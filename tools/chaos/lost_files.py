"""Finds out, without asking Partita, whether the saved files of a recomputed task were really lost.

A second link keeps each file beyond its job's cleanup. It is read after the faults have ended, because during an outage
an intact file gives the same errors as a lost one. The caller must confirm that every file server is back.
"""

import errno
import os
import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from tools.chaos.history import Event, Execution, LostFile

_RECORD_FILE_NAME = re.compile(r'"([\w-]+\.\w+)"')
"""Does not match the input files in a record, whose paths are absolute."""


def retain_files(storage_directory: Path, retained_directory: Path, linked_paths: set[Path]) -> None:
    """Links each job's saved files that are not in linked_paths into retained_directory, and adds them to that set."""
    for job_directory in storage_directory.glob("work-*"):
        with suppress(OSError):
            for path in job_directory.iterdir():
                if path not in linked_paths and path.suffix != ".tmp" and path.is_file():
                    with suppress(FileExistsError, FileNotFoundError):
                        os.link(path, retained_directory / f"{job_directory.name}.{path.name}")
                    linked_paths.add(path)


def find_lost_files(retained_directory: Path, events: Sequence[Event]) -> Iterator[LostFile]:
    """For each recomputation, reads the previous generation's record and the files that it names."""
    previous_tasks = {
        (event.job_id, event.task_id, event.generation - 1)
        for event in events
        if isinstance(event, Execution) and event.generation > 0
    }
    for job_id, task_id, generation in sorted(previous_tasks):
        names = [f"{task_id}.{generation}.task"]
        while names:
            name = names.pop()
            try:
                content = (retained_directory / f"work-{job_id}.{name}").read_bytes()
            except FileNotFoundError:
                continue  # A file that was never linked is no evidence.
            except OSError as error:
                if error.errno not in (errno.EIO, errno.ENXIO):
                    raise
                _probe_storage(retained_directory)
                yield LostFile(job_id, task_id, generation, name)
                break
            if name.endswith(".task"):
                names = _RECORD_FILE_NAME.findall(content.decode())


def _probe_storage(directory: Path) -> None:
    """Raises OSError, or blocks, during a complete outage."""
    with (directory / "probe").open("wb", buffering=0) as file:
        file.write(b"probe")
        os.fsync(file.fileno())
