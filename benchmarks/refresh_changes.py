"""Measures one refresh of examples/clean.sql for each kind of change, and compares every table with DuckDB's result."""

import argparse
import itertools
import random
import statistics
import sys
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import duckdb
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from deltalake import DeltaTable

import partita
from benchmarks.measurement import format_seconds, measure_command
from benchmarks.refresh_support import DELTA, FULL_RUNS, SCRIPT, NightlyJob, format_report, start_cluster
from benchmarks.sparse_fetch import count_disk_bytes, drop_cached_pages, sum_page_bytes, write_with_pyarrow

THRESHOLDS = {"quality": (0.3, 0.35, 0.25), "strlen(text)": (200, 300, 100), "score(text)": (30, 45, 15)}
"""The first value, a stricter one and a looser one."""
SCORE_MACRO = "CREATE MACRO score(text) AS strlen(text) - strlen(replace(text, ' ', ''));"


class Crawl:
    """Links to some files of the full crawl."""

    def __init__(self, data_directory: Path, directory: Path) -> None:
        self.page_paths = sorted((data_directory / "pages").resolve().glob("*.parquet"))
        random.Random(1).shuffle(self.page_paths)  # New files appear anywhere in the listing.
        self._data_directory, self._directory = data_directory, directory

    def add_pages(self, paths: list[Path]) -> None:
        for path in paths:
            (self._directory / "pages" / path.name).symlink_to(path)

    def add_blocklist(self, start_permille: int, end_permille: int) -> Path:
        rows = f"'{self._data_directory}/blocklist/*.parquet'"
        query = f"FROM {rows} WHERE hash(url_key) % 1000 BETWEEN {start_permille} AND {end_permille - 1}"
        path = self._directory / "blocklist" / f"{start_permille}.parquet"
        duckdb.execute(f"COPY ({query}) TO '{path}' (COMPRESSION zstd)")
        return path

    def prepare_second_night(self, new_file_count: int, create_table: Callable[[], object]) -> None:
        for path in self._directory.glob("*/*.parquet"):
            path.unlink()
        self.add_pages(self.page_paths[:-new_file_count])
        self.add_blocklist(0, 990)
        create_table()
        self.add_pages(self.page_paths[-new_file_count:])
        self.add_blocklist(990, 1000)


def measure_new_files(job: NightlyJob, crawl: Crawl, arguments: argparse.Namespace) -> None:
    reports = defaultdict(list)
    for _ in range(arguments.repeats):
        crawl.prepare_second_night(arguments.new_files, lambda: job.run_script(job.table, *DELTA))
        reports["refresh"].append(job.run_script(job.table, *DELTA))
        job.check_table()
        job.remove_table_and_state()
        for name, options in FULL_RUNS.items():
            reports[name].append(job.run_script(job.table, *options))
            job.remove_table_and_state()
    times = {name: [report["command_seconds"] for report in items] for name, items in reports.items()}
    for name, values in times.items():
        ratio = statistics.median(values) / statistics.median(times["Parquet"])
        print(f"{name}: {format_seconds(values)} s, {ratio:.3f} of Parquet; {format_report(reports[name][-1])}")


def measure_merge(job: NightlyJob, crawl: Crawl, arguments: argparse.Namespace) -> None:
    command = [sys.executable, Path(__file__).parent / "peers" / "merge_deltalake.py", job.directory, job.table]
    crawl.prepare_second_night(arguments.new_files, lambda: measure_command(command, job.cores))
    old_paths = set(job.table.rglob("*.*"))
    for _ in range(arguments.repeats):
        for path in set(job.table.rglob("*.*")) - old_paths:
            path.unlink()
        seconds = measure_command([*command, *crawl.page_paths[-arguments.new_files :]], job.cores).wall_seconds
        written_bytes = sum(path.stat().st_size for path in set(job.table.rglob("*.*")) - old_paths)
        print(f"deltalake MERGE: {seconds:.2f} s, {written_bytes / 1e6:.0f} MB written", flush=True)
        job.check_table()


def count_spaces(texts: pa.Array) -> pa.Array:
    return pc.count_substring(texts, " ")


def measure_thresholds(job: NightlyJob, crawl: Crawl, _: argparse.Namespace) -> None:
    """Each threshold becomes stricter, returns to its first value, and becomes looser. The script has no other."""
    crawl.add_pages(crawl.page_paths)
    crawl.add_blocklist(0, 1000)
    with partita.connect(job.storage, shuffle_compression="zstd") as session:
        session.create_function("score", count_spaces, ["VARCHAR"], "INTEGER", kind="arrow", version="1")
        variables = {"data": str(job.directory), "output": str(job.table)}
        for expression, (first, stricter, looser) in THRESHOLDS.items():
            row_count = 0
            for value in (first, stricter, first, looser):
                job.script = SCRIPT.replace("quality >= 0.3 AND strlen(text) >= 200", f"{expression} >= {value}")
                status = session.submit(job.script, variables, output_format="delta", overwrite=True).wait()
                job.check_table(SCORE_MACRO)
                difference, row_count = status.table.row_count - row_count, status.table.row_count
                print(f"{expression} >= {value}: {difference:+} rows; {format_report(msgspec.to_builtins(status))}")
            job.remove_table_and_state()


def copy_with_small_pages(directory: Path, path: Path, **options: object) -> None:
    write_with_pyarrow(pq.read_table(path), directory / path.name, use_dictionary=["language", "status"], **options)


def read_page_ids(table: Path) -> np.ndarray:
    return pa.table(DeltaTable(table).scan(columns=["page_id"]))["page_id"].to_numpy()


def measure_scattered_rows(job: NightlyJob, crawl: Crawl, _: argparse.Namespace) -> None:
    """Removes 0.1% of the blocklist. The input files have pages of about 1 MiB, and a cold cache."""
    paths = [job.directory / "pages" / path.name for path in crawl.page_paths]
    for row_group_size, has_offset_index in itertools.product((10_000, 50_000), (False, True)):
        options = {"row_group_size": row_group_size, "write_page_index": has_offset_index}
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(partial(copy_with_small_pages, job.directory / "pages", **options), crawl.page_paths))
        crawl.add_blocklist(0, 999)
        removed_path = crawl.add_blocklist(999, 1000)
        job.run_script(job.table, *DELTA)
        job.run_script(job.table, *DELTA)  # The first refresh also reads the identities of all the table's rows.
        old_ids = read_page_ids(job.table)
        removed_path.unlink()
        for path in paths:
            drop_cached_pages(path)
        report = job.run_script(job.table, *DELTA)
        delivered_bytes = sum(map(count_disk_bytes, paths))
        job.check_table()
        added_ids, page_bytes = np.setdiff1d(read_page_ids(job.table), old_ids), 0
        for path in paths:
            row_numbers = np.flatnonzero(np.isin(pq.read_table(path, columns=["page_id"])["page_id"], added_ids))
            page_bytes += sum(sum_page_bytes(path, row_numbers, index) for index in range(len(pq.read_schema(path))))
        print(
            f"{options}: {format_report(report)}; their pages have {page_bytes / 1e6:.1f} MB; "
            f"reported {report['input_bytes'] / page_bytes:.2f}, delivered {delivered_bytes / page_bytes:.2f}"
        )
        job.remove_table_and_state()


CHANGES = {
    "files": measure_new_files,
    "merge": measure_merge,
    "thresholds": measure_thresholds,
    "scattered": measure_scattered_rows,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="written by examples/generate_crawl.py")
    parser.add_argument("change", choices=CHANGES, help="merge: new files, by a hand-written MERGE with deltalake")
    parser.add_argument("--new-files", type=int, default=1, help="files that the second night adds")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8)
    arguments = parser.parse_args()
    with start_cluster(arguments.cores) as job:
        CHANGES[arguments.change](job, Crawl(arguments.data_directory, job.directory), arguments)


if __name__ == "__main__":
    main()
