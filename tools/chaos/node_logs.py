"""Extracts events from the logs of drivers and workers that ran with --log-level debug."""

import json
import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any

from tools.chaos.history import SPLIT_WINNER_ID, Event, Execution, Fault, Mechanism, NodeExit, Takeover, TaskCommit


def read_node_events(log_paths: Sequence[Path]) -> list[Event]:
    entries = [entry | {"log_path": path} for path in log_paths for entry in _read_entries(path)]
    dispatch_times = {
        entry["attempt_id"]: _parse_time(entry) for entry in entries if entry["message"] == "dispatching attempt"
    }
    events: list[Event] = []
    for entry in entries:
        attempt = [entry.get(name) for name in ("job_id", "task_id", "generation", "attempt_id")]
        if entry["message"] == "executing attempt":
            events.append(Execution(*attempt, dispatch_times.get(entry["attempt_id"].partition("-sub")[0])))
        elif entry["message"] == "commit resolved" and entry["outcome"] != "unknown":
            winner_id = entry["winner_attempt_id"] or SPLIT_WINNER_ID
            events.append(TaskCommit(*attempt, winner_id, _parse_time(entry), entry.get("remainder_start")))
        elif entry["message"] == "became the active driver":
            events.append(Takeover(entry["epoch"], f"{entry['host']}:{entry['port']}"))
        elif entry["message"] == "injecting fault":
            events.append(Fault(entry["fault"], _parse_time(entry)))
        elif entry["message"] == "node exited":
            events.append(NodeExit(entry["exit_code"]))
    return [*events, *_find_mechanisms(entries)]


def _find_mechanisms(entries: Sequence[dict[str, Any]]) -> Iterator[Mechanism]:
    """The entries of each log are in order. Only tools.chaos.scaled_driver logs why it requests a prefix."""
    by_message: dict[str, list[dict[str, Any]]] = defaultdict(list)
    for entry in entries:
        by_message[entry["message"]].append(entry)
    subtask_ids = (entry["attempt_id"].rpartition("-sub") for entry in by_message["executing attempt"])
    group_ids = {group_id for group_id, separator, _ in subtask_ids if separator}
    prefix_causes = {entry["attempt_id"]: entry["cause"] for entry in by_message["requesting prefix"]}
    remote_job_ids = {entry["job_id"] for entry in by_message["job placed"] if entry["scheduler_index"]}
    draining_log_paths = set()
    for entry in entries:
        job_id, attempt_id, log_path = entry.get("job_id", ""), entry.get("attempt_id"), entry["log_path"]
        match entry["message"]:
            case "draining":
                draining_log_paths.add(log_path)
            case "worker started":
                draining_log_paths.discard(log_path)
            case "commit resolved" if entry["winner_attempt_id"] == attempt_id:
                if attempt_id in group_ids:
                    yield Mechanism(
                        "merge group" if re.search("-merge|-run", entry["task_id"]) else "scan group", job_id
                    )
                if "remainder_start" in entry:
                    cause = prefix_causes.get(attempt_id, "drain" if log_path in draining_log_paths else "other")
                    yield Mechanism(f"prefix ({cause})", job_id)
            case "attempt failed" if attempt_id in group_ids:
                yield Mechanism(f"failed group ({entry['kind']})", job_id)
            case "job finished" if job_id in remote_job_ids:
                remote_job_ids.remove(job_id)
                yield Mechanism("job of a further scheduler", job_id)
            case "scheduler failed":
                yield Mechanism("replaced scheduler")
            case "moving to another scheduler":
                yield Mechanism("moved lease")


def _read_entries(path: Path) -> Iterator[dict[str, Any]]:
    """Skips plain text, and lines that a crash cut short."""
    for line in path.read_text(errors="replace").splitlines():
        with suppress(json.JSONDecodeError):
            if line.startswith("{"):
                yield json.loads(line)


def _parse_time(entry: dict[str, Any]) -> float:
    return datetime.fromisoformat(entry["time"]).timestamp()
