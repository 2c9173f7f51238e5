"""Errors name the options of the command. The Python API replaces those by its own parameters."""

import functools
import inspect
import re
from collections.abc import Callable
from typing import Any, TypeVar

from partita.model.errors import PartitaError

_Class = TypeVar("_Class", bound=type)
_FLAGS = ("append", "force", "full-refresh", "overwrite", "purge-deleted", "resume")
_VALUE_OPTIONS = ("job-id", "max-bad-files", "max-deleted-rows", "shards", "shuffle-seed")
_REPLACEMENTS = {
    **{f"--{name}": f"{name.replace('-', '_')}=True" for name in _FLAGS},
    **{f"--{name}": name.replace("-", "_") for name in _VALUE_OPTIONS},
    "--bucket-output-by": "repartition",
    "--output-format delta": "a Delta table",
    "--var": "a query argument",
}
_OPTION = re.compile(rf"`[^`\n]*`|(?<!\S)({'|'.join(_REPLACEMENTS)})(?![\w-])( \d+\b)?")
"""Its first alternative protects a quoted command."""


def replace_option_names(message: str) -> str:
    """Keeps a message that names both forms."""

    def replace_option(match: re.Match[str]) -> str:
        return _REPLACEMENTS[match[1]] + (match[2] or "").replace(" ", "=") if match[1] else match[0]

    return message if " in Python" in message else _OPTION.sub(replace_option, message.replace(" (--resume)", ""))


def use_parameter_names(cls: _Class) -> _Class:
    """Applies replace_option_names to the errors of all public methods."""
    for name, method in list(vars(cls).items()):
        if inspect.isfunction(method) and not name.startswith("_"):
            setattr(cls, name, _wrap_method(method))
    return cls


def _wrap_method(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call_method(*arguments: Any, **options: Any) -> Any:
        try:
            return method(*arguments, **options)
        except PartitaError as error:
            error.args = tuple(replace_option_names(item) if isinstance(item, str) else item for item in error.args)
            raise

    return call_method
