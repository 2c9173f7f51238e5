import os
import signal

import pytest


def pytest_configure() -> None:
    """A shell's background job ignores SIGINT, which the commands that the tests interrupt would inherit."""
    if signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
        signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture(scope="session", autouse=True)
def isolate_state_directory(tmp_path_factory: pytest.TempPathFactory) -> None:
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))


@pytest.fixture
def no_value_check(monkeypatch: pytest.MonkeyPatch) -> None:
    """A small job otherwise reads every decoded row group twice."""
    monkeypatch.setattr("partita.execution.pipeline.Pipeline.is_sampled", lambda *_: False)
