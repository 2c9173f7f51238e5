"""A cluster of real driver and worker processes on loopback, which a test can kill, pause and inspect."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, Self, TypeVar

import msgspec
import psutil

from partita import __version__
from partita.control.client import DriverClient
from partita.control.errors import DriverUnavailableError
from partita.control.messages import ClusterStatus
from partita.duckdb_adapter.script import parse_script
from partita.model.functions import PythonFunction
from partita.model.job import JobHistory, TaskManifest
from partita.model.settings import JobSettings
from partita.model.status import FINAL_JOB_STATES, JobStatus
from partita.planner.planner import plan_job
from partita.storage.crash_points import CRASH_MARKER_VARIABLE, CRASH_POINT_VARIABLE, CrashPoint
from partita.storage.job_store import JobStore
from partita.storage.layout import CLEANUP_PREFIX
from partita.storage.mount import initialize_storage
from partita.storage.publish import read_replaceable_commit_id
from partita.storage.reports import read_status
from partita.storage.submission import build_job_spec, generate_job_id, submit_job

TIMEOUT_SECONDS = 120.0
"""Bounds a hang on a loaded machine. It is no statement about speed."""

Value = TypeVar("Value")


def wait_until(get_value: Callable[[], Value | None], description: str, timeout: float = TIMEOUT_SECONDS) -> Value:
    """Returns the first true result of get_value."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timed out after {timeout} s waiting until {description}"
        time.sleep(0.02)
    return value


class Node:
    """A driver or a worker in a process group of its own, so that a signal can reach all its processes."""

    def __init__(self, command: list[str], log_path: Path, environment: Mapping[str, str], crash_point: str | None):
        self.log_path = log_path
        self.crash_point = crash_point and crash_point.partition(":")[0]
        self._marker_path = log_path.with_suffix(".crash")
        if crash_point is not None:
            environment = {**environment, CRASH_POINT_VARIABLE: crash_point, CRASH_MARKER_VARIABLE: self._marker_path}
        with log_path.open("ab") as log:
            self.process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**os.environ, **environment},
                start_new_session=True,
            )

    def send_signal(self, signal_number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal_number)

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
        self.process.wait()

    def pause(self) -> None:
        self.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.send_signal(signal.SIGCONT)

    def list_descendants(self) -> list[psutil.Process]:
        return psutil.Process(self.process.pid).children(recursive=True)

    def wait_for_crash_point(self) -> int:
        """Returns the id of the process that reached the node's crash point, once it has stopped or died."""
        path = self._marker_path
        process_id = int(wait_until(lambda: path.exists() and path.read_text(), "the crash point is reached"))
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(process_id)
            statuses = (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE)
            wait_until(lambda: process.status() in statuses, "the process stops at its crash point")
        return process_id

    def read_log(self, message: str) -> list[dict[str, Any]]:
        lines = self.log_path.read_text().splitlines(keepends=True)
        entries = [json.loads(line) for line in lines if line.startswith("{") and line.endswith("\n")]
        return [entry for entry in entries if entry["message"] == message]

    def wait_for_log(self, message: str, count: int = 1) -> list[dict[str, Any]]:
        wait_until(lambda: len(self.read_log(message)) >= count, f"{self.log_path.name} has {count} of {message!r}")
        return self.read_log(message)


def assert_no_integrity_failure(nodes: Iterable[Node]) -> None:
    """A retry, or the split of a group into tasks, can commit the right rows although a ledger did not balance."""
    for node in nodes:
        lines = node.log_path.read_text(errors="replace").splitlines()
        failures = [line for line in lines if "integrity check failed" in line]
        assert not failures, f"{node.log_path.name} has an unexpected integrity failure: {failures[0]}"


class Cluster:
    """Starts with no node. Leaving the context kills every node and checks its log, which stays in the directory."""

    def __init__(self, directory: Path, log_level: str = "debug", storage_directory: Path | None = None) -> None:
        self.directory = directory
        self.storage = initialize_storage(storage_directory or directory / "storage")
        self.drivers: list[Node] = []
        self.workers: list[Node] = []
        self.client = DriverClient(self.storage)
        self.python_command = [sys.executable]
        """The interpreter, with any wrapper, of each node that is started from now on."""
        self.expects_integrity_failure = False
        self._log_level = log_level

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        self.close()
        if error_type is None and not self.expects_integrity_failure:
            assert_no_integrity_failure(self.drivers + self.workers)

    def close(self) -> None:
        self.client.close()
        for node in self.drivers + self.workers:
            if node.process.returncode is None:
                node.kill()

    def start_driver(self, *arguments: str, crash_point: str | None = None, storage: Path | None = None) -> Node:
        """crash_point is NAME[:ACTION[:COUNT]], as in partita.storage.crash_points."""
        return self._start_node("driver", self.drivers, arguments, crash_point, storage, {})

    def start_worker(
        self,
        slot_count: int = 1,
        task_memory: str = "1GiB",
        *,
        crash_point: str | None = None,
        storage: Path | None = None,
        spill_directory: Path | None = None,
        environment: Mapping[str, str] | None = None,
        resources: str | None = None,
    ) -> Node:
        """storage is the path under which this worker sees the storage directory."""
        arguments = (f"--slots={slot_count}", f"--task-memory={task_memory}")
        arguments += (f"--spill-directory={spill_directory or self.directory}",)
        arguments += (f"--resource={resources}",) if resources else ()
        return self._start_node("worker", self.workers, arguments, crash_point, storage, environment or {})

    def submit_script(
        self, text: str, settings: JobSettings | None = None, functions: tuple[PythonFunction, ...] = (), **options: Any
    ) -> JobStore:
        """Plans and submits a job. Works without a driver. options go to build_job_spec."""
        settings = settings or JobSettings()
        planned_job = plan_job(msgspec.structs.replace(parse_script(text), functions=functions), settings)
        spec = build_job_spec(generate_job_id(), text, settings, planned_job, partita_version=__version__, **options)
        spec = msgspec.structs.replace(spec, output_commit_id=read_replaceable_commit_id(self.storage, spec))
        submit_job(self.storage, spec, planned_job)
        self.notify_driver(spec.job_id)
        return JobStore(self.storage, spec.job_id)

    def notify_driver(self, job_id: str) -> None:
        with contextlib.suppress(DriverUnavailableError):
            self.client.notify_job(job_id)

    def get_status(self) -> ClusterStatus | None:
        with contextlib.suppress(DriverUnavailableError):
            return self.client.get_cluster_status()
        return None

    def get_job_status(self, job: JobStore) -> JobStatus | None:
        with contextlib.suppress(DriverUnavailableError):
            return self.client.get_job_status(job.job_id)
        return None

    def wait_for_workers(self, worker_count: int) -> None:
        wait_until(
            lambda: (status := self.get_status()) and len(status.workers) == worker_count,
            f"{worker_count} workers have joined",
        )

    def wait_for_job(self, job: JobStore, timeout: float = TIMEOUT_SECONDS) -> JobHistory:
        """Returns once storage holds the run's outcome."""
        wait_until(lambda: job.read_history().state not in ("running", "publishing"), "the job finishes", timeout)
        return job.read_history()

    def wait_for_report(self, job: JobStore) -> JobStatus:
        history = self.wait_for_job(job)

        def read_final_status() -> JobStatus | None:
            status = read_status(job, history, JobStatus)
            return status if status and status.state in FINAL_JOB_STATES else None

        return wait_until(read_final_status, "the job's report is stored")

    def wait_for_cleanup(self, job: JobStore) -> None:
        """The cleanup creates a directory among the job's records before its rename, and removes it last."""
        path = self.storage.resolve_path(job.job_directory)
        wait_until(lambda: not os.path.exists(path), "the job directory is removed")
        # No driver continues a cleanup that was interrupted after its rename.
        if all(driver.crash_point != CrashPoint.CLEANUP_AFTER_RENAME for driver in self.drivers):
            record_directory = Path(self.storage.resolve_path(job.record_directory))
            wait_until(lambda: not any(record_directory.glob(f"{CLEANUP_PREFIX}*")), "the cleanup has ended")

    def list_executed_tasks(self) -> list[str]:
        """The task id of every attempt that any worker has started to execute."""
        return [entry["task_id"] for worker in self.workers for entry in worker.read_log("executing attempt")]

    def _start_node(
        self,
        kind: str,
        nodes: list[Node],
        arguments: tuple[str, ...],
        crash_point: str | None,
        storage: Path | None,
        environment: Mapping[str, str],
    ) -> Node:
        command = [*self.python_command, "-m", f"partita.{kind}"]
        command += [f"--storage={storage or self.storage.directory}", f"--log-level={self._log_level}", *arguments]
        nodes.append(Node(command, self.directory / f"{kind}{len(nodes)}.log", environment, crash_point))
        return nodes[-1]


def list_manifests(job: JobStore) -> list[TaskManifest]:
    return [record for record in job.load_saved_work().task_records if isinstance(record, TaskManifest)]
