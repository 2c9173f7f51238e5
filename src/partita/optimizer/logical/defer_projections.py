"""Computes the select list of a query with a small LIMIT only for the rows that it returns."""

from dataclasses import replace

from partita.ir.context import PlanContext
from partita.ir.expressions import find_attributes
from partita.ir.operators import Operator, Project, TopK, extend_operator, transform_bottom_up

_MAX_ROW_COUNT = 8192
"""Up to here DuckDB does the same, so a query can rely on it to skip rows for which an expression fails."""


def defer_projections(root: Operator, context: PlanContext) -> Operator:
    return transform_bottom_up(root, _defer_projection)


def _defer_projection(operator: Operator) -> Operator:
    if not isinstance(operator, TopK) or operator.keys or operator.count > _MAX_ROW_COUNT:
        return operator
    child, needed, deferred = operator.child, find_attributes(*operator.operands), []
    kept = []
    while isinstance(child, Project):
        kept.append({attribute: value for attribute, value in child.definitions.items() if attribute in needed})
        deferred.append({attribute: value for attribute, value in child.definitions.items() if attribute not in needed})
        needed |= find_attributes(*kept[-1].values())
        child = child.child
    for definitions in reversed(kept):
        child = extend_operator(child, definitions)
    result: Operator = replace(operator, child=child)
    for definitions in reversed(deferred):
        result = extend_operator(result, definitions)
    return result
