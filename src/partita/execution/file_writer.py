"""Writes one new file on shared storage while the caller computes its next bytes."""

import fcntl
import os
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import xxhash

from partita.execution.direct_io import allocate_pages
from partita.execution.io_buffers import BUFFER_BYTES, borrow_buffer
from partita.execution.moosefs_checksums import CHUNK_BYTES
from partita.execution.write_verifier import WriteVerifier
from partita.files.posix.direct_io import bypass_page_cache
from partita.files.posix.file_systems import is_moosefs_device
from partita.storage.write_slots import hold_write_slot

_FIRST_WRITE_BYTES = 2 * BUFFER_BYTES
"""Of an output file. Saturated storage starts early, and is still busy with these bytes when the chunk is complete."""
_FUTURE_SECONDS = 86_400
_Buffer = tuple[memoryview, ExitStack]
"""Closing the stack returns the memory."""


class DurableFileWriter(ExitStack):
    """A write-only stream with a checksum. A thread writes out full buffers while the caller fills the next one.

    Full buffers bypass the page cache where the file system allows it. No process on this machine reads the file
    again, and filling the cache costs six times the CPU of a direct write (journal/parquet-sink.md).

    On MooseFS, full buffers are held until they complete a chunk, because each write after a pause of 0.1 s costs the
    master three changes (journal/metadata-changes.md).
    """

    def __init__(
        self, path: Path, umask: int = 0, buffer_permits: threading.Semaphore | None = None, *, is_output: bool = True
    ) -> None:
        """Each held buffer takes one of buffer_permits. The kernel ignores the process's umask below a default ACL."""
        super().__init__()
        self._is_output = is_output
        self._buffer_permits = buffer_permits
        # No O_EXCL: the name is unique to the attempt, and a resent create may report EEXIST.
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o666 & ~umask)
        self.callback(os.close, self.descriptor)
        self._hold_slot = partial(hold_write_slot, str(path.parent.parent), self.descriptor, is_appending=True)
        self.size_bytes = 0
        self._hash = xxhash.xxh3_64()
        self._resources = self.enter_context(ExitStack())  # They are returned after the threads have ended.
        first_buffer = memoryview(allocate_pages(0, BUFFER_BYTES)).cast("B")
        self._buffer: _Buffer = first_buffer, self._resources.enter_context(ExitStack())
        """A file that fits into the first one touches no huge page, which can be slow."""
        self._full_buffers: list[_Buffer] = []
        self._threads = self.enter_context(ThreadPoolExecutor(4))
        self._verifier = WriteVerifier(path, self.descriptor, is_output, self._threads)
        self._pending_write: Future[None] | None = None
        self._first_write_time: float | None = None
        self._has_future_time = False

    def write(self, data: bytes) -> None:
        self._hash.update(data)
        remaining = memoryview(data).cast("B")
        while remaining:
            start = self.size_bytes % BUFFER_BYTES
            byte_count = min(len(remaining), BUFFER_BYTES - start)
            self._buffer[0][start : start + byte_count] = remaining[:byte_count]
            self.size_bytes += byte_count
            remaining = remaining[byte_count:]
            if start + byte_count == BUFFER_BYTES:
                self._replace_buffer()

    def finish(self, trusted_seconds: float = 0) -> str:
        """Fsyncs and closes the file, and returns its checksum. Verifies it if its writes took trusted_seconds."""
        if self._full_buffers:
            self._start_write()
        if self._pending_write is not None:
            self._pending_write.result()
            self._verifier.wait_for_read()
            fcntl.fcntl(self.descriptor, fcntl.F_SETFL, 0)  # O_DIRECT would reject the unaligned length.
        first_write_time = self._first_write_time or time.monotonic()
        with self._hold_slot():
            self._write_fully(self._buffer[0][: self.size_bytes % BUFFER_BYTES])
            # MooseFS would report the last write's time later, and a job that reads the file would fail.
            if self._is_output or self._has_future_time:
                os.utime(self.descriptor)
            os.fsync(self.descriptor)
        if time.monotonic() - first_write_time >= trusted_seconds:
            self._verifier.verify_file(self._hash.hexdigest())
        self.close()
        return self._hash.hexdigest()

    def _replace_buffer(self) -> None:
        if self.size_bytes == BUFFER_BYTES:
            bypass_page_cache(self.descriptor)
            if self._buffer_permits and not is_moosefs_device(os.fstat(self.descriptor).st_dev):
                self._buffer_permits = None
        self._full_buffers.append(self._buffer)
        is_due = self.size_bytes % CHUNK_BYTES == 0 or (self._is_output and self.size_bytes == _FIRST_WRITE_BYTES)
        if is_due or not self._acquire_permit():
            self._start_write(sets_future_time=bool(self._buffer_permits) and not self._has_future_time)
        lease = self._resources.enter_context(ExitStack())
        self._buffer = lease.enter_context(borrow_buffer()), lease

    def _acquire_permit(self) -> bool:
        """Never waits for another file, which may hold its permits until this one is complete."""
        if (permits := self._buffer_permits) is None:
            return False
        is_acquired = permits.acquire(blocking=False)
        if not is_acquired and self._pending_write is not None:
            self._pending_write.result()
            is_acquired = permits.acquire(blocking=False)
        if is_acquired:
            self._buffer[1].callback(permits.release)
        return is_acquired

    def _start_write(self, sets_future_time: bool = False) -> None:
        if self._pending_write is not None:
            self._pending_write.result()
            self._verifier.start_read()
        else:
            self._first_write_time = time.monotonic()
        self._pending_write = self._threads.submit(self._write_buffers, self._full_buffers, sets_future_time)
        self._has_future_time |= sets_future_time
        self._full_buffers = []

    def _write_buffers(self, buffers: list[_Buffer], sets_future_time: bool) -> None:
        with self._hold_slot():
            while buffers:
                data, lease = buffers.pop(0)
                self._write_fully(data)
                lease.close()
                if sets_future_time:  # Otherwise the master logs a new modification time for each second with a write.
                    os.utime(self.descriptor, (future_time := time.time() + _FUTURE_SECONDS, future_time))
                    sets_future_time = False

    def _write_fully(self, data: memoryview) -> None:
        remaining = data
        while remaining:
            remaining = remaining[os.write(self.descriptor, remaining) :]
        self._verifier.observe_buffer(data)
