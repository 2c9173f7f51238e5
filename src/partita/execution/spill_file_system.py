"""The file system through which DuckDB uses the spill directory. It verifies every read against checksums in memory.

DuckDB's temporary blocks have no checksums, and after a failed writeback Linux may return zeros or stale content.
"""

import bisect
import io
import os
import threading
import uuid
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import pyarrow as pa
import xxhash

from partita.duckdb_adapter.file_system import PythonFileSystem
from partita.execution.spill import translate_spill_errors
from partita.model.errors import LocalDiskError

_PROTOCOL = "partita-spill"
SPILL_DIRECTORY_URL = f"{_PROTOCOL}://directory"


def generate_file_url() -> str:
    return f"{SPILL_DIRECTORY_URL}/{uuid.uuid4()}.parquet"


class _Extents:
    """The byte ranges that were written to one file. A write either replaces one of them or overlaps none."""

    def __init__(self) -> None:
        self.size_bytes = 0
        self._offsets: list[int] = []
        self._entries: dict[int, tuple[int, int]] = {}
        """The end and checksum by offset."""
        self._read_offsets: dict[int, int] = {}
        """By end, of the extents that were read since their last write."""
        self._lock = threading.RLock()

    def write_extent(self, descriptor: int, offset: int, data: bytes | pa.Buffer) -> None:
        end, remainder = offset + len(data), memoryview(data)
        with self._lock:
            if offset not in self._entries:
                bisect.insort(self._offsets, offset)
            self._entries[offset] = end, xxhash.xxh3_64_intdigest(data)
            self._read_offsets.pop(end, None)
            self.size_bytes = max(self.size_bytes, end)
        while remainder:
            remainder = remainder[os.pwrite(descriptor, remainder, end - len(remainder)) :]

    def read_extent(self, descriptor: int, start: int, max_bytes: int) -> bytes:
        """Returns at most max_bytes from start, within the extent that holds start."""
        with self._lock:
            offset = self._offsets[bisect.bisect(self._offsets, start) - 1]
            end, checksum = self._entries[offset]
        data = os.pread(descriptor, end - offset, offset)
        while len(data) < end - offset and (
            chunk := os.pread(descriptor, end - offset - len(data), offset + len(data))
        ):
            data += chunk  # Linux transfers less than 2 GiB per call.
        if not offset <= start < end or xxhash.xxh3_64_intdigest(data) != checksum:
            raise OSError(f"the spilled block at offset {start} does not match its checksum")
        self._read_offsets[end] = offset
        return data[start - offset : start - offset + max_bytes]

    def truncate_read_extents(self, path: str) -> None:
        with self._lock:
            while self.size_bytes in self._read_offsets:
                self.size_bytes = self._read_offsets.pop(self.size_bytes)
            os.truncate(path, self.size_bytes)


class _Position(threading.local):
    """DuckDB seeks before each transfer, and its threads share a file object."""

    offset = 0


class ChecksummedFile:
    """The file object that DuckDB and PyArrow expect."""

    def __init__(self, path: str, extents: _Extents, file_system: "SpillFileSystem") -> None:
        self._extents = extents
        self._record_errors = file_system.record_errors
        self._position = _Position()
        with self._record_errors():
            self._file = os.fdopen(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b", buffering=0)

    @property
    def closed(self) -> bool:
        return self._file.closed

    def seek(self, offset: int) -> None:
        self._position.offset = offset

    def tell(self) -> int:
        return self._position.offset

    def write(self, data: bytes | pa.Buffer) -> int:
        if len(data):
            with self._record_errors():
                self._extents.write_extent(self._file.fileno(), self.tell(), data)
        self._position.offset += len(data)
        return len(data)

    def read(self, byte_count: int) -> bytes:
        return b"".join(self.read_chunks(byte_count))

    def read_chunks(self, byte_count: int) -> Iterator[bytes]:
        end = self.tell() + byte_count
        with self._record_errors():
            while (start := self.tell()) < end:
                chunk = self._extents.read_extent(self._file.fileno(), start, end - start)
                self._position.offset += len(chunk)
                yield chunk

    def flush(self) -> None:
        pass

    def close(self) -> None:
        with suppress(OSError):  # A read detects what was lost.
            self._file.close()


class SpillFileSystem(PythonFileSystem):
    """DuckDB closes, truncates and removes files in destructors, where an exception would abort the process."""

    protocol = _PROTOCOL

    def __init__(self, spill_directory: Path, errors: list[Exception]) -> None:
        """errors receives each LocalDiskError, which DuckDB reports only as text."""
        super().__init__(errors)
        self._directory = spill_directory
        self._files: dict[str, _Extents] = {}

    @contextmanager
    def record_errors(self) -> Iterator[None]:
        try:
            with translate_spill_errors(self._directory):
                yield
        except (LocalDiskError, MemoryError) as error:
            self._record_error(error)
            raise

    def open(self, url: str, mode: str) -> ChecksummedFile:
        extents = self._files.get(url) or _Extents()
        file = ChecksummedFile(self._get_path(url), extents, self)
        self._files[url] = extents
        return file

    def read_file(self, url: str) -> bytes:
        content = io.BytesIO()
        with closing(self.open(url, "rb")) as file:
            content.writelines(file.read_chunks(self.size(url)))
        return content.getvalue()

    def isfile(self, url: str) -> bool:
        return url in self._files

    def size(self, url: str) -> int:
        return self._files[url].size_bytes

    def touch(self, url: str, truncate: bool) -> None:
        """DuckDB truncates with this call, which lacks the size. It frees each temporary block that it has read."""
        with suppress(OSError):
            self._files[url].truncate_read_extents(self._get_path(url))

    def rm(self, url: str) -> None:
        self._files.pop(url, None)
        with suppress(OSError):
            os.unlink(self._get_path(url))

    def isdir(self, url: str) -> bool:
        return url == SPILL_DIRECTORY_URL

    def ls(self, url: str) -> list[dict[str, str]]:
        return [{"name": name, "type": "file"} for name in list(self._files)]

    def _get_path(self, url: str) -> str:
        return os.path.join(self._directory, os.path.basename(url))
