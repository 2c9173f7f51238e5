"""Computes an exact quantile, mode, mad or entropy of a large input from the counts of its distinct values."""

from dataclasses import replace
from decimal import Decimal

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
    build_string,
    substitute_attributes,
)
from partita.ir.operators import Aggregate, Filter, Join, Operator, Project, TopK, Window, transform_bottom_up
from partita.ir.sharing import copy_operator, make_repeatable
from partita.ir.types import (
    BIGINT,
    BLOB,
    BOOLEAN,
    DOUBLE,
    FLOAT,
    HUGEINT,
    INTERVAL,
    DataType,
    DecimalType,
    ListType,
    ScalarType,
    is_nested,
)
from partita.optimizer.distribution.partitioned_forms import build_group_keys, needs_partitioned_form

_MAX_SHORT_DECIMAL_PRECISION, _MAX_DECIMAL_PRECISION = 18, 38
_ONE_HALF = build_cast(build_string("0.5"), DOUBLE)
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
_STEP_INTERPOLATION = "list_inner_product([{1}::DOUBLE, {2}::DOUBLE - {1}::DOUBLE], [1, {0} - floor({0})])"
"""Its formula for a FLOAT, and for the unscaled value of a DECIMAL."""
_INFINITY = 2**63 - 1
"""The microseconds with which DuckDB computes for an infinite time."""
_TIME_INTERPOLATION = (
    f"CASE WHEN abs({{2}}::HUGEINT - {{1}}) > {_INFINITY} THEN round({_INTERPOLATION})::BIGINT "
    "ELSE {1} + round(({2} - {1}) * ({0} - floor({0})))::BIGINT END"
)
"""Its formula for a time in microseconds."""
_TIME_CONSTRUCTORS: dict[DataType, str] = {
    ScalarType.DATE: "make_timestamp({0})",
    ScalarType.TIMESTAMP: "make_timestamp({0})",
    ScalarType.TIMESTAMPTZ: "make_timestamptz({0})",
    ScalarType.TIME: "if({0} = 86400000000, TIME '24:00:00', TIME '00:00:00' + to_microseconds({0}))",
}
"""By the type of the values: an interpolated result from its microseconds. The addition wraps at 24 hours."""
_MICROSECONDS = f"coalesce(epoch_us({{0}}), (1 - 2 * ({{0}}::VARCHAR = '-infinity')::BIGINT) * {_INFINITY})"
_DEVIATION = f"if(abs({{0}} - {{1}}) = {_INFINITY}, TIMESTAMP 'infinity', make_timestamp(abs({{0}} - {{1}})))"
_DAYS_AND_TIME = "to_days(({0} // 86400000000)::INTEGER) + to_microseconds({0} % 86400000000)"


def rank_global_quantiles(root: Operator, context: PlanContext) -> Operator:
    """partition_global_windows then spreads the running count over all tasks."""
    return transform_bottom_up(
        root, lambda node: _rewrite_aggregate(node, context) if isinstance(node, Aggregate) else node
    )


def _rewrite_aggregate(aggregate: Aggregate, context: PlanContext) -> Operator:
    holistic_calls = {result: call for result, call in aggregate.calls.items() if is_computable_from_counts(call)}
    if not holistic_calls or not needs_partitioned_form(aggregate, context, is_unbounded=True):
        return aggregate
    rows, keys = make_repeatable(aggregate.child, context), aggregate.keys
    others = {result: call for result, call in aggregate.calls.items() if result not in holistic_calls}
    operator: Operator = Aggregate(rows, keys, others, label=aggregate.label)
    for result, call in holistic_calls.items():
        values, mapping = copy_operator(_compute_call(rows, keys, result, call, context), context)
        join = Join(operator, values, "left" if keys else "inner", keys=build_group_keys(keys, mapping))
        value: Expression = mapping[result]
        if call.name == "entropy":
            value = build_formula("coalesce({0}, 0)", [value], DOUBLE)
        operator = Project(join, (*operator.attributes, result), {result: value})
    return operator


def is_computable_from_counts(call: AggregateCall) -> bool:
    if call.is_distinct or (call.orders and call.name != "mode"):
        return False
    if not call.arguments or not isinstance(call.arguments[0], Attribute):
        return False
    value_type = call.arguments[0].type
    if call.name in ("mode", "entropy"):
        return True
    if value_type != INTERVAL and is_normalized_for_sorting(value_type):
        return False
    if call.name == "mad":
        return call.type == value_type or value_type in _TIME_CONSTRUCTORS
    result_type = _get_element_type(call)
    is_short_decimal = isinstance(result_type, DecimalType) and result_type.precision <= _MAX_SHORT_DECIMAL_PRECISION
    has_formula = result_type in (DOUBLE, FLOAT) or is_short_decimal or value_type in _TIME_CONSTRUCTORS
    is_continuous = call.name == "quantile_cont" and has_formula
    if call.name in ("quantile", "quantile_disc") or is_continuous:
        quantiles = _list_quantiles(call)
        return bool(quantiles) and not any(is_nested(quantile.type) for quantile in quantiles)
    return call.name == "median"


def _get_element_type(call: AggregateCall) -> DataType:
    return call.type.element if isinstance(call.type, ListType) else call.type


def _list_quantiles(call: AggregateCall) -> tuple[Expression, ...]:
    match call.arguments[1:]:
        case (Call(name="list_value", arguments=quantiles),):
            return quantiles
    return call.arguments[1:]


def _compute_call(
    rows: Operator, keys: tuple[Attribute, ...], result: Attribute, call: AggregateCall, context: PlanContext
) -> Operator:
    """Returns keys and result. With keys, a group without a value has no row."""
    value = call.arguments[0]
    assert isinstance(value, Attribute)
    if call.name == "mad":
        rows, deviation = _define_deviation(rows, keys, call, context)
        median_call = replace(call, name="median", arguments=(deviation,), type=deviation.type)
        if isinstance(value.type, DecimalType) and value.type.precision == _MAX_SHORT_DECIMAL_PRECISION:
            # The deviation is a long decimal, whose median DuckDB would interpolate with another formula.
            median_call = replace(call, name="quantile_cont", arguments=(deviation, _ONE_HALF))
        median = context.create_attribute("deviation", median_call)
        medians = _compute_call(rows, keys, median, median_call, context)
        template = _DAYS_AND_TIME.format(_MICROSECONDS) if result.type == INTERVAL else "{0}"
        return Project(medians, (*keys, result), {result: build_formula(template, [median], result.type)})
    count_call = AggregateCall("count_star", (), BIGINT)
    count = context.create_attribute("value_count", count_call)
    predicates = (build_null_test(value, is_null=False), *([call.filter] if call.filter else []))
    counts = Aggregate(Filter(rows, predicates), tuple(dict.fromkeys((*keys, value))), {count: count_call})
    if call.name == "entropy":
        return _compute_entropy(counts, keys, result, context)
    if call.name == "mode":
        tie_breaker = value
        if call.orders:
            first_key = AggregateCall("min", (build_sort_key(call.orders),), BLOB)
            tie_breaker = context.create_attribute("first_key", first_key)
            counts = replace(counts, calls={**counts.calls, tie_breaker: first_key})
        most_frequent = TopK(counts, keys, (SortKey(count, is_descending=True), SortKey(tie_breaker)), 1)
        return Aggregate(most_frequent, keys, {result: AggregateCall("first", (value,), value.type)})
    # A negative quantile counts from the end, and so does -0.0.
    signs = [context.engine.evaluate_expression(f"signbit({q.sql}::DOUBLE)") for q in _list_quantiles(call)]
    values = _RankedValues(counts, keys, SortKey(value, is_descending=any(signs)), context)
    final_value = build_formula("{0}", [_build_quantiles(call, values)], result.type)
    return Project(values.build_operator(), (*keys, result), {result: final_value})


def _define_deviation(
    rows: Operator, keys: tuple[Attribute, ...], call: AggregateCall, context: PlanContext
) -> tuple[Operator, Attribute]:
    """Adds the distance of each value from the median of its group. That of a time is counted from the epoch."""
    value, value_type = call.arguments[0], call.arguments[0].type
    median_call = replace(
        call, name="median", type=ScalarType.TIMESTAMP if value_type == ScalarType.DATE else value_type
    )
    median = context.create_attribute("median", median_call)
    medians, mapping = copy_operator(_compute_call(rows, keys, median, median_call, context), context)
    if isinstance(value_type, DecimalType):
        value_type = replace(value_type, precision=min(value_type.precision + 1, _MAX_DECIMAL_PRECISION))
    if call.type == INTERVAL:
        times = [build_formula(_MICROSECONDS, [operand], BIGINT) for operand in (value, mapping[median])]
        deviation = build_formula(_DEVIATION, times, ScalarType.TIMESTAMP)
    else:
        numbers = [build_cast(operand, value_type) for operand in (value, mapping[median])]
        deviation = build_formula("abs({0} - {1})", numbers, value_type)
    if isinstance(call.type, DecimalType) and call.type.precision == _MAX_SHORT_DECIMAL_PRECISION:
        # A wider DECIMAL interpolates by another formula. The middle deviations are at most half of the type's range.
        maximum = f"'{Decimal(10**call.type.precision - 1).scaleb(-call.type.scale)}'::{call.type}"
        deviation = build_formula(f"if({{0}} > {maximum}, {maximum}, {{0}})", [deviation], call.type)
    if call.filter:  # Another row's deviation might fail.
        deviation = build_formula("CASE WHEN {0} THEN {1} END", [call.filter, deviation], deviation.type)
    join = Join(rows, medians, "inner", keys=build_group_keys(keys, mapping))
    return context.define_attribute(join, "deviation", deviation)


def _compute_entropy(
    counts: Aggregate, keys: tuple[Attribute, ...], result: Attribute, context: PlanContext
) -> Operator:
    total_call = AggregateCall("sum", tuple(counts.calls), HUGEINT)
    total = context.create_attribute("total", total_call)
    term = build_formula("{0} / {1}::DOUBLE * log2({1}::DOUBLE / {0})", [*counts.calls, total], DOUBLE)
    rows, attribute = context.define_attribute(Window(counts, keys, {total: WindowCall(total_call, ())}), "term", term)
    return Aggregate(rows, keys, {result: AggregateCall("sum", (attribute,), DOUBLE)})


class _RankedValues:
    """Selects values by their rank, in one aggregate over the running count of the distinct values."""

    def __init__(self, counts: Aggregate, keys: tuple[Attribute, ...], order: SortKey, context: PlanContext) -> None:
        self._order, self._context = order, context
        sum_call = AggregateCall("sum", tuple(counts.calls), HUGEINT)
        self._last_rank, self._total = (context.create_attribute(name, sum_call) for name in ("last_rank", "total"))
        rows: Operator = counts
        if order.attribute.type == INTERVAL:
            normalized = build_call("normalized_interval", [order.attribute], INTERVAL)
            rows, key = context.define_attribute(counts, "sort_key", normalized)
            order = replace(order, attribute=key)
        calls = {self._last_rank: WindowCall(sum_call, (order,)), self._total: WindowCall(sum_call, ())}
        self._window = Window(rows, keys, calls)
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
        return Aggregate(self._conditions.extend(self._window), self._window.keys, self._calls)


def _build_quantiles(call: AggregateCall, values: _RankedValues) -> Expression:
    if call.name == "median":
        middle = [values.select_value(build_formula(rank, [values.row_count], BIGINT)) for rank in _MIDDLE_RANKS]
        return build_formula("list_aggregate([{0}, {1}], 'median')", middle, call.type)
    results = [_build_quantile(call, quantile, values) for quantile in _list_quantiles(call)]
    if not is_nested(call.arguments[1].type):
        return results[0]
    result_list = build_call("list_value", results, call.type)
    return build_formula("CASE WHEN {0} IS NOT NULL THEN {1} END", [values.row_count, result_list], call.type)


def _build_quantile(call: AggregateCall, quantile: Expression, values: _RankedValues) -> Expression:
    arguments = [build_cast(values.row_count, BIGINT), build_call("abs", [quantile], quantile.type)]
    if call.name != "quantile_cont":
        return values.select_value(build_formula(_QUANTILE_RANK, arguments, BIGINT))
    index = build_formula(_CONTINUOUS_INDEX, arguments, DOUBLE)
    ranks = (build_formula(template, [index], BIGINT) for template in ("floor({0}) + 1", "ceil({0}) + 1"))
    bounds, result_type = [*map(values.select_value, ranks)], _get_element_type(call)
    if result_type == DOUBLE:
        return build_formula(_INTERPOLATION, [index, *bounds], DOUBLE)
    if isinstance(result_type, DecimalType):
        scale = result_type.scale
        unscaled = [build_formula(f"{{0}}::DECIMAL(38, {scale}) * {10**scale}", [item], BIGINT) for item in bounds]
        step = build_formula(f"trunc({_STEP_INTERPOLATION})", [index, *unscaled], HUGEINT)
        step = build_formula(f"{{0}} * '1e-{scale}'::DECIMAL(19, {scale})", [step], result_type)
    elif constructor := _TIME_CONSTRUCTORS.get(bounds[0].type):
        times = [build_formula(_MICROSECONDS, [item], BIGINT) for item in bounds]
        step = build_formula(constructor, [build_formula(_TIME_INTERPOLATION, [index, *times], BIGINT)], result_type)
        step = build_formula("CASE WHEN {0} = {1} THEN {0} ELSE {2} END", [*bounds, step], result_type)
    else:
        step = build_formula(_STEP_INTERPOLATION, [index, *bounds], result_type)
    return build_formula("CASE WHEN {0} = floor({0}) THEN {1} ELSE {2} END", [index, bounds[0], step], result_type)
