"""Splits an aggregate into a partial one, which each task computes over its own rows, and a final one."""

from dataclasses import replace

from partita.duckdb_adapter.binder import format_empty_relation
from partita.duckdb_adapter.types import format_type
from partita.ir.expressions import NULL, AggregateCall, Attribute, Call, build_cast, build_sort_key, find_attributes
from partita.ir.operators import Aggregate
from partita.ir.quoting import quote_string, quote_string_list
from partita.model.plan import POSITION_COLUMN
from partita.optimizer.context import Definitions, PlanContext

_SELF_COMBINING = frozenset({"sum", "min", "max", "bool_and", "bool_or", "bit_and", "bit_or", "bit_xor"})
_COUNTING = frozenset({"count", "count_star"})
_WITH_EXPORTED_STATE = frozenset(
    [
        "any_value",
        "approx_count_distinct",
        "approx_quantile",
        "arbitrary",
        "arg_max",
        "arg_max_null",
        "arg_min",
        "arg_min_null",
        "argmax",
        "argmin",
        "avg",
        "corr",
        "count_if",
        "countif",
        "covar_pop",
        "covar_samp",
        "favg",
        "first",
        "fsum",
        "kahan_sum",
        "kurtosis",
        "kurtosis_pop",
        "last",
        "max_by",
        "mean",
        "min_by",
        "product",
        "regr_avgx",
        "regr_avgy",
        "regr_count",
        "regr_intercept",
        "regr_r2",
        "regr_slope",
        "regr_sxx",
        "regr_sxy",
        "regr_syy",
        "sem",
        "skewness",
        "stddev",
        "stddev_pop",
        "stddev_samp",
        "sumkahan",
        "var_pop",
        "var_samp",
        "variance",
    ]
)
"""DuckDB exports their state as a value of bounded size, and merges such states itself."""
_ORDERED_SELECTORS = {
    "first": "arg_min_null",
    "arbitrary": "arg_min_null",
    "any_value": "arg_min",
    "last": "arg_max_null",
}


def is_decomposable(call: AggregateCall) -> bool:
    if call.is_distinct or (call.orders and call.name not in _ORDERED_SELECTORS):
        return False
    if call.name in _SELF_COMBINING | _COUNTING:
        return len(call.arguments) <= 1
    has_plain_types = not any(
        argument.type == NULL.type or argument.type.startswith("ENUM") for argument in call.arguments
    )
    return call.name in _WITH_EXPORTED_STATE and len(call.arguments) <= 2 and has_plain_types


def split_aggregate(aggregate: Aggregate, context: PlanContext) -> tuple[Aggregate, Aggregate]:
    """Returns the partial aggregate and the final one on top of it. All calls must be decomposable."""
    definitions = Definitions(context)
    partial_calls: dict[Attribute, AggregateCall] = {}
    final_calls = {}
    for result, call in aggregate.calls.items():
        if call.orders:
            is_by_position = [key.attribute.name for key in call.orders] == [POSITION_COLUMN]
            # For a UBIGINT key, DuckDB would encode the values too, which turns -0.0 into 0.0.
            sort_key = build_cast(call.orders[0].attribute, "BIGINT") if is_by_position else build_sort_key(call.orders)
            arguments = (call.arguments[0], definitions.define(sort_key, "sort_key"))
            call = replace(call, name=_ORDERED_SELECTORS[call.name], arguments=arguments, orders=())
        partial = _export_state(call, context) if call.name in _WITH_EXPORTED_STATE else call
        state = context.create_attribute(f"partial_{call.name}", partial)
        partial_calls[state] = partial
        final_calls[result] = _build_final_call(call, state)
    partial_aggregate = Aggregate(definitions.extend(aggregate.child), aggregate.keys, partial_calls, is_partial=True)
    return partial_aggregate, Aggregate(partial_aggregate, aggregate.keys, final_calls)


def _export_state(call: AggregateCall, context: PlanContext) -> AggregateCall:
    columns = format_empty_relation((attribute.sql, attribute.type) for attribute in find_attributes(*call.operands))
    state_type = context.binder.bind_query(f"SELECT {call.sql} EXPORT_STATE FROM {columns}")["expressions"][0][
        "return_type"
    ]
    layout = format_type({**state_type, "type_info": {**state_type["type_info"], "alias": ""}})
    return replace(call, type=layout, enclosure=("CAST(", f" EXPORT_STATE AS {layout})"))


def _build_final_call(call: AggregateCall, state: Attribute) -> AggregateCall:
    if call.name in _COUNTING:
        return AggregateCall("sum", (state,), call.type, enclosure=("CAST(coalesce(", f", 0) AS {call.type})"))
    if call.name in _SELF_COMBINING:
        return AggregateCall(call.name, (state,), call.type, enclosure=("CAST(", f" AS {call.type})"))
    signature = f", {quote_string(call.name)}, {quote_string_list(argument.type for argument in call.arguments)}"
    if call.name == "approx_quantile":
        signature += f", [NULL, {call.arguments[1].sql}]"
    typed_state = Call("to_aggregate_state", (state,), "AGGREGATE_STATE", ("to_aggregate_state(", f"{signature})"))
    return AggregateCall("combine_aggr", (typed_state,), call.type, enclosure=("finalize(", ")"))
