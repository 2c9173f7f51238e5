"""Makes functions see their rows in the order in which DuckDB would deliver them, where the query leaves it open."""

from dataclasses import replace

from partita.duckdb_adapter.function_registry import get_properties
from partita.ir.context import Definitions, PlanContext
from partita.ir.expressions import (
    AggregateCall,
    FrameBound,
    SortKey,
    WindowCall,
    WindowFrame,
    append_orders,
    build_cast,
)
from partita.ir.operators import Aggregate, Operator, extend_operator
from partita.ir.types import DOUBLE, FLOAT

_ARBITRARY_WINDOWS = ("any_value", "arbitrary")
"""Any value will do for these, and an ordered aggregate takes quadratic time over a moving frame."""


def inherit_aggregate_orders(call: AggregateCall, orders: tuple[SortKey, ...]) -> AggregateCall:
    if get_properties(call).is_order_sensitive and not call.is_distinct:
        return replace(call, orders=append_orders(call.orders, orders))
    return call


def inherit_subquery_orders(call: AggregateCall, orders: tuple[SortKey, ...]) -> AggregateCall:
    """An explicit order also decides ties. File order does not, because every such call would pay for a sort key."""
    if get_properties(call).has_ties and not call.is_distinct:
        return replace(call, orders=append_orders(call.orders, orders))
    return inherit_aggregate_orders(call, orders)


def order_aggregate_calls(aggregate: Aggregate, orders: tuple[SortKey, ...], context: PlanContext) -> Operator:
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


def inherit_window_orders(call: WindowCall, orders: tuple[SortKey, ...]) -> WindowCall:
    """Extends the window's ORDER BY only where that cannot change which rows are peers."""
    function, frame, properties = call.function, call.frame, get_properties(call.function)
    has_row_frame = frame and frame.unit == "ROWS" and frame.exclusion not in ("GROUP", "TIES")
    ranks_peers = properties.window == "peer" and not function.orders
    if properties.window == "row" and not function.orders:
        # The function ignores its frame, and a RANGE frame with an offset permits only one sort key.
        return replace(call, orders=append_orders(call.orders, orders), frame=None)
    if orders and (row_frame := _find_equivalent_row_frame(call)):
        # For a function with its own ORDER BY, DuckDB keeps an index of the whole partition in memory.
        return replace(call, orders=append_orders(call.orders, orders), frame=row_frame)
    if has_row_frame and not ranks_peers:
        return replace(call, orders=append_orders(call.orders, orders))
    if (
        orders
        and properties.is_order_sensitive
        and function.name not in _ARBITRARY_WINDOWS
        and not function.is_distinct
    ):
        function_orders = tuple(dict.fromkeys(function.orders + call.orders + orders))
        return replace(call, function=replace(function, orders=function_orders))
    return call


def _find_equivalent_row_frame(call: WindowCall) -> WindowFrame | None:
    """For first_value and its kin, if the result is the same whichever rows are peers."""
    function, start = call.function, FrameBound("PRECEDING")
    frame = call.frame or WindowFrame("RANGE", start, FrameBound("CURRENT ROW"))
    if get_properties(function).window != "value" or function.orders or frame.start != start or frame.exclusion:
        return None
    if frame.end.is_unbounded or (frame.unit != "ROWS" and not call.orders and not frame.offsets):
        return WindowFrame("ROWS", start, FrameBound("FOLLOWING"))
    reads_first_row = function.name == "first_value" and not function.suffix and frame.end.direction == "CURRENT ROW"
    return replace(frame, unit="ROWS") if reads_first_row else None
