"""Converts the time of a large listing to the clock of the file service, which sets the change times of its files."""

import os
import time

from msgspec.structs import replace

from partita.model.plan import PlannedJob
from partita.sources.input_files import add_versions
from partita.storage import layout
from partita.storage.file_systems import is_on_same_mount
from partita.storage.interface import translate_storage_errors
from partita.storage.posix import PosixStorage

_SECOND_NS = 10**9
_KERNEL_TICK_NS = 10**7


@translate_storage_errors()
def convert_listing_times(storage: PosixStorage, job: PlannedJob) -> PlannedJob:
    """The clock of another mount cannot be read, so a listing there gets the version of every file."""
    if not any(source.listed_ns for source in job.plan.sources):
        return job
    offset_ns = _measure_clock_offset(storage)
    sources, listings = list(job.plan.sources), list(job.listings)
    for index, (source, listing) in enumerate(zip(sources, listings, strict=True)):
        if source.listed_ns and all(is_on_same_mount(listing[i].path, f"{storage.directory}/") for i in (0, -1)):
            sources[index] = replace(source, listed_ns=source.listed_ns + offset_ns)
        elif source.listed_ns:
            listings[index] = add_versions(listing)
    return PlannedJob(replace(job.plan, sources=tuple(sources)), tuple(listings))


def _measure_clock_offset(storage: PosixStorage) -> int:
    """Returns an upper bound of the nanoseconds by which the file service is ahead of this machine."""
    path = f"{layout.SCRATCH_DIRECTORY}/submit-{storage.generate_token()}"
    started_ns = time.time_ns()
    storage.create_directory(path)
    changed_ns = os.stat(storage.resolve_path(path)).st_ctime_ns
    storage.remove_directory(path)
    return changed_ns + (_KERNEL_TICK_NS if changed_ns % _SECOND_NS else _SECOND_NS) - started_ns
