"""Lists the files of the outputs that a glob matches by name, where DuckDB's COPY would have written one file."""

import functools
import os
from collections import defaultdict
from collections.abc import Mapping, Sequence, Set
from operator import attrgetter

from partita.model.errors import PlanningError
from partita.model.job import OutputManifest
from partita.sources.errors import UnstableListingError
from partita.sources.listing import Expansion, escape_glob, expand_path
from partita.sources.manifests import CommittedFile, find_committed_files
from partita.sources.versions import read_file_statuses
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
    manifests = {path: read_output_manifest(PosixStorage("."), os.path.abspath(path)) for path in sorted(directories)}
    derived_paths = _find_derived_outputs({path: item for path, item in manifests.items() if item}, listed_paths)
    return {path: _expand_output(path, item, listed_paths, path in derived_paths) for path, item in manifests.items()}


def _find_derived_outputs(manifests: Mapping[str, OutputManifest], listed_paths: Set[str]) -> set[str]:
    """Returns the outputs that were computed from another match. A moved or copied input keeps its name and size."""
    inputs = [(path, file) for path, item in manifests.items() for source in item.inputs for file in source.files]
    input_names = {os.path.basename(file.path) for _, file in inputs}
    paths = sorted(path for path in listed_paths if os.path.basename(path) in input_names)
    matches_by_file: dict[tuple[str, int], set[str]] = defaultdict(set)
    for path, status in zip(paths, read_file_statuses(paths), strict=True):
        if status:
            matches_by_file[os.path.basename(path), status.size_bytes].add(path)
    for path, manifest in manifests.items():
        for entry in filter(attrgetter("row_count"), manifest.files):
            matches_by_file[entry.path, entry.size_bytes].add(path)
    resolve_directory, derived_paths = functools.cache(resolve_real_path), set()
    real_paths = {*listed_paths, *map(resolve_directory, manifests)}
    for path, file in inputs:
        directory, name = resolve_directory(os.path.dirname(file.path)), os.path.basename(file.path)
        if directory == resolve_directory(path):  # An update in place has replaced that input.
            continue
        if real_paths & {directory, os.path.join(directory, name)} or matches_by_file[name, file.size_bytes] - {path}:
            derived_paths.add(path)
    return derived_paths


def _expand_output(
    directory: str, manifest: OutputManifest | None, listed_paths: Set[str], is_derived: bool
) -> dict[str, CommittedFile]:
    """listed_paths are the matches, with real paths as their directories."""
    real_directory = resolve_real_path(directory)
    if manifest is None or all(f"{real_directory}/{file.path}" in listed_paths for file in manifest.files):
        return {}
    if manifest.partition_by or manifest.members:
        reason = "has subdirectories"
    elif is_derived:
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
