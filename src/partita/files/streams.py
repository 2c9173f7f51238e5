"""Reads one version of a file as a binary stream."""

import io
import mmap
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, BinaryIO

from partita.files.interface import PAGE_BYTES, FileReader
from partita.files.stores import select_store
from partita.model.object_version import ObjectVersion

_MAX_READ_BYTES = 1 << 20


@contextmanager
def open_stream(path: str, version: ObjectVersion | None = None) -> Iterator[BinaryIO]:
    """Like ObjectStore.open_file. The stream can seek, and ends at the size that the file had when it was opened."""
    with select_store(path).open_file(path, version) as reader:
        yield io.BufferedReader(RawStream(reader, path))


def read_size(path: str, version: ObjectVersion | None = None) -> int:
    """Opens the file only if version is None."""
    if version:
        return version.size_bytes
    with select_store(path).open_file(path, None) as reader:
        return reader.version.size_bytes


class RawStream(io.RawIOBase):
    def __init__(self, reader: FileReader, path: str) -> None:
        self.name = path
        self._reader = reader
        self._offset = 0
        self._pages = memoryview(b"")

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        origins = {io.SEEK_SET: 0, io.SEEK_CUR: self._offset, io.SEEK_END: self._reader.version.size_bytes}
        self._offset = max(origins[whence] + offset, 0)
        return self._offset

    def readall(self) -> bytes:
        """The inherited method reads 8 KiB at a time."""
        return b"".join(iter(lambda: self.read(_MAX_READ_BYTES), b""))

    def readinto(self, buffer: Any) -> int:
        start, margin = self._offset, self._offset % PAGE_BYTES
        end = min(start + len(buffer), self._reader.version.size_bytes)
        if end <= start:
            return 0
        if len(self._pages) < (size := -(-(margin + end - start) // PAGE_BYTES) * PAGE_BYTES):
            self._pages = memoryview(mmap.mmap(-1, size))
        pages = self._pages[:size]
        byte_count = self._reader.fill_pages(start, end, pages)
        buffer[:byte_count] = pages[margin : margin + byte_count]
        self._offset += byte_count
        return byte_count
