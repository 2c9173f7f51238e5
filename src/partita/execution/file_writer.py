"""Writes one new file on shared storage while the caller computes its next bytes."""

import fcntl
import os
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import xxhash

from partita.execution.direct_io import allocate_pages
from partita.execution.io_buffers import BUFFER_BYTES, borrow_buffer
from partita.execution.write_verifier import WriteVerifier
from partita.files.posix.direct_io import bypass_page_cache


class DurableFileWriter(ExitStack):
    """A write-only stream with a checksum and two alternating buffers, one of which a thread writes out.

    Full buffers bypass the page cache where the file system allows it. No process on this machine reads the file
    again, and filling the cache costs six times the CPU of a direct write (journal/parquet-sink.md).
    """

    def __init__(self, path: Path, umask: int = 0, *, is_output: bool = True) -> None:
        """The kernel ignores the process's umask below a default ACL."""
        super().__init__()
        self._is_output = is_output
        self._opened_at = time.monotonic()
        # No O_EXCL: the name is unique to the attempt, and a resent create may report EEXIST.
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o666 & ~umask)
        self.callback(os.close, self.descriptor)
        self.size_bytes = 0
        self._hash = xxhash.xxh3_64()
        self._buffers = [memoryview(allocate_pages(0, BUFFER_BYTES)).cast("B")]
        """The current one comes first. A file that fits into this one touches no huge page, which can be slow."""
        self._borrowed_buffers = self.enter_context(ExitStack())  # They are returned after the threads have ended.
        self._buffered_bytes = 0
        self._threads = self.enter_context(ThreadPoolExecutor(4))
        self._verifier = WriteVerifier(path, self.descriptor, is_output, self._threads)
        self._pending_write: Future[None] | None = None

    def write(self, data: bytes) -> None:
        self._hash.update(data)
        self.size_bytes += len(data)
        remaining = memoryview(data).cast("B")
        while remaining:
            start = self._buffered_bytes
            byte_count = min(len(remaining), BUFFER_BYTES - start)
            self._buffers[0][start : start + byte_count] = remaining[:byte_count]
            self._buffered_bytes += byte_count
            remaining = remaining[byte_count:]
            if self._buffered_bytes == BUFFER_BYTES:
                self._start_write()

    def finish(self, trusted_seconds: float = 0) -> str:
        """Fsyncs and closes the file, and returns its checksum. Verifies it if it was open for trusted_seconds."""
        if self._pending_write is not None:
            self._pending_write.result()
            self._verifier.wait_for_read()
            fcntl.fcntl(self.descriptor, fcntl.F_SETFL, 0)  # O_DIRECT would reject the unaligned length.
        self._write_fully(self._buffers[0][: self._buffered_bytes])
        # MooseFS would report the last write's time later, and a job that reads the file would fail.
        if self._is_output:
            os.utime(self.descriptor)
        os.fsync(self.descriptor)
        if time.monotonic() - self._opened_at >= trusted_seconds:
            self._verifier.verify_file(self._hash.hexdigest())
        self.close()
        return self._hash.hexdigest()

    def _start_write(self) -> None:
        full_buffer = self._buffers[0]
        if self._pending_write is not None:
            self._pending_write.result()
            self._verifier.start_read()
        else:
            bypass_page_cache(self.descriptor)
            self._buffers = [self._borrowed_buffers.enter_context(borrow_buffer()) for _ in range(2)]
        self._pending_write = self._threads.submit(self._write_fully, full_buffer)
        self._buffers.reverse()
        self._buffered_bytes = 0

    def _write_fully(self, data: memoryview) -> None:
        remaining = data
        while remaining:
            remaining = remaining[os.write(self.descriptor, remaining) :]
        self._verifier.observe_buffer(data)
