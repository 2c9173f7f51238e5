"""Times the first night of examples/clean.sql as a Delta table, and its refresh with 2% new pages and 1% more
blocklist, on a running cluster of each Partita version in turn. Checks every table against DuckDB's result."""

import argparse
import sys
from collections import defaultdict
from pathlib import Path

from benchmarks.measurement import format_seconds
from benchmarks.refresh_forms import prepare_input
from benchmarks.refresh_support import DELTA, start_cluster, sum_moved_bytes


def measure_nights(python: Path, args: argparse.Namespace) -> dict[str, float]:
    with start_cluster(args.cores, python) as job:
        new_paths = prepare_input(args.data_directory, job.directory)
        held_paths = [path.rename(job.directory / f"held-{index}") for index, path in enumerate(new_paths)]
        first = job.run_script(job.table, *DELTA)
        for held_path, path in zip(held_paths, new_paths, strict=True):
            held_path.rename(path)
        refresh = job.run_script(job.table, *DELTA)
        job.check_table()
    return {
        "First night, s": first["command_seconds"],
        "Refresh, s": refresh["command_seconds"],
        "Byte ratio": sum_moved_bytes(first) / sum_moved_bytes(refresh),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="written by examples/generate_crawl.py, with 50 files")
    parser.add_argument("--checkouts", nargs="+", default=[], help="of other Partita versions, each with its .venv")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8)
    args = parser.parse_args()
    versions = {"partita": Path(sys.executable)} | {path: Path(path, ".venv/bin/python") for path in args.checkouts}
    runs: dict[str, list[dict[str, float]]] = defaultdict(list)
    for version in [*versions] * args.repeats:
        runs[version].append(measure_nights(versions[version], args))
    columns = list(runs["partita"][0])
    print(f"| Version | {' | '.join(columns)} |\n|---|{'---|' * len(columns)}")
    for version, version_runs in runs.items():
        cells = (format_seconds([run[column] for run in version_runs]) for column in columns)
        print(f"| {version} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
