"""A model of the wall time of the crawl job and of its refresh. Failures and other jobs are left out.

    seconds = fixed + listing + serial + max(key CPU, key metadata) + max(fetch CPU, reads + writes, fetch metadata)

It is fitted to the runs of machine_scaling.py with the largest input, once for full runs and once for refreshes, and
checked on the other runs. Their storage bandwidth is that of a plain copy on the same machines. A prediction assumes
the bandwidths, and takes rows, exchange bytes, opens and the driver's serial time from benchmarks.full_scale.
The metadata terms are the operations of benchmarks.metadata_model. The cleanup follows the commit, so it is not added.
"""

import argparse
import json
from collections.abc import Iterator
from pathlib import Path
from statistics import mean, median
from typing import Any, NamedTuple

from benchmarks.full_scale.scenarios import Scenario
from benchmarks.metadata_model import CHUNK_BYTES, JobCounts, predict_operations
from benchmarks.scale_support import print_table
from partita.scheduler.config import SchedulerConfig

RESULTS_PATH = Path(__file__).with_name("machine_scaling_results.jsonl")
FULL_SCALE_RESULTS_PATH = Path(__file__).with_name("full_scale_results.jsonl")
MAIN_JOB_SCENARIO_NAMES = ("keys", "refresh", "night-30")
"""Those of one job with the default plan and size, and without a fault."""
INPUT_ROW_BYTES = 1840
MIN_LISTED_FILE_COUNT = 100_000
"""With fewer files, start-up time would count as listing time."""
FULL_RUN_FETCH_STAGES = ("stage3",)
REFRESH_FETCH_STAGES = (("stage5", "stage7"), ("stage4", "stage5"))
"""The fetch and the update, in results with and without two stages that divide the difference."""
REWRITTEN_SHARE = 0.013
"""Of the table's live rows per night, with a retention window (journal/refresh-at-scale.md)."""
ASSUMED_READ_ROWS_PER_REWRITTEN_ROW = 2.5
"""A rewrite reads the file's deleted rows too. It happens at the latest when they exceed 60%."""
ASSUMED_STORAGE_MACHINES = {"disks": (1e9, 0.25e9), "NVMe": (20e9, 8e9)}
"""Bytes read and written per second as clients see them, so after replication."""
STORAGE_MACHINE_COUNT = 60
OPERATIONS_PER_SECOND = 2 * SchedulerConfig().opens_per_second
"""Of the metadata server. An open is two operations."""
OUTPUT_FILE_BYTES = 720e6
"""The mean in benchmarks.full_scale."""

Result = dict[str, Any]


class Workload(NamedTuple):
    result: Result
    """A line of either results file."""
    file_count: int
    new_input_bytes: float
    rewritten_row_count: float
    core_count: int
    read_bytes_per_second: float
    write_bytes_per_second: float

    @property
    def exchange_bytes(self) -> int:
        return self.result["shuffle_bytes"] + self.result["shuffle_read_bytes"]

    @property
    def written_row_count(self) -> float:
        if is_refresh(self.result):
            return self.result["table"]["added_row_count"] + self.rewritten_row_count
        return self.result["output_row_count"]

    @property
    def read_bytes(self) -> float:
        table_bytes = self.rewritten_row_count * ASSUMED_READ_ROWS_PER_REWRITTEN_ROW * INPUT_ROW_BYTES
        return self.new_input_bytes + self.result["shuffle_read_bytes"] + table_bytes

    @property
    def written_bytes(self) -> float:
        return self.written_row_count * INPUT_ROW_BYTES + self.result["shuffle_bytes"]

    def count_operations(self) -> dict[str, int]:
        """Returns the metadata operations by cause. A task creates one file, and only a fetch has a small record."""
        task_count, output_bytes = self.result["task_count"], self.written_row_count * INPUT_ROW_BYTES
        output_count = min(round(output_bytes / OUTPUT_FILE_BYTES), task_count)
        new_file_count = (
            self.file_count if not is_refresh(self.result) else round(self.new_input_bytes / Scenario().file_bytes)
        )
        job = JobCounts(
            self.file_count,
            task_count,
            self.result["files_opened"],
            task_count,
            2 * new_file_count,
            output_count,
            output_count,
            task_count - output_count,
            (self.new_input_bytes + self.read_bytes) / CHUNK_BYTES,  # The scan touches every chunk too.
            self.written_bytes / CHUNK_BYTES,
        )
        return {cause: counts.total() for cause, counts in predict_operations(job).items()}


class CapacityModel(NamedTuple):
    listing_seconds_per_file: float
    key_cpu_seconds_per_exchange_byte: float
    fetch_cpu_seconds_per_row: float
    read_amplification: float
    """The bytes that the workers' network interfaces receive, per byte of Workload.read_bytes."""
    write_amplification: float
    fixed_seconds: float = 0

    def compute_terms(self, workload: Workload) -> dict[str, float]:
        counts = workload.count_operations()
        key_chunk_count = (workload.new_input_bytes + workload.exchange_bytes) / CHUNK_BYTES
        key_count = key_chunk_count + sum(counts[cause] for cause in ("listing", "reads", "creates", "records"))
        return {
            "fixed": self.fixed_seconds,
            "listing": workload.file_count * self.listing_seconds_per_file,
            "serial": workload.result.get("serial_seconds", 0),
            "key CPU": self.key_cpu_seconds_per_exchange_byte * workload.exchange_bytes / workload.core_count,
            "key metadata": key_count / OPERATIONS_PER_SECOND,
            "fetch CPU": self.fetch_cpu_seconds_per_row * workload.written_row_count / workload.core_count,
            "reads": self.read_amplification * workload.read_bytes / workload.read_bytes_per_second,
            "writes": self.write_amplification * workload.written_bytes / workload.write_bytes_per_second,
            "fetch metadata": (counts["links"] + counts["chunks"] - key_chunk_count) / OPERATIONS_PER_SECOND,
            "cleanup": counts["deletions"] / OPERATIONS_PER_SECOND,
        }

    def predict_seconds(self, workload: Workload) -> float:
        terms = self.compute_terms(workload)
        key_seconds = max(terms["key CPU"], terms["key metadata"])
        fetch_seconds = max(terms["fetch CPU"], terms["reads"] + terms["writes"], terms["fetch metadata"])
        return terms["fixed"] + terms["listing"] + terms["serial"] + key_seconds + fetch_seconds


def is_refresh(result: Result) -> bool:
    return bool(result["table"]) and result["table"]["operation"] == "refresh"


def read_results(path: Path) -> list[Result]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def describe_runs(results: list[Result], tree: str, cores_per_node: int) -> Iterator[Workload]:
    """Omits runs with a fault, or with several jobs or outputs. The bandwidths are 0 if no plain copy was timed."""
    file_count = new_file_count = rows_per_file = 0
    for result in results:
        name = result["run"]
        if "crawl" in result:
            _, rows_per_file, _, total_count = result["crawl"]
            file_count, new_file_count = total_count, total_count - file_count
        elif name.split(":")[0] == tree and result.get("state") == "committed":
            if "@" in name or "outputs=" in name:
                continue
            node_count = result["compute_node_count"]
            copies = [item for item in results if item["run"] == "copy" and item["compute_node_count"] == node_count]
            rates = [(copy["compute_received_gb"] + copy["compute_sent_gb"]) / copy["wall_seconds"] for copy in copies]
            bandwidth = 1e9 * median(rates or [0])
            size_bytes = (new_file_count if is_refresh(result) else file_count) * rows_per_file * INPUT_ROW_BYTES
            rewritten_count = result["table"]["rewritten_row_count"] if is_refresh(result) else 0
            core_count = node_count * cores_per_node
            yield Workload(result, file_count, size_bytes, rewritten_count, core_count, bandwidth, bandwidth)


def fit_model(runs: list[Workload], listing_seconds_per_file: float) -> CapacityModel:
    def measure_costs(run: Workload) -> tuple[float, ...]:
        candidates = REFRESH_FETCH_STAGES if is_refresh(run.result) else (FULL_RUN_FETCH_STAGES,)
        names = next(names for names in candidates if run.result["stages"].keys() >= set(names))
        fetch_seconds = sum(run.result["stages"][name][-1] for name in names)
        return (
            (run.result["cpu_seconds"] - fetch_seconds) / run.exchange_bytes,
            fetch_seconds / run.written_row_count,
            run.result["compute_received_gb"] * 1e9 / run.read_bytes,
            run.result["compute_sent_gb"] * 1e9 / run.written_bytes,
        )

    model = CapacityModel(listing_seconds_per_file, *map(mean, zip(*map(measure_costs, runs), strict=True)))
    residuals = [run.result["wall_seconds"] - model.predict_seconds(run) for run in runs]
    return model._replace(fixed_seconds=median(residuals))


def measure_listing_cost(runs: list[Workload]) -> float:
    """Returns the longest time before a first task, per file, among the runs with the most files."""
    file_count = max(run.file_count for run in runs)
    assert file_count >= MIN_LISTED_FILE_COUNT, f"--results has no run over {MIN_LISTED_FILE_COUNT:,} files or more"
    return max(run.result["stages"]["snapshot0"][1] for run in runs if run.file_count == file_count) / file_count


def print_errors(models: dict[bool, CapacityModel], runs: list[Workload], fitted_runs: list[Workload]) -> None:
    rows = []
    for run in runs:
        actual, predicted = run.result["wall_seconds"], models[is_refresh(run.result)].predict_seconds(run)
        kind, use = "refresh" if is_refresh(run.result) else "full", "fitted" if run in fitted_runs else "held out"
        error = f"{predicted / actual - 1:+.0%}"
        rows.append([kind, run.core_count, run.file_count, use, actual, round(predicted, 1), error])
    print_table(["Run", "Cores", "Files", "Use", "Measured, s", "Model, s", "Error"], rows)


def describe_synthetic_run(
    result: Result,
    scenario: Scenario,
    storage_name: str,
    storage_machine_count: int = STORAGE_MACHINE_COUNT,
    rewritten_share: float = REWRITTEN_SHARE,
) -> Workload:
    table = result["table"]
    return Workload(
        result,
        scenario.file_count,
        (scenario.new_file_count if is_refresh(result) else scenario.file_count) * scenario.file_bytes,
        rewritten_share * table["row_count"] if table and table["rewritten_row_count"] else 0,
        scenario.worker_count * scenario.slot_count,
        *(bandwidth * storage_machine_count for bandwidth in ASSUMED_STORAGE_MACHINES[storage_name]),
    )


def print_predictions(models: dict[bool, CapacityModel], args: argparse.Namespace) -> None:
    rows = []
    for name in ASSUMED_STORAGE_MACHINES:
        for result in read_results(args.full_scale_results):
            if result["run"].partition(",")[0] not in MAIN_JOB_SCENARIO_NAMES:
                continue
            model = models[is_refresh(result)]
            workload = describe_synthetic_run(result, Scenario(), name, args.storage_machines, args.rewritten_share)
            terms = {"Model": model.predict_seconds(workload)} | model.compute_terms(workload)
            sizes = model.read_amplification * workload.read_bytes, model.write_amplification * workload.written_bytes
            cells = [*(size / 1e12 for size in sizes), *(seconds / 60 for seconds in terms.values())]
            rows.append([result["run"], name, *(round(cell, 1) for cell in cells)])
    print_table(["200 TB, minutes", "Storage", "TB read", "TB written", *terms], rows)


def fit_models(
    path: Path = RESULTS_PATH, tree: str = "new", cores_per_node: int = 4
) -> tuple[dict[bool, CapacityModel], list[Workload], list[Workload]]:
    """Returns the models by is_refresh, all runs, and those to which the models are fitted."""
    runs = list(describe_runs(read_results(path), tree, cores_per_node))
    listing_seconds_per_file = measure_listing_cost(runs)
    runs = [run for run in runs if run.read_bytes_per_second]
    # The nights of one series differ by a few percent in their row count.
    min_row_count = 0.8 * max(run.result["output_row_count"] for run in runs)
    fitted_runs = [run for run in runs if run.result["output_row_count"] >= min_row_count]
    models = {
        key: fit_model([run for run in fitted_runs if is_refresh(run.result) == key], listing_seconds_per_file)
        for key in (False, True)
    }
    return models, runs, fitted_runs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--results", type=Path, default=RESULTS_PATH, help="the output of machine_scaling.py")
    parser.add_argument("--tree", default="new", help="the name of the runs to use")
    parser.add_argument("--cores-per-node", type=int, default=4, help="of the compute nodes in --results")
    parser.add_argument("--full-scale-results", type=Path, default=FULL_SCALE_RESULTS_PATH, help="of single nights")
    parser.add_argument("--storage-machines", type=int, default=STORAGE_MACHINE_COUNT)
    parser.add_argument("--rewritten-share", type=float, default=REWRITTEN_SHARE, help="on nights that rewrite rows")
    args = parser.parse_args()
    models, runs, fitted_runs = fit_models(args.results, args.tree, args.cores_per_node)
    print(f"Full run: {models[False]}\nRefresh: {models[True]}")
    print_errors(models, runs, fitted_runs)
    print_predictions(models, args)


if __name__ == "__main__":
    main()
