"""Run the clean.sql job on Sail, through a Spark Connect server in the same process."""

import argparse
import os

from arguments import create_parser

QUERY = """
WITH keyed AS (
  SELECT regexp_replace(regexp_replace(
    split_part(split_part(lower(url), '#', 1), '?utm_', 1), '^https?://(www[.])?', ''), '/+$', '') AS url_key, *
  FROM pages
),
ranked AS (
  SELECT *, row_number() OVER (PARTITION BY url_key ORDER BY fetched_at DESC, page_id) AS row_rank FROM keyed
)
SELECT url_key, page_id, url, fetched_at, status, language, quality, text
FROM ranked LEFT ANTI JOIN blocklist USING (url_key)
WHERE row_rank = 1 AND status = 200 AND quality >= CAST(0.3 AS FLOAT) AND octet_length(text) >= 200
"""
TUNED_SETTINGS = {
    "SAIL_PARQUET__MAX_ROW_GROUP_SIZE": "10240",
    "SAIL_PARQUET__DICTIONARY_ENABLED": "false",
    "SAIL_EXECUTION__BATCH_SIZE": "2048",
}


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--tuned", action="store_true", help="apply TUNED_SETTINGS, with one writer for each core")
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    compression = f"zstd({args.zstd_level})" if args.codec == "zstd" else args.codec
    os.environ["SAIL_PARQUET__COMPRESSION"] = compression
    if args.tuned:
        os.environ |= TUNED_SETTINGS | {"SAIL_PARQUET__MAXIMUM_PARALLEL_ROW_GROUP_WRITERS": str(args.cores)}
    from pysail.spark import SparkConnectServer
    from pyspark.sql import SparkSession

    server = SparkConnectServer(ip="127.0.0.1")
    server.start()
    spark = SparkSession.builder.remote(f"sc://127.0.0.1:{server.listening_address[1]}").getOrCreate()
    for name in ("pages", "blocklist"):
        spark.read.parquet(f"{args.data_directory / name}/").createOrReplaceTempView(name)
    spark.sql(QUERY).write.option("compression", compression).parquet(str(args.output_directory))
    os._exit(0)  # The output is complete, so the server's shutdown is not part of the measured time.


if __name__ == "__main__":
    main()
