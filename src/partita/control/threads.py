"""Runs a call that may hang on the mount."""

import threading
from collections.abc import Callable
from concurrent.futures import Executor, Future
from typing import TypeVar

Result = TypeVar("Result")


def start_daemon_call(
    function: Callable[..., Result], *arguments: object, starter: Executor | None = None
) -> Future[Result]:
    """The call has a daemon thread of its own, so it can neither exhaust a pool nor prevent the exit.

    With starter, the caller does not wait until that thread has got a core.
    """
    future: Future[Result] = Future()
    future.set_running_or_notify_cancel()

    def call_function() -> None:
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            future.set_exception(error)

    def start_thread() -> None:
        try:
            threading.Thread(target=call_function, daemon=True).start()
        except RuntimeError as error:
            future.set_exception(error)

    if starter is None:
        start_thread()
    else:
        starter.submit(start_thread)
    return future
