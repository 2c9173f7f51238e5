"""Resolves one call of read_parquet, read_csv or read_json."""

import os
from collections.abc import Mapping, Sequence
from typing import Literal

import duckdb

from partita.duckdb_adapter.variables import PLACEHOLDER
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.plan import FileVersion, InputFile, Source
from partita.sources.errors import translate_duckdb_error, translate_os_error
from partita.sources.estimates import estimate_source
from partita.sources.listing import expand_path
from partita.sources.manifests import CommittedFile, find_committed_files, find_common_bucketing
from partita.sources.schema import resolve_schema
from partita.storage.layout import GLOB_GUARD_NAME, OUTPUT_MANIFEST_NAME, UNPUBLISHED_DIRECTORY_PATTERN

READER_FORMATS: dict[str, Literal["parquet", "csv", "json"]] = {
    "read_parquet": "parquet",
    "parquet_scan": "parquet",
    "read_csv": "csv",
    "read_csv_auto": "csv",
    "read_json": "json",
    "read_json_auto": "json",
    "read_ndjson": "json",
    "read_ndjson_auto": "json",
}
_READERS_BY_EXTENSION = {
    "parquet": "read_parquet",
    "csv": "read_csv",
    "tsv": "read_csv",
    "json": "read_json",
    "jsonl": "read_json",
    "ndjson": "read_json",
}
_REJECTS_REASON = "a job has no table to store rejected lines in"
_REFUSED_OPTIONS = {
    "schema": "Partita sets it to read all files with one schema",
    "bound_schema": "Partita sets it to read all files with one schema",
    "column_statistics": "they describe all files, and a task reads some",
    "encryption_config": "tasks read footers without the key",
    "store_rejects": _REJECTS_REASON,
    "rejects_table": _REJECTS_REASON,
    "rejects_scan": _REJECTS_REASON,
    "rejects_limit": _REJECTS_REASON,
}


def infer_reader_name(path: str) -> str | None:
    """Returns the function that DuckDB calls for FROM 'path', or None if path is the name of a table."""
    _, separator, extension = path.lower().removesuffix(".gz").removesuffix(".zst").rpartition(".")
    return _READERS_BY_EXTENSION.get(extension) if separator else None


def resolve_source(
    connection: duckdb.DuckDBPyConnection, function_name: str, paths: Sequence[str], options: Mapping[str, str]
) -> tuple[Source, tuple[InputFile, ...]]:
    """options maps each named argument to its SQL text. The listing has absolute paths, in DuckDB's order."""
    file_format = READER_FORMATS[function_name]
    options = _normalize_options(function_name, options)
    listed_paths, committed_files = _list_files(function_name, paths)
    directory = os.getcwd()
    absolute_paths = [path if path.startswith("/") else os.path.join(directory, path) for path in listed_paths]
    try:
        schema = resolve_schema(connection, file_format, listed_paths, options)
        estimate = estimate_source(connection, file_format, absolute_paths, schema.columns)
    except duckdb.Error as error:
        raise translate_duckdb_error(", ".join(paths[:3]), error) from error
    except OSError as error:
        raise translate_os_error(paths[0], error) from error
    files = [committed_files.get(path) for path in listed_paths]
    versions = dict(zip(absolute_paths, schema.file_versions, strict=False))
    is_sampled_by_tasks = file_format != "parquet" and len(files) > 1
    source = Source(
        format=file_format,
        description=", ".join(paths) if len(paths) <= 3 else f"{paths[0]} and {len(paths) - 1} more",
        options=schema.options,
        columns=schema.columns,
        file_count=len(listed_paths),
        estimated_bytes=estimate.size_bytes,
        estimated_row_count=estimate.row_count,
        estimated_column_widths=estimate.column_widths,
        bucketing=find_common_bucketing(files, schema.columns, schema.generated_column_names),
        estimated_distinct_counts=estimate.distinct_counts,
        estimated_member_widths=estimate.member_widths,
        sample_paths=estimate.sample_paths,
        generated_column_names=schema.generated_column_names,
        column_expressions=schema.column_expressions,
        schema_paths=tuple(absolute_paths[: len(schema.file_versions)]) if is_sampled_by_tasks else (),
        schema_versions=versions if is_sampled_by_tasks else {},
    )
    return source, tuple(map(_build_input_file, absolute_paths, files, map(versions.get, absolute_paths)))


def _normalize_options(function_name: str, options: Mapping[str, str]) -> dict[str, str]:
    normalized = {name.lower(): value for name, value in options.items()}
    for name, reason in _REFUSED_OPTIONS.items():
        if name in normalized:
            raise UnsupportedQueryError(f"The {function_name} option {name}", reason, "omit it")
    if "ndjson" in function_name:
        normalized.setdefault("format", "'newline_delimited'")
    return normalized


def _list_files(function_name: str, patterns: Sequence[str]) -> tuple[list[str], dict[str, CommittedFile]]:
    if not patterns:
        raise PlanningError(f"{function_name} needs at least one path")
    paths: list[str] = []
    committed_files: dict[str, CommittedFile] = {}
    for pattern in patterns:
        expansion = expand_path(pattern, READER_FORMATS[function_name], OUTPUT_MANIFEST_NAME)
        committed_files |= find_committed_files(expansion)
        if not expansion.paths:
            placeholder = PLACEHOLDER.search(pattern)
            remedy = f"pass --var {placeholder[1]}=VALUE" if placeholder else "check the path"
            raise PlanningError(f"no files match {pattern}: {remedy}")
        paths += expansion.paths
    try:
        "".join(paths).encode()
    except UnicodeEncodeError as error:
        name_part = error.object[max(0, error.start - 40) : error.end + 20]
        raise PlanningError(f"the name of an input file is not UTF-8, near {name_part!a}: rename the file") from error
    _refuse_unpublished_files(paths)
    return paths, committed_files


def _refuse_unpublished_files(paths: Sequence[str]) -> None:
    """A ** glob descends into the storage directory of any cluster, where it would read uncommitted output."""
    directories = filter(UNPUBLISHED_DIRECTORY_PATTERN.search, {path.rpartition("/")[0] for path in paths})
    for directory in (*directories, *(os.path.dirname(path) for path in paths if path.endswith(GLOB_GUARD_NAME))):
        raise PlanningError(
            f"input directory {directory} holds working files of another job. "
            "Narrow the glob, so that it does not enter the storage directory."
        )


def _build_input_file(path: str, file: CommittedFile | None, version: FileVersion | None) -> InputFile:
    if file is None:
        return InputFile(path, planned_version=version)
    return InputFile(path, file.entry.size_bytes, file.entry.footer_hash, file.entry.key_range, version)
