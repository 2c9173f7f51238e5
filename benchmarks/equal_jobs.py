"""Submits equal copies of examples/clean.sql at once, and prints when the median ends as a share of the total time."""

import argparse
import statistics
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.failure_cost import SCRIPT_PATH, start_worker
from benchmarks.measurement import select_cores
from examples.compare import fingerprint_output, fingerprint_script
from partita.duckdb_adapter.variables import substitute_variables
from tests.support.cluster import Cluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="written by examples/generate_crawl.py")
    parser.add_argument("--jobs", type=int, default=30)
    parser.add_argument("--workers", type=int, default=4)
    args, text = parser.parse_args(), SCRIPT_PATH.read_text()
    expected = fingerprint_script(text, args.data_directory)
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory)) as cluster:
        outputs = [Path(directory, f"output{index}") for index in range(args.jobs)]
        variables = ({"data": str(args.data_directory), "output": str(output)} for output in outputs)
        jobs = [cluster.submit_script(substitute_variables(text, item)) for item in variables]
        for core in select_cores(args.workers):
            start_worker(cluster, core)
        time.sleep(3)  # The workers load their libraries, and wait for the driver.
        cluster.python_command = [sys.executable]
        cluster.start_driver().wait_for_log("dispatching attempt")
        started_at = time.time()
        seconds = sorted(cluster.wait_for_report(job).finished_at - started_at for job in jobs)
        if any(fingerprint_output(output) != expected for output in outputs):
            sys.exit(f"an output differs from {expected}")
    print(" ".join(f"{value:.1f}" for value in seconds))
    print(f"the median ends at {statistics.median(seconds) / seconds[-1]:.0%} of {seconds[-1]:.1f} s")


if __name__ == "__main__":
    main()
