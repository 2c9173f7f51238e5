"""Expresses the three-valued result of IN and ANY by two joins whose marks are only true or false."""

from dataclasses import replace

from partita.ir.context import Definitions, PlanContext
from partita.ir.expressions import (
    NULL,
    Call,
    Expression,
    build_cast,
    build_infix,
    build_null_test,
    find_attributes,
    substitute_attributes,
)
from partita.ir.operators import Aggregate, Join, Operator, Project, transform_bottom_up
from partita.ir.sharing import copy_operator, make_repeatable
from partita.ir.types import BOOLEAN


def expand_in_subqueries(root: Operator, context: PlanContext) -> Operator:
    """The result is true if a row matches, else NULL if the comparison with some row is NULL, else false.

    The first join can be partitioned on the compared value. The second only needs to know whether the subquery has a
    NULL and whether it has any row, so its right side has at most two rows per correlated value.
    """
    return transform_bottom_up(
        root, lambda n: _expand_subquery(n, context) if isinstance(n, Join) and n.in_comparisons else n
    )


def _expand_subquery(join: Join, context: PlanContext) -> Operator:
    assert join.mark
    right = make_repeatable(join.right, context)
    has_match, has_unknown = context.copy_attribute(join.mark), context.copy_attribute(join.mark)
    matched = replace(
        join, right=right, conditions=join.conditions + join.in_comparisons, in_comparisons=(), mark=has_match
    )

    rows, mapping = copy_operator(right, context)
    definitions = Definitions(context)
    comparison = substitute_attributes(build_infix("AND", join.in_comparisons), mapping)
    assert isinstance(comparison, Call)
    is_unknown: Expression = build_null_test(comparison, is_null=True)
    if len(join.in_comparisons) == 1 and find_attributes(comparison.arguments[1]) <= set(rows.attributes):
        value_is_null, candidate_is_null = (build_null_test(side, is_null=True) for side in comparison.arguments)
        is_unknown = build_infix("OR", [value_is_null, definitions.define(candidate_is_null, "is_null")])
    rows = definitions.extend(rows)
    conditions = (*(substitute_attributes(condition, mapping) for condition in join.conditions), is_unknown)
    inputs = find_attributes(*conditions)
    if keys := tuple(attribute for attribute in rows.attributes if attribute in inputs):
        rows = Aggregate(rows, keys, {})
    marked = Join(matched, rows, "mark", conditions, mark=has_unknown)
    result = build_infix("OR", [has_match, build_infix("AND", [has_unknown, build_cast(NULL, BOOLEAN)])])
    return Project(marked, join.attributes, {join.mark: result})
