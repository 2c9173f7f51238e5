"""Spreads each partition of a window, or a LIMIT of very many rows, over all tasks."""

from collections.abc import Callable, Mapping
from dataclasses import replace

from partita.duckdb_adapter.aggregate_states import is_decomposable
from partita.duckdb_adapter.function_registry import get_properties
from partita.duckdb_adapter.order_inheritance import inherit_aggregate_orders, inherit_window_orders
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    AggregateCall,
    Attribute,
    Expression,
    FrameBound,
    SortKey,
    WindowCall,
    WindowFrame,
    build_call,
    build_formula,
    build_infix,
    build_integer,
    build_sort_key,
    get_integer_value,
)
from partita.ir.operators import (
    Aggregate,
    Filter,
    Join,
    JoinKey,
    Operator,
    Project,
    TopK,
    Unnest,
    Window,
    transform_bottom_up,
)
from partita.ir.positions import add_row_id
from partita.ir.sharing import copy_operator, make_repeatable
from partita.ir.types import BIGINT, BOOLEAN, HUGEINT, UBIGINT, ListType, get_fixed_width
from partita.optimizer.distribution.partitioned_forms import build_group_keys, needs_partitioned_form
from partita.optimizer.distribution.ranges import assign_ranges
from partita.optimizer.distribution.rank_global_quantiles import rank_global_quantiles
from partita.optimizer.estimates import is_provably_small
from partita.optimizer.logical.extract_join_keys import extract_join_keys
from partita.optimizer.logical.split_distinct_aggregates import split_distinct_aggregates

_Keys = tuple[Attribute, ...]
_Strategy = Callable[[Operator, _Keys, tuple[SortKey, ...], Mapping[Attribute, WindowCall], PlanContext], Operator]
_MAX_ROW_OFFSET = 10_000
_BLOCK_SIZE_FACTOR = 32
_COUNT = AggregateCall("count", (), BIGINT)
_ROW_NUMBER = AggregateCall("row_number", (), BIGINT)
_RANK = AggregateCall("rank", (), BIGINT)
_WHOLE_FRAME = WindowFrame("ROWS", FrameBound("PRECEDING"), FrameBound("FOLLOWING"))
_RUNNING_FRAME = replace(_WHOLE_FRAME, end=FrameBound("CURRENT ROW"))
_EARLIER_FRAME = replace(_WHOLE_FRAME, end=FrameBound("PRECEDING", build_integer(1, BIGINT)))
_ADDITION = "coalesce({0} + {1}, {0}, {1})"
_COMBINERS = {
    **dict.fromkeys(("sum", "count", "dense_rank"), _ADDITION),
    # least() and greatest() would compare the fields of an INTERVAL without normalizing them.
    "min": "list_aggregate([{1}, {0}], 'min')",
    "max": "list_aggregate([{1}, {0}], 'max')",
}
"""How a running aggregate within a range, {0}, combines with the aggregate of all earlier ranges, {1}."""
_RANKINGS = {
    "row_number": (_ROW_NUMBER, "{0}"),
    "rank": (_RANK, "{0}"),
    "percent_rank": (_RANK, "({0} - 1)::DOUBLE / greatest({1} - 1, 1)"),
    "cume_dist": (_COUNT, "{0}::DOUBLE / {1}"),
    "ntile": (
        _ROW_NUMBER,
        "CASE WHEN {0} <= ({1} % {2}) * ({1} // {2} + 1) THEN ({0} - 1) // ({1} // {2} + 1) + 1 "
        "ELSE ({0} - 1 - {1} % {2}) // ({1} // {2}) + 1 END",
    ),
}
"""The function to compute within a range, and the result from its global value {0}, the row count {1} and argument."""


def partition_global_windows(root: Operator, context: PlanContext) -> Operator:
    """An aggregate over all rows becomes a join with that aggregate. A ranking or running aggregate is computed within
    ranges of its order, and corrected by the totals of the earlier ranges. A call that reads nearby rows is computed in
    overlapping blocks. Other calls stay, and are refused later if their window has no keys."""
    return transform_bottom_up(root, lambda operator: _partition(operator, context))


def has_replaceable_state(window: Window) -> bool:
    """Whether a call has a partitioned form, and DuckDB's memory for it grows with the partition.

    The segment tree of a moving aggregate takes a few bytes for each row.
    """
    calls = [call for call in window.calls.values() if _choose_strategy(call)]
    return any(_holds_values(c) or not (get_properties(c.function).window or _covers_all_rows(c)) for c in calls)


def _holds_values(call: WindowCall) -> bool:
    """Whether DuckDB keeps the arguments of a whole partition in memory."""
    function = call.function
    if function.orders or get_properties(function).window:
        return bool(function.orders)
    has_fixed_state = _covers_all_rows(call) or all(get_fixed_width(argument.type) for argument in function.arguments)
    return not (is_decomposable(function) and has_fixed_state)


def _partition(operator: Operator, context: PlanContext) -> Operator:
    if isinstance(operator, TopK) and not operator.keys and not is_provably_small(operator.child, context):
        candidates = replace(operator, count=operator.count + operator.offset, offset=0)
        return operator if is_provably_small(candidates, context) else _filter_row_numbers(operator, context)
    if not isinstance(operator, Window):
        return operator
    holds_values = any(_holds_values(call) and _choose_strategy(call) for call in operator.calls.values())
    if not needs_partitioned_form(operator, context, is_unbounded=holds_values):
        return operator
    groups: dict[tuple[_Strategy, tuple[SortKey, ...]], dict[Attribute, WindowCall]] = {}
    # The calls are computed in separate stages, which must all put tied rows in the same order.
    rows, row_id = add_row_id(operator.child, context)
    for result, call in operator.calls.items():
        if SortKey(row_id) not in call.orders and not _covers_all_rows(call):
            call = inherit_window_orders(call, (SortKey(row_id),))
        strategy = _choose_strategy(call)
        orders = call.orders if strategy in (_compute_by_ranges, _compute_by_blocks) else ()
        groups.setdefault((strategy or _compute_whole_partitions, orders), {})[result] = call
    if list(groups) == [(_compute_whole_partitions, ())]:
        return operator
    if (_compute_whole_partitions, ()) in groups and not (operator.keys or context.bounds_state):
        return operator
    # The later strategies bound the row count less tightly, which could get a window in one task refused.
    for (compute, orders), calls in sorted(groups.items(), key=lambda item: item[0][0] != _compute_whole_partitions):
        rows = compute(rows, operator.keys, orders, calls, context)
    return rows


def _choose_strategy(call: WindowCall) -> _Strategy | None:
    if _covers_all_rows(call):
        return _join_totals
    if _is_cumulative(call):
        return _compute_by_ranges
    return _compute_by_blocks if call.orders and _compute_max_row_offset(call) is not None else None


def _compute_whole_partitions(
    child: Operator,
    keys: _Keys,
    orders: tuple[SortKey, ...],
    calls: Mapping[Attribute, WindowCall],
    context: PlanContext,
) -> Operator:
    return Window(child, keys, calls)


def _number_rows(
    child: Operator, keys: _Keys, orders: tuple[SortKey, ...], context: PlanContext
) -> tuple[Operator, Attribute]:
    number = context.create_attribute("row_number", _ROW_NUMBER)
    return _compute_by_ranges(child, keys, orders, {number: WindowCall(_ROW_NUMBER, orders)}, context), number


def _filter_row_numbers(limit: TopK, context: PlanContext) -> Operator:
    rows, row_id = add_row_id(limit.child, context)
    numbered, number = _number_rows(rows, (), limit.orders or (SortKey(row_id),), context)
    bounds = {">": limit.offset, "<=": limit.offset + limit.count}
    return Filter(numbered, tuple(build_infix(name, [number, build_integer(n, BIGINT)]) for name, n in bounds.items()))


def _covers_all_rows(call: WindowCall) -> bool:
    is_whole_frame = replace(call.frame, unit="ROWS") == _WHOLE_FRAME if call.frame else not call.orders
    return is_whole_frame and not get_properties(call.function).window


def _is_cumulative(call: WindowCall) -> bool:
    function = call.function
    if not call.orders or function.orders or function.is_distinct:
        return False
    if function.name in _RANKINGS:
        return all((get_integer_value(argument) or 0) > 0 for argument in function.arguments)
    is_running = call.frame is None or call.frame in (_RUNNING_FRAME, _EARLIER_FRAME)
    return function.name in _COMBINERS and len(function.arguments) <= 1 and is_running


def _compute_max_row_offset(call: WindowCall) -> int | None:
    """Returns how many rows before or after the current one the call can read, if that is a small constant."""
    function, frame = call.function, call.frame
    if function.name in ("lag", "lead") and not function.orders and not function.suffix:
        offsets = function.arguments[1:2]
    elif frame and frame.unit == "ROWS" and get_properties(function).window not in ("row", "peer"):
        offsets = () if frame.start.is_unbounded or frame.end.is_unbounded or frame.exclusion else frame.offsets
    else:
        return None
    values = [abs(value) for offset in offsets if (value := get_integer_value(offset)) is not None]
    return max(values) if values and len(values) == len(offsets) and max(values) <= _MAX_ROW_OFFSET else None


def _compute_by_blocks(
    child: Operator,
    keys: _Keys,
    orders: tuple[SortKey, ...],
    calls: Mapping[Attribute, WindowCall],
    context: PlanContext,
) -> Operator:
    """Cuts the numbered rows into blocks, and gives each block copies of the neighbouring rows that it reads."""
    max_offset = max(_compute_max_row_offset(call) or 1 for call in calls.values())
    size = max_offset * _BLOCK_SIZE_FACTOR
    numbered, number = _number_rows(child, keys, orders, context)
    blocks = build_formula(
        f"generate_series(({{0}} - {max_offset}) // {size}, ({{0}} + {max_offset}) // {size})",
        [number],
        ListType(BIGINT),
    )
    block = Attribute(context.allocate_id(), "block", BIGINT, 8)
    block_calls = {result: replace(call, orders=(SortKey(number),)) for result, call in calls.items()}
    window = Window(Unnest(numbered, {block: blocks}), (*keys, block), block_calls)
    return Filter(window, (build_formula(f"{{0}} // {size} = {{1}}", [number, block], BOOLEAN),))


def _join_totals(
    child: Operator,
    keys: _Keys,
    orders: tuple[SortKey, ...],
    calls: Mapping[Attribute, WindowCall],
    context: PlanContext,
) -> Operator:
    rows = make_repeatable(child, context)
    functions = {result: inherit_aggregate_orders(call.function, call.orders) for result, call in calls.items()}
    totals, mapping = copy_operator(Aggregate(rows, keys, functions), context)
    for rule in (split_distinct_aggregates, extract_join_keys, rank_global_quantiles, partition_global_windows):
        totals = rule(totals, context)
    join = Join(rows, totals, "inner", keys=build_group_keys(keys, mapping))
    return Project(join, (*child.attributes, *calls), {result: mapping[result] for result in calls})


def _compute_by_ranges(
    child: Operator,
    keys: _Keys,
    orders: tuple[SortKey, ...],
    calls: Mapping[Attribute, WindowCall],
    context: PlanContext,
) -> Operator:
    keyed_rows, range_orders = child, orders
    if keys:  # Only a large partition then has several ranges. Unlike their sort keys, equal keys have equal hashes.
        keyed_rows, key_hash = context.define_attribute(child, "key_hash", build_call("hash", keys, UBIGINT))
        range_orders = (SortKey(key_hash), *orders)
    rows = assign_ranges(keyed_rows, range_orders, context)
    aggregates = {a: _choose_range_aggregate(call) for a, call in calls.items() if call.function.name in _COMBINERS}
    totals = {f: context.create_attribute("range_total", f) for f in dict.fromkeys([_COUNT, *aggregates.values()])}
    earlier_calls = {f: _sum_ranges(f, total, rows.index, _EARLIER_FRAME) for f, total in totals.items()}
    earlier = {function: context.create_attribute("earlier_total", call) for function, call in earlier_calls.items()}
    count_call = _sum_ranges(_COUNT, totals[_COUNT], rows.index, _WHOLE_FRAME)
    row_count = context.create_attribute("row_count", count_call)
    total_calls = {row_count: count_call} | {earlier[function]: call for function, call in earlier_calls.items()}
    ranges = Aggregate(rows.operator, (*keys, rows.index), {total: function for function, total in totals.items()})
    offsets, mapping = copy_operator(Window(ranges, keys, total_calls), context)

    local_calls: dict[Attribute, WindowCall] = {}
    results: dict[Attribute, Expression] = {}
    for result, call in calls.items():
        if call.function.name in _RANKINGS:
            function, template = _RANKINGS[call.function.name]
            local = context.create_attribute(function.name, function)
            local_calls[local] = WindowCall(function, orders)
            rank = build_formula(_ADDITION, [local, mapping[earlier[_COUNT]]], BIGINT)
            results[result] = build_formula(template, [rank, mapping[row_count], *call.function.arguments], result.type)
        else:
            local = context.copy_attribute(result)
            local_calls[local] = call
            arguments = [local, mapping[earlier[aggregates[result]]]]
            results[result] = build_formula(_COMBINERS[call.function.name], arguments, result.type)
    window = Window(rows.operator, (*keys, rows.index), local_calls)
    join_keys = (*build_group_keys(keys, mapping), JoinKey(rows.index, mapping[rows.index]))
    join = Join(window, offsets, "inner", keys=join_keys)
    return Project(join, (*child.attributes, *calls), results)


def _choose_range_aggregate(call: WindowCall) -> AggregateCall:
    """Returns the aggregate that equals the call's value in the last row of a range."""
    if call.function.name == "dense_rank":
        return replace(_COUNT, arguments=(build_sort_key(call.orders),), is_distinct=True)
    return call.function


def _sum_ranges(function: AggregateCall, total: Attribute, index: Attribute, frame: WindowFrame) -> WindowCall:
    name, result_type = ("sum", HUGEINT) if function.name == "count" else (function.name, total.type)
    return WindowCall(AggregateCall(name, (total,), result_type), (SortKey(index),), frame)
