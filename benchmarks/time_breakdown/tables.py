"""Turns the traces of one run into Markdown tables. All times are seconds since the client's start."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from operator import attrgetter
from typing import Any

import numpy as np

from benchmarks.time_breakdown.recording import STATE_NAMES
from partita.scheduler.graph.layout import parse_set_name
from partita.worker.group_attempt import parse_group_id

_STEP_SECONDS = 0.01
_PEAK_SECONDS = 5
_CLIENT_PHASES = {
    "imports": ("importlib",),
    "listing": ("partita.sources", "partita.files", "partita.formats"),
    "planning": ("partita.planner", "partita.binding", "partita.optimizer", "partita.physical", "partita.duckdb"),
    "storage calls": ("partita.storage",),
}
_BUSY_STATES = ("computing", "run queue", *list(STATE_NAMES.values())[1:], "lost attempt")
_IDLE_STATES = ("idle: submission", "idle: driver", "idle: barrier")


@dataclass
class Attempt:
    """A subtask of a group is an attempt of its own."""

    id: str
    task: str
    machine: int
    start: float
    end: float
    states: str
    cpu_seconds: float = 0
    has_won: bool = False
    bytes: int = 0

    @property
    def seconds(self) -> float:
        return self.end - self.start


class Timeline:
    def __init__(self, result: dict[str, Any], traces: list[dict[str, Any]]) -> None:
        origin = result["started_at"]
        client = next(trace for trace in traces if trace["role"] == "client")
        slot_counts = [trace["slot_count"] for trace in traces if trace["role"] == "compute"]
        self.slot_count, self._machine_slot_count = sum(slot_counts), max(slot_counts)
        self.attempts = [
            Attempt(machine=trace["index"], **item | {"start": item["start"] - origin, "end": item["end"] - origin})
            for trace in traces
            for item in trace["attempts"]
        ]
        self.client_modules = [(at - origin, name) for at, name in client["client"]]
        self.dispatches: dict[str, tuple[float, int, bool]] = {}
        """The time, the slot count and whether the worker was to queue it, by attempt id."""
        self.reports: dict[str, tuple[float, str | None]] = {}
        self.commands: list[list[Any]] = []
        """The name, start and end of the driver's storage commands and computations."""
        self.event_seconds = [seconds for at, seconds, _ in client["driver"] if at > origin]
        self._read_driver_records(client["driver"], origin)
        winner_ids = {item.id for item in self.attempts if item.has_won}
        self.stages: dict[str, list[Attempt]] = defaultdict(list)
        """The winning attempts in the order of their starts. A group is one attempt here."""
        attempts_by_id = defaultdict(list)
        for item in sorted(self.attempts, key=attrgetter("start")):
            item.has_won &= parse_group_id(item.id) in winner_ids
            if item.has_won:
                attempts_by_id[parse_group_id(item.id)].append(item)
        for attempt_id, items in attempts_by_id.items():
            self.stages[parse_set_name(items[0].task)].append(self._merge_subtasks(attempt_id, items))
        self.times = np.arange(0, result["wall_seconds"], _STEP_SECONDS)
        self.slots_by_state = self._count_busy_slots()
        self.slots_by_state |= self._count_idle_slots()

    def _read_driver_records(self, lines: list[list[Any]], origin: float) -> None:
        running_commands = {}
        for at, _, records in lines:
            for kind, key, *fields in records:
                if kind == "dispatch":
                    self.dispatches[key] = (at - origin, *fields)
                elif kind == "report":
                    self.reports[key] = (at - origin, *fields)
                elif kind == "command":
                    running_commands[key] = [*fields, at - origin, np.nan]
                    self.commands.append(running_commands[key])
                elif key in running_commands:
                    running_commands.pop(key)[2] = at - origin

    def _merge_subtasks(self, attempt_id: str, items: list[Attempt]) -> Attempt:
        """The CPU time becomes that of one slot."""
        return replace(
            items[0],
            end=max(item.end for item in items),
            states="".join(item.states for item in items),
            cpu_seconds=sum(item.cpu_seconds for item in items) / self.dispatches[attempt_id][1],
            bytes=max(item.bytes for item in items),
        )

    def _count_intervals(self, intervals: Iterable[tuple[float, float, float]]) -> np.ndarray:
        """Returns, for each of self.times, the sum of the weights of the (start, end, weight) that contain it."""
        starts, ends, weights = np.reshape(list(intervals), (-1, 3)).T
        changes = np.zeros(len(self.times) + 1)
        np.add.at(changes, self.times.searchsorted(starts), weights)
        np.add.at(changes, self.times.searchsorted(ends), -weights)
        return changes.cumsum()[:-1]

    def _count_busy_slots(self) -> dict[str, np.ndarray]:
        """A slot starts its next attempt while the previous one commits, so each machine is scaled to its slots."""
        attempts_by_machine = defaultdict(list)
        for item in self.attempts:
            attempts_by_machine[item.machine].append(item)
        totals = np.zeros((len(_BUSY_STATES), len(self.times)))
        for attempts in attempts_by_machine.values():
            counts = self._count_attempts(attempts)
            totals += counts / np.maximum(counts.sum(axis=0) / self._machine_slot_count, 1)
        return dict(zip(_BUSY_STATES, totals, strict=True))

    def _count_attempts(self, attempts: list[Attempt]) -> np.ndarray:
        """The runnable samples of an attempt count as computing up to its CPU time, and beyond that as run queue."""
        intervals = defaultdict(list)
        for item in attempts:
            if not item.has_won:
                intervals["lost attempt"].append((item.start, item.end, 1))
                continue
            states = item.states or "c"
            cpu_share = min(item.cpu_seconds / (item.seconds * states.count("c") / len(states) + 1e-9), 1)
            for state, period in zip(states, pairwise(np.linspace(item.start, item.end, len(states) + 1)), strict=True):
                weights = (
                    {"computing": cpu_share, "run queue": 1 - cpu_share} if state == "c" else {STATE_NAMES[state]: 1}
                )
                for name, weight in weights.items():
                    intervals[name].append((*period, weight))
        return np.array([self._count_intervals(intervals[name]) for name in _BUSY_STATES])

    def _count_idle_slots(self) -> dict[str, np.ndarray]:
        """An idle slot waits for the driver while no task runs, or a task of a begun stage has yet to start."""
        first_attempts: dict[str, Attempt] = {}
        for item in sorted(self.attempts, key=attrgetter("start")):
            first_attempts.setdefault(item.task, item)
        waiting_counts = self._count_intervals(
            (self.stages[name][0].start, item.start, self.dispatches.get(parse_group_id(item.id), (0, 1))[1])
            for item in first_attempts.values()
            if (name := parse_set_name(item.task)) in self.stages
        )
        busy_counts = sum(self.slots_by_state.values())
        idle_counts = np.maximum(self.slot_count - busy_counts, 0)
        submission = idle_counts * (self.times < min(at for at, *_ in self.dispatches.values()))
        is_any_running = busy_counts - self.slots_by_state["lost attempt"] > 0.5
        driver = np.where(is_any_running, np.minimum(idle_counts, waiting_counts), idle_counts - submission)
        return dict(zip(_IDLE_STATES, (submission, driver, idle_counts - submission - driver), strict=True))

    def compute_shares(self, start: float, end: float) -> dict[str, float]:
        window = slice(*self.times.searchsorted([start, end + _STEP_SECONDS]))
        return {name: 100 * counts[window].mean() / self.slot_count for name, counts in self.slots_by_state.items()}


def find_last_attempts(attempts: Iterable[Attempt]) -> list[Attempt]:
    """Returns each machine's last attempt, in the order of their ends."""
    last_attempts = {item.machine: item for item in sorted(attempts, key=attrgetter("end"))}
    return sorted(last_attempts.values(), key=attrgetter("end"))


def compute_finish_times(attempts: Iterable[Attempt]) -> list[float]:
    """When 50%, 90% and all of the machines that ran these attempts had finished them."""
    return list(np.quantile([item.end for item in find_last_attempts(attempts)], [0.5, 0.9, 1], method="lower"))


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    def format_row(row: Sequence[object]) -> str:
        return "| " + " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in row) + " |\n"

    return format_row(header) + "|---" * len(header) + "|\n" + "".join(map(format_row, rows))


def _format_phases(timeline: Timeline, wall_seconds: float) -> str:
    loaded_at = min(start for name, start, _ in timeline.commands if name == "LoadJob")
    client_seconds: Counter[str] = Counter()
    for (start, module), (end, _) in pairwise([*timeline.client_modules, (wall_seconds, "")]):
        name = next((name for name, prefixes in _CLIENT_PHASES.items() if module.startswith(prefixes)), "other")
        client_seconds[name] += max(min(end, loaded_at) - start, 0)
    parts = ", ".join(f"{name} {seconds:.1f}" for name, seconds in client_seconds.items())
    rows = [[f"Submission ({parts})", "", 1, 0.0, "", "", loaded_at]]
    for name, items in timeline.stages.items():
        counts = len({item.task for item in items}), len({item.machine for item in items})
        rows.append([name, *counts, items[0].start, *compute_finish_times(items)])
    for name, start, end in timeline.commands:
        if label := {"CommitJob": "Commit", "FinalizeJob": "Clean-up"}.get(name):
            rows.append([label, "", 1, start, "", "", "not seen" if np.isnan(end) else end])
    rows.append(["The client has exited", "", 1, "", "", "", wall_seconds])
    return format_table(("Phase", "Tasks", "Machines", "Start", "50%", "90%", "Last"), rows)


def _format_shares(timeline: Timeline) -> str:
    windows = {name: (items[0].start, compute_finish_times(items)[1]) for name, items in timeline.stages.items()}
    job_end = max(end for _, end in windows.values())
    windows = {"Job": (0, job_end)} | {name: item for name, item in windows.items() if np.ptp(item) > job_end / 30}
    shares = [timeline.compute_shares(*window) for window in windows.values()]
    rows = ([name, *(round(share[name]) for share in shares)] for name in timeline.slots_by_state)
    return format_table(("% of all slots, up to the 90% point", *windows), rows)


def _format_machines(result: dict[str, Any], timeline: Timeline) -> str:
    second_count = int(max(compute_finish_times(items)[1] for items in timeline.stages.values())) + 1
    rows = []
    for role in ("compute", "storage", "master", "client"):
        if node_count := result.get(f"{role}_node_count"):
            series = {name.removeprefix(f"{role}_"): values for name, values in result["by_second"].items()}
            totals = {name: sum(values[:second_count]) for name, values in series.items()}
            core_names = ("busy_seconds", "moosefs_seconds", "partita_seconds", "stolen_seconds")
            core_count = round(totals["core_seconds"] / second_count)
            row = [role, node_count, core_count, *(100 * totals[name] / totals["core_seconds"] for name in core_names)]
            row.append(100 * totals["disk_seconds"] / second_count / node_count)
            rows.append([*row, *(totals[name] / second_count for name in ("received_gb", "sent_gb"))])
    header = ("Busy, %", "MooseFS, %", "Supervisor or driver, %", "Stolen, %", "Disk busy, %", "GB/s in", "GB/s out")
    return format_table(("Machines, up to the 90% point", "Count", "Cores", *header), rows)


def _format_requests(timeline: Timeline, traces: list[dict[str, Any]]) -> str:
    durations = defaultdict(list)
    for trace in traces:
        for name, histogram in trace["histograms"].items():
            durations[name] += (float(seconds) for seconds, count in histogram.items() for _ in range(count))
    group_ids = {parse_group_id(item.id) for item in timeline.attempts if parse_group_id(item.id) != item.id}
    for item in timeline.attempts:
        dispatched_at, _, is_queued = timeline.dispatches.get(item.id, (0, 0, True))
        if item.has_won and not is_queued and item.id in timeline.reports and item.id not in group_ids:
            durations["dispatch round trip"].append(timeline.reports[item.id][0] - dispatched_at - item.seconds)
    durations["scheduler event"] = timeline.event_seconds
    durations |= {f"task of {name}": [item.seconds for item in items] for name, items in timeline.stages.items()}
    rows = ([name, len(values), *np.quantile(values, [0.5, 0.99, 1]) * 1000] for name, values in durations.items())
    return format_table(("Request", "Count", "Median, ms", "p99, ms", "Slowest, ms"), rows)


def _format_tails(timeline: Timeline) -> str:
    """Divides the lateness of the last tenth's last attempts, against the means of the middle machines' ones."""
    rows = []
    for name, items in timeline.stages.items():
        last_attempts = find_last_attempts(items)
        count = len(last_attempts)
        middle = last_attempts[count // 4 : count - count // 4]
        start, size, cpu_seconds, seconds = (
            np.mean([getattr(item, field) for item in middle]) for field in ("start", "bytes", "cpu_seconds", "seconds")
        )
        for label, tail in {"last tenth": last_attempts[int(count * 0.9) :], "last": last_attempts[-1:]}.items():
            if count < 4 or (label != "last" and len(tail) == 1):
                continue
            ratio = np.mean([item.bytes for item in tail]) / size if size else 1
            late_start = np.mean([item.start for item in tail]) - start
            slower_cpu = np.mean([item.cpu_seconds for item in tail]) - ratio * cpu_seconds
            waiting = np.mean([item.seconds for item in tail]) - ratio * seconds - slower_cpu
            states = Counter("".join(item.states for item in tail).replace("c", "") or "o")
            tasks = {item.task for item in tail}
            repeated_count = len({item.task for item in timeline.attempts if item.task in tasks and not item.has_won})
            causes = late_start, (ratio - 1) * seconds, slower_cpu, waiting
            rows.append([f"{name}, {label}", sum(causes), *causes, STATE_NAMES[states.most_common(1)[0][0]]])
            rows[-1].append(f"{repeated_count} of {len(tasks)}")
    header = ("Seconds late", "Later start", "More bytes", "Slower CPU", "Longer waits", "Mostly for", "Repeated tasks")
    return format_table(("Machines", *header), rows)


def _compute_transfer_seconds(copy: dict[str, Any]) -> float:
    """The time that the copy's reads or writes would take at the rate of their best seconds, so without a tail."""
    series = [copy["by_second"][f"compute_{direction}_gb"] for direction in ("received", "sent")]
    return min(copy["wall_seconds"], max(sum(rates) / np.mean(sorted(rates)[-_PEAK_SECONDS:]) for rates in series))


def format_tables(result: dict[str, Any], traces: list[dict[str, Any]], results: list[dict[str, Any]]) -> str:
    """The limit is the larger of the codec floor and the plain copy's transfer time, both taken from results."""
    timeline, wall_seconds = Timeline(result, traces), result["wall_seconds"]
    copy_seconds, floor_seconds = (
        min((item["wall_seconds"] for item in results if item["run"].startswith(name)), default=0)
        for name in ("copy", "floor")
    )
    failures = Counter(kind for _, kind in timeline.reports.values() if kind)
    outcome = ("exact" if result["is_exact"] else "WRONG") if result["state"] == "committed" else "NOT COMMITTED"
    copies = [item for item in results if item["run"].startswith("copy")]
    transfer_seconds = min(map(_compute_transfer_seconds, copies), default=0)
    limit_ratio = wall_seconds / max(transfer_seconds, floor_seconds, 1e-9)
    input_gb, output_gb = result["input_bytes"] / 1e9, result["output_bytes"] / 1e9
    summary = (
        f"### {result['run']}\n\n{wall_seconds:.1f} s, {limit_ratio:.1f} times "
        f"the limit (a plain copy took {copy_seconds:.1f} s, or {transfer_seconds:.1f} s at its peak rate; the codec "
        f"floor is {floor_seconds:.1f} s). The output is "
        f"{outcome}. {timeline.slot_count} slots read {input_gb:.1f} "
        f"GB and wrote {output_gb:.1f} GB, with {result['files_opened']} opens and "
        f"{result['speculative_attempt_count']} duplicate attempts. Ended early: {dict(failures) or 'none'}.\n"
    )
    tables = [_format_phases(timeline, wall_seconds), _format_shares(timeline), _format_machines(result, timeline)]
    return "\n".join([summary, *tables, _format_requests(timeline, traces), _format_tails(timeline)])
