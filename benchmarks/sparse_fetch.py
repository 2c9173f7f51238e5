"""Compares the bytes that a fetch of scattered rows reads with the bytes of their pages. Needs root.

Each writer stores a file of the crawl with pages of about 1 MiB. The command then selects random rows by their id, from
a cold cache, once with the text and once without it. The differences between the two runs are printed relative to the
bytes of the text pages that hold the rows: as the report states them, and as the disk or MooseFS delivered them.
The value check reads whole row groups: a stage's first, and all of a small input. So a file of padding comes first.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

import duckdb
import numpy as np
import polars as pl
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

from partita.execution.parquet import pages
from tools.moosefs import MooseFs, run_local_moosefs


def write_with_duckdb(table: pa.Table, path: Path) -> None:
    options = "COMPRESSION zstd, DATA_PAGE_SIZE_LIMIT 1048576"
    duckdb.connect().register("rows", table).execute(
        f"SET enable_progress_bar = false; COPY rows TO '{path}' ({options})"
    )


write_with_pyarrow = partial(pq.write_table, compression="zstd", write_batch_size=16)
WRITERS = {
    "PyArrow": write_with_pyarrow,
    "PyArrow, offset index": partial(write_with_pyarrow, write_page_index=True),
    "DuckDB": write_with_duckdb,
    "Polars": lambda table, path: pl.DataFrame(table).write_parquet(path),
}


def write_padding(schema: pa.Schema, path: Path) -> None:
    """The first row group has one row, which every query selects. No query selects a row of the other 1 GB."""
    with pq.ParquetWriter(path, schema, compression="none", use_dictionary=False) as writer:
        writer.write_table(pa.table([[-1], [""]], schema))
        for _ in range(20):
            writer.write_table(pa.table([pa.repeat(-2, 10_000), pa.repeat("x" * 5000, 10_000)], schema))


def sum_page_bytes(path: Path, row_numbers: np.ndarray, column_index: int) -> int:
    content, metadata, size_bytes = pa.memory_map(str(path)).read_buffer(), pq.read_metadata(path), 0
    for row_group in map(metadata.row_group, range(metadata.num_row_groups)):
        size_bytes += _sum_chunk_page_bytes(content, row_group.column(column_index), row_numbers)
        row_numbers = row_numbers - row_group.num_rows
    return size_bytes


def _sum_chunk_page_bytes(content: pa.Buffer, chunk: pq.ColumnChunkMetaData, row_numbers: np.ndarray) -> int:
    offset = chunk.dictionary_page_offset or chunk.data_page_offset
    end, first_row, bodies, dictionary = offset + chunk.total_compressed_size, 0, set(), range(0)
    while offset < end:
        header = pages.read_page_header(lambda start, stop: content[start:stop], offset, end)
        offset = header.body.stop
        if header.type == pages.DICTIONARY_PAGE:
            dictionary = header.body
            continue
        if ((first_row <= row_numbers) & (row_numbers < first_row + header.value_count)).any():
            bodies |= {header.body, dictionary} if header.encoding in pages.DICTIONARY_ENCODINGS else {header.body}
        first_row += header.value_count
    return sum(map(len, bodies))


def drop_cached_pages(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def count_disk_bytes(path: Path) -> int:
    """Counts those in the page cache, which includes the kernel's read-ahead."""
    return int(subprocess.check_output(["fincore", "--bytes", "--noheadings", "--output=RES", path]))


def count_network_bytes(service: MooseFs, _: Path) -> int:
    """Counts all that the MooseFS client receives, which includes its own read-ahead."""
    return psutil.Process(int((service.state_directory / "mount0" / "pid").read_text())).io_counters().read_chars


def run_query(padding_path: Path, path: Path, expected: pa.Table, count_bytes: Callable[[Path], int]) -> np.ndarray:
    """Returns the reported and the delivered bytes."""
    with tempfile.TemporaryDirectory() as directory:
        drop_cached_pages(path)
        columns, ids = ", ".join(expected.column_names), expected["page_id"].to_pylist()
        paths = [str(padding_path), str(path)]
        query = f"SELECT {columns} FROM read_parquet({paths}) WHERE list_contains({[-1, *ids]}, page_id)"
        Path(script := f"{directory}/job.sql").write_text(f"COPY ({query}) TO '{directory}/output' (FORMAT parquet)")
        command, bytes_before = (
            [sys.executable, "-m", "partita", "run", script, "--json", "--slots=1"],
            count_bytes(path),
        )
        report = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
        result = np.array([report["input_bytes"], count_bytes(path) - bytes_before])
        assert pq.read_table(f"{directory}/output").to_pylist()[1:] == expected.to_pylist()
        return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("pages_path", type=Path, help="a file of pages that examples/generate_crawl.py wrote")
    parser.add_argument("--row-counts", type=int, nargs="+", default=[3, 20, 100])
    args = parser.parse_args()
    table = pq.read_table(args.pages_path, columns=["page_id", "text"]).combine_chunks()
    print("| Storage | Writer | Rows | MB of their pages | Reported | Delivered |\n|---|---|---|---|---|---|")
    with tempfile.TemporaryDirectory() as directory, run_local_moosefs(Path(directory)) as (service, [root]):
        write_padding(table.schema, padding_path := Path(directory, "padding.parquet"))
        targets = [
            ("Disk", Path(directory), count_disk_bytes),
            ("MooseFS", root, partial(count_network_bytes, service)),
        ]
        for storage_name, target_directory, count_bytes in targets:
            for index, (writer_name, write_file) in enumerate(WRITERS.items()):
                write_file(table, path := target_directory / f"{index}.parquet")
                for row_count in args.row_counts:
                    row_numbers = np.random.default_rng(row_count).choice(len(table), row_count, replace=False)
                    rows, page_bytes = table.take(np.sort(row_numbers)), sum_page_bytes(path, row_numbers, 1)
                    sizes = run_query(padding_path, path, rows, count_bytes) - run_query(
                        padding_path, path, rows.select([0]), count_bytes
                    )
                    ratios = " | ".join(f"{ratio:.2f}" for ratio in sizes / page_bytes)
                    print(
                        f"| {storage_name} | {writer_name} | {row_count} | {page_bytes / 1e6:.1f} | {ratios} |",
                        flush=True,
                    )
                path.unlink()


if __name__ == "__main__":
    main()
