"""More clients wait than the driver has descriptors."""

import resource
from contextlib import ExitStack

import psutil

from partita.control.client import DriverClient
from tests.support.fault_job import SETTINGS

DESCRIPTOR_LIMIT = 96


def test_clients_beyond_the_descriptor_limit_get_answers_and_leave_room_for_a_worker(cluster, job):
    driver = cluster.start_driver()
    store = cluster.submit_script(job.script, SETTINGS)
    cluster.wait_for_workers(0)
    psutil.Process(driver.process.pid).rlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    with ExitStack() as stack:
        clients = [stack.enter_context(DriverClient(cluster.storage)) for _ in range(DESCRIPTOR_LIMIT + 10)]
        for client in clients:
            client.get_job_status(store.job_id, 0.001)
        cluster.start_worker(2)
        assert cluster.wait_for_report(store).state == "committed"
        assert {client.get_job_status(store.job_id, 1).state for client in clients} == {"committed"}
    job.assert_exact_output()
