"""Times examples/clean.sql beside DuckDB, with one ordinary change to its input or its phrasing at a time."""

import shutil
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.comparison import TABLE_HEADER, compare_with_duckdb, create_parser

SCRIPT = (Path(__file__).parents[1] / "examples" / "clean.sql").read_text()
WINDOW = """SELECT * FROM pages
    QUALIFY row_number() OVER (PARTITION BY url_key ORDER BY fetched_at DESC, page_id) = 1"""
DISTINCT_ON = "SELECT DISTINCT ON (url_key) * FROM pages ORDER BY url_key, fetched_at DESC, page_id"
ARG_MAX = """SELECT url_key, unnest(arg_max(struct_pack(page_id, url, fetched_at, status, language, quality, text),
    (fetched_at, -page_id))) FROM pages GROUP BY url_key"""
PREFIX_FILTER = """WHERE NOT EXISTS (
    FROM unnest([newest.url_key, split_part(newest.url_key, '/', 1)]) AS prefixes(prefix)
    JOIN read_parquet('{data}/blocklist/part-00000.parquet') AS blocked ON blocked.url_key = prefix) AND"""


@dataclass(frozen=True)
class Layout:
    transform: Callable[[pa.Table], pa.Table] = lambda table: table
    is_partitioned: bool = False
    row_group_size: int = 10_000


def add_map_column(table: pa.Table) -> pa.Table:
    offsets, keys = np.arange(len(table) + 1, dtype=np.int32), pa.repeat("content-language", len(table))
    return table.append_column("headers", pa.MapArray.from_arrays(offsets, keys, table["language"].combine_chunks()))


def add_uuid_column(table: pa.Table) -> pa.Table:
    """DuckDB decodes and encodes this type, beside the other columns' libraries."""
    values = pa.py_buffer(table["page_id"].to_numpy().repeat(2))
    return table.append_column("record_id", pa.Array.from_buffers(pa.uuid(), len(table), [None, values]))


def cast_to_nanoseconds(table: pa.Table) -> pa.Table:
    index = table.schema.get_field_index("fetched_at")
    return table.set_column(index, "fetched_at", table["fetched_at"].cast(pa.timestamp("ns")))


def edit_script(old_text: str, new_text: str) -> str:
    assert old_text in SCRIPT
    return SCRIPT.replace(old_text, new_text)


MANY_PARTITIONS = edit_script("SELECT newest.*", "SELECT newest.*, hash(url_key) % 2000 AS shard").replace(
    "COMPRESSION_LEVEL 1", "COMPRESSION_LEVEL 1, PARTITION_BY (shard)"
)
SHAPES = {
    "reference": (SCRIPT, None),
    "map_column": (SCRIPT, Layout(add_map_column)),
    "nanosecond_timestamps": (SCRIPT, Layout(cast_to_nanoseconds)),
    "uuid_column": (SCRIPT, Layout(add_uuid_column)),
    "hive_directories": (edit_script("pages/*", "pages/*/*"), Layout(is_partitioned=True)),
    "small_row_groups": (SCRIPT, Layout(row_group_size=1000)),
    "partitioned_output": (edit_script("COMPRESSION_LEVEL 1", "COMPRESSION_LEVEL 1, PARTITION_BY (language)"), None),
    "many_partitions": (MANY_PARTITIONS, None),
    "distinct_on": (edit_script(WINDOW, DISTINCT_ON), None),
    "arg_max_struct": (edit_script(WINDOW, ARG_MAX), None),
    "prefix_blocklist": (edit_script("WHERE", PREFIX_FILTER), None),
}


def rewrite_crawl(source: Path, destination: Path, layout: Layout) -> Path:
    def rewrite_file(index: int, path: Path) -> None:
        directory = destination / "pages" / (f"dump={index % 4}" if layout.is_partitioned else "")
        directory.mkdir(parents=True, exist_ok=True)
        options = {"row_group_size": layout.row_group_size, "use_dictionary": ["language", "status"]}
        pq.write_table(layout.transform(pq.read_table(path)), directory / path.name, compression="zstd", **options)

    paths = sorted(source.glob("pages/*.parquet"))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(rewrite_file, range(len(paths)), paths))
    shutil.copytree(source / "blocklist", destination / "blocklist")
    return destination


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    args = parser.parse_args()
    print(TABLE_HEADER)
    for name in args.shapes:
        script, layout = SHAPES[name]
        with tempfile.TemporaryDirectory() as directory:
            data = rewrite_crawl(args.data_directory, Path(directory), layout) if layout else args.data_directory
            compare_with_duckdb(name, script, data, args)


if __name__ == "__main__":
    main()
