"""Run clean.sql in one DuckDB process."""

import argparse
import tempfile
from pathlib import Path

from arguments import create_parser

QUERY_PATH = Path(__file__).resolve().parents[2] / "examples" / "clean.sql"
# Equivalent to the COPY statement in clean.sql when page_id is unique. The window never reads the text column.
TWO_PASS_COPY = """
SET disabled_optimizers = 'build_side_probe_side';  -- Keeps the pages on the probe side of the semi join.
COPY (
  WITH keys AS (
    SELECT normalize_url(url) AS url_key, page_id, fetched_at FROM read_parquet('{data}/pages/*.parquet')
  ),
  newest AS (
    SELECT * FROM keys
    QUALIFY row_number() OVER (PARTITION BY url_key ORDER BY fetched_at DESC, page_id) = 1
  ),
  allowed AS (
    SELECT page_id FROM newest ANTI JOIN read_parquet('{data}/blocklist/*.parquet') USING (url_key)
  )
  SELECT normalize_url(url) AS url_key, * FROM read_parquet('{data}/pages/*.parquet')
  SEMI JOIN allowed USING (page_id)
  WHERE status = 200 AND quality >= 0.3 AND strlen(text) >= 200
) TO '{output}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);
"""


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--row-group-size", type=int, default=122_880, help="rows per output row group")
    parser.add_argument("--two-pass", action="store_true", help="run TWO_PASS_COPY instead of the COPY in clean.sql")
    return parser.parse_args()


def build_query(args: argparse.Namespace) -> str:
    options = f"COMPRESSION {args.codec}, ROW_GROUP_SIZE {args.row_group_size}, PER_THREAD_OUTPUT"
    if args.codec == "zstd":
        options += f", COMPRESSION_LEVEL {args.zstd_level}"
    template = QUERY_PATH.read_text()
    if args.two_pass:
        template = template.partition("COPY (")[0] + TWO_PASS_COPY
    query = template.format(data=args.data_directory, output=args.output_directory)
    return query.replace("COMPRESSION zstd, COMPRESSION_LEVEL 1", options)


def main() -> None:
    args = parse_arguments()
    args.output_directory.mkdir(parents=True)
    import duckdb

    with tempfile.TemporaryDirectory() as spill_directory:
        connection = duckdb.connect(
            config={
                "threads": args.cores,
                "temp_directory": spill_directory,
                "preserve_insertion_order": False,
            }
        )
        connection.execute(build_query(args))
        connection.close()


if __name__ == "__main__":
    main()
