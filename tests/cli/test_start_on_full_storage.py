"""`cluster start` on a real file system that has no free block."""

import os

import psutil
import pytest

from partita.client.background_cluster import BackgroundCluster
from partita.storage.mount import initialize_storage
from partita.storage.posix import PosixStorage
from partita.storage.reserve import write_reserved_decisions
from tests.support.cluster import wait_until
from tests.support.command import finish_command, run_command, start_command


def test_node_without_a_process_record_is_killed(small_mount):
    write_reserved_decisions(storage := initialize_storage(small_mount / "storage"))
    with pytest.raises(OSError, match="No space"):
        (small_mount / "large").write_bytes(bytes(2 << 20))
    try:
        result = finish_command(start_command("cluster", "start", "--storage", storage.directory, "--workers", 1))
    finally:
        nodes = [node for node in psutil.process_iter(["cmdline"]) if storage.directory in (node.info["cmdline"] or ())]
        for node in nodes:
            node.kill()
    assert (result.exit_code, nodes) == (1, [])
    assert "No space left" in result.stderr


def fill_file_system(directory):
    with pytest.raises(OSError, match="No space"), (directory / "large").open("ab") as file:
        file.write(bytes(2 << 20))


def test_start_keeps_its_options_and_its_waiting_nodes(small_mount):
    def start_cluster(*options, exit_code=0):
        return run_command("cluster", "start", "--storage", small_mount / "storage", *options, exit_code=exit_code)

    cluster = BackgroundCluster(PosixStorage(small_mount / "storage"))
    try:
        start_cluster("--workers=1", "--slots=1", "--task-memory=300MB")
        options = cluster.options_path.read_bytes()
        os.link(cluster.options_path, small_mount / "link")  # Its removal then frees no block.
        fill_file_system(small_mount)
        start_cluster()
        assert "No space" in start_cluster("--slots=2", exit_code=1).stderr
        assert cluster.options_path.read_bytes() == options
        cluster.find_processes()["worker0"].kill()
        wait_until(lambda: "worker0" not in cluster.find_processes(), "the worker has exited")
        assert "is full" in start_cluster(exit_code=1).stderr
        worker = cluster.find_processes()["worker0"]
        (small_mount / "large").unlink()
        assert "1 workers, 1 slots" in start_cluster().stdout
        assert cluster.find_processes()["worker0"] == worker
    finally:
        cluster.stop()
