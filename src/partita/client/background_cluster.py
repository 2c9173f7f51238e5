"""A driver and workers on this machine that outlive the command that started them."""

import fcntl
import os
import socket
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import psutil

from partita.client.errors import ClusterStartError
from partita.client.local_cluster import ClusterSize, format_log_tail
from partita.control.client import DriverClient
from partita.control.errors import DriverUnavailableError
from partita.control.messages import ClusterStatus
from partita.control.spawn import build_module_command
from partita.control.threads import start_daemon_call
from partita.model.errors import StorageUnavailableError, UsageError
from partita.model.record import Record
from partita.storage.mount import probe_mount
from partita.storage.posix import PosixStorage
from partita.storage.records import NO_SPACE_ERRNOS, replace_file

_START_TIMEOUT_SECONDS = 60.0
_STOP_TIMEOUT_SECONDS = 10.0
_POLL_SECONDS = 0.02
_PROBE_SECONDS = 5.0


class _FullStorageError(ClusterStartError):
    pass


class NodeRecord(Record, frozen=True):
    process_id: int
    command: list[str]
    """Identifies the process, because its id may have been reused."""


class BackgroundCluster:
    """Each node has a NAME.json process record and a NAME.log in a directory of this host."""

    def __init__(self, storage: PosixStorage) -> None:
        self._storage = storage
        self.node_directory = Path(storage.directory) / f"nodes-{socket.gethostname()}"
        self.options_path = self.node_directory / "start-options"
        """The options of the latest start, until the cluster is stopped."""

    def start(
        self,
        size: ClusterSize,
        driver_arguments: Sequence[str],
        first_worker_arguments: Sequence[str] = (),
        options: bytes = b"{}",
    ) -> ClusterStatus:
        """Starts the nodes that are not running, waits until the driver has all workers, and saves options.

        A failure kills the new nodes, unless they only wait for space: a driver may be needed to free it.
        """
        self._storage.create_directory(self.node_directory.name)
        storage_arguments = ["--storage", self._storage.directory]
        commands = {"driver": build_module_command("partita.driver", [*storage_arguments, *driver_arguments])}
        for index in range(size.worker_count):
            worker_arguments = [
                *storage_arguments,
                *size.format_worker_arguments(),
                *(() if index else first_worker_arguments),
            ]
            commands[f"worker{index}"] = build_module_command("partita.worker", worker_arguments)
        children, previous_options = {}, None
        with suppress(OSError):
            previous_options = self.options_path.read_bytes()
        try:
            with self._lock_records():
                self.write_file(self.options_path.name, options)
                running_names = self.find_processes().keys()
                for name, command in commands.items():
                    if name not in running_names:
                        children[name] = self._start_node(name, command)
            return self._wait_until_ready(children, size.worker_count)
        except _FullStorageError:
            raise
        except BaseException:
            for child in children.values():
                child.kill()
            with suppress(OSError):
                if previous_options is None:
                    self.options_path.unlink()
                else:
                    self.write_file(self.options_path.name, previous_options)
            raise

    def stop(self) -> int:
        """Workers may finish their running tasks for a few seconds. Returns the number of processes stopped."""
        processes = self.find_processes()
        driver = [process for name, process in processes.items() if name == "driver"]
        try:
            # The driver stops first, so that it does not count the workers' exit against their tasks.
            _stop_processes(driver)
            _stop_processes([process for process in processes.values() if process not in driver])
        except psutil.AccessDenied as error:
            raise UsageError(f"process {error.pid} belongs to another user, who must stop the cluster") from error
        for path in self.node_directory.glob("*.json"):
            path.unlink()
        self.options_path.unlink(missing_ok=True)
        return len(processes)

    def find_processes(self) -> dict[str, psutil.Process]:
        processes = {}
        for path in sorted(self.node_directory.glob("*.json")):
            with suppress(psutil.NoSuchProcess, ProcessLookupError, msgspec.DecodeError):
                record = msgspec.json.decode(path.read_bytes(), type=NodeRecord)
                process = psutil.Process(record.process_id)
                # A worker's executors have its command line, but do not lead a session.
                is_node = process.cmdline() == record.command and os.getsid(process.pid) == process.pid
                if is_node and not self._serves_other_directory(record.command):
                    processes[path.stem] = process
        return processes

    def write_file(self, name: str, data: bytes) -> None:
        """Replaces a file of node_directory, unless it has data. The storage's group can read it under any umask."""
        path = f"{self.node_directory.name}/{name}"
        with suppress(OSError):
            if self._storage.read_file(path) == data:
                return
        replace_file(self._storage, path, data)

    @contextmanager
    def _lock_records(self) -> Iterator[None]:
        """A simultaneous start would overwrite the records, and stop would then miss their nodes."""
        descriptor = os.open(self.node_directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            yield
        finally:
            os.close(descriptor)

    def _serves_other_directory(self, command: list[str]) -> bool:
        """A copy of the storage directory has the original's process records. A renamed directory keeps its nodes."""
        with suppress(OSError):
            return not os.path.samefile(command[command.index("--storage") + 1], self._storage.directory)
        return False

    def _start_node(self, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        log_path = self.node_directory / f"{name}.log"
        if log_path.exists() and log_path.stat().st_uid != os.geteuid():
            log_path.rename(self.node_directory / f"{name}.{self._storage.generate_token()}.log")
        with open(log_path, "ab") as log:
            child = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=os.sep, start_new_session=True
            )
        try:
            (self.node_directory / f"{name}.json").unlink(missing_ok=True)  # That of an exited node frees a block.
            self.write_file(f"{name}.json", msgspec.json.encode(NodeRecord(child.pid, command)))
        except BaseException:
            child.kill()  # stop finds a node only by its record.
            child.wait()
            raise
        return child

    def _wait_until_ready(self, children: dict[str, subprocess.Popen[bytes]], worker_count: int) -> ClusterStatus:
        deadline, has_storage_failed = time.monotonic() + _START_TIMEOUT_SECONDS, False
        probe_at = time.monotonic() + _PROBE_SECONDS
        with DriverClient(self._storage) as driver:
            while time.monotonic() < deadline:
                for name, child in children.items():
                    if child.poll() is not None:
                        last_line = self._read_last_line(name)
                        raise ClusterStartError(f"{name} exited with status {child.returncode}: {last_line}")
                try:
                    status = driver.get_cluster_status()
                    if sum(worker.state == "active" for worker in status.workers) >= worker_count:
                        return status
                    if time.monotonic() >= probe_at:
                        self._check_free_space()
                        probe_at = time.monotonic() + _PROBE_SECONDS
                except StorageUnavailableError:
                    # The driver replaces a lost epoch record, but only after a read that can outlast the timeout.
                    if not has_storage_failed:
                        deadline, has_storage_failed = time.monotonic() + _START_TIMEOUT_SECONDS, True
                except DriverUnavailableError:
                    pass
                time.sleep(_POLL_SECONDS)
        self._check_free_space()
        last_lines = "".join(f"\n  {name}: {self._read_last_line(name)}" for name in list(children)[:2])
        raise ClusterStartError(
            f"the cluster was not ready after {_START_TIMEOUT_SECONDS:.0f} seconds. See {self.node_directory}"
            + last_lines
        )

    def _read_last_line(self, name: str) -> str:
        with suppress(OSError), open(self.node_directory / f"{name}.log", "rb") as log:
            return format_log_tail(log.fileno()).rpartition("\n")[2]
        return ""

    def _check_free_space(self) -> None:
        """A worker joins only after it has probed its mount with writes."""
        with suppress(TimeoutError):
            error = start_daemon_call(probe_mount, self._storage).exception(_PROBE_SECONDS)
            if error and isinstance(cause := error.__cause__, OSError) and cause.errno in NO_SPACE_ERRNOS:
                raise _FullStorageError(
                    f"the storage directory is full ({cause.strerror}), so the nodes wait. They keep running, and "
                    "continue once you free space, as with `partita cancel` or `partita gc`."
                )


def _stop_processes(processes: Sequence[psutil.Process]) -> None:
    descendants = []
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            descendants += process.children(recursive=True)
    _signal_and_wait(processes, psutil.Process.terminate, processes)
    _signal_and_wait(processes, psutil.Process.kill, [*processes, *descendants])


def _signal_and_wait(
    targets: Sequence[psutil.Process], send_signal: Callable[[psutil.Process], None], awaited: Sequence[psutil.Process]
) -> None:
    for process in targets:
        with suppress(psutil.NoSuchProcess):
            send_signal(process)
    deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
    while any(map(is_running, awaited)) and time.monotonic() < deadline:
        time.sleep(_POLL_SECONDS)


def is_running(process: psutil.Process) -> bool:
    """psutil.wait_procs would wait for a zombie, which a container without an init process never reaps."""
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
