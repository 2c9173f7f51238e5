"""The bytes of an exchange file: blocks, then one index entry per block, then a trailer.

A block is one Arrow IPC record batch message, optionally compressed with zstd, whole or in byte planes. Its first
column is the routing key, by which rows are sorted within and across blocks. The manifest holds the hash of the index
and trailer, and the index holds the hash of each block, so every byte is verified before it is decoded.
"""

import struct
from collections.abc import Callable
from typing import Any

import numpy as np
import pyarrow as pa
import xxhash
import zstandard
from numpy.typing import NDArray

from partita.execution.exchange.byte_planes import compress_planes, decompress_planes
from partita.model import thresholds
from partita.model.plan import Compression

ROUTING_KEY_FIELD = pa.field("__partita_routing_key", pa.uint32())
INDEX_ENTRY = np.dtype(
    [
        ("first_key", "<u4"),
        ("last_key", "<u4"),
        ("row_count", "<u4"),
        ("encoding", "<u4"),
        ("offset", "<i8"),
        ("stored_bytes", "<i8"),
        ("decoded_bytes", "<i8"),
        ("hash", "<u8"),
        ("fingerprint", "<i8"),  # Of the rows, or 0 without Exchange.has_block_fingerprints.
    ]
)
TRAILER = struct.Struct("<Q8s")
"""The number of blocks, and MAGIC."""
MAGIC = b"PARTEX01"
_PLAIN_ENCODING, _ZSTD_ENCODING, _PLANES_ENCODING = range(3)
_ZSTD = pa.Codec("zstd", 1)
_FAST_ZSTD = zstandard.ZstdCompressor(
    # The smallest hash table finds few matches, which leaves the cheap Huffman stage to do most of the work.
    compression_params=zstandard.ZstdCompressionParameters(
        strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, chain_log=6, search_log=1, min_match=7
    )
)

BlockIndex = NDArray[np.void]


class CorruptDataError(Exception):
    """Stored bytes differ from those that were written."""


def encode_index(entries: list[tuple[int, ...]]) -> bytes:
    return np.array(entries, INDEX_ENTRY).tobytes() + TRAILER.pack(len(entries), MAGIC)


def compute_checksum(encoded_index: bytes | memoryview) -> str:
    return xxhash.xxh3_128_hexdigest(encoded_index)


def get_index_size(tail: memoryview, file_size_bytes: int) -> int:
    """Returns the bytes that the index and trailer occupy, given the end of the file."""
    block_count, magic = TRAILER.unpack(tail[-TRAILER.size :])
    size_bytes: int = block_count * INDEX_ENTRY.itemsize + TRAILER.size
    if magic != MAGIC or size_bytes > file_size_bytes:
        raise CorruptDataError("its trailer is invalid")
    return size_bytes


def read_index(
    read_range: Callable[[int, int], pa.Buffer], file_size_bytes: int, checksum: str, tail_bytes: int
) -> tuple[BlockIndex, pa.Buffer]:
    """Returns the verified index, and the end of the file: tail_bytes, or the whole index if that is larger."""
    tail = read_range(max(file_size_bytes - tail_bytes, 0), file_size_bytes)
    index_bytes = get_index_size(memoryview(tail), file_size_bytes)
    if index_bytes > tail.size:
        tail = read_range(file_size_bytes - index_bytes, file_size_bytes)
    return decode_index(memoryview(tail)[-index_bytes:], checksum), tail


def decode_index(encoded_index: memoryview, checksum: str) -> BlockIndex:
    if compute_checksum(encoded_index) != checksum:
        raise CorruptDataError("its block index does not match the manifest's checksum")
    return np.frombuffer(encoded_index[: -TRAILER.size].tobytes(), INDEX_ENTRY)


def encode_block(
    batch: pa.RecordBatch, compression: Compression, offset: int, fingerprint: int = 0
) -> tuple[pa.Buffer, tuple[int, ...]]:
    """Returns the bytes to store at offset and their index entry."""
    message = stored = batch.serialize()
    encoding = _ZSTD_ENCODING
    if compression == "zstd" and batch.num_rows >= thresholds.MIN_BYTE_PLANE_ROW_COUNT:
        stored, encoding = min(message, compress_planes(message, batch.schema), key=len), _PLANES_ENCODING
    elif compression == "zstd":
        stored = min(message, _ZSTD.compress(message), key=len)
    elif compression == "fast" and message.size >= thresholds.MIN_COMPRESSED_ROW_BYTES * batch.num_rows:
        stored = min(message, pa.py_buffer(_FAST_ZSTD.compress(message)), key=len)
    encoding = _PLAIN_ENCODING if stored is message else encoding
    keys = get_routing_keys(batch)
    block_hash = xxhash.xxh3_64_intdigest(stored)
    return stored, (keys[0], keys[-1], len(keys), encoding, offset, stored.size, message.size, block_hash, fingerprint)


def verify_block(stored: pa.Buffer, offset: int, block_hash: int) -> None:
    if xxhash.xxh3_64_intdigest(stored) != block_hash:
        raise CorruptDataError(f"the block at offset {offset} does not match its checksum")


def decode_block(stored: pa.Buffer, entry: tuple[Any, ...], schema: pa.Schema) -> pa.RecordBatch:
    _, _, _, encoding, offset, _, decoded_bytes, block_hash, _ = entry
    verify_block(stored, offset, block_hash)
    if encoding != _PLAIN_ENCODING:
        stored = (decompress_planes if encoding == _PLANES_ENCODING else _ZSTD.decompress)(stored, decoded_bytes)
    return pa.ipc.read_record_batch(stored, schema)


def get_routing_keys(batch: pa.RecordBatch) -> NDArray[np.uint32]:
    keys = batch.column(0)
    return np.frombuffer(keys.buffers()[1], np.uint32, len(keys), keys.offset * 4)
