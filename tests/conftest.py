import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

_WORKER_EXIT_TIMEOUT_SECONDS = 10


def pytest_configure() -> None:
    """A shell's background job ignores SIGINT, which the commands that the tests interrupt would inherit."""
    if signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
        signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.hookimpl(optionalhook=True)
def pytest_testnodedown(node, error) -> None:
    """pytest-xdist omits the exit status of a worker that died, and has no public way to read it."""
    if error is not None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            node.gateway._io.popen.wait(_WORKER_EXIT_TIMEOUT_SECONDS)
        node.exit_description = f"worker {node.gateway.id} has the exit status {node.gateway._io.popen.returncode}"
        node.config.pluginmanager.get_plugin("terminalreporter").write_line(node.exit_description)


@pytest.hookimpl(optionalhook=True)
def pytest_handlecrashitem(report) -> None:
    report.longrepr += f"; {report.node.exit_description} (a negative status is a signal)"


@pytest.fixture(scope="session", autouse=True)
def isolate_state_directory(tmp_path_factory: pytest.TempPathFactory) -> None:
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))


@pytest.fixture
def small_mount(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """An empty file system of 1 MiB."""
    path = tmp_path_factory.mktemp("mount")
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", path], capture_output=True).returncode:
        pytest.skip("mounting a small tmpfs needs root")
    yield path
    subprocess.run(["umount", "--lazy", path], check=True)  # Other fixtures' processes may still have files open.


@pytest.fixture
def no_value_check(monkeypatch: pytest.MonkeyPatch) -> None:
    """A small job otherwise reads every decoded row group twice."""
    monkeypatch.setattr("partita.execution.pipeline.Pipeline.is_sampled", lambda *_: False)
