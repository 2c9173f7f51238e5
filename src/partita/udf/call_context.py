"""Gives a function's calls the program's working directory and arguments. A process serves one job's functions."""

import os
import sys
from collections.abc import Sequence
from functools import cache, partial
from types import FrameType
from typing import Any

from partita.model.errors import PermanentTaskError
from partita.udf.modules import get_module_kind
from partita.udf.sources import is_importing

_LISTING_EVENTS = ("os.listdir", "os.scandir", "pathlib.Path.glob", "pathlib.Path.rglob")


def enter_call_context(working_directory: str, arguments: Sequence[str] | None) -> None:
    if arguments is not None:
        sys.argv = list(arguments)
    try:
        os.chdir(working_directory)
    except OSError as error:
        _refuse_relative_paths(f"cannot enter the program's working directory {working_directory} ({error.strerror})")


@cache
def _refuse_relative_paths(cause: str) -> None:
    """glob and ConfigParser.read take an OSError for an absent file, so a read must raise something else."""
    sys.addaudithook(partial(_check_event, cause))


def _check_event(cause: str, event: str, arguments: tuple[Any, ...]) -> None:
    if not (event in _LISTING_EVENTS or (event == "open" and "r" in (arguments[1] or ""))):
        return
    if isinstance(arguments[0], int) or os.path.isabs(path := os.fsdecode(arguments[0] or ".")):
        return
    if not is_importing() and _is_called_by_program(sys._getframe(1)):
        raise PermanentTaskError(
            f"the function reads the relative path {path}, but a worker {cause}. "
            "Read the file at import, or use an absolute path that every worker can read."
        )


def _is_called_by_program(frame: FrameType | None) -> bool:
    """Packages look for optional files in the working directory, and do without them."""
    while frame and str(frame.f_globals.get("__name__")).partition(".")[0] in sys.stdlib_module_names:
        frame = frame.f_back
    return frame is not None and get_module_kind(str(frame.f_globals.get("__name__"))) != "installed"
