"""Generates a crawl on many nodes, and computes the digest of the crawl job's result with plain DuckDB."""

import argparse
from collections.abc import Iterable, Sequence
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable

from examples.generate_crawl import build_normalized_urls, write_pages

SCRIPT_PATH = Path(__file__).resolve().parents[1] / "examples" / "clean.sql"
ROWS_PER_FILE = 50_000
HOT_FRACTION = 0.05
ROW_HASH = "hash(url_key, page_id, url, epoch_us(fetched_at), status, language, quality, text)"
KEY_HASHES = "md5_number_upper(url_key) AS high, md5_number_lower(url_key) AS low"

Digest = tuple[int, int]
"""The row count and the sum of the rows' hashes."""


def generate_files(directory: Path, file_indexes: range, url_file_count: int, blocked_share: float, seed: int) -> None:
    """Writes the pages, one blocklist file and a summary of each. URLs repeat as in a crawl of url_file_count files."""
    for name in ("pages", "blocklist", "pages-summary", "blocklist-summary"):
        (directory / name).mkdir(parents=True, exist_ok=True)
    options = {"rows_per_file": ROWS_PER_FILE, "files": url_file_count, "hot_fraction": HOT_FRACTION, "uneven": False}
    for index in file_indexes:
        write_pages(index, argparse.Namespace(output_directory=directory, seed=seed, **options))
    name = f"part-{file_indexes[0]:05d}.parquet"
    url_ids = np.random.default_rng([seed, 1 << 30, file_indexes[0]]).integers(
        1, url_file_count * ROWS_PER_FILE * 8, round(len(file_indexes) * ROWS_PER_FILE * blocked_share)
    )
    blocklist = pa.table({"url_key": build_normalized_urls(url_ids)})
    pq.write_table(blocklist, directory / "blocklist" / name, compression="zstd")
    paths = [str(directory / f"pages/part-{index:05d}.parquet") for index in file_indexes]
    with _connect() as connection:
        connection.register("blocklist", blocklist)
        connection.execute(f"""{SCRIPT_PATH.read_text().partition("COPY (")[0]}
            COPY (
              SELECT {KEY_HASHES}, fetched_at, page_id, {ROW_HASH} AS row_hash,
                status = 200 AND quality >= 0.3 AND strlen(text) >= 200 AS is_kept
              FROM (SELECT normalize_url(url) AS url_key, * FROM read_parquet({paths})) ORDER BY high
            ) TO '{directory}/pages-summary/{name}' (ROW_GROUP_SIZE 10240);
            COPY (SELECT {KEY_HASHES} FROM blocklist ORDER BY high)
            TO '{directory}/blocklist-summary/{name}' (ROW_GROUP_SIZE 10240)""")


def compute_expected_digest(directory: Path, range_index: int, range_count: int) -> Digest:
    """Covers one of range_count ranges of key hashes."""
    start, end = (2**64 * index // range_count for index in (range_index, range_index + 1))
    condition = f"high BETWEEN {start}::UBIGINT AND {end - 1}::UBIGINT"
    return _query_digest(f"""
        SELECT row_hash FROM (
          FROM '{directory}/pages-summary/*.parquet' WHERE {condition}
          QUALIFY row_number() OVER (PARTITION BY high, low ORDER BY fetched_at DESC, page_id) = 1
        ) ANTI JOIN (FROM '{directory}/blocklist-summary/*.parquet' WHERE {condition}) USING (high, low)
        WHERE is_kept""")


def compute_output_digest(paths: Sequence[Path]) -> Digest:
    return _query_digest(f"SELECT {ROW_HASH} AS row_hash FROM read_parquet({list(map(str, paths))})")


def compute_table_digest(directory: Path, files: slice) -> Digest:
    """Covers a slice of the Delta table's files, without the rows that the deltalake package reports as deleted."""
    table = DeltaTable(directory)
    vectors = pa.table(table.deletion_vectors())
    masks = dict(zip((uri.as_py().removeprefix("file://") for uri in vectors[0]), vectors[1], strict=True))
    digests = [(0, 0)]
    for path in sorted(table.file_uris())[files]:
        with _connect() as connection:
            hashes = connection.execute(f"SELECT {ROW_HASH} AS h FROM read_parquet(?)", [path]).fetchnumpy()["h"]
        if path in masks:
            hashes = np.delete(hashes, np.flatnonzero(~masks[path].values.to_numpy(zero_copy_only=False)))
        digests.append((len(hashes), sum(hashes.tolist())))
    return tuple(add_digests(digests))


def add_digests(digests: Iterable[Digest]) -> list[int]:
    return [sum(values) for values in zip(*digests, strict=True)]


def _query_digest(query: str) -> Digest:
    with _connect() as connection:
        return connection.execute(f"SELECT count(*), coalesce(sum(row_hash), 0) FROM ({query})").fetchall()[0]


def _connect() -> duckdb.DuckDBPyConnection:
    return duckdb.connect(config={"threads": 2}).execute("SET enable_progress_bar = false")
