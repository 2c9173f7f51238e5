"""Lists the files of the outputs that a glob matches by name, where DuckDB's COPY would have written one file."""

import os
from collections.abc import Sequence, Set

from partita.model.errors import PlanningError
from partita.sources.errors import UnstableListingError
from partita.sources.listing import Expansion, escape_glob, expand_path
from partita.sources.manifests import CommittedFile, find_committed_files
from partita.storage.interface import translate_storage_errors
from partita.storage.layout import OUTPUT_MANIFEST_NAME
from partita.storage.output_manifest import read_output_manifest
from partita.storage.posix import PosixStorage
from partita.storage.real_paths import resolve_real_path


@translate_storage_errors()
def expand_matched_outputs(expansions: Sequence[Expansion]) -> dict[str, dict[str, CommittedFile]]:
    """Returns, for each of the output_directories of one reader call, the files that no pattern lists, by path."""
    directories = {path for expansion in expansions for path in expansion.output_directories}
    if not directories:
        return {}
    listed_paths: set[str] = set()
    for expansion in expansions:
        for directory, names in expansion.names_by_directory.items():
            real_directory = resolve_real_path(directory)
            listed_paths.update(os.path.join(real_directory, name) for name in names)
    matched_paths = {os.path.abspath(path) for expansion in expansions for path in expansion.paths}
    return {path: _expand_output(path, listed_paths, matched_paths) for path in sorted(directories)}


def _expand_output(directory: str, listed_paths: Set[str], matched_paths: Set[str]) -> dict[str, CommittedFile]:
    """Both sets have the matches as absolute paths. In listed_paths, their directories are real paths."""
    absolute_directory, real_directory = os.path.abspath(directory), resolve_real_path(directory)
    manifest = read_output_manifest(PosixStorage("."), absolute_directory)
    if manifest is None or all(f"{real_directory}/{file.path}" in listed_paths for file in manifest.files):
        return {}
    input_paths = {os.path.normpath(file.path) for source in manifest.inputs for file in source.files}
    input_paths |= set(map(os.path.dirname, input_paths))
    input_paths.discard(absolute_directory)  # An update in place has replaced that input.
    if manifest.partition_by or manifest.members:
        reason = "has subdirectories"
    elif not input_paths.isdisjoint(matched_paths):
        reason = "was computed from other matches and may repeat their rows"
    else:
        expansion = expand_path(f"{escape_glob(directory)}/*.parquet", "parquet", OUTPUT_MANIFEST_NAME)
        files = find_committed_files(expansion)
        if not files:  # The manifest has disappeared.
            raise UnstableListingError(directory, "was replaced")
        paths = (path for path in expansion.paths if f"{real_directory}/{os.path.basename(path)}" not in listed_paths)
        return {path: files[path] for path in paths}
    raise PlanningError(
        f"a glob matches the output {directory}, which {reason}. To read it, add {directory}/**/*.parquet "
        "to the reader's list of paths. Otherwise, narrow the glob or move the output."
    )
