"""Finds the listed files that belong to a job's own output, by the identity of directories, files and commits."""

import os
from collections.abc import Iterable, Sequence

from partita.files.posix.identity import DirectoryIdentifier
from partita.files.posix.real_paths import resolve_real_path
from partita.model.job import OUTPUT_MANIFEST_NAME, OutputManifest
from partita.model.plan import InputFile
from partita.sources.versions import read_metadata
from partita.storage.interface import translate_storage_errors


@translate_storage_errors()
def select_output_directories(directories: Iterable[str], output_path: str) -> set[str]:
    """Returns those that are the output or lie below it."""
    identifier = DirectoryIdentifier()
    identity = identifier.identify_path(output_path)
    return {path for path in directories if identity in identifier.identify_ancestors(path or "/")}


@translate_storage_errors()
def select_output_files(files: Sequence[InputFile], output_path: str, manifest: OutputManifest) -> set[str]:
    """Returns the paths that have the name of a file of manifest's commit, or that are links into the output.

    Comparing sizes first saves resolving every path.
    """
    names = {os.path.basename(file.path) for file in manifest.files if manifest.commit_id in file.path}
    metadata = read_metadata([f"{output_path}/{OUTPUT_MANIFEST_NAME}"], skips_missing=True)
    sizes = {file.size_bytes for file in manifest.files} | {item.version.size_bytes for item in metadata.values()}
    target_directories = {
        file.path: os.path.dirname(resolve_real_path(file.path))
        for file in files
        if file.planned_version and file.planned_version.size_bytes in sizes
    }
    own_directories = select_output_directories(set(target_directories.values()), output_path)
    return {
        file.path
        for file in files
        if os.path.basename(file.path) in names or target_directories.get(file.path) in own_directories
    }
