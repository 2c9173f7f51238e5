"""Counts the opens and bytes of each script's full run to plain Parquet, after a night with 2% fewer pages.

Prints one JSON line for each script. Bytes are multiples of the input's size.
Outputs are compared with that of a run without state.
"""

import argparse
import json
import shutil
from pathlib import Path

from benchmarks.refresh_forms import prepare_input
from benchmarks.refresh_support import BYTE_FIELDS, DELTA, NightlyJob, start_cluster
from examples.compare import fingerprint_output

FIRST_NIGHTS = {"after Parquet": (), "after Delta": DELTA}


def measure_run(job: NightlyJob, *options: str) -> tuple[dict, object]:
    report = job.run_script(output := job.directory / "output", *options)
    fingerprint = fingerprint_output(output)
    shutil.rmtree(output)
    sizes = [path.stat().st_size for name in ("pages", "blocklist") for path in (job.directory / name).iterdir()]
    figures = {name: round(report[name] / sum(sizes), 2) for name in BYTE_FIELDS}
    return figures | {name: report[name] for name in ("files_opened", "reused_file_count")}, fingerprint


def measure_script(job: NightlyJob, new_paths: list[Path]) -> dict:
    figures = {}
    figures["without state"], expected_fingerprint = measure_run(job, "--no-state")
    for name, options in FIRST_NIGHTS.items():
        job.remove_table_and_state()
        held_paths = [path.rename(job.directory / f"held-{index}") for index, path in enumerate(new_paths)]
        job.run_script(job.table, *options)
        for held_path, path in zip(held_paths, new_paths, strict=True):
            held_path.rename(path)
        figures[name], fingerprint = measure_run(job)
        assert fingerprint == expected_fingerprint
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="written by a generator in examples/")
    parser.add_argument("scripts", type=Path, nargs="+", help="with {data} and {output}")
    parser.add_argument("--cores", type=int, default=8)
    args = parser.parse_args()
    with start_cluster(args.cores) as job:
        new_paths = prepare_input(args.data_directory, job.directory)
        for path in args.scripts:
            job.script = path.read_text()
            print(json.dumps({"script": path.stem} | measure_script(job, new_paths)), flush=True)


if __name__ == "__main__":
    main()
