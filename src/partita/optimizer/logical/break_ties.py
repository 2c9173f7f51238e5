"""Orders tied rows by their position in the input, so that every attempt of a task chooses the same ones."""

from dataclasses import replace

from partita.duckdb_adapter.order_inheritance import inherit_aggregate_orders, inherit_window_orders
from partita.ir.context import Definitions, PlanContext
from partita.ir.expressions import SortKey, build_cast
from partita.ir.operators import Aggregate, Operator, Output, TopK, Window, extend_operator, transform_bottom_up
from partita.ir.positions import add_source_order
from partita.ir.types import DOUBLE, FLOAT


def break_ties(root: Operator, context: PlanContext) -> Operator:
    """Applies wherever the order of rows matters and they have a position. Pruning removes an unused position."""
    return transform_bottom_up(root, lambda operator: _break_ties(operator, context))


def _break_ties(operator: Operator, context: PlanContext) -> Operator:
    if not isinstance(operator, TopK | Output | Window | Aggregate):
        return operator
    child, orders = add_source_order(operator.child, context)
    match operator:
        case Aggregate():
            return _order_calls(replace(operator, child=child), orders, context)
        case Window():
            return replace(
                operator, child=child, calls={a: inherit_window_orders(c, orders) for a, c in operator.calls.items()}
            )
        case Output(orders=()):
            return operator
    return replace(operator, child=child, orders=operator.orders + orders)


def _order_calls(aggregate: Aggregate, orders: tuple[SortKey, ...], context: PlanContext) -> Operator:
    arguments, calls, results = Definitions(context), {}, {}
    for result, call in aggregate.calls.items():
        ordered = inherit_aggregate_orders(call, orders)
        if call.type == FLOAT and ordered.orders and not call.orders:
            # With an order, DuckDB's first() turns a FLOAT -0.0 into 0.0, but keeps a DOUBLE.
            argument = arguments.define(build_cast(call.arguments[0], DOUBLE))
            widened = context.copy_attribute(argument)
            calls[widened] = replace(ordered, arguments=(argument,), type=DOUBLE)
            results[result] = build_cast(widened, FLOAT)
        else:
            calls[result] = ordered
    return extend_operator(replace(aggregate, child=arguments.extend(aggregate.child), calls=calls), results)
