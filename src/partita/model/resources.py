"""Named resources. The command imports this before it starts a local cluster, so it must not import msgspec."""

import re
from collections.abc import Mapping

from partita.model.errors import UsageError

Resources = tuple[tuple[str, int], ...]
"""Sorted pairs of a resource's name, such as "gpu", and a number of its units."""
_MAX_UNIT_COUNT = 4096


def check_resources(resources: Mapping[str, int]) -> Resources:
    """Raises UsageError for an invalid name or count."""
    for name, count in resources.items():
        if not (isinstance(name, str) and re.fullmatch(r"[a-z][a-z0-9_]{0,63}", name)):
            raise UsageError(f"the resource name {name!r} must start with a-z, and have up to 64 of a-z, 0-9 and _")
        if type(count) is not int or not 0 < count <= _MAX_UNIT_COUNT:
            raise UsageError(f"the count of {name} is {count!r}: it must be an integer from 1 to {_MAX_UNIT_COUNT}")
    return tuple(sorted(resources.items()))
