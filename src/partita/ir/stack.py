"""Lets a recursion follow a chain of shared subplans or exchanges of any length."""

import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import ParamSpec, TypeVar

_MAX_FRAME_COUNT = 500
"""The rest of the recursion limit remains for the operators and expressions of one subplan."""

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


def call_with_free_stack(
    function: Callable[Parameters, Result], *arguments: Parameters.args, **options: Parameters.kwargs
) -> Result:
    """Returns the result of function. If the stack is deep, it runs on a new thread, while the calling one waits.

    The recursion limit applies to each thread, and a higher one could overflow the native stack.
    """
    if not _is_stack_deep():
        return function(*arguments, **options)
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(function, *arguments, **options).result()


def _is_stack_deep() -> bool:
    try:
        sys._getframe(_MAX_FRAME_COUNT)
    except ValueError:
        return False
    return True
