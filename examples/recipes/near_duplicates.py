"""Keep one page of each cluster of similar pages: MinHash on 5-word shingles, with 14 bands of 8 hashes.

Usage: python -m examples.recipes.near_duplicates DATA_DIRECTORY WORK_DIRECTORY OUTPUT_DIRECTORY
"""

import argparse
import itertools

import numpy as np
import pyarrow as pa

import partita

SHINGLE_LENGTH, BAND_COUNT, BAND_LENGTH = 5, 14, 8
_rng = np.random.default_rng(1)
WORD_WEIGHTS = _rng.integers(1 << 64, size=SHINGLE_LENGTH, dtype=np.uint64) | 1
PERMUTATIONS = _rng.integers(1 << 32, size=(BAND_COUNT * BAND_LENGTH, 1), dtype=np.uint32) | 1
BAND_WEIGHTS = _rng.integers(1 << 64, size=(BAND_COUNT, BAND_LENGTH), dtype=np.uint64) | 1

HASH_WORDS = r"""
CREATE MACRO simplify_text(text) AS
  regexp_replace(regexp_replace(strip_accents(lower(text)), '\pN+', '0', 'g'), '[^\pL0 ]+', ' ', 'g');
CREATE MACRO hash_words(text) AS [hash(word) FOR word IN string_split(simplify_text(text), ' ') IF word <> '']
"""
FIND_EDGES = """
WITH bands AS (SELECT page_id, unnest(hash_bands(hash_words(text))) AS band FROM {pages})
SELECT DISTINCT page_id, min(page_id) OVER (PARTITION BY band) AS parent_id FROM bands QUALIFY parent_id < page_id
"""
# Both steps keep the components connected, and every edge points to a smaller id.
LINK_LARGER_NEIGHBORS = """
SELECT DISTINCT edges.page_id, coalesce(smallest.parent_id, edges.parent_id) AS parent_id
FROM {edges} AS edges
LEFT JOIN (SELECT page_id, min(parent_id) AS parent_id FROM {edges} GROUP BY page_id) AS smallest
  ON smallest.page_id = edges.parent_id
"""
LINK_SMALLER_NEIGHBORS = """
SELECT DISTINCT if(parent_id = smallest_id, page_id, parent_id) AS page_id, smallest_id AS parent_id
FROM (SELECT *, min(parent_id) OVER (PARTITION BY page_id) AS smallest_id FROM {edges})
"""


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


def find_duplicates(session: "partita.Session", edges: "partita.Dataset", work_directory: str) -> "partita.Dataset":
    """Returns one row for each page but the smallest of its connected component."""
    for round_index in itertools.count():
        edges.write_parquet(f"{work_directory}/edges-{round_index}", overwrite=True)
        edges = session.read_parquet(f"{work_directory}/edges-{round_index}/*.parquet")
        # If no page has two parents, each component is a tree whose root is its smallest page.
        if not session.sql("SELECT page_id FROM {0} GROUP BY page_id HAVING count(*) > 1", edges).count():
            return edges
        edges = session.sql(LINK_SMALLER_NEIGHBORS, edges=session.sql(LINK_LARGER_NEIGHBORS, edges=edges))


def remove_near_duplicates(
    session: "partita.Session", data_directory: str, work_directory: str, output_directory: str
) -> None:
    session.execute(HASH_WORDS)
    session.create_function("hash_bands", hash_bands, ["UBIGINT[]"], "UBIGINT[]", kind="arrow")
    pages = session.read_parquet(f"{data_directory}/pages/*.parquet")
    duplicates = find_duplicates(session, session.sql(FIND_EDGES, pages=pages), work_directory)
    kept = session.sql("FROM {0} ANTI JOIN {1} USING (page_id)", pages, duplicates)
    kept.write_parquet(output_directory, compression="zstd", compression_level=1)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("data_directory", "work_directory", "output_directory"):
        parser.add_argument(name)
    arguments = parser.parse_args()
    with partita.connect() as session:
        remove_near_duplicates(session, **vars(arguments))
