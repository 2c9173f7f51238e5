"""Gives a function's calls the program's working directory and arguments. A process serves one job's functions."""

import os
import sys
from collections.abc import Sequence
from functools import cache, partial
from pathlib import Path
from types import FrameType
from typing import Any

from partita.model.errors import UsageError
from partita.udf.calls import call_state
from partita.udf.modules import get_module_kind
from partita.udf.sources import create_mirror_directory, is_importing

_LISTING_EVENTS = ("os.listdir", "os.scandir", "pathlib.Path.glob", "pathlib.Path.rglob")


def enter_call_context(working_directory: str, arguments: Sequence[str] | None) -> None:
    if arguments is not None:
        sys.argv = list(arguments)
    try:
        os.chdir(working_directory)
    except OSError as error:
        _enter_placeholder(working_directory, str(error.strerror))


@cache
def _enter_placeholder(working_directory: str, cause: str) -> None:
    """Enters an empty directory, which tells the paths that derive from the working directory from all others.

    glob and ConfigParser.read take an OSError for an absent file, so a read must raise something else.
    """
    prefix = create_mirror_directory()
    os.makedirs(prefix + working_directory, exist_ok=True)
    os.chdir(prefix + working_directory)
    sys.addaudithook(partial(_check_event, prefix, working_directory, cause))


def _check_event(prefix: str, working_directory: str, cause: str, event: str, arguments: tuple[Any, ...]) -> None:
    if not (event in _LISTING_EVENTS or (event == "open" and "r" in (arguments[1] or ""))):
        return
    if isinstance(arguments[0], int):
        return
    path = Path(os.path.abspath(os.fsdecode(arguments[0] or ".")))
    placeholder = Path(prefix + working_directory)
    if not path.is_relative_to(prefix) or (path.exists() and not placeholder.is_relative_to(path)):
        return  # The function has created whatever exists there, apart from placeholder and its parents.
    if not is_importing() and _is_called_by_program(sys._getframe(1)):
        call_state.refusal = UsageError(
            f"the function reads the relative path {os.path.relpath(path, placeholder)}, but a worker cannot enter the "
            f"program's working directory {working_directory} ({cause}). "
            "Read the file at import, or use an absolute path that every worker can read."
        )
        raise call_state.refusal


def _is_called_by_program(frame: FrameType | None) -> bool:
    """Packages look for optional files in the working directory, and do without them."""
    while frame and str(frame.f_globals.get("__name__")).partition(".")[0] in sys.stdlib_module_names:
        frame = frame.f_back
    return frame is not None and get_module_kind(str(frame.f_globals.get("__name__"))) != "installed"
