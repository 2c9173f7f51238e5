import numpy as np
import pytest

from partita.model.position_map import build_segments, decode_map, encode_maps


@pytest.mark.parametrize("max_row_group_count", [1, 5, 100_000])
def test_positions_follow_their_files(max_row_group_count):
    generator = np.random.default_rng(max_row_group_count)
    counts = generator.choice([1, max_row_group_count], 300)
    stored_keys = np.cumsum(counts) - counts
    listing = np.concatenate((generator.permutation(100)[:70], np.arange(120, 290)))
    current_keys = np.full(300, -1)
    current_keys[listing] = np.cumsum(counts[listing]) - counts[listing]
    segments = build_segments(stored_keys[listing], current_keys[listing], counts[listing])
    files = generator.integers(0, 300, 5000)
    offsets = generator.integers(0, counts[files]) << 32 | generator.integers(0, 1 << 32, 5000)
    skipped_ranges = [(current_keys[index], current_keys[index] + counts[index]) for index in (130, 131, 200)]

    position_map = decode_map(encode_maps([segments[:1], segments]), 1)
    stored_positions = ((stored_keys[files] << 32) + offsets).astype(np.uint64)
    positions, is_kept = position_map.translate_positions(stored_positions, skipped_ranges)

    assert len(segments) <= 71
    assert (is_kept == (current_keys[files] >= 0) & ~np.isin(files, (130, 131, 200))).all()
    assert (positions.astype(np.int64) == (current_keys[files] << 32) + offsets)[is_kept].all()
