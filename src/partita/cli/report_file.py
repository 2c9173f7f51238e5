"""The file of --report."""

from contextlib import suppress
from pathlib import Path


def remove_earlier_report(path: str | Path | None) -> None:
    """A command that ends without an outcome must not leave that of another job. A link may lead to a stream."""
    with suppress(OSError):  # Writing the report warns of a missing permission.
        if path is not None and Path(path).is_file() and not Path(path).is_symlink():
            Path(path).unlink()
