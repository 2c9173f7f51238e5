"""Clears the fields of the NULL structs that list_select, list_where and list_zip pad their results with."""

from partita.ir.context import PlanContext
from partita.ir.expressions import Call, Expression, build_formula
from partita.ir.operators import Operator
from partita.ir.sharing import rewrite_calls
from partita.ir.types import DataType, ListType, StructType, TupleType, UnionType

_SELECT_FUNCTION_NAMES = ("array_select", "array_where", "list_select", "list_where")
_ZIP_FUNCTION_NAMES = ("array_zip", "list_zip")


def clear_null_elements(root: Operator, context: PlanContext) -> Operator:
    """For an index out of range, DuckDB returns a NULL struct with the fields of another row, and hashes those."""
    return rewrite_calls(root, _copy_elements)


def _copy_elements(call: Call) -> Expression:
    match call.type:
        case ListType(element) if call.name in _SELECT_FUNCTION_NAMES and _has_fields(element):
            copy = _format_copy("element", element)
        case ListType(TupleType(members)) if call.name in _ZIP_FUNCTION_NAMES and any(map(_has_fields, members)):
            copies = (_format_copy(f"element[{index}]", member) for index, member in enumerate(members, 1))
            copy = f"row({', '.join(copies)})"
        case _:
            return call
    return build_formula(f"list_transform({{0}}, lambda element: {copy})", [call], call.type)


def _has_fields(data_type: DataType) -> bool:
    return isinstance(data_type, StructType | TupleType | UnionType)


def _format_copy(sql: str, data_type: DataType) -> str:
    return f"CASE WHEN {sql} IS NOT NULL THEN {sql} END" if _has_fields(data_type) else sql
