"""Verifies a written file against the checksums that MooseFS's chunkservers store, without transferring its data.

A chunkserver writes a block before its CRC, and saves its CRCs before it answers this query (journal/read-back.md).
"""

import hashlib
import re
import shutil
import subprocess
import zlib
from pathlib import Path

from partita.files.posix.programs import run_program
from partita.model.errors import StorageUnavailableError

CHUNK_BYTES = 64 << 20
_PROGRAM = "mfsfileinfo"
_TIMEOUT_SECONDS = 5
"""The program itself waits forever for a paused chunkserver."""
_BLOCK_BYTES = 64 << 10
_CRC_BYTES = 4
_CHUNK_TABLE_BYTES = CHUNK_BYTES // _BLOCK_BYTES * _CRC_BYTES
_CHUNK_HEADING = re.compile(rb"^\tchunk \d+: ", re.MULTILINE)
_VALID_COPY = re.compile(rb"\tcopy \d+: \S+ (?:\(|; )status:VALID(?: ; blocks: \d+ ; checksum digest: (\w{32}))?")


def has_moosefs_client() -> bool:
    return shutil.which(_PROGRAM) is not None


class BlockChecksums:
    """The CRC table that the chunkservers must hold for a file."""

    def __init__(self) -> None:
        self._table = bytearray()

    def update(self, data: memoryview) -> None:
        """data must consist of whole blocks, except at the end of the file."""
        for start in range(0, len(data), _BLOCK_BYTES):
            block = data[start : start + _BLOCK_BYTES]
            padding = bytes(_BLOCK_BYTES - len(block))
            self._table += zlib.crc32(padding, zlib.crc32(block)).to_bytes(_CRC_BYTES, "big")

    def confirm_file(self, path: Path) -> bool:
        """Returns whether all valid copies were compared. Raises StorageUnavailableError if one differs."""
        stored_digests = _query_digests(path)
        table_starts = range(0, len(self._table), _CHUNK_TABLE_BYTES)
        if len(stored_digests) != len(table_starts):
            return False
        for index, (start, copies) in enumerate(zip(table_starts, stored_digests, strict=True)):
            expected = hashlib.md5(self._table[start : start + _CHUNK_TABLE_BYTES], usedforsecurity=False)
            if set(copies) - {expected.hexdigest().upper().encode(), b""}:
                raise StorageUnavailableError(
                    f"a copy of chunk {index} of {path} differs from what was written, although fsync succeeded"
                )
        return all(copies and all(copies) for copies in stored_digests)


def _query_digests(path: Path) -> list[list[bytes]]:
    """Returns the digests of each chunk's valid copies, or no chunk on failure. An unreachable copy's is empty."""
    try:
        output = run_program([_PROGRAM, "-c", path], _TIMEOUT_SECONDS)
    except (OSError, subprocess.SubprocessError):
        return []
    _, *chunks = _CHUNK_HEADING.split(output.removeprefix(bytes(path)))
    return [_VALID_COPY.findall(chunk) for chunk in chunks]
