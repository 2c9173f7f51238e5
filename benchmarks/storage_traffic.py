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

from benchmarks.distributed_crawl import SCRIPT_PATH
from benchmarks.machine_usage import drop_caches
from benchmarks.measurement import select_cores
from examples.compare import fingerprint_output, fingerprint_script
from tools.moosefs import run_local_moosefs

COPY_COUNT = 2


def sum_file_sizes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*.parquet"))


def format_traffic(counts: Counter[str], minimum_bytes: int) -> str:
    read_bytes = counts["read_bytes"] - counts["replicated_bytes"]
    written_bytes = (counts["written_bytes"] - counts["replicated_bytes"]) / COPY_COUNT
    sizes = " | ".join(f"{size_bytes / 1e9:.2f}" for size_bytes in (read_bytes, written_bytes, minimum_bytes))
    return f"{sizes} | {(read_bytes + written_bytes) / minimum_bytes:.3f}"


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
        data = shutil.copytree(args.data_directory, root / "data")
        for _ in range(args.repeats):
            counts = Counter(service.read_byte_counts())
            for name, environment in variants.items():
                command = ["taskset", "-c", cores, "env", *environment, sys.executable, "-m", "partita", "run"]
                command += [str(SCRIPT_PATH), f"--var=data={data}", f"--var=output={root / name}"]
                drop_caches()
                started_at = time.perf_counter()
                subprocess.run(service.build_client_command(command), check=True, capture_output=True)
                seconds = time.perf_counter() - started_at
                counts_before, counts = counts, Counter(service.read_byte_counts())
                traffic = format_traffic(counts - counts_before, sum_file_sizes(data) + sum_file_sizes(root / name))
                print(f"| {name} | {seconds:.1f} | {traffic} |", flush=True)
            for name in variants:  # After all counts of the round, because this reads the outputs.
                if (actual := fingerprint_output(root / name)) != expected:
                    sys.exit(f"{name} returned {actual}, expected {expected}")
                shutil.rmtree(root / name)


if __name__ == "__main__":
    main()
