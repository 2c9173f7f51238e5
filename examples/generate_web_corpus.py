"""Generate a second crawl, with the traits of FineWeb, RedPajama-V2 and Common Crawl's index: pages/ and blocklist/.

Pages have 24 columns with maps, lists and structs, and mostly non-ASCII text, of which some repeats. Files differ in
size, writer, codec and row group size. URLs and the blocklist are those of generate_crawl.py.

Usage: python -m examples.generate_web_corpus DIRECTORY
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from examples.generate_crawl import build_urls, write_blocklist

VOCABULARY_SIZE = 30_000
LANGUAGES = {  # name: (share of pages, first code point, alphabet size, mean word length)
    "en": (0.20, 0x61, 26, 6),
    "ru": (0.25, 0x430, 32, 6),
    "zh": (0.20, 0x4E00, 3000, 2),
    "ja": (0.10, 0x3041, 83, 4),
    "ar": (0.10, 0x627, 20, 5),
    "hi": (0.10, 0x915, 36, 4),
    "el": (0.05, 0x3B1, 25, 6),
}
REPEATED_TEXT_SHARE = 0.05
PAGES_QUERY = """
SELECT
  text,
  '<urn:uuid:' || md5(serial::VARCHAR)::UUID || '>' AS id,
  'CC-MAIN-2025-' || (10 + 4 * (file_index % 8)) AS dump,
  url,
  fetch_time,
  format('crawl-data/{}/segments/{}/warc/{:05d}.warc.gz', dump, file_index, serial // 3000 % 1000) AS warc_filename,
  (hash(serial, 1) % 1000000000)::BIGINT AS warc_record_offset,
  (strlen(text) + hash(serial, 2) % 9000)::INTEGER AS warc_record_length,
  lower(split_part(url, '/', 3)) AS url_host_name,
  list_reverse(string_split(url_host_name, '.')) AS url_host_labels,
  ([301, 404, 500, 200])[least(4, 1 + hash(serial, 3) % 45)::INTEGER]::SMALLINT AS fetch_status,
  if(fetch_status = 301, url || '/index.html', NULL) AS fetch_redirect,
  upper(md5(text)) AS content_digest,
  if(hash(serial, 4) % 30 = 0, 'application/pdf', 'text/html') AS content_mime_type,
  if(hash(serial, 5) % 4 = 0, [language, 'en'], [language]) AS content_languages,
  if(hash(serial, 6) % 50 = 0, true, NULL) AS content_truncated,
  language,
  language_score,
  token_count,
  if(hash(serial, 7) % 20 = 0, NULL, left(text, 40)) AS title,
  MAP {'content-type': content_mime_type, 'content-language': language, 'etag': hex(hash(serial, 8))} AS headers,
  {
    'score': score,
    'perplexity': (hash(serial, 9) % 9000 / 10)::DOUBLE,
    'bucket': (['head', 'middle', 'tail'])[1 + (hash(serial, 10) % 3)::INTEGER],
    'line_spans': [
      {'start': line * 80, 'end': line * 80 + 79, 'score': (hash(serial, line) % 100 / 100)::FLOAT}
      FOR line IN range(least(token_count // 120, 40))
    ]
  } AS quality_signals,
  [(hash(content_digest, band) >> 32)::UINTEGER FOR band IN range(8)] AS minhash,
  fetch_time::DATE - (hash(serial, 11) % 2000)::INTEGER AS last_modified
FROM base
"""


@cache
def build_vocabulary() -> pa.Array:
    """Has VOCABULARY_SIZE words for each language."""
    rng = np.random.default_rng(0)
    return pa.array(
        "".join(map(chr, first_code_point + (alphabet_size * rng.random(length) ** 2).astype(int)))
        for _, first_code_point, alphabet_size, mean_length in LANGUAGES.values()
        for length in np.sort(1 + rng.poisson(mean_length - 1, VOCABULARY_SIZE))
    )


def build_pages(file_index: int, args: argparse.Namespace) -> pa.Table:
    rng = np.random.default_rng([args.seed, file_index])
    row_count = max(1, round(args.rows_per_file * min(rng.lognormal(-0.3, 0.8), 5)))
    language_indexes = rng.choice(len(LANGUAGES), row_count, p=[traits[0] for traits in LANGUAGES.values()])
    word_counts = np.clip(rng.lognormal(5.9, 1.1, row_count), 3, 100_000).astype(np.int64)
    offsets = np.concatenate([[0], np.cumsum(word_counts)]).astype(np.int32)
    word_ids = (VOCABULARY_SIZE ** rng.random(offsets[-1], dtype=np.float32)).astype(np.int32) - 1
    word_ids += np.repeat(language_indexes.astype(np.int32) * VOCABULARY_SIZE, word_counts)
    texts = pc.binary_join(pa.ListArray.from_arrays(offsets, build_vocabulary().take(word_ids)), " ")
    is_repeated = rng.random(row_count) < REPEATED_TEXT_SHARE
    text_indexes = np.where(is_repeated, rng.integers(0, row_count, row_count), np.arange(row_count))
    url_ids = (args.files * args.rows_per_file * 2 * rng.random(row_count) ** 1.6).astype(np.int64) + 1
    base = {
        "serial": np.arange(row_count) + (args.seed << 48) + (file_index << 28),
        "file_index": np.full(row_count, file_index),
        "url": build_urls(url_ids, rng),
        "fetch_time": pa.array((1_760_000_000 + rng.integers(0, 7_776_000, row_count)) * 10**9, pa.timestamp("ns")),
        "language": pa.array(list(LANGUAGES)).take(language_indexes[text_indexes]),
        "language_score": rng.beta(9, 1, row_count),
        "score": rng.beta(5, 2, row_count),
        "token_count": word_counts[text_indexes],
        "text": texts.take(text_indexes),
    }
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute("SET enable_progress_bar = false")
        return connection.register("base", pa.table(base)).sql(PAGES_QUERY).to_arrow_table()


def write_with_duckdb(table: pa.Table, path: Path) -> None:
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute("SET enable_progress_bar = false")
        connection.from_arrow(table).write_parquet(str(path), compression="zstd", row_group_size=30_000)


WRITERS = (
    partial(pq.write_table, compression="snappy", row_group_size=1000),
    partial(pq.write_table, compression="zstd", row_group_size=10_000, data_page_version="2.0", write_page_index=True),
    write_with_duckdb,
    partial(pq.write_table, compression="zstd", compression_level=3, row_group_size=50_000, store_schema=False),
)


def write_pages(file_index: int, args: argparse.Namespace) -> None:
    path = args.output_directory / "pages" / f"part-{file_index:05d}.parquet"
    WRITERS[file_index % len(WRITERS)](build_pages(file_index, args), path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--files", type=int, default=96)
    parser.add_argument("--rows-per-file", type=int, default=30_000, help="the mean")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=8)
    args = parser.parse_args()
    for name in ("pages", "blocklist"):
        (args.output_directory / name).mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(args.processes) as pool:
        list(pool.map(partial(write_pages, args=args), range(args.files)))
    write_blocklist(args)


if __name__ == "__main__":
    main()
