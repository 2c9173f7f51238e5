"""The congestion window against a model of one server with a queue, and its enforcement among threads."""

import heapq
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from partita.execution.congestion import REQUEST_BYTES, CongestionWindow, ReadLimiter

TARGET_SECONDS = 0.5
SIMULATED_SECONDS = 120


def simulate_readers(reader_count, reads_per_second, round_trip_seconds):
    """Returns the server's utilization and its mean queueing delay, both in the second half of the time."""
    windows = [CongestionWindow(TARGET_SECONDS) for _ in range(reader_count)]
    running_counts = [1] * reader_count
    completions = [(round_trip_seconds, index, 0.0) for index in range(reader_count)]
    idle_at, delays = 0.0, []
    while (completion := heapq.heappop(completions))[0] < SIMULATED_SECONDS:
        now, index, started_at = completion
        if now > SIMULATED_SECONDS / 2:
            delays.append(now - started_at - round_trip_seconds)
        running_counts[index] -= 1
        now += windows[index].record_read(REQUEST_BYTES, started_at, now) / 2
        while running_counts[index] * REQUEST_BYTES < windows[index].limit_bytes:
            running_counts[index] += 1
            idle_at = max(idle_at, now) + 1 / reads_per_second
            heapq.heappush(completions, (idle_at + round_trip_seconds, index, now))
    return len(delays) / (SIMULATED_SECONDS / 2) / reads_per_second, sum(delays) / len(delays)


@pytest.mark.parametrize("reader_count", [10, 40])
def test_server_stays_busy_with_a_short_queue(reader_count):
    utilization, delay_seconds = simulate_readers(reader_count, 100, 0.01)
    assert utilization > 0.95
    assert delay_seconds < 1.5 * TARGET_SECONDS  # Eight reads each would queue for 0.8 and 3.2 s.


def test_distant_server_is_not_taken_for_a_congested_one():
    utilization, _ = simulate_readers(1, 100, 2.0)
    assert utilization * 100 == pytest.approx(8 / 2.0, rel=0.05)


def test_overdue_reads_cause_a_bounded_pause_and_one_fast_read_ends_it():
    window = CongestionWindow(TARGET_SECONDS)
    window.record_read(REQUEST_BYTES, 0, 0.01)
    pauses = [window.record_read(REQUEST_BYTES, 100 * index, 100 * index + 60) for index in range(1, 8)]
    assert (pauses[0], pauses[-1]) == (0, 3)
    assert window.record_read(REQUEST_BYTES, 1000, 1000.01) == 0
    assert window.limit_bytes > REQUEST_BYTES


def test_limiter_holds_a_read_until_an_earlier_one_ends():
    limiter, is_admitted = ReadLimiter(TARGET_SECONDS), threading.Event()

    def run_read():
        with limiter.admit_read(REQUEST_BYTES):
            is_admitted.set()

    with ThreadPoolExecutor(1) as pool, limiter.admit_read(REQUEST_BYTES), limiter.admit_read(REQUEST_BYTES):
        pool.submit(run_read)
        assert not is_admitted.wait(0.2)
    assert is_admitted.is_set()
