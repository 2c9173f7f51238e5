"""Finds the listed files that belong to a job's own output, by the identity of directories, files and commits."""

import functools
import os
from collections.abc import Iterable, Sequence

from partita.files.posix.identity import DirectoryIdentifier, read_inode_number
from partita.files.posix.metadata import map_entries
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
    results = map_entries(lambda path: identity in identifier.identify_ancestors(path or "/"), set(directories))
    return {path for path, is_inside in results.items() if is_inside}


@translate_storage_errors()
def select_output_files(files: Sequence[InputFile], output_path: str, manifest: OutputManifest) -> set[str]:
    """Returns the paths of the files of manifest's commit, through any mount, and of links into the output.

    A copy is not among them, since it outlasts an overwrite. Comparing sizes first saves resolving every path.
    """
    read_inode = functools.cache(read_inode_number)
    own_paths = {
        path
        for path, name in find_commit_names(files, manifest).items()
        if (inode := read_inode(os.path.dirname(path)))
        and inode == read_inode(os.path.dirname(f"{output_path}/{name}"))
    }
    metadata = read_metadata([f"{output_path}/{OUTPUT_MANIFEST_NAME}"], skips_missing=True)
    sizes = {file.size_bytes for file in manifest.files} | {item.version.size_bytes for item in metadata.values()}
    target_directories = {
        file.path: os.path.dirname(resolve_real_path(file.path))
        for file in files
        if file.planned_version and file.planned_version.size_bytes in sizes
    }
    own_directories = select_output_directories(set(target_directories.values()), output_path)
    return own_paths | {path for path, directory in target_directories.items() if directory in own_directories}


def find_commit_names(files: Sequence[InputFile], manifest: OutputManifest) -> dict[str, str]:
    """Maps each path that ends in the name of a file of manifest's commit to that file's path in manifest."""
    names = {os.path.basename(file.path): file.path for file in manifest.files if manifest.commit_id in file.path}
    return {file.path: name for file in files if (name := names.get(os.path.basename(file.path)))}
