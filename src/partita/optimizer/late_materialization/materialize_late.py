"""Exchanges keys and row positions instead of wide values, and reads those values only for the surviving rows."""

import math
from collections.abc import Iterator
from functools import partial
from itertools import takewhile

from partita.ir.context import PlanContext
from partita.ir.operators import Filter, Join, Operator, Output, Project, SharedScan, walk_operators
from partita.ir.sharing import replace_in_plan, walk_plan
from partita.ir.uniqueness import is_unique
from partita.model import thresholds
from partita.model.units import format_size
from partita.optimizer.costs import Alternative, build_alternative
from partita.optimizer.estimates import estimate_width
from partita.optimizer.late_materialization.lift_filters import Steps, apply_steps, lift_filters
from partita.optimizer.late_materialization.lineage import fetch_derived_attributes, trace_lineage
from partita.optimizer.late_materialization.push_expressions import compute_summaries_early
from partita.optimizer.late_materialization.row_flow import is_row_wise, list_row_inputs
from partita.optimizer.late_materialization.split_groups import find_wide_groupings, split_groups

_MAX_STACKED_FILTER_COUNT = 3
"""Each alternative rewrites the whole plan, so one for every filter of a long chain would take quadratic time."""


def materialize_late(root: Operator, context: PlanContext) -> Operator:
    """A value that comes from a Parquet row can be fetched above any operator that keeps the row's position.

        TopK(Scan(key, text))  becomes  Fetch(text, TopK(Scan(key, position)))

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
    plans = [current]
    for grouping in find_wide_groupings(current.root, context):
        plans.append(build_alternative(current.root, context, partial(split_groups, grouping)))
    plans = [_add_fetches(plan, context) for plan in plans]
    if context.settings.late_materialization == "on":
        return next((plan for plan in reversed(plans) if plan.has_fetch), current)
    return min(*plans, narrowed)


def _add_fetches(plan: Alternative, context: PlanContext) -> Alternative:
    best = min(_generate_alternatives(plan.adopt(context), context), default=plan)
    is_forced = context.settings.late_materialization == "on" and best.has_fetch and not plan.has_fetch
    return _add_fetches(best, context) if best.cost.total < (math.inf if is_forced else plan.cost.total) else plan


def _generate_alternatives(root: Operator, context: PlanContext) -> Iterator[Alternative]:
    min_width = 0 if context.settings.late_materialization == "on" else thresholds.POSITION_COST_BYTES
    for operator in list(walk_plan(root, context)):
        if estimate_width(operator.attributes) < min_width or not _may_end_stage(operator):
            continue
        if _count_stacked_filters(operator) > _MAX_STACKED_FILTER_COUNT:
            continue
        splits = (
            lift_filters(operator, width)
            for width in (math.inf, thresholds.WIDE_VALUE_BYTES, thresholds.NARROW_VALUE_BYTES)
        )
        for split in {tuple(step.operands for step in steps): (rows, steps) for rows, steps in splits}.values():
            if _appends_single_row(split[0], context):
                continue  # A fetch below the join reads the same rows, and exchanges no copies of the single row.
            alternative = build_alternative(root, context, partial(_fetch_above, operator, *split))
            if alternative.has_fetch:
                yield alternative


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


def _fetch_above(operator: Operator, rows: Operator, steps: Steps, root: Operator, context: PlanContext) -> Operator:
    """operator is equivalent to steps over rows."""
    if (lineage := trace_lineage(rows, context)) is None:
        return root
    fetched = apply_steps(fetch_derived_attributes(lineage, context), steps)
    root = replace_in_plan(root, operator, Project(fetched, operator.attributes, {}), context)
    return compute_summaries_early(root, context)
