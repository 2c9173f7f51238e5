"""Resolves a call of delta_scan to the files of one version of the table."""

import os
import re
from collections.abc import Mapping, Sequence
from contextlib import suppress

import duckdb
from msgspec.structs import replace

from partita.duckdb_adapter.reader_options import evaluate_option
from partita.duckdb_adapter.reader_sql import format_schema_map, format_type_struct
from partita.files.posix.real_paths import resolve_real_path
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.plan import Column, InputFile, Source
from partita.model.table import TableFile
from partita.sources.errors import translate_duckdb_error, translate_os_error
from partita.sources.estimates import estimate_source
from partita.sources.resolved_inputs import ResolvedInputs
from partita.storage.delta.features import check_readable
from partita.storage.delta.log import DATA_DIRECTORY, LOG_DIRECTORY, is_own_file, list_versions, resolve_log_path
from partita.storage.delta.log_check import check_log
from partita.storage.delta.schema import parse_type
from partita.storage.delta.snapshot import TableSnapshot, list_checked_versions, read_snapshot
from partita.storage.interface import is_present
from partita.storage.trees import open_tree


def resolve_delta_scan(
    connection: duckdb.DuckDBPyConnection,
    paths: Sequence[str],
    options: Mapping[str, str],
    resolved_inputs: ResolvedInputs,
) -> tuple[Source, tuple[InputFile, ...]]:
    """Tasks read the files as Parquet, under paths that have the log's partition values as hive directories.

    A call without a version reads the one that resolved_inputs has for the table, or else the latest.
    """
    options = {name.lower(): value for name, value in options.items()}
    if len(paths) != 1 or options.keys() - {"version"}:
        raise PlanningError("delta_scan takes the path of one table, and optionally version = N")
    storage = open_tree(os.path.expanduser(paths[0].removeprefix("file://")))
    version = evaluate_option(connection, options, "version", "BIGINT")
    has_explicit_version = version is not None
    try:
        if not (versions := (list_checked_versions if version is None else list_versions)(storage, storage.directory)):
            raise PlanningError(f"{paths[0]} is not a Delta table: it has no {LOG_DIRECTORY}")
        if version is not None and version not in versions:
            raise PlanningError(f"{paths[0]} has the versions {versions[0]} to {versions[-1]}, and not {version}")
        if version is None:
            version = resolved_inputs.table_versions.setdefault(resolve_real_path(storage.directory), versions[-1])
        snapshot = read_snapshot(storage, storage.directory, version)
        check_readable(snapshot)
        with suppress(PermissionError):  # A reader needs no access to the files of earlier versions.
            if is_present(storage, DATA_DIRECTORY):
                check_log(storage, snapshot, version, is_recent_only=True)
        listing = _list_files(snapshot, resolved_inputs)
    except OSError as error:
        raise translate_os_error(paths[0], error) from error
    resolved_inputs.serve_objects(connection, (file.path for file in listing), listing)
    columns = tuple(Column(f["name"], str(connection.sqltype(str(parse_type(f["type"]))))) for f in snapshot.fields)
    partition_names = tuple(snapshot.metadata["partitionColumns"]) if listing else ()
    sizes = {file.path: entry.size_bytes for file, entry in zip(listing, snapshot.files, strict=True)}
    try:
        skips_lost_files = bool(partition_names) and resolved_inputs.skips_lost_files
        estimate = estimate_source(
            connection, "parquet", sizes, sum(sizes.values()), columns, skips_lost_files=skips_lost_files
        )
    except duckdb.Error as error:
        raise translate_duckdb_error(paths[0], error) from error
    source = Source(
        format="parquet",
        description=f"{paths[0]} at version {snapshot.version}",
        options=build_reader_options(columns, partition_names),
        columns=columns,
        file_count=len(listing),
        estimated_bytes=estimate.size_bytes,
        estimated_row_count=estimate.row_count,
        estimated_column_widths=estimate.column_widths,
        estimated_distinct_counts=estimate.distinct_counts,
        estimated_member_widths=estimate.member_widths,
        sample_paths=() if partition_names else estimate.sample_paths,
        generated_column_names=partition_names,
        has_detected_types=False,
        row_groups_per_file=estimate.row_groups_per_file,
        table_path=snapshot.path,
        table_version=snapshot.version,
        has_explicit_version=has_explicit_version,
        max_directory_entry_count=len(listing),
    )
    return source, listing


def _normalize_partition_values(snapshot: TableSnapshot) -> Sequence[TableFile]:
    """A timestamp without an offset is in UTC, where DuckDB would apply the session's time zone."""
    types = {f["name"]: f["type"] for f in snapshot.fields if f["name"] in snapshot.metadata["partitionColumns"]}
    if binary_names := [name for name in types if types[name] == "binary"]:
        raise UnsupportedQueryError(
            f"The binary partition column {binary_names[0]} of {snapshot.path}",
            "writers do not agree on its text form",
            "partition the table by a string",
        )

    def normalize_value(name: str, value: str | None) -> str | None:
        is_local = value and types[name] == "timestamp" and re.search(r"[ T][\d:.]+$", value)
        return f"{value}+00" if is_local else value

    def normalize_file(file: TableFile) -> TableFile:
        folded = {name.lower(): value for name, value in file.partition_values.items()}
        values = {name: file.partition_values.get(name, folded.get(name.lower())) for name in types}
        return replace(file, partition_values={name: normalize_value(name, values[name]) for name in types})

    return list(map(normalize_file, snapshot.files)) if types else snapshot.files


def _list_files(snapshot: TableSnapshot, resolved_inputs: ResolvedInputs) -> tuple[InputFile, ...]:
    files = _normalize_partition_values(snapshot)
    paths = [resolve_log_path(snapshot.path, file.log_path) for file in files]
    own_paths = (path for path, file in zip(paths, files, strict=True) if is_own_file(file.log_path))
    listing = []
    for path, file, version in zip(paths, files, resolved_inputs.read_table_files(paths, own_paths), strict=True):
        if version.size_bytes != file.size_bytes:
            raise PlanningError(
                f"input file {path} has {version.size_bytes} bytes, but the log states {file.size_bytes}"
            )
        listing.append(InputFile(path, planned_version=version, table_file=file))
    return tuple(listing)


def build_reader_options(columns: Sequence[Column], partition_names: Sequence[str]) -> dict[str, str]:
    for name in partition_names:
        if set(name) & set("/\\=?\n"):
            raise UnsupportedQueryError(f"The partition column {name}", "its name is no hive key", "rename it")
    options = {"schema": format_schema_map(column for column in columns if column.name not in partition_names)}
    if not partition_names:
        return options | {"hive_partitioning": "false"}
    types = format_type_struct(column for column in columns if column.name in partition_names)
    return options | {"hive_partitioning": "true", "hive_types": types, "hive_types_autocast": "false"}
