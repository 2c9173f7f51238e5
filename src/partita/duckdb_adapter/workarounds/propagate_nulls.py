"""Tests for NULL in front of the functions whose own NULL handling depends on the layout of a vector."""

from dataclasses import replace

from partita.ir.context import PlanContext
from partita.ir.expressions import NULL, Call, Expression, build_case, build_cast, build_infix, build_null_test
from partita.ir.operators import Operator
from partita.ir.sharing import replace_expressions


def propagate_nulls(root: Operator, context: PlanContext) -> Operator:
    """The NULL structs of constant_or_null keep their fields, and is_histogram_other_bin(NULL) may be false."""
    guarded: Operator = replace_expressions(root, _guard_call)
    return guarded


def _guard_call(value: Expression) -> Expression:
    if not isinstance(value, Call) or value.name not in ("constant_or_null", "is_histogram_other_bin"):
        return value
    arguments = replace_expressions(value.arguments, _guard_call)
    has_values = build_infix("AND", [build_null_test(argument, is_null=False) for argument in arguments])
    return build_case([(has_values, replace(value, arguments=arguments))], build_cast(NULL, value.type))
