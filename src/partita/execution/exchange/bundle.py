"""A bundle is one MooseFS file that shares the chunks of a stage's exchange files (journal/exchange-bundles.md).

A durable master logs the first open of each file on each mount, so a reader opens the bundle instead of the files.
An entry is only a hint: readers verify its bytes like the file's, and read the file if they cannot read the bundle.
"""

import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
from msgspec.structs import replace

from partita.execution.context import TaskContext
from partita.execution.direct_io import read_pages
from partita.execution.exchange.format import CorruptDataError, read_index
from partita.execution.moosefs_checksums import CHUNK_BYTES
from partita.files.posix.direct_io import bypass_page_cache
from partita.files.posix.programs import run_program
from partita.model import thresholds
from partita.model.task import BundleEntry, ExchangeFile
from partita.storage.moosefs import APPEND_PROGRAM
from partita.storage.quotas import has_byte_quota

_TIMEOUT_SECONDS = 3
"""Of the append, and of the search for its offset."""
_MAX_SEARCH_COUNT = 3
"""A late reply to another process can leave the mount with an earlier size of the bundle, until the next open."""
_SEARCH_THREAD_COUNT = 3
"""A read of another task's chunk can block, and then occupies one of the mount's ten threads."""


def append_to_bundle(file: ExchangeFile, bundle_path: str, context: TaskContext) -> ExchangeFile:
    """file must be fsynced. Returns it with its entry, or unchanged after any error or under a quota."""
    path = context.job_directory / bundle_path
    with suppress(OSError, subprocess.SubprocessError):
        if not path.exists() and has_byte_quota(context.job_directory) is not False:
            return file
        flags, start_index = os.O_RDONLY | os.O_CREAT | os.O_NOFOLLOW, 0
        # MooseFS reports EEXIST even without O_EXCL if another mount has just created the file.
        with suppress(FileExistsError), open(os.open(path, flags, 0o666 & ~context.umask), "rb") as bundle:
            start_index = _count_chunks(os.fstat(bundle.fileno()).st_size)
        run_program([APPEND_PROGRAM, path, context.job_directory / file.path], _TIMEOUT_SECONDS)
        for _ in range(_MAX_SEARCH_COUNT):
            if (offset := _find_offset(path, file, start_index)) is not None:
                return replace(file, bundle_entry=BundleEntry(bundle_path, offset))
    return file


class BundleReader:
    """Shares the descriptors of bundles among the threads that read one exchange."""

    def __init__(self, directory_descriptor: int) -> None:
        self.open_count = 0
        self._directory_descriptor = directory_descriptor
        self._descriptors: dict[tuple[str, bool], int] = {}
        self._failed_paths: set[str] = set()
        self._lock = threading.Lock()

    def read_range(
        self, entry: BundleEntry, start: int, end: int, buffer: pa.Buffer | None, is_direct: bool
    ) -> pa.Buffer | None:
        """start and end are offsets in the entry's file. Returns None once a read of its bundle has failed."""
        with suppress(OSError):
            if (descriptor := self._open_bundle(entry.path, is_direct)) is not None:
                content = read_pages(descriptor, entry.offset + start, entry.offset + end, buffer)
                if content.size == end - start:
                    return content
        self._failed_paths.add(entry.path)
        return None

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])

    def _open_bundle(self, path: str, is_direct: bool) -> int | None:
        with self._lock:
            if path in self._failed_paths:
                return None
            if (descriptor := self._descriptors.get((path, is_direct))) is None:
                self._failed_paths.add(path)  # The waiting threads do not repeat a failed open.
                descriptor = os.open(path, os.O_RDONLY, dir_fd=self._directory_descriptor)
                self._failed_paths.remove(path)
                self._descriptors[path, is_direct] = descriptor
                self.open_count += 1
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
                if is_direct:
                    bypass_page_cache(descriptor)
            return descriptor


def _count_chunks(size_bytes: int) -> int:
    return -(-size_bytes // CHUNK_BYTES)


def _find_offset(path: Path, file: ExchangeFile, start_index: int) -> int | None:
    """The program reports no offset, so this looks for the file's index from the bundle's end down to start_index.

    Raises OSError, which includes TimeoutError.
    """
    bypass_page_cache(descriptor := os.open(path, os.O_RDONLY))
    pool = ThreadPoolExecutor(_SEARCH_THREAD_COUNT)

    def close_after_reads() -> None:
        pool.shutdown(cancel_futures=True)
        os.close(descriptor)

    try:
        last_index = _count_chunks(os.fstat(descriptor).st_size) - _count_chunks(file.size_bytes)
        offsets = (index * CHUNK_BYTES for index in range(last_index, start_index - 1, -1))
        reads = {pool.submit(_has_index, descriptor, file, offset): offset for offset in offsets}
        return next((reads[read] for read in as_completed(reads, _TIMEOUT_SECONDS) if read.result()), None)
    finally:
        threading.Thread(target=close_after_reads, daemon=True).start()


def _has_index(descriptor: int, file: ExchangeFile, offset: int) -> bool:
    def read_range(start: int, end: int) -> pa.Buffer:
        if (content := read_pages(descriptor, offset + start, offset + end)).size < end - start:
            raise CorruptDataError("the bundle is shorter")
        return content

    with suppress(CorruptDataError):
        read_index(read_range, file.size_bytes, file.checksum, thresholds.EXCHANGE_TAIL_BYTES)
        return True
    return False
