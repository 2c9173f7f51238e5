"""Times each script beside DuckDB, and then as a Delta table: its first night, and one with 2% new pages and 1% more
blocklist. Prints one JSON line for each script and round, and checks every result against DuckDB's."""

import argparse
import json
import os
import shutil
from pathlib import Path

import polars
import pyarrow.parquet as pq

from benchmarks.comparison import create_parser, run_duckdb, run_partita
from benchmarks.refresh_support import DELTA, NightlyJob, start_cluster, sum_moved_bytes
from examples.compare import fingerprint_output
from partita.duckdb_adapter.script import parse_script
from partita.model.settings import JobSettings
from partita.planner.explain import estimate_stored_bytes
from partita.planner.planner import plan_job

NEW_PAGE_SHARE, NEW_BLOCKLIST_SHARE = 0.02, 0.01


def prepare_input(data: Path, directory: Path) -> list[Path]:
    """Gives directory the rows of data, and returns the files that the first night lacks."""
    shutil.copytree(data, directory, copy_function=os.link, dirs_exist_ok=True)
    pages, blocklists = (sorted((directory / name).iterdir()) for name in ("pages", "blocklist"))
    new_key_count = round(NEW_BLOCKLIST_SHARE * sum(pq.read_metadata(path).num_rows for path in blocklists))
    keys, new_paths = pq.read_table(blocklists[-1]), [blocklists[-1].with_name("part-new.parquet")]
    blocklists[-1].unlink()
    pq.write_table(keys[new_key_count:], blocklists[-1], compression="zstd")
    pq.write_table(keys[:new_key_count], new_paths[0], compression="zstd")
    missing_bytes = NEW_PAGE_SHARE * sum(path.stat().st_size for path in pages)
    for path in reversed(pages):
        if path.stat().st_size <= 1.1 * missing_bytes:
            new_paths.append(path)
            missing_bytes -= path.stat().st_size
    return new_paths


def measure_script(job: NightlyJob, new_paths: list[Path], args: argparse.Namespace) -> dict:
    output = job.directory / "output"
    duckdb_runs = [run_duckdb(job.script, job.directory, settings, args) for settings in args.duckdb_settings]
    local_run = run_partita(job.script, job.directory, args)
    plan = plan_job(parse_script(job.script, {"data": str(job.directory), "output": str(output)}), JobSettings()).plan
    estimated_bytes = estimate_stored_bytes(plan)
    full = job.run_script(output, "--no-state")
    assert fingerprint_output(output) == local_run.fingerprint == duckdb_runs[0].fingerprint
    shutil.rmtree(output)
    job.remove_table_and_state()
    held_paths = [path.rename(job.directory / f"held-{index}") for index, path in enumerate(new_paths)]
    first = job.run_script(job.table, *DELTA)
    for held_path, path in zip(held_paths, new_paths, strict=True):
        held_path.rename(path)
    refresh = job.run_script(job.table, *DELTA)
    polars.scan_delta(str(job.table)).sink_parquet(output / "table.parquet", mkdir=True, compression="lz4")
    assert fingerprint_output(output) == local_run.fingerprint
    shutil.rmtree(output)
    seconds = {"duckdb": min(run.seconds for run in duckdb_runs), "local": local_run.seconds}
    reports = {"full": full, "first": first, "refresh": refresh}
    seconds |= {name: report["command_seconds"] for name, report in reports.items()}
    return {
        "seconds": {name: round(value, 2) for name, value in seconds.items()},
        "byte_ratio": round(sum_moved_bytes(full) / sum_moved_bytes(refresh), 1),
        "estimated_and_exchanged_mb": [round(size / 1e6) for size in (estimated_bytes, local_run.exchanged_bytes)],
    } | ({"note": note} if (note := refresh["table"]["note"]) else {})


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("scripts", type=Path, nargs="+", help="with {data} and {output}")
    args = parser.parse_args()
    with start_cluster(args.cores) as job:
        new_paths = prepare_input(args.data_directory, job.directory)
        for path in args.scripts * args.repeats:
            job.script = path.read_text()
            print(json.dumps({"script": path.stem} | measure_script(job, new_paths, args)), flush=True)


if __name__ == "__main__":
    main()
