"""Makes all unordered last() calls of an aggregate choose the same row."""

from dataclasses import replace

from partita.ir.context import Definitions, PlanContext
from partita.ir.expressions import Attribute, Expression, build_call, build_cast, build_formula
from partita.ir.operators import Aggregate, Operator, extend_operator, transform_bottom_up
from partita.ir.types import DOUBLE, FLOAT, VARCHAR, ListType, get_fixed_width


def wrap_last_values(root: Operator, context: PlanContext) -> Operator:
    """When DuckDB combines two states of last(), it keeps the later string or list, but the earlier number.

    last(id) becomes last([id])[1]
    """
    return transform_bottom_up(root, lambda node: _wrap_values(node, context) if isinstance(node, Aggregate) else node)


def _wrap_values(aggregate: Aggregate, context: PlanContext) -> Operator:
    arguments, calls, results = Definitions(context), {}, dict[Attribute, Expression]()
    for result, call in aggregate.calls.items():
        if call.name != "last" or call.orders or not get_fixed_width(call.type):
            calls[result] = call
            continue
        if call.type in (FLOAT, DOUBLE):  # In a list, last() would turn -0.0 into 0.0.
            value, template = build_cast(call.arguments[0], VARCHAR), "{0}"
        else:
            value, template = build_call("list_value", call.arguments, ListType(call.type)), "{0}[1]"
        wrapped = context.create_attribute(result.name, value)
        calls[wrapped] = replace(call, arguments=(arguments.define(value),), type=value.type)
        results[result] = build_formula(template, [wrapped], result.type)
    return extend_operator(replace(aggregate, child=arguments.extend(aggregate.child), calls=calls), results)
