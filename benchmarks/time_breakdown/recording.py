"""Collects one node's trace: what hooks/sitecustomize.py writes, and samples of the executors' system calls."""

import json
import os
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

HOOKS_DIRECTORY = Path(__file__).with_name("hooks")
SAMPLE_SECONDS = 0.05
STATE_NAMES = {
    "c": "runnable",
    "i": "input read",
    "x": "exchange read",
    "w": "write",
    "f": "fsync",
    "m": "metadata",
    "q": "checksum query",
    "d": "local disk",
    "o": "other",
}
"""An executor is runnable if any thread is. Otherwise its main thread decides, or else the first state of any."""
# System call numbers of x86-64.
_DATA_CALLS = {
    **dict.fromkeys((0, 17, 19, 40, 295, 327), "i"),
    **dict.fromkeys((1, 18, 20, 296, 328), "w"),
    **dict.fromkeys((74, 75), "f"),
}
_METADATA_CALLS = {2, 3, 4, 5, 6, 21, 82, 83, 84, 86, 87, 89, 137, 138, 217, 257, 258, 262, 263, 264, 265, 280, 332}
_SUBPROCESS_CALLS = {7, 58, 61}


class NodeTrace:
    def __init__(self, directory: Path, mount_point: str) -> None:
        self._directory, self._mount_point = directory, mount_point
        self._samples: dict[str, list[tuple[float, str]]] = defaultdict(list)
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._record_samples, daemon=True)
        self.variables = [f"TRACE_DIRECTORY={directory}", f"TRACE_MOUNT={mount_point}"]

    def start_sampling(self) -> None:
        self._thread.start()

    def collect_records(self) -> dict[str, Any]:
        """An attempt that was killed ends with its executor's last sample."""
        self._is_stopped.set()
        self._thread.join()
        attempts, histograms = [], defaultdict(Counter)
        for path in self._directory.glob("*.executor"):
            samples, first_index = self._samples[path.stem], len(attempts)
            for at, kind, fields, *calls in _read_lines(path):
                if kind == "start":
                    attempts.append({"start": at, "end": max(at, samples[-1][0] if samples else 0)} | fields)
                else:
                    attempts[-1] |= fields | {"end": at}
                    for name, histogram in calls[0].items():
                        histograms[name].update(histogram)
            for attempt in attempts[first_index:]:
                attempt["states"] = "".join(state for at, state in samples if attempt["start"] <= at <= attempt["end"])
        records = {
            role: sorted(
                (line for path in self._directory.glob(f"*.{role}") for line in _read_lines(path)), key=_get_time
            )
            for role in ("driver", "client")
        }
        return {"attempts": attempts, "histograms": histograms} | records

    def _record_samples(self) -> None:
        while not self._is_stopped.wait(SAMPLE_SECONDS):
            for process_id, _, role in (name.partition(".") for name in os.listdir(self._directory)):
                if role == "executor":
                    with suppress(OSError):
                        state = self._read_process_state(process_id)
                        self._samples[process_id].append((time.time(), state))

    def _read_process_state(self, process_id: str) -> str:
        if (main_state := self._read_thread_state(process_id, process_id)) == "c":
            return main_state
        states = {"o"}
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            with suppress(OSError):
                states.add(self._read_thread_state(process_id, thread_id))
            if "c" in states:
                return "c"
        return main_state if main_state != "o" else min(states, key=list(STATE_NAMES).index)

    def _read_thread_state(self, process_id: str, thread_id: str) -> str:
        with open(f"/proc/{process_id}/task/{thread_id}/syscall", "rb", 0) as file:
            fields = file.read(64).split()
        if fields[0] == b"running":
            return "c"
        if (number := int(fields[0])) not in _DATA_CALLS:
            return "m" if number in _METADATA_CALLS else "q" if number in _SUBPROCESS_CALLS else "o"
        path = os.readlink(f"/proc/{process_id}/fd/{int(fields[1], 16)}")
        if not path.startswith(self._mount_point):
            return "d" if path.startswith("/") else "o"
        return "x" if _DATA_CALLS[number] == "i" and not path.endswith(".parquet") else _DATA_CALLS[number]


def _get_time(line: list[Any]) -> float:
    return line[0]


def _read_lines(path: Path) -> list[list[Any]]:
    return list(map(json.loads, path.read_text().split("\n")[:-1]))
