"""Generate the input of the recipes: pages/, blocklist/, blocked_domains.csv and test_set.parquet.

Pages have boilerplate lines. Some copy an earlier page, exactly or with changes.

Usage: python -m examples.recipes.generate_data DIRECTORY
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from examples import generate_crawl

LINE_LENGTH = 300
COPY_SHARE = 0.1


def rewrite_texts(file_index: int, args: argparse.Namespace) -> list[str]:
    """Returns passages of the file's pages for the test set."""
    generate_crawl.write_pages(file_index, args)
    path = args.output_directory / "pages" / f"part-{file_index:05d}.parquet"
    table, rng = pq.read_table(path), np.random.default_rng([args.seed, file_index, 1])
    texts = []
    for text in table["text"].to_pylist():
        if texts and rng.random() < COPY_SHARE:
            lines = texts[-1 if rng.random() < 0.5 else rng.integers(len(texts))].split("\n")
            if rng.random() < 0.7:
                lines[rng.integers(len(lines))] += f" {text[:60]}"
        else:
            lines = [text[start : start + LINE_LENGTH] for start in range(0, len(text), LINE_LENGTH)]
            lines.append(f"Copyright Site {int(5000 ** rng.random()):x}. All rights reserved!")
        texts.append("\n".join(lines))
    table = table.drop_columns("text").append_column("text", pa.array(texts))
    pq.write_table(table, path, compression="zstd", row_group_size=2500, use_dictionary=["language", "status"])
    return [f"Question: {text[100:300].upper()}?" for text in texts[::200]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--files", type=int, default=24)
    parser.add_argument("--rows-per-file", type=int, default=50_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=8)
    args = parser.parse_args(namespace=argparse.Namespace(uneven=False, hot_fraction=0.0))
    for name in ("pages", "blocklist"):
        (args.output_directory / name).mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(args.processes) as pool:
        passages = [text for texts in pool.map(partial(rewrite_texts, args=args), range(args.files)) for text in texts]
    pq.write_table(pa.table({"text": passages}), args.output_directory / "test_set.parquet")
    domains = "".join(f"site{index}.example.org\n" for index in range(3, generate_crawl.HOST_COUNT, 20))
    (args.output_directory / "blocked_domains.csv").write_text(f"domain\n{domains}")
    generate_crawl.write_blocklist(args)


if __name__ == "__main__":
    main()
