"""What a commit records about its input, so that a later request with its job id can tell a retry from new input."""

from array import array
from collections.abc import Iterable

import msgspec
import xxhash

from partita.model.plan import InputFile
from partita.model.record import Record

_encode_key = msgspec.msgpack.Encoder().encode


class InputLocation(Record, frozen=True, array_like=True):
    format: str
    """That of a Source, or "delta" if pattern is the path of a table."""
    pattern: str
    """Absolute."""


class InputRecord(Record, frozen=True):
    """Omits the job's own output, and the files that partition pruning or a sample has excluded."""

    locations: tuple[InputLocation, ...]
    file_hashes: bytes
    """The hash_input_file of each file and each hash_excluded_directory, as 8 bytes in any order."""
    watermark_ns: int = 0
    """Plan.watermark_ns. A file that was hashed by its entry_id is recorded only if it is not newer."""

    def add_files(self, files: Iterable[InputFile]) -> "InputRecord":
        return msgspec.structs.replace(self, file_hashes=self.file_hashes + pack_hashes(map(hash_input_file, files)))

    def omit_excluded_files(self, files: Iterable[InputFile]) -> list[InputFile]:
        hashes = set(array("Q", self.file_hashes))
        return [file for file in files if hash_excluded_directory(file.path.rpartition("/")[0]) not in hashes]

    def select_unrecorded_files(self, files: Iterable[InputFile]) -> list[InputFile]:
        hashes = set(array("Q", self.file_hashes))
        # A job that has read a file without a deletion vector has read all rows that any vector leaves.
        return [
            file
            for file in files
            if hash_input_file(file) not in hashes and hash_input_file(omit_deletion_vector(file)) not in hashes
        ]


def omit_deletion_vector(file: InputFile) -> InputFile:
    if not (file.table_file and file.table_file.deletion_vector):
        return file
    return msgspec.structs.replace(file, table_file=msgspec.structs.replace(file.table_file, deletion_vector=None))


def hash_input_file(file: InputFile) -> int:
    """Differs for a file that has replaced another under its name. Outputs store it, so it must not change.

    It covers the change time, which alone shows a rewrite that restores the size and the modification time.
    A file of a table or of a Partita output is never replaced, so a copy of it is the same file. Another deletion
    vector may have restored rows, so it makes another file.
    """
    if file.table_file and (vector := file.table_file.deletion_vector):
        return xxhash.xxh3_64_intdigest(_encode_key((file.path, vector.path_or_inline_dv, vector.offset)))
    version = file.planned_version or file.entry_id
    return xxhash.xxh3_64_intdigest(_encode_key((file.path, None if file.table_file or file.footer_hash else version)))


def hash_excluded_directory(path: str) -> int:
    """For a partition of which the job has read no file. Outputs store it, so it must not change."""
    return xxhash.xxh3_64_intdigest(_encode_key(path))


def pack_hashes(hashes: Iterable[int]) -> bytes:
    return array("Q", hashes).tobytes()


def compute_set_digest(hashes: set[int]) -> str:
    return f"{sum(hashes) % (1 << 64):016x}"
