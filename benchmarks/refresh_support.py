"""Runs examples/clean.sql on a running cluster, and compares its Delta table with DuckDB's result."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import duckdb
import pyarrow as pa
from deltalake import DeltaTable

from benchmarks.measurement import select_cores

SCRIPT = (Path(__file__).resolve().parents[1] / "examples" / "clean.sql").read_text()
DELTA = ("--output-format", "delta", "--overwrite")
FULL_RUNS = {"Parquet": ("--no-state",), "new table": DELTA}
BYTE_FIELDS = ("input_bytes", "shuffle_bytes", "shuffle_read_bytes", "output_bytes")


class NightlyJob:
    """directory holds pages/, blocklist/, the table and the cluster's storage."""

    def __init__(self, directory: Path, cores: list[int], python: Path = Path(sys.executable)) -> None:
        self.directory, self.cores, self.python = directory, cores, python
        self.table, self.storage = directory / "table", directory / "storage"
        self.script = SCRIPT

    def run_command(self, *arguments: object) -> str:
        command = ["taskset", "-c", ",".join(map(str, self.cores)), self.python, "-m", "partita", *arguments]
        result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def run_script(self, output: Path, *options: str) -> dict:
        """Returns the report, plus the seconds from the command's start to its end and to its first query task."""
        (path := self.directory / "job.sql").write_text(self.script)
        options += (f"--var=data={self.directory}", f"--var=output={output}", f"--storage={self.storage}")
        os.sync()
        started_at = time.time()
        report = json.loads(self.run_command("run", path, "--json", "--shuffle-compression=zstd", *options))
        planned_at = min(
            item["started_at"] for item in report["stages"] if item["kind"] == "query" and item["task_count"]
        )
        return report | {"command_seconds": time.time() - started_at, "planning_seconds": planned_at - started_at}

    def remove_table_and_state(self) -> None:
        for directory in (self.table, self.storage / "state"):
            shutil.rmtree(directory, ignore_errors=True)

    def check_table(self, macros: str = "") -> None:
        definitions, _, query = self.script.replace("{data}", str(self.directory)).partition("COPY (")
        with duckdb.connect() as connection:
            connection.execute(f"SET enable_progress_bar = false; {definitions} {macros}")
            rows = connection.from_arrow(pa.RecordBatchReader.from_stream(DeltaTable(self.table).scan()))
            actual, expected = (
                relation.aggregate("count(*), sum(hash(*COLUMNS(*)))").fetchall()
                for relation in (rows, connection.sql(query.rpartition(") TO ")[0]))
            )
        assert actual == expected, (actual, expected)


@contextmanager
def start_cluster(core_count: int, python: Path = Path(sys.executable)) -> Iterator[NightlyJob]:
    with tempfile.TemporaryDirectory() as directory:
        job = NightlyJob(Path(directory), select_cores(core_count), python)
        for name in ("pages", "blocklist"):
            (job.directory / name).mkdir()
        job.run_command("cluster", "start", "--storage", job.storage)
        try:
            yield job
        finally:
            job.run_command("cluster", "stop", "--storage", job.storage)


def sum_moved_bytes(report: dict) -> int:
    return sum(report[name] for name in BYTE_FIELDS)


def format_report(report: dict) -> str:
    sizes = ", ".join(f"{name.removesuffix('_bytes')} {report[name] / 1e6:.1f}" for name in BYTE_FIELDS)
    names = ("added", "deleted", "rewritten") if report["table"] else ()
    counts = "".join(f"{report['table'][f'{name}_row_count']} {name}, " for name in names)
    return f"{counts}MB: {sizes}"
