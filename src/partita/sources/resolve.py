"""Resolves one call of read_parquet, read_csv or read_json."""

import os
from collections.abc import Mapping, Sequence
from dataclasses import replace
from itertools import takewhile

import duckdb
import msgspec
import xxhash

from partita.duckdb_adapter.reader_calls import ExplicitPaths
from partita.duckdb_adapter.reader_options import (
    PATH_FUNCTION_NAMES,
    READER_FORMATS,
    evaluate_option,
    normalize_options,
)
from partita.duckdb_adapter.reader_sql import format_schema_map, format_type_struct
from partita.files.dangling_links import refuse_dangling_links
from partita.formats.registry import get_format
from partita.formats.schema import ResolvedSchema
from partita.model.errors import PlanningError
from partita.model.identifiers import fold_case
from partita.model.paths import make_absolute_path
from partita.model.plan import Column, InputFile, Source, SourceCall, estimate_listing_bytes
from partita.sources.delta_scan import resolve_delta_scan
from partita.sources.errors import translate_duckdb_error
from partita.sources.estimates import estimate_source
from partita.sources.input_files import build_no_match_error
from partita.sources.listing import get_listing_format, make_absolute
from partita.sources.manifests import count_excess_bucket_rows, find_common_bucketing
from partita.sources.resolved_inputs import ResolvedInputs


def resolve_source(
    connection: duckdb.DuckDBPyConnection,
    function_name: str,
    paths: Sequence[str],
    options: Mapping[str, str],
    resolved_inputs: ResolvedInputs | None = None,
) -> tuple[Source, tuple[InputFile, ...]]:
    """options maps each named argument to its SQL text. The listing has absolute paths, in DuckDB's order."""
    resolved_inputs = resolved_inputs or ResolvedInputs()
    if function_name == "delta_scan":
        return resolve_delta_scan(connection, paths, options, resolved_inputs)
    if function_name in PATH_FUNCTION_NAMES:
        return _resolve_paths(connection, function_name, paths, options, resolved_inputs)
    file_format = READER_FORMATS[function_name]
    options = normalize_options(function_name, options)
    if not paths:
        raise PlanningError(f"{function_name} needs at least one path")
    try:
        allows_empty_pattern = bool(evaluate_option(connection, options, "allow_empty", "BOOLEAN"))
        listing = resolved_inputs.list_files(
            (file_format, tuple(paths), allows_empty_pattern), isinstance(paths, ExplicitPaths)
        )
        resolved_inputs.serve_objects(connection, paths, listing.files)
        if not listing.files:
            raise build_no_match_error(paths[0])
        null_keys = {file.null_keys if file else () for file in listing.committed_files}
        if len(null_keys) == 1 and (keys := null_keys.pop()):
            options = _add_key_types(connection, options, keys)
        schema = resolve_schema(connection, file_format, listing.expanded_paths, options)
        if file_format == "parquet" and len(listing.schema_paths) > len(listing.files):
            schema = _add_placeholder_columns(connection, schema, listing.schema_paths, options)
        absolute_paths = [file.path for file in listing.files]
        sizes = {file.path: file.planned_version.size_bytes for file in listing.files if file.planned_version}
        estimate = estimate_source(
            connection,
            file_format,
            sizes,
            estimate_listing_bytes(listing.files),
            schema.columns,
            schema.options,
            skips_lost_files=bool(schema.generated_column_names) and resolved_inputs.skips_lost_files,
        )
    except duckdb.Error as error:
        raise translate_duckdb_error(", ".join(paths[:3]), error) from error
    source = Source(
        format=file_format,
        description=describe_paths(paths),
        options=schema.options,
        columns=schema.columns,
        file_count=len(listing.files),
        estimated_bytes=estimate.size_bytes,
        estimated_row_count=estimate.row_count,
        estimated_column_widths=estimate.column_widths,
        bucketing=find_common_bucketing(listing.committed_files, schema.columns, schema.generated_column_names),
        estimated_distinct_counts=estimate.distinct_counts,
        estimated_member_widths=estimate.member_widths,
        sample_paths=estimate.sample_paths,
        generated_column_names=schema.generated_column_names,
        stored_key_names=schema.stored_key_names,
        column_expressions=schema.column_expressions,
        has_detected_types="columns" not in options,
        refused_fields=schema.refused_fields,
        call=SourceCall(function_name, tuple(map(make_absolute, paths)), options, _hash_paths(absolute_paths)),
        row_groups_per_file=estimate.row_groups_per_file,
        max_directory_entry_count=listing.max_directory_entry_count,
        excess_bucket_row_count=count_excess_bucket_rows(listing.committed_files),
        dangling_paths=listing.dangling_paths,
    )
    return source, listing.files


def resolve_schema(
    connection: duckdb.DuckDBPyConnection, format_name: str, paths: Sequence[str], options: Mapping[str, str]
) -> ResolvedSchema:
    reader_options = {name: value for name, value in options.items() if name != "allow_empty"}
    return get_format(format_name).resolve_schema(connection, paths, reader_options)


def _resolve_paths(
    connection: duckdb.DuckDBPyConnection,
    function_name: str,
    paths: Sequence[str],
    options: Mapping[str, str],
    resolved_inputs: ResolvedInputs,
) -> tuple[Source, tuple[InputFile, ...]]:
    """The source has no columns. A directory in its listing has a final slash, and no version."""
    allows_empty_pattern = function_name in ("glob", "read_text", "read_blob") or bool(
        evaluate_option(connection, options, "allow_empty", "BOOLEAN")
    )
    arguments = (get_listing_format(function_name), tuple(paths), allows_empty_pattern)
    listing = resolved_inputs.list_files(arguments, isinstance(paths, ExplicitPaths))
    refuse_dangling_links(listing.dangling_paths)
    if function_name == "sniff_csv" and len(listing.schema_paths) != 1:
        raise PlanningError(f"{function_name} reads one file, but {paths[0]} matches {len(listing.schema_paths)}")
    resolved_inputs.serve_objects(connection, paths, listing.files)
    files = (*listing.files, *(InputFile(f"{make_absolute_path(path)}/") for path in listing.directories))
    call = SourceCall(function_name, tuple(map(make_absolute, paths)), {}, "")
    source = Source("parquet", describe_paths(paths), {}, (), len(files), 0, 0, {}, call=call)
    return msgspec.structs.replace(source, expanded_paths=tuple(listing.schema_paths)), files


def _add_key_types(
    connection: duckdb.DuckDBPyConnection, options: Mapping[str, str], keys: Sequence[Column]
) -> dict[str, str]:
    """Adds hive_types, unless options state it or turn the detection of the keys or of their types off."""
    flags = (evaluate_option(connection, options, n, "BOOLEAN") for n in ("hive_partitioning", "hive_types_autocast"))
    return ({} if False in flags else {"hive_types": format_type_struct(keys)}) | dict(options)


def _add_placeholder_columns(
    connection: duckdb.DuckDBPyConnection, schema: ResolvedSchema, paths: Sequence[str], options: Mapping[str, str]
) -> ResolvedSchema:
    """A union also has the columns of empty partitioned outputs, whose files are in paths."""
    if not evaluate_option(connection, options, "union_by_name", "BOOLEAN"):
        return schema
    file_options = {name: value for name, value in options.items() if not name.startswith("hive_")}
    union = resolve_schema(connection, "parquet", paths, file_options | {"hive_partitioning": "false"})
    generated_columns = [column for column in schema.columns if column.name in schema.generated_column_names]
    # DuckDB appends the generated columns that no file stores, but 0.6.0 stored the keys in an empty output's file.
    appended_names = {
        fold_case(item.name) for item in takewhile(generated_columns.__contains__, reversed(schema.columns))
    }
    stored_columns = [column for column in union.columns if fold_case(column.name) not in appended_names]
    columns = tuple({fold_case(column.name): column for column in (*stored_columns, *generated_columns)}.values())
    file_schema = format_schema_map(column for column in columns if column not in generated_columns)
    return replace(schema, columns=columns, options=schema.options | {"schema": file_schema})


def describe_paths(paths: Sequence[str]) -> str:
    return ", ".join(paths) if len(paths) <= 3 else f"{paths[0]} and {len(paths) - 1} more"


def _hash_paths(paths: Sequence[str]) -> str:
    normalized_paths = (os.path.normpath(path) if "/." in path or "//" in path else path for path in paths)
    return xxhash.xxh3_128_hexdigest("\0".join(sorted(normalized_paths)).encode())
