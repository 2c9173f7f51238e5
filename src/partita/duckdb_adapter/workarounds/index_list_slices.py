"""Replaces list[start:end] by an access to each element, which makes n-grams linear in the length of a list."""

from partita.duckdb_adapter.function_properties import is_volatile
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Call, Expression, build_formula, contains_python_call, get_integer_value
from partita.ir.operators import Operator
from partita.ir.sharing import rewrite_calls
from partita.ir.types import BIGINT, ListType

_SLICE = """CASE WHEN {0} IS NOT NULL AND {1} IS NOT NULL AND {2} IS NOT NULL THEN list_transform(generate_series(\
greatest(CASE WHEN {1} < 0 THEN len({0}) + {1} + 1 ELSE {1} END, 1), \
least(CASE WHEN {2} < 0 THEN len({0}) + {2} + 1 ELSE {2} END, len({0}))), lambda slice_index: {0}[slice_index]) END"""


def index_list_slices(root: Operator, context: PlanContext) -> Operator:
    """DuckDB's array_slice copies a list once for each row or lambda argument that repeats it."""
    return rewrite_calls(root, _rewrite_slice)


def _rewrite_slice(call: Call) -> Expression:
    match call.name, call.arguments:
        case "array_slice" | "list_slice", (Attribute(type=ListType()), start, end) if start.type == end.type == BIGINT:
            if get_integer_value(start) is None and not (is_volatile(call) or contains_python_call(call)):
                return build_formula(_SLICE, call.arguments, call.type)
    return call
