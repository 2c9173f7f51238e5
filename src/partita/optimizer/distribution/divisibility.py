"""Decides which inputs of a stage the scheduler may divide by files, as it does for a hot key.

Every part of a divided task evaluates the other sides of its joins again, so they must have only one valid result.
"""

from partita.duckdb_adapter.function_properties import has_exact_equality
from partita.duckdb_adapter.function_registry import get_properties
from partita.ir import operators as op
from partita.ir.expressions import AggregateCall, SortKey, WindowCall
from partita.ir.recursion import Recursion
from partita.ir.sharing import calls_python
from partita.model.plan import POSITION_COLUMN


def is_divisible_child(operator: op.Operator, child_index: int) -> bool:
    """Whether the results of operator over the parts of that child's rows add up to one valid result."""
    siblings = (child for index, child in enumerate(operator.children) if index != child_index)
    return distributes_over_union(operator, child_index) and all(map(has_unique_result, siblings))


def distributes_over_union(operator: op.Operator, child_index: int) -> bool:
    if isinstance(operator, op.Join):
        return operator.kind != "full" if child_index == 0 else operator.is_symmetric
    if isinstance(operator, op.Aggregate | op.TopK):
        return operator.is_partial
    return isinstance(operator, op.Filter | op.Project | op.Unnest)


def has_divisible_input(operator: op.Operator) -> bool:
    """Whether the rows of operator come from a hash exchange that is divisible up to operator."""
    if isinstance(operator, op.Shuffle | op.SharedScan):
        return not isinstance(operator, op.Shuffle) or operator.kind == "hash"
    children = enumerate(operator.children)
    return any(is_divisible_child(operator, index) and has_divisible_input(child) for index, child in children)


def has_unique_result(operator: op.Operator) -> bool:
    """Whether the operators above the stage's inputs return the same rows for any order of those inputs."""
    match operator:
        case op.Shuffle() | op.SharedScan() | op.Scan() | op.Fetch() | Recursion():
            return True
        case op.Aggregate():
            has_exact_keys = all(has_exact_equality(key.type) for key in operator.keys)
            is_unique = has_exact_keys and all(map(_is_exact_aggregate, operator.calls.values()))
        case op.Window():
            is_unique = all(map(_is_exact_window, operator.calls.values()))
        case op.TopK():
            is_unique = _is_total_order(operator.orders)
        case op.Join():
            is_unique = operator.asof_condition is None
        case _:
            is_unique = True
    return is_unique and not calls_python(operator) and all(map(has_unique_result, operator.children))


def _is_exact_aggregate(call: AggregateCall) -> bool:
    """The order of the rows decides ties, and the rounding of floating-point numbers."""
    return get_properties(call).merge in ("itself", "sum") and has_exact_equality(call.type)


def _is_exact_window(call: WindowCall) -> bool:
    is_total = _is_total_order(call.orders)
    if kind := get_properties(call.function).window:
        return is_total or (kind == "peer" and call.function.name != "fill")
    return _is_exact_aggregate(call.function) and (is_total or call.frame is None)


def _is_total_order(orders: tuple[SortKey, ...]) -> bool:
    """A position becomes a sort key only together with the keys that tell the rows of one position apart."""
    return any(key.attribute.name == POSITION_COLUMN for key in orders)
