"""Computes an exact quantile or the mode of a large input from the counts of its distinct values."""

from dataclasses import replace

from partita.duckdb_adapter.function_properties import is_normalized_for_sorting
from partita.ir.context import Definitions, PlanContext
from partita.ir.expressions import (
    AggregateCall,
    Attribute,
    Call,
    Expression,
    SortKey,
    WindowCall,
    build_call,
    build_cast,
    build_formula,
    build_null_test,
    build_sort_key,
    substitute_attributes,
)
from partita.ir.operators import Aggregate, Filter, Join, Operator, Project, TopK, Window, transform_bottom_up
from partita.ir.sharing import copy_operator, make_repeatable
from partita.ir.types import BIGINT, BLOB, BOOLEAN, DOUBLE, HUGEINT, INTERVAL, ListType, is_nested
from partita.optimizer.estimates import is_provably_small

_MIDDLE_RANKS = ("({0} + 1) // 2", "CASE WHEN {0} % 2 = 0 THEN {0} // 2 + 1 END")
"""An odd row count {0} selects one value, because interpolating a value with itself can change it."""
_QUANTILE_RANK = "greatest(1, {0} - floor({0} - {0} * {1}))"
"""DuckDB's own formula, from the row count {0} and the quantile {1}. It is exact for a DECIMAL quantile."""
_CONTINUOUS_INDEX = "({0} - 1)::DOUBLE * {1}::DOUBLE"
_INTERPOLATION = (
    "CASE WHEN {0} = floor({0}) THEN {1}::DOUBLE WHEN {0} > floor({0}) "
    "THEN list_inner_product([{2}::DOUBLE, {1}::DOUBLE], [{0} - floor({0}), 1 - ({0} - floor({0}))]) END"
)
"""DuckDB's formula for a DOUBLE result, from the fractional index {0} and the values {1} and {2} on either side.
DuckDB's build fuses a multiplication with the addition. list_inner_product rounds alike, and * and + do not."""


def rank_global_quantiles(root: Operator, context: PlanContext) -> Operator:
    """partition_global_windows then spreads the running count over all tasks."""
    return transform_bottom_up(
        root, lambda node: _rewrite_aggregate(node, context) if isinstance(node, Aggregate) else node
    )


def _rewrite_aggregate(aggregate: Aggregate, context: PlanContext) -> Operator:
    if aggregate.keys or is_provably_small(aggregate.child, context):
        return aggregate
    quantiles = {result: call for result, call in aggregate.calls.items() if _is_supported(call)}
    if not quantiles:
        return aggregate
    rows = make_repeatable(aggregate.child, context)
    others = {result: call for result, call in aggregate.calls.items() if result not in quantiles}
    operator: Operator = Aggregate(rows, (), others)
    for result, call in quantiles.items():
        quantile, mapping = copy_operator(_compute_call(rows, result, call, context), context)
        operator = Project(Join(operator, quantile, "inner"), (*operator.attributes, result), {result: mapping[result]})
    return operator


def _is_supported(call: AggregateCall) -> bool:
    if call.is_distinct or (call.orders and call.name != "mode"):
        return False
    if not call.arguments or not isinstance(call.arguments[0], Attribute):
        return False
    value_type = call.arguments[0].type
    if call.name != "mode" and value_type != INTERVAL and is_normalized_for_sorting(value_type):
        return False
    is_continuous = call.name == "quantile_cont" and call.type in (DOUBLE, ListType(DOUBLE))
    if call.name in ("quantile", "quantile_disc") or is_continuous:
        quantiles = _list_quantiles(call)
        return bool(quantiles) and not any(is_nested(quantile.type) for quantile in quantiles)
    return call.name in ("median", "mode")


def _list_quantiles(call: AggregateCall) -> tuple[Expression, ...]:
    match call.arguments[1:]:
        case (Call(name="list_value", arguments=quantiles),):
            return quantiles
    return call.arguments[1:]


def _compute_call(rows: Operator, result: Attribute, call: AggregateCall, context: PlanContext) -> Operator:
    value = call.arguments[0]
    assert isinstance(value, Attribute)
    count_call = AggregateCall("count_star", (), BIGINT)
    count = context.create_attribute("value_count", count_call)
    predicates = (build_null_test(value, is_null=False), *([call.filter] if call.filter else []))
    counts = Aggregate(Filter(rows, predicates), (value,), {count: count_call})
    if call.name == "mode":
        tie_breaker = value
        if call.orders:
            first_key = AggregateCall("min", (build_sort_key(call.orders),), BLOB)
            tie_breaker = context.create_attribute("first_key", first_key)
            counts = replace(counts, calls={**counts.calls, tie_breaker: first_key})
        most_frequent = TopK(counts, (), (SortKey(count, is_descending=True), SortKey(tie_breaker)), 1)
        return Aggregate(most_frequent, (), {result: AggregateCall("first", (value,), value.type)})
    # A negative quantile counts from the end, and so does -0.0.
    signs = [context.engine.evaluate_expression(f"signbit({q.sql}::DOUBLE)") for q in _list_quantiles(call)]
    values = _RankedValues(counts, SortKey(value, is_descending=any(signs)), context)
    final_value = build_formula("{0}", [_build_quantiles(call, values)], result.type)
    return Project(values.build_operator(), (result,), {result: final_value})


class _RankedValues:
    """Selects values by their rank, in one aggregate over the running count of the distinct values."""

    def __init__(self, counts: Aggregate, order: SortKey, context: PlanContext) -> None:
        self._order, self._context = order, context
        sum_call = AggregateCall("sum", tuple(counts.calls), HUGEINT)
        self._last_rank, self._total = (context.create_attribute(name, sum_call) for name in ("last_rank", "total"))
        rows: Operator = counts
        if order.attribute.type == INTERVAL:
            normalized = build_call("normalized_interval", [order.attribute], INTERVAL)
            rows, key = context.define_attribute(counts, "sort_key", normalized)
            order = replace(order, attribute=key)
        calls = {self._last_rank: WindowCall(sum_call, (order,)), self._total: WindowCall(sum_call, ())}
        self._window = Window(rows, (), calls)
        self._conditions = Definitions(context)
        self.row_count = context.copy_attribute(self._total)
        """NULL if there is no row."""
        self._calls = {self.row_count: AggregateCall("max", (self._total,), self._total.type)}

    def select_value(self, rank: Expression) -> Attribute:
        """rank counts from 1, and may read row_count."""
        rank = substitute_attributes(rank, {self.row_count: self._total})
        condition = self._conditions.define(build_formula("{0} >= {1}", [self._last_rank, rank], BOOLEAN))
        value, name = self._order.attribute, "max" if self._order.is_descending else "min"
        result = self._context.copy_attribute(value)
        self._calls[result] = AggregateCall(name, (value,), value.type, filter=condition)
        return result

    def build_operator(self) -> Operator:
        return Aggregate(self._conditions.extend(self._window), (), self._calls)


def _build_quantiles(call: AggregateCall, values: _RankedValues) -> Expression:
    if call.name == "median":
        middle = [values.select_value(build_formula(rank, [values.row_count], BIGINT)) for rank in _MIDDLE_RANKS]
        return build_formula("list_aggregate([{0}, {1}], 'median')", middle, call.type)
    results = [_build_quantile(call.name, quantile, values) for quantile in _list_quantiles(call)]
    if not is_nested(call.arguments[1].type):
        return results[0]
    result_list = build_call("list_value", results, call.type)
    return build_formula("CASE WHEN {0} IS NOT NULL THEN {1} END", [values.row_count, result_list], call.type)


def _build_quantile(function_name: str, quantile: Expression, values: _RankedValues) -> Expression:
    arguments = [build_cast(values.row_count, BIGINT), build_call("abs", [quantile], quantile.type)]
    if function_name != "quantile_cont":
        return values.select_value(build_formula(_QUANTILE_RANK, arguments, BIGINT))
    index = build_formula(_CONTINUOUS_INDEX, arguments, DOUBLE)
    ranks = (build_formula(template, [index], BIGINT) for template in ("floor({0}) + 1", "ceil({0}) + 1"))
    return build_formula(_INTERPOLATION, [index, *map(values.select_value, ranks)], DOUBLE)
