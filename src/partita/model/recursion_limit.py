"""Raises the interpreter's recursion limit for the planner, and remembers the limit that the program has set."""

import sys

_replaced_limits: dict[int, int] = {}
"""By the limit that has replaced them."""


def raise_recursion_limit(min_limit: int) -> None:
    if (limit := sys.getrecursionlimit()) < min_limit:
        _replaced_limits[min_limit] = limit
        sys.setrecursionlimit(min_limit)


def get_program_recursion_limit() -> int:
    return _replaced_limits.get(sys.getrecursionlimit(), sys.getrecursionlimit())
