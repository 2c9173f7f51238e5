"""Orders tied rows by their position in the input, so that every attempt of a task chooses the same ones."""

from dataclasses import replace

from partita.duckdb_adapter.function_properties import can_fail
from partita.duckdb_adapter.function_registry import get_properties
from partita.duckdb_adapter.order_inheritance import (
    inherit_window_orders,
    order_aggregate_calls,
)
from partita.ir.context import Definitions, PlanContext
from partita.ir.expressions import Call, SortKey, append_orders
from partita.ir.operators import Aggregate, Join, Operator, Output, TopK, Window, transform_bottom_up
from partita.ir.positions import add_row_id, add_source_order
from partita.model.plan import POSITION_COLUMN


def break_ties(root: Operator, context: PlanContext) -> Operator:
    """Applies wherever the order of rows matters and they have a position. Pruning removes an unused position."""
    return transform_bottom_up(root, lambda operator: _break_ties(operator, context))


def _break_ties(operator: Operator, context: PlanContext) -> Operator:
    if isinstance(operator, Join) and context.settings.shard_count:
        return _break_asof_ties(operator, context)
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
    return replace(operator, child=child, orders=append_orders(operator.orders, orders))


def _break_asof_ties(join: Join, context: PlanContext) -> Join:
    """Keeps one right row per key and time. As DuckDB usually does, > and >= match the last, and < and <= the first."""
    condition = join.asof_condition
    if not isinstance(condition, Call) or join.conditions or join.is_existence_test:
        return join
    left_time, right_time = condition.arguments
    right, orders = add_source_order(join.right, context)
    if not orders or can_fail(right_time):  # The join may not evaluate right_time for rows without an equal key.
        return join
    definitions = Definitions(context)
    time = definitions.define(right_time)
    keys = tuple(dict.fromkeys((*(key.right for key in join.keys), time)))
    orders = tuple(replace(key, is_descending=condition.name in (">", ">=")) for key in orders)
    right = TopK(definitions.extend(right), keys, orders, 1)
    return replace(join, right=right, asof_condition=replace(condition, arguments=(left_time, time)))


def _needs_total_order(aggregate: Aggregate, source_orders: tuple[SortKey, ...]) -> bool:
    """With sort keys that tie, DuckDB's first() and last() would return the same row."""
    calls = [call for call in aggregate.calls.values() if get_properties(call).is_order_sensitive]
    if len(calls) < 2 or any(key.attribute.name == POSITION_COLUMN for key in source_orders):
        return False
    return any(call.name == "last" and (call.orders or source_orders) for call in calls)
