"""Run the clean.sql job on Daft, with the Ray runner.

Daft has no zstd level parameter. The native runner exceeds 32 GiB on the reference crawl.
"""

import argparse
import tempfile

from arguments import create_parser


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--partitions", type=int, default=64)
    parser.add_argument("--shuffle-algorithm", default="auto")
    parser.add_argument("--shuffle-codec", choices=["lz4", "zstd", "none"], default="lz4", help="for flight_shuffle")
    parser.add_argument("--object-store-gb", type=int, default=2)
    parser.add_argument("--morsel-size", type=int, default=131_072, help="rows per batch")
    return parser.parse_args()


def run_job(args: argparse.Namespace) -> None:
    import daft
    from daft import col, functions

    url_key = functions.lower(col("url"))
    for pattern in (r"#.*", r"\?utm_.*", r"^https?://(www\.)?", r"/+$"):
        url_key = functions.regexp_replace(url_key, pattern, "")
    pages = daft.read_parquet(f"{args.data_directory}/pages/*.parquet").select(url_key.alias("url_key"), "*")
    blocklist = daft.read_parquet(f"{args.data_directory}/blocklist/*.parquet")
    pages = pages.repartition(args.partitions, "url_key")
    window = daft.Window().partition_by("url_key").order_by("fetched_at", "page_id", desc=[True, False])
    newest = pages.with_column("row_rank", functions.row_number().over(window)).where(col("row_rank") == 1)
    is_usable = (col("status") == 200) & (col("quality") >= 0.3) & (functions.length_bytes(col("text")) >= 200)
    cleaned = newest.exclude("row_rank").join(blocklist, on="url_key", how="anti")
    cleaned.where(is_usable).write_parquet(args.output_directory, compression=args.codec)


def main() -> None:
    args = parse_arguments()
    import daft
    import ray

    with tempfile.TemporaryDirectory() as shuffle_directory:
        ray.init(
            address="local",
            num_cpus=args.cores,
            object_store_memory=args.object_store_gb * 2**30,
            include_dashboard=False,
            _node_ip_address="127.0.0.1",
        )
        daft.set_runner_ray(noop_if_initialized=True)
        daft.set_execution_config(
            shuffle_algorithm=args.shuffle_algorithm,
            flight_shuffle_dirs=[shuffle_directory],
            flight_shuffle_compression=args.shuffle_codec,
        )
        daft.set_execution_config(default_morsel_size=args.morsel_size, maintain_order=False)
        run_job(args)


if __name__ == "__main__":
    main()
