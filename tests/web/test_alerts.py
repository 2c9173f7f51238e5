"""The alerts of docs/operations/monitoring.md, evaluated on the metrics of real drivers."""

import re
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import psutil
from prometheus_client.parser import text_string_to_metric_families

from tests.support.cluster import Cluster, wait_until
from tests.support.command import Workspace
from tests.web.test_http import send_request

NO_DRIVER = "absent(partita_driver_active == 1)"
STALLED_JOB = 'partita_jobs{state="stalled"} > 0'
INACTIVE_WORKER = 'partita_workers{state!="active"} > 0'
ALERTS = {
    NO_DRIVER: lambda samples: not any(item.name == "partita_driver_active" and item.value == 1 for item in samples),
    STALLED_JOB: lambda samples: any(
        item.name == "partita_jobs" and item.labels["state"] == "stalled" and item.value > 0 for item in samples
    ),
    INACTIVE_WORKER: lambda samples: any(
        item.name == "partita_workers" and item.labels["state"] != "active" and item.value > 0 for item in samples
    ),
}


def list_firing_alerts(url):
    status_code, text = send_request(url, "/metrics")
    assert status_code == 200
    samples = [sample for family in text_string_to_metric_families(text) for sample in family.samples]
    return [expression for expression, is_firing in ALERTS.items() if is_firing(samples)]


def test_these_are_the_documented_alerts():
    text = (Path(__file__).parents[2] / "docs/operations/monitoring.md").read_text().partition("Useful alerts")[2]
    assert re.findall("`(.*?)`", text) == list(ALERTS)


def test_each_alert_fires_for_its_condition(tmp_path):
    workspace = Workspace(tmp_path)
    with Cluster(tmp_path) as cluster:
        cluster.start_driver("--web", "127.0.0.1:0")
        cluster.wait_for_workers(0)
        url = cluster.get_status().driver.web_url
        assert list_firing_alerts(url) == []

        job = cluster.submit_script(workspace.script.read_text().format(data=tmp_path, output=workspace.output))
        wait_until(lambda: list_firing_alerts(url) == [STALLED_JOB], "the job without a worker raises its alert")
        worker = cluster.start_worker()
        assert cluster.wait_for_report(job).state == "committed"
        assert list_firing_alerts(url) == []

        worker.kill()
        wait_until(lambda: list_firing_alerts(url) == [INACTIVE_WORKER], "the lost worker raises its alert")


def test_standby_serves_metrics_that_alone_raise_the_alert_for_no_driver(tmp_path):
    with Cluster(tmp_path) as cluster:
        cluster.start_driver("--web", "127.0.0.1:0")
        cluster.wait_for_workers(0)
        active_url = cluster.get_status().driver.web_url
        standby = psutil.Process(cluster.start_driver("--web", "127.0.0.2:0").process.pid)
        (port,) = wait_until(
            lambda: [item.laddr.port for item in standby.net_connections() if item.laddr.ip == "127.0.0.2"],
            "the standby has bound its web port",
        )
        standby_url = f"http://127.0.0.2:{port}/?{urlsplit(active_url).query}"

        def is_serving():
            with suppress(ConnectionError):
                return send_request(standby_url, "/metrics")[0] == 200

        wait_until(is_serving, "the standby accepts the token")
        assert (list_firing_alerts(active_url), list_firing_alerts(standby_url)) == ([], [NO_DRIVER])
        cluster.drivers[0].kill()
        wait_until(lambda: list_firing_alerts(standby_url) == [], "the standby takes over")
