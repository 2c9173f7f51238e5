"""Run the clean.sql job on Spark in local mode with adaptive query execution."""

import argparse
import tempfile

from arguments import create_parser

QUERY = r"""
WITH keyed AS (
  SELECT trim(TRAILING '/' FROM regexp_replace(
    substring_index(substring_index(lower(url), '#', 1), '?utm_', 1), '^https?://(www\\.)?', '')) AS url_key, *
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
    "spark.driver.extraJavaOptions": "-XX:+UseParallelGC",
    "spark.sql.autoBroadcastJoinThreshold": "256m",
    "spark.shuffle.compress": "false",
    "spark.shuffle.sort.bypassMergeThreshold": "1",
    "spark.shuffle.file.buffer": "1m",
}


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--memory-gb", type=int, default=24, help="JVM heap size")
    parser.add_argument("--partitions", type=int, default=64)
    parser.add_argument("--tuned", action="store_true", help="apply TUNED_SETTINGS")
    parser.add_argument("--conf", action="append", default=[], metavar="KEY=VALUE", help="additional Spark setting")
    return parser.parse_args()


def run_query(spark, args: argparse.Namespace) -> None:
    for name in ("pages", "blocklist"):
        spark.read.parquet(str(args.data_directory / name), recursiveFileLookup=True).createOrReplaceTempView(name)
    spark.sql(QUERY).write.parquet(str(args.output_directory), compression=args.codec)


def main() -> None:
    args = parse_arguments()
    from pyspark.sql import SparkSession

    with tempfile.TemporaryDirectory() as shuffle_directory:
        settings = {
            "spark.master": f"local[{args.cores}]",
            "spark.driver.host": "127.0.0.1",
            "spark.driver.bindAddress": "127.0.0.1",
            "spark.driver.memory": f"{args.memory_gb}g",
            "spark.local.dir": shuffle_directory,
            "spark.ui.enabled": "false",
            "spark.sql.adaptive.enabled": "true",
            "spark.sql.shuffle.partitions": str(args.partitions),
            "spark.hadoop.parquet.compression.codec.zstd.level": str(args.zstd_level),
        }
        if args.tuned:
            settings.update(TUNED_SETTINGS)
        settings.update(setting.split("=", 1) for setting in args.conf)
        spark = SparkSession.builder.config(map=settings).getOrCreate()
        run_query(spark, args)
        spark.stop()


if __name__ == "__main__":
    main()
