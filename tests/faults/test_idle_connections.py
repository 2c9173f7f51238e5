"""Peers without the token or the secret cannot use up a driver's descriptors."""

import socket
import sys
from contextlib import ExitStack
from urllib.parse import urlsplit
from urllib.request import urlopen

import pytest

from partita.control.descriptors import raise_descriptor_limit
from partita.storage.cluster import read_latest_epoch
from tests.support.cluster import TIMEOUT_SECONDS, Cluster, wait_until

DESCRIPTOR_LIMIT = 512


@pytest.mark.parametrize("port_name", ["web", "control"])
def test_idle_connections_leave_descriptors_for_jobs(tmp_path, port_name):
    raise_descriptor_limit()
    with Cluster(tmp_path) as cluster, ExitStack() as stack:
        cluster.start_worker()
        cluster.python_command = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", sys.executable]
        driver = cluster.start_driver("--web", "127.0.0.1:0")
        cluster.wait_for_workers(1)
        url = wait_until(cluster.get_status, "the driver answers").driver.web_url
        port = urlsplit(url).port if port_name == "web" else read_latest_epoch(cluster.storage).port
        for _ in range(DESCRIPTOR_LIMIT + 100):
            stack.enter_context(socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS))
        job = cluster.submit_script(f"COPY (FROM range(1000)) TO '{tmp_path}/output' (FORMAT parquet)")
        assert cluster.wait_for_report(job).state == "committed"
        with urlopen(url, timeout=TIMEOUT_SECONDS) as response:
            assert response.status == 200
        assert "out of system resource" not in driver.log_path.read_text()
