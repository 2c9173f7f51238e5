"""Writes results to standard output and messages to standard error."""

import os
import sys
import time
from collections.abc import Sequence
from contextlib import suppress

# Paths, SQL and data values appear in messages, and must not act as terminal control sequences.
_CONTROL_ESCAPES = {code: f"\\x{code:02x}" for code in (*range(0x20), *range(0x7F, 0xA0)) if chr(code) not in "\n\t"}


def reopen_closed_streams() -> None:
    """Python sets a closed standard stream to None, and the next opened file would take its descriptor."""
    for name in ("stdin", "stdout", "stderr"):
        if getattr(sys, name) is None:
            descriptor = os.open(os.devnull, os.O_RDWR)
            os.set_inheritable(descriptor, True)
            setattr(sys, name, os.fdopen(descriptor, "r+", closefd=False))


def escape_control_characters(text: str) -> str:
    return text.replace("\r\n", "\n").translate(_CONTROL_ESCAPES).encode(errors="backslashreplace").decode()


def print_result(text: str) -> None:
    print(escape_control_characters(text), flush=True)


def print_message(text: str) -> None:
    """A closed terminal or log pipe must not change the outcome of a run."""
    with suppress(OSError):
        print(escape_control_characters(text), file=sys.stderr, flush=True)


def print_outcome(text: str) -> None:
    """Like print_result, for a command whose exit code must report the job's outcome even if nobody reads it."""
    try:
        print_result(text)
    except OSError as error:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        if not isinstance(error, BrokenPipeError):
            print_message(f"warning: cannot write to standard output: {error.strerror}")


def format_json(value: object) -> str:
    """The result is printable ASCII, which escape_control_characters and every locale leave unchanged."""
    import json

    import msgspec

    text = json.dumps(msgspec.to_builtins(value, str_keys=True))
    return json.dumps(json.loads(text, parse_constant=lambda _: None), indent=2)  # JSON has no NaN or Infinity.


def format_time(unix_time: float | None) -> str:
    return "-" if unix_time is None else time.strftime("%Y-%m-%d %H:%M:%S %Z", time.localtime(unix_time))


def format_table(header: Sequence[str], rows: Sequence[Sequence[object]]) -> str:
    cells = [list(header), *([str(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    return "\n".join(
        "  ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)).rstrip() for row in cells
    )
