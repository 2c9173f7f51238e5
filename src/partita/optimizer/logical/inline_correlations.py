"""Turns a correlated EXISTS or IN whose correlation lies only in its WHERE clause into an ordinary join."""

from dataclasses import replace

from partita.ir.context import PlanContext
from partita.ir.expressions import (
    NULL_SAFE_EQUAL,
    Attribute,
    Expression,
    build_infix,
    substitute_attributes,
)
from partita.ir.operators import DomainScan, Filter, Join, Operator, Project, map_children
from partita.ir.sharing import has_free_domain


def inline_correlations(root: Operator, context: PlanContext) -> Operator:
    """DuckDB binds the subquery as filters and projections over X CROSS JOIN domain.

    Each outer row matches exactly one domain row, so the filters can compare X with the outer row itself.
    """
    if isinstance(root, Join) and root.domain and root.is_existence_test:
        root = _inline_correlation(root) or root
    return map_children(root, lambda child: inline_correlations(child, context))


def _inline_correlation(join: Join) -> Join | None:
    conditions, comparisons, right = list(join.conditions), list(join.in_comparisons), join.right
    while isinstance(right, Filter | Project):
        if isinstance(right, Filter):
            conditions = [*right.predicates, *conditions]
        else:
            conditions = [substitute_attributes(condition, right.definitions) for condition in conditions]
            comparisons = [substitute_attributes(comparison, right.definitions) for comparison in comparisons]
        right = right.child
    if not isinstance(right, Join) or right.kind != "inner" or right.operands:
        return None
    for rows, scan in (right.children, right.children[::-1]):
        if isinstance(scan, DomainScan) and scan.domain_id == join.domain_id and not has_free_domain(rows):
            outer_values: dict[Attribute, Expression] = dict(zip(scan.outputs, join.domain, strict=True))
            links = {build_infix(NULL_SAFE_EQUAL, [value, attribute]) for attribute, value in outer_values.items()}
            return replace(
                join,
                right=rows,
                conditions=tuple(substitute_attributes(c, outer_values) for c in conditions if c not in links),
                in_comparisons=tuple(substitute_attributes(comparison, outer_values) for comparison in comparisons),
                domain_id=None,
                domain=(),
            )
    return None
