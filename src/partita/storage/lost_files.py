"""Tells lost intermediate files from an outage, although reads of both give the same errors."""

from collections.abc import Container, Sequence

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
    store: JobStore, file_sizes: Sequence[tuple[str, int]], failed_paths: Container[str] = ()
) -> tuple[str, ...]:
    """Return the paths of the files that are missing, have another size or stay unreadable while writes succeed.

    The files in failed_paths are read in full, and the others are sampled.
    """
    with store.storage.open_directory(store.job_directory) as directory:
        probe_write(directory)  # An outage blocks or fails this call, so that the reads start after it.
        results = directory.run_parallel(
            lambda item: _is_intact(directory, *item, failed_paths), file_sizes, may_block=True
        )
    return tuple(path for (path, _), is_intact in zip(file_sizes, results, strict=True) if not is_intact)


def _is_intact(directory: Storage, path: str, size_bytes: int, failed_paths: Container[str]) -> bool:
    step_bytes, read_bytes = (_BLOCK_BYTES, _BLOCK_BYTES) if path in failed_paths else (_SAMPLE_INTERVAL_BYTES, 1)

    def read_to_last_byte() -> bytes:
        for offset in range(0, size_bytes - 1, step_bytes):
            directory.read_file(path, offset, read_bytes, use_cache=False)
        return directory.read_file(path, size_bytes - 1, max_bytes=2, use_cache=False)

    return len(read_unless_lost(directory, read_to_last_byte, _CONCLUSIVE_READ_SECONDS) or b"") == 1
