"""The Python function of pipeline.sql: MinHash on 5-word shingles, with 14 bands of 8 hashes."""

import numpy as np
import pyarrow as pa

import partita

SHINGLE_LENGTH, BAND_COUNT, BAND_LENGTH = 5, 14, 8
_rng = np.random.default_rng(1)
WORD_WEIGHTS = _rng.integers(1 << 64, size=SHINGLE_LENGTH, dtype=np.uint64) | 1
PERMUTATIONS = _rng.integers(1 << 32, size=(BAND_COUNT * BAND_LENGTH, 1), dtype=np.uint32) | 1
BAND_WEIGHTS = _rng.integers(1 << 64, size=(BAND_COUNT, BAND_LENGTH), dtype=np.uint64) | 1


@partita.declare_function(["UBIGINT[]"], "UBIGINT[]", kind="arrow", version="1")
def hash_bands(word_lists: pa.Array) -> pa.Array:
    """A text with fewer than SHINGLE_LENGTH words has no bands, and so is always kept."""
    words, offsets = word_lists.values.to_numpy(), word_lists.offsets.to_numpy()
    has_shingles = np.diff(offsets) >= SHINGLE_LENGTH
    signatures = np.zeros((len(word_lists), len(PERMUTATIONS)), np.uint64)
    for index in np.flatnonzero(has_shingles):
        shingles = np.correlate(words[offsets[index] : offsets[index + 1]], WORD_WEIGHTS) >> 32
        signatures[index] = (PERMUTATIONS * shingles.astype(np.uint32)).min(axis=1)
    bands = (signatures.reshape(-1, BAND_COUNT, BAND_LENGTH) * BAND_WEIGHTS).sum(axis=2)
    return pa.ListArray.from_arrays(np.r_[0, np.cumsum(has_shingles)] * BAND_COUNT, bands[has_shingles].ravel())
