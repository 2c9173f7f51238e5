"""Makes SIGINT and SIGTERM end a command with KeyboardInterrupt, whatever code they interrupt."""

import os
import signal
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from types import FrameType

_REPEAT_DELAY_SECONDS = 0.05
_received_signals: list[int] = []
_is_deferring = ContextVar("is_deferring", default=False)


def install_interrupt_handlers() -> None:
    sys.unraisablehook = _repeat_discarded_interrupt
    signal.signal(signal.SIGTERM, _raise_interrupt)
    if signal.getsignal(signal.SIGINT) != signal.SIG_IGN:  # A shell ignores it for a background command.
        signal.signal(signal.SIGINT, _raise_interrupt)


@contextmanager
def restore_interrupts(*kept_errors: type[Exception]) -> Iterator[Callable[[], bool]]:
    """DuckDB and extension modules replace KeyboardInterrupt by their own errors. Also usable as a decorator.

    Yields a function that returns whether a signal has arrived, for code that continues after such an error.
    """

    def is_interrupted() -> bool:
        return len(_received_signals) > signal_count

    signal_count = len(_received_signals)
    try:
        yield is_interrupted
    except kept_errors:
        raise
    except Exception as error:
        if is_interrupted():
            raise KeyboardInterrupt from error
        raise


@contextmanager
def defer_interrupts() -> Iterator[None]:
    """For imports of DuckDB, whose initialization aborts the process on an exception, or discards the exception."""
    signal_count = len(_received_signals)
    token = _is_deferring.set(True)
    try:
        yield
    finally:
        _is_deferring.reset(token)
    if len(_received_signals) > signal_count:
        raise KeyboardInterrupt


def _repeat_discarded_interrupt(unraisable: "sys.UnraisableHookArgs") -> None:
    """Python discards an exception in a finalizer or a weakref callback, and in this hook. Hence the delay."""
    if unraisable.exc_type is not KeyboardInterrupt:
        sys.__unraisablehook__(unraisable)
        return
    timer = threading.Timer(_REPEAT_DELAY_SECONDS, os.kill, (os.getpid(), signal.SIGTERM))
    timer.daemon = True
    timer.start()


def _raise_interrupt(signal_number: int, _: FrameType | None) -> None:
    _received_signals.append(signal_number)
    if not _is_deferring.get():
        raise KeyboardInterrupt
