"""Lists the files of the outputs that a glob matches by name, where DuckDB's COPY would have written one file."""

import functools
import os
from collections import defaultdict
from collections.abc import Mapping, Sequence, Set
from contextlib import suppress
from operator import attrgetter

import xxhash

from partita.model.errors import PlanningError
from partita.model.job import ManifestInputFile, OutputManifest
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
    """Returns the outputs that were computed from another match. A moved input keeps its name, size and footer."""
    inputs = [(path, file) for path, item in manifests.items() for source in item.inputs for file in source.files]
    matches_by_file = _index_possible_copies([file for _, file in inputs], listed_paths)
    for path, manifest in manifests.items():
        for entry in filter(attrgetter("row_count"), manifest.files):
            matches_by_file[entry.path, entry.size_bytes, entry.footer_hash].add(path)
    resolve_directory, derived_paths = functools.cache(_resolve_input_directory), set()
    real_directories = {path: resolve_real_path(path) for path in manifests}
    real_paths = {*listed_paths, *real_directories.values()}
    matched_names = {*map(os.path.basename, (*real_paths, *manifests)), *(name for name, _, _ in matches_by_file)}
    for path, file in inputs:
        directory, name = os.path.split(file.path)
        if matched_names.isdisjoint((name, os.path.basename(directory))):  # Its mount may block every system call.
            continue
        directory = resolve_directory(directory)
        if directory == real_directories[path]:  # An update in place has replaced that input.
            continue
        copy_paths = matches_by_file[name, file.size_bytes, file.footer_hash] - {path}
        if copy_paths or real_paths & {directory, os.path.join(directory, name)}:
            derived_paths.add(path)
    return derived_paths


def _index_possible_copies(
    files: Sequence[ManifestInputFile], listed_paths: Set[str]
) -> defaultdict[tuple[str, int, str], set[str]]:
    """Returns the listed_paths that have the name and size of one of files, by name, size and footer hash."""
    sizes_by_name: dict[str, set[int]] = defaultdict(set)
    for file in files:
        sizes_by_name[os.path.basename(file.path)].add(file.size_bytes)
    paths = sorted(path for path in listed_paths if os.path.basename(path) in sizes_by_name)
    paths_by_file: defaultdict[tuple[str, int, str], set[str]] = defaultdict(set)
    for path, status in zip(paths, read_file_statuses(paths), strict=True):
        if status and status.size_bytes in sizes_by_name[name := os.path.basename(path)]:
            with suppress(FileNotFoundError, PermissionError):  # A task reports these errors.
                paths_by_file[name, status.size_bytes, _hash_footer(path, status.size_bytes)].add(path)
    return paths_by_file


def _hash_footer(path: str, size_bytes: int) -> str:
    """Returns ManifestInputFile.footer_hash. A Parquet file ends in its metadata, a uint32 length and 4 magic bytes."""
    with open(path, "rb") as stream:
        trailer_offset = stream.seek(max(size_bytes - 8, 0))
        stream.seek(max(trailer_offset - int.from_bytes(stream.read(4), "little"), 0))
        return xxhash.xxh3_64_hexdigest(stream.read())


def _resolve_input_directory(directory: str) -> str:
    try:
        return resolve_real_path(directory)
    except OSError:  # The job does not need that mount, because all its matches were resolved.
        return directory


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
