"""Makes the results of list_select and list_where hash like the equal lists of any other origin."""

from partita.ir.context import PlanContext
from partita.ir.expressions import Call, Expression, build_formula
from partita.ir.operators import Operator
from partita.ir.sharing import rewrite_calls
from partita.ir.types import ListType, StructType, TupleType, UnionType

_FUNCTION_NAMES = ("array_select", "array_where", "list_select", "list_where")
_COPY = "list_transform({0}, lambda element: CASE WHEN element IS NOT NULL THEN element END)"


def clear_null_elements(root: Operator, context: PlanContext) -> Operator:
    """For an index out of range, DuckDB returns a NULL struct with the fields of another row, and hashes those."""
    return rewrite_calls(root, _copy_elements)


def _copy_elements(call: Call) -> Expression:
    match call.type:
        case ListType(element=StructType() | TupleType() | UnionType()) if call.name in _FUNCTION_NAMES:
            return build_formula(_COPY, [call], call.type)
    return call
