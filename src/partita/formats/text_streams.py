"""Reads the bytes of a CSV or JSON file, because DuckDB accepts a damaged compressed stream.

A task passes the version that it has checked. Any other then raises VersionMismatchError.
"""

import codecs
import io
import re
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import BinaryIO

import pyarrow as pa

from partita.duckdb_adapter.reader_options import infer_codec
from partita.files.streams import open_stream, read_size
from partita.model.errors import PlanningError
from partita.model.object_version import ObjectVersion

_CHUNK_BYTES = 1 << 20
_INFLATER_INPUT_BYTES = 64 << 10
"""The end of each member copies the remaining input, and a file may have one member for each record."""
_MAX_GZIP_HEADER_BYTES = 1 << 20
_FHCRC, _FEXTRA, _FNAME, _FCOMMENT = 2, 4, 8, 16
_SIGNATURE_BYTES = 64
_MAX_LEADING_BAD_FILE_COUNT = 32
_SIGNATURES = {
    "a gzip stream. Give its name the suffix .gz, or pass compression = 'gzip'": rb"\x1f\x8b",
    "a zstd stream. Give its name the suffix .zst, or pass compression = 'zstd'": rb"\x28\xb5\x2f\xfd|[P-_]\*M\x18",
    "an xz, bzip2, LZ4, Snappy, ZIP or 7z archive. Decompress it, or compress it with gzip or zstd": (
        rb"\xfd7zXZ\0|BZh\d(1AY&SY|\x17rE8P)|\x04\"M\x18|\xff\x06\0\0sNaPpY|\x82SNAPPY|PK\x03\x04|7z\xbc\xaf"
    ),
    "a Parquet file. Read it with read_parquet": rb"PAR1\x15",
    "a Git LFS pointer. Download the file with git lfs pull": rb"version https://git-lfs\.github\.com/spec/",
}
"""The first bytes of the files that DuckDB would parse as text, by their description and remedy."""


def decompress_chunks(
    path: str, codec: str, version: ObjectVersion | None = None, chunk_bytes: int = _CHUNK_BYTES
) -> Iterator[pa.Buffer]:
    """Verifies the checksums and the end of the stream. Raises ValueError for damage, and OSError if storage fails."""
    with open_stream(path, version) as file:
        if not file.seek(0, io.SEEK_END):
            raise ValueError(f"it is empty, which no {codec} stream is. Restore the file.")
        file.seek(0)
        try:
            if codec == "gzip":
                yield from map(pa.py_buffer, _inflate_chunks(file, chunk_bytes))
                return
            with pa.input_stream(file, codec, _CHUNK_BYTES) as stream:
                while chunk := stream.read_buffer(chunk_bytes):
                    yield chunk
        except OSError as error:
            if error.errno:
                raise
            if "Frame requires too much memory" in str(error):
                raise ValueError(
                    "its zstd window exceeds 128 MiB, which DuckDB cannot read. "
                    "Decompress it with zstd -d --long=31, and compress it again without --long."
                ) from error
            raise ValueError(f"its {codec} stream is damaged or incomplete ({error}). Restore the file.") from error


def _inflate_chunks(file: BinaryIO, chunk_bytes: int) -> Iterator[bytes]:
    """Raises OSError without errno for damage. GzipFile would skip zeros in place of whole members."""
    from isal import igzip_lib

    blocks = map(io.BytesIO, iter(partial(file.read, _CHUNK_BYTES), b""))
    inputs = (data for block in blocks for data in iter(partial(block.read, _INFLATER_INPUT_BYTES), b""))
    data, parts, missing_bytes = b"", [], chunk_bytes
    while data := data + (next(inputs, b"") if len(data) < _INFLATER_INPUT_BYTES else b""):
        while _is_header_incomplete(data):  # ISA-L cannot continue a member's header in a second input.
            if len(data) > _MAX_GZIP_HEADER_BYTES or not (more_data := next(inputs, b"")):
                raise OSError("unterminated header")
            data += more_data
        inflater = igzip_lib.IgzipDecompressor(igzip_lib.DECOMP_GZIP)
        while not inflater.eof:
            try:
                parts.append(inflater.decompress(data, min(missing_bytes, 4 * _INFLATER_INPUT_BYTES)))
            except igzip_lib.IsalError as error:  # type: ignore[misc]
                raise OSError(str(error)) from error
            data = next(inputs, b"") if inflater.needs_input and not inflater.eof else b""
            if not (data or parts[-1] or inflater.eof):
                raise OSError("truncated compressed stream")
            if not (missing_bytes := missing_bytes - len(parts[-1])):
                yield b"".join(parts)
                parts, missing_bytes = [], chunk_bytes
        data = inflater.unused_data
    if missing_bytes < chunk_bytes:
        yield b"".join(parts)


def _is_header_incomplete(data: bytes) -> bool:
    """Whether data ends within the optional fields of a gzip header (RFC 1952)."""
    flags = int.from_bytes(data[3:4])
    end = 12 + int.from_bytes(data[10:12], "little") if flags & _FEXTRA else 10
    for flag in (_FNAME, _FCOMMENT):
        if flags & flag:
            end = data.find(0, end) + 1 or len(data) + 1
    return end + (2 if flags & _FHCRC else 0) > len(data)


def check_signature(path: str, codec: str | None, version: ObjectVersion | None = None) -> None:
    """Raises ValueError if the content, after decompression with codec, starts like a file that is not text."""
    with open_stream(path, version) as file:
        content = file.read(_SIGNATURE_BYTES)
    if codec and not content.startswith(b"version "):  # A pointer has the name of its compressed file.
        content = bytes(next(decompress_chunks(path, codec, version), b"")[:_SIGNATURE_BYTES])
    for description, pattern in _SIGNATURES.items():
        if re.match(pattern, content):
            raise ValueError(f"it holds {description}.")


def is_text_file(path: str, compression_option: str | None) -> bool:
    """False if check_signature rejects the file. One that cannot be read is left to DuckDB, which reports it."""
    try:
        with suppress(OSError):
            check_signature(path, infer_codec(path, compression_option))
    except ValueError:
        return False
    return True


def check_any_text_file(paths: Sequence[str], compression_option: str | None) -> None:
    """Raises PlanningError with the first file's defect if none of the first files could give a schema."""
    if not any(is_text_file(path, compression_option) for path in paths[:_MAX_LEADING_BAD_FILE_COUNT]):
        try:
            check_signature(paths[0], infer_codec(paths[0], compression_option))
        except ValueError as error:
            raise PlanningError(f"input file {paths[0]} is unusable: {error}") from error


def verify_text_file(path: str, compression_option: str | None) -> bool:
    """Checks the signature and the whole compressed stream. Returns whether the file has content."""
    check_signature(path, codec := infer_codec(path, compression_option))
    return sum(map(len, decompress_chunks(path, codec))) > 0 if codec else has_content(path)


def get_codec_options(path: str, options: Mapping[str, str]) -> dict[str, str]:
    """Returns the option that DuckDB needs to decompress the file. It ignores .zstd, and a suffix after a "?"."""
    if not (path.lower().endswith(".zstd") or "?" in path):
        return {}
    codec = infer_codec(path, options.get("compression", "").strip("'\""))
    return {"compression": f"'{codec}'"} if codec else {}


def has_content(path: str, version: ObjectVersion | None = None) -> bool:
    """A byte order mark is none. DuckDB's sniffer rejects a file without content if header or names are stated."""
    if (size_bytes := read_size(path, version)) != len(codecs.BOM_UTF8):
        return size_bytes > 0
    with open_stream(path, version) as file:
        return file.read() != codecs.BOM_UTF8
