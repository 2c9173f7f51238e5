"""Lets an executor survive a SIGTERM to its process group, while its functions can still terminate their children."""

import os
import signal
from functools import partial

from partita.files.posix.programs import has_started_other_child


def handle_stop_signal() -> None:
    """A child inherits SIG_IGN, but exec resets a handler. A fork blocks the signal until the child has reset it."""
    signal.signal(signal.SIGTERM, _exit_if_children_exist)
    signal.siginterrupt(signal.SIGTERM, False)
    os.register_at_fork(
        before=partial(signal.pthread_sigmask, signal.SIG_BLOCK, [signal.SIGTERM]),
        after_in_parent=_unblock_signal,
        after_in_child=_reset_handler,
    )


def _exit_if_children_exist(*_: object) -> None:
    """The signal may have killed a function's child, so the attempt must commit neither its result nor its error."""
    if has_started_other_child():
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        os.kill(os.getpid(), signal.SIGTERM)


def _reset_handler() -> None:
    if signal.getsignal(signal.SIGTERM) is _exit_if_children_exist:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
    _unblock_signal()


def _unblock_signal() -> None:
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
