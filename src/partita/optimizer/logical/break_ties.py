"""Orders tied rows by their position in the input, so that every attempt of a task chooses the same ones."""

from dataclasses import replace

from partita.duckdb_adapter.aggregate_states import is_decomposable
from partita.duckdb_adapter.function_registry import get_properties
from partita.duckdb_adapter.order_inheritance import (
    inherit_subquery_orders,
    inherit_window_orders,
    order_aggregate_calls,
)
from partita.ir.context import PlanContext
from partita.ir.expressions import AggregateCall, SortKey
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
    if _needs_row_id(operator, orders, context):
        child, row_id = add_row_id(child, context)
        orders += (SortKey(row_id),)
    match operator:
        case Aggregate():
            if context.settings.shard_count:
                operator = replace(
                    operator, calls={a: _order_tied_values(c, orders) for a, c in operator.calls.items()}
                )
            return order_aggregate_calls(replace(operator, child=child), orders, context)
        case Window():
            return replace(
                operator, child=child, calls={a: inherit_window_orders(c, orders) for a, c in operator.calls.items()}
            )
        case Output(orders=()):
            return operator
    return replace(operator, child=child, orders=operator.orders + orders)


def _needs_row_id(operator: Operator, source_orders: tuple[SortKey, ...], context: PlanContext) -> bool:
    if isinstance(operator, Output) or any(key.attribute.name == POSITION_COLUMN for key in source_orders):
        return False
    if context.settings.shard_count:  # The rows of a shard must not depend on the number of tasks.
        return True
    if not isinstance(operator, Aggregate):
        return False
    # With sort keys that tie, DuckDB's first() and last() would return the same row.
    calls = [call for call in operator.calls.values() if get_properties(call).is_order_sensitive]
    return len(calls) > 1 and any(call.name == "last" and (call.orders or source_orders) for call in calls)


def _order_tied_values(call: AggregateCall, orders: tuple[SortKey, ...]) -> AggregateCall:
    """A call stays unordered if orders would prevent its partial aggregation, without which it may be refused."""
    ordered = inherit_subquery_orders(call, orders) if get_properties(call).has_ties else call
    return ordered if is_decomposable(ordered) == is_decomposable(call) else call
