"""Runs one driver or worker, restarts it whenever it exits, and sends random signals to it and its descendants."""

import json
import random
import signal
import sys
import time
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import TextIO

import psutil

FAULT_NAMES = ("kill_node", "kill_leaf", "kill_root", "terminate_root", "pause_node", "pause_leaf", "pause_root")
_MAX_PAUSE_SECONDS = 20
"""Twice the heartbeat timeout."""
_RESTART_DELAY_SECONDS = 2


def run_node(command: Sequence[str], seed: str, mean_gap_seconds: float, trigger_path: Path) -> None:
    """Injects faults only while trigger_path exists. Runs until SIGINT or SIGTERM."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    generator = random.Random(seed)
    while True:
        process = psutil.Popen(command)
        try:
            while not _wait_for_exit(process, generator.expovariate(1 / mean_gap_seconds)):
                if trigger_path.exists():
                    inject_fault(generator.choice(FAULT_NAMES), process, generator)
        finally:
            send_signal(list_processes(process), signal.SIGKILL)
        write_log_entry("node exited", exit_code=process.returncode)
        time.sleep(_RESTART_DELAY_SECONDS)


def inject_fault(name: str, root: psutil.Process, generator: random.Random, log_file: TextIO | None = None) -> None:
    """A leaf is an executor of a worker, or the driver itself. With only the root paused, executors still commit."""
    processes = list_processes(root)
    leaves = [process for process in processes if len(list_processes(process)) == 1]
    action, scope = name.split("_")
    targets = {"node": processes, "root": [root], "leaf": generator.sample(leaves, min(len(leaves), 1))}[scope]
    write_log_entry("injecting fault", log_file, fault=name)
    if action == "pause":
        send_signal(targets, signal.SIGSTOP)
        time.sleep(generator.uniform(0, _MAX_PAUSE_SECONDS))
    send_signal(targets, {"kill": signal.SIGKILL, "terminate": signal.SIGTERM, "pause": signal.SIGCONT}[action])


def _wait_for_exit(process: psutil.Popen, timeout_seconds: float) -> bool:
    with suppress(psutil.TimeoutExpired):
        process.wait(timeout_seconds)
        return True
    return False


def list_processes(root: psutil.Process) -> list[psutil.Process]:
    with suppress(psutil.NoSuchProcess):
        return [root, *root.children(recursive=True)]
    return []


def send_signal(processes: Sequence[psutil.Process], signal_number: int) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def write_log_entry(message: str, log_file: TextIO | None = None, **fields: object) -> None:
    entry = {"time": datetime.now(UTC).isoformat(), "message": message, **fields}
    (log_file or sys.stderr).write(json.dumps(entry) + "\n")
