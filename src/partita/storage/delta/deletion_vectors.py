"""The deletion vectors of the Delta protocol: bitmaps of the deleted rows of a data file."""

import base64
import string
import struct
import uuid
import zlib
from collections.abc import Sequence

from pyroaring import BitMap64

from partita.model.table import DeletionVector
from partita.storage.delta.log import resolve_log_path
from partita.storage.interface import FileTree

FILE_HEADER = b"\x01"
_BITMAP_MAGIC = struct.pack("<I", 1681511377)
_ENCODED_UUID_LENGTH = 20
_BASE85_ALPHABET = string.digits + string.ascii_uppercase + string.ascii_lowercase + "!#$%&()*+-;<=>?@^_`{|}~"
_Z85_ALPHABET = string.digits + string.ascii_letters + ".-:+=^!/*?&<>()[]{}@%$#"


def serialize_bitmap(bitmap: BitMap64) -> bytes:
    """The length of the result is the descriptor's size_in_bytes."""
    bitmap.run_optimize()
    return _BITMAP_MAGIC + bitmap.serialize()


def deserialize_bitmap(data: bytes) -> BitMap64:
    if not data.startswith(_BITMAP_MAGIC):
        raise ValueError("its deletion vector is not a bitmap")
    return BitMap64.deserialize(data[len(_BITMAP_MAGIC) :])


def frame_bitmap(data: bytes) -> bytes:
    """Return a serialized bitmap as it is stored in a file."""
    return struct.pack(">I", len(data)) + data + struct.pack(">I", zlib.crc32(data))


def encode_location(directory: str, file_id: bytes) -> str:
    """Return path_or_inline_dv for storage type "u". directory is relative to the table, and file_id is a UUID."""
    return directory + base64.b85encode(file_id).decode().translate(str.maketrans(_BASE85_ALPHABET, _Z85_ALPHABET))


def format_file_name(file_id: bytes) -> str:
    return f"deletion_vector_{uuid.UUID(bytes=file_id)}.bin"


def get_vector_path(table_path: str, vector: DeletionVector) -> str | None:
    """Return None for a vector that is stored in the log."""
    location = vector.path_or_inline_dv
    if vector.storage_type != "u":
        return resolve_log_path(table_path, location) if vector.storage_type == "p" else None
    name = format_file_name(_decode_z85(location[-_ENCODED_UUID_LENGTH:]))
    return "/".join(filter(None, (table_path, location[:-_ENCODED_UUID_LENGTH], name)))


def read_deleted_rows(storage: FileTree, table_path: str, vector: DeletionVector | None) -> BitMap64:
    """Return row indexes in the data file. Raises ValueError if the vector is damaged."""
    return read_vector_file(storage, table_path, [vector])[0] if vector else BitMap64()


def read_vector_file(storage: FileTree, table_path: str, vectors: Sequence[DeletionVector]) -> list[BitMap64]:
    """Like read_deleted_rows, with one read for all vectors. They must have the same path_or_inline_dv."""
    return list(map(_decode_vector, vectors, read_serialized_bitmaps(storage, table_path, vectors)))


def read_serialized_bitmaps(storage: FileTree, table_path: str, vectors: Sequence[DeletionVector]) -> list[bytes]:
    """vectors must have the same path_or_inline_dv. Raises ValueError if a checksum does not match."""
    if (path := get_vector_path(table_path, vectors[0])) is None:
        return [_decode_z85(vector.path_or_inline_dv)[: vector.size_in_bytes] for vector in vectors]
    starts = [vector.offset or len(FILE_HEADER) for vector in vectors]
    ends = [start + vector.size_in_bytes + 8 for start, vector in zip(starts, vectors, strict=True)]
    content, bitmaps = storage.read_file(path, offset := min(starts), max(ends) - offset), []
    for start, end in zip(starts, ends, strict=True):
        frame = content[start - offset : end - offset]
        if frame != frame_bitmap(data := frame[4:-4]) or len(frame) != end - start:
            raise ValueError(f"the checksum of its deletion vector in {path} does not match")
        bitmaps.append(data)
    return bitmaps


def _decode_vector(vector: DeletionVector, data: bytes) -> BitMap64:
    if len(bitmap := deserialize_bitmap(data)) != vector.cardinality:
        raise ValueError(f"its deletion vector is not a bitmap of {vector.cardinality} rows")
    return bitmap


def _decode_z85(text: str) -> bytes:
    return base64.b85decode(text.translate(str.maketrans(_Z85_ALPHABET, _BASE85_ALPHABET)))
