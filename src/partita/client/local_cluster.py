"""A driver and workers that serve one run and exit with it.

They start before the script is parsed, so that their imports overlap planning. This module must import little.
"""

import os
import subprocess
import tempfile
from collections.abc import Mapping, Sequence
from concurrent.futures import wait
from contextlib import suppress
from typing import NamedTuple, Self

from partita.client.errors import ClusterStartError
from partita.control.spawn import start_module
from partita.control.threads import start_daemon_call
from partita.storage.directory_identity import DirectoryIdentity
from partita.worker.resource_units import format_resource_arguments
from partita.worker.resources import choose_slots

_MAX_RESTART_COUNT = 3
_EXIT_TIMEOUT_SECONDS = 5.0
_LOG_TAIL_BYTES = 2000


class ClusterSize(NamedTuple):
    """None selects a value from the cores and memory that this process may use."""

    worker_count: int = 1
    slot_count: int | None = None
    """Per worker."""
    task_memory_bytes: int | None = None

    def format_worker_arguments(self) -> list[str]:
        slot_count, task_memory_bytes = choose_slots(self.slot_count, self.task_memory_bytes, self.worker_count)
        return ["--slots", str(slot_count), "--task-memory", str(task_memory_bytes)]


def format_log_tail(descriptor: int) -> str:
    offset = max(0, os.fstat(descriptor).st_size - _LOG_TAIL_BYTES)
    return os.pread(descriptor, _LOG_TAIL_BYTES, offset).decode(errors="replace").strip()


class LocalCluster:
    """A node reads the storage directory from its standard input, and exits when that pipe closes."""

    def __init__(self, size: ClusterSize) -> None:
        self.size = size
        self._storage_line: bytes | None = None
        self._restart_count = 0
        # Workers come first, because their executors take the longest to start.
        self._nodes = [_Node("worker", size.format_worker_arguments()) for _ in range(size.worker_count)]
        self._nodes.append(_Node("driver", ["--listen", "127.0.0.1:0"]))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def serve_storage(self, storage_directory: str, identity: DirectoryIdentity) -> None:
        if self._storage_line is None:
            self._storage_line = os.fsencode(f"{storage_directory}\0{identity.format_text()}\n")
            for node in self._nodes:
                node.send_storage_directory(self._storage_line)

    def offer_resources(self, counts: Mapping[str, int]) -> None:
        """Replaces the first worker by one with these resources. Call it before serve_storage."""
        node = self._nodes[0]
        self._nodes[0] = _Node(node.role, [*node.arguments, *format_resource_arguments(counts)])
        node.close_input()
        node.wait_for_exit()

    def restart_exited_nodes(self) -> None:
        assert self._storage_line is not None
        for index, node in enumerate(self._nodes):
            if node.process.poll() is None:
                continue
            self._restart_count += 1
            if self._restart_count > _MAX_RESTART_COUNT * len(self._nodes) or node.process.returncode == 2:
                raise ClusterStartError(
                    f"the local {node.role} exited with status {node.process.returncode}: "
                    f"{format_log_tail(node.log.fileno())}"
                )
            node.close_input()
            node.wait_for_exit()
            self._nodes[index] = _Node(node.role, node.arguments)
            self._nodes[index].send_storage_directory(self._storage_line)

    def stop(self) -> None:
        for node in self._nodes:
            node.close_input()
        for node in self._nodes:
            node.wait_for_exit()


class _Node:
    def __init__(self, role: str, arguments: Sequence[str]) -> None:
        self.role = role
        self.arguments = arguments
        self.log = tempfile.TemporaryFile()  # noqa: SIM115
        # In its own session the node does not receive the terminal's Ctrl-C, so the client controls the shutdown.
        self.process = start_module(
            f"partita.{role}",
            ["--storage", "-", *arguments],
            {"OPENBLAS_NUM_THREADS": "1"},
            stdin=subprocess.PIPE,
            stdout=self.log,
            stderr=self.log,
            bufsize=0,
            start_new_session=True,
        )

    def send_storage_directory(self, line: bytes) -> None:
        assert self.process.stdin is not None
        with suppress(BrokenPipeError):  # restart_exited_nodes reports the exit.
            self.process.stdin.write(line)

    def close_input(self) -> None:
        assert self.process.stdin is not None
        self.process.stdin.close()

    def wait_for_exit(self) -> None:
        # Popen.wait with a timeout polls at doubling intervals, which would delay the end of every run.
        exit_status = start_daemon_call(self.process.wait)
        if wait([exit_status], _EXIT_TIMEOUT_SECONDS).not_done:
            self.process.kill()
            wait([exit_status], _EXIT_TIMEOUT_SECONDS)  # A process that is blocked on a hung mount outlives SIGKILL.
        self.log.close()
