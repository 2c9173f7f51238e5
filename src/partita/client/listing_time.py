"""Reads the clock of the file service, which sets the change times of the files of a large listing."""

import os
import time
from collections.abc import Sequence

from partita.storage import layout
from partita.storage.file_systems import is_on_same_mount
from partita.storage.interface import translate_storage_errors
from partita.storage.posix import PosixStorage

_KERNEL_TICK_SECONDS = 0.01


@translate_storage_errors()
def read_listing_time(storage: PosixStorage, paths: Sequence[str], included_until: float) -> int:
    """With storage bound, a ListingClock. The clock of another mount than that of storage cannot be read."""
    if not all(
        storage.run_parallel(lambda path: is_on_same_mount(os.path.realpath(path), f"{storage.directory}/"), paths)
    ):
        return 0
    while True:
        elapsed_seconds, clock_ns = time.monotonic() - included_until, _read_clock(storage)
        resolution_seconds = _KERNEL_TICK_SECONDS + (0 if clock_ns % 10**9 else 1)
        if elapsed_seconds >= resolution_seconds:
            return clock_ns - 1
        time.sleep(resolution_seconds - elapsed_seconds)


def _read_clock(storage: PosixStorage) -> int:
    path = f"{layout.SCRATCH_DIRECTORY}/submit-{storage.generate_token()}"
    storage.create_directory(path)
    changed_ns = os.stat(storage.resolve_path(path)).st_ctime_ns
    storage.remove_directory(path)
    return changed_ns
