"""Lets DuckDB read s3:// URLs through partita.files, instead of its httpfs extension."""

import functools
import re
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from typing import Any
from weakref import WeakKeyDictionary

import duckdb
import pyarrow as pa

from partita.duckdb_adapter.error_texts import ObjectReadError
from partita.duckdb_adapter.file_system import PythonFileSystem, VirtualFile
from partita.files.interface import PAGE_BYTES, FileReader
from partita.files.s3.client import ObjectInfo, read_info
from partita.files.s3.reader import S3Reader
from partita.model.errors import DeniedFileError, InputFileError, PartitaError
from partita.model.object_version import ObjectVersion
from partita.model.paths import is_object_url


class ObjectFileSystem(PythonFileSystem):
    protocol = "s3"

    def __init__(self, errors: list[Exception] | None = None) -> None:
        super().__init__(errors)
        self._infos: dict[str, ObjectInfo] = {}

    def pin_version(self, path: str, version: ObjectVersion, modified_at: int = 0) -> None:
        """DuckDB then reads only this version. Any other object keeps the one that it has at its first open."""
        if is_object_url(path):
            self._infos[path] = ObjectInfo(version, modified_at)

    def remove_files(self) -> None:
        self._infos.clear()

    def open(self, path: str, *_: Any) -> VirtualFile:
        reader = S3Reader(path, self._get_info(path).version)
        return VirtualFile(functools.partial(self._read_range, reader), reader.version.size_bytes)

    def size(self, path: str) -> int:
        return self._get_info(path).version.size_bytes

    def modified(self, path: str) -> datetime:
        return datetime.fromtimestamp(self._get_info(path).modified_at, UTC)

    def glob(self, path: str, **_: Any) -> list[str]:
        """The planner has expanded every pattern that it accepts. The inherited methods would hide errors."""
        if re.search(r"[*?\[]", path):
            raise ObjectReadError(f"the pattern {path} matches no files, or is not a constant")
        return [path]

    def isfile(self, path: str) -> bool:
        return True

    def isdir(self, path: str) -> bool:
        return False

    def _get_info(self, path: str) -> ObjectInfo:
        if path not in self._infos:
            with self._report_errors():
                self._infos[path] = read_info(path)
        return self._infos[path]

    def _read_range(self, reader: FileReader, start: int, end: int) -> pa.Buffer:
        pages = pa.allocate_buffer(start % PAGE_BYTES + end - start)
        with self._report_errors():
            return pages.slice(start % PAGE_BYTES, reader.fill_pages(start, end, memoryview(pages)))

    @contextmanager
    def _report_errors(self) -> Iterator[None]:
        try:
            yield
        except (OSError, PartitaError) as error:
            text = f"{error.filename}: {error.strerror}" if isinstance(error, OSError) else str(error)
            is_refusal = isinstance(error, FileNotFoundError | PermissionError)
            error_type = DeniedFileError if isinstance(error, PermissionError) else InputFileError
            self._record_error(error_type(f"cannot read input file {text}") if is_refusal else error)
            raise ObjectReadError(text) from None


_planning_file_systems: WeakKeyDictionary[duckdb.DuckDBPyConnection, ObjectFileSystem] = WeakKeyDictionary()


def register_object_file_system(
    connection: duckdb.DuckDBPyConnection, file_system: ObjectFileSystem | None = None
) -> ObjectFileSystem:
    """The first call with connection registers file_system or a new one, and each call returns that.

    It replaces the one of the database's previous borrower.
    """
    if connection not in _planning_file_systems:
        if connection.filesystem_is_registered(ObjectFileSystem.protocol):
            connection.unregister_filesystem(ObjectFileSystem.protocol)
        connection.register_filesystem(_planning_file_systems.setdefault(connection, file_system or ObjectFileSystem()))
    return _planning_file_systems[connection]
