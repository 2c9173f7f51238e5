"""Splits an aggregate into a partial one, which each task computes over its own rows, and a final one."""

from dataclasses import replace

from partita.duckdb_adapter.aggregate_states import ORDERED_SELECTORS, build_final_call, build_partial_call
from partita.ir.context import Definitions, PlanContext
from partita.ir.expressions import AggregateCall, Attribute, build_cast, build_sort_key
from partita.ir.operators import Aggregate
from partita.ir.types import BIGINT
from partita.model.plan import POSITION_COLUMN


def split_aggregate(aggregate: Aggregate, context: PlanContext) -> tuple[Aggregate, Aggregate]:
    """Returns the partial aggregate and the final one on top of it. All calls must be decomposable."""
    definitions = Definitions(context)
    partial_calls: dict[Attribute, AggregateCall] = {}
    final_calls = {}
    for result, call in aggregate.calls.items():
        if call.orders:
            is_by_position = [key.attribute.name for key in call.orders] == [POSITION_COLUMN]
            # For a UBIGINT key, DuckDB would encode the values too, which turns -0.0 into 0.0.
            sort_key = build_cast(call.orders[0].attribute, BIGINT) if is_by_position else build_sort_key(call.orders)
            arguments = (call.arguments[0], definitions.define(sort_key, "sort_key"))
            call = replace(call, name=ORDERED_SELECTORS[call.name], arguments=arguments, orders=())
        partial = build_partial_call(call, context.engine)
        state = context.create_attribute(f"partial_{call.name}", partial)
        partial_calls[state] = partial
        final_calls[result] = build_final_call(call, state)
    partial_aggregate = Aggregate(definitions.extend(aggregate.child), aggregate.keys, partial_calls, is_partial=True)
    return partial_aggregate, Aggregate(partial_aggregate, aggregate.keys, final_calls)
