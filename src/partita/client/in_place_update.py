"""Keeps a retry from applying an *in-place update* twice: a job that overwrites its input or appends to a table.

Its commit changes its plan, so the fingerprint cannot recognize the retry. A marker therefore exists from the
submission until a client has learned of the commit.
"""

import os
from collections.abc import Iterator, Sequence
from contextlib import suppress

from partita.client.job import JobClient
from partita.model.errors import JobNotFoundError
from partita.model.job import JobSpec
from partita.model.plan import InputFile
from partita.storage import layout
from partita.storage.interface import translate_storage_errors
from partita.storage.posix import PosixStorage

Listings = Sequence[Sequence[InputFile]]


@translate_storage_errors()
def mark_if_in_place(storage: PosixStorage, spec: JobSpec, listings: Listings) -> None:
    input_count = sum(file.planned_version is not None for listing in listings for file in listing)
    reads_output = spec.overwrite and len(list_other_inputs(listings, spec.output_path)) < input_count
    if reads_output or (spec.settings.table is not None and not spec.overwrite):
        storage.create_directory(layout.get_unreported_path(spec.job_id))


def list_unreported_updates(storage: PosixStorage) -> Iterator[JobClient]:
    """Yield the in-place updates whose commit is decided, although no client knows it."""
    with translate_storage_errors():
        names = storage.list_directory(layout.SCRATCH_DIRECTORY)
    for name in names:
        if name.startswith(layout.UNREPORTED_PREFIX):
            with suppress(JobNotFoundError):
                job = JobClient.open(storage, name.removeprefix(layout.UNREPORTED_PREFIX))
                if job.store.read_history().state in ("publishing", "committed"):
                    yield job


def list_other_inputs(listings: Listings, output_path: str) -> list[InputFile]:
    """Return the files that are not in the output directory."""
    files = [file for listing in listings for file in listing if file.planned_version]
    prefix = f"{os.path.realpath(output_path)}/"
    directories = {os.path.dirname(file.path) for file in files}
    own_directories = {path for path in directories if f"{os.path.realpath(path)}/".startswith(prefix)}
    return [file for file in files if os.path.dirname(file.path) not in own_directories]
