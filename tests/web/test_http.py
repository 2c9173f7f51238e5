import asyncio
import contextlib
import http.client
import json
import os
import socket
import subprocess
import sys
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest
from prometheus_client.parser import text_string_to_metric_families

from partita.driver.web.job_index import read_stored_status
from partita.driver.web.metrics import format_metrics
from partita.driver.web.server import serve_web
from partita.model.job import Cancellation, Expiration, Failure
from partita.model.status import JobError, JobStatus
from partita.storage.cluster import load_secret
from partita.storage.layout import RESULT_PREFIX
from partita.storage.mount import initialize_storage
from tests.support.cluster import Cluster
from tests.support.jobs import create_job


def send_request(url: str, path: str, method: str = "GET", **headers: str) -> tuple[int, str]:
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=60)
    try:
        connection.request(method, f"{path}?{urlsplit(url).query}", headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def parse_metrics(text: str) -> dict[tuple[str, ...], float]:
    samples = (sample for family in text_string_to_metric_families(text) for sample in family.samples)
    return {(sample.name, *sample.labels.values()): sample.value for sample in samples}


def test_metrics_describe_the_cluster(web_cluster: Any) -> None:
    metrics = parse_metrics(send_request(web_cluster.url, "/metrics")[1])
    assert metrics["partita_driver_active",] == metrics["partita_workers", "active"] == 1
    assert metrics["partita_jobs", "committed"] == metrics["partita_jobs", "failed"] == 1
    assert (metrics["partita_slots",], metrics["partita_jobs", "stalled"]) == (2, 0)


def test_only_unfinished_jobs_have_their_own_series() -> None:
    jobs = [JobStatus("a", "stalled", task_count=9), JobStatus("b", "committed", task_count=4)]
    metrics = parse_metrics(format_metrics(1, jobs, []).decode())
    assert metrics["partita_job_tasks", "a"] == 9 and ("partita_job_tasks", "b") not in metrics
    assert parse_metrics(format_metrics(None, [], []).decode())["partita_driver_active",] == 0


def test_interface_is_read_only_and_serves_only_its_routes(web_cluster: Any) -> None:
    job_path = f"/api/jobs/{web_cluster.committed_job_id}"
    assert json.loads(send_request(web_cluster.url, job_path)[1])["status"]["state"] == "committed"
    assert send_request(web_cluster.url, job_path, "DELETE")[0] == 405
    for path in ("/secret", "/api/jobs/unknown/records", "/api/jobs/not%20an%20id/records"):
        assert send_request(web_cluster.url, path)[0] == 404


def test_loopback_request_needs_the_token_and_the_secret_is_refused(web_cluster: Any) -> None:
    secret = load_secret(web_cluster.cluster.storage).decode()
    url, token = web_cluster.url.split("?token=")
    assert token not in secret
    job_path = f"/api/jobs/{web_cluster.committed_job_id}"
    for path in ("/", "/metrics", "/api/cluster", "/api/jobs", job_path, f"{job_path}/records"):
        assert send_request(url, path)[0] == 401
        for value, expected_status in ((token, 200), (secret, 401), (token[:-1], 401), ("", 401), ("%C3%A4", 401)):
            assert send_request(f"{url}?token={value}", path)[0] == expected_status
            assert send_request(url, path, Authorization=f"Bearer {value}")[0] == expected_status


NAMESPACE_CLIENT = """
import asyncio
import contextlib
import http.client
import socket, re, subprocess, sys
from pathlib import Path
from tests.support.cluster import Cluster

with Cluster(Path(sys.argv[1])) as cluster:
    cluster.start_driver("--web", "192.0.2.1:7421")
    cluster.wait_for_workers(0)
    command = [Path(sys.executable).with_name("partita"), "status", "--storage", cluster.storage.directory]
    query = re.search(r"http://192.0.2.1:7421/(.*)", subprocess.check_output(command, text=True))[1]
    for suffix in (query, "", "?token=" + Path(cluster.storage.resolve_path("secret")).read_text()):
        connection = http.client.HTTPConnection("192.0.2.1:7421")
        connection.request("GET", "/api/jobs" + suffix)
        print(connection.getresponse().status)
"""


def test_non_loopback_request_needs_the_token_that_status_prints(tmp_path: Path) -> None:
    setup = 'ip link set lo up && ip address add 192.0.2.1/32 dev lo && exec "$@"'
    launcher = ["unshare", "--map-root-user", "--net", "sh", "-c", setup, "sh"]
    if subprocess.run([*launcher, "true"], capture_output=True).returncode:
        pytest.skip("needs the ip command and permission to create a network namespace")
    command = [*launcher, sys.executable, "-c", NAMESPACE_CLIENT, str(tmp_path)]
    assert subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True).split() == ["200", "401", "401"]


def test_hung_storage_is_reported_and_the_other_routes_answer(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        store = create_job(cluster.storage, "old", tmp_path / "output")
        store.commit_latest_decision(Failure("the cause"))
        fifo_path = cluster.storage.resolve_path(f"{store.record_directory}/status-1")
        os.mkfifo(fifo_path)  # Opening it for reading blocks, like a call on a hung mount.
        driver = cluster.start_driver("--web", "127.0.0.1:0")
        cluster.wait_for_workers(0)
        url = cluster.get_status().driver.web_url
        assert "storage has not listed" in json.loads(send_request(url, "/api/jobs")[1])["errors"][0]
        status_code, message = send_request(url, "/api/jobs/old/records")
        assert status_code == 503 and "storage has not returned" in message
        assert [send_request(url, path)[0] for path in ("/", "/metrics", "/api/cluster")] == [200] * 3
        driver.process.terminate()
        assert driver.process.wait(timeout=60) == 0


def test_records_show_the_outcome_of_a_job_whose_driver_stored_no_status(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        store = create_job(initialize_storage(cluster.storage.directory), "old", tmp_path / "output")
        store.commit_latest_decision(Failure("the cause"))
        store.commit_latest_decision(Expiration())
        cluster.start_driver("--web", "127.0.0.1:0")
        cluster.wait_for_workers(0)
        records = json.loads(send_request(cluster.get_status().driver.web_url, "/api/jobs/old/records")[1])
    assert (records["status"]["state"], records["status"]["error"]["message"]) == ("failed", "the cause")


def test_cancellation_keeps_the_cause_and_the_time_of_a_failure(tmp_path: Path) -> None:
    store = create_job(initialize_storage(tmp_path / "storage"), "old", tmp_path / "output")
    store.commit_latest_decision(Failure("the cause", decided_at=10.0))
    store.commit_latest_decision(Cancellation(decided_at=20.0))
    cancelled = read_stored_status(store, store.read_history())
    assert (cancelled.state, cancelled.error) == ("cancelled", JobError("the cause"))
    assert cancelled.finished_at == 10.0


def test_finished_queries_do_not_displace_jobs(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        storage = initialize_storage(cluster.storage.directory)
        create_job(storage, "job", tmp_path / "output").commit_latest_decision(Cancellation())
        for index in range(3):
            path = Path(storage.resolve_path(f"{RESULT_PREFIX}{index:016x}/output"))
            create_job(storage, f"query{index}", path).commit_latest_decision(Cancellation())
        cluster.start_driver("--web", "127.0.0.1:0")
        cluster.wait_for_workers(0)
        jobs = json.loads(send_request(cluster.get_status().driver.web_url, "/api/jobs")[1])["jobs"]
    assert [job["status"]["job_id"] for job in jobs][:1] == ["job"] and len(jobs) == 4


def test_malformed_request_does_not_log_the_token(caplog: pytest.LogCaptureFixture) -> None:
    async def send_malformed_request() -> bytes:
        listener = socket.create_server(("127.0.0.1", 0))
        async with serve_web(listener, lambda: b"secret", lambda: None):
            reader, writer = await asyncio.open_connection(*listener.getsockname())
            writer.write(b"GET /?token=0123abcd other HTTP/1.1\r\n\r\n")
            with contextlib.closing(writer):
                return await reader.read()

    caplog.set_level("DEBUG")
    assert b" 400 " in asyncio.run(send_malformed_request())
    assert "0123abcd" not in caplog.text
