"""Runs, pauses and interrupts the job of a Workspace on a local cluster."""

import json
import subprocess
from pathlib import Path
from typing import Any

import psutil

from partita.client.background_cluster import is_running
from partita.storage.commit_directory import read_commit_directory
from partita.storage.crash_points import CRASH_MARKER_VARIABLE, CRASH_POINT_VARIABLE, CrashPoint
from partita.storage.posix import PosixStorage
from tests.support.cluster import wait_until
from tests.support.command import Workspace, finish_command, run_command, start_command

SMALL_CLUSTER = ("--slots", 1)


def run_job(workspace: Workspace, *arguments: object, **options: Any) -> dict[str, Any]:
    return json.loads(run_command(*workspace.get_arguments(*SMALL_CLUSTER, "--json", *arguments), **options).stdout)


def start_paused_job(
    workspace: Workspace, crash_point: CrashPoint, *arguments: object, **options: Any
) -> tuple[subprocess.Popen[str], psutil.Process]:
    """Returns the command, and its driver once that has stopped at crash_point."""
    marker = workspace.directory / "marker"
    environment = {CRASH_POINT_VARIABLE: f"{crash_point.value}:stop", CRASH_MARKER_VARIABLE: str(marker)}
    command = start_command(*workspace.get_arguments(*SMALL_CLUSTER, *arguments), environment=environment, **options)
    driver = psutil.Process(int(wait_until(lambda: marker.exists() and marker.read_text(), "the driver stops")))
    wait_until(lambda: driver.status() == psutil.STATUS_STOPPED, "the driver stops")
    return command, driver


def interrupt_job(
    workspace: Workspace, crash_point: CrashPoint = CrashPoint.DECISION_BEFORE_LINK, *arguments: object, **options: Any
) -> None:
    """Kills the command and its driver, as a crash of the machine would."""
    command, driver = start_paused_job(workspace, crash_point, *arguments, **options)
    descendants = psutil.Process(command.pid).children(recursive=True)
    command.kill()
    driver.kill()
    finish_command(command)
    wait_until(lambda: not any(map(is_running, descendants)), "the workers and executors exit")


def find_commit_directory(workspace: Workspace) -> Path:
    paths = (path for path in workspace.list_local_storage() if path.match(".partita-local-*"))
    (storage_directory,) = (path for path in paths if "-commit-" not in path.name)
    return Path(read_commit_directory(PosixStorage(storage_directory)).path)
