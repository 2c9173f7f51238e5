"""An OSError from the executor pool ends the worker."""

import asyncio
import errno
import signal
from unittest.mock import Mock

import psutil
import pytest

from partita.worker.executor_handle import ExecutorHandle
from partita.worker.pool import ExecutorPool


def raise_emfile(*_arguments, **_options):
    raise OSError(errno.EMFILE, "Too many open files")


@pytest.mark.xfail(strict=True, raises=OSError, reason="the pool does not retry the launch of an executor")
def test_pool_survives_a_launch_without_a_free_descriptor(monkeypatch):
    async def supervise_pool():
        monkeypatch.setattr("socket.socketpair", raise_emfile)
        async with asyncio.timeout(0):  # Expires at the first suspension, which follows the launch.
            await ExecutorPool(Mock(), 1, 1 << 30, None, Mock()).supervise_executors()

    with pytest.raises(TimeoutError):
        asyncio.run(supervise_pool())


@pytest.mark.xfail(strict=True, raises=OSError, reason="psutil opens /proc to rule out a reused process id")
def test_executor_is_signalled_without_a_free_descriptor(monkeypatch):
    handle, process, kill_process = ExecutorHandle(Mock()), psutil.Process(), Mock()
    try:
        with monkeypatch.context() as patch:
            patch.setattr(handle, "_process", process)
            patch.setattr("os.kill", kill_process)
            patch.setattr("builtins.open", raise_emfile)
            handle.send_signal(signal.SIGCONT)
    finally:
        handle.kill()
    kill_process.assert_called_once_with(process.pid, signal.SIGCONT)
