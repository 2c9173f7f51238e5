"""The decorator for the file of `--functions`. Workers import that file, so this module imports little."""

from collections.abc import Callable, Sequence
from typing import Any, TypeVar

from partita.model.errors import UsageError

OPTIONS_ATTRIBUTE = "partita_function_options"
_OPTION_NAMES = (
    "kind",
    "files",
    "version",
    "timeout",
    "on_error",
    "max_error_share",
    "memory",
    "resources",
    "batch_size",
    "cache",
)

Function = TypeVar("Function", bound=Callable[..., Any])


def declare_function(
    parameter_types: Sequence[str] | None = None, return_type: str | None = None, **options: Any
) -> Callable[[Function], Function]:
    """Gives a function of a `--functions` file the types and options of Session.create_function."""
    if callable(parameter_types):
        raise UsageError("declare_function needs parentheses: write @partita.declare_function(...)")
    for name in options.keys() - _OPTION_NAMES:
        raise UsageError(f"declare_function has no option {name}: use {', '.join(_OPTION_NAMES)}")

    def add_options(function: Function) -> Function:
        setattr(function, OPTIONS_ATTRIBUTE, {"parameter_types": parameter_types, "return_type": return_type} | options)
        return function

    return add_options
