"""Calls whose threads fail or are slow to start."""

import subprocess
import sys
import threading

import pytest

from partita.control.threads import start_daemon_call

# The new thread reuses the cached stack of the first, and then cannot allocate its first Python frame.
MEMORY_LIMIT_PROGRAM = """
import os, resource, signal, threading
from partita.control.threads import start_daemon_call

barrier = threading.Barrier(5)
for _ in range(4):
    threading.Thread(target=barrier.wait).start()
barrier.wait()
while len(os.listdir("/proc/self/task")) > 1:
    os.sched_yield()
limits = resource.getrlimit(resource.RLIMIT_AS)
signal.signal(signal.SIGALRM, lambda *_: resource.setrlimit(resource.RLIMIT_AS, limits))
resource.setrlimit(resource.RLIMIT_AS, (0, limits[1]))
signal.alarm(2)
print(start_daemon_call(abs, -7).result())
"""


def test_call_runs_after_a_temporary_memory_limit():
    result = subprocess.run([sys.executable, "-c", MEMORY_LIMIT_PROGRAM], capture_output=True, text=True, timeout=40)
    assert result.stdout == "7\n", result.stderr


def run_with_retried_threads(program):
    setup = "from partita.control.thread_starts import retry_dead_threads\nretry_dead_threads()\n"
    return subprocess.run([sys.executable, "-c", setup + program], capture_output=True, text=True, timeout=40)


@pytest.mark.skipif(sys.version_info >= (3, 13), reason="the start fails with RuntimeError")
def test_thread_pool_runs_after_a_temporary_memory_limit():
    program = MEMORY_LIMIT_PROGRAM.replace("start_daemon_call(", "ThreadPoolExecutor(1).submit(")
    result = run_with_retried_threads(f"from concurrent.futures import ThreadPoolExecutor{program}")
    assert result.stdout == "7\n" and "MemoryError" in result.stderr, result.stderr


def test_slow_thread_is_not_started_again():
    result = run_with_retried_threads("""
import threading, time

class SlowThread(threading.Thread):
    def _bootstrap(self):
        print("started", flush=True)
        time.sleep(1.5)
        super()._bootstrap()

SlowThread().start()
""")
    assert result.stdout == "started\n", result.stderr


def test_call_runs_once_if_its_first_thread_starts_late(monkeypatch):
    start_thread, threads, calls = threading.Thread.start, [], []

    def defer_first_start(thread):
        threads.append(thread)
        if thread is not threads[0]:
            start_thread(thread)

    monkeypatch.setattr(threading.Thread, "start", defer_first_start)
    start_daemon_call(calls.append, 1).result(30)
    start_thread(threads[0])
    threads[0].join()
    assert calls == [1]


def test_refused_thread_fails_the_call(monkeypatch):
    def refuse_start(thread):
        raise RuntimeError("can't start new thread")

    monkeypatch.setattr(threading.Thread, "start", refuse_start)
    with pytest.raises(RuntimeError, match="can't start new thread"):
        start_daemon_call(abs, 1).result(30)
