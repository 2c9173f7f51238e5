"""Tests for NULL in front of the functions whose own NULL handling depends on the layout of a vector."""

from partita.ir.context import PlanContext
from partita.ir.expressions import NULL, Call, Expression, build_case, build_cast, build_infix, build_null_test
from partita.ir.operators import Operator
from partita.ir.sharing import rewrite_calls
from partita.ir.types import VARCHAR, StructType, TupleType, UnionType, walk_type


def propagate_nulls(root: Operator, context: PlanContext) -> Operator:
    """The NULL structs of constant_or_null keep their fields, and is_histogram_other_bin(NULL) may be false.

    A NULL struct that is cast from text keeps its union fields too.
    """
    return rewrite_calls(root, _guard_call)


def _guard_call(call: Call) -> Expression:
    if _parses_union_field(call):
        return build_case([(build_null_test(call, is_null=False), call)], build_cast(NULL, call.type))
    if call.name not in ("constant_or_null", "is_histogram_other_bin"):
        return call
    has_values = build_infix("AND", [build_null_test(argument, is_null=False) for argument in call.arguments])
    return build_case([(has_values, call)], build_cast(NULL, call.type))


def _parses_union_field(call: Call) -> bool:
    return (
        call.name in ("CAST", "TRY_CAST")
        and call.arguments[0].type == VARCHAR
        and isinstance(call.type, StructType | TupleType)
        and any(isinstance(part, UnionType) for part in walk_type(call.type))
    )
