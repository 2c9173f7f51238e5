"""Assigns rows to ranges of a sort order, at boundaries taken from a sample."""

from dataclasses import dataclass, replace

from partita.ir.context import PlanContext
from partita.ir.expressions import (
    AggregateCall,
    Attribute,
    Expression,
    SortKey,
    build_call,
    build_formula,
    build_infix,
    build_integer,
    build_sort_key,
)
from partita.ir.operators import Aggregate, Filter, Join, Operator, TopK, extend_operator
from partita.ir.positions import add_position
from partita.ir.sharing import copy_operator, make_repeatable, share_operator
from partita.ir.types import BIGINT, BLOB, UBIGINT, USMALLINT, ListType
from partita.model import thresholds
from partita.optimizer.estimates import estimate_bytes, estimate_row_count

_BOUNDARY_BITS = range(10, 17)
_OVERSAMPLING_FACTOR = 20
"""The sample stays large enough if the row count is overestimated by this factor."""
_BOUNDARY_LENGTH = 256
_SAMPLE_SEED = 0x5A4D91E


@dataclass(frozen=True)
class RangedRows:
    operator: Operator
    """Its copies give each row the same index."""
    index: Attribute
    """USMALLINT: the number of boundaries that do not exceed the row's sort key. Tied rows have the same index."""
    range_count: Expression


def assign_ranges(child: Operator, orders: tuple[SortKey, ...], context: PlanContext) -> RangedRows:
    """Any boundaries give a valid division; good ones only make the ranges equal in size."""
    boundary_count = int(estimate_bytes(child, context) / thresholds.SORT_RANGE_BYTES)
    bit_count = min(max(boundary_count.bit_length(), _BOUNDARY_BITS[0]), _BOUNDARY_BITS[-1])
    rows = make_repeatable(child, context)
    sample, boundaries = _build_boundaries(rows, orders, (1 << bit_count) - 1, context)
    operator: Operator = Join(rows, share_operator(sample, context), "inner")
    operator, sort_key = context.define_attribute(operator, "sort_key", build_sort_key(orders))
    index: Expression = build_integer(0, BIGINT)
    for bit in reversed(range(bit_count)):
        # One step of a binary search. A boundary beyond the end of the list is NULL.
        template = f"{{0}} + CASE WHEN {{1}}[{{0}} + {1 << bit}] <= {{2}} THEN {1 << bit} ELSE 0 END"
        step = build_formula(template, [index, boundaries, sort_key], BIGINT)
        operator, index = context.define_attribute(operator, "search_index", step)
    range_index = Attribute(context.allocate_id(), "range_index", USMALLINT, 2, 1 << bit_count)
    operator = extend_operator(operator, {range_index: build_formula("{0}", [index], USMALLINT)})
    return RangedRows(operator, range_index, build_formula("coalesce(len({0}), 0) + 1", [boundaries], BIGINT))


def _build_boundaries(
    rows: Operator, orders: tuple[SortKey, ...], count: int, context: PlanContext
) -> tuple[Operator, Attribute]:
    """Returns one row with a sorted list of at most count sort keys: those with the smallest hashes."""
    sample, mapping = copy_operator(rows, context)
    identity = [mapping[key.attribute] for key in orders]
    if positioned := add_position(sample, context):  # Samples rows, even if they have few distinct keys.
        sample, identity = positioned[0], [positioned[1]]
    # Hashing twice makes the sample independent of a query's own hash of these values.
    value_hash = build_call("hash", identity, UBIGINT)
    sample, key_hash = context.define_attribute(
        sample, "sample_hash", build_formula(f"hash({{0}}, {_SAMPLE_SEED})", [value_hash], UBIGINT)
    )
    fraction = _OVERSAMPLING_FACTOR * count / estimate_row_count(rows, context)
    if fraction < 1:
        sample = Filter(sample, (build_infix("<", [key_hash, build_integer(int(fraction * 2**64), UBIGINT)]),))
    sort_key = build_sort_key([replace(key, attribute=mapping[key.attribute]) for key in orders])
    sample, key = context.define_attribute(sample, "sort_key", sort_key)
    boundary = Attribute(context.allocate_id(), "boundary", BLOB, min(key.width, _BOUNDARY_LENGTH))
    sample = extend_operator(sample, {boundary: build_formula(f"{{0}}[1:{_BOUNDARY_LENGTH}]", [key], BLOB)})
    call = AggregateCall("list", (boundary,), ListType(BLOB), orders=(SortKey(boundary),))
    boundaries = Attribute(context.allocate_id(), "boundaries", call.type, count * boundary.width)
    sample = TopK(sample, (), (SortKey(key_hash), SortKey(boundary)), count)
    return Aggregate(sample, (), {boundaries: call}), boundaries
