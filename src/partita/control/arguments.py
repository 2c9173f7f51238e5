"""The command line that the driver and the worker share."""

import argparse
import os
import signal
import sys
from collections.abc import Callable
from typing import NoReturn

from partita.control.thread_starts import retry_dead_threads
from partita.model.errors import PartitaError, UsageError
from partita.storage.directory_identity import DirectoryIdentity

STORAGE_VARIABLE = "PARTITA_STORAGE"
FROM_PARENT = "-"
"""As --storage: read the directory as one line from standard input, and exit when standard input closes."""


def add_node_arguments(parser: argparse.ArgumentParser) -> None:
    default = os.environ.get(STORAGE_VARIABLE) or None
    parser.add_argument(
        "--storage",
        type=lambda text: text if text == FROM_PARENT else parse_storage_directory(text),
        default=default,
        required=default is None,
        metavar="DIR",
        help=f"the cluster's shared storage directory (default: ${STORAGE_VARIABLE})",
    )
    parser.add_argument(
        "--log-level", choices=("debug", "info", "warning", "error"), default="info", help="debug logs every attempt"
    )


def read_storage_directory(argument: str) -> tuple[str, DirectoryIdentity | None]:
    """Returns an absolute path and, for a local run, the directory's identity. Does not touch the mount."""
    if argument != FROM_PARENT:
        return os.path.abspath(argument), None
    if not (line := os.fsdecode(sys.stdin.buffer.readline().removesuffix(b"\n"))):
        raise SystemExit(0)
    path, _, identity_text = line.partition("\0")
    return os.path.abspath(path), DirectoryIdentity.parse_text(identity_text) if identity_text else None


def parse_storage_directory(text: str) -> str:
    if not text or "://" in text:
        raise argparse.ArgumentTypeError(f"{text!r} is not a directory on a mounted file system")
    return os.path.abspath(os.path.expanduser(text))


def parse_positive_integer(text: str) -> int:
    if not (text.isascii() and text.isdigit() and int(text) > 0):
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)


def exit_on_stop_signals() -> None:
    """For the start of a node, until its event loop handles the signals. Its children exit when their sockets close."""
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: os._exit(0))


def run_module(
    name: str,
    add_arguments: Callable[[argparse.ArgumentParser], None],
    run_command: Callable[[argparse.Namespace], int],
) -> NoReturn:
    """The entry point of `python -m NAME`, which starts faster than the full command."""
    exit_on_stop_signals()
    retry_dead_threads()
    parser = argparse.ArgumentParser(prog=f"python -m {name}")
    add_arguments(parser)
    try:
        exit_code = run_command(parser.parse_args())
    except PartitaError as error:
        print(f"error: {error}", file=sys.stderr, flush=True)
        exit_code = 2 if isinstance(error, UsageError) else 1
    os._exit(exit_code)  # A normal exit would wait for storage threads, which may be blocked on a hung mount.
