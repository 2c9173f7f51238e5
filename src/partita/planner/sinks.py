"""Describes what a script writes, and refuses the combinations that cannot be written."""

import os
from collections.abc import Mapping, Sequence

import duckdb
from msgspec.structs import asdict, replace

from partita.binding.source_tables import SourceResolver
from partita.duckdb_adapter.copy_options import check_text_options
from partita.duckdb_adapter.script import Script, SetupStatement
from partita.ir.context import PlanContext
from partita.ir.operators import Output, Scan
from partita.ir.sharing import walk_plan
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.identifiers import fold_case
from partita.model.plan import Bucketing, DirectorySink, InputFile, ShardedSink, Sink, SinkGroup, Source
from partita.model.settings import JobSettings
from partita.physical.builder import StageBuilder
from partita.sources.output_patterns import may_match_any_member, may_match_output
from partita.sources.output_reads import select_output_directories


def check_output_settings(script: Script, settings: JobSettings) -> None:
    if script.members and (settings.table or settings.bucket_output_by or settings.shard_count):
        option = (
            "--output-format delta" if settings.table else "--shards" if settings.shard_count else "--bucket-output-by"
        )
        raise UnsupportedQueryError(
            f"{option} with several COPY statements", "it describes one output", "write that output in a job of its own"
        )
    if script.options.format != "parquet" and (settings.table or settings.bucket_output_by):
        option = "--output-format delta" if settings.table else "--bucket-output-by"
        raise UnsupportedQueryError(
            f"{option} with FORMAT {script.options.format}", "it describes Parquet files", "write (FORMAT parquet)"
        )
    for output in script.outputs if not settings.table else ():
        for name in (name for name in output.options.partition_by if name.startswith(("_", "."))):
            raise UnsupportedQueryError(
                f"PARTITION_BY the column {name}",
                f"PyArrow silently skips directories whose names start with '{name[0]}'",
                "give the column another name with AS",
            )
    if settings.shard_count and (script.options.partition_by or script.options.file_size_bytes):
        raise UnsupportedQueryError(
            "--shards with PARTITION_BY or FILE_SIZE_BYTES", "both decide where a file ends", "remove one of them"
        )


def refuse_reading_members(script: Script, resolve: SourceResolver) -> SourceResolver:
    """In DuckDB, a COPY would read what an earlier one wrote. Here it would read the previous job's files."""

    def check_paths(paths: Sequence[str]) -> None:
        directories = {os.path.dirname(os.path.expanduser(path)) or "." for path in paths}
        for directory in sorted(select_output_directories(directories, script.output_path)):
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


def refuse_reading_earlier_members(
    script: Script,
    outputs: Sequence[Output],
    variable_sources: Sequence[tuple[SetupStatement, Source]],
    context: PlanContext,
) -> None:
    """A glob may cover the target of an earlier COPY, which does not exist yet. outputs are those of script.outputs."""
    if not script.members:
        return
    pairs = [
        (source, member)
        for statement, source in variable_sources
        if may_match_any_member(source, script)
        for member in script.members
        if statement in script.setup_statements[len(member.setup_statements) :]
    ]
    last_readers = {
        node.source_index: index
        for index, output in enumerate(outputs)
        for node in walk_plan(output, context)
        if isinstance(node, Scan)
    }
    for source_index, output_index in last_readers.items():
        if may_match_any_member(source := context.sources[source_index], script):
            pairs += [(source, member) for member in script.members[:output_index]]
    for source, member in pairs:
        if may_match_output(source, member):
            raise UnsupportedQueryError(
                f"Reading {source.description} after the COPY to {member.output_path}",
                "it covers that target, and no output exists before all are complete",
                "narrow the path and add the common query from a view, or run the COPY as a later job",
            )


def describe_sink(script: Script, outputs: Sequence[Output], builder: StageBuilder) -> Sink:
    """outputs has one for each of script.outputs."""
    if script.members:
        members = (_describe_directory(*pair, builder) for pair in zip(script.members, outputs, strict=True))
        return SinkGroup(script.output_path, (), script.options, members=tuple(members))
    sink, shard_count = _describe_directory(script, outputs[0], builder), builder.context.settings.shard_count
    return ShardedSink(**asdict(sink), shard_count=shard_count) if shard_count else sink


def _describe_directory(script: Script, output: Output, builder: StageBuilder) -> DirectorySink:
    columns = builder.describe_attributes(output.columns, output.names)
    bucket_columns = tuple(columns[output.columns.index(key)] for key in output.bucket_keys)
    options = replace(script.options, partition_by=resolve_partition_columns(script, output.names))
    if options.text_options:
        check_text_options(options, output.names)
    return DirectorySink(
        script.output_path,
        columns,
        options,
        bucketing=Bucketing(bucket_columns, duckdb.__version__) if bucket_columns else None,
        is_ordered=bool(output.orders),
    )


def resolve_partition_columns(script: Script, column_names: tuple[str, ...]) -> tuple[str, ...]:
    names = {fold_case(name): name for name in column_names}
    for name in script.options.partition_by:
        if fold_case(name) not in names:
            raise PlanningError(
                f"PARTITION_BY names the column {name}, but the query returns {', '.join(column_names)}"
            )
    partition_by = tuple(dict.fromkeys(names[fold_case(name)] for name in script.options.partition_by))
    if len(partition_by) == len(column_names) and not script.options.write_partition_columns:
        raise PlanningError(
            "PARTITION_BY names every column, so the files would have none: add WRITE_PARTITION_COLUMNS"
        )
    return partition_by
