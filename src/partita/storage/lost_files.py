"""Tells lost intermediate files from an outage, although reads of both give the same errors."""

import os
from collections.abc import Callable, Sequence
from functools import partial

from partita.model.assignment import ByteRange
from partita.storage.interface import Storage, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.records import probe_write, read_unless_lost

_SAMPLE_INTERVAL_BYTES = 64 << 20
"""The size of a MooseFS chunk, which is lost as a whole."""
_BLOCK_BYTES = 8 << 20
_CONCLUSIVE_READ_SECONDS = 20.0
"""A read that fails after this long was already repeated by the mount."""


@translate_storage_errors()
def find_lost_files(
    store: JobStore, file_sizes: Sequence[tuple[str, int]], byte_range: ByteRange | None = None
) -> tuple[str, ...]:
    """Return the paths of the files that are missing, have another size or stay unreadable while writes succeed.

    Reads byte_range of each file, or else samples. One call blocks at most one thread of the mount.
    """
    with store.storage.open_directory(store.job_directory) as directory:

        def check_batch(batch: Sequence[tuple[str, int]]) -> tuple[str, ...]:
            probe_write(directory)  # An outage blocks or fails this call, so that the reads start after it.
            return tuple(path for path, size_bytes in batch if not _is_intact(directory, path, size_bytes, byte_range))

        return directory.run_parallel(check_batch, [file_sizes], may_block=True)[0]


@translate_storage_errors()
def probe_job_directory(store: JobStore) -> None:
    with store.storage.open_directory(store.job_directory) as directory:
        probe_write(directory)


@translate_storage_errors()
def has_lost_blocks(directory: Storage, path: str, reference_path: str) -> bool:
    """Like find_lost_files, for an absolute path.

    Writes to directory prove nothing about another file system. There, uncached reads of reference_path must succeed.
    """
    status = os.stat(path)
    if status.st_dev == os.stat(directory.resolve_path("")).st_dev:
        probe: Callable[[], object] = partial(probe_write, directory)
    elif reference_path and (reference := os.stat(reference_path)).st_size and reference.st_dev == status.st_dev:
        probe = partial(directory.read_file, reference_path, max_bytes=1, use_cache=False)
    else:
        return False
    probe()
    return not _is_intact(directory, path, status.st_size, None, probe)


def _is_intact(
    directory: Storage,
    path: str,
    size_bytes: int,
    byte_range: ByteRange | None,
    probe: Callable[[], object] | None = None,
) -> bool:
    if byte_range is None:
        reads = [(offset, 1) for offset in range(0, size_bytes - 1, _SAMPLE_INTERVAL_BYTES)]
    else:
        end = min(byte_range[1], size_bytes)
        reads = [(offset, min(end - offset, _BLOCK_BYTES)) for offset in range(byte_range[0], end, _BLOCK_BYTES)]

    def read_to_last_byte() -> bytes:
        for offset, byte_count in reads:
            directory.read_file(path, offset, byte_count, use_cache=False)
        return directory.read_file(path, size_bytes - 1, max_bytes=2, use_cache=False)

    return len(read_unless_lost(directory, read_to_last_byte, _CONCLUSIVE_READ_SECONDS, probe) or b"") == 1
