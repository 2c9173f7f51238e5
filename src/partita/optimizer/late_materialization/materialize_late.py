"""Exchanges keys and row positions instead of wide values, and reads those values only for the surviving rows."""

import math
from collections.abc import Iterator
from functools import partial
from itertools import takewhile

from partita.ir.context import PlanContext
from partita.ir.expressions import walk_expression
from partita.ir.operators import Filter, Join, Operator, Output, Project, SharedScan, walk_operators
from partita.ir.sharing import replace_in_plan, walk_plan
from partita.ir.uniqueness import is_unique
from partita.model import thresholds
from partita.model.units import format_size
from partita.optimizer.costs import Alternative, build_alternative
from partita.optimizer.estimates import estimate_width
from partita.optimizer.late_materialization.lift_filters import Steps, apply_steps, lift_filters
from partita.optimizer.late_materialization.lineage import (
    Origin,
    fetch_derived_attributes,
    has_wide_attribute,
    trace_lineage,
)
from partita.optimizer.late_materialization.push_expressions import compute_summaries_early
from partita.optimizer.late_materialization.row_flow import is_row_wise, list_row_inputs
from partita.optimizer.late_materialization.split_groups import find_wide_groupings, split_groups

_MAX_STACKED_FILTER_COUNT = 3
"""Each alternative rewrites the whole plan, so one for every filter of a long chain would take quadratic time."""
_MAX_COSTED_OPERATOR_COUNT = 25_000
"""The search ends once its alternatives total this many operators, which take about 3 s (journal/stored-text.md)."""
_MAX_TRACED_OPERATOR_COUNT = 4 * _MAX_COSTED_OPERATOR_COUNT
"""Likewise for the cheaper attempts that give no alternative."""
_NODES_PER_OPERATOR = 25
"""In these totals, a plan counts as at least one operator for this many attributes and expression nodes."""
_MAX_EXHAUSTIVE_OPERATOR_COUNT = 50
_LOOKAHEAD_COUNT = 4
"""In a larger plan, a round ends this many alternatives after its best one, and the next round continues from there."""


class _UntraceableError(Exception):
    """The alternative would equal the current plan, so its cost is not estimated."""


def materialize_late(root: Operator, context: PlanContext) -> Operator:
    """A value that comes from a Parquet row can be fetched above any operator that keeps the row's position.

        TopK(Scan(key, text))  becomes  Fetch(text, TopK(Scan(key, position)))

    Any other wide value is written to one exchange, and joined by a row id in the same way.
    It costs a fetch above each operator of the plan, takes the cheapest, and repeats that while the cost falls.
    """
    if not isinstance(root, Output):  # Only the whole plan has all readers of a shared subplan.
        return root
    current = build_alternative(root, context)
    best = _choose_plan(current, context)
    if best.has_fetch and not current.has_fetch:
        size = format_size(current.cost.shuffle_bytes)
        context.notes.append(f"Late materialization is used. Without it, the job would exchange about {size}")
    return best.adopt(context)


def _choose_plan(current: Alternative, context: PlanContext) -> Alternative:
    narrowed = build_alternative(current.adopt(context), context, compute_summaries_early)
    if context.settings.late_materialization == "off":
        return min(current, narrowed)
    # Every alternative is narrowed too, so a search that ends its round early would take any fetch for a gain.
    is_exhaustive = sum(1 for _ in walk_plan(current.root, context)) <= _MAX_EXHAUSTIVE_OPERATOR_COUNT
    plans = [current if is_exhaustive else min(current, narrowed)]
    for grouping in find_wide_groupings(current.root, context):
        plans.append(build_alternative(current.root, context, partial(split_groups, grouping)))
    plans = [_add_fetches(plan, context) for plan in plans]
    if context.settings.late_materialization == "on":
        return next((plan for plan in reversed(plans) if plan.has_fetch), current)
    return min(*plans, narrowed)


def _add_fetches(plan: Alternative, context: PlanContext) -> Alternative:
    remaining_count, start_index, attempt_count = _MAX_COSTED_OPERATOR_COUNT, 0, 0
    while remaining_count > 0:
        operators = list(enumerate(walk_plan(plan.adopt(context), context)))
        is_forced = context.settings.late_materialization == "on" and not plan.has_fetch
        best, best_cost, end_count = plan, math.inf if is_forced else plan.cost.total, 0
        start_index = start_index if len(operators) > _MAX_EXHAUSTIVE_OPERATOR_COUNT else 0
        plan_size = max(len(operators), sum(_count_nodes(operator) for _, operator in operators) // _NODES_PER_OPERATOR)
        for index, operator in operators[start_index:] + operators[:start_index]:
            for alternative in _generate_alternatives(operator, plan.root, context):
                if alternative is None:
                    attempt_count += 1
                    continue
                remaining_count -= plan_size
                if alternative.cost.total < best_cost:
                    best, best_cost, start_index = alternative, alternative.cost.total, index
                    if len(operators) > _MAX_EXHAUSTIVE_OPERATOR_COUNT:
                        end_count = max(0, remaining_count - _LOOKAHEAD_COUNT * plan_size)
            if remaining_count <= end_count or attempt_count * plan_size > _MAX_TRACED_OPERATOR_COUNT:
                break
        if best is plan:
            break
        plan = best
    return plan


def _count_nodes(operator: Operator) -> int:
    return len(operator.attributes) + sum(1 for value in operator.operands for _ in walk_expression(value))


def _generate_alternatives(operator: Operator, root: Operator, context: PlanContext) -> Iterator[Alternative | None]:
    """Yields None for each attempt that finds no value to fetch."""
    min_width = 0 if context.settings.late_materialization == "on" else thresholds.POSITION_COST_BYTES
    if estimate_width(operator.attributes) < min_width or not _may_end_stage(operator):
        return
    if _count_stacked_filters(operator) > _MAX_STACKED_FILTER_COUNT:
        return
    widths = (math.inf, thresholds.WIDE_VALUE_BYTES, thresholds.NARROW_VALUE_BYTES)
    splits = (lift_filters(operator, width) for width in widths)
    for split in {tuple(step.operands for step in steps): (rows, steps) for rows, steps in splits}.values():
        if _appends_single_row(split[0], context):
            continue  # A fetch below the join reads the same rows, and exchanges no copies of the single row.
        origins: list[Origin] = ["source"]
        origins += ["new_exchange"] if has_wide_attribute(operator) and not context.settings.table else []
        for origin in origins:
            try:
                alternative = build_alternative(root, context, partial(_fetch_above, operator, *split, origin))
            except _UntraceableError:
                yield None
                continue
            if origin == "new_exchange" and alternative.shared.keys() - context.shared.keys():
                origins.append("shared_subplan")
            yield alternative if alternative.has_fetch else None


def _count_stacked_filters(operator: Operator) -> int:
    return sum(isinstance(node, Filter) for node in takewhile(is_row_wise, walk_operators(operator)))


def _appends_single_row(operator: Operator, context: PlanContext) -> bool:
    while isinstance(operator, Project):
        operator = operator.child
    return isinstance(operator, Join) and not operator.operands and is_unique(operator.right, set(), context)


def _may_end_stage(operator: Operator) -> bool:
    """Whether operator may follow an exchange, and be the last one after it that removes rows."""
    if isinstance(operator, Filter):
        return any(_may_end_stage(node) for node in walk_operators(operator) if not is_row_wise(node))
    return isinstance(operator, SharedScan) or (bool(list_row_inputs(operator)) and not is_row_wise(operator))


def _fetch_above(
    operator: Operator, rows: Operator, steps: Steps, origin: Origin, root: Operator, context: PlanContext
) -> Operator:
    """operator is equivalent to steps over rows."""
    if (lineage := trace_lineage(rows, context, origin)) is None:
        raise _UntraceableError
    fetched = apply_steps(fetch_derived_attributes(lineage, context), steps)
    root = replace_in_plan(root, operator, Project(fetched, operator.attributes, {}), context)
    return compute_summaries_early(root, context)
