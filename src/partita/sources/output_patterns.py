"""Finds out whether a reader's patterns cover an output that may not exist yet."""

import os
import re

from partita.duckdb_adapter.script import Script
from partita.files.posix.real_paths import resolve_real_path
from partita.model.identifiers import fold_case
from partita.model.paths import is_object_url
from partita.model.plan import ParquetOptions, Source
from partita.sources.listing import GLOB_CHARACTER, TYPICAL_OUTPUT_STEM, infer_format, match_glob
from partita.storage.interface import translate_storage_errors


@translate_storage_errors()
def may_match_output(source: Source, script: Script) -> bool:
    """Whether the patterns of source would list a file of the script's output, if that existed."""
    if source.call is None:
        return False
    return any(
        _match_directory(pattern, resolve_real_path(output.output_path), output.options)
        for pattern in source.call.patterns
        for output in script.outputs
        if source.is_text == (output.options.format != "parquet")
    )


def _match_directory(pattern: str, directory: str, options: ParquetOptions) -> bool:
    """pattern is absolute, and directory is a real path. Any value of a partition key may occur."""
    if is_object_url(pattern) or is_object_url(directory):  # Only a table is written to an object store.
        return False
    components = os.path.normpath(pattern).split("/")
    literals = [re.sub(r"\[([*?\[])\]", r"\1", component) for component in components]
    is_glob = [bool(GLOB_CHARACTER.search(re.sub(r"\[[*?\[]\]", "", component))) for component in components]
    literal_count = is_glob.index(True) if any(is_glob) else len(components)
    root = resolve_real_path("/".join(literals[:literal_count]) or "/")
    if (common_path := os.path.commonpath([root, directory])) != root:
        return common_path == directory
    if literal_count == len(components):  # A directory stands for all files below it.
        return True
    key_prefixes = tuple(f"{fold_case(key)}=" for key in options.partition_by)
    glob = "/".join("*=*" if fold_case(item).startswith(key_prefixes) else item for item in components[literal_count:])
    partition_directory = os.path.join(directory, *(f"{key}=0" for key in options.partition_by))
    paths = [f"{parent}/{TYPICAL_OUTPUT_STEM}{options.extension}" for parent in (directory, partition_directory)]
    paths += [directory] * (infer_format(directory) == options.format)
    return any(match_glob(glob, os.path.relpath(path, root)) for path in paths if path != root)
