"""Lets DuckDB read files through Python functions, so that a task controls all I/O on its input."""

import os
import re
from collections.abc import Callable
from datetime import UTC, datetime
from typing import Any

import duckdb
import pyarrow as pa
from fsspec import AbstractFileSystem

RangeReader = Callable[[int, int], pa.Buffer]
"""Returns the bytes from a start offset up to an end offset."""

PARENT_DIRECTORY = "..\x01/"
"""Stands for ../ in a virtual path."""
_PATH_PREFIX = re.compile(r"partita://\d{8}|partita-(?:csv|gzip)://[\da-f/-]+@")


class VirtualFile:
    """The file object that DuckDB and PyArrow expect."""

    closed = False

    def __init__(self, read_range: RangeReader, size_bytes: int) -> None:
        self._read_range = read_range
        self._size_bytes = size_bytes
        self._offset = 0

    def read(self, byte_count: int) -> pa.Buffer:
        start, self._offset = self._offset, min(self._offset + byte_count, self._size_bytes)
        return self._read_range(min(start, self._offset), self._offset)

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> None:
        self._offset = offset + (0, self._offset, self._size_bytes)[whence]

    def tell(self) -> int:
        return self._offset

    def close(self) -> None:
        pass


class PythonFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """The base of the file systems that Partita registers with DuckDB."""

    cachable = False

    def __init__(self, errors: list[Exception] | None = None) -> None:
        """errors receives the exceptions of storage and of changed files, which DuckDB reports only as text."""
        super().__init__()
        self._errors = errors

    @classmethod
    def register_once(cls, connection: duckdb.DuckDBPyConnection) -> None:
        """Does nothing if the connection's database has a file system for cls.protocol."""
        if not connection.filesystem_is_registered(cls.protocol):
            connection.register_filesystem(cls())

    def modified(self, path: str) -> datetime:
        return datetime.now(UTC)

    def _record_error(self, error: Exception) -> None:
        if self._errors is not None:
            self._errors.append(error)


class VirtualFileSystem(PythonFileSystem):
    protocol = "partita"

    def __init__(self, errors: list[Exception]) -> None:
        super().__init__(errors)
        self._files: dict[str, tuple[RangeReader, int]] = {}

    def add_file(self, path: str, read_range: RangeReader, size_bytes: int) -> str:
        """Returns the path for DuckDB: PATH_PREFIX_LENGTH characters followed by path, which may hold hive keys."""

        def read_and_record_error(start: int, end: int) -> pa.Buffer:
            try:
                return read_range(start, end)
            except Exception as error:
                self._record_error(error)
                raise

        virtual_path = f"{self.protocol}://{len(self._files):08}{path}"
        self._files[virtual_path] = read_and_record_error, size_bytes
        return virtual_path

    def remove_files(self) -> None:
        self._files.clear()

    def open(self, path: str, *_: Any) -> VirtualFile:
        return VirtualFile(*self._files[path])

    def size(self, path: str) -> int:
        return self._files[path][1]


def restore_paths(message: str) -> str:
    """Replaces the virtual paths in a message of DuckDB by the real ones."""
    return _PATH_PREFIX.sub("", message).replace(PARENT_DIRECTORY, "../")
