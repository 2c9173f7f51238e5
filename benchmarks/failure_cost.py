"""Times examples/clean.sql with a killed worker, a slow worker and a failed driver, and checks every output.

Each worker has one slot and is pinned to a core of its own, so the survivors cannot use a dead worker's core. A high
zstd level makes the job last a minute without needing more data.
"""

import argparse
import contextlib
import math
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from datetime import datetime
from pathlib import Path

from benchmarks.measurement import format_seconds, select_cores
from examples.compare import fingerprint_output, fingerprint_script
from partita.duckdb_adapter.variables import substitute_variables
from partita.storage.job_store import JobStore
from tests.support.cluster import Cluster, Node, wait_until
from tests.support.threads import repeat_in_thread

SCENARIOS = ("no-fault", "killed-workers", "frozen-workers", "slow-worker", "killed-driver", "frozen-driver")
"""A frozen node gets SIGSTOP. Like a machine without power it falls silent, and its connections stay open."""
SCRIPT_PATH = Path(__file__).resolve().parents[1] / "examples" / "clean.sql"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="written by examples/generate_crawl.py")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--workers", type=int, default=10)
    parser.add_argument("--zstd-level", type=int, default=10)
    return parser.parse_args()


def throttle_worker(worker: Node) -> contextlib.AbstractContextManager[None]:
    """Lets the worker run for 10 ms in every 100."""

    def pause_worker() -> None:
        worker.pause()
        time.sleep(0.09)
        worker.resume()

    return repeat_in_thread(pause_worker, 0.01)


def start_nodes(cluster: Cluster, cores: list[int]) -> None:
    cluster.start_driver().wait_for_log("became the active driver")
    cluster.start_driver().wait_for_log("standing by")
    for core in cores:
        cluster.python_command = ["taskset", "-c", str(core), sys.executable]
        cluster.start_worker(task_memory="3GiB")
    cluster.wait_for_workers(len(cores))


def wait_until_midway(cluster: Cluster, job: JobStore) -> None:
    """The last stage compresses the output, which takes nearly all the time."""
    while not ((status := cluster.get_job_status(job)) and status.stages and status.stages[-1].progress >= 0.45):
        time.sleep(0.2)


def measure_takeover(cluster: Cluster, scenario: str) -> float:
    """Returns the seconds from the driver's failure to the standby's first dispatch."""
    driver, standby = cluster.drivers
    failed_at = time.time()
    driver.kill() if scenario == "killed-driver" else driver.pause()
    return datetime.fromisoformat(standby.wait_for_log("dispatching attempt")[0]["time"]).timestamp() - failed_at


def run_scenario(cluster: Cluster, scenario: str, script: str) -> dict[str, float]:
    figures = {}
    with throttle_worker(cluster.workers[0]) if scenario == "slow-worker" else contextlib.nullcontext():
        started_at = time.monotonic()
        job = cluster.submit_script(script)
        wait_until_midway(cluster, job)
        if scenario.endswith("workers"):
            for worker in cluster.workers[: math.ceil(len(cluster.workers) / 10)]:
                worker.kill() if scenario == "killed-workers" else worker.pause()
        elif scenario.endswith("driver"):
            figures["takeover"] = measure_takeover(cluster, scenario)
        wait_until(lambda: job.read_history().is_final, "the job commits", timeout=3600)
        figures["wall"] = time.monotonic() - started_at
    # The CPU time of the committed attempts is the same work in every scenario, so it shows a drift in machine speed.
    return figures | {"cpu": cluster.wait_for_report(job).cpu_seconds}


def main() -> None:
    args = parse_arguments()
    cores = select_cores(args.workers)
    if len(cores) < args.workers:
        sys.exit(f"--workers {args.workers} needs as many cores, but only {len(cores)} are permitted")
    text = SCRIPT_PATH.read_text()
    expected = fingerprint_script(text, args.data_directory)
    text = text.replace("COMPRESSION_LEVEL 1", f"COMPRESSION_LEVEL {args.zstd_level}")
    results: dict[str, list[dict[str, float]]] = defaultdict(list)
    for scenario in list(args.scenarios) * args.repeats:
        with tempfile.TemporaryDirectory() as directory:
            output = Path(directory, "output")
            script = substitute_variables(text, {"data": str(args.data_directory), "output": str(output)})
            with Cluster(Path(directory)) as cluster:
                start_nodes(cluster, cores)
                results[scenario].append(run_scenario(cluster, scenario, script))
            if (actual := fingerprint_output(output)) != expected:
                sys.exit(f"{scenario} returned {actual}, expected {expected}")
        print(scenario, results[scenario][-1], file=sys.stderr, flush=True)
    medians = {scenario: statistics.median(run["wall"] for run in runs) for scenario, runs in results.items()}
    print("| Scenario | Wall seconds | Median, relative | Committed CPU seconds | Takeover seconds |")
    print("|---|---|---|---|---|")
    for scenario, runs in results.items():
        wall, cpu, takeover = (
            format_seconds([run[name] for run in runs if name in run]) for name in ("wall", "cpu", "takeover")
        )
        print(f"| {scenario} | {wall} | {medians[scenario] / medians[args.scenarios[0]]:.2f} | {cpu} | {takeover} |")


if __name__ == "__main__":
    main()
