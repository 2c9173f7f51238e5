"""Times the replacement of exchange files that MooseFS has lost, while the driver and a worker keep being killed.

Needs root and FUSE. The time runs from the damage to the commit of the last replacement, and the output is checked.
"""

import argparse
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from tests.moosefs.cluster import NODE_NAMES, MooseFsCluster
from tests.moosefs.conftest import write_partita_wrapper
from tests.support.cluster import wait_until
from tools.chaos.workload import write_expected_digests
from tools.moosefs import MooseFs, run_local_moosefs

_GENERATOR_PATH = Path(__file__).parents[1] / "examples" / "generate_crawl.py"
_CHUNK_HEADER_BYTES = 8192


def destroy_copies(service: MooseFs, mounts: list[Path], path: Path) -> None:
    chunk_id = re.search(r"chunk 0: ([0-9A-F]+)_", service.run_tool("mfsfileinfo", str(path)))[1]
    for chunk_path in service.state_directory.glob(f"chunkserver*/disk/*/chunk_{chunk_id}_*.mfs"):
        with chunk_path.open("r+b") as chunk:
            chunk.seek(_CHUNK_HEADER_BYTES)
            chunk.write(b"damaged")
    for mount in mounts:
        with (mount / path.relative_to(mounts[0])).open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def count_replacements(cluster: MooseFsCluster) -> int:
    commits = [entry for node in cluster.nodes.values() for entry in node.read_log("commit resolved")]
    return len({entry["task_id"] for entry in commits if entry["generation"]})


def restart_node(cluster: MooseFsCluster, name: str) -> None:
    """Does not wait for the old process, which exits only when its blocked reads return."""
    cluster.nodes[name].send_signal(signal.SIGKILL)
    cluster.start_node(name)


def time_replacement(cluster: MooseFsCluster, mounts: list[Path], arguments: argparse.Namespace) -> None:
    generator = random.Random(arguments.seed)
    cluster.start_job()
    cluster.signal_workers(signal.SIGCONT)
    wait_until(lambda: len(cluster.list_exchange_files()) >= arguments.files, "enough files are committed")
    cluster.signal_workers(signal.SIGSTOP)
    for path in cluster.list_exchange_files()[: arguments.files]:
        destroy_copies(cluster.service, mounts, path)
    cluster.signal_workers(signal.SIGCONT)
    started_at, fault_count = time.monotonic(), 0
    fault_at = started_at + arguments.fault_seconds * generator.random()
    while count_replacements(cluster) < arguments.files:
        time.sleep(0.1)
        if time.monotonic() > fault_at:
            restart_node(cluster, "driver")
            if (fault_count := fault_count + 1) % 2:
                restart_node(cluster, "worker1")
            fault_at += arguments.fault_seconds * generator.uniform(0.5, 1.5)
    seconds = time.monotonic() - started_at
    cluster.assert_job_commits()
    print(f"{arguments.files} lost files were replaced after {seconds:.0f} s and {fault_count} killed drivers")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=1)
    parser.add_argument("--mount-timeout", type=int, default=30, help="seconds")
    parser.add_argument("--fault-seconds", type=float, default=20, help="the mean time between kills")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        node_stack = stack.enter_context(ExitStack())  # Blocked nodes can exit only after MooseFS has stopped.
        service, mounts = stack.enter_context(
            run_local_moosefs(directory / "moosefs", 1 + len(NODE_NAMES), arguments.mount_timeout)
        )
        os.environ["PATH"] = f"{write_partita_wrapper(service, directory / 'bin')}{os.pathsep}{os.environ['PATH']}"
        # An exchange file needs several blocks, because a chunkserver keeps its last block in memory.
        options = ["--files=16", "--rows-per-file=4000", "--processes=1"]
        subprocess.run([sys.executable, _GENERATOR_PATH, mounts[0] / "data", *options], check=True)
        write_expected_digests(mounts[0] / "data")
        cluster = MooseFsCluster(service, mounts, directory)
        node_stack.callback(lambda: [node.kill() for node in cluster.nodes.values()])
        cluster.start()
        time_replacement(cluster, mounts, arguments)


if __name__ == "__main__":
    main()
