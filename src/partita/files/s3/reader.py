"""Reads one version of an object in few requests. Each request states that version."""

import functools
import threading
from concurrent.futures import Future, ThreadPoolExecutor

from partita.files.interface import PAGE_BYTES
from partita.files.s3 import client
from partita.model.object_version import ObjectVersion

_TAIL_BYTES = 128 << 10
_MIN_WINDOW_BYTES = 1 << 20
_MAX_WINDOW_BYTES = 8 << 20
_read_pool = ThreadPoolExecutor(8, "object-read")  # Starts its threads on first use, after the fork.


class S3Reader:
    """Unless disable_read_ahead is called, it reads windows that grow while the reads are sequential."""

    def __init__(self, url: str, version: ObjectVersion) -> None:
        self.version = version
        self._url = url
        self._reads_ahead = True
        self._lock = threading.Lock()
        self._window_start, self._window = -1, memoryview(b"")
        self._next_window: Future[memoryview] | None = None

    def fill_pages(self, start: int, end: int, pages: memoryview) -> int:
        offset, end = start, min(end, self.version.size_bytes)
        target = pages.cast("B")[start % PAGE_BYTES :]
        while offset < end:
            content = self._read_from(offset, end)[: end - offset]
            target[offset - start : offset - start + len(content)] = content
            offset += len(content)
        return offset - start

    def is_unchanged(self) -> bool:
        """No byte can be of another version."""
        return True

    def disable_read_ahead(self) -> None:
        self._reads_ahead = False

    def is_cached(self, offset: int) -> bool:
        return False

    def _read_from(self, start: int, end: int) -> memoryview:
        """The result may end before or after end."""
        if start >= (tail_start := max(self.version.size_bytes - _TAIL_BYTES, 0)) and not self._is_in_window(start):
            return _read_tail(self._url, self.version, tail_start)[start - tail_start :]
        if not self._reads_ahead:
            return client.read_range(self._url, self.version, start, end)
        with self._lock:
            if not self._is_in_window(start):
                self._move_window(start, end)
            return self._window[start - self._window_start :]

    def _is_in_window(self, offset: int) -> bool:
        return 0 <= offset - self._window_start < len(self._window)

    def _move_window(self, start: int, end: int) -> None:
        def read_window(offset: int, byte_count: int) -> memoryview:
            return client.read_range(self._url, self.version, offset, min(offset + byte_count, self.version.size_bytes))

        is_sequential = start == self._window_start + len(self._window)
        request, self._next_window = self._next_window if is_sequential else None, None
        byte_count = max(end - start, _MIN_WINDOW_BYTES, min(2 * len(self._window) * is_sequential, _MAX_WINDOW_BYTES))
        self._window, self._window_start = request.result() if request else read_window(start, byte_count), start
        if is_sequential and (next_start := start + len(self._window)) < self.version.size_bytes:
            self._next_window = _read_pool.submit(read_window, next_start, _MAX_WINDOW_BYTES)


@functools.lru_cache(maxsize=64)
def _read_tail(url: str, version: ObjectVersion, start: int) -> memoryview:
    """Each open of a Parquet file reads its footer, and DuckDB opens a file four times for one query."""
    return client.read_range(url, version, start, version.size_bytes)
