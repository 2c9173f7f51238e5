"""Fails the call in which a function's own code reads below a directory of the program that the worker lacks."""

import os
import sys
from pathlib import Path
from types import FrameType
from typing import Any

from partita.model.errors import UsageError
from partita.udf.calls import call_state
from partita.udf.modules import get_module_kind

_LISTING_EVENTS = (
    *("os.listdir", "os.scandir", "os.walk"),
    *("pathlib.Path.glob", "pathlib.Path.rglob", "pathlib.Path.walk"),
)
_SEARCHING_MODULES = ("importlib._bootstrap_external", "importlib.metadata", "pkgutil", "zipimport")
"""They list each entry of sys.path."""


def get_read_path(event: str, arguments: tuple[Any, ...]) -> Path | None:
    """Returns the absolute path that an audit event reads or lists.

    The interpreter looks for the source line of a SyntaxError without flags, also under a name such as <unknown>.
    """
    is_read = event == "open" and "r" in (arguments[1] or "") and arguments[2]
    if not (is_read or event in _LISTING_EVENTS) or isinstance(arguments[0], int):
        return None
    return Path(os.path.abspath(os.fsdecode(arguments[0] or ".")))


def refuse_read(path: Path, directory: str, cause: str) -> None:
    """Called by an audit hook, with the program's paths. Hidden files are the worker's own.

    glob and ConfigParser.read take an OSError for an absent file, so this raises something else.
    """
    is_hidden = any(part.startswith(".") and part != ".." for part in Path(os.path.relpath(path, directory)).parts)
    if not is_hidden and _is_called_by_program(sys._getframe(2)):
        call_state.refusal = UsageError(
            f"the function reads {path}, but a worker cannot use the program's directory {directory} ({cause}). "
            "Read the file at import, or use an absolute path that every worker can read."
        )
        raise call_state.refusal


def _is_called_by_program(frame: FrameType | None) -> bool:
    """Packages and imports look for optional files, and do without them."""
    while frame and (name := str(frame.f_globals.get("__name__"))).partition(".")[0] in sys.stdlib_module_names:
        if name.startswith(_SEARCHING_MODULES):
            return False
        frame = frame.f_back
    return frame is not None and get_module_kind(name) != "installed"
