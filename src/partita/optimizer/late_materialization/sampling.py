"""Evaluates predicates on a few rows of a source, for choices that a guess could spoil."""

import math
from collections.abc import Sequence
from contextlib import suppress

from partita.duckdb_adapter.printer import Select, build_select
from partita.duckdb_adapter.reader_sql import format_reader_call
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Expression, SortKey, build_formula, build_sort_key, find_attributes
from partita.ir.operators import Filter, Join, Operator, Output, Scan, walk_operators
from partita.ir.quoting import quote_identifier
from partita.ir.sharing import calls_python, isolate_shared_subplans, walk_plan
from partita.ir.types import BOOLEAN
from partita.ir.widths import estimate_input_width
from partita.model import thresholds
from partita.model.errors import PlanningError
from partita.optimizer.estimates import estimate_width
from partita.optimizer.late_materialization.lineage import trace_lineage
from partita.optimizer.pruning import prune_attributes

_ROWS_PER_FILE = 256


def sample_narrow_filters(root: Operator, context: PlanContext) -> Operator:
    """A guess such as 5% for status = 200 would make wide rows look few enough for a broadcast or one task."""
    is_large = any(source.estimated_bytes >= thresholds.MIN_SAMPLED_SOURCE_BYTES for source in context.sources)
    is_sorted = isinstance(root, Output) and bool(root.orders)
    if is_large and (is_sorted or any(isinstance(operator, Join) for operator in walk_plan(root, context))):
        sample_filters(root, context, thresholds.WIDE_VALUE_BYTES)
    return root


def sample_filters(root: Operator, context: PlanContext, max_width: float = math.inf) -> None:
    """Measures each predicate on wide rows that reads only one source row, and no value of max_width or more."""
    for operator in walk_plan(root, context):
        if isinstance(operator, Filter) and estimate_width(operator.attributes) >= thresholds.WIDE_VALUE_BYTES:
            _sample_filter(operator, max_width, context)


def confirm_width(operator: Operator, keys: Sequence[Attribute], context: PlanContext) -> bool:
    """Whether no sample shows the widest key to be mostly under a quarter of its estimated width.

    A function such as regexp_replace is estimated to be as wide as its input.
    """
    key = max(keys, key=lambda attribute: attribute.width)
    is_wide = build_formula(f"octet_length({{0}}) >= {key.width // 4}", [build_sort_key([SortKey(key)])], BOOLEAN)
    if not any(isinstance(node, Scan) and key in node.outputs for node in walk_operators(operator)):
        _sample_filter(Filter(operator, (is_wide,)), math.inf, context)
    return context.sampled_selectivities.get(is_wide, 1) > 0.5


def _sample_filter(operator: Filter, max_width: float, context: PlanContext) -> None:
    with isolate_shared_subplans(context):
        lineage = trace_lineage(operator.child, context, is_self_contained=True)
    predicates = [
        predicate
        for predicate in operator.predicates
        if lineage
        and predicate not in context.sampled_selectivities
        and find_attributes(predicate) <= lineage.derived
        and _is_cheap(predicate, lineage.recipes[0], max_width)
    ]
    if not lineage or not predicates:
        return
    rows = build_select(prune_attributes(lineage.recipes[0], find_attributes(*predicates)), _select_sample)
    shares = ", ".join(f"(count(*) FILTER ({predicate.sql}) + 1) / (count(*) + 2)" for predicate in predicates)
    # A predicate may need the guard of another. Then the guesses stay, and a task reports any real error.
    with suppress(PlanningError):
        (selectivities,) = context.engine.run_statement(f"SELECT {shares} FROM {rows.format_source()}")
        context.sampled_selectivities.update(zip(predicates, selectivities, strict=True))
        context.row_count_cache.clear()


def _is_cheap(predicate: Expression, recipe: Operator, max_width: float) -> bool:
    steps = list(walk_operators(Filter(prune_attributes(recipe, find_attributes(predicate)), (predicate,))))
    values = (value for step in steps for value in step.operands if not isinstance(value, Attribute))
    return not any(map(calls_python, steps)) and all(estimate_input_width(value) < max_width for value in values)


def _select_sample(scan: Operator) -> Select | None:
    if not isinstance(scan, Scan):
        return None
    calls = (format_reader_call(scan.source, [path]) for path in scan.source.sample_paths)
    samples = " UNION ALL ".join(f"(FROM {call} LIMIT {_ROWS_PER_FILE})" for call in calls)
    return Select({attribute: quote_identifier(attribute.name) for attribute in scan.outputs}, f"({samples})")
