"""Writes one new file on shared storage while the caller computes its next bytes."""

import fcntl
import os
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from types import TracebackType
from typing import Self

import xxhash

from partita.execution.direct_io import allocate_pages, bypass_page_cache

_BUFFER_BYTES = 4 << 20


class DurableFileWriter:
    """A write-only stream with a checksum and two alternating buffers, one of which a thread writes out.

    Full buffers bypass the page cache where the file system allows it. No process on this machine reads the file
    again, and filling the cache costs six times the CPU of a direct write (journal/parquet-sink.md).
    observe_buffer receives the file's content in order, in full buffers and a final remainder.
    """

    closed = False  # PyArrow reads this attribute of an output stream.

    def __init__(self, path: Path, observe_buffer: Callable[[memoryview], None] = lambda data: None) -> None:
        # No O_EXCL: the name is unique to the attempt, and a resent create may report EEXIST.
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o666)
        self.size_bytes = 0
        self._hash = xxhash.xxh3_64()
        self._observe_buffer = observe_buffer
        self._buffers = [memoryview(allocate_pages(0, _BUFFER_BYTES)).cast("B") for _ in range(2)]
        self._buffered_bytes = 0
        self._thread = ThreadPoolExecutor(1)
        self._pending_write: Future[None] | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, type: type[BaseException] | None, error: object, traceback: TracebackType | None) -> None:
        self._thread.shutdown()
        os.close(self.descriptor)

    def write(self, data: bytes) -> None:
        self._hash.update(data)
        self.size_bytes += len(data)
        remaining = memoryview(data).cast("B")
        while remaining:
            start = self._buffered_bytes
            byte_count = min(len(remaining), _BUFFER_BYTES - start)
            self._buffers[0][start : start + byte_count] = remaining[:byte_count]
            self._buffered_bytes += byte_count
            remaining = remaining[byte_count:]
            if self._buffered_bytes == _BUFFER_BYTES:
                self._start_write()

    def finish(self) -> str:
        """Writes the remaining bytes, fsyncs the file and returns its checksum."""
        if self._pending_write is not None:
            self._pending_write.result()
            fcntl.fcntl(self.descriptor, fcntl.F_SETFL, 0)  # O_DIRECT would reject the unaligned length.
        self._write_fully(self._buffers[0][: self._buffered_bytes])
        os.fsync(self.descriptor)
        return self._hash.hexdigest()

    def _start_write(self) -> None:
        if self._pending_write is not None:
            self._pending_write.result()
        else:
            bypass_page_cache(self.descriptor)
        self._pending_write = self._thread.submit(self._write_fully, self._buffers[0])
        self._buffers.reverse()
        self._buffered_bytes = 0

    def _write_fully(self, data: memoryview) -> None:
        self._observe_buffer(data)
        while data:
            data = data[os.write(self.descriptor, data) :]
