"""Verifies a written file at the file service, because a successful fsync does not prove that it is intact.

MooseFS loses the checksums of acknowledged blocks if all their servers restart during a write (journal/read-back.md).
"""

import itertools
import os
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import xxhash

from partita.execution.direct_io import allocate_pages, read_pages
from partita.execution.io_buffers import BUFFER_BYTES, borrow_buffer
from partita.execution.moosefs_checksums import BlockChecksums, has_moosefs_client
from partita.files.interface import PAGE_BYTES
from partita.files.posix.direct_io import bypass_page_cache
from partita.files.posix.file_systems import is_on_network_mount
from partita.model.errors import StorageUnavailableError

_MIN_SYNCED_BYTES = 8 << 20
_MIN_QUERY_BYTES = 1 << 20
"""Reading a smaller file is faster than querying its stored checksums."""


class WriteVerifier:
    """Uses the file service's stored checksums if it can, and otherwise reads each byte back after its fsync.

    A local output file is fsynced and read in parts while it grows, so that the disk works while the task computes.
    On a network mount, a restart during a later write could still damage such a part.
    """

    def __init__(self, path: Path, descriptor: int, is_output: bool, threads: ThreadPoolExecutor) -> None:
        """It occupies up to three of threads."""
        self._path = path
        self._descriptor = descriptor
        self._is_output = is_output
        self._threads = threads
        self._is_remote = is_on_network_mount(str(path))
        self._block_checksums = BlockChecksums() if self._is_remote and has_moosefs_client() else None
        self._written_bytes = self._read_bytes = 0
        self._small_file_buffer = memoryview(allocate_pages(0, BUFFER_BYTES)).cast("B")
        """The allocator reuses memory only within a thread, so the reading threads allocate none."""
        self._read_hash = xxhash.xxh3_64()
        self._pending_read: Future[None] | None = None

    def observe_buffer(self, data: memoryview) -> None:
        """Receives the file's content in order once it is written, in full buffers and a final remainder."""
        self._written_bytes += len(data)
        if self._block_checksums:
            self._block_checksums.update(data)

    def start_read(self) -> None:
        """Call it after a full buffer."""
        if self._is_remote or not self._is_output or (self._pending_read and not self._pending_read.done()):
            return
        self.wait_for_read()
        if self._written_bytes - self._read_bytes >= _MIN_SYNCED_BYTES:
            self._pending_read = self._threads.submit(self._sync_and_read, self._written_bytes)

    def wait_for_read(self) -> None:
        """Raises the error of an fsync, which the kernel reports only once."""
        if self._pending_read is not None:
            self._pending_read.result()

    def verify_file(self, checksum: str) -> None:
        """Call it after the last fsync. Raises OSError or StorageUnavailableError, after which the task runs again."""
        is_large = self._written_bytes >= _MIN_QUERY_BYTES
        if self._block_checksums and is_large and self._block_checksums.confirm_file(self._path):
            return
        if self._is_output or self._is_remote:  # The consumers of an exchange file check it too.
            bypass_page_cache(self._descriptor)
            self._read_back(self._written_bytes)
            if self._read_hash.hexdigest() != checksum:
                raise StorageUnavailableError(f"{self._path} differs from what was written, although fsync succeeded")

    def _sync_and_read(self, end: int) -> None:
        os.fsync(self._descriptor)
        self._read_back(end)

    def _read_back(self, end: int) -> None:
        extents = [(start, min(start + BUFFER_BYTES, end)) for start in range(self._read_bytes, end, BUFFER_BYTES)]
        if len(extents) == 1:  # A thread or a fresh huge page would cost a small file more than its read.
            self._read_hash.update(self._read_extent(extents.pop(), self._small_file_buffer))
        with borrow_buffer() as first_buffer, borrow_buffer() as second_buffer:
            requests = zip(extents, itertools.cycle((first_buffer, second_buffer)))
            reads = (self._threads.submit(self._read_extent, extent, buffer) for extent, buffer in requests)
            for read, _ in itertools.pairwise(itertools.chain(reads, [None])):  # Starts each read one step early.
                assert read is not None
                self._read_hash.update(read.result())
        self._read_bytes = end

    def _read_extent(self, extent: tuple[int, int], buffer: memoryview) -> pa.Buffer:
        start, end = extent
        pages = pa.py_buffer(buffer[: end - start + -end % PAGE_BYTES])
        return read_pages(self._descriptor, start, end, pages)
