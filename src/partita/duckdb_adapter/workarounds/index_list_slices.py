"""Replaces list[start:end] by an access to each element, which makes n-grams linear in the length of a list."""

from dataclasses import replace

from partita.duckdb_adapter.function_properties import is_volatile
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Call, Expression, build_formula, contains_python_call, get_integer_value
from partita.ir.operators import Filter, Operator, Project, Unnest, transform_bottom_up
from partita.ir.types import BIGINT, ListType

_SLICE = """CASE WHEN {0} IS NOT NULL AND {1} IS NOT NULL AND {2} IS NOT NULL THEN list_transform(generate_series(\
greatest(CASE WHEN {1} < 0 THEN len({0}) + {1} + 1 ELSE {1} END, 1), \
least(CASE WHEN {2} < 0 THEN len({0}) + {2} + 1 ELSE {2} END, len({0}))), lambda slice_index: {0}[slice_index]) END"""


def index_list_slices(root: Operator, context: PlanContext) -> Operator:
    """DuckDB's array_slice copies a list once for each row or lambda argument that repeats it."""
    return transform_bottom_up(root, _rewrite_operator)


def _rewrite_operator(operator: Operator) -> Operator:
    match operator:
        case Project():
            return replace(operator, definitions={a: _rewrite_slices(v) for a, v in operator.definitions.items()})
        case Unnest():
            return replace(operator, lists={a: _rewrite_slices(value) for a, value in operator.lists.items()})
        case Filter():
            return replace(operator, predicates=tuple(map(_rewrite_slices, operator.predicates)))
    return operator


def _rewrite_slices(expression: Expression) -> Expression:
    if not isinstance(expression, Call):
        return expression
    arguments = tuple(map(_rewrite_slices, expression.arguments))
    match expression.name, arguments:
        case "array_slice" | "list_slice", (Attribute(type=ListType()), start, end) if start.type == end.type == BIGINT:
            if get_integer_value(start) is None and not (is_volatile(expression) or contains_python_call(expression)):
                return build_formula(_SLICE, arguments, expression.type)
    return replace(expression, arguments=arguments)
