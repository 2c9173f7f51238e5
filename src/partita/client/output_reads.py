"""Finds out whether a query reads the output that its job replaces."""

import os
from collections.abc import Iterable

from partita.model.plan import InputFile


def select_output_directories(directories: Iterable[str], output_path: str) -> set[str]:
    prefix = f"{os.path.realpath(output_path)}/"
    return {path for path in directories if f"{os.path.realpath(path or '/')}/".startswith(prefix)}


def select_output_links(files: Iterable[InputFile], output_path: str, output_sizes: set[int]) -> set[str]:
    """Returns the paths that are symbolic links to files of the output. Comparing sizes first saves a call for each."""
    prefix = f"{os.path.realpath(output_path)}/"
    paths = (file.path for file in files if file.planned_version and file.planned_version.size_bytes in output_sizes)
    return {path for path in paths if os.path.islink(path) and os.path.realpath(path).startswith(prefix)}
