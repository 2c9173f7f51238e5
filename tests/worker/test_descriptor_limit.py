"""The supervisor has no free file descriptor."""

import asyncio
import errno
import gc
import resource
import signal
from contextlib import aclosing, closing
from unittest.mock import Mock

import psutil
import pytest

from partita.worker.executor_handle import ExecutorHandle
from partita.worker.launcher import ExecutorLauncher
from partita.worker.pipe import ExecutorExited, ExecutorStarted
from partita.worker.pool import ExecutorPool
from tests.support.cluster import Cluster
from tests.support.command import run_command


def raise_emfile(*_arguments, **_options):
    raise OSError(errno.EMFILE, "Too many open files")


def test_pool_survives_a_launch_without_a_free_descriptor(monkeypatch):
    async def supervise_pool():
        monkeypatch.setattr("socket.socketpair", raise_emfile)
        async with asyncio.timeout(0):  # Expires at the first suspension, which follows the launch.
            await ExecutorPool(Mock(), 1, 1 << 30, None, Mock()).supervise_executors()

    with pytest.raises(TimeoutError):
        asyncio.run(supervise_pool())


def test_attempt_fails_if_its_executor_cannot_start(monkeypatch):
    reports, assignment = [], Mock(attempt=Mock(resources=(), slot_count=1), function_memory_bytes=0)
    pool = ExecutorPool(Mock(), 1, 1 << 30, None, reports.append)
    monkeypatch.setattr("socket.socketpair", raise_emfile)
    pool.start_attempt("storage", "worker", assignment)
    assert [(report.attempt, report.failure.kind) for report in reports] == [(assignment.attempt, "storage")]
    assert pool.get_attempts() == ()


@pytest.mark.parametrize("is_reaped", [False, True])
def test_executor_is_signalled_without_a_free_descriptor(monkeypatch, is_reaped):
    executor_sockets, process, kill_process = [], psutil.Process(), Mock()
    handle = ExecutorHandle(Mock(launch_executor=lambda connection, *_: executor_sockets.append(connection.dup())))
    with executor_sockets[0], monkeypatch.context() as patch:
        if is_reaped:
            executor_sockets[0].close()
        patch.setattr(handle, "_process", process)
        patch.setattr("os.kill", kill_process)
        patch.setattr("builtins.open", raise_emfile)
        handle.send_signal(signal.SIGCONT)
    handle.kill()
    assert [call.args for call in kill_process.call_args_list] == ([] if is_reaped else [(process.pid, signal.SIGCONT)])


def test_failed_launch_closes_its_descriptors(monkeypatch):
    gc.collect()
    initial_count = psutil.Process().num_fds()
    monkeypatch.setattr("mmap.mmap", raise_emfile)
    with pytest.raises(OSError, match="Too many open files"):
        ExecutorHandle(Mock())
    assert psutil.Process().num_fds() <= initial_count


@pytest.mark.parametrize("failing_call", ["socket.socketpair", "subprocess.Popen"])
def test_fork_server_is_restarted_after_a_temporary_descriptor_limit(tmp_path, monkeypatch, failing_call):
    with closing(ExecutorLauncher(str(tmp_path), 0, "info")) as launcher:
        pool = ExecutorPool(launcher, 1, 1 << 30, None, Mock())
        launcher._process.kill()
        launcher._process.wait()
        with monkeypatch.context() as patch:
            patch.setattr(failing_call, raise_emfile)
            pool.clear_read_cache()
            pool.clear_read_cache()
        pool.clear_read_cache()
        assert launcher._process.poll() is None


def test_worker_runs_jobs_after_a_temporary_descriptor_limit(tmp_path):
    script_path = tmp_path / "job.sql"
    script_path.write_text(f"COPY (FROM range(10)) TO '{tmp_path}/output' (FORMAT parquet)")
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        supervisor = psutil.Process(cluster.start_worker().process.pid)
        arguments = ("run", script_path, "--storage", cluster.storage.directory, "--overwrite")
        run_command(*arguments)
        limits = supervisor.rlimit(resource.RLIMIT_NOFILE)
        supervisor.rlimit(resource.RLIMIT_NOFILE, (1, limits[1]))
        for fork_server in supervisor.children():
            for executor in fork_server.children():
                executor.kill()
        assert "stalled" in run_command(*arguments, "--stall-timeout=2", exit_code=1).stderr
        assert supervisor.status() != psutil.STATUS_ZOMBIE
        supervisor.rlimit(resource.RLIMIT_NOFILE, limits)
        run_command(*arguments)


def test_executor_exit_is_reported_without_a_free_descriptor(monkeypatch):
    async def receive_reports():
        yield ExecutorExited(-signal.SIGKILL)

    reports, executor = [], Mock(receive_reports=receive_reports, take_log=str)
    pool = ExecutorPool(Mock(), 1, 1 << 30, None, reports.append)
    monkeypatch.setattr(pool, "_take_executor", lambda *_: executor)
    monkeypatch.setattr(pool, "_launch_executor", raise_emfile)
    monkeypatch.setattr("partita.worker.pool.AttemptMonitor", lambda *_: Mock(add_location=lambda failure: failure))
    monkeypatch.setattr("partita.worker.pool.read_oom_kill_count", raise_emfile)
    pool.start_attempt("storage", "worker", Mock(attempt=Mock(resources=(), slot_count=1), function_memory_bytes=0))
    asyncio.run(pool._receive_reports(executor))
    assert [report.failure.kind for report in reports] == ["crash"]


def test_new_executor_starts_once_a_descriptor_is_free_to_read_its_process(tmp_path, monkeypatch):
    async def receive_first_report():
        async with aclosing(executor.receive_reports()) as reports:
            return await anext(reports, None)

    with closing(ExecutorLauncher(str(tmp_path), 0, "info")) as launcher:
        executor, error = ExecutorHandle(launcher), OSError(errno.EMFILE, "Too many open files")
        monkeypatch.setattr("partita.worker.executor_handle.psutil.Process", Mock(side_effect=[error, error, Mock()]))
        report = asyncio.run(receive_first_report())
        executor.kill()
    assert isinstance(report, ExecutorStarted) and executor.has_started
