"""Groups rows whose wide values the grouping reads, without exchanging the rows that are alone in their group."""

from dataclasses import replace

from partita.ir.context import PlanContext
from partita.ir.expressions import (
    AggregateCall,
    Attribute,
    build_call,
    build_infix,
    build_integer,
    build_not,
)
from partita.ir.operators import Aggregate, Filter, Join, JoinKey, Operator, TopK, UnionAll, Window, extend_operator
from partita.ir.sharing import copy_operator, replace_in_plan, share_operator, walk_plan
from partita.ir.types import BIGINT, BOOLEAN, UBIGINT
from partita.optimizer.estimates import estimate_group_count, estimate_row_count, estimate_width
from partita.optimizer.late_materialization.row_flow import select_attributes
from partita.optimizer.late_materialization.sampling import confirm_width
from partita.optimizer.thresholds import WIDE_VALUE_BYTES

_MIN_REPEATED_SHARE = 0.2
"""The assumed share of rows whose key repeats, unless the footers suggest more. A small sample cannot measure it."""
_COUNT = AggregateCall("count_star", (), BIGINT)

Grouping = Aggregate | TopK | Window


def find_wide_groupings(root: Operator, context: PlanContext) -> list[Grouping]:
    return [
        operator
        for operator in walk_plan(root, context)
        if isinstance(operator, Grouping)
        and estimate_width(operator.keys) >= WIDE_VALUE_BYTES
        and (context.settings.late_materialization == "on" or confirm_width(operator.child, operator.keys, context))
    ]


def split_groups(grouping: Grouping, root: Operator, context: PlanContext) -> Operator:
    """Exchanges the hashes of the keys first. A row whose hash is unique is a whole group, whatever its key is.

        Aggregate(text, rows)  becomes  UnionAll(Aggregate(hash, unique rows), Aggregate(text, repeated rows))

    All other rows are grouped on their real keys, so a hash collision costs time but never changes the result.
    """
    key_hash = Attribute(context.allocate_id(), "key_hash", UBIGINT, 8)
    hashed = extend_operator(grouping.child, {key_hash: build_call("hash", grouping.keys, UBIGINT)})
    rows, is_repeated = _mark_repeated_hashes(hashed, key_hash, context)
    unique: Operator = Filter(rows, (build_not(is_repeated),))
    if isinstance(grouping, Aggregate):
        unique = select_attributes(replace(grouping, child=unique, keys=(key_hash,)), replace(_COUNT, name="first"))
    elif isinstance(grouping, Window) or not grouping.count:
        unique = replace(grouping, child=unique, keys=(key_hash,))
    repeated, copies = copy_operator(replace(grouping, child=Filter(rows, (is_repeated,))), context)

    row_count = estimate_row_count(grouping.child, context)
    unique_share = min(estimate_group_count(grouping.keys, row_count) / row_count, 1 - _MIN_REPEATED_SHARE)
    context.sampled_selectivities |= {build_not(is_repeated): unique_share, copies[is_repeated]: 1 - unique_share}
    origins = (grouping.attributes, tuple(copies[attribute] for attribute in grouping.attributes))
    return replace_in_plan(root, grouping, UnionAll((unique, repeated), grouping.attributes, origins), context)


def _mark_repeated_hashes(hashed: Operator, key_hash: Attribute, context: PlanContext) -> tuple[Operator, Attribute]:
    """A window would need one stage less, but only an aggregate and a join can divide a hot key among tasks."""
    rows = share_operator(hashed, context)
    counted, copies = copy_operator(rows, context)
    # Keys that are not attributes of the shared rows keep those from being routed by the hash.
    counted, counted_hash = context.define_attribute(counted, "key_hash", copies[key_hash])
    probing, probing_hash = context.define_attribute(rows, "key_hash", key_hash)
    count = context.create_attribute("row_count", _COUNT)
    repeated = Filter(
        Aggregate(counted, (counted_hash,), {count: _COUNT}), (build_infix(">", [count, build_integer(1)]),)
    )
    is_repeated = Attribute(context.allocate_id(), "is_repeated", BOOLEAN, 1, 2)
    marked = Join(probing, repeated, "mark", keys=(JoinKey(probing_hash, counted_hash),), mark=is_repeated)
    return share_operator(marked, context), is_repeated
