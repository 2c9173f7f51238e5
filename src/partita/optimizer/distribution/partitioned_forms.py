"""Decides when an aggregate or a window is replaced by a form that no single task computes."""

from collections.abc import Iterable, Mapping

from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute
from partita.ir.operators import Aggregate, JoinKey, Operator, TopK, Window
from partita.model import thresholds
from partita.optimizer.estimates import bound_row_count, estimate_width, is_provably_small


def needs_partitioned_form(operator: Aggregate | Window | TopK, context: PlanContext, is_unbounded: bool) -> bool:
    """is_unbounded tells that DuckDB cannot spill the operator's state.

    The planner knows neither the memory of a task nor the size of a group, so it leaves the remaining cases to the
    fallback plan. A fixed plan cannot switch for lack of memory.
    """
    if context.bounds_state:
        return may_exceed_memory(operator.child, context)
    if operator.keys and not (is_unbounded and context.has_fixed_plan):
        return False
    return not is_provably_small(operator.child, context)


def may_exceed_memory(rows: Operator, context: PlanContext) -> bool:
    """Whether the smallest task might be unable to hold rows without spilling."""
    return bound_row_count(rows, context) * estimate_width(rows.attributes) > thresholds.MAX_UNSPILLED_STATE_BYTES


def build_group_keys(keys: Iterable[Attribute], copies: Mapping[Attribute, Attribute]) -> tuple[JoinKey, ...]:
    """Returns the keys that join each row to the copy of its group."""
    return tuple(JoinKey(key, copies[key], is_null_safe=True) for key in dict.fromkeys(keys))
