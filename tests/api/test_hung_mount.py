"""Opening a FIFO blocks as a hung mount does."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import partita
from partita.client import submission, watchdog
from partita.client.errors import OutcomeUnknownError
from partita.model.errors import JobNotFoundError


@pytest.fixture(autouse=True)
def shorten_timeouts(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(watchdog, "_POLL_SECONDS", 0.05)


@pytest.mark.parametrize("method_name", ["submit", "get_job", "cancel", "resume"])
def test_blocked_call_reports_an_unknown_outcome(session: partita.Session, cluster, tmp_path, monkeypatch, method_name):
    script = f"COPY (SELECT 1) TO '{tmp_path}/output' (FORMAT parquet)"
    job = session.submit(script)
    job.wait()
    calls = {
        "submit": lambda: session.submit(script, job_id=job.job_id),
        "get_job": lambda: session.get_job(job.job_id),
        "cancel": job.cancel,
        "resume": job.resume,
    }
    record_path = Path(
        cluster.storage.directory, "jobs", job.job_id, "decision-0" if method_name == "resume" else "spec"
    )
    saved_path = record_path.rename(record_path.with_name("saved"))
    os.mkfifo(record_path)
    wait = watchdog.wait_unless_blocked
    monkeypatch.setattr(watchdog, "MIN_TIMEOUT_SECONDS", 0.2)
    monkeypatch.setattr(watchdog, "wait_unless_blocked", lambda future, _, threads: wait(future, 0, threads))
    try:
        with pytest.raises(OutcomeUnknownError, match="has not returned"):
            calls[method_name]()
    finally:
        descriptor = os.open(record_path, os.O_RDWR)
        saved_path.replace(record_path)
        os.close(descriptor)


def test_abandoned_call_is_detected_beside_a_busy_thread_and_does_not_continue(monkeypatch):
    monkeypatch.setattr(watchdog, "MIN_TIMEOUT_SECONDS", 0.2)
    is_released, has_continued, threads = threading.Event(), threading.Event(), []

    def use_cpu():
        while not is_released.is_set():
            pass

    def block_and_continue():
        threads.append(threading.current_thread())
        is_released.wait()
        watchdog.check_not_abandoned()
        has_continued.set()

    with ThreadPoolExecutor() as pool:
        pool.submit(use_cpu)
        with pytest.raises(OutcomeUnknownError):
            watchdog.call_unless_blocked(block_and_continue)
        is_released.set()
    threads[0].join()
    assert not has_continued.is_set()


def test_interrupted_submission_creates_no_job(session, tmp_path, monkeypatch):
    is_planned, is_released, futures = threading.Event(), threading.Event(), []

    def block_after_planning(*arguments):
        is_planned.set()
        is_released.wait()

    def interrupt_wait(future, *arguments):
        futures.append(future)
        is_planned.wait()
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(submission, "check_output_path", block_after_planning)
        patch.setattr(watchdog, "wait_unless_blocked", interrupt_wait)
        session.submit(f"COPY (SELECT 1) TO '{tmp_path}/output' (FORMAT parquet)", job_id="interrupted")
    is_released.set()
    futures[0].exception()
    with pytest.raises(JobNotFoundError):
        session.get_job("interrupted")
