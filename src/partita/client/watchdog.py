"""Detects a call that is blocked on a hung mount, where it returns no error and cannot be interrupted.

Progress is measured in CPU time. Unlike a deadline, that does not limit how many files a call may list or remove.
"""

import threading
import time
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import CancelledError, Future, wait
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

from partita.client.call_threads import CallThread
from partita.client.errors import OutcomeUnknownError
from partita.control.threads import Result

MIN_TIMEOUT_SECONDS = 60.0
_POLL_SECONDS = 1.0
_abandonment_check: ContextVar[Callable[[], bool]] = ContextVar("abandonment_check")


def call_unless_blocked(
    function: Callable[[], Result], timeout_seconds: float = 0.0, release: Callable[[Result], None] | None = None
) -> Result:
    """Calls function in a thread. After OutcomeUnknownError or Ctrl-C, it runs until it calls check_not_abandoned.

    If it returns instead, release receives the result that the caller no longer gets.
    """
    check_not_abandoned()
    abandonment = threading.Event()

    def call_function() -> Result:
        _abandonment_check.set(abandonment.is_set)
        return function()

    call_thread = CallThread.take_thread()
    other_threads = [thread for thread in threading.enumerate() if thread is not call_thread.thread]
    future = call_thread.start_call(call_function)
    try:
        wait_unless_blocked(future, timeout_seconds, other_threads)
    except BaseException:
        abandonment.set()
        call_thread.stop()
        if release:
            future.add_done_callback(lambda _: future.exception() or release(future.result()))
        wait([future], _POLL_SECONDS)
        raise
    call_thread.release()
    return future.result()


@contextmanager
def abandon_if(is_abandoned: Callable[[], bool]) -> Iterator[None]:
    """During the block, check_not_abandoned raises in this thread once is_abandoned returns True."""
    token = _abandonment_check.set(is_abandoned)
    try:
        yield
    finally:
        _abandonment_check.reset(token)


def check_not_abandoned() -> None:
    """Raises CancelledError in a thread of call_unless_blocked whose caller no longer waits, or as abandon_if says."""
    if (is_abandoned := _abandonment_check.get(None)) and is_abandoned():
        raise CancelledError


def wait_unless_blocked(
    future: Future[Any], timeout_seconds: float, ignored_threads: Collection[threading.Thread]
) -> None:
    """Raises OutcomeUnknownError once no other thread has run for timeout_seconds, or MIN_TIMEOUT_SECONDS if longer."""
    timeout_seconds = max(timeout_seconds, MIN_TIMEOUT_SECONDS)
    ignored_ids = {thread.native_id for thread in ignored_threads}
    progress_at, previous_times = time.monotonic(), None
    while wait([future], _POLL_SECONDS).not_done:
        import psutil  # Most calls return before they need it.

        times = {thread for thread in psutil.Process().threads() if thread.id not in ignored_ids}
        if times != previous_times:
            progress_at, previous_times = time.monotonic(), times
        elif time.monotonic() - progress_at >= timeout_seconds:
            raise OutcomeUnknownError(
                f"a call to the file system has not returned for {timeout_seconds:.0f} s, so the outcome of "
                "this command is unknown. Check the mount, then repeat the command or run `partita status`."
            )
