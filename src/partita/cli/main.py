"""The `partita` command. Only the chosen command's module is imported, because start-up time is part of every run."""

import argparse
import importlib
import io
import os
import signal
import sys
from collections.abc import Sequence
from typing import NoReturn

from partita.cli.exit_codes import ExitCode, get_error_exit_code
from partita.cli.interrupts import defer_interrupts, install_interrupt_handlers, restore_interrupts
from partita.cli.terminal import print_message, reopen_closed_streams
from partita.control.thread_starts import retry_dead_threads
from partita.model.errors import PartitaError
from partita.model.version import __version__

# Each module has add_arguments(parser) and run_command(arguments).
_COMMANDS = {
    "run": ("partita.cli.commands.run", "run a job and wait for its outcome"),
    "explain": ("partita.cli.commands.explain", "show a job's stages and exchanges, or why it is refused"),
    "sql": ("partita.cli.commands.sql", "run a query and print its rows"),
    "status": ("partita.cli.commands.status", "list the jobs and workers, or describe one job"),
    "wait": ("partita.cli.commands.wait", "wait for a job's outcome"),
    "cancel": ("partita.cli.commands.cancel", "cancel a job and release its saved work"),
    "resume": ("partita.cli.commands.resume", "continue a failed job from its committed tasks"),
    "logs": ("partita.cli.commands.logs", "print a job's history and the logs of its failed attempts"),
    "verify": ("partita.cli.commands.verify", "check an output directory or a Delta table against its manifests"),
    "vacuum": ("partita.cli.commands.vacuum", "remove the files that no retained version of a Delta table needs"),
    "gc": ("partita.cli.commands.gc", "release the storage of finished and long-failed jobs"),
    "doctor": ("partita.cli.commands.doctor", "check versions, the storage mount and the connection to the driver"),
    "cluster": ("partita.cli.commands.cluster", "start or stop a driver and workers on this machine"),
    "driver": ("partita.driver.command", "run a driver, or a standby if one is active"),
    "worker": ("partita.worker.command", "run a worker"),
}


class _ArgumentParser(argparse.ArgumentParser):
    def error(self, message: str) -> NoReturn:
        print_message(f"error: {message}. See `{self.prog} --help`.")
        sys.exit(ExitCode.USAGE)


def main() -> NoReturn:
    # NumPy would otherwise start one spinning BLAS thread for each core.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    _restart_in_utf8_mode()
    retry_dead_threads()
    reopen_closed_streams()
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # PYTHONIOENCODING overrides the UTF-8 mode.
    if sys.argv[1:2] in (["driver"], ["worker"]):
        from partita.control.arguments import exit_on_stop_signals

        exit_on_stop_signals()
    else:
        install_interrupt_handlers()
    try:
        exit_code = run_command_line(sys.argv[1:])
        sys.stdout.flush()
    except BrokenPipeError:
        exit_code = 128 + signal.SIGPIPE
    except Exception as error:  # Python's own exit code, 1, would claim that the job failed.
        import traceback

        print_message(f"error: {error}" if isinstance(error, OSError) else traceback.format_exc())
        exit_code = ExitCode.INTERNAL_ERROR
    os._exit(exit_code)  # Skips the teardown of DuckDB and the interpreter. Every command has closed its resources.


def run_command_line(command_line: Sequence[str]) -> int:
    try:
        with restore_interrupts(PartitaError):
            arguments = _build_parser(command_line[0] if command_line else None).parse_args(command_line)
            return int(arguments.run_command(arguments) or 0)
    except PartitaError as error:
        print_message(f"error: {error}")
        return get_error_exit_code(error)
    except KeyboardInterrupt:
        return ExitCode.INTERRUPTED


def _restart_in_utf8_mode() -> None:
    """DuckDB and the records hold paths as UTF-8, so Python must encode them alike, in child processes too."""
    if sys.getfilesystemencoding() != "utf-8":
        os.execve(sys.executable, [sys.executable, "-Xutf8", *sys.orig_argv[1:]], {**os.environ, "PYTHONUTF8": "1"})


def _build_parser(command_name: str | None) -> argparse.ArgumentParser:
    parser = _ArgumentParser(prog="partita", description="Batch SQL over Parquet files, on embedded DuckDB.")
    parser.add_argument("--version", action="version", version=f"partita {__version__}")
    subparsers = parser.add_subparsers(title="commands", metavar="COMMAND", required=True)
    for name, (module_name, summary) in _COMMANDS.items():
        subparser = subparsers.add_parser(name, help=summary, description=summary, allow_abbrev=False)
        if name == command_name:
            with defer_interrupts():
                module = importlib.import_module(module_name)
            module.add_arguments(subparser)
            subparser.set_defaults(run_command=module.run_command)
    return parser
