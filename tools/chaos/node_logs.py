"""Extracts events from the logs of drivers and workers that ran with --log-level debug."""

import json
from collections.abc import Iterator, Sequence
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any

from tools.chaos.history import SPLIT_WINNER_ID, Event, Execution, Fault, NodeExit, Takeover, TaskCommit


def read_node_events(log_paths: Sequence[Path]) -> list[Event]:
    entries = [entry for path in log_paths for entry in _read_entries(path)]
    dispatch_times = {
        entry["attempt_id"]: _parse_time(entry) for entry in entries if entry["message"] == "dispatching attempt"
    }
    events: list[Event] = []
    for entry in entries:
        attempt = [entry.get(name) for name in ("job_id", "task_id", "generation", "attempt_id")]
        if entry["message"] == "executing attempt":
            events.append(Execution(*attempt, dispatch_times.get(entry["attempt_id"])))
        elif entry["message"] == "commit resolved" and entry["outcome"] != "unknown":
            winner_id = entry["winner_attempt_id"] or SPLIT_WINNER_ID
            events.append(TaskCommit(*attempt, winner_id, _parse_time(entry), entry.get("remainder_start")))
        elif entry["message"] == "became the active driver":
            events.append(Takeover(entry["epoch"], f"{entry['host']}:{entry['port']}"))
        elif entry["message"] == "injecting fault":
            events.append(Fault(entry["fault"]))
        elif entry["message"] == "node exited":
            events.append(NodeExit(entry["exit_code"]))
    return events


def _read_entries(path: Path) -> Iterator[dict[str, Any]]:
    """Skips plain text, and lines that a crash cut short."""
    for line in path.read_text(errors="replace").splitlines():
        with suppress(json.JSONDecodeError):
            if line.startswith("{"):
                yield json.loads(line)


def _parse_time(entry: dict[str, Any]) -> float:
    return datetime.fromisoformat(entry["time"]).timestamp()
