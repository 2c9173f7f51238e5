import asyncio
import base64
import http.client
import json
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request
from prometheus_client.parser import text_string_to_metric_families

from partita.driver.web.access import create_access_middleware
from partita.driver.web.metrics import format_metrics
from partita.model.job import Expiration, Failure
from partita.model.status import JobStatus
from partita.storage.cluster import load_secret
from partita.storage.mount import initialize_storage
from tests.support.cluster import Cluster
from tests.support.jobs import create_job


def send_request(url: str, path: str, method: str = "GET", **headers: str) -> tuple[int, str]:
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=60)
    try:
        connection.request(method, path, headers=headers)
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


def test_request_for_another_host_name_needs_the_secret(web_cluster: Any) -> None:
    secret = load_secret(web_cluster.cluster.storage).decode()
    for path in ("/", "/metrics", "/api/cluster"):
        assert send_request(web_cluster.url, path, Host="driver.test")[0] == 401
        assert send_request(web_cluster.url, path, Host="driver.test", Authorization=f"Bearer {secret}")[0] == 200


@pytest.mark.parametrize("header_name", ["Forwarded", "X-Forwarded-For"])
def test_forwarded_request_needs_the_secret(web_cluster: Any, header_name: str) -> None:
    assert send_request(web_cluster.url, "/api/cluster", **{header_name: "unknown"})[0] == 401


def test_records_show_the_outcome_of_a_job_whose_driver_stored_no_status(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        store = create_job(initialize_storage(cluster.storage.directory), "old", tmp_path / "output")
        store.commit_latest_decision(Failure("the cause"))
        store.commit_latest_decision(Expiration())
        cluster.start_driver("--web", "127.0.0.1:0")
        cluster.wait_for_workers(0)
        records = json.loads(send_request(cluster.get_status().driver.web_url, "/api/jobs/old/records")[1])
    assert (records["state"], records["status"]["error"]["message"]) == ("failed", "the cause")


@pytest.mark.parametrize(
    ("secret", "authorization", "is_allowed"),
    [
        (b"abc", "Bearer abc", True),
        (b"abc", f"Basic {base64.b64encode(b'anyone:abc').decode()}", True),
        (b"abc", "", False),
        (b"abc", "Bearer abd", False),
        (b"abc", "Bearer \u00e4", False),
        (b"abc", "Basic abc", False),
        (b"", "", False),
    ],
)
def test_listener_off_loopback_always_needs_the_secret(secret: bytes, authorization: str, is_allowed: bool) -> None:
    async def handle_request(request: web.Request) -> web.Response:
        return web.Response()

    async def get_response_status() -> int:
        request = make_mocked_request("GET", "/", {"Host": "localhost", "Authorization": authorization})
        try:
            return (await create_access_middleware("0.0.0.0", lambda: secret)(request, handle_request)).status
        except web.HTTPException as error:
            return error.status

    assert asyncio.run(get_response_status()) == (200 if is_allowed else 401)
