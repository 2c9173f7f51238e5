"""Lists the files of the outputs that a glob matches by name, where DuckDB's COPY would have written one file."""

import os
from collections.abc import Sequence

from partita.files.posix.real_paths import resolve_real_path
from partita.model.errors import PlanningError
from partita.model.paths import make_absolute_path
from partita.sources.errors import UnstableListingError
from partita.sources.listing import Expansion, escape_glob, expand_path, infer_format
from partita.sources.manifests import CommittedFile, find_committed_files
from partita.storage.interface import translate_storage_errors
from partita.storage.layout import OUTPUT_MANIFEST_NAME
from partita.storage.output_manifest import read_output_manifest
from partita.storage.trees import open_tree


@translate_storage_errors()
def expand_matched_outputs(
    expansions: Sequence[Expansion], own_path: str, allows_removed_files: bool
) -> dict[str, dict[str, CommittedFile]]:
    """Returns the files of each of the output_directories of one reader call, by path. own_path is the job's output.

    An output has none here if the call lists them all. Otherwise its glob may match only outputs, and the job's own
    output only alone, because an output may repeat the rows of the files beside it.
    """
    if not any(expansion.output_directories for expansion in expansions):
        return {}
    listed_paths = {
        os.path.join(real_directory, name)
        for expansion in expansions
        for directory, names in expansion.names_by_directory.items()
        for real_directory in [resolve_real_path(directory)]
        for name in names
    }
    real_own_path = own_path and resolve_real_path(own_path)
    outputs: dict[str, dict[str, CommittedFile]] = {}
    for expansion in expansions:
        other_files = [path for path in expansion.paths if path not in expansion.output_directories]
        for directory in sorted(expansion.output_directories):
            manifest = read_output_manifest(open_tree(directory), make_absolute_path(directory))
            real_directory, outputs[directory] = resolve_real_path(directory), {}
            if manifest is None or all(f"{real_directory}/{file.path}" in listed_paths for file in manifest.files):
                continue
            if manifest.partition_by or manifest.members:
                raise _build_refusal(expansion, directory, ", which has subdirectories")
            other_paths = expansion.paths if real_directory == real_own_path else other_files
            for path in (path for path in other_paths if path != directory):
                raise _build_refusal(expansion, directory, f" and also {path}, whose rows it may repeat")
            files = _list_output_files(directory, manifest.files[0].path, allows_removed_files).items()
            outputs[directory] = {
                path: file for path, file in files if f"{real_directory}/{os.path.basename(path)}" not in listed_paths
            }
    return outputs


def _list_output_files(directory: str, file_name: str, allows_removed_files: bool) -> dict[str, CommittedFile]:
    """file_name is that of one of them."""
    file_format, extension = infer_format(file_name) or "parquet", file_name.partition(".")[2]
    expansion = expand_path(f"{escape_glob(directory)}/*.{extension}", file_format, OUTPUT_MANIFEST_NAME)
    files = find_committed_files(expansion, file_format, None, allows_removed_files)
    if not files and (expansion.paths or not allows_removed_files):  # The manifest has disappeared.
        raise UnstableListingError(directory, "was replaced")
    return {path: files[path] for path in expansion.paths}


def _build_refusal(expansion: Expansion, directory: str, reason: str) -> PlanningError:
    names = "*.parquet" if infer_format(directory) == "parquet" else "part-*"
    return PlanningError(
        f"the glob {expansion.glob} matches the output {directory}{reason}. To read that output, add "
        f"{directory}/**/{names} to the reader's list of paths. Otherwise, narrow the glob or move the output."
    )
