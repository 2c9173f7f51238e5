"""Filters the large side of a partitioned join by the keys of the small side, before it is exchanged."""

from dataclasses import replace

from partita.ir.context import PlanContext
from partita.ir.expressions import TRUE, build_infix
from partita.ir.operators import (
    Aggregate,
    Filter,
    Join,
    JoinKey,
    Operator,
    Project,
    SharedScan,
    Shuffle,
    TopK,
    transform_bottom_up,
)
from partita.ir.sharing import copy_operator, share_operator
from partita.model import thresholds
from partita.optimizer.distribution.distribution import derive_distribution
from partita.optimizer.distribution.exchanges import should_broadcast
from partita.optimizer.estimates import estimate_bytes, estimate_row_count, estimate_unfiltered_bytes

_MAX_MATCHING_SHARE = 0.5
_MIN_SIZE_RATIO = 4


def reduce_join_inputs(root: Operator, context: PlanContext) -> Operator:
    """A semi-join reduction. It helps where the small side cannot be broadcast itself, because it is too wide or
    the join returns its unmatched rows. It applies only to a side whose unmatched rows the join discards."""
    return transform_bottom_up(root, lambda node: _reduce_join(node, context) if isinstance(node, Join) else node)


def _reduce_join(join: Join, context: PlanContext) -> Join:
    if join.kind == "full":
        return join
    mirrored_keys = tuple(JoinKey(key.right, key.left, key.is_null_safe) for key in join.keys)
    if sides := _reduce_side(join.right, join.left, mirrored_keys, context):
        return replace(join, right=sides[0], left=sides[1])
    if join.kind in ("inner", "semi") and (sides := _reduce_side(join.left, join.right, join.keys, context)):
        return replace(join, left=sides[0], right=sides[1])
    return join


def _reduce_side(
    large: Operator, small: Operator, keys: tuple[JoinKey, ...], context: PlanContext
) -> tuple[Operator, Operator] | None:
    """Returns both sides. In keys, left belongs to large."""
    # Below a broadcast join, a retained exchange is routed by the keys of a later operator.
    if not isinstance(large, Shuffle) or large.kind != "hash" or not {key.left for key in keys}.issuperset(large.keys):
        return None
    routing_keys = tuple(next(key.right for key in keys if key.left == attribute) for attribute in large.keys)
    is_large = (
        estimate_bytes(large, context) >= thresholds.MIN_REDUCED_JOIN_INPUT_BYTES
        or context.settings.broadcast_limit_bytes
    )
    if not is_large or not derive_distribution(small, context).is_hashed_on(routing_keys):
        return None
    small_keys = tuple(dict.fromkeys(key.right for key in keys))
    is_selective = _is_selective(Join(large.child, Aggregate(small, small_keys, {}), "semi", keys=keys), small, context)
    if not is_selective and not _may_be_selective(large, small, context):
        return None
    shared = share_operator(small if isinstance(small, Shuffle) else Shuffle(small, "hash", routing_keys), context)
    rows = Aggregate(shared, small_keys, {}) if is_selective else Project(shared, small_keys, {})
    key_rows, mapping = copy_operator(rows, context)
    semi_keys = tuple(replace(key, right=mapping[key.right]) for key in keys)
    if is_selective:
        return replace(large, child=Join(large.child, Shuffle(key_rows, "broadcast"), "semi", keys=semi_keys)), shared
    return replace(large, child=_filter_by_few_keys(large.child, key_rows, semi_keys, context)), shared


def _is_selective(reduction: Join, small: Operator, context: PlanContext) -> bool:
    matching_share = estimate_row_count(reduction, context) / estimate_row_count(reduction.left, context)
    return (
        _estimate_largest_input(small, context) * _MIN_SIZE_RATIO <= estimate_bytes(reduction.left, context)
        and matching_share <= _MAX_MATCHING_SHARE
        and should_broadcast(reduction, context)
    )


def _may_be_selective(large: Operator, small: Operator, context: PlanContext) -> bool:
    """No statistic tells how many groups a HAVING clause keeps, and it is often very few."""
    is_smaller = isinstance(small, Shuffle) or estimate_unfiltered_bytes(small, context) < estimate_bytes(
        large, context
    )
    return context.settings.broadcast_limit_bytes != 0 and is_smaller and _filters_groups(small, context)


def _filters_groups(root: Operator, context: PlanContext) -> bool:
    pending, visited_ids = [root], set[int]()
    while pending:
        match operator := pending.pop():
            case Filter(child=Aggregate()):
                return True
            case SharedScan() if operator.shared_id not in visited_ids:
                visited_ids.add(operator.shared_id)
                pending.append(context.shared[operator.shared_id])
            case Filter() | Project() | Shuffle() | Join(kind="inner" | "semi"):
                pending += operator.children
    return False


def _filter_by_few_keys(
    rows: Operator, key_rows: Operator, keys: tuple[JoinKey, ...], context: PlanContext
) -> Operator:
    """Keeps the rows that match key_rows, or all rows if key_rows turn out to exceed MAX_JOIN_FILTER_ROW_COUNT."""
    first_rows = TopK(key_rows, (), (), thresholds.MAX_JOIN_FILTER_ROW_COUNT + 1, is_partial=True)
    collected = share_operator(Shuffle(first_rows, "broadcast"), context)
    kept = TopK(collected, (), (), thresholds.MAX_JOIN_FILTER_ROW_COUNT)
    excess = TopK(copy_operator(collected, context)[0], (), (), 1, offset=thresholds.MAX_JOIN_FILTER_ROW_COUNT)
    has_match, has_excess = (context.create_attribute(name, TRUE) for name in ("has_match", "has_excess"))
    marked = Join(rows, Shuffle(kept, "broadcast"), "mark", keys=keys, mark=has_match)
    marked = Join(marked, Shuffle(excess, "broadcast"), "mark", mark=has_excess)
    return Project(Filter(marked, (build_infix("OR", [has_match, has_excess]),)), rows.attributes, {})


def _estimate_largest_input(operator: Operator, context: PlanContext) -> float:
    """The small side may have to be written once more, so filters inside its stage are not trusted to shrink it."""
    children = () if isinstance(operator, Shuffle) else operator.children
    return max([estimate_bytes(operator, context), *(_estimate_largest_input(child, context) for child in children)])
