"""The piecewise decompressor accepts the blocks that a library accepts, and returns the same bytes."""

import io
import random

import cramjam
import pyarrow as pa
import pytest

from partita.execution.parquet import snappy
from partita.execution.parquet.piece_reader import PieceReader


def read_block(block, size_bytes):
    buffer = pa.py_buffer(block)
    reader = PieceReader(snappy.decompress_pieces(lambda start, end: buffer[start:end], range(len(block)), size_bytes))
    return io.BufferedReader(reader).read(size_bytes)


@pytest.mark.parametrize("seed", range(8))
def test_flipped_bit_has_the_outcome_of_the_library(seed, monkeypatch):
    monkeypatch.setattr(snappy, "_INPUT_PIECE_BYTES", 50)
    generator = random.Random(seed)
    content = b"".join(generator.randbytes(generator.choice([1, 5, 70])) * generator.randint(1, 40) for _ in range(8))
    block = pa.compress(content, "snappy", asbytes=True)
    assert read_block(block, len(content)) == content
    for index in range(len(block)):
        damaged = bytearray(block)
        damaged[index] ^= 1 << generator.randrange(8)
        try:
            expected = bytes(cramjam.snappy.decompress_raw(damaged))
        except cramjam.DecompressionError:
            with pytest.raises((ValueError, LookupError)):
                read_block(damaged, len(content))
        else:
            assert read_block(damaged, len(content)) == expected


def test_copy_from_before_the_first_byte_is_rejected():
    with pytest.raises(ValueError, match="offset"):
        read_block(b"\x04\x01\x01", 4)
