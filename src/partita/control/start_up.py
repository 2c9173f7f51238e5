"""Shortens the imports that every run waits for (journal/command-start-up.md)."""

import gc
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager


@contextmanager
def freeze_new_objects() -> Iterator[None]:
    """Hides what the block creates from the garbage collector, which after a fork would also copy its pages."""
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()


@contextmanager
def run_during_block(function: Callable[[], None]) -> Iterator[None]:
    """Runs function on a thread that has exited when the block ends."""
    thread = threading.Thread(target=function, daemon=True)
    thread.start()
    yield
    thread.join()
    # The thread's destructors run after the join, and a fork must not copy an allocator lock that they hold.
    while os.path.exists(f"/proc/self/task/{thread.native_id}"):
        os.sched_yield()
