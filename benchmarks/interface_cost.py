"""Times the main job through the Python API against the command, and with the web UI against without it.

Variants alternate, and every output is compared with plain DuckDB's.
"""

import argparse
import os
import shutil
import statistics
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

import psutil

from benchmarks.measurement import format_seconds, measure_command, select_cores
from examples.compare import fingerprint_output, fingerprint_script
from partita.client.request import JobRequest
from partita.client.submission import submit_to_cluster
from partita.duckdb_adapter.variables import substitute_variables
from partita.model.settings import JobSettings
from partita.worker.resources import choose_slots
from tests.support.cluster import Cluster
from tests.support.threads import repeat_in_thread

EXAMPLES = Path(__file__).parents[1] / "examples"
POLL_SECONDS = 0.5
"""Four times the rate of an open page, and thirty times that of a usual Prometheus scrape."""

Variant = Callable[[Path, Path, list[int]], dict[str, float]]


def run_command(data: Path, output: Path, cores: list[int]) -> dict[str, float]:
    variables = ["--var", f"data={data}", "--var", f"output={output}"]
    return vars(measure_command([sys.executable, "-m", "partita", "run", EXAMPLES / "clean.sql", *variables], cores))


def run_python_api(data: Path, output: Path, cores: list[int]) -> dict[str, float]:
    return vars(measure_command([sys.executable, EXAMPLES / "clean.py", data, output], cores))


def run_on_cluster(data: Path, output: Path, has_web: bool) -> dict[str, float]:
    script = substitute_variables((EXAMPLES / "clean.sql").read_text(), {"data": str(data), "output": str(output)})
    slot_count, task_memory_bytes = choose_slots(None, None)
    with tempfile.TemporaryDirectory(dir=output.parent) as directory, Cluster(Path(directory), "warning") as cluster:
        driver = psutil.Process(cluster.start_driver(*(["--web", "127.0.0.1:0"] if has_web else [])).process.pid)
        cluster.start_worker(slot_count, str(task_memory_bytes))
        cluster.wait_for_workers(1)
        url = cluster.client.get_cluster_status().driver.web_url

        def request_pages() -> None:
            for path in ("api/cluster", "api/jobs", "api/jobs/main", "metrics") if has_web else ():
                urllib.request.urlopen(url.replace("?", f"{path}?")).read()

        os.sync()
        start_cpu_seconds, started_at = sum(driver.cpu_times()[:2]), time.perf_counter()
        job = submit_to_cluster(cluster.storage.directory, JobRequest(script, JobSettings(), "main")).job
        with repeat_in_thread(request_pages, POLL_SECONDS):
            status = job.wait()
            wall_seconds = time.perf_counter() - started_at
        driver_seconds = sum(driver.cpu_times()[:2]) - start_cpu_seconds
    return {"wall_seconds": wall_seconds, "task_cpu_seconds": status.cpu_seconds, "driver_cpu_seconds": driver_seconds}


COMPARISONS: dict[str, dict[str, Variant]] = {
    "api": {"command": run_command, "Python API": run_python_api},
    "web": {
        "without UI": lambda data, output, cores: run_on_cluster(data, output, has_web=False),
        "with UI": lambda data, output, cores: run_on_cluster(data, output, has_web=True),
    },
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("comparison", choices=COMPARISONS)
    parser.add_argument("data", type=Path, help="made by examples/generate_crawl.py")
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=5)
    args = parser.parse_args()
    data, variants, cores = args.data.absolute(), COMPARISONS[args.comparison], select_cores(args.cores)
    expected = fingerprint_script((EXAMPLES / "clean.sql").read_text(), data)
    results: dict[str, list[dict[str, float]]] = {name: [] for name in variants}
    os.sched_setaffinity(0, cores)
    with tempfile.TemporaryDirectory() as directory:
        output = Path(directory, "output")
        for repeat in range(args.repeats):
            for name in sorted(variants, reverse=repeat % 2 == 1):
                results[name].append(variants[name](data, output, cores))
                if fingerprint_output(output) != expected:
                    sys.exit(f"{name} wrote other rows than DuckDB")
                shutil.rmtree(output)
    for name, measurements in results.items():
        for figure in measurements[0]:
            values = [measurement[figure] for measurement in measurements]
            print(f"{name}, {figure}: median {statistics.median(values):.2f} of {format_seconds(values)}")


if __name__ == "__main__":
    main()
