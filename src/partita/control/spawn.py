"""Starts a module of this package as a child process. Imports little, because every run waits for it."""

import gc
import io
import os
import runpy
import signal
import subprocess
import sys
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any, NoReturn

_FORK_UNSAFE_MODULES = ("asyncio", "duckdb", "numpy", "pyarrow")
"""They hold threads or an event loop, or have already read the environment."""
_SAFE_PATH = sys.path[0 if sys.flags.safe_path else 1 :]
"""sys.path as under -P."""


def build_module_command(module_name: str, arguments: Sequence[str]) -> list[str]:
    """-P keeps modules in the working directory from shadowing those that the child imports."""
    return [sys.executable, "-P", "-m", module_name, *arguments]


def start_module(
    module_name: str, arguments: Sequence[str], variables: Mapping[str, str], *, may_skip_exec: bool, **options: Any
) -> subprocess.Popen[bytes]:
    """Runs `python -m module_name` with additional environment variables. options are those of subprocess.Popen.

    With may_skip_exec, the forked child keeps this interpreter if that is safe, which saves its start and imports.
    Only Partita's own commands may pass it, because the state of another program is unknown.
    """
    if may_skip_exec and _is_fork_safe():
        options |= {"preexec_fn": partial(_run_module, module_name, arguments, variables), "restore_signals": False}
    return subprocess.Popen(build_module_command(module_name, arguments), env={**os.environ, **variables}, **options)


def _is_fork_safe() -> bool:
    """The threading module would not count the threads of native libraries."""
    return len(os.listdir("/proc/self/task")) == 1 and sys.modules.keys().isdisjoint(_FORK_UNSAFE_MODULES)


def _run_module(module_name: str, arguments: Sequence[str], variables: Mapping[str, str]) -> NoReturn:
    """Replaces the exec of Popen, which has already redirected the standard streams."""
    exit_code = 1
    try:
        gc.freeze()  # A finalizer of the parent's objects would close a descriptor that has been reused.
        gc.enable()
        # This also closes the pipe on which Popen waits for the exec.
        os.closerange(3, max(map(int, os.listdir("/proc/self/fd"))) + 1)
        if callable(signal.getsignal(signal.SIGTERM)):
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        os.environ.update(variables)
        sys.path[:] = _SAFE_PATH
        sys.argv[1:] = arguments
        sys.stdin, sys.stdout, sys.stderr = (
            io.TextIOWrapper(io.FileIO(descriptor, mode, closefd=False), errors="backslashreplace", write_through=True)
            for descriptor, mode in enumerate("rww")
        )
        runpy.run_module(module_name, run_name="__main__", alter_sys=True)
        exit_code = 0
    except SystemExit as error:
        exit_code = int(error.code or 0)
    except BaseException:
        sys.excepthook(*sys.exc_info())
    finally:
        os._exit(exit_code)
