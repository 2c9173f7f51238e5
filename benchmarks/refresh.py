"""Refreshes examples/clean.sql for many nights, and compares each night's table with DuckDB's result.

The crawl starts with the files of 50 days. Each night adds a day of newer pages under random file names, and removes
the oldest day. The blocklist grows by 1% on three nights of four. The fourth reverts the last addition, and removes
--unblocked-percent of the other entries. One night also blocks a host with --purge-deleted, and vacuums the table.
"""

import argparse
import math
import random
import shutil
import statistics
import sys
from collections import defaultdict, deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable

from benchmarks.measurement import format_seconds, measure_command
from benchmarks.refresh_support import DELTA, FULL_RUNS, NightlyJob, format_report, start_cluster, sum_moved_bytes
from examples import generate_crawl

DAY_COUNT = 50
FILES_PER_DAY = 2
BLOCKLIST_FILE_COUNT = 100
PERIOD_NIGHT_COUNT = 10
READERS = {
    "Polars": "import polars as pl; pl.scan_delta('{}').select(pl.col('text').str.len_bytes().sum())"
    ".collect(engine='streaming')",
    "deltalake": "from deltalake import *; QueryBuilder().register('t', DeltaTable('{}'))"
    ".execute('SELECT sum(octet_length(text)) FROM t').read_all()",
}


class Crawl:
    def __init__(self, directory: Path, rows_per_file: int, seed: int) -> None:
        self._directory, self._generator = directory, random.Random(seed)
        self._options = argparse.Namespace(
            seed=seed, files=DAY_COUNT * FILES_PER_DAY, rows_per_file=rows_per_file, uneven=False, hot_fraction=0
        )
        self._page_paths: deque[Path] = deque()
        self._blocklist_paths: list[Path] = []
        self._file_count = 0
        self.add_days(DAY_COUNT)
        self.extend_blocklist(BLOCKLIST_FILE_COUNT)

    def add_days(self, day_count: int) -> None:
        paths = [self._generate_path("pages") for _ in range(day_count * FILES_PER_DAY)]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self._write_pages, range(self._file_count, self._file_count + len(paths)), paths))
        self._page_paths += paths
        self._file_count += len(paths)

    def remove_oldest_day(self) -> None:
        for _ in range(FILES_PER_DAY):
            self._page_paths.popleft().unlink()

    def extend_blocklist(self, file_count: int) -> None:
        page_count = self._options.files * self._options.rows_per_file
        generator = np.random.default_rng(self._generator.getrandbits(64))
        for url_ids in generator.integers(1, 8 * page_count, (file_count, page_count // 2 // BLOCKLIST_FILE_COUNT)):
            rows = pa.table({"url_key": generate_crawl.build_normalized_urls(url_ids)})
            self._blocklist_paths.append(self._generate_path("blocklist"))
            pq.write_table(rows, self._blocklist_paths[-1], compression="zstd")

    def shrink_blocklist(self, percent: float) -> None:
        """Removes the newest file, and percent of the entries from random other files."""
        self._blocklist_paths.pop().unlink()
        for path in self._generator.sample(self._blocklist_paths, file_count := math.ceil(percent)):
            rows = pq.read_table(path)
            pq.write_table(rows[round(len(rows) * percent / file_count) :], path, compression="zstd")

    def block_host(self, host: str) -> None:
        key = f"regexp_extract(url, '{host}/articles/[0-9]+/page-[0-9]+')"
        query = f"SELECT DISTINCT {key} AS url_key FROM '{self._directory}/pages/*.parquet' WHERE url_key <> ''"
        duckdb.execute(f"COPY ({query}) TO '{self._directory}/blocklist/takedown.parquet'")

    def _generate_path(self, directory_name: str) -> Path:
        return self._directory / directory_name / f"part-{self._generator.getrandbits(64):016x}.parquet"

    def _write_pages(self, file_index: int, path: Path) -> None:
        pages = generate_crawl.build_pages(file_index, self._options)
        times = pages["fetched_at"].to_numpy()
        times = np.datetime64("2026-01-01") + file_index // FILES_PER_DAY + (times - times.astype("datetime64[D]"))
        pages = pages.set_column(pages.column_names.index("fetched_at"), "fetched_at", pa.array(times))
        generate_crawl.write_page_table(pages, path)


def list_file_sizes(table: Path) -> list[int]:
    return DeltaTable(table).get_add_actions().column("size_bytes").to_pylist()


def sum_state_bytes(job: NightlyJob) -> int:
    """The name of each entry ends in its size."""
    return sum(int(path.name.rpartition("-")[2]) for path in (job.storage / "state").iterdir())


def measure_first_night(job: NightlyJob, repeat_count: int) -> None:
    """Leaves the table and its retained state."""
    times = defaultdict(list)
    for _ in range(repeat_count):
        for name, options in FULL_RUNS.items():
            job.remove_table_and_state()
            times[name].append(job.run_script(job.table, *options)["command_seconds"])
    print("first night:", "; ".join(f"{name} {format_seconds(values)} s" for name, values in times.items()))


def measure_readers(job: NightlyJob, repeat_count: int) -> None:
    job.run_script(fresh_table := job.directory / "fresh", *DELTA)
    times = defaultdict(list)
    for _ in range(repeat_count):
        for reader, program in READERS.items():
            for table in (job.table, fresh_table):
                command = [sys.executable, "-c", program.format(table)]
                times[reader, table].append(measure_command(command, job.cores).wall_seconds)
    for (reader, table), values in times.items():
        sizes = list_file_sizes(table)
        print(
            f"{reader} reads {table.name} ({len(sizes)} files, {sum(sizes) / 1e6:.0f} MB): {format_seconds(values)} s"
        )
    shutil.rmtree(fresh_table)


def measure_nights(job: NightlyJob, crawl: Crawl, arguments: argparse.Namespace) -> None:
    """Prints each night, and the means of each period. The bytes of full runs are interpolated between periods."""
    figures, full_bytes = defaultdict(list), {}
    for night in range(1, arguments.nights + 1):
        crawl.add_days(1)
        if not arguments.keep_all:
            crawl.remove_oldest_day()
        if night % 4:
            crawl.extend_blocklist(1)
        else:
            crawl.shrink_blocklist(arguments.unblocked_percent)
        state_bytes = sum_state_bytes(job)
        if night == arguments.takedown_night:
            crawl.block_host("site77.example.org")
            report = job.run_script(job.table, *DELTA, "--purge-deleted")
            job.run_command("vacuum", job.table, "--retention=0")
        else:
            report = job.run_script(job.table, *DELTA)
        job.check_table()
        row_count, sizes = report["table"]["row_count"], list_file_sizes(job.table)
        print(f"night {night}: {format_report(report)}; {row_count} rows in {len(sizes)} files", flush=True)
        for name, value in {
            "MB moved": sum_moved_bytes(report) / 1e6,
            "seconds": report["command_seconds"],
            "planning seconds": report["planning_seconds"],
            "million rows": row_count / 1e6,
            "files": len(sizes),
            "table bytes per row": sum(sizes) / row_count,
            "state bytes per row": state_bytes / row_count,
        }.items():
            figures[name].append(value)
        if night % PERIOD_NIGHT_COUNT == 0:
            report = job.run_script(job.directory / "output", *FULL_RUNS["Parquet"])
            shutil.rmtree(job.directory / "output")
            full_bytes[night] = sum_moved_bytes(report)
            means = (f"{statistics.mean(values[-PERIOD_NIGHT_COUNT:]):.4g} {name}" for name, values in figures.items())
            print(f"period to night {night}: {', '.join(means)}")
            print(f"full run: {report['command_seconds']:.2f} s, {format_report(report)}")
        if night in (arguments.takedown_night - 1, arguments.nights):
            measure_readers(job, arguments.repeats)
    nights = np.arange(PERIOD_NIGHT_COUNT, arguments.nights + 1)
    shares = np.array(figures["MB moved"])[nights - 1] * 1e6 / np.interp(nights, *zip(*full_bytes.items(), strict=True))
    print(f"share of a full run's bytes from night {nights[0]}: mean {shares.mean():.3f}, maximum {shares.max():.3f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nights", type=int, default=60)
    parser.add_argument("--keep-all", action="store_true", help="remove no day, so that all deletions are scattered")
    parser.add_argument("--unblocked-percent", type=float, default=0.1)
    parser.add_argument("--takedown-night", type=int, default=35, help="0: none")
    parser.add_argument("--rows-per-file", type=int, default=10_000, help="of 100 files; the default gives 1.9 GB")
    parser.add_argument("--copy-options", help="for example smaller files and row groups for a small crawl")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8)
    arguments = parser.parse_args()
    if arguments.nights < PERIOD_NIGHT_COUNT:
        parser.error(f"--nights must be at least {PERIOD_NIGHT_COUNT}")
    with start_cluster(arguments.cores) as job:
        if arguments.copy_options:
            job.script = job.script.replace("FORMAT parquet", f"FORMAT parquet, {arguments.copy_options}")
        crawl = Crawl(job.directory, arguments.rows_per_file, arguments.seed)
        measure_first_night(job, arguments.repeats)
        measure_nights(job, crawl, arguments)


if __name__ == "__main__":
    main()
