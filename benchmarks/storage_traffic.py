"""Counts the bytes that examples/clean.sql moves at the chunkservers of a MooseFS on this machine. Needs root.

The job runs from cold caches, alternately with MooseFS's client tools on its PATH and without them, in which case it
reads its output back. Each count waits for the next clock minute. Every output is checked against DuckDB's result.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from benchmarks.machine_scaling import SCRIPT_PATH, drop_caches
from benchmarks.measurement import select_cores
from examples.compare import fingerprint_output, fingerprint_script
from tools.moosefs import run_local_moosefs

COPY_COUNT = 2


def sum_file_sizes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*.parquet"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data_directory", type=Path, help="written by examples/generate_crawl.py")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8, help="of the job; MooseFS may use all")
    parser.add_argument("--other-source", type=Path, help="also run the src directory of another commit")
    args = parser.parse_args()
    expected = fingerprint_script(SCRIPT_PATH.read_text(), args.data_directory)
    variants = {"stored checksums": [], "read-back": [f"PATH={os.environ['PATH']}"]}
    if args.other_source:
        variants["other source"] = [f"PYTHONPATH={args.other_source.resolve()}"]
    cores = ",".join(map(str, select_cores(args.cores)))
    print("| Variant | Wall seconds | GB read | GB written per copy | Minimum GB | Ratio |\n|---|---|---|---|---|---|")
    with tempfile.TemporaryDirectory() as directory, run_local_moosefs(Path(directory)) as (service, [root]):
        data, output = shutil.copytree(args.data_directory, root / "data"), root / "output"
        job = [sys.executable, "-m", "partita", "run", str(SCRIPT_PATH), f"--var=data={data}", f"--var=output={output}"]
        for name, environment in [*variants.items()] * args.repeats:
            command = service.build_client_command(["taskset", "-c", cores, "env", *environment, *job])
            counts_before = Counter(service.read_byte_counts())
            drop_caches()
            started_at = time.perf_counter()
            subprocess.run(command, check=True, capture_output=True)
            seconds = time.perf_counter() - started_at
            counts = Counter(service.read_byte_counts()) - counts_before
            if (actual := fingerprint_output(output)) != expected:
                sys.exit(f"{name} returned {actual}, expected {expected}")
            read_bytes = counts["read_bytes"] - counts["replicated_bytes"]
            written_bytes = (counts["written_bytes"] - counts["replicated_bytes"]) / COPY_COUNT
            minimum_bytes = sum_file_sizes(data) + sum_file_sizes(output)
            sizes = " | ".join(f"{size / 1e9:.2f}" for size in (read_bytes, written_bytes, minimum_bytes))
            print(f"| {name} | {seconds:.1f} | {sizes} | {(read_bytes + written_bytes) / minimum_bytes:.3f} |")
            shutil.rmtree(output)


if __name__ == "__main__":
    main()
