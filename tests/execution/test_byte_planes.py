import decimal

import numpy as np
import pyarrow as pa
import pytest

from partita.execution.exchange.byte_planes import compress_planes, decompress_planes


def build_batch(row_count, null_share):
    generator = np.random.default_rng(row_count)
    bits, mask = generator.integers(0, 1 << 64, row_count, np.uint64), generator.random(row_count) < null_share
    lengths = generator.choice([0, 1, 300], row_count).tolist()
    columns = {
        "key": np.sort(bits.astype(np.uint32)),
        "bits": pa.array(bits, mask=mask),
        "position": bits & np.uint64(0xFF_0000_FFFF),
        "double": pa.array(bits.view(np.float64)),
        "negative": pa.array(-np.array(lengths, np.int16), mask=mask),
        "constant": pa.array([-5] * row_count, pa.timestamp("us")),
        "text": pa.array(["x" * length for length in lengths], pa.large_string(), mask=mask),
        "empty": pa.array([b""] * row_count, pa.large_binary()),
        "flag": mask,
        "null": pa.nulls(row_count),
        "null_number": pa.nulls(row_count, pa.int32()),
        "decimal": list(map(decimal.Decimal, lengths)),
        "nested": [[{"a": length}] for length in lengths],
    }
    return pa.record_batch(columns)


@pytest.mark.parametrize("row_count", [2, 10, 3000])
@pytest.mark.parametrize("null_share", [0, 0.5, 1])
def test_message_is_restored_exactly(row_count, null_share):
    batch = build_batch(row_count, null_share)
    for message in (batch.serialize(), batch.slice(1).serialize()):
        assert decompress_planes(compress_planes(message, batch.schema), message.size) == message


def test_keys_and_positions_are_smaller_than_with_plain_zstd():
    batch = build_batch(3000, 0).select(["key", "position"])
    assert compress_planes(batch.serialize(), batch.schema).size < 0.85 * pa.compress(batch.serialize(), "zstd").size
