"""Plans a job: binds the script, rewrites the operators, places exchanges, cuts stages and checks the result."""

import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace

import duckdb

from partita.binding.front_end import BoundScript, bind_script
from partita.binding.source_tables import SourceResolver
from partita.duckdb_adapter.binder import Binder, refuse_deep_nesting
from partita.duckdb_adapter.bound_expressions import ExpressionReader
from partita.duckdb_adapter.bound_query import BoundQuery
from partita.duckdb_adapter.csv_read_columns import refuse_extra_columns
from partita.duckdb_adapter.databases import borrow_database
from partita.duckdb_adapter.lowering.query import lower_query, lower_table_queries
from partita.duckdb_adapter.lowering.reader_casts import refuse_uncast_values
from partita.duckdb_adapter.round_trip import check_round_trip
from partita.duckdb_adapter.script import Script
from partita.duckdb_adapter.workarounds.clear_null_elements import clear_null_elements
from partita.duckdb_adapter.workarounds.filter_comprehensions import filter_comprehensions
from partita.duckdb_adapter.workarounds.index_list_slices import index_list_slices
from partita.duckdb_adapter.workarounds.propagate_nulls import propagate_nulls
from partita.duckdb_adapter.workarounds.simplify_text_calls import simplify_text_calls
from partita.duckdb_adapter.workarounds.unroll_ngram_hashes import unroll_ngram_hashes
from partita.duckdb_adapter.workarounds.wrap_last_values import wrap_last_values
from partita.ir.context import PlanContext
from partita.ir.expressions import Call, Expression, walk_expression
from partita.ir.members import build_member_root, list_member_branches
from partita.ir.operators import Operator, Output
from partita.ir.sharing import list_shared_ids
from partita.ir.table_order import remove_table_marks
from partita.model.errors import UnsupportedQueryError
from partita.model.functions import SINGLE_ROW_SUFFIX
from partita.model.identifiers import fold_case
from partita.model.plan import Plan, PlannedJob
from partita.model.recursion import find_loops
from partita.model.recursion_limit import raise_recursion_limit
from partita.model.settings import JobSettings
from partita.model.state import StatePolicy
from partita.optimizer.distribution.bucket_output import bucket_output
from partita.optimizer.distribution.exchanges import insert_all_exchanges
from partita.optimizer.distribution.group_output_partitions import group_output_partitions
from partita.optimizer.distribution.guard_join_keys import guard_join_keys
from partita.optimizer.distribution.merge_exchanges import merge_exchanges
from partita.optimizer.distribution.partition_global_windows import partition_global_windows
from partita.optimizer.distribution.partition_ordered_output import (
    materialize_unranged_output,
    partition_ordered_members,
    partition_ordered_output,
)
from partita.optimizer.distribution.rank_global_quantiles import rank_global_quantiles
from partita.optimizer.distribution.reduce_hot_keys import reduce_hot_keys
from partita.optimizer.distribution.reduce_join_inputs import reduce_join_inputs
from partita.optimizer.distribution.shard_output import (
    combines_input_rows,
    exchange_sharded_output,
    order_sharded_output,
)
from partita.optimizer.distribution.split_preserving_joins import split_preserving_joins
from partita.optimizer.distribution.use_bucketed_inputs import use_bucketed_inputs
from partita.optimizer.late_materialization.push_expressions import unpack_structs
from partita.optimizer.late_materialization.select_rows import select_rows
from partita.optimizer.logical.break_ties import break_ties
from partita.optimizer.logical.decorrelate_subqueries import decorrelate_subqueries
from partita.optimizer.logical.defer_projections import defer_projections
from partita.optimizer.logical.expand_in_subqueries import expand_in_subqueries
from partita.optimizer.logical.extract_join_keys import extract_join_keys
from partita.optimizer.logical.inline_correlations import inline_correlations
from partita.optimizer.logical.isolate_python_calls import isolate_python_calls
from partita.optimizer.logical.limit_ranks import limit_ranks
from partita.optimizer.logical.merge_equal_attributes import remove_aliases, reuse_definitions
from partita.optimizer.logical.order_joins import order_joins
from partita.optimizer.logical.prune_partitions import prune_partitions
from partita.optimizer.logical.push_filters import push_filters
from partita.optimizer.logical.remove_empty_inputs import remove_empty_inputs
from partita.optimizer.logical.sample_files import sample_files
from partita.optimizer.logical.share_calls import share_calls
from partita.optimizer.logical.simplify_aggregates import simplify_aggregates
from partita.optimizer.logical.split_distinct_aggregates import split_distinct_aggregates
from partita.optimizer.measurement.measure_plan import measure_plan
from partita.optimizer.members.insert_tees import insert_tees
from partita.optimizer.members.merge_readers import merge_readers
from partita.optimizer.members.share_subplans import share_subplans
from partita.optimizer.pruning import prune_plan
from partita.optimizer.recursion.distribute_recursions import distribute_recursions
from partita.optimizer.recursion.localize_recursions import localize_recursions
from partita.optimizer.validation.routing import check_operators
from partita.optimizer.validation.stages import check_stages
from partita.optimizer.validation.structure import check_structure
from partita.physical.builder import StageBuilder
from partita.physical.call_stages import separate_calls
from partita.physical.compression import compress_exchanges
from partita.physical.function_positions import pass_positions_to_functions
from partita.physical.retention import choose_state_policy, remove_fixed_retention
from partita.planner.fallback import attach_fallback, find_size_limits, has_same_inputs
from partita.planner.generated_sources import describe_generator
from partita.planner.retained_scans import insert_retainable_exchanges
from partita.planner.sinks import (
    check_output_settings,
    describe_sink,
    refuse_reading_earlier_members,
    refuse_reading_members,
    resolve_partition_columns,
)
from partita.planner.table.table_planner import TablePlanner
from partita.sources.resolve import resolve_source
from partita.sources.stored_keys import add_key_checks

Rule = Callable[[Operator, PlanContext], Operator]
"""Applied to the Output and to each shared subplan, whose attributes it must keep."""

NORMALIZING_RULES: tuple[Rule, ...] = (
    remove_table_marks,
    share_subplans,
    inline_correlations,
    push_filters,
    decorrelate_subqueries,
    expand_in_subqueries,
    push_filters,
    distribute_recursions,
    split_distinct_aggregates,
    order_joins,
    limit_ranks,
    push_filters,
    prune_partitions,
    defer_projections,
    merge_readers,
    extract_join_keys,
    reuse_definitions,
    break_ties,
    filter_comprehensions,
    wrap_last_values,
    simplify_text_calls,
    unroll_ngram_hashes,
    index_list_slices,
    clear_null_elements,
    propagate_nulls,
)
RULES: tuple[Rule, ...] = (
    refuse_uncast_values,
    remove_empty_inputs,
    localize_recursions,
    split_preserving_joins,
    rank_global_quantiles,
    partition_global_windows,
    simplify_aggregates,
    select_rows,
    unpack_structs,
    remove_aliases,
    isolate_python_calls,
    refuse_extra_columns,
)
"""Choices that depend on sizes. The plan is pruned before each one, as before each of OUTPUT_RULES."""
OUTPUT_RULES: tuple[Rule, ...] = (
    share_calls,
    bucket_output,
    order_sharded_output,
    partition_ordered_members,
    insert_tees,
    use_bucketed_inputs,
    materialize_unranged_output,
    use_bucketed_inputs,
    partition_ordered_output,
)
"""A Delta table has the rewrite of optimizer/incremental in their place."""
PHYSICAL_RULES: tuple[Rule, ...] = (
    reduce_hot_keys,
    reduce_join_inputs,
    merge_exchanges,
    guard_join_keys,
    exchange_sharded_output,
    pass_positions_to_functions,
)
"""Applied once the Shuffles are in place."""
TABLE_RULES: tuple[Rule, ...] = (reduce_hot_keys, pass_positions_to_functions)
"""Those of PHYSICAL_RULES that leave a scan's stage independent of sizes and of other inputs."""
_MIN_RECURSION_LIMIT = 2000
"""The rules recurse over operators and expressions. Deeper chains of CTEs would take many minutes to plan."""
CHECKS_EVERY_RULE = False
"""The tests turn it on, to find the rule that breaks a plan. A job needs only the check of the finished plan, which
costs a thirtieth as much (journal/duckdb-boundary.md)."""


def plan_job(
    script: Script,
    settings: JobSettings,
    resolve: SourceResolver = resolve_source,
    *,
    has_state_directory: bool = False,
) -> PlannedJob:
    """Raises PlanningError if the script is invalid, or if no partitioned plan is known to return DuckDB's result."""
    check_output_settings(script, settings)
    settings = settings.remove_tuning() if settings.shard_count else settings
    raise_recursion_limit(_MIN_RECURSION_LIMIT)
    try:
        has_tables = any(statement.kind == "table" for statement in script.setup_statements)
        has_cache = any(function.is_cached for function in script.functions)
        state_policy = choose_state_policy(settings, has_state_directory, has_tables or has_cache)
        return _plan_job(script, settings, refuse_reading_members(script, resolve), state_policy)
    except RecursionError as error:
        raise refuse_deep_nesting() from error


def _plan_job(script: Script, settings: JobSettings, resolve: SourceResolver, state_policy: StatePolicy) -> PlannedJob:
    with open_lowered_plan(script, settings, resolve) as (lowered_root, bound, context):
        context.reuses_state = state_policy == "reuse"
        context.uses_cache = state_policy != "off" and settings.uses_state
        bounded_context = replace(context.copy_state(), bounds_state=True)
        root = _apply_rules(NORMALIZING_RULES, lowered_root, context)
        members = {item.member_index: item for item in list_member_branches(root) if isinstance(item, Output)}
        table = TablePlanner(script, context) if settings.table else None
        unmeasured_root = _apply_size_rules(root, context)
        fallback_context = context.copy_without_filters()
        root = _apply_pruned_rules([measure_plan], unmeasured_root, context)
        assert isinstance(root, Output)
        assembler = _Assembler(script, bound, list(members.values()), state_policy)
        if table and (table_root := table.plan_rows(root)):
            root = _apply_table_rules(table_root, context, state_policy)
        else:
            root = _place_exchanges(root, context, state_policy)
        plan, builder = assembler.build_plan(root, context)
        limits = {} if table or find_loops(plan) else find_size_limits(builder)
        if not context.has_fixed_plan and any(stage.has_unbounded_state for stage in plan.stages):
            with suppress(UnsupportedQueryError):
                root = _apply_size_rules(
                    _apply_rules(NORMALIZING_RULES, lowered_root, bounded_context), bounded_context
                )
                if has_same_inputs(bounded_context, fallback_context):
                    bounded_context = bounded_context.copy_without_filters()
                    root = _place_fallback_exchanges(root, table, bounded_context, state_policy)
                    other = assembler.build_plan(root, bounded_context, builder.source_indexes)
                    plan = attach_fallback(plan, limits, *other)
        if limits and plan.fallback is None:
            with suppress(UnsupportedQueryError):
                root = _place_exchanges(unmeasured_root, fallback_context, state_policy)
                other = assembler.build_plan(root, fallback_context, builder.source_indexes)
                plan = attach_fallback(plan, limits, *other)
        job = PlannedJob(plan, tuple(context.listings[index] for index in builder.source_indexes))
        job = table.complete_job(job) if table else job
        for source, listing in zip(bound.sources, bound.listings, strict=True):
            job = add_key_checks(job, source, listing, context.excluding_keys)
        return PlannedJob(job.plan, job.listings, bound.variable_files, bound.variable_hashes)


def _apply_size_rules(root: Operator, context: PlanContext) -> Operator:
    root = sample_files(root, context)
    if context.settings.table and isinstance(root, Output):
        root = replace(root, orders=())  # A table has no row order.
    return _apply_pruned_rules(RULES, root, context)


def _apply_table_rules(root: Operator, context: PlanContext, state_policy: StatePolicy) -> Operator:
    return _apply_rules(TABLE_RULES, separate_calls(root, context, state_policy), context)


def _place_fallback_exchanges(
    root: Operator, table: TablePlanner | None, context: PlanContext, state_policy: StatePolicy
) -> Operator:
    assert isinstance(root, Output)
    if table and (table_root := table.plan_fallback_rows(root, context)):
        return _apply_table_rules(table_root, context, state_policy)
    return _place_exchanges(root, context, state_policy)


def _place_exchanges(root: Operator, context: PlanContext, state_policy: StatePolicy) -> Operator:
    insert_exchanges = insert_retainable_exchanges if state_policy == "reuse" else insert_all_exchanges
    root = insert_exchanges(_apply_pruned_rules(OUTPUT_RULES, root, context), context)
    return _apply_rules(PHYSICAL_RULES, separate_calls(root, context, state_policy), context)


@contextmanager
def open_logical_plan(
    script: Script, settings: JobSettings, resolve: SourceResolver = resolve_source
) -> Iterator[tuple[Operator, BoundScript, PlanContext]]:
    """Yields the normalized operators, without Shuffles."""
    with open_lowered_plan(script, settings, resolve) as (root, bound, context):
        yield _apply_rules(NORMALIZING_RULES, root, context), bound, context


@contextmanager
def open_lowered_plan(
    script: Script, settings: JobSettings, resolve: SourceResolver
) -> Iterator[tuple[Operator, BoundScript, PlanContext]]:
    """Yields the operators before the first rule."""
    has_settings = any(statement.kind == "setting" for statement in script.setup_statements)
    with (
        borrow_database(is_reusable=not has_settings and not script.functions) as connection,
        connection.cursor() as cursor,
    ):
        bound = bind_script(script, cursor, resolve)
        binder = Binder(connection)
        binder.run_statement("; ".join(bound.setting_statements))
        function_names = frozenset(fold_case(function.name) for function in script.functions)
        batch_names = frozenset(fold_case(function.name) for function in script.functions if function.kind == "batch")
        function_names |= {name + SINGLE_ROW_SUFFIX for name in batch_names}
        context = PlanContext(settings, binder, batch_names, reserved_ids=_find_numeric_suffixes(bound))
        context.setting_statements = bound.setting_statements
        context.functions = {fold_case(function.name): function for function in script.functions}
        context.sources += (
            describe_generator(source, listing, script.functions)
            for source, listing in zip(bound.sources, bound.listings, strict=True)
        )
        context.listings += bound.listings
        context.notes += [f"SET {name} is ignored: it only tunes a single process" for name in bound.ignored_settings]
        reader = ExpressionReader(Binder(cursor), function_names)
        tables = lower_table_queries(bound.table_queries, bound.queries, reader, context)
        outputs = [
            replace(lower_query(_omit_key_checks(query, output), reader, context, tables), member_index=index)
            for index, (query, output) in enumerate(zip(bound.queries, script.outputs, strict=True))
        ]
        context.try_function_names = _list_try_function_names(reader.scalars)
        context.function_identities = {
            fold_case(item.name): identity
            for item in script.functions
            if item.kind in ("scalar", "arrow") and (identity := item.reuse_identity)
            if fold_case(item.name) not in context.try_function_names  # A suppressed error may be transient.
        }
        refuse_reading_earlier_members(script, outputs, bound.variable_sources, context)
        root = build_member_root(outputs) if script.members else outputs[0]
        check_round_trip(reader, binder)
        context.has_fixed_plan = bool(settings.shard_count) and (not tables or combines_input_rows(root, context))
        yield root, bound, context


def _list_try_function_names(values: Iterable[Expression]) -> tuple[str, ...]:
    calls = (node for value in values for node in walk_expression(value) if isinstance(node, Call))
    nodes = (node for call in calls if call.name == "TRY" for node in walk_expression(call))
    return tuple(sorted({fold_case(node.name) for node in nodes if isinstance(node, Call) and node.is_python}))


def _omit_key_checks(query: BoundQuery, output: Script) -> BoundQuery:
    """A partition key that only directory names store is not rounded."""
    if output.options.write_partition_columns:
        return query
    key_names = {fold_case(name) for name in output.options.partition_by}
    indexes = [index for index in query.large_integer_indexes if fold_case(query.column_names[index]) not in key_names]
    return replace(query, large_integer_indexes=indexes)


def _apply_rules(rules: Iterable[Rule], root: Operator, context: PlanContext) -> Operator:
    for rule in rules:
        for shared_id in list_shared_ids(root, context):
            context.shared[shared_id] = rule(context.shared[shared_id], context)
        root = rule(root, context)
        if CHECKS_EVERY_RULE:
            check_structure(root, context.shared)
    return root


def _apply_pruned_rules(rules: Iterable[Rule], root: Operator, context: PlanContext) -> Operator:
    for rule in rules:
        root = _apply_rules([rule], prune_plan(root, context), context)
    return prune_plan(root, context)


def _find_numeric_suffixes(bound: BoundScript) -> set[int]:
    names = [name for query in bound.queries for name in query.column_names]
    names += [column.name for source in bound.sources for column in source.columns]
    return {int(match[1]) for name in names if (match := re.search(r"_([0-9]+)$", name))}


def _group_partitions(root: Operator, script: Script, context: PlanContext) -> Operator:
    if branches := list_member_branches(root):
        return build_member_root(_group_partitions(branch, script, context) for branch in branches)
    if not isinstance(root, Output):
        return root
    partition_by = resolve_partition_columns(script.outputs[root.member_index], root.names)
    return group_output_partitions(root, partition_by, context)


@dataclass(frozen=True)
class _Assembler:
    script: Script
    bound: BoundScript
    members: Sequence[Output]
    state_policy: StatePolicy

    def build_plan(
        self, root: Operator, context: PlanContext, source_indexes: Sequence[int] = ()
    ) -> tuple[Plan, StageBuilder]:
        """The plan's sources start with source_indexes."""
        root = _group_partitions(root, self.script, context)
        assert isinstance(root, Output)
        check_operators(root, context.shared)
        can_retain = self.state_policy in ("reuse", "rebuild")
        builder = StageBuilder(context, duckdb.__version__, can_retain, source_indexes=list(source_indexes))
        builder.add_output(root)
        plan = Plan(
            setup_statements=self.bound.setting_statements,
            sources=tuple(context.sources[index] for index in builder.source_indexes),
            exchanges=compress_exchanges(builder.exchanges, context.settings, self.script.output_path),
            stages=tuple(builder.stages),
            sink=describe_sink(self.script, self.members or [root], builder),
            engine_version=duckdb.__version__,
            pins_clock=self.bound.pins_clock,
            functions=self.script.functions,
            try_function_names=context.try_function_names,
            notes=tuple(context.notes),
            state_policy=self.state_policy,
        )
        check_stages(plan, context.engine)
        return remove_fixed_retention(plan), builder
