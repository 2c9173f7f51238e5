"""Finds out whether a query reads the output that its job replaces."""

import os
import re
from collections.abc import Iterable

from partita.duckdb_adapter.script import Script
from partita.model.plan import InputFile, Source
from partita.sources.listing import match_glob

_OUTPUT_FILE_NAME = "part-00000-0123456789abcdef_train.parquet"
_GLOB_CHARACTER = re.compile(r"[*?\[]")


def select_output_directories(directories: Iterable[str], output_path: str) -> set[str]:
    prefix = f"{os.path.realpath(output_path)}/"
    return {path for path in directories if f"{os.path.realpath(path or '/')}/".startswith(prefix)}


def select_output_links(files: Iterable[InputFile], output_path: str, output_sizes: set[int]) -> set[str]:
    """Returns the paths that are symbolic links to files of the output. Comparing sizes first saves a call for each."""
    prefix = f"{os.path.realpath(output_path)}/"
    paths = (file.path for file in files if file.planned_version and file.planned_version.size_bytes in output_sizes)
    return {path for path in paths if os.path.islink(path) and os.path.realpath(path).startswith(prefix)}


def may_match_output(source: Source, script: Script) -> bool:
    """Whether the patterns of source would list a file of the script's Parquet output, if that existed."""
    if source.call is None or source.format != "parquet":
        return False
    directories = [os.path.realpath(output.output_path) for output in script.outputs]
    return any(_match_directory(pattern, directory) for pattern in source.call.patterns for directory in directories)


def _match_directory(pattern: str, directory: str) -> bool:
    """pattern is absolute, and directory is a real path."""
    components = os.path.normpath(pattern).split("/")
    literals = [re.sub(r"\[([*?\[])\]", r"\1", component) for component in components]
    is_glob = [bool(_GLOB_CHARACTER.search(re.sub(r"\[[*?\[]\]", "", component))) for component in components]
    literal_count = is_glob.index(True) if any(is_glob) else len(components)
    root = os.path.realpath("/".join(literals[:literal_count]) or "/")
    if os.path.commonpath([root, directory]) != root:
        return False
    if literal_count == len(components):  # A directory stands for all files below it.
        return True
    glob = "/".join(components[literal_count:])
    paths = [f"{directory}/{_OUTPUT_FILE_NAME}", *[directory] * directory.endswith(".parquet")]
    return any(match_glob(glob, os.path.relpath(path, root)) for path in paths if path != root)
