"""Orders tied rows by their position in the input, so that every attempt of a task chooses the same ones."""

from dataclasses import replace

from partita.duckdb_adapter.function_registry import get_properties
from partita.duckdb_adapter.order_inheritance import (
    inherit_window_orders,
    order_aggregate_calls,
)
from partita.ir.context import PlanContext
from partita.ir.expressions import SortKey
from partita.ir.operators import Aggregate, Operator, Output, TopK, Window, transform_bottom_up
from partita.ir.positions import add_row_id, add_source_order
from partita.model.plan import POSITION_COLUMN


def break_ties(root: Operator, context: PlanContext) -> Operator:
    """Applies wherever the order of rows matters and they have a position. Pruning removes an unused position."""
    return transform_bottom_up(root, lambda operator: _break_ties(operator, context))


def _break_ties(operator: Operator, context: PlanContext) -> Operator:
    if not isinstance(operator, TopK | Output | Window | Aggregate):
        return operator
    child, orders = add_source_order(operator.child, context)
    match operator:
        case Aggregate():
            if _needs_total_order(operator, orders):
                child, row_id = add_row_id(child, context)
                orders += (SortKey(row_id),)
            return order_aggregate_calls(replace(operator, child=child), orders, context)
        case Window():
            return replace(
                operator, child=child, calls={a: inherit_window_orders(c, orders) for a, c in operator.calls.items()}
            )
        case Output(orders=()):
            return operator
    return replace(operator, child=child, orders=operator.orders + orders)


def _needs_total_order(aggregate: Aggregate, source_orders: tuple[SortKey, ...]) -> bool:
    """With sort keys that tie, DuckDB's first() and last() would return the same row."""
    calls = [call for call in aggregate.calls.values() if get_properties(call).is_order_sensitive]
    if len(calls) < 2 or any(key.attribute.name == POSITION_COLUMN for key in source_orders):
        return False
    return any(call.name == "last" and (call.orders or source_orders) for call in calls)
