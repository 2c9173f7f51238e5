"""Keeps Thread.start, and so every thread pool, from waiting for a thread that has died of MemoryError."""

import functools
import sys
import threading
import weakref
from typing import Any

_POLL_SECONDS = 1.0
_MAX_START_COUNT = 30
_START_FUNCTION_NAME = "_start_joinable_thread" if sys.version_info >= (3, 13) else "_start_new_thread"


def retry_dead_threads() -> None:
    """Replaces a private function of threading, so it is only for Partita's own processes.

    Python 3.13 and later refuse the second start with RuntimeError, as for a thread that cannot be created.
    """
    start_thread = getattr(threading, _START_FUNCTION_NAME)

    def start_live_thread(bootstrap: Any, *arguments: Any, **options: Any) -> Any:
        is_started = bootstrap.__self__._started
        for _ in range(_MAX_START_COUNT):
            # The interpreter releases the callable when its thread ends, which tells a dead thread from a slow one.
            reference = weakref.ref(function := functools.partial(bootstrap))
            result = start_thread(function, *arguments, **options)
            del function
            while not is_started.wait(_POLL_SECONDS) and reference() is not None:
                pass
            if is_started.is_set():
                return result
        raise RuntimeError(f"no thread started in {_MAX_START_COUNT} attempts. Check the memory limits.")

    setattr(threading, _START_FUNCTION_NAME, start_live_thread)
