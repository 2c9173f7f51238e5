"""Orders tied rows by their position in the input, so that every attempt of a task chooses the same ones."""

from dataclasses import replace

from partita.duckdb_adapter.order_inheritance import (
    inherit_window_orders,
    order_aggregate_calls,
)
from partita.ir.context import PlanContext
from partita.ir.operators import Aggregate, Operator, Output, TopK, Window, transform_bottom_up
from partita.ir.positions import add_source_order


def break_ties(root: Operator, context: PlanContext) -> Operator:
    """Applies wherever the order of rows matters and they have a position. Pruning removes an unused position."""
    return transform_bottom_up(root, lambda operator: _break_ties(operator, context))


def _break_ties(operator: Operator, context: PlanContext) -> Operator:
    if not isinstance(operator, TopK | Output | Window | Aggregate):
        return operator
    child, orders = add_source_order(operator.child, context)
    match operator:
        case Aggregate():
            return order_aggregate_calls(replace(operator, child=child), orders, context)
        case Window():
            return replace(
                operator, child=child, calls={a: inherit_window_orders(c, orders) for a, c in operator.calls.items()}
            )
        case Output(orders=()):
            return operator
    return replace(operator, child=child, orders=operator.orders + orders)
