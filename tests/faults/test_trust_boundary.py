"""A real driver refuses unauthenticated, oversized and malformed input, and carries on."""

import contextlib
import os
import random
import socket
import stat
import struct
from collections.abc import Iterator
from pathlib import Path

import pytest

from partita import __version__
from partita.control import authentication
from partita.control.framing import MAX_MESSAGE_SIZE, FrameCodec
from partita.control.messages import ClientHello, Heartbeat, NotifyJobRequest, WorkerHello
from partita.control.process import read_engine_version
from partita.model.version import RESULT_VERSION
from partita.storage.cluster import load_secret, read_latest_epoch
from tests.support.cluster import Cluster
from tests.support.fault_job import SETTINGS, FaultJob

WORKER_HELLO = WorkerHello(__version__, read_engine_version(), "stand-in", "host", 4, 1 << 30)


@contextlib.contextmanager
def connect(cluster: Cluster) -> Iterator[tuple[socket.socket, bytes]]:
    """Yields a connection to the cluster's own driver, and its greeting."""
    epoch = read_latest_epoch(cluster.storage)
    with socket.create_connection((epoch.host, epoch.port), timeout=60) as connection:
        yield connection, receive_bytes(connection, authentication.GREETING_SIZE)


@contextlib.contextmanager
def authenticate(cluster: Cluster) -> Iterator[tuple[socket.socket, FrameCodec]]:
    with connect(cluster) as (connection, greeting):
        answer, keys = authentication.answer_greeting(load_secret(cluster.storage), greeting)
        connection.sendall(answer)
        yield connection, keys.create_client_codec(receive_bytes(connection, authentication.PROOF_SIZE))


def receive_bytes(connection: socket.socket, size: int) -> bytes:
    with connection.makefile("rb", buffering=0) as stream:
        return stream.read(size)


def send_and_read_until_closed(connection: socket.socket, data: bytes) -> bytes:
    """Times out unless the driver closes the connection."""
    received = b""
    with contextlib.suppress(ConnectionError):
        connection.sendall(data)
        while chunk := connection.recv(4096):
            received += chunk
    return received


def test_invalid_peers_are_refused_while_a_job_runs(cluster: Cluster, job: FaultJob) -> None:
    driver = cluster.start_driver()
    worker = cluster.start_worker(crash_point="task_before_write:stop:4")
    store = cluster.submit_script(job.script, SETTINGS)
    worker.wait_for_crash_point()

    with connect(cluster) as (connection, greeting):
        answer, keys = authentication.answer_greeting(b"another secret", greeting)
        hello_frame = keys.create_client_codec(keys.server_proof).encode_frame(WORKER_HELLO)
        assert send_and_read_until_closed(connection, answer + hello_frame) == b""
    for data in (b"", b"GET / HTTP/1.1\r\n" * 10, random.Random(0).randbytes(1 << 20)):
        with connect(cluster) as (connection, _):
            assert send_and_read_until_closed(connection, data) == b""
    for data in (struct.pack("<I16x", MAX_MESSAGE_SIZE + 1), struct.pack("<I16x", 4) + b"junk"):
        with authenticate(cluster) as (connection, _):
            assert send_and_read_until_closed(connection, data) == b""
    for messages in (
        [{"type": "Unknown"}],
        [WorkerHello(__version__, read_engine_version(), "stand-in", "host", -1, 1)],
        [ClientHello(__version__), Heartbeat({}, None)],
        [ClientHello(__version__), NotifyJobRequest("../secret")],
        [WORKER_HELLO, {"type": "AttemptReport", "attempt": [store.job_id, "task", 0, "attempt"]}],
    ):
        with authenticate(cluster) as (connection, codec):
            send_and_read_until_closed(connection, b"".join(map(codec.encode_frame, messages)))

    assert "does not hold the cluster secret" in driver.read_log("connection refused")[0]["reason"]
    assert len(cluster.client.get_cluster_status().workers) == 1
    worker.resume()
    assert cluster.wait_for_job(store).state == "committed"
    job.assert_exact_output()
    assert driver.process.poll() is None and "Traceback" not in driver.log_path.read_text()


def test_client_with_another_partita_version_is_refused(cluster: Cluster) -> None:
    cluster.start_driver().wait_for_log("became the active driver")
    with authenticate(cluster) as (connection, codec):
        response = send_and_read_until_closed(connection, codec.encode_frame(ClientHello("0.0.1")))
    assert f"the driver runs Partita {__version__}, not 0.0.1".encode() in response


def test_worker_with_another_result_version_is_turned_away(cluster: Cluster) -> None:
    cluster.start_driver().wait_for_log("became the active driver")
    hello = WorkerHello(__version__, read_engine_version(), "worker", "host", 1, 1 << 30, result_version=1)
    with authenticate(cluster) as (connection, codec):
        response = send_and_read_until_closed(connection, codec.encode_frame(hello))
    assert f"the driver runs result version {RESULT_VERSION}, not 1".encode() in response


def test_worker_with_another_duckdb_version_is_turned_away(cluster: Cluster, tmp_path: Path) -> None:
    metadata_path = tmp_path / "packages/duckdb-2.9.9.dist-info/METADATA"
    metadata_path.parent.mkdir(parents=True)
    metadata_path.write_text("Name: duckdb\nVersion: 2.9.9\n")
    cluster.start_driver()
    worker = cluster.start_worker(environment={"PYTHONPATH": str(tmp_path / "packages")})

    assert worker.process.wait() == 1
    assert f"error: the driver runs DuckDB {read_engine_version()}, not 2.9.9" in worker.log_path.read_text()
    assert cluster.client.get_cluster_status().workers == ()


def test_job_planned_with_another_duckdb_version_fails(
    cluster: Cluster, job: FaultJob, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster.start_driver()
    cluster.start_worker()
    monkeypatch.setattr("duckdb.__version__", "2.9.9")

    history = cluster.wait_for_job(cluster.submit_script(job.script, SETTINGS))

    assert "planned with DuckDB 2.9.9" in history.failure_message
    assert cluster.list_executed_tasks() == [] and not job.output_directory.exists()


@pytest.mark.parametrize(("directory_mode", "expected_mode"), [(0o755, 0o600), (0o2775, 0o660)])
def test_secret_is_private_and_the_driver_listens_on_loopback(
    cluster: Cluster, directory_mode: int, expected_mode: int
) -> None:
    os.chmod(cluster.storage.directory, directory_mode)
    (entry,) = cluster.start_driver().wait_for_log("became the active driver")

    assert entry["host"] == "127.0.0.1"
    assert stat.S_IMODE(os.stat(cluster.storage.resolve_path("secret")).st_mode) == expected_mode
