"""Keeps the memory that allocators retain for reuse from pushing a task over its limit."""

import ctypes
import mmap
from pathlib import Path

import pyarrow as pa

from partita.execution.io_buffers import release_free_buffers

_MAX_RESIDENT_SHARE = 0.6
_MAX_STREAMING_RESIDENT_SHARE = 0.8
_libc = ctypes.CDLL(None)


def release_freed_memory(memory_limit_bytes: int, *, is_streaming: bool = False) -> None:
    """Releases only under pressure, because faulting the pages in again is slow.

    Call it after freeing many buffers, or with is_streaming after each batch, whose buffers the next one reuses.
    """
    resident_bytes = int(Path("/proc/self/statm").read_bytes().split()[1]) * mmap.PAGESIZE
    if resident_bytes > (_MAX_STREAMING_RESIDENT_SHARE if is_streaming else _MAX_RESIDENT_SHARE) * memory_limit_bytes:
        release_free_buffers()
        pa.default_memory_pool().release_unused()
        _libc.malloc_trim(0)  # DuckDB's Arrow buffers come from malloc.
