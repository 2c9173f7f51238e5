"""A model of the crawl job's wall time, fitted to the largest runs of machine_scaling.py and checked on the others.

    seconds = fixed + listing + max(key stages' CPU, opens at the metadata server) + max(last stage's CPU, storage)

The storage time is that of a plain copy, scaled up by the bytes that exchanges write and read. It is measured for a
run, and computed from assumed bandwidths for a prediction. Failures and other jobs are left out.
"""

import argparse
import json
from pathlib import Path
from statistics import mean, median
from typing import Any, NamedTuple

from partita.scheduler.config import SchedulerConfig

RESULTS_PATH = Path(__file__).with_name("machine_scaling_results.jsonl")
LISTING_SECONDS_PER_FILE = 0.00015
MEASURED_FILE_BYTES = 92e6
ASSUMED_STORAGE_MACHINES = {"slow (disks)": (1e9, 0.25e9), "fast (NVMe)": (20e9, 8e9)}
"""Bytes read and written per second as clients see them, so after replication."""

Result = dict[str, Any]


class Workload(NamedTuple):
    input_bytes: float
    file_count: float
    core_count: int
    open_count: float
    shuffle_ratio: float
    copy_seconds: float


class CapacityModel(NamedTuple):
    key_core_seconds_per_byte: float
    fetch_core_seconds_per_byte: float
    output_ratio: float
    fixed_seconds: float = 0

    def compute_terms(self, workload: Workload) -> dict[str, float]:
        bytes_per_core = workload.input_bytes / workload.core_count
        return {
            "listing": workload.file_count * LISTING_SECONDS_PER_FILE,
            "key CPU": self.key_core_seconds_per_byte * bytes_per_core,
            "opens": workload.open_count / SchedulerConfig().opens_per_second,
            "fetch CPU": self.fetch_core_seconds_per_byte * bytes_per_core,
            "storage": workload.copy_seconds * (1 + 2 * workload.shuffle_ratio / (1 + self.output_ratio)),
        }

    def predict_seconds(self, workload: Workload) -> float:
        terms = self.compute_terms(workload)
        stage_seconds = max(terms["key CPU"], terms["opens"]) + max(terms["fetch CPU"], terms["storage"])
        return self.fixed_seconds + terms["listing"] + stage_seconds


def describe_run(run: Result, results: list[Result]) -> Workload:
    """Each compute node of the runs has one core."""
    size_bytes, core_count = run["input_bytes"], run["compute_node_count"]
    copies = [item for item in results if item["run"] == "copy" and item["compute_node_count"] == core_count]
    return Workload(
        size_bytes,
        size_bytes / MEASURED_FILE_BYTES,
        core_count,
        run["files_opened"],
        run["shuffle_bytes"] / size_bytes,
        median(copy["wall_seconds"] for copy in copies),
    )


def fit_model(runs: list[Result], results: list[Result]) -> CapacityModel:
    stage_costs = [[stage[-1] / run["input_bytes"] for stage in run["stages"].values()] for run in runs]
    model = CapacityModel(
        mean(sum(costs[:-1]) for costs in stage_costs),
        mean(costs[-1] for costs in stage_costs),
        mean(run["output_bytes"] / run["input_bytes"] for run in runs),
    )
    residuals = [run["wall_seconds"] - model.predict_seconds(describe_run(run, results)) for run in runs]
    return model._replace(fixed_seconds=median(residuals))


def print_predictions(model: CapacityModel, shuffle_ratio: float, args: argparse.Namespace) -> None:
    input_bytes = args.terabytes * 1e12
    for name, (read_bandwidth, write_bandwidth) in ASSUMED_STORAGE_MACHINES.items():
        copy_seconds = input_bytes * (1 / read_bandwidth + model.output_ratio / write_bandwidth) / args.storage_machines
        merged_ratio = shuffle_ratio * (1 + args.merge_levels)
        workload = Workload(input_bytes, args.files, args.cores, args.opens, merged_ratio, copy_seconds)
        terms = ", ".join(f"{term} {seconds / 60:.1f}" for term, seconds in model.compute_terms(workload).items())
        print(f"Model, {args.terabytes:g} TB, {name}: {model.predict_seconds(workload) / 60:.0f} minutes ({terms})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--results", type=Path, default=RESULTS_PATH, help="the output of machine_scaling.py")
    parser.add_argument("--tree", default="new", help="the name of the runs to use")
    parser.add_argument("--terabytes", type=float, default=200)
    parser.add_argument("--files", type=int, default=600_000)
    parser.add_argument("--cores", type=int, default=400 * 32)
    parser.add_argument("--storage-machines", type=int, default=60)
    parser.add_argument("--opens", type=float, default=10e6, help="as benchmarks.full_scale counts them")
    parser.add_argument("--merge-levels", type=int, default=1)
    args = parser.parse_args()
    results = [json.loads(line) for line in args.results.read_text().splitlines()]
    runs = [result for result in results if result["run"] == args.tree]
    max_node_count = max(run["compute_node_count"] for run in runs)
    fitted_runs = [run for run in runs if run["compute_node_count"] == max_node_count]
    model = fit_model(fitted_runs, results)
    print(f"{model}\n| Workers | Use | Measured seconds | Model seconds | Error |\n|---|---|---|---|---|")
    for run in runs:
        seconds = model.predict_seconds(describe_run(run, results))
        cells = (run["compute_node_count"], "fitted" if run in fitted_runs else "held out", run["wall_seconds"])
        print(f"| {' | '.join(map(str, cells))} | {seconds:.1f} | {seconds / run['wall_seconds'] - 1:+.0%} |")
    print_predictions(model, describe_run(fitted_runs[0], results).shuffle_ratio, args)


if __name__ == "__main__":
    main()
