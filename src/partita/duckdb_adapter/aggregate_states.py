"""Computes an aggregate in two steps: a partial call over some of the rows, and a final call over its results."""

from dataclasses import replace

from partita.duckdb_adapter.function_properties import has_exact_sort_key
from partita.duckdb_adapter.function_registry import get_properties
from partita.ir.context import Definitions
from partita.ir.engine import Engine
from partita.ir.expressions import (
    NULL,
    AggregateCall,
    Attribute,
    Call,
    SortKey,
    build_case,
    build_cast,
    build_null_test,
    build_sort_key,
)
from partita.ir.quoting import quote_string, quote_string_list
from partita.ir.types import BIGINT, BLOB, EnumType, ScalarType, walk_type
from partita.model.plan import POSITION_COLUMN


def is_decomposable(call: AggregateCall) -> bool:
    has_sort_key = get_properties(call).selection and all(
        isinstance(key, Attribute) and has_exact_sort_key(key.type) for key in call.arguments[1:]
    )
    if call.is_distinct or (call.orders and not has_sort_key):
        return False
    merge = get_properties(call).merge
    if merge != "state":
        return merge is not None and len(call.arguments) <= 1
    types = (part for argument in call.arguments for part in walk_type(argument.type))
    has_plain_types = not any(part is ScalarType.NULL or isinstance(part, EnumType) for part in types)
    return len(call.arguments) <= 2 and has_plain_types


def build_unordered_call(call: AggregateCall, definitions: Definitions) -> AggregateCall:
    """Turns a decomposable call with ORDER BY into one that selects by a sort key."""
    value, *keys = call.arguments
    orders = (*(SortKey(definitions.define(key), is_descending="max" in call.name) for key in keys), *call.orders)
    is_by_position = [(key.attribute.name, key.is_descending) for key in orders] == [(POSITION_COLUMN, False)]
    # For a UBIGINT key, DuckDB would encode the values too, which turns -0.0 into 0.0.
    sort_key = build_cast(orders[0].attribute, BIGINT) if is_by_position else build_sort_key(orders)
    if keys:
        sort_key = build_case([(build_null_test(keys[0], is_null=False), sort_key)], build_cast(NULL, BLOB))
    name = "arg_max" if call.name == "last" else "arg_min"
    name += "_null" if get_properties(call).selection == "any_value" else ""
    return replace(call, name=name, arguments=(value, definitions.define(sort_key, "sort_key")), orders=())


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
