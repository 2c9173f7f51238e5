"""Reads column chunks of an input file on threads while the task decodes earlier ones."""

import os
from collections import deque
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Self

import pyarrow as pa

from partita.execution.direct_io import PAGE_BYTES, allocate_pages, read_pages

_SERVER_BLOCK_BYTES = 64 << 10
"""The kernel cuts a read into 1 MiB requests, and MooseFS reads a block twice if a cut falls inside it."""
_READ_THREAD_COUNT = 8
_read_pool = ThreadPoolExecutor(_READ_THREAD_COUNT, "input-read")  # Starts its threads on first use, after the fork.


class PrefetchedFile:
    """A file object for PyArrow's reader, which receives prefetched ranges without a copy."""

    closed = False

    def __init__(self, descriptor: int, size_bytes: int) -> None:
        self._descriptor = descriptor
        self._size_bytes = size_bytes
        self._offset = 0
        self._requests: deque[dict[range, Future[pa.Buffer]]] = deque()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        while self._requests:
            self.release_oldest_ranges()

    def prefetch_ranges(self, ranges: Iterable[range]) -> None:
        """The buffers are allocated here, because the allocator reuses memory only within a thread."""
        self._requests.append({})
        for extent in _merge_ranges(ranges):
            bounds = (extent.start, extent.stop)
            pages = allocate_pages(*bounds)
            self._requests[-1][extent] = _read_pool.submit(read_pages, self._descriptor, *bounds, pages)

    def release_oldest_ranges(self) -> None:
        """Frees the buffers of the oldest prefetch_ranges call. No read may outlive the descriptor."""
        wait([future for future in self._requests.popleft().values() if not future.cancel()])

    def read_buffer(self, byte_count: int) -> pa.Buffer:
        start, end = self._offset, self._offset + byte_count
        self._offset = end
        for extent, future in self._requests[0].items() if self._requests else ():
            if extent.start <= start and end <= extent.stop:
                return future.result()[start - extent.start : end - extent.start]
        return read_pages(self._descriptor, start, end)

    read = read_buffer

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> None:
        self._offset = offset + {os.SEEK_SET: 0, os.SEEK_CUR: self._offset, os.SEEK_END: self._size_bytes}[whence]

    def tell(self) -> int:
        return self._offset


def _merge_ranges(ranges: Iterable[range]) -> list[range]:
    merged: list[range] = []
    for byte_range in sorted(ranges, key=lambda byte_range: byte_range.start):
        if merged and byte_range.start - merged[-1].stop <= PAGE_BYTES:
            byte_range = range(merged.pop().start, byte_range.stop)
        merged.append(byte_range)
    return [range(extent.start - extent.start % _SERVER_BLOCK_BYTES, extent.stop) for extent in merged]
