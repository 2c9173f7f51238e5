"""Finds the operators for which a plan needs a fallback, because their memory grows with a group or a result."""

from partita.ir.context import PlanContext
from partita.ir.operators import Aggregate, Operator, Window
from partita.ir.recursion import LocalRecursion
from partita.optimizer.distribution.partition_global_windows import has_replaceable_state
from partita.optimizer.distribution.partitioned_forms import may_exceed_memory
from partita.optimizer.distribution.rank_global_quantiles import is_computable_from_counts


def has_unbounded_state(operator: Operator, context: PlanContext) -> bool:
    """Whether DuckDB cannot spill the state of operator, and PlanContext.bounds_state replaces it."""
    match operator:
        case Aggregate() if any(map(is_computable_from_counts, operator.calls.values())):
            return may_exceed_memory(operator.child, context)
        case Window() if has_replaceable_state(operator):
            return may_exceed_memory(operator.child, context)
    return isinstance(operator, LocalRecursion)
