"""Inflates gzip files for DuckDB's JSON reader, whose own inflater is twice as slow and verifies no checksum.

DuckDB needs the size of an uncompressed file in advance, so it receives a gzip stream of stored blocks instead.
Planning's threads would contend for the GIL here, so they use DuckDB's inflater (journal/fixed-costs.md).
"""

import io
import struct
from collections.abc import Generator, Iterator
from contextlib import contextmanager
from typing import Any

import msgspec

from partita.duckdb_adapter.error_texts import ObjectReadError
from partita.duckdb_adapter.file_system import PythonFileSystem
from partita.duckdb_adapter.reader_options import infer_codec
from partita.files.streams import read_size
from partita.formats.text_streams import decompress_chunks
from partita.model.errors import InputFileError, PartitaError
from partita.model.object_version import ObjectVersion

_PROTOCOL = "partita-gzip"
PREFIX_PATTERN = f"^{_PROTOCOL}://[0-9a-f]+@"
_GZIP_HEADER = b"\x1f\x8b\x08\0\0\0\0\0\0\xff"
_BLOCK_BYTES = (32 << 10) - 5
"""With its header, a block fills one read of DuckDB."""
_CHUNK_BYTES = 8 * _BLOCK_BYTES
_LAST_BLOCK = b"\x01\0\0\xff\xff"
_GZIP_TRAILER = bytes(8)
"""DuckDB skips the checksum and the size."""


def format_gzip_url(path: str, compression_sql: str | None, version: ObjectVersion | None = None) -> str:
    """Returns path itself unless it is a gzip file. With version, any other version fails the query."""
    if infer_codec(path, compression_sql and compression_sql.strip("'\"")) != "gzip":
        return path
    return f"{_PROTOCOL}://{msgspec.msgpack.encode(version).hex()}@{path}"


class GzipFileSystem(PythonFileSystem):
    protocol = _PROTOCOL

    def open(self, url: str, *_: Any) -> "_StoredStream":
        return _StoredStream(self, url)

    def size(self, url: str) -> int:
        path, version = _parse_url(url)
        with self._report_errors(path):
            return read_size(path, version)

    def read_stored_chunks(self, url: str) -> Generator[bytes, None, None]:
        path, version = _parse_url(url)
        yield _GZIP_HEADER
        with self._report_errors(path):
            for chunk in decompress_chunks(path, "gzip", version, _CHUNK_BYTES):
                for start in range(0, len(chunk), _BLOCK_BYTES):
                    block = memoryview(chunk)[start : start + _BLOCK_BYTES]
                    yield struct.pack("<BHH", 0, len(block), len(block) ^ 0xFFFF) + block
        yield _LAST_BLOCK + _GZIP_TRAILER

    @contextmanager
    def _report_errors(self, path: str) -> Iterator[None]:
        try:
            yield
        except (OSError, ValueError, PartitaError) as error:
            text = f"{path}: {getattr(error, 'strerror', None) or error}"
            is_defect = isinstance(error, ValueError | FileNotFoundError | PermissionError)
            self._record_error(InputFileError(f"cannot read input file {text}") if is_defect else error)
            raise ObjectReadError(text) from None


class _StoredStream:
    """A seek to an earlier offset inflates the file from its start."""

    def __init__(self, file_system: GzipFileSystem, url: str) -> None:
        self._file_system, self._url = file_system, url
        self._chunks, self._chunk, self._offset = file_system.read_stored_chunks(url), io.BytesIO(), 0

    def read(self, byte_count: int) -> bytes:
        data = self._chunk.read(byte_count)
        while len(data) < byte_count and (chunk := next(self._chunks, None)):
            self._chunk = io.BytesIO(chunk)
            data += self._chunk.read(byte_count - len(data))
        self._offset += len(data)
        return data

    def seek(self, offset: int) -> None:
        if offset < self._offset:
            self.close()
            self._chunks, self._chunk, self._offset = self._file_system.read_stored_chunks(self._url), io.BytesIO(), 0
        self.read(offset - self._offset)

    def tell(self) -> int:
        return self._offset

    def close(self) -> None:
        self._chunks.close()


def _parse_url(url: str) -> tuple[str, ObjectVersion | None]:
    version_text, _, path = url.removeprefix(f"{_PROTOCOL}://").partition("@")
    return path, msgspec.msgpack.decode(bytes.fromhex(version_text), type=ObjectVersion | None)
