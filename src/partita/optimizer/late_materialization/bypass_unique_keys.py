"""Groups on a wide key, such as a page's text, without exchanging the rows whose key is unique."""

from collections.abc import Sequence
from dataclasses import replace
from itertools import pairwise

from partita.ir.context import PlanContext
from partita.ir.expressions import (
    AggregateCall,
    Attribute,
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
    Scan,
    TopK,
    UnionAll,
    Window,
    find_path,
    walk_operators,
)
from partita.ir.sharing import calls_python, copy_operator, share_operator
from partita.ir.types import BIGINT, BOOLEAN, UBIGINT
from partita.optimizer.costs import PlanCost, accept_late_plan, estimate_cost
from partita.optimizer.estimates import estimate_group_count, estimate_row_count, estimate_width
from partita.optimizer.late_materialization.chains import keeps_source_rows, replace_operator
from partita.optimizer.late_materialization.deferral import can_fetch_from
from partita.optimizer.late_materialization.materialize_late import materialize_late
from partita.optimizer.late_materialization.source_rows import SourceRows
from partita.optimizer.pruning import prune_attributes

_MIN_KEY_WIDTH = 256
_MIN_REPEATED_SHARE = 0.2
"""The assumed share of rows whose key repeats, unless the footers suggest more. A small sample cannot measure it."""
_COUNT = AggregateCall("count_star", (), BIGINT)

Grouping = Aggregate | TopK | Window


def bypass_unique_keys(root: Operator, context: PlanContext) -> Operator:
    """Exchanges the hashes of the keys first. A row whose hash is unique is a whole group.

        Aggregate(text, Scan)  becomes  UnionAll(Fetch(Aggregate(position, unique)), Aggregate(text, Fetch(repeated)))

    All other rows are grouped on their real keys, so a hash collision costs time but never changes the result. The key
    is decoded up to three times, so the rewrite must cost less, unless late_materialization is "on".
    """
    mode = context.settings.late_materialization
    if mode == "off":
        return root
    for scan in [node for node in walk_operators(root) if isinstance(node, Scan) and can_fetch_from(node)]:
        path = find_path(root, scan)
        if (grouping := _find_wide_grouping(scan, path, context)) is None:
            continue
        index = path.index(grouping)
        if mode == "auto" and not SourceRows(scan, path[1:index], context).confirm_width(grouping.keys):
            continue
        candidate = replace_operator(path[index:], _split_grouping(grouping, scan, path[1:index], context))
        cost, current_cost = _estimate_final_cost(candidate, context), _estimate_final_cost(root, context)
        description = f"Rows of {scan.source.description} with a unique key bypass the exchange"
        if accept_late_plan(description, cost, current_cost, context):
            root = candidate
    return root


def _estimate_final_cost(root: Operator, context: PlanContext) -> PlanCost:
    """If another column is wider than the key, fetching only that column may cost less."""
    trial = replace(
        context, shared=dict(context.shared), notes=[], sampled_selectivities={**context.sampled_selectivities}
    )
    return estimate_cost(materialize_late(prune_attributes(root, set(root.attributes)), trial), trial)


def _find_wide_grouping(scan: Scan, path: Sequence[Operator], context: PlanContext) -> Grouping | None:
    """Returns the first one on the path from a scan whose keys can be computed again from a row's position."""
    for index, (child, step) in enumerate(pairwise(path), start=1):
        if isinstance(step, Grouping):
            source_attributes = SourceRows(scan, path[1:index], context).attributes
            if step.keys and estimate_width(source_attributes.intersection(step.keys)) >= _MIN_KEY_WIDTH:
                return step
        if not keeps_source_rows(step, child) or calls_python(step):
            break
    return None


def _split_grouping(grouping: Grouping, scan: Scan, steps: Sequence[Operator], context: PlanContext) -> Operator:
    source = SourceRows(scan, steps, context)
    position = source.position
    key_hash = Attribute(context.allocate_id(), "key_hash", UBIGINT, 8)
    hashed = source.build_chain({key_hash: build_call("hash", grouping.keys, UBIGINT)})
    rows, is_repeated = _mark_repeated_hashes(hashed, key_hash, context)
    row_count = estimate_row_count(grouping.child, context)
    unique_share = min(estimate_group_count(grouping.keys, row_count) / row_count, 1 - _MIN_REPEATED_SHARE)

    unique: Operator = Filter(rows, (build_not(is_repeated),))
    if not isinstance(grouping, TopK) or not grouping.count:
        # The hash alone makes each row a group. An Aggregate must also return the other attributes.
        keys = (key_hash, position, *(key for key in grouping.keys if key not in {position, *source.attributes}))
        unique = replace(grouping, child=unique, keys=keys)
    repeated, copies = copy_operator(
        replace(grouping, child=source.fetch_attributes(Filter(rows, (is_repeated,)), position)), context
    )
    context.sampled_selectivities |= {build_not(is_repeated): unique_share, copies[is_repeated]: 1 - unique_share}
    origins = (grouping.attributes, tuple(copies[attribute] for attribute in grouping.attributes))
    return UnionAll((source.fetch_attributes(unique, position), repeated), grouping.attributes, origins)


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
