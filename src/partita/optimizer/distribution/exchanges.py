"""Puts a Shuffle below each operator whose input does not have the distribution that it needs."""

from collections.abc import Sequence
from dataclasses import replace
from itertools import chain

from partita.duckdb_adapter.aggregate_states import is_decomposable
from partita.ir.context import PlanContext
from partita.ir.expressions import TRUE, Attribute, Literal, build_call, build_case, build_null_test
from partita.ir.operators import (
    SMALL_RELATION_BYTES,
    Aggregate,
    Constant,
    Fetch,
    Filter,
    Join,
    JoinKey,
    Operator,
    Output,
    Project,
    Scan,
    SharedScan,
    Shuffle,
    TopK,
    Window,
    map_children,
    walk_operators,
)
from partita.ir.recursion import LocalRecursion
from partita.ir.sharing import list_shared_ids
from partita.ir.table_order import is_order_key
from partita.ir.types import UBIGINT, ScalarType, contains_type
from partita.model import thresholds
from partita.model.errors import UnsupportedQueryError
from partita.optimizer.distribution.distribution import Distribution, derive_distribution
from partita.optimizer.distribution.divisibility import distributes_over_union, has_divisible_input, has_unique_result
from partita.optimizer.distribution.partial_aggregates import split_aggregate
from partita.optimizer.estimates import estimate_bytes, estimate_unfiltered_bytes, estimate_width, is_provably_small

DEFAULT_BROADCAST_LIMIT_BYTES = 64 << 20
_BROADCAST_COST_FACTOR = 24
"""Every task reads a broadcast input and builds its hash table, so it must be this much smaller than what it saves."""
_MAX_UNFILTERED_BROADCAST_BYTES = 2 << 30
"""A needless exchange costs a small factor, but a large broadcast is repeated in every task."""
_TYPICAL_TASK_BYTES = 256 << 20
_TOO_LARGE = f"its input may exceed {SMALL_RELATION_BYTES >> 20} MiB, and all of it would go to one task"
_CONSTANT_KEY_NAME, _NULL_KEY_HASH_NAME = "constant_key", "null_key_hash"


def insert_all_exchanges(root: Operator, context: PlanContext) -> Operator:
    insert_shared_exchanges(root, context)
    return insert_exchanges(root, context)


def insert_shared_exchanges(root: Operator, context: PlanContext) -> None:
    """Makes each shared subplan end in the Shuffle that its readers read."""
    shared_ids = list_shared_ids(root, context)
    requested_keys = _find_requested_keys([root, *(context.shared[shared_id] for shared_id in shared_ids)])
    for shared_id in shared_ids:
        operator = insert_exchanges(context.shared[shared_id], context)
        provided = derive_distribution(operator, context)
        keys = requested_keys.get(shared_id)
        if shared_id in context.merged_ids and estimate_width(operator.attributes) < thresholds.WIDE_VALUE_BYTES:
            # The scheduler divides one routing key by files, and each reader aggregates before its own exchange.
            operator, key = context.define_attribute(operator, _CONSTANT_KEY_NAME, TRUE)
            keys = (key,)
        keys = keys or tuple(min(members, key=lambda attribute: attribute.id) for members in provided.hash_keys)
        keys = keys or operator.attributes
        is_single = provided.is_single or not keys
        context.shared[shared_id] = Shuffle(operator, "broadcast") if is_single else Shuffle(operator, "hash", keys)


def insert_exchanges(root: Operator, context: PlanContext) -> Operator:
    operator = map_children(root, lambda child: insert_exchanges(child, context))
    match operator:
        case Join(kind="full"):
            return _place_full_join(operator, context)
        case Join():
            return _place_join(operator, context)
        case LocalRecursion():  # It has a stage of its own, because a query has one ITERATION_SEQUENCE.
            inputs = [item if isinstance(item, Constant) else Shuffle(item, "broadcast") for item in operator.children]
            return Shuffle(operator.replace_children(inputs), "broadcast")
        case Fetch():
            return replace(operator, child=Shuffle(operator.child, "position", (operator.position,)))
        case Output():
            return _place_output(operator, context)
        case Constant() if not is_provably_small(operator, context):
            raise UnsupportedQueryError(
                "A series this long", "one task would generate it", "cross join two shorter ones"
            )
        case Aggregate() if _has_large_state_in_one_task(operator, context):
            # The operators above it may be plannable only in one task.
            return Shuffle(_place_grouping(operator, context), "broadcast")
        case Aggregate() | Window() | TopK():
            if not derive_distribution(operator.child, context).keeps_groups_together(operator.keys):
                return _place_grouping(operator, context)
    return operator


def _is_within_limit(rows: Operator, context: PlanContext) -> bool:
    """Whether rows may go to one task. The limit applies to the query's values, without the planner's sort keys."""
    values = tuple(attribute for attribute in rows.attributes if not is_order_key(attribute))
    return is_provably_small(Project(rows, values, {}), context)


def _has_large_state_in_one_task(aggregate: Aggregate, context: PlanContext) -> bool:
    """DuckDB cannot spill the state of a call such as string_agg, and a task without a key range cannot be split."""
    return (
        bool(aggregate.keys)
        and not all(map(is_decomposable, aggregate.calls.values()))
        and derive_distribution(aggregate.child, context).is_single
        and estimate_unfiltered_bytes(aggregate.child, context) > thresholds.SINGLE_AGGREGATE_BYTES
    )


def _place_grouping(operator: Aggregate | Window | TopK, context: PlanContext) -> Operator:
    if isinstance(operator, Aggregate) and all(map(is_decomposable, operator.calls.values())):
        _, operator = split_aggregate(operator, context)
    elif isinstance(operator, TopK) and not operator.keys:
        operator = replace(operator, child=_reduce_to_candidates(operator, context))
    elif not operator.keys and not _is_within_limit(operator.child, context):
        raise _refuse_global_operator(operator)
    return replace(operator, child=Shuffle(operator.child, "hash" if operator.keys else "broadcast", operator.keys))


def _reduce_to_candidates(limit: TopK, context: PlanContext) -> Operator:
    """Keeps the first rows of each task, in several rounds if there are too many tasks for one reader."""
    count = limit.count + limit.offset
    task_result_bytes = count * estimate_width(limit.attributes)
    if task_result_bytes > SMALL_RELATION_BYTES:
        if _is_within_limit(limit.child, context):
            return limit.child
        raise UnsupportedQueryError("A LIMIT or OFFSET this large", _TOO_LARGE, "add ORDER BY")
    partial = TopK(limit.child, (), limit.orders, count, is_partial=True)
    reduction = task_result_bytes / _TYPICAL_TASK_BYTES
    remaining_bytes = estimate_bytes(limit.child, context) * reduction
    while remaining_bytes > SMALL_RELATION_BYTES and reduction < 0.5 and limit.attributes:
        partial = replace(partial, child=Shuffle(partial, "hash", limit.attributes))
        remaining_bytes *= reduction
    return partial


def _refuse_global_operator(operator: Operator) -> UnsupportedQueryError:
    if isinstance(operator, Aggregate):
        name = next(call.name for call in operator.calls.values() if not is_decomposable(call))
        return UnsupportedQueryError(
            f"{name}() without GROUP BY", _TOO_LARGE, "group by a key, aggregate first, or use quantile_disc"
        )
    return UnsupportedQueryError(
        "This window without PARTITION BY",
        _TOO_LARGE,
        "partition it, apply LIMIT first, or use a rank, a running sum or a ROWS frame",
    )


def _place_output(output: Output, context: PlanContext) -> Output:
    provided = derive_distribution(output.child, context)
    if output.bucket_keys and not provided.is_hashed_on(output.bucket_keys):
        return replace(output, child=Shuffle(output.child, "hash", output.bucket_keys))
    if output.range_key:
        is_placed = provided.range_key == output.range_key
        return output if is_placed else replace(output, child=Shuffle(output.child, "range", (output.range_key,)))
    return (
        replace(output, child=Shuffle(output.child, "broadcast"))
        if output.orders and not provided.is_single
        else output
    )


def _place_full_join(join: Join, context: PlanContext) -> Operator:
    """Adds a key that spreads the rows with NULL keys. They match nothing, but DuckDB holds them in one partition."""
    keys = [key for key in join.keys if not key.is_null_safe]
    if not keys or join.asof_condition or all(derive_distribution(child, context).is_single for child in join.children):
        return _place_join(join, context)
    if _reads_only_balanced_buckets(placed_join := _place_join(join, context)):
        return placed_join
    left, left_hash = _hash_rows_with_null_keys(join.left, [key.left for key in keys], context)
    right, right_hash = _hash_rows_with_null_keys(join.right, [key.right for key in keys], context)
    # A side that is already partitioned on join.keys has all its NULL keys in one task, so it is exchanged too.
    all_keys = (*join.keys, JoinKey(left_hash, right_hash, False))
    left = Shuffle(left, "hash", tuple(key.left for key in all_keys))
    right = Shuffle(right, "hash", tuple(key.right for key in all_keys))
    return Project(replace(join, left=left, right=right, keys=all_keys), join.attributes, {})


def _reads_only_balanced_buckets(operator: Operator) -> bool:
    """Whether each input of operator's stage is broadcast, or is a bucketed scan without an oversized bucket."""
    match operator:
        case Scan():
            excess_bytes = operator.source.excess_bucket_row_count * estimate_width(operator.attributes)
            return bool(operator.bucket_keys) and excess_bytes <= thresholds.MAX_BUCKET_EXCESS_BYTES
        case Shuffle():
            return operator.kind == "broadcast"
    return bool(operator.children) and all(map(_reads_only_balanced_buckets, operator.children))


def _hash_rows_with_null_keys(
    rows: Operator, keys: Sequence[Attribute], context: PlanContext
) -> tuple[Operator, Attribute]:
    """The new attribute is 0 for all other rows."""
    values = dict.fromkeys([*keys, *(a for a in rows.attributes if not contains_type(a.type, ScalarType.VARIANT))])
    row_hash = build_call("hash", list(values), UBIGINT)
    branches = [(build_null_test(key, is_null=True), row_hash) for key in keys]
    return context.define_attribute(
        rows, _NULL_KEY_HASH_NAME, build_case(branches, Literal("CAST(0 AS UBIGINT)", UBIGINT))
    )


def _place_join(join: Join, context: PlanContext) -> Join:
    if (
        join.is_symmetric
        and not join.is_fetch
        and estimate_bytes(join.left, context) < estimate_bytes(join.right, context)
    ):
        join = _swap_sides(join)
    left, right = (derive_distribution(child, context) for child in join.children)
    if left.is_single and right.is_single:
        return join
    if not join.keys:
        return _place_join_without_keys(join, context)
    keys = _find_aligned_keys(join.keys, left, [key.left for key in join.keys])
    keys = keys or _find_aligned_keys(join.keys, right, [key.right for key in join.keys]) or join.keys
    left_keys, right_keys = tuple(key.left for key in keys), tuple(key.right for key in keys)
    is_left_placed = left.is_hashed_on(left_keys)
    if join.kind != "full" and not is_left_placed and should_broadcast(join, context):
        return replace(join, right=Shuffle(join.right, "broadcast"))
    join = replace(
        join,
        left=join.left if is_left_placed else Shuffle(join.left, "hash", left_keys),
        right=join.right if right.is_hashed_on(right_keys) else Shuffle(join.right, "hash", right_keys),
    )
    if _prevents_division(join, 0, context):
        return replace(join, right=Shuffle(join.right, "hash", right_keys))
    return replace(join, left=Shuffle(join.left, "hash", left_keys)) if _prevents_division(join, 1, context) else join


def _prevents_division(join: Join, child_index: int, context: PlanContext) -> bool:
    """Whether that side is large, and its hot keys could be divided if an exchange stored the other side's rows."""
    rows, other_rows = join.children[child_index], join.children[1 - child_index]
    if has_unique_result(other_rows) or not (distributes_over_union(join, child_index) and has_divisible_input(rows)):
        return False
    min_bytes = max(thresholds.MIN_DIVISIBLE_INPUT_BYTES, estimate_bytes(other_rows, context))
    return estimate_bytes(rows, context) >= min_bytes


def _place_join_without_keys(join: Join, context: PlanContext) -> Join:
    if join.is_existence_test and not join.operands:
        first_row = TopK(Project(join.right, (), {}), (), (), 1)
        is_single = derive_distribution(join.right, context).is_single
        join = replace(join, right=first_row if is_single else _place_grouping(first_row, context))
    is_left_smaller = is_provably_small(join.left, context) or not _is_within_limit(join.right, context)
    if join.is_symmetric and not is_provably_small(join.right, context) and is_left_smaller:
        join = _swap_sides(join)
    if not _is_within_limit(join.right, context) or (join.kind == "full" and not _is_within_limit(join.left, context)):
        raise UnsupportedQueryError(
            "A join or subquery without an equality between its two sides",
            f"the side that every task would need may exceed {SMALL_RELATION_BYTES >> 20} MiB",
            "add an equality, for example on a date or a prefix, reduce that side with an aggregate or LIMIT, "
            "or write NOT IN over several columns as NOT EXISTS",
        )
    left = Shuffle(join.left, "broadcast") if join.kind == "full" else join.left
    return replace(join, left=left, right=Shuffle(join.right, "broadcast"))


def _swap_sides(join: Join) -> Join:
    keys = tuple(JoinKey(key.right, key.left, key.is_null_safe) for key in join.keys)
    return replace(join, left=join.right, right=join.left, keys=keys)


def _find_aligned_keys(
    keys: Sequence[JoinKey], provided: Distribution, attributes: Sequence[Attribute]
) -> tuple[JoinKey, ...]:
    """Returns the keys on which one side, whose key attributes are given, is already partitioned."""
    matches = [[key for key, a in zip(keys, attributes, strict=True) if a in members] for members in provided.hash_keys]
    return tuple(candidates[0] for candidates in matches) if all(matches) else ()


def should_broadcast(join: Join, context: PlanContext) -> bool:
    size_bytes = estimate_bytes(join.right, context)
    if context.settings.broadcast_limit_bytes is not None:
        return size_bytes <= context.settings.broadcast_limit_bytes
    if estimate_unfiltered_bytes(join.right, context) > _MAX_UNFILTERED_BROADCAST_BYTES:
        return False
    saved_bytes = max(
        thresholds.NEGLIGIBLE_BROADCAST_BYTES, estimate_bytes(join.left, context) / _BROADCAST_COST_FACTOR
    )
    return size_bytes <= min(DEFAULT_BROADCAST_LIMIT_BYTES, saved_bytes)


def _find_requested_keys(subplans: Sequence[Operator]) -> dict[int, tuple[Attribute, ...]]:
    """Returns, by shared subplan, its attributes on which the first operator directly above a reader partitions.

    A join with is_fetch has priority, because its left side holds the wide values.
    """
    requested_keys: dict[int, tuple[Attribute, ...]] = {}
    for operator in chain.from_iterable(map(walk_operators, subplans)):
        requests: list[tuple[Operator, tuple[Attribute, ...], bool]] = []
        if isinstance(operator, Aggregate | Window | TopK):
            requests = [(operator.child, operator.keys, False)]
        elif isinstance(operator, Join):
            requests = [
                (operator.left, tuple(k.left for k in operator.keys), operator.is_fetch),
                (operator.right, tuple(k.right for k in operator.keys), False),
            ]
        for child, keys, has_priority in requests:
            while isinstance(child, Filter | Project):
                child = child.child
            if not isinstance(child, SharedScan) or not keys or not set(keys) <= set(child.outputs):
                continue
            if has_priority or child.shared_id not in requested_keys:
                requested_keys[child.shared_id] = tuple(child.origins[child.outputs.index(key)] for key in keys)
    return requested_keys


def is_internal_key(key: Attribute) -> bool:
    """Whether the query does not have this routing key, which is therefore not reported as a hot key."""
    return key.name in (_CONSTANT_KEY_NAME, _NULL_KEY_HASH_NAME, "is_repeated") or key.name.startswith(
        ("__partita_", "hash(")
    )
