"""Groups rows whose wide values the grouping reads, without exchanging the rows that are alone in their group."""

from dataclasses import replace
from itertools import takewhile

from partita.ir.context import PlanContext
from partita.ir.expressions import (
    AggregateCall,
    Attribute,
    SortKey,
    WindowCall,
    build_call,
    build_infix,
    build_integer,
    build_not,
)
from partita.ir.operators import (
    Aggregate,
    Filter,
    Join,
    JoinKey,
    Operator,
    Project,
    TopK,
    UnionAll,
    Window,
    extend_operator,
)
from partita.ir.sharing import copy_operator, replace_in_plan, share_operator, walk_plan
from partita.ir.types import BIGINT, BOOLEAN, UBIGINT
from partita.model import thresholds
from partita.optimizer.estimates import estimate_group_count, estimate_row_count, estimate_width
from partita.optimizer.late_materialization.lineage import fetch_derived_attributes, trace_lineage
from partita.optimizer.late_materialization.row_flow import select_attributes

_MIN_REPEATED_SHARE = 0.2
"""The assumed share of rows whose key repeats, unless the footers suggest more. A small sample cannot measure it."""
_TIED_SHARE = 0.01
_ONE = build_integer(1, BIGINT)
_COUNT = AggregateCall("count_star", (), BIGINT)

Grouping = Aggregate | TopK | Window


def find_wide_groupings(root: Operator, context: PlanContext) -> list[Grouping]:
    return [
        operator
        for operator in walk_plan(root, context)
        if isinstance(operator, Grouping)
        and operator.keys
        and estimate_width(_list_compared_attributes(operator)) >= thresholds.WIDE_VALUE_BYTES
    ]


def split_groups(grouping: Grouping, root: Operator, context: PlanContext) -> Operator:
    if isinstance(grouping, TopK) and estimate_width(grouping.keys) < thresholds.WIDE_VALUE_BYTES:
        unique, repeated = _split_by_ties(grouping, context)
    else:
        unique, repeated = _split_by_hashes(grouping, context)
    origins = (grouping.attributes, repeated.attributes)
    return replace_in_plan(root, grouping, UnionAll((unique, repeated), grouping.attributes, origins), context)


def _list_compared_attributes(grouping: Grouping) -> tuple[Attribute, ...]:
    """Returns the keys, and the wide values that break the ties of a narrow sort key."""
    if not isinstance(grouping, TopK) or grouping.count != 1 or not _list_narrow_orders(grouping):
        return grouping.keys
    return (
        *grouping.keys,
        *(key.attribute for key in grouping.orders if key.attribute.width >= thresholds.WIDE_VALUE_BYTES),
    )


def _list_narrow_orders(top: TopK) -> tuple[SortKey, ...]:
    return tuple(takewhile(lambda key: key.attribute.width < thresholds.WIDE_VALUE_BYTES, top.orders))


def _split_by_ties(top: TopK, context: PlanContext) -> tuple[Operator, Operator]:
    """Ranks by the narrow sort keys first. A row that is first alone needs no further comparison."""
    ranking = WindowCall(replace(_COUNT, name="rank"), _list_narrow_orders(top))
    counting = replace(ranking, function=replace(_COUNT, name="count"))  # The default frame ends with the last peer.
    rank, count = context.create_attribute("rank", ranking), context.create_attribute("row_count", counting)
    ranked = Window(top.child, top.keys, {rank: ranking})
    counted = Window(Filter(ranked, (build_infix("=", [rank, _ONE]),)), top.keys, {count: counting})
    marked, is_repeated = context.define_attribute(counted, "is_repeated", build_infix(">", [count, _ONE]))
    return _divide_rows(top, share_operator(marked, context), is_repeated, _TIED_SHARE, context)


def _divide_rows(
    grouping: Grouping, rows: Operator, is_repeated: Attribute, repeated_share: float, context: PlanContext
) -> tuple[Operator, Operator]:
    """Returns the rows that are alone, and a copy of the grouping over the others, with its attributes in order."""
    lineage = trace_lineage(others := Filter(rows, (is_repeated,)), context)
    fetched = fetch_derived_attributes(lineage, context) if lineage else others
    grouped = Project(replace(grouping, child=fetched), grouping.attributes, {})
    repeated, copies = copy_operator(grouped, context)
    context.sampled_selectivities |= {build_not(is_repeated): 1 - repeated_share, copies[is_repeated]: repeated_share}
    return Filter(rows, (build_not(is_repeated),)), repeated


def _split_by_hashes(grouping: Grouping, context: PlanContext) -> tuple[Operator, Operator]:
    """Exchanges the hashes of the keys first. A row whose hash is unique is a whole group, whatever its key is.

        Aggregate(text, rows)  becomes  UnionAll(Aggregate(hash, unique rows), Aggregate(text, repeated rows))

    All other rows are grouped on their real keys, so a hash collision costs time but never changes the result.
    """
    key_hash = Attribute(context.allocate_id(), f"hash({', '.join(key.name for key in grouping.keys)})", UBIGINT, 8)
    hashed = extend_operator(grouping.child, {key_hash: build_call("hash", grouping.keys, UBIGINT)})
    rows, is_repeated = _mark_repeated_hashes(hashed, key_hash, context)
    row_count = estimate_row_count(grouping.child, context)
    repeated_share = max(1 - estimate_group_count(grouping.keys, row_count) / row_count, _MIN_REPEATED_SHARE)
    unique, repeated = _divide_rows(grouping, rows, is_repeated, repeated_share, context)
    if isinstance(grouping, Aggregate):
        unique = select_attributes(replace(grouping, child=unique, keys=(key_hash,)), replace(_COUNT, name="first"))
    elif isinstance(grouping, Window) or not grouping.count:
        unique = replace(grouping, child=unique, keys=(key_hash,))
    return unique, repeated


def _mark_repeated_hashes(hashed: Operator, key_hash: Attribute, context: PlanContext) -> tuple[Operator, Attribute]:
    """A window would need one stage less, but only an aggregate and a join can divide a hot key among tasks."""
    rows = share_operator(hashed, context)
    counted, copies = copy_operator(rows, context)
    # Keys that are not attributes of the shared rows keep those from being routed by the hash.
    counted, counted_hash = context.define_attribute(counted, key_hash.name, copies[key_hash])
    probing, probing_hash = context.define_attribute(rows, key_hash.name, key_hash)
    count = context.create_attribute("row_count", _COUNT)
    repeated = Filter(Aggregate(counted, (counted_hash,), {count: _COUNT}), (build_infix(">", [count, _ONE]),))
    is_repeated = Attribute(context.allocate_id(), "is_repeated", BOOLEAN, 1, 2)
    marked = Join(probing, repeated, "mark", keys=(JoinKey(probing_hash, counted_hash),), mark=is_repeated)
    return share_operator(marked, context), is_repeated
