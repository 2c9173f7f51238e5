"""Refuses inputs that are symbolic links without a target, which DuckDB's glob would silently skip."""

import os
from collections.abc import Iterable
from contextlib import suppress

from partita.model.errors import PlanningError


def refuse_dangling_links(paths: Iterable[str]) -> None:
    """A path may end in a slash."""
    for path in paths:
        link, target = path.rstrip("/"), "a target"
        with suppress(OSError):  # The link may have been removed since the listing.
            target = os.readlink(link)
        raise PlanningError(
            f"the input {link} is a symbolic link to {target}, which does not exist: "
            "restore the target or remove the link"
        )
