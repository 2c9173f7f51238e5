"""The threads in which the Python API calls the file system."""

import threading
from concurrent.futures import ThreadPoolExecutor

from partita.client.watchdog import call_unless_blocked


def test_successive_calls_reuse_a_thread():
    (thread,) = {call_unless_blocked(threading.current_thread) for _ in range(5)}
    assert thread is not threading.current_thread()


def test_blocked_call_delays_no_other():
    barrier = threading.Barrier(3, timeout=60)
    with ThreadPoolExecutor(3) as pool:
        assert sorted(pool.map(lambda _: call_unless_blocked(barrier.wait), range(3))) == [0, 1, 2]
