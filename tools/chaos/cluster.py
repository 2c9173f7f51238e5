"""MooseFS, MinIO, two drivers and three workers on one machine, in a network namespace that has only loopback.

Each driver and worker has its own mount, which it sees at the path of the clients' mount.
"""

import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psutil

from tools.chaos.faults import list_processes, send_signal, write_log_entry
from tools.chaos.object_scenario import BUCKET
from tools.moosefs import INSTALL_DIRECTORY, MooseFs, build_mount_command, wait_until

CHUNKSERVER_COUNT = 3
FIRST_DRIVER_PORT = 21000
OBJECT_STORE_PORT = 21100
MINIO_PATH = INSTALL_DIRECTORY.with_name("minio") / "bin" / "minio"
_DRIVER_COUNT, _WORKER_COUNT = 2, 3
_MOUNT_TIMEOUT_SECONDS = (30, 30, 8, 30, 30, 8)
"""By mount index: the clients, the drivers, the workers. A short one turns an outage into errors."""
_OBJECT_ENVIRONMENT = {
    "AWS_ENDPOINT_URL": f"http://127.0.0.1:{OBJECT_STORE_PORT}",
    "AWS_ACCESS_KEY_ID": "dummy-access-key",
    "AWS_SECRET_ACCESS_KEY": "dummy-secret-key",
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
    "MINIO_ROOT_USER": "dummy-access-key",
    "MINIO_ROOT_PASSWORD": "dummy-secret-key",
    **dict.fromkeys(("MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"), "off"),
}


def get_mount_address(mount_index: int) -> str:
    return f"127.0.1.{mount_index + 1}"


class Node:
    """A process that is started again a second after each exit."""

    def __init__(self, command: Sequence[str], log_path: Path, mount_index: int = 0) -> None:
        self.mount_index = mount_index
        self.log_path = log_path
        self._command = command
        self._log_file = log_path.open("a", buffering=1)
        self._start_lock = threading.Lock()
        self._is_stopped = False
        self._start_process()
        threading.Thread(target=self._restart_processes, daemon=True).start()

    @contextmanager
    def keep_down(self) -> Iterator[None]:
        with self._start_lock:
            send_signal(list_processes(self.process), signal.SIGKILL)
            yield

    def stop(self) -> None:
        with self.keep_down():
            self._is_stopped = True

    def _start_process(self) -> None:
        self._popen = subprocess.Popen(
            self._command, stdin=subprocess.DEVNULL, stdout=self._log_file, stderr=self._log_file
        )
        self.process = psutil.Process(self._popen.pid)

    def _restart_processes(self) -> None:
        while True:
            write_log_entry("node exited", self._log_file, exit_code=self._popen.wait())
            time.sleep(1)
            with self._start_lock:
                if self._is_stopped:
                    return
                self._start_process()


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.service = MooseFs(directory / "moosefs", has_client_caches=True)
        self.root = self._get_mount_point(0)
        self.storage_directory = self.root / "storage"
        self.spill_directory = directory / "spill"
        self.drivers: list[Node] = []
        self.workers: list[Node] = []
        self.object_store: Node | None = None
        self._directory = directory

    @contextmanager
    def run_storage(self) -> Iterator[None]:
        """Moves the calling thread into the namespace, and sets the environment of all later processes."""
        with ExitStack() as stack:
            stack.callback(self.service.stop)
            stack.callback(self._stop_nodes)
            self.service.start_local(CHUNKSERVER_COUNT, mount_count=0)
            self.service.enter_namespace()
            for name in [name for name in os.environ if re.search(r"(?i)^aws_|_proxy$", name)]:
                del os.environ[name]
            os.environ.update(_OBJECT_ENVIRONMENT)
            # The rules of a partition must precede the lookup of local addresses.
            subprocess.run(["ip", "-batch", "-"], input=b"rule add pref 100 table local\nrule del pref 0", check=True)
            for index in range(len(_MOUNT_TIMEOUT_SECONDS)):
                self.start_mount(index)
            yield

    def start_mount(self, index: int) -> None:
        self.service.start_mount(index, None, _MOUNT_TIMEOUT_SECONDS[index], get_mount_address(index))

    def start_object_store(self) -> None:
        directory = self._directory / "minio"
        (directory / "data" / BUCKET).mkdir(parents=True)
        command = ["env", f"HOME={directory}", str(MINIO_PATH), "server", f"--address=127.0.0.1:{OBJECT_STORE_PORT}"]
        self.object_store = Node([*command, str(directory / "data")], directory / "log")

    def start_nodes(self, driver_module: str) -> None:
        """The last worker lacks MooseFS's tools, and so reads its files back."""
        self.spill_directory.mkdir()
        for index in range(_DRIVER_COUNT):
            command = [sys.executable, "-m", driver_module, "driver", f"--listen=127.0.0.1:{FIRST_DRIVER_PORT + index}"]
            self.drivers.append(self._start_node(f"driver{index}", command))
        for index in range(_WORKER_COUNT):
            options = ["--slots=4", "--task-memory=500MB", f"--spill-directory={self.spill_directory}"]
            command = ["partita", "worker", *options]
            command = self.service.build_client_command(command) if index < _WORKER_COUNT - 1 else command
            self.workers.append(self._start_node(f"worker{index}", command))
        wait_until(
            lambda: all("joined the driver" in node.log_path.read_text() for node in self.workers), "the workers"
        )

    def find_active_driver(self) -> Node:
        """Reads the logs, because storage may hang."""

        def read_last_epoch(node: Node) -> int:
            lines = re.findall(r"^\{.*became the active driver.*\}$", node.log_path.read_text(), re.MULTILINE)
            return int(json.loads(lines[-1])["epoch"]) if lines else -1

        return max(self.drivers, key=read_last_epoch)

    def _start_node(self, name: str, command: Sequence[str]) -> Node:
        mount_index = 1 + len(self.drivers) + len(self.workers)
        command = [*command, f"--storage={self.storage_directory}", "--log-level=debug"]
        command = build_mount_command(self._get_mount_point(mount_index), self.root, command)
        return Node(command, self._directory / f"{name}.log", mount_index)

    def _stop_nodes(self) -> None:
        for node in filter(None, (*self.drivers, *self.workers, self.object_store)):
            node.stop()

    def _get_mount_point(self, index: int) -> Path:
        return self.service.state_directory / f"mount{index}" / "root"
