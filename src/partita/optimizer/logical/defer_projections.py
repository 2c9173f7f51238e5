"""Computes a select list only for the rows that a small LIMIT, or a filter on a costly value, returns."""

from collections.abc import Mapping, Sequence

from partita.duckdb_adapter.function_properties import can_fail
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Expression, contains_python_call, find_attributes
from partita.ir.operators import Filter, Operator, Project, TopK, extend_operator, transform_bottom_up
from partita.ir.widths import reads_wide_value

_MAX_ROW_COUNT = 8192
"""Up to here DuckDB does the same, so a query can rely on it to skip rows for which an expression fails."""


def defer_projections(root: Operator, context: PlanContext) -> Operator:
    return transform_bottom_up(root, _defer_projection)


def _defer_projection(operator: Operator) -> Operator:
    is_small_limit = isinstance(operator, TopK) and not operator.keys and operator.count <= _MAX_ROW_COUNT
    if not is_small_limit and not isinstance(operator, Filter):
        return operator
    child, needed, deferred = operator.children[0], find_attributes(*operator.operands), []
    kept = []
    while isinstance(child, Project):
        kept.append({attribute: value for attribute, value in child.definitions.items() if attribute in needed})
        deferred.append({attribute: value for attribute, value in child.definitions.items() if attribute not in needed})
        needed |= find_attributes(*kept[-1].values())
        child = child.child
    if not is_small_limit and not _is_guard_blocked(kept, deferred):
        return operator
    for definitions in reversed(kept):
        child = extend_operator(child, definitions)
    result = operator.replace_children([child])
    for definitions in reversed(deferred):
        result = extend_operator(result, definitions)
    return result


def _is_guard_blocked(
    kept: Sequence[Mapping[Attribute, Expression]], deferred: Sequence[Mapping[Attribute, Expression]]
) -> bool:
    """Whether a deferred value can fail, and the printer would keep DuckDB from applying the filter before it."""
    kept_values = [value for definitions in kept for value in definitions.values()]
    deferred_values = [value for definitions in deferred for value in definitions.values()]
    is_costly = any(map(reads_wide_value, kept_values)) or any(map(contains_python_call, kept_values + deferred_values))
    return is_costly and any(map(can_fail, deferred_values))
