"""Describes what a script writes, and refuses the combinations that cannot be written."""

import os
from collections.abc import Mapping, Sequence

import duckdb
from msgspec.structs import replace

from partita.duckdb_adapter.front_end import SourceResolver
from partita.duckdb_adapter.script import Script
from partita.ir.operators import Output
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.plan import Bucketing, InputFile, Sink, Source
from partita.model.settings import JobSettings
from partita.physical.builder import StageBuilder


def check_output_settings(script: Script, settings: JobSettings) -> None:
    if script.members and (settings.table or settings.bucket_output_by or settings.shard_count):
        option = (
            "--output-format delta" if settings.table else "--shards" if settings.shard_count else "--bucket-output-by"
        )
        raise UnsupportedQueryError(
            f"{option} with several COPY statements", "it describes one output", "write that output in a job of its own"
        )
    if settings.shard_count and (script.options.partition_by or script.options.file_size_bytes):
        raise UnsupportedQueryError(
            "--shards with PARTITION_BY or FILE_SIZE_BYTES", "both decide where a file ends", "remove one of them"
        )


def refuse_reading_members(script: Script, resolve: SourceResolver) -> SourceResolver:
    """In DuckDB, a COPY would read what an earlier one wrote. Here it would read the previous job's files."""

    def check_paths(paths: Sequence[str]) -> None:
        for directory in {os.path.dirname(os.path.expanduser(path)) for path in paths}:
            if f"{os.path.realpath(directory)}/".startswith(f"{os.path.realpath(script.output_path)}/"):
                raise UnsupportedQueryError(
                    f"Reading {directory} in a script whose COPY statements write it",
                    "no output exists before all are complete",
                    "put the common query in a view, and select from that",
                )

    def resolve_other_source(
        connection: duckdb.DuckDBPyConnection, function_name: str, patterns: Sequence[str], options: Mapping[str, str]
    ) -> tuple[Source, tuple[InputFile, ...]]:
        check_paths(patterns)
        source, listing = resolve(connection, function_name, patterns, options)
        check_paths([file.path for file in listing])
        return source, listing

    return resolve_other_source if script.members else resolve


def describe_sink(script: Script, outputs: Sequence[Output], builder: StageBuilder) -> Sink:
    """outputs has one for each of script.outputs."""
    if script.members:
        members = (describe_sink(item, [output], builder) for item, output in zip(script.members, outputs, strict=True))
        return Sink(script.output_path, (), script.options, members=tuple(members))
    (output,) = outputs
    columns = builder.describe_attributes(output.columns, output.names)
    bucket_columns = tuple(columns[output.columns.index(key)] for key in output.bucket_keys)
    return Sink(
        script.output_path,
        columns,
        replace(script.options, partition_by=resolve_partition_columns(script, output.names)),
        bucketing=Bucketing(bucket_columns, duckdb.__version__) if bucket_columns else None,
        is_ordered=bool(output.orders),
        shard_count=builder.context.settings.shard_count,
    )


def resolve_partition_columns(script: Script, column_names: tuple[str, ...]) -> tuple[str, ...]:
    names = {name.lower(): name for name in column_names}
    for name in script.options.partition_by:
        if name.lower() not in names:
            raise PlanningError(
                f"PARTITION_BY names the column {name}, but the query returns {', '.join(column_names)}"
            )
    partition_by = tuple(dict.fromkeys(names[name.lower()] for name in script.options.partition_by))
    if len(partition_by) == len(column_names) and not script.options.write_partition_columns:
        raise PlanningError(
            "PARTITION_BY names every column, so the files would have none: add WRITE_PARTITION_COLUMNS"
        )
    return partition_by
