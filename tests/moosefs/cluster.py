"""Drives the nodes and jobs of a MooseFS test through the partita command."""

import json
import signal
import subprocess
from pathlib import Path
from typing import Any

from partita.storage.posix import PosixStorage
from partita.storage.records import read_task_content
from tests.support.cluster import TIMEOUT_SECONDS, Node, assert_no_integrity_failure, wait_until
from tools.chaos import workload
from tools.chaos.node_logs import read_node_events
from tools.chaos.reader import observe_output
from tools.moosefs import MooseFs, build_mount_command

MOUNT_TIMEOUT_SECONDS = 3
NODE_NAMES = ("driver", "worker0", "worker1")
"""The node at index N uses mount N + 1."""
JOB_ID = "job"


class MooseFsCluster:
    def __init__(self, service: MooseFs, mounts: list[Path], directory: Path) -> None:
        self.service = service
        self.root = mounts[0]
        self.storage_directory = self.root / "storage"
        self.job_directory = self.storage_directory / f"work-{JOB_ID}"
        self.output_path = self.root / "output"
        self.nodes: dict[str, Node] = {}
        self._mounts = mounts
        self._directory = directory

    def start(self) -> None:
        self.start_node("driver").wait_for_log("became the active driver")
        for node in [self.start_node(name) for name in NODE_NAMES[1:]]:
            node.wait_for_log("joined the driver")

    def start_node(self, name: str) -> Node:
        role = ["driver"] if name == "driver" else ["worker", "--slots=1", f"--spill-directory={self._directory}"]
        command = ["partita", *role, f"--storage={self.storage_directory}", "--log-level=debug"]
        command = build_mount_command(self._mounts[1 + NODE_NAMES.index(name)], self.root, command)
        self.nodes[name] = Node(command, self._directory / f"{name}.log", {}, None)
        return self.nodes[name]

    def stop(self) -> None:
        for node in self.nodes.values():
            node.kill()
            lines = [line for line in node.log_path.read_text().splitlines() if '"debug"' not in line]
            print(f"--- {node.log_path.name}", *lines[-40:], sep="\n")
        assert_no_integrity_failure(self.nodes.values())

    def run_command(self, *arguments: str, storage_directory: Path | None = None) -> subprocess.CompletedProcess[str]:
        command = ["partita", *arguments, f"--storage={storage_directory or self.storage_directory}"]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    def start_job(self, *options: str) -> None:
        """Submits the crawl job, and returns with the workers paused after its first exchange file is committed."""
        script_path = self._directory / "job.sql"
        script_path.write_text(workload.SCRIPTS["clean"])
        variables = [f"--var=data={self.root / 'data'}", f"--var=output={self.output_path}"]
        options = ("--task-size=1KB", "--buckets=24", "--broadcast-limit=0", *options)
        self.signal_workers(signal.SIGSTOP)
        result = self.run_command("run", str(script_path), "--detach", f"--job-id={JOB_ID}", *variables, *options)
        assert result.returncode == 0, result.stderr
        self.signal_workers(signal.SIGCONT)
        wait_until(self.list_exchange_files, "an exchange file is committed")
        self.signal_workers(signal.SIGSTOP)
        assert observe_output(self.output_path).result == "absent"

    def signal_workers(self, signal_number: int) -> None:
        for name in NODE_NAMES[1:]:
            self.nodes[name].send_signal(signal_number)

    def list_exchange_files(self) -> list[Path]:
        records = [
            json.loads(read_task_content(PosixStorage(path.parent), path.name).partition(b"\n")[2])
            for path in self.job_directory.glob("*.task")
        ]
        files = [record["result"].get("exchange_file") for record in records]
        return [self.job_directory / file[0] for file in files if file]

    def get_job_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run_command("status", JOB_ID, "--json").stdout)
        return status

    def assert_job_commits(self, command: str = "wait") -> dict[str, Any]:
        """Returns the job's final status."""
        result = self.run_command(command, JOB_ID, "--json")
        assert result.returncode == 0, result.stderr
        assert observe_output(self.output_path).result == "complete"
        expected_digest = workload.read_expected_digests(self.root / "data")["clean"]
        assert workload.compute_output_digest(self.output_path) == expected_digest
        status: dict[str, Any] = json.loads(result.stdout)
        return status

    def read_node_events(self) -> list[Any]:
        return read_node_events([node.log_path for node in self.nodes.values()])
