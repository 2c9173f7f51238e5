"""Decides between creating, appending to, refreshing and rewriting a table."""

import os
import re

import duckdb
import msgspec
import xxhash
from msgspec.structs import asdict, replace

from partita.duckdb_adapter.script import Script
from partita.ir.context import PlanContext
from partita.ir.operators import Operator, Output
from partita.model.errors import PlanningError
from partita.model.job import OutputManifest
from partita.model.plan import FetchInput, FileVersion, InputFile, PlannedJob, Source, TableSink
from partita.model.table import ORIGIN_COLUMNS, SMALL_FILE_BYTES, TableFile, TableOperation, TableOptions, TableOutput
from partita.model.version import __version__
from partita.optimizer.distribution.group_output_partitions import count_small_files
from partita.planner.table.refresh_stages import LOCATED_COLUMN, REWRITTEN_COLUMN, add_refresh_stages
from partita.planner.table.row_selection import RowSelection, find_row_selection
from partita.storage.delta import features, log
from partita.storage.delta.schema import build_fields, check_partition_type
from partita.storage.delta.snapshot import TableSnapshot, read_latest_snapshot
from partita.storage.interface import translate_storage_errors
from partita.storage.posix import PosixStorage

_MIN_UNCHANGED_SHARE = 0.3
"""With fewer unchanged source bytes, a refresh costs more than a rewrite (journal/refresh.md)."""
_MIN_ROW_WIDTH = 128
_MAX_NARROW_ROW_COUNT = 2_000_000
"""A larger source of narrower rows is cheaper to write again than to compare."""
_MAX_FILES_PER_TASK = 64
_FILE_SIZES = (32 << 20, 1 << 30)
_MIN_FILE_COUNT = 256
"""One task rewrites a file, which must take a small share of the time of a full run."""
_TYPICAL_REWRITTEN_SHARE = 0.02
_ORIGIN_WIDTH = 4.0
_PLAIN_PATH = re.compile(r"[\w/.=+:,@~-]+", re.ASCII)
"""If a table's URI has a percent escape, Polars 2.2 silently returns its deleted rows."""


class TablePlanner:
    """The planner calls the public methods in order."""

    _output: Output

    def __init__(self, script: Script, setting_statements: tuple[str, ...], context: PlanContext) -> None:
        assert context.settings.table is not None
        self._options: TableOptions = context.settings.table
        if not _PLAIN_PATH.fullmatch(os.path.realpath(script.output_path)):
            self._options = replace(self._options, purge_deleted=True)
            context.notes.append("Deleted rows are purged, because Polars would ignore deletion vectors at this path")
        self._script = script
        self._environment = (__version__, duckdb.__version__, setting_statements, script.functions, script.options)
        self._context = context
        self._storage = PosixStorage(script.output_path)
        self._snapshot = read_latest_snapshot(self._storage, script.output_path)
        self._operation: TableOperation = "create"
        if self._snapshot is not None:
            features.check_writable(self._snapshot, self._options.append)
            self._operation = "append" if self._options.append else "rewrite"
        self._files = self._snapshot.files if self._snapshot else ()
        self._signature = self._note = ""
        self._selection: RowSelection | None = None

    @property
    def has_origins(self) -> bool:
        """The last stage must then write the rows that it fetches."""
        return self._selection is not None

    def extract_selection(self, output: Output, partition_by: tuple[str, ...]) -> Operator:
        """Returns the part of the query that the optimizer may rewrite."""
        self._output = output
        if name := next((name for name in output.names if name.lower() in ORIGIN_COLUMNS), None):
            raise PlanningError(f"the column name {name} is reserved in a Delta table: rename it")
        if not self._options.append:
            self._choose_reuse(partition_by)
        if self._selection is None:
            return output
        return self._selection.build_selection(self._context, may_carry_values=self._operation != "refresh")

    def restore_output(self, optimized: Operator) -> Operator:
        assert isinstance(optimized, Output)
        return self._selection.build_transformation(optimized, self._context) if self._selection else optimized

    def complete_job(self, job: PlannedJob) -> PlannedJob:
        """Adds the table to the sink, and the stages of a refresh."""
        plan, listings, snapshot = job.plan, job.listings, self._snapshot
        input_bytes = max((source.estimated_bytes for source in plan.sources), default=0)
        file_size_bytes = min(max(input_bytes // _MIN_FILE_COUNT, _FILE_SIZES[0]), _FILE_SIZES[1])
        table = TableOutput(
            version=snapshot.version + 1 if snapshot else 0,
            operation=self._operation,
            previous_entry_hash=snapshot.entry_hash if snapshot else "",
            previous_row_count=sum(file.live_row_count for file in snapshot.files) if snapshot else 0,
            definition_actions=self._define_table(plan.sink.options.partition_by),
            file_size_bytes=plan.sink.options.file_size_bytes or file_size_bytes,
            note=self._note,
            row_signature=self._signature,
            row_source_index=next((i.source_index for i in plan.stages[-1].inputs if isinstance(i, FetchInput)), 0),
            purge_deleted=self._options.purge_deleted,
        )
        if self._operation in ("rewrite", "refresh"):
            table = replace(table, table_source_index=len(plan.sources))
            plan = replace(plan, sources=(*plan.sources, self._describe_table()))
            listings += (self._list_table_files(),)
        if self._selection and self._context.settings.bucket_count is None:
            # A retained scan is valid only for its bucket count, which would otherwise follow the input's size.
            exchanges = (
                replace(item, bucket_count=1 << (item.bucket_count - 1).bit_length()) for item in plan.exchanges
            )
            plan = replace(plan, exchanges=tuple(exchanges))
        options = replace(plan.sink.options, write_partition_columns=False)
        plan = replace(plan, sink=TableSink(**asdict(replace(plan.sink, options=options)), table=table))
        if self._note:
            plan = replace(plan, notes=(*plan.notes, f"No row of the table can be reused: {self._note}"))
        return PlannedJob(add_refresh_stages(plan) if self._operation == "refresh" else plan, listings)

    def _define_table(self, partition_by: tuple[str, ...]) -> str:
        fields = build_fields(self._output.names, (column.type for column in self._output.columns))
        for name in partition_by:
            check_partition_type(name, self._output.columns[self._output.names.index(name)].type)
        if len(partition_by) == len(fields):
            raise PlanningError("PARTITION_BY names every column, which a Delta table does not allow")
        if self._snapshot is None or not self._options.append:
            return features.format_definition_actions(self._snapshot, fields, partition_by)
        features.check_appendable(self._snapshot, fields, partition_by)
        return ""

    def _choose_reuse(self, partition_by: tuple[str, ...]) -> None:
        selection, mode = find_row_selection(self._output), self._context.settings.late_materialization
        if isinstance(selection, str):
            self._note = selection
        elif mode == "off":
            self._note = "late materialization is off"
        elif mode == "auto" and not self._script.functions and _is_narrow(selection):
            self._note = "the rows are so narrow that writing them costs less than comparing their positions"
        elif mode == "auto" and count_small_files(self._output, partition_by, self._context) > _MAX_FILES_PER_TASK:
            self._note = "PARTITION_BY has so many values that the rows are exchanged by them"
        else:
            self._selection, source = selection, selection.scan.source
            identity = (self._environment, source.options, source.column_expressions, selection.compute_digest())
            self._signature = xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(identity))
            self._note = self._plan_refresh(self._snapshot, selection) if self._snapshot else ""

    @translate_storage_errors()
    def _plan_refresh(self, snapshot: TableSnapshot, selection: RowSelection) -> str:
        """Returns why the table must be rewritten, or "" after choosing a refresh."""
        if self._options.full_refresh:
            return "a full refresh was requested"
        manifest = log.read_version_manifest(self._storage, snapshot.path, snapshot.version)
        if manifest is None or manifest.table is None or manifest.table.entry_hash != snapshot.entry_hash:
            return f"another program wrote version {snapshot.version}"
        if not manifest.table.row_signature:
            return f"version {snapshot.version} does not record the origins of all rows"
        if manifest.table.row_signature != self._signature:
            return "the output columns, a filter on a wide column, a function, an option or the engine has changed"
        old_share, new_share = _compare_source_files(manifest, self._context.listings[selection.scan.source_index])
        if new_share < _MIN_UNCHANGED_SHARE:
            return f"only {new_share:.0%} of {selection.scan.source.description} is in unchanged files"
        files = snapshot.files + manifest.table.rejected_files
        if damaged_paths := list(filter(None, self._storage.run_parallel(self._find_damaged_path, files))):
            return f"its file {damaged_paths[0]} is missing or has changed"
        self._operation, self._files = "refresh", files
        row_count = manifest.table.change.row_count
        reused_count = round(row_count * old_share)
        self._context.notes.append(
            f"Refresh of version {snapshot.version}: by the source files alone, about {reused_count:,} rows are "
            f"reused, {round(reused_count / new_share) - reused_count:,} added and {row_count - reused_count:,} deleted"
        )
        return ""

    def _find_damaged_path(self, file: TableFile) -> str | None:
        try:
            return None if self._storage.get_info(file.log_path).size_bytes == file.size_bytes else file.log_path
        except FileNotFoundError:
            return file.log_path

    def _describe_table(self) -> Source:
        size_bytes, row_count = (sum(getattr(f, name) for f in self._files) for name in ("size_bytes", "row_count"))
        row_width = sum(column.width for column in self._output.columns)
        rewritten_share = 1 if self._options.purge_deleted else _TYPICAL_REWRITTEN_SHARE
        widths = {LOCATED_COLUMN: _ORIGIN_WIDTH, REWRITTEN_COLUMN: row_width * rewritten_share}
        return Source("table", self._storage.directory, {}, (), len(self._files), size_bytes, row_count, widths)

    def _list_table_files(self) -> tuple[InputFile, ...]:
        """Files that can be merged are adjacent, so that one task gets them."""
        files = sorted(
            self._files, key=lambda f: (f.is_rejected, str(f.partition_values), f.size_bytes < SMALL_FILE_BYTES)
        )
        table_path = self._storage.directory
        return tuple(InputFile(f"{table_path}/{file.log_path}", table_file=file) for file in files)


def _is_narrow(selection: RowSelection) -> bool:
    scan = selection.scan
    is_large = scan.source.estimated_row_count > _MAX_NARROW_ROW_COUNT
    return is_large and sum(attribute.width for attribute in scan.outputs) < _MIN_ROW_WIDTH


def _compare_source_files(manifest: OutputManifest, listing: tuple[InputFile, ...]) -> tuple[float, float]:
    """Returns the share of the unchanged files in the bytes of the previous listing, and in those of listing."""
    assert manifest.table is not None
    old_files = manifest.inputs[manifest.table.row_source_index].files
    versions = {file.path: file.planned_version or FileVersion(0, 0) for file in listing}
    if len(versions) < len(listing):  # The origins of a repeated file would be ambiguous.
        return 0.0, 0.0
    unchanged_bytes = sum(
        f.size_bytes for f in old_files if versions.get(f.path) == FileVersion(f.size_bytes, f.modified_ns)
    )
    old_bytes, new_bytes = (sum(file.size_bytes for file in files) for files in (old_files, versions.values()))
    return unchanged_bytes / max(old_bytes, 1), unchanged_bytes / max(new_bytes, 1)
