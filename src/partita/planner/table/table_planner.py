"""Decides between creating, appending to, refreshing and rewriting a table."""

import re

from msgspec.structs import asdict, replace

from partita.duckdb_adapter.script import Script
from partita.files.posix.real_paths import resolve_real_path
from partita.ir.context import PlanContext
from partita.ir.expressions import Call, walk_expression
from partita.ir.operators import Output
from partita.ir.sharing import walk_plan
from partita.model import thresholds
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.functions import explain_unreusable_results
from partita.model.identifiers import fold_case
from partita.model.plan import PlannedJob, TableSink
from partita.model.table import (
    HIDDEN_COLUMN_PREFIX,
    RowLayout,
    TableFile,
    TableOperation,
    TableOptions,
    TableOutput,
    TableState,
    ValueConstraint,
)
from partita.optimizer.incremental.division import divide_query
from partita.optimizer.incremental.layout import describe_change, is_compatible
from partita.optimizer.incremental.rewrite import build_table_plan
from partita.planner.table.stored_rows import (
    describe_table_files,
    find_table_state,
    mark_compacted_files,
    select_comparable_files,
)
from partita.sources.delta_scan import build_reader_options
from partita.storage.delta import features
from partita.storage.delta.actions import Json
from partita.storage.delta.constraints import list_constraints
from partita.storage.delta.log_check import check_log, list_hidden_files
from partita.storage.delta.schema import build_fields, check_partition_type
from partita.storage.delta.snapshot import add_missing_row_counts, read_latest_snapshot
from partita.storage.interface import translate_storage_errors
from partita.storage.trees import open_tree

_FILE_SIZES = (32 << 20, 1 << 30)
_MIN_FILE_COUNT = 256
"""One task rewrites a file, which must take a small share of the time of a full run."""
_COPIED_PAGE_BYTES = 32 << 10
"""A refresh reads one such page for each row whose count has changed (journal/incremental-plan.md)."""
_PLAIN_PATH = re.compile(r"[\w/.=+:,@~-]+", re.ASCII)
"""If a table's URI has a percent escape, Polars 2.2 silently returns its deleted rows."""


class TablePlanner:
    """The planner calls the public methods in order."""

    _output: Output
    _fields: list[Json]
    _constraints: tuple[ValueConstraint, ...]

    def __init__(self, script: Script, context: PlanContext) -> None:
        assert context.settings.table is not None
        self._options: TableOptions = context.settings.table
        with translate_storage_errors():
            real_path = resolve_real_path(script.output_path)
        if not _PLAIN_PATH.fullmatch(real_path):
            self._options = replace(self._options, purge_deleted=True)
            context.notes.append("Deleted rows are purged, because Polars would ignore deletion vectors at this path")
        self._script = script
        self._context = context
        self._storage = open_tree(script.output_path)
        self._snapshot = read_latest_snapshot(self._storage, script.output_path)
        self._operation: TableOperation = "create"
        if self._snapshot is not None:
            features.check_writable(self._snapshot, self._options.append)
            has_limit = self._options.max_deleted_percent is not None
            self._snapshot = add_missing_row_counts(self._storage, self._snapshot, is_required=has_limit)
            if not features.allows_deletion_vectors(self._snapshot):
                self._options = replace(self._options, purge_deleted=True)
            self._operation = "append" if self._options.append else "rewrite"
        self._removed_files = self._snapshot.files if self._snapshot and not self._options.append else ()
        self._note = ""
        self._text_page_bytes: int | None = None
        self._layout: RowLayout | None = None

    def plan_rows(self, output: Output) -> Output | None:
        """Returns a plan with all its Shuffles that gives each row an identity, or None for an ordinary plan."""
        self._output, context = output, self._context
        if name := next((name for name in output.names if name.lower().startswith(HIDDEN_COLUMN_PREFIX)), None):
            raise PlanningError(f"the column name {name} is reserved in a Delta table: rename it")
        fields = build_fields(output.names, (column.type for column in output.columns))
        self._fields = features.inherit_field_properties(fields, self._snapshot)
        self._constraints = list_constraints(self._fields)
        if self._options.append:
            return None
        is_full_refresh = self._options.full_refresh
        if snapshot := self._snapshot:  # The remove actions of a rewrite depend on the log too.
            with translate_storage_errors():
                check_log(
                    self._storage, snapshot, snapshot.version, is_recent_only=True, is_full_refresh=is_full_refresh
                )
                if is_full_refresh:
                    self._removed_files += tuple(list_hidden_files(self._storage, snapshot))
        is_reusable = self._snapshot and not is_full_refresh
        state = find_table_state(self._storage, self._snapshot) if self._snapshot and is_reusable else None
        nodes = (
            node for item in walk_plan(output, context) for value in item.operands for node in walk_expression(value)
        )
        names = {fold_case(node.name) for node in nodes if isinstance(node, Call) and node.is_python}
        reason = explain_unreusable_results(item for item in self._script.functions if fold_case(item.name) in names)
        stored_layout = state.row_layout if state else None
        query = reason or divide_query(output, self._script.options, self._constraints, stored_layout, context)
        if isinstance(query, str):
            self._note = query
            return None
        self._layout = query.layout
        self._text_page_bytes = _COPIED_PAGE_BYTES if query.projection.expects_copies else None
        if not self._removed_files or not (files := self._choose_compared_files(state, query.layout)):
            return build_table_plan(query, None, context)
        self._operation, paths = "refresh", {file.log_path for file in files}
        self._removed_files = tuple(file for file in self._removed_files if file.log_path not in paths)
        source, listing = describe_table_files(
            self._storage.directory, mark_compacted_files(files), sum(c.width for c in output.columns)
        )
        context.sources.append(source)
        context.listings.append(listing)
        replaced = f", and replaces {len(self._removed_files):,} other files" if self._removed_files else ""
        context.notes.append(
            f"The refresh compares the result with {source.estimated_row_count:,} stored rows{replaced}"
        )
        return build_table_plan(query, len(context.sources) - 1, context)

    def plan_fallback_rows(self, output: Output, context: PlanContext) -> Output | None:
        """Like plan_rows, for another form of the query. Both plans have one sink, so their layouts must be equal."""
        if self._layout is None:
            return None
        query = divide_query(output, self._script.options, self._constraints, self._layout, context)
        if isinstance(query, str) or query.layout != self._layout:
            raise UnsupportedQueryError("The fallback plan", "its rows have other identities", "use --append")
        if self._operation != "refresh":
            return build_table_plan(query, None, context)
        context.sources.append(self._context.sources[-1])
        context.listings.append(self._context.listings[-1])
        return build_table_plan(query, len(context.sources) - 1, context)

    def complete_job(self, job: PlannedJob) -> PlannedJob:
        """Adds the table to the sink."""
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
            row_layout=self._layout,
            table_source_index=next((i for i, source in enumerate(plan.sources) if source.is_replaced_table), None),
            removed_source_index=len(plan.sources) if self._removed_files else None,
            purge_deleted=self._options.purge_deleted,
            constraints=self._constraints,
        )
        if self._removed_files:
            source, listing = describe_table_files(self._storage.directory, self._removed_files)
            plan, listings = replace(plan, sources=(*plan.sources, source)), (*listings, listing)
        if (index := table.table_source_index) is None:
            kept_files = snapshot.files if snapshot and self._options.append else ()
            source, listing = describe_table_files(self._storage.directory, kept_files)
        else:
            source, listing = plan.sources[index], listings[index]
        if len(listing) > thresholds.MAX_DRIVER_CHECKED_FILE_COUNT:
            table = replace(table, kept_source_index=len(plan.sources))
            plan, listings = replace(plan, sources=(*plan.sources, source)), (*listings, listing)
        options = replace(plan.sink.options, write_partition_columns=False, text_page_bytes=self._text_page_bytes)
        plan = replace(plan, sink=TableSink(**asdict(replace(plan.sink, options=options)), table=table))
        if self._note:
            plan = replace(plan, notes=(*plan.notes, f"No row of the table can be reused: {self._note}"))
        return PlannedJob(plan, listings)

    def _define_table(self, partition_by: tuple[str, ...]) -> str:
        fields = self._fields
        for name in partition_by:
            check_partition_type(name, self._output.columns[self._output.names.index(name)].type)
        build_reader_options((), partition_by)  # Refuses a name that a refresh and delta_scan cannot read.
        if len(partition_by) == len(fields):
            raise PlanningError("PARTITION_BY names every column, which a Delta table does not allow")
        if self._snapshot is None or not self._options.append:
            return features.format_definition_actions(self._snapshot, fields, partition_by)
        features.check_appendable(self._snapshot, fields, partition_by)
        return ""

    def _is_purging_cache(self) -> bool:
        context = self._context
        is_purge = context.settings.table is not None and context.settings.table.purge_deleted
        return is_purge and context.uses_cache and any(function.is_cached for function in self._script.functions)

    def _choose_compared_files(self, state: TableState | None, layout: RowLayout) -> list[TableFile]:
        """Returns none, and notes the cause, if the table must be rewritten."""
        if self._options.full_refresh:
            self._note = "a full refresh was requested"
        elif self._is_purging_cache():
            self._note = "a purge looks up the cached result of every row, so that it can erase all others"
        elif state is None:
            self._note = "another program or --append wrote the table"
        elif state.row_layout is None:
            self._note = f"the rows of version {state.change.version} have no identities that this release can compare"
        elif not is_compatible(state.row_layout, layout):
            self._note = describe_change(state.row_layout, layout)
        else:
            files = select_comparable_files(
                self._storage, self._removed_files + state.rejected_files, layout.keyed_file_tag
            )
            if not all(file.is_rejected for file in files):
                return files
            self._note = f"every file of version {state.change.version} is missing, or another program has replaced it"
        return []
