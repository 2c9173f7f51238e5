"""The workers of a large cluster probe writes rarely, because on saturated storage all their attempts are idle."""

import asyncio

import pytest

from partita.control.channel import connect_channel
from partita.control.messages import DriverMessage, Heartbeat, WorkerHello
from partita.control.process import read_engine_version
from partita.control.storage_health import count_checks_per_probe
from partita.model.assignment import AttemptFailure
from partita.model.version import __version__
from partita.storage.cluster import load_secret, read_latest_epoch
from partita.worker.pipe import FailureRaised
from tests.support.cluster import Cluster
from tests.worker.test_slot_release import run_with_pool, start_attempt


@pytest.mark.parametrize(("worker_count", "expected_count"), [(1, 20), (12, 20), (48, 5), (400, 2)])
def test_probes_of_an_idle_attempt_fall_with_the_worker_count(monkeypatch, worker_count, expected_count):
    async def scenario(pool, _):
        pool.checks_per_probe = count_checks_per_probe(worker_count)
        start_attempt(pool, "idle").read_cpu_seconds.return_value = 1.0
        assert sum(pool.check_storage_suspect() for _ in range(21)) == expected_count

    run_with_pool(monkeypatch, scenario)


def test_storage_failure_causes_a_probe_at_once_in_a_large_cluster(monkeypatch):
    async def scenario(pool, _):
        pool.checks_per_probe = count_checks_per_probe(400)
        start_attempt(pool, "failing").reports.put_nowait(FailureRaised(AttemptFailure("storage", "injected")))
        await asyncio.sleep(0.01)
        assert [pool.check_storage_suspect(), pool.check_storage_suspect()] == [True, False]

    run_with_pool(monkeypatch, scenario)


def test_reply_to_a_heartbeat_has_the_worker_count(tmp_path):
    async def join_workers(cluster):
        epoch, channels = read_latest_epoch(cluster.storage), []
        for worker_id in "abc":
            channels.append(await connect_channel(epoch.host, epoch.port, load_secret(cluster.storage)))
            await channels[-1].exchange_hello(WorkerHello(__version__, read_engine_version(), worker_id, "", 1, 1))
        worker_count = 0
        while not worker_count:  # A keepalive has none.
            await asyncio.sleep(0.6)  # A heartbeat gets a reply only if the driver has sent nothing for 0.5 s.
            worker_count = (await channels[0].send_request(Heartbeat({}, None), DriverMessage)).worker_count
        return worker_count

    with Cluster(tmp_path) as cluster:
        cluster.start_driver().wait_for_log("became the active driver")
        assert asyncio.run(join_workers(cluster)) == 3
