"""Kills, pauses, cuts off and restarts the parts of a tools.chaos.cluster.Cluster, and fills its storage."""

import itertools
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, suppress
from typing import TextIO

import psutil

from tools.chaos.cluster import (
    CHUNKSERVER_COUNT,
    FIRST_DRIVER_PORT,
    OBJECT_STORE_PORT,
    Cluster,
    Node,
    get_mount_address,
)
from tools.chaos.faults import FAULT_NAMES, inject_fault, list_processes, send_signal, write_log_entry
from tools.moosefs import FIRST_CHUNKSERVER_PORT, wait_until

_STORAGE_FAULTS = (
    *("kill_chunkserver", "kill_all_chunkservers", "pause_chunkserver", "cut_chunkserver", "kill_master"),
    *("pause_master", "cut_worker_mount", "cut_driver_mount", "cut_client_mount", "fill_bytes", "fill_inodes"),
    "kill_machine",
)
_NODE_FAULTS = (
    *("kill_driver", "pause_driver", "cut_driver", "kill_worker", "pause_worker", "cut_worker", "kill_all_nodes"),
    *("kill_schedulers", "pause_schedulers", "drain_worker", "drain_worker", "drain_all_workers"),
    *("signal_node",) * 4,
)
_OBJECT_STORE_FAULTS = ("kill_object_store", "pause_object_store", "cut_object_store")


def run_faults(cluster: Cluster, seed: int, duration_seconds: float, log_file: TextIO) -> None:
    """Runs one sequence of faults for storage, one for nodes and one for S3, and returns when all are undone."""
    stop_event = threading.Event()

    def run_sequence(names: Sequence[str], mean_gap_seconds: float) -> None:
        generator = random.Random(f"{seed} {names[0]}")
        injector = _Injector(cluster, generator, log_file)
        for name in itertools.cycle(generator.sample(names, len(names))):
            if stop_event.wait(generator.uniform(0.5, 1.5) * mean_gap_seconds):
                return
            write_log_entry("injecting fault", log_file, fault=name)
            getattr(injector, name)()
            write_log_entry("fault ended", log_file, fault=name)

    sequences = [(_STORAGE_FAULTS, 18), (_NODE_FAULTS, 12)] + [(_OBJECT_STORE_FAULTS, 35)] * bool(cluster.object_store)
    with ThreadPoolExecutor() as pool:
        futures = [pool.submit(run_sequence, *sequence) for sequence in sequences]
        try:
            wait(futures, duration_seconds, FIRST_EXCEPTION)
        finally:
            stop_event.set()
    for future in futures:
        future.result()


class _Injector:
    """Each public method is a fault, and returns when it has been undone."""

    def __init__(self, cluster: Cluster, generator: random.Random, log_file: TextIO) -> None:
        self._cluster = cluster
        self._service = cluster.service
        self._random = generator
        self._log_file = log_file

    def kill_chunkserver(self) -> None:
        self._restart_chunkservers([self._random.randrange(CHUNKSERVER_COUNT)])

    def kill_all_chunkservers(self) -> None:
        self._restart_chunkservers(range(CHUNKSERVER_COUNT))

    def pause_chunkserver(self) -> None:
        self._pause_server(f"chunkserver{self._random.randrange(CHUNKSERVER_COUNT)}")

    def cut_chunkserver(self) -> None:
        """The master still reaches it."""
        self._cut_port(FIRST_CHUNKSERVER_PORT + self._random.randrange(CHUNKSERVER_COUNT), 15)

    def kill_master(self) -> None:
        self._service.send_signal("master", signal.SIGKILL)
        self._sleep(5)
        self._service.start_master()

    def pause_master(self) -> None:
        self._pause_server("master")

    def cut_worker_mount(self) -> None:
        self._cut_mount(self._random.choice(self._cluster.workers).mount_index, 35)

    def cut_driver_mount(self) -> None:
        self._cut_mount(self._cluster.find_active_driver().mount_index, 25)

    def cut_client_mount(self) -> None:
        self._cut_mount(0, 12)

    def fill_bytes(self) -> None:
        self._set_quota("-S")

    def fill_inodes(self) -> None:
        self._set_quota("-I")

    def kill_machine(self) -> None:
        """Kills a node and its mount, which loses the writes that the mount has buffered."""
        node = self._random.choice([self._cluster.find_active_driver(), *self._cluster.workers])
        self._service.send_signal(f"mount{node.mount_index}", signal.SIGSTOP)
        with node.keep_down():
            self._cluster.start_mount(node.mount_index)

    def kill_driver(self) -> None:
        self._keep_down([self._cluster.find_active_driver()], 5)

    def pause_driver(self) -> None:
        self._pause_processes(list_processes(self._cluster.find_active_driver().process), 15)

    def cut_driver(self) -> None:
        self._cut_port(FIRST_DRIVER_PORT + self._cluster.drivers.index(self._cluster.find_active_driver()), 20)

    def kill_worker(self) -> None:
        self._keep_down([self._random.choice(self._cluster.workers)], 5)

    def pause_worker(self) -> None:
        self._pause_processes(list_processes(self._random.choice(self._cluster.workers).process), 20)

    def cut_worker(self) -> None:
        """Drops the packets of its current connections to the driver, as a firewall that has lost their state does."""
        with suppress(psutil.NoSuchProcess):
            processes = list_processes(self._random.choice(self._cluster.workers).process)
            ports = {item.laddr.port for process in processes for item in process.net_connections("tcp")}
            with _drop_packets([f"ipproto tcp {side} {port}" for port in ports for side in ("sport", "dport")]):
                self._sleep(20)

    def kill_all_nodes(self) -> None:
        self._keep_down([*self._cluster.drivers, *self._cluster.workers], 3)

    def kill_schedulers(self) -> None:
        """Also the subprocesses that run the driver's commits."""
        send_signal(list_processes(self._cluster.find_active_driver().process)[1:], signal.SIGKILL)

    def pause_schedulers(self) -> None:
        self._pause_processes(list_processes(self._cluster.find_active_driver().process)[1:], 10)

    def drain_worker(self) -> None:
        send_signal([self._random.choice(self._cluster.workers).process], signal.SIGTERM)

    def drain_all_workers(self) -> None:
        send_signal([node.process for node in self._cluster.workers], signal.SIGTERM)

    def signal_node(self) -> None:
        node = self._random.choice([self._cluster.find_active_driver(), *self._cluster.workers])
        inject_fault(self._random.choice(FAULT_NAMES), node.process, self._random, self._log_file)

    def kill_object_store(self) -> None:
        self._keep_down([self._cluster.object_store], 8)

    def pause_object_store(self) -> None:
        self._pause_processes([self._cluster.object_store.process], 15)

    def cut_object_store(self) -> None:
        self._cut_port(OBJECT_STORE_PORT, 15)

    def _sleep(self, max_seconds: float) -> None:
        time.sleep(self._random.uniform(0.5, 1) * max_seconds)

    def _keep_down(self, nodes: Sequence[Node], max_seconds: float) -> None:
        with ExitStack() as stack:
            for node in nodes:
                stack.enter_context(node.keep_down())
            self._sleep(max_seconds)

    def _pause(self, signal_target: Callable[[int], None], max_seconds: float) -> None:
        signal_target(signal.SIGSTOP)
        self._sleep(max_seconds)
        signal_target(signal.SIGCONT)

    def _pause_processes(self, processes: Sequence[psutil.Process], max_seconds: float) -> None:
        self._pause(lambda number: send_signal(processes, number), max_seconds)

    def _pause_server(self, name: str) -> None:
        self._pause(lambda number: self._service.send_signal(name, number), 15)

    def _restart_chunkservers(self, indexes: Sequence[int]) -> None:
        for index in indexes:
            self._service.send_signal(f"chunkserver{index}", signal.SIGKILL)
        self._sleep(6)
        for index in indexes:
            self._service.start_chunkserver(index)
        wait_until(lambda: self._service.count_chunkservers() == CHUNKSERVER_COUNT, "the chunkservers to register")

    def _cut_port(self, port: int, max_seconds: float) -> None:
        self._cut_directions(f"ipproto tcp sport {port}", f"ipproto tcp dport {port}", max_seconds)

    def _cut_mount(self, index: int, max_seconds: float) -> None:
        self._cut_directions(f"to {get_mount_address(index)}", f"from {get_mount_address(index)}", max_seconds)

    def _cut_directions(self, reply_selector: str, request_selector: str, max_seconds: float) -> None:
        """In half of the partitions requests still arrive, and only the replies are lost."""
        with _drop_packets([reply_selector, request_selector][: self._random.randint(1, 2)]):
            self._sleep(max_seconds)

    def _set_quota(self, option: str) -> None:
        self._service.run_tool("mfssetquota", option, "1", str(self._cluster.root))
        self._sleep(12)
        self._service.run_tool("mfsdelquota", "-A", str(self._cluster.root))


@contextmanager
def _drop_packets(selectors: Sequence[str]) -> Iterator[None]:
    def change_rules(action: str) -> None:
        for selector in selectors:
            subprocess.run(["ip", "rule", action, "pref", "10", *selector.split(), "unreachable"], check=True)

    change_rules("add")
    try:
        yield
    finally:
        change_rules("del")
