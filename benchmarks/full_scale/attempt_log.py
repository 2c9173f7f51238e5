"""What the synthetic workers have run, recorded by them, so that no figure depends on the driver's view."""

import os
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

_SUFFIX = ".attempts"
LOST_WORKER = "lost worker"
"""The set name of an entry that has the time of the loss, and the worker's slots."""
_SAMPLE_SECONDS = 0.25
_FULL_SHARE = 0.95


class LoggedAttempt(NamedTuple):
    job_id: str
    set_name: str
    started_at: float
    seconds: float
    """The modelled duration, or less if the attempt was stopped. An overloaded worker process reports it later."""
    slot_count: int
    has_won: bool = False
    writes_output: bool = False
    open_count: int = 0
    read_bytes: int = 0
    written_bytes: int = 0
    """These two count exchange files."""
    change_count: int = 0
    """Of metadata, by MetadataServer."""
    delay_seconds: float = 0.0
    """How much longer than seconds it held its slots, because its worker process was short of CPU time."""

    @property
    def finished_at(self) -> float:
        return self.started_at + self.seconds


class AttemptLog:
    """One file for each process."""

    def __init__(self, directory: Path) -> None:
        self._stream = (directory / f"{os.getpid()}{_SUFFIX}").open("ab", buffering=0)

    def add_attempt(self, attempt: LoggedAttempt) -> None:
        self._stream.write(msgspec.json.encode(attempt) + b"\n")


def read_attempts(directory: Path) -> list[LoggedAttempt]:
    decoder = msgspec.json.Decoder(LoggedAttempt)
    contents = (path.read_bytes().rpartition(b"\n")[0] for path in directory.glob(f"*{_SUFFIX}"))
    return [attempt for content in contents for attempt in decoder.decode_lines(content)]


def compute_busy_share(attempts: list[LoggedAttempt], slot_count: int, committed_at: float) -> float:
    """The seconds of the winning attempts over those of all live slots, from the first attempt to the last commit."""
    slot_seconds = slot_count * (committed_at - min(attempt.started_at for attempt in attempts))
    losses = (item for item in attempts if item.set_name == LOST_WORKER)
    slot_seconds -= sum(item.slot_count * max(committed_at - item.started_at, 0) for item in losses)
    return sum(item.seconds * item.slot_count for item in attempts if item.has_won) / slot_seconds


def compute_delay_share(attempts: list[LoggedAttempt], busy_share: float) -> float:
    """The part of the idle time that the synthetic workers cause themselves, as a share of the slots' seconds."""
    busy_seconds = sum(item.seconds * item.slot_count for item in attempts if item.has_won)
    return busy_share * sum(item.delay_seconds * item.slot_count for item in attempts) / busy_seconds


def count_busy_slots(attempts: list[LoggedAttempt], times: np.ndarray) -> np.ndarray:
    slot_counts = [attempt.slot_count for attempt in attempts]
    starts = np.sort(np.repeat([attempt.started_at for attempt in attempts], slot_counts))
    ends = np.sort(np.repeat([attempt.finished_at for attempt in attempts], slot_counts))
    return starts.searchsorted(times, "right") - ends.searchsorted(times, "right")


def compute_refill_seconds(attempts: list[LoggedAttempt], slot_count: int, fault_at: float) -> float:
    """The time from fault_at until 95% of the slots stay busy, up to the start of the last 1% of the later tasks."""
    start_times = [item.started_at for item in attempts if item.has_won and item.writes_output]
    times = np.arange(
        fault_at, np.quantile([at for at in start_times if at > fault_at] or fault_at, 0.99), _SAMPLE_SECONDS
    )
    idle_times = times[count_busy_slots(attempts, times) < _FULL_SHARE * slot_count]
    return float(idle_times.max(initial=fault_at)) - fault_at


def compute_task_rate(attempts: list[LoggedAttempt], start: float, end: float) -> float:
    """Started tasks per second."""
    return sum(attempt.has_won and start <= attempt.started_at < end for attempt in attempts) / (end - start)


def summarize_sets(attempts: list[LoggedAttempt]) -> list[list[object]]:
    """Returns a row of SET_COLUMNS for each task set, summed over the jobs."""
    attempts_by_set: dict[str, list[LoggedAttempt]] = {}
    for attempt in sorted(attempts, key=lambda attempt: attempt.started_at):
        if attempt.has_won:
            attempts_by_set.setdefault(attempt.set_name, []).append(attempt)
    origin = min((attempt.started_at for attempt in attempts), default=0)
    return [
        [
            name,
            len(items),
            *(round(at - origin, 1) for at in (items[0].started_at, items[-1].started_at)),
            round(max(item.finished_at for item in items) - origin, 1),
            round(sum(item.seconds for item in items) / len(items), 1),
            sum(item.open_count for item in items),
            sum(item.change_count for item in items),
            round(sum(item.read_bytes for item in items) / 1e12, 2),
            round(sum(item.written_bytes for item in items) / 1e12, 2),
        ]
        for name, items in attempts_by_set.items()
    ]


SET_COLUMNS = (
    "Set",
    "Tasks",
    "First start",
    "Last start",
    "End",
    "Mean, s",
    "Opens",
    "Changes",
    "TB read",
    "TB written",
)
