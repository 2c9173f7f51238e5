"""Lists the files of the outputs that a glob matches by name, where DuckDB's COPY would have written one file."""

import os
from collections.abc import Sequence, Set
from pathlib import PurePath

from partita.model.errors import PlanningError
from partita.sources.listing import Expansion, escape_glob, expand_path
from partita.storage.layout import OUTPUT_MANIFEST_NAME
from partita.storage.output_manifest import read_output_manifest
from partita.storage.posix import PosixStorage

_NO_FILES = Expansion([], {})


def expand_matched_outputs(expansions: Sequence[Expansion]) -> dict[str, Expansion]:
    """Has an entry for each of the output_directories of one reader call. One that a pattern enters adds no files."""
    directories = {path for expansion in expansions for path in expansion.output_directories}
    if not directories:
        return {}
    parents = {PurePath(os.path.realpath(path)) for expansion in expansions for path in expansion.names_by_directory}
    entered_directories = {str(directory) for parent in parents for directory in (parent, *parent.parents)}
    matched_paths = {os.path.abspath(path) for expansion in expansions for path in expansion.paths}
    return {
        path: _NO_FILES if os.path.realpath(path) in entered_directories else _expand_output(path, matched_paths)
        for path in sorted(directories)
    }


def _expand_output(directory: str, matched_paths: Set[str]) -> Expansion:
    """matched_paths are absolute."""
    manifest = read_output_manifest(PosixStorage("."), os.path.abspath(directory))
    if manifest is None:
        return _NO_FILES
    input_paths = (os.path.normpath(file.path) for source in manifest.inputs for file in source.files)
    if manifest.partition_by or manifest.members:
        reason = "has subdirectories"
    elif any(path in matched_paths or os.path.dirname(path) in matched_paths for path in input_paths):
        reason = "was computed from other matches and may repeat their rows"
    else:
        return expand_path(f"{escape_glob(directory)}/*.parquet", "parquet", OUTPUT_MANIFEST_NAME)
    raise PlanningError(
        f"a glob matches the output {directory}, which {reason}. To read it, add {directory}/**/*.parquet "
        "to the reader's list of paths. Otherwise, narrow the glob or move the output."
    )
