"""A driver that falls behind drops no worker, and no worker leaves it. A connection that is dead is still replaced."""

import sys
import time
from pathlib import Path

from partita.storage.job_store import JobStore
from tests.support.cluster import Cluster, Node
from tests.support.fault_job import SETTINGS, FaultJob

BUSY_SECONDS = 20
"""Exceeds the driver's heartbeat timeout and the worker's reply timeout."""
RUN_MODULE = "import runpy, sys; del sys.argv[:2]; runpy.run_module(sys.argv[0], run_name='__main__')"
UNREAD_SOCKETS = """
import os, time
from partita.driver import selector

def select(self, timeout=None, select=selector.WorkerThrottlingSelector.select):
    selector._MAX_WORKER_SOCKET_COUNT = 0 if os.path.exists({busy_path!r}) else 16
    time.sleep(0.001)
    return select(self, timeout)

selector.WorkerThrottlingSelector.select = select
"""
LATE_FIRST_HELLO = f"""
import asyncio
from partita.driver.scheduler_server import SchedulerServer, messages

async def serve_late(self, channel, hello, serve_peer=SchedulerServer._serve_peer):
    if isinstance(hello, messages.WorkerHello):
        SchedulerServer._serve_peer = serve_peer
        await asyncio.sleep({BUSY_SECONDS})
    await serve_peer(self, channel, hello)

SchedulerServer._serve_peer = serve_late
"""
HALF_OPEN_CONNECTION = """
import asyncio
from partita.worker.supervisor import Supervisor

async def receive_nothing(self, channel, receive_orders=Supervisor._receive_orders):
    Supervisor._receive_orders = receive_orders
    channel.send_message = lambda message: None
    await asyncio.Event().wait()

Supervisor._receive_orders = receive_nothing
"""


def start_patched_node(cluster: Cluster, kind: str, patch: str) -> Node:
    cluster.python_command = [sys.executable, "-c", f"{patch}\n{RUN_MODULE}"]
    node = cluster.start_driver() if kind == "driver" else cluster.start_worker()
    cluster.python_command = [sys.executable]
    return node


def assert_nothing_is_lost(cluster: Cluster, job: FaultJob, store: JobStore) -> None:
    report = cluster.wait_for_report(store)
    assert len(cluster.drivers[0].read_log("worker joined")) == 1
    assert (report.state, report.lost_attempt_count, report.failed_attempt_count) == ("committed", 0, 0)
    job.assert_exact_output()


def test_worker_whose_socket_is_not_read_keeps_its_attempts(cluster: Cluster, job: FaultJob, tmp_path: Path) -> None:
    start_patched_node(cluster, "driver", UNREAD_SOCKETS.format(busy_path=str(tmp_path / "busy")))
    cluster.start_worker(2)
    cluster.wait_for_workers(1)
    (tmp_path / "busy").touch()
    store = cluster.submit_script(job.script, SETTINGS)
    for _ in range(BUSY_SECONDS):
        time.sleep(1)
        status = cluster.client.get_cluster_status()
        assert [worker.state for worker in status.workers] == ["active"]
    assert (status.jobs[0].stages[0].running_task_count, status.jobs[0].attempt_count) == (1, 1)
    assert status.workers[0].busy_slot_count == 0  # No heartbeat that lists the attempt has been read.
    (tmp_path / "busy").unlink()
    assert_nothing_is_lost(cluster, job, store)


def test_worker_keeps_its_connection_to_a_blocked_driver(cluster: Cluster, job: FaultJob) -> None:
    driver = cluster.start_driver()
    worker = cluster.start_worker(crash_point="task_after_link:stop:3")
    store = cluster.submit_script(job.script, SETTINGS)
    worker.wait_for_crash_point()
    driver.pause()
    worker.resume()
    time.sleep(BUSY_SECONDS)
    driver.resume()
    assert_nothing_is_lost(cluster, job, store)


def test_worker_waits_for_a_driver_that_reads_its_hello_late(cluster: Cluster, job: FaultJob) -> None:
    start_patched_node(cluster, "driver", LATE_FIRST_HELLO)
    cluster.start_worker(2)
    store = cluster.submit_script(job.script, SETTINGS)
    time.sleep(BUSY_SECONDS + 5)
    assert_nothing_is_lost(cluster, job, store)


def test_worker_replaces_a_connection_that_only_the_driver_has_closed(cluster: Cluster, job: FaultJob) -> None:
    driver = cluster.start_driver()
    worker = start_patched_node(cluster, "worker", HALF_OPEN_CONNECTION)
    store = cluster.submit_script(job.script, SETTINGS)
    report = cluster.wait_for_report(store)
    assert (report.state, report.lost_attempt_count) == ("committed", 1)
    assert len(driver.read_log("worker disconnected")) == 1 and len(worker.read_log("joined the driver")) == 2
    job.assert_exact_output()
