"""The fork server imports this module, so that each executor inherits the libraries and an open database."""

import ctypes
import signal

from partita.control.start_up import freeze_new_objects, run_during_block

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3

# A terminal or a service manager signals the whole process group, but the supervisor decides when attempts end.
signal.signal(signal.SIGINT, signal.SIG_IGN)
signal.signal(signal.SIGTERM, signal.SIG_IGN)

# DuckDB's Arrow buffers come from malloc, which would return each one to the kernel.
ctypes.CDLL(None).mallopt(_M_MMAP_THRESHOLD, 32 << 20)
ctypes.CDLL(None).mallopt(_M_TRIM_THRESHOLD, 64 << 20)

with freeze_new_objects():
    from partita.execution.session import warm_up

    with run_during_block(warm_up):
        import partita.worker.executor  # noqa: F401
