"""Gives a function's calls the program's working directory and arguments. A process serves one job's functions."""

import os
import sys
from collections.abc import Sequence
from functools import cache, partial
from pathlib import Path
from typing import Any

from partita.udf.read_guard import get_read_path, refuse_read
from partita.udf.sources import create_mirror_directory, is_importing


def enter_call_context(working_directory: str, arguments: Sequence[str] | None) -> None:
    if arguments is not None:
        sys.argv = list(arguments)
    try:
        os.chdir(working_directory)
    except OSError as error:
        _enter_placeholder(working_directory, str(error.strerror))


@cache
def _enter_placeholder(working_directory: str, cause: str) -> None:
    """Enters an empty directory, which tells the paths that derive from the working directory from all others."""
    prefix = create_mirror_directory()
    os.makedirs(prefix + working_directory, exist_ok=True)
    os.chdir(prefix + working_directory)
    sys.addaudithook(partial(_check_event, prefix, working_directory, cause))


def _check_event(prefix: str, working_directory: str, cause: str, event: str, arguments: tuple[Any, ...]) -> None:
    """The function has created whatever exists below working_directory or its placeholder."""
    if not (path := get_read_path(event, arguments)) or is_importing():
        return
    if path.is_relative_to(prefix):
        original = "/" / path.relative_to(prefix)
    elif path.is_relative_to(working_directory):  # A module has computed it at import.
        original = path
    else:
        return
    if Path(working_directory).is_relative_to(original) or not os.path.exists(path):
        refuse_read(original, working_directory, cause)
