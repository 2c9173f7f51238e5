"""Makes SIGINT and SIGTERM end a command with KeyboardInterrupt, whatever code they interrupt."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager
from types import FrameType
from typing import NoReturn

_received_signals: list[int] = []


def install_interrupt_handlers() -> None:
    signal.signal(signal.SIGTERM, _raise_interrupt)
    if signal.getsignal(signal.SIGINT) != signal.SIG_IGN:  # A shell ignores it for a background command.
        signal.signal(signal.SIGINT, _raise_interrupt)


@contextmanager
def restore_interrupts(*kept_errors: type[Exception]) -> Iterator[None]:
    """DuckDB and extension modules replace KeyboardInterrupt by their own errors. Also usable as a decorator."""
    signal_count = len(_received_signals)
    try:
        yield
    except kept_errors:
        raise
    except Exception as error:
        if len(_received_signals) > signal_count:
            raise KeyboardInterrupt from error
        raise


def _raise_interrupt(signal_number: int, _: FrameType | None) -> NoReturn:
    _received_signals.append(signal_number)
    raise KeyboardInterrupt
