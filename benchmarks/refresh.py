"""Times the refresh of examples/clean.sql as a Delta table, and checks each mode's last table against DuckDB."""

import argparse
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import duckdb
import pyarrow as pa
from deltalake import DeltaTable

from benchmarks.measurement import format_seconds, measure_command, select_cores
from examples.compare import fingerprint_script

SCRIPT = Path(__file__).resolve().parents[1] / "examples" / "clean.sql"
PARTITA = (sys.executable, "-m", "partita")
DELTA = ("--output-format", "delta", "--overwrite")
READERS = {
    "Polars": "import polars as pl; pl.scan_delta('{}').select(pl.col('text').str.len_bytes().sum())"
    ".collect(engine='streaming')",
    "deltalake": "from deltalake import *; QueryBuilder().register('t', DeltaTable('{}'))"
    ".execute('SELECT sum(octet_length(text)) FROM t').read_all()",
}


class Crawl:
    """Links to some files of the full crawl. Its blocklist grows in files of 1%."""

    def __init__(self, data_directory: Path, directory: Path, cores: list[int]) -> None:
        self.directory, self.cores = directory, cores
        self.table = directory / "table"
        self.page_paths = sorted((data_directory / "pages").resolve().glob("*.parquet"))
        random.Random(1).shuffle(self.page_paths)  # New files appear anywhere in the listing.
        self._blocklist = f"'{data_directory}/blocklist/*.parquet'"
        self._percent = 0
        (directory / "blocklist").mkdir()

    def select_pages(self, file_count: int) -> None:
        shutil.rmtree(self.directory / "pages", ignore_errors=True)
        (self.directory / "pages").mkdir()
        for path in self.page_paths[:file_count]:
            (self.directory / "pages" / path.name).symlink_to(path)

    def extend_blocklist(self, percent: int) -> None:
        query = f"FROM {self._blocklist} WHERE hash(url_key) % 100 BETWEEN {self._percent} AND {percent - 1}"
        duckdb.execute(f"COPY ({query}) TO '{self.directory}/blocklist/{percent}.parquet' (COMPRESSION zstd)")
        self._percent = percent

    def prepare_second_night(self, new_file_count: int, create_table: Callable[[], object]) -> None:
        self.select_pages(len(self.page_paths) - new_file_count)
        self.extend_blocklist(99)
        create_table()
        self.select_pages(len(self.page_paths))
        self.extend_blocklist(100)

    def run_job(self, output: Path, *options: str) -> tuple[float, dict]:
        variables = ("--var", f"data={self.directory}", "--var", f"output={output}")
        os.sync()
        started_at = time.perf_counter()
        result = subprocess.run(
            [*PARTITA, "run", SCRIPT, *variables, "--json", *options], capture_output=True, text=True
        )
        assert result.returncode == 0, result.stderr
        return time.perf_counter() - started_at, json.loads(result.stdout)

    def undo_refresh(self) -> None:
        (self.table / f"_delta_log/{1:020}.json").unlink()
        shutil.rmtree(next(self.table.glob("_data/1-*")))

    def check_table(self) -> None:
        expected = fingerprint_script(SCRIPT.read_text(), self.directory)
        rows = duckdb.from_arrow(pa.RecordBatchReader.from_stream(DeltaTable(self.table).scan()))
        actual = rows.aggregate("count(*), sum(hash(*COLUMNS(*)))").fetchall()[0]
        assert actual == (expected.row_count, expected.hash_sum), (actual, expected)


def measure_second_night(crawl: Crawl, new_file_count: int, repeats: int) -> None:
    crawl.prepare_second_night(new_file_count, lambda: crawl.run_job(crawl.table, *DELTA))
    times = defaultdict(list)
    for index in range(repeats):
        for name, options in (("Parquet", ("--no-state",)), ("new table", DELTA)):
            times[name].append(crawl.run_job(crawl.directory / "output", *options)[0])
            shutil.rmtree(crawl.directory / "output")
        if index:
            crawl.undo_refresh()
        seconds, report = crawl.run_job(crawl.table, *DELTA)
        times["refresh"].append(seconds)
    print(f"{new_file_count} of {len(crawl.page_paths)} files are new: {report['table']}")
    print({name: report[name] for name in ("input_bytes", "shuffle_bytes", "shuffle_read_bytes", "output_bytes")})
    for name, values in times.items():
        ratio = statistics.median(values) / statistics.median(times["Parquet"])
        print(f"{name}: {format_seconds(values)} s, {ratio:.3f} of Parquet", flush=True)


def measure_merge(crawl: Crawl, new_file_count: int, repeats: int) -> None:
    command = [sys.executable, Path(__file__).parent / "peers" / "merge_deltalake.py", crawl.directory, crawl.table]
    crawl.prepare_second_night(new_file_count, lambda: measure_command(command, crawl.cores))
    old_paths = set(crawl.table.rglob("*.*"))
    for _ in range(repeats):
        for path in set(crawl.table.rglob("*.*")) - old_paths:
            path.unlink()
        seconds = measure_command([*command, *crawl.page_paths[-new_file_count:]], crawl.cores).wall_seconds
        written_bytes = sum(path.stat().st_size for path in set(crawl.table.rglob("*.*")) - old_paths)
        print(f"deltalake MERGE: {seconds:.2f} s, {written_bytes / 1e6:.0f} MB written", flush=True)


def measure_nights(crawl: Crawl, night_count: int, repeats: int) -> None:
    for remaining_count in reversed(range(night_count)):
        crawl.select_pages(file_count := len(crawl.page_paths) - remaining_count)
        crawl.extend_blocklist(100 - remaining_count)
        seconds, report = crawl.run_job(crawl.table, *DELTA)
        print(f"{file_count} files: {seconds:.2f} s, {report['output_bytes'] / 1e6:.0f} MB written", flush=True)
    crawl.run_job(crawl.directory / "fresh", *DELTA)
    times = defaultdict(list)
    for _ in range(repeats):
        for reader, program in READERS.items():
            for name in ("table", "fresh"):
                command = [sys.executable, "-c", program.format(crawl.directory / name)]
                times[reader, name].append(measure_command(command, crawl.cores).wall_seconds)
    for (reader, name), values in times.items():
        sizes = DeltaTable(crawl.directory / name).get_add_actions().column("size_bytes").to_pylist()
        print(f"{reader} reads {name} ({len(sizes)} files, {sum(sizes) / 1e6:.0f} MB): {format_seconds(values)} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="written by examples/generate_crawl.py")
    parser.add_argument("--new-files", type=int, default=1, help="files that the second night adds")
    parser.add_argument("--nights", type=int, help="instead, add one file and 1%% of the blocklist each night")
    parser.add_argument("--merge", action="store_true", help="instead, time a hand-written MERGE with deltalake")
    parser.add_argument("--cluster", action="store_true", help="submit to a running cluster, which retains keys")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        crawl = Crawl(arguments.data_directory, Path(directory), select_cores(arguments.cores))
        os.sched_setaffinity(0, crawl.cores)
        if arguments.cluster:
            os.environ["PARTITA_STORAGE"] = f"{directory}/storage"
            subprocess.run([*PARTITA, "cluster", "start"], check=True, capture_output=True)
            stack.callback(subprocess.run, [*PARTITA, "cluster", "stop"], capture_output=True)
        if arguments.nights:
            measure_nights(crawl, arguments.nights, arguments.repeats)
        elif arguments.merge:
            measure_merge(crawl, arguments.new_files, arguments.repeats)
        else:
            measure_second_night(crawl, arguments.new_files, arguments.repeats)
        crawl.check_table()


if __name__ == "__main__":
    main()
