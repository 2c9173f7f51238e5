"""Direct I/O, which transfers whole pages to and from aligned buffers."""

import fcntl
import os
from contextlib import suppress

import pyarrow as pa

PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")  # Lustre requires this alignment, which is up to 64 KiB on ARM and POWER.


def bypass_page_cache(descriptor: int) -> None:
    with suppress(OSError):  # EINVAL: the file system has no direct I/O.
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)


def is_in_page_cache(descriptor: int, offset: int) -> bool:
    """For a descriptor without direct I/O."""
    try:
        return os.preadv(descriptor, [bytearray(1)], offset, os.RWF_NOWAIT) > 0
    except (OSError, AttributeError):  # Python has no RWF_NOWAIT if it was built with old kernel headers.
        return False


def allocate_pages(start: int, end: int) -> pa.Buffer:
    """Returns an aligned buffer for the whole pages that hold a byte range."""
    size_bytes = end + -end % PAGE_BYTES - (start - start % PAGE_BYTES)
    buffer = pa.allocate_buffer(size_bytes + PAGE_BYTES)
    return pa.py_buffer(memoryview(buffer)[-buffer.address % PAGE_BYTES :][:size_bytes])  # Buffer.slice is read-only.


def read_pages(descriptor: int, start: int, end: int, pages: pa.Buffer | None = None) -> pa.Buffer:
    """Returns a byte range, cut short at the end of the file. pages is the result of allocate_pages for it."""
    pages = allocate_pages(start, end) if pages is None else pages
    offset = first_offset = start - start % PAGE_BYTES
    view = memoryview(pages)
    if not fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:
        offset, view = start, view[: end - first_offset]  # A read beyond the end makes FUSE request the file's size.
    while offset < end and (byte_count := os.preadv(descriptor, [view[offset - first_offset :]], offset)):
        offset += byte_count
    return pages.slice(start - first_offset, max(min(offset, end) - start, 0))
