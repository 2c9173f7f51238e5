"""A process closes a bounded number of files on MooseFS in each report interval."""

import os
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest

from partita.storage import close_pacing
from partita.storage.close_pacing import REPORT_INTERVAL_SECONDS, CloseBudget, DeferredCloser
from partita.storage.verification import run_file_checks
from tests.support.cluster import wait_until


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now, sleep=lambda _: os.sched_yield())
    monkeypatch.setattr(close_pacing, "time", clock)
    for module in ("posix", "close_pacing"):
        monkeypatch.setattr(f"partita.storage.{module}.is_on_moosefs", lambda _: True)
    return clock


def test_checked_files_beyond_the_budget_are_closed_in_later_intervals(storage, clock, monkeypatch):
    def list_open_names():
        paths = (Path(file.path) for file in psutil.Process().open_files())
        return sorted(path.name for path in paths if path.is_relative_to(storage.directory))

    monkeypatch.setattr("partita.storage.posix.deferred_closer", DeferredCloser(CloseBudget(2)))
    for name in "abcde":
        storage.write_file(name, name.encode())
    assert b"".join(storage.read_file(name, use_cache=False) for name in "abcdee") == b"abcdee"
    assert list_open_names() == ["c", "d", "e"]
    for expected_names in (["e"], []):
        clock.now += REPORT_INTERVAL_SECONDS
        wait_until(lambda names=expected_names: list_open_names() == names, "the next files are closed")


def test_verify_opens_a_bounded_number_of_files_in_each_interval(storage, clock, monkeypatch):
    monkeypatch.setattr(close_pacing, "MAX_CLOSE_COUNT", 2)
    clock.sleep = lambda _: setattr(clock, "now", clock.now + 1)
    times = run_file_checks(storage, lambda _: clock.now, range(7), None, "")
    assert times == [0] * 4 + [REPORT_INTERVAL_SECONDS] * 3


def test_held_files_of_tasks_leave_descriptors_for_a_later_exchange_reader(tmp_path):
    program = """
import os, pathlib, resource, sys
from partita.storage import close_pacing

resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
close_pacing.is_on_moosefs = lambda _: True
descriptor = os.open(sys.argv[1], os.O_RDONLY)
for index in range(close_pacing.MAX_CLOSE_COUNT + 1024):
    close_pacing.defer_task_close(pathlib.Path(sys.argv[1]), f"{index}.part", descriptor)
for _ in range(1024 * 3 // 4):
    os.dup(descriptor)
"""
    subprocess.run([sys.executable, "-c", program, tmp_path], check=True)
