"""Ends a command that is blocked on a hung mount."""

import os
import threading
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import contextmanager

from partita.cli.exit_codes import ExitCode
from partita.cli.terminal import print_message
from partita.client.errors import OutcomeUnknownError
from partita.client.watchdog import wait_unless_blocked


@contextmanager
def exit_when_blocked(timeout_seconds: float = 0.0) -> Iterator[None]:
    """Exits with code 5 if wait_unless_blocked times out during the block. Also usable as a decorator."""
    finished: Future[None] = Future()
    threading.Thread(target=_watch_progress, args=(finished, timeout_seconds), daemon=True).start()
    try:
        yield
    finally:
        finished.set_result(None)


def _watch_progress(finished: Future[None], timeout_seconds: float) -> None:
    try:
        wait_unless_blocked(finished, timeout_seconds, [threading.current_thread()])
    except OutcomeUnknownError as error:
        print_message(f"error: {error}")
        os._exit(ExitCode.UNKNOWN)
