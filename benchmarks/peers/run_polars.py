"""Run the clean.sql job on the Polars streaming engine."""

import argparse
import os

from arguments import create_parser


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--row-group-size", type=int, help="rows per output row group")
    return parser.parse_args()


def run_job(args: argparse.Namespace) -> None:
    import polars as pl

    url_key = pl.col("url").str.to_lowercase()
    for pattern in (r"#.*", r"\?utm_.*", r"^https?://(www\.)?"):
        url_key = url_key.str.replace(pattern, "")
    pages = pl.scan_parquet(args.data_directory / "pages" / "*.parquet")
    pages = pages.select(url_key.str.strip_chars_end("/").alias("url_key"), pl.all())
    blocklist = pl.scan_parquet(args.data_directory / "blocklist" / "*.parquet")
    newest = pages.sort("fetched_at", "page_id", descending=[True, False]).unique("url_key", keep="first")
    cleaned = newest.join(blocklist, on="url_key", how="anti")
    is_usable = (pl.col("status") == 200) & (pl.col("quality") >= 0.3) & (pl.col("text").str.len_bytes() >= 200)
    cleaned.filter(is_usable).sink_parquet(
        args.output_directory / "data.parquet",
        compression=args.codec,
        compression_level=args.zstd_level if args.codec == "zstd" else None,
        row_group_size=args.row_group_size,
        maintain_order=False,
        engine="streaming",
    )


def main() -> None:
    args = parse_arguments()
    args.output_directory.mkdir(parents=True)
    os.environ["POLARS_MAX_THREADS"] = str(args.cores)
    run_job(args)


if __name__ == "__main__":
    main()
