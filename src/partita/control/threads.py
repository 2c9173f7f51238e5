"""Runs a call that may hang on the mount."""

import _thread
import threading
from collections.abc import Callable
from concurrent.futures import Executor, Future
from typing import TypeVar

Result = TypeVar("Result")
_START_TIMEOUT_SECONDS = 1.0
_MAX_START_COUNT = 30


def start_daemon_call(
    function: Callable[..., Result], *arguments: object, starter: Executor | None = None
) -> Future[Result]:
    """The call has a daemon thread of its own, so it can neither exhaust a pool nor prevent the exit.

    With starter, the caller does not wait until that thread has got a core.
    """
    future: Future[Result] = Future()
    future.set_running_or_notify_cancel()
    claim_lock, is_claimed = threading.Lock(), threading.Event()

    def claim_future() -> bool:
        """Only the first caller may complete future, so function runs at most once."""
        is_first = claim_lock.acquire(blocking=False)
        is_claimed.set()
        return is_first

    def fail_call(error: Exception) -> None:
        if claim_future():
            future.set_exception(error)

    def call_function() -> None:
        if not claim_future():
            return
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            future.set_exception(error)

    def start_thread() -> None:
        try:
            threading.Thread(target=call_function, daemon=True).start()
        except RuntimeError as error:
            fail_call(error)

    def start_with_retries() -> None:
        """Thread.start never returns if the new thread dies of MemoryError, so a low-level thread calls it."""
        try:
            for _ in range(_MAX_START_COUNT):
                _thread.start_new_thread(start_thread, ())
                if is_claimed.wait(_START_TIMEOUT_SECONDS):
                    return
            fail_call(RuntimeError(f"no thread started in {_MAX_START_COUNT} attempts. Check the memory limits."))
        except RuntimeError as error:
            fail_call(error)

    if starter is None:
        start_with_retries()
    else:
        starter.submit(start_with_retries)
    return future
