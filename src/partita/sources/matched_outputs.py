"""Lists the files of the outputs that a glob matches by name, where DuckDB's COPY would have written one file."""

import os
from collections import defaultdict
from collections.abc import Mapping, Sequence, Set
from contextlib import suppress
from operator import attrgetter

import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

from partita.model.errors import PlanningError
from partita.model.job import ManifestInputFile, OutputManifest
from partita.sources.errors import UnstableListingError
from partita.sources.links import resolve_reachable_paths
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
    """Returns the outputs of which an input has the real path of another match, or is a copy of one."""
    sources = [(path, source) for path, manifest in manifests.items() for source in manifest.inputs]
    inputs = [(path, file) for path, source in sources for file in source.files]
    if not inputs:
        return set()
    matches_by_file = _index_possible_copies([file for _, file in inputs], listed_paths)
    for path, manifest in manifests.items():
        for entry in filter(attrgetter("row_count"), manifest.files):
            matches_by_file[entry.path, entry.size_bytes, entry.footer_hash].add(path)
    input_paths = {tuple(file.path for file in source.files) for _, source in sources}
    real_paths = resolve_reachable_paths([listed_paths, *input_paths])
    real_directories = {path: resolve_real_path(path) for path in manifests}
    matched_paths = {*listed_paths, *map(real_paths.get, listed_paths), *real_directories.values()}
    derived_paths = set()
    for path, file in inputs:
        directory = os.path.dirname(real_path := real_paths.get(file.path, file.path))
        # An update in place has replaced the inputs in its own directory.
        is_matched = directory != real_directories[path] and matched_paths & {directory, real_path}
        keys = ((key, file.size_bytes, file.footer_hash) for key in (os.path.basename(file.path), file.modified_ns))
        if is_matched or any(matches_by_file.get(key, set()) - {path} for key in keys):
            derived_paths.add(path)
    return derived_paths


def _index_possible_copies(
    files: Sequence[ManifestInputFile], listed_paths: Set[str]
) -> defaultdict[tuple[str | int, int, str], set[str]]:
    """Returns the listed_paths that may equal one of files, by name or modification time, size and footer hash.

    A copy keeps the name. A renamed file, or the target of a link that no longer leads to it, keeps the time.
    """
    input_keys = {(key, file.size_bytes) for file in files for key in (os.path.basename(file.path), file.modified_ns)}
    paths = sorted(listed_paths)
    paths_by_file: defaultdict[tuple[str | int, int, str], set[str]] = defaultdict(set)
    for path, status in zip(paths, read_file_statuses(paths), strict=True):
        if status is None:
            continue
        for key in (os.path.basename(path), status.modified_ns):
            if (key, status.size_bytes) in input_keys:
                with suppress(FileNotFoundError, PermissionError, IsADirectoryError):  # A task reports these errors.
                    if not _is_empty(path):
                        paths_by_file[key, status.size_bytes, _hash_footer(path, status.size_bytes)].add(path)
    return paths_by_file


def _is_empty(path: str) -> bool:
    """Unrelated files without rows have equal footers. False for a footer that PyArrow cannot read."""
    try:
        return not pq.read_metadata(path).num_rows
    except (OSError, ValueError, pa.ArrowException):
        return False


def _hash_footer(path: str, size_bytes: int) -> str:
    """Returns ManifestInputFile.footer_hash. A Parquet file ends in its metadata, a uint32 length and 4 magic bytes."""
    with open(path, "rb") as stream:
        trailer_offset = stream.seek(max(size_bytes - 8, 0))
        stream.seek(max(trailer_offset - int.from_bytes(stream.read(4), "little"), 0))
        return xxhash.xxh3_64_hexdigest(stream.read())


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
