"""Times a script on Partita and on one DuckDB process at its best settings, and checks that their outputs are equal."""

import argparse
import json
import statistics
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from benchmarks.measurement import format_seconds, measure_command, select_cores
from examples.compare import Fingerprint, fingerprint_output
from partita.duckdb_adapter.script import parse_script
from partita.model.settings import JobSettings
from partita.model.units import parse_size
from partita.planner.planner import plan_job

TABLE_HEADER = "| Job | Speedup | Partita seconds | DuckDB seconds | Its settings | Exchanged MB |\n" + "|---" * 6 + "|"
DUCKDB_SETTINGS = ("defaults", "small-row-groups", "parallel-output")
"""Each adds a COPY option to the one before. None sets memory_limit, which can halve DuckDB's speed."""


@dataclass(frozen=True)
class Run:
    seconds: float
    fingerprint: Fingerprint
    exchanged_bytes: int = 0


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("data_directory", type=Path, help="written by a generator in examples/")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--duckdb-settings", nargs="+", choices=DUCKDB_SETTINGS, default=DUCKDB_SETTINGS)
    parser.add_argument("--late-materialization", choices=["auto", "on", "off"], default="auto")
    parser.add_argument("--memory", type=parse_size, help="confines DuckDB, and all of Partita's tasks together")
    return parser


def compare_with_duckdb(name: str, script: str, data: Path, args: argparse.Namespace) -> None:
    """Prints a table row. The first round tries all of DuckDB's settings, and later rounds repeat the fastest."""
    trials = {settings: run_duckdb(script, data, settings, args) for settings in args.duckdb_settings}
    best_settings = min(trials, key=lambda settings: trials[settings].seconds)
    duckdb_runs, partita_runs = [trials[best_settings]], []
    for index in range(args.repeats):
        if index:
            duckdb_runs.append(run_duckdb(script, data, best_settings, args))
        partita_runs.append(run_partita(script, data, args))
    if len(fingerprints := {run.fingerprint for run in (*duckdb_runs, *partita_runs)}) > 1:
        sys.exit(f"{name}: the outputs differ: {fingerprints}")
    partita_seconds, duckdb_seconds = ([run.seconds for run in runs] for runs in (partita_runs, duckdb_runs))
    speedup = statistics.median(duckdb_seconds) / statistics.median(partita_seconds)
    cells = [name, f"{speedup:.2f}", format_seconds(partita_seconds), format_seconds(duckdb_seconds), best_settings]
    print(f"| {' | '.join(cells)} | {partita_runs[0].exchanged_bytes / 1e6:,.0f} |", flush=True)


def run_partita(script: str, data: Path, args: argparse.Namespace) -> Run:
    with tempfile.TemporaryDirectory() as directory:
        script_path, output, report_path = (Path(directory, name) for name in ("job.sql", "output", "report.json"))
        script_path.write_text(_substitute_paths(script, data, output))
        options = ["--late-materialization", args.late_materialization, "--report", report_path]
        options += ["--task-memory", str(args.memory // args.cores)] if args.memory else []
        command = [sys.executable, "-m", "partita", "run", script_path, *options]
        seconds = measure_command(command, select_cores(args.cores)).wall_seconds
        return Run(seconds, fingerprint_output(output), json.loads(report_path.read_text())["shuffle_bytes"])


def run_duckdb(script: str, data: Path, settings: str, args: argparse.Namespace) -> Run:
    with tempfile.TemporaryDirectory() as directory:
        output = Path(directory, "output")
        output.mkdir()
        text = _substitute_paths(script, data, output / "rows.parquet")
        sink = plan_job(parse_script(text, {}), JobSettings()).plan.sink
        options = "FORMAT parquet" if settings == "defaults" else "FORMAT parquet, ROW_GROUP_SIZE 10240"
        statements = f"SET threads = {args.cores}; SET temp_directory = '{directory}/spill';"
        statements += f"SET memory_limit = '{args.memory} bytes';" if args.memory else ""
        if settings == "parallel-output" and not sink.is_ordered:
            statements += "SET preserve_insertion_order = false;"
            options += "" if sink.options.partition_by else ", PER_THREAD_OUTPUT"
        text = statements + text.replace("FORMAT parquet", options)
        command = [sys.executable, "-c", "import duckdb, sys; duckdb.execute(sys.argv[1])", text]
        return Run(measure_command(command, select_cores(args.cores)).wall_seconds, fingerprint_output(output))


def _substitute_paths(script: str, data: Path, output: Path) -> str:
    return script.replace("{data}", str(data)).replace("{output}", str(output))
