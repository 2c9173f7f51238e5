"""Reusable buffers for the direct I/O of written files.

The kernel splits a request at each physically discontiguous page, so they use huge pages (journal/huge-pages.md).
"""

import ctypes
import mmap
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import pyarrow as pa

BUFFER_BYTES = 4 << 20
_HUGE_PAGE_BYTES = 2 << 20
_MIN_HUGE_PAGE_MEMORY_LIMIT_BYTES = 1 << 30
"""A partly used huge page counts fully toward the resident memory."""
_PR_SET_THP_DISABLE = 41
_libc = ctypes.CDLL(None)
_free_buffers: list[memoryview] = []


def select_page_size(memory_limit_bytes: int) -> None:
    """Permits or forbids transparent huge pages in this process. It overrides MIMALLOC_ALLOW_THP=0."""
    is_disabled = memory_limit_bytes < _MIN_HUGE_PAGE_MEMORY_LIMIT_BYTES
    _libc.prctl(_PR_SET_THP_DISABLE, *map(ctypes.c_ulong, (is_disabled, 0, 0, 0)))


@contextmanager
def borrow_buffer() -> Iterator[memoryview]:
    """Yields BUFFER_BYTES of aligned memory with arbitrary content. Any thread may call it."""
    try:
        buffer = _free_buffers.pop()
    except IndexError:
        buffer = _allocate_buffer()
    yield buffer
    _free_buffers.append(buffer)  # After an exception, another thread may still use it.


def release_free_buffers() -> None:
    _free_buffers.clear()


def _allocate_buffer() -> memoryview:
    try:
        region = mmap.mmap(-1, BUFFER_BYTES + _HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    except OSError as error:
        raise MemoryError(f"cannot map an I/O buffer of {BUFFER_BYTES} bytes") from error
    with suppress(OSError):  # EINVAL: the kernel has no transparent huge pages.
        region.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(region)[-pa.py_buffer(region).address % _HUGE_PAGE_BYTES :][:BUFFER_BYTES]
