"""Makes functions see their rows in the order in which DuckDB would deliver them, where the query leaves it open."""

from dataclasses import replace

from partita.duckdb_adapter.function_properties import (
    ORDER_SENSITIVE_AGGREGATES,
    PEER_BASED_WINDOWS,
    ROW_BASED_WINDOWS,
    VALUE_WINDOWS,
)
from partita.ir.expressions import AggregateCall, SortKey, WindowCall

_ORDER_SENSITIVE_WINDOWS = (ORDER_SENSITIVE_AGGREGATES | VALUE_WINDOWS | ROW_BASED_WINDOWS) - {"any_value", "arbitrary"}
"""Any value will do for those two, and an ordered aggregate takes quadratic time over a moving frame."""


def inherit_aggregate_orders(call: AggregateCall, orders: tuple[SortKey, ...]) -> AggregateCall:
    if call.name in ORDER_SENSITIVE_AGGREGATES and not call.is_distinct:
        return replace(call, orders=call.orders + orders)
    return call


def inherit_window_orders(call: WindowCall, orders: tuple[SortKey, ...]) -> WindowCall:
    """Extends the window's ORDER BY only where that cannot change which rows are peers."""
    function, frame = call.function, call.frame
    has_row_frame = frame and frame.name == "ROWS" and not frame.sql.endswith(("EXCLUDE GROUP", "EXCLUDE TIES"))
    ranks_peers = function.name in PEER_BASED_WINDOWS and not function.orders
    ignores_frame = function.name in ROW_BASED_WINDOWS and not function.orders
    if ignores_frame or (has_row_frame and not ranks_peers):
        return replace(call, orders=call.orders + orders)
    if orders and function.name in _ORDER_SENSITIVE_WINDOWS and not function.is_distinct:
        function_orders = tuple(dict.fromkeys(function.orders + call.orders + orders))
        return replace(call, function=replace(function, orders=function_orders))
    return call
