"""SIGTERM and the processes that a Python function starts."""

import multiprocessing
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from partita.execution.moosefs_checksums import _query_digests


def wait_in_child() -> None:
    time.sleep(10)


def terminate_child(is_forked: bool) -> int:
    if is_forked:
        (process := multiprocessing.get_context("fork").Process(target=wait_in_child)).start()
        process.terminate()
        process.join()
        return process.exitcode
    with subprocess.Popen(["sleep", "10"]) as child:
        child.terminate()
        return child.wait()


def signal_process_group(marker_path: str, has_child: bool) -> str:
    """The first call imitates a service manager, which signals the executor and its children."""
    if os.path.exists(marker_path):
        return "repeated"
    Path(marker_path).touch()
    child = subprocess.Popen(["sleep", "10"]) if has_child else None
    for process_id in filter(None, (child and child.pid, os.getpid())):
        os.kill(process_id, signal.SIGTERM)
    return f"exit code {child.wait()}" if child else "continued"


def test_function_terminates_its_children(session):
    session.create_function("terminate_child", terminate_child)
    result = session.sql("SELECT terminate_child(range = 1) AS code FROM range(2)").to_arrow()
    assert result["code"].to_pylist() == [-signal.SIGTERM] * 2


@pytest.mark.parametrize(("has_child", "expected"), [(False, "continued"), (True, "repeated")])
def test_attempt_is_repeated_only_if_the_signal_may_have_killed_a_child(session, tmp_path, has_child, expected):
    session.create_function("signal_process_group", signal_process_group)
    result = session.sql(f"SELECT signal_process_group('{tmp_path}/marker', {has_child}) AS outcome").to_arrow()
    assert result["outcome"].to_pylist() == [expected]


def test_executor_survives_the_signal_after_its_own_programs(session, tmp_path):
    def signal_after_program(marker_path: str, has_child: bool) -> str:
        if has_child:
            subprocess.run(["true"], check=True)
        _query_digests(Path(marker_path))
        return signal_process_group(marker_path, False)

    session.create_function("signal_after_program", signal_after_program)
    queries = (f"SELECT signal_after_program('{tmp_path}/{flag}', {flag}) AS outcome" for flag in (False, True))
    assert [session.sql(query).to_arrow()["outcome"][0].as_py() for query in queries] == ["continued", "repeated"]
