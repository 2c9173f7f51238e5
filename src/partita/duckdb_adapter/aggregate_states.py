"""Computes an aggregate in two steps: a partial call over some of the rows, and a final call over its results."""

from dataclasses import replace

from partita.duckdb_adapter.function_registry import get_properties
from partita.ir.engine import Engine
from partita.ir.expressions import AggregateCall, Attribute, Call
from partita.ir.quoting import quote_string, quote_string_list
from partita.ir.types import EnumType, ScalarType, walk_type

ORDERED_SELECTORS = {
    "first": "arg_min_null",
    "arbitrary": "arg_min_null",
    "any_value": "arg_min",
    "last": "arg_max_null",
}
"""With ORDER BY, each equals this function of its argument and the sort key."""


def is_decomposable(call: AggregateCall) -> bool:
    if call.is_distinct or (call.orders and call.name not in ORDERED_SELECTORS):
        return False
    merge = get_properties(call).merge
    if merge != "state":
        return merge is not None and len(call.arguments) <= 1
    types = (part for argument in call.arguments for part in walk_type(argument.type))
    has_plain_types = not any(part is ScalarType.NULL or isinstance(part, EnumType) for part in types)
    return len(call.arguments) <= 2 and has_plain_types


def build_partial_call(call: AggregateCall, engine: Engine) -> AggregateCall:
    """call must be decomposable and unordered."""
    if get_properties(call).merge != "state":
        return call
    state_type = engine.derive_state_type(call)
    return replace(call, type=state_type, enclosure=("CAST(", f" EXPORT_STATE AS {state_type})"))


def build_final_call(call: AggregateCall, state: Attribute) -> AggregateCall:
    """state holds the results of the partial call."""
    match get_properties(call).merge:
        case "sum":
            return AggregateCall("sum", (state,), call.type, enclosure=("CAST(coalesce(", f", 0) AS {call.type})"))
        case "itself":
            return AggregateCall(call.name, (state,), call.type, enclosure=("CAST(", f" AS {call.type})"))
    signature = f", {quote_string(call.name)}, {quote_string_list(str(argument.type) for argument in call.arguments)}"
    if call.name == "approx_quantile":
        signature += f", [NULL, {call.arguments[1].sql}]"
    typed_state = Call("to_aggregate_state", (state,), ScalarType.INTERNAL, ("to_aggregate_state(", f"{signature})"))
    return AggregateCall("combine_aggr", (typed_state,), call.type, enclosure=("finalize(", ")"))
