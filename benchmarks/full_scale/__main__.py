"""Runs the main job at 200 TB and more on a real driver and standby. Exits with 1 if a limit is broken.

The plans, scheduler, sockets, supervisors and commit are real. Tasks only wait and commit invented results.
"""

import argparse
import ast
import json
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np

from benchmarks import capacity_model
from benchmarks.full_scale import attempt_log, roofline
from benchmarks.full_scale.measurement import Measurement, measure_scenario, summarize_job
from benchmarks.full_scale.scenarios import SCENARIOS, Scenario
from benchmarks.scale_support import format_stages, print_table

_MAX_EVENT_SECONDS = 0.25
_MAX_STATUS_SECONDS = 1.0
_MAX_REFRESH_OPEN_COUNT = 2_000_000
_MAX_AMPLIFICATION = 1.3
_MAX_DRIVER_GB_PER_INPUT_BYTE = 2 / 200e12
_MAX_REFILL_SECONDS = 15.0
_MAX_LOST_RATE_SHARE = 0.1
_REFERENCE_RATE_SECONDS = 16.0

Figures = dict[str, tuple[float, float | None]]
"""Each figure with its upper limit, if it has one."""


def list_figures(scenario: Scenario, measurement: Measurement, night: int) -> Figures:
    jobs, seen = measurement.jobs, measurement.observations
    input_bytes = scenario.job_count * scenario.file_count * scenario.file_bytes
    max_refresh_open_count = _MAX_REFRESH_OPEN_COUNT * scenario.count_elapsed_nights(night)
    figures = {
        "Uncommitted jobs": (scenario.job_count - sum(job.state == "committed" for job in jobs), 0),
        "Failed attempts": (sum(job.failed_attempt_count for job in jobs), 0),
        "Lost attempts": (sum(job.lost_attempt_count for job in jobs), 0),
        "Closed connections": (measurement.closed_connection_count, 0),
        "Duplicates": (sum(job.speculative_attempt_count for job in jobs), None),
        "Needless takeovers": (measurement.takeover_count, 0),
        "Longest event, s": (measurement.max_event_seconds, _MAX_EVENT_SECONDS),
        "Slowest status, s": (seen.max_status_seconds, _MAX_STATUS_SECONDS),
        "Driver GB": (seen.max_memory_bytes / 1e9, input_bytes * _MAX_DRIVER_GB_PER_INPUT_BYTE),
        "Opens per job": (
            max((job.files_opened for job in jobs), default=0),
            scenario.max_open_count if night == 1 else max_refresh_open_count,
        ),
        "Shuffle TB": (sum(job.shuffle_bytes + job.shuffle_read_bytes for job in jobs) / 1e12, None),
        "State TB": (measurement.state_bytes / 1e12, None),
        "Table files before": (measurement.table_file_count, None),
        "Client's planning, s": (measurement.planning_seconds, None),
        "Decoded per needed byte": (max(measurement.amplifications.values(), default=1), _MAX_AMPLIFICATION),
        "Tasks": (sum(job.task_count for job in jobs), None),
        "Attempts": (sum(job.attempt_count for job in jobs), None),
        "Driver CPU, s": (round(measurement.driver_cpu_seconds), None),
        "Wall, s": (round(measurement.wall_seconds), None),
    }
    if scenario.hourly_loss_share or scenario.sudden_loss_share:
        figures |= {
            name: (figures[name][0], None) for name in ("Failed attempts", "Lost attempts", "Closed connections")
        }
    if figures["Uncommitted jobs"][0]:
        return figures
    return figures | _list_time_figures(scenario, measurement) | _list_modelled_figures(scenario, measurement)


def _list_time_figures(scenario: Scenario, measurement: Measurement) -> Figures:
    jobs, seen, attempts = measurement.jobs, measurement.observations, measurement.attempts
    slot_count = scenario.worker_count * scenario.slot_count
    busy_share = attempt_log.compute_busy_share(attempts, slot_count, max(job.finished_at for job in jobs))
    last_task_times = {job.job_id: max(stage.finished_at or 0 for stage in job.stages) for job in jobs}
    figures = {
        "Busy, %": (100 * busy_share, None),
        "Idle, %": (100 - 100 * busy_share, 100 - 100 * scenario.min_busy_share),
        "Idle in late workers, %": (100 * attempt_log.compute_delay_share(attempts, busy_share), None),
        "Attempts that did not win": (sum(not attempt.has_won for attempt in attempts), None),
        "Longest commit, s": (max(job.finished_at - last_task_times[job.job_id] for job in jobs), None),
    }
    if seen.fault_at is not None:
        seconds = attempt_log.compute_refill_seconds(attempts, slot_count, seen.fault_at)
        figures["Until the slots are full, s"] = (seconds, _MAX_REFILL_SECONDS)
        counts = attempt_log.count_busy_slots(attempts, seen.fault_at + np.arange(0, 90, 5))
        print("busy % every 5 s from the fault:", *(round(100 * count / slot_count) for count in counts))
    if scenario.first_job_priority:
        start, end = last_task_times["job0"], seen.cleaned_up_at["job0"]
        reference_rate = attempt_log.compute_task_rate(attempts, start - _REFERENCE_RATE_SECONDS, start)
        rate = attempt_log.compute_task_rate(attempts, start, min(end, max(item.started_at for item in attempts)))
        figures["Commit and cleanup, s"] = (end - start, None)
        figures["Tasks per second before"] = (reference_rate, None)
        figures["Task rate lost meanwhile, %"] = (100 - 100 * rate / reference_rate, 100 * _MAX_LOST_RATE_SHARE)
    return figures


def _list_modelled_figures(scenario: Scenario, measurement: Measurement) -> Figures:
    """The minutes of a single job on the assumed storage."""
    figures: Figures = {}
    result, models = summarize_job(measurement), capacity_model.fit_models()[0]
    for name in capacity_model.ASSUMED_STORAGE_MACHINES if scenario.job_count == 1 else ():
        workload = capacity_model.describe_synthetic_run(result, scenario, name)
        model = models[capacity_model.is_refresh(result)]
        figures[f"Roofline on {name}, min"] = (roofline.compute_job_seconds(workload, measurement.attempts) / 60, None)
        figures[f"Capacity model on {name}, min"] = (model.predict_seconds(workload) / 60, None)
    return figures


def _parse_field(text: str) -> tuple[str, object]:
    name, _, value = text.partition("=")
    return name, ast.literal_eval(value)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--task-seconds", type=float, help="of every task, in place of the modelled durations")
    parser.add_argument("--set", nargs="+", type=_parse_field, default=[], help="fields of Scenario, as NAME=VALUE")
    parser.add_argument("--processes", type=int, default=4, help="that host the workers")
    parser.add_argument("--results", type=Path, help="a file to append JSON lines to, for benchmarks.capacity_model")
    arguments = parser.parse_args()
    figures = {}
    for name in arguments.scenarios:
        print(f"scenario {name}", flush=True)
        scenario = replace(SCENARIOS[name], **dict(arguments.set))
        scenario = replace(scenario, task_seconds=arguments.task_seconds or scenario.task_seconds)
        with tempfile.TemporaryDirectory() as directory:
            for night in scenario.nights:
                measurement = measure_scenario(scenario, Path(directory), arguments.processes, night)
                for job in measurement.jobs:
                    if job.state != "committed":
                        print(f"{job.job_id} is {job.state}:", job.error.message if job.error else format_stages(job))
                print_table(attempt_log.SET_COLUMNS, attempt_log.summarize_sets(measurement.attempts))
                print("decoded per needed byte:", measurement.amplifications)
                label = f"{name}, night {night}" if len(scenario.nights) > 1 else name
                figures[label] = list_figures(scenario, measurement, night)
                values = {key: round(value, 2) for key, (value, _) in figures[label].items()}
                if len(arguments.scenarios) * len(scenario.nights) > 1:
                    print(label, values, flush=True)
                if arguments.results:
                    with arguments.results.open("a") as stream:
                        print(json.dumps({"run": label, **summarize_job(measurement), "figures": values}), file=stream)
    labels = dict.fromkeys(label for row in figures.values() for label in row)
    rows = [[label, *(round(row[label][0], 2) if label in row else "" for row in figures.values())] for label in labels]
    print_table(["Figure", *figures], rows)
    violations = [
        f"{name}: {label} is {value:g}, and the limit is {limit:g}"
        for name, row in figures.items()
        for label, (value, limit) in row.items()
        if limit is not None and value > limit
    ]
    print("\n".join(violations) or "No limit is broken.")
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
