"""Plans a join without keys that keeps or tests the rows of a small input, and whose other input is large.

Only the small input can be broadcast, but no task then knows whether one of its rows has a match in another task.
"""

from dataclasses import replace

from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import NULL, Attribute, build_cast, substitute_attributes
from partita.ir.positions import add_row_id
from partita.ir.sharing import copy_operator, list_open_recursion_ids, make_repeatable
from partita.ir.table_order import is_order_key
from partita.optimizer.estimates import is_provably_small


def split_preserving_joins(root: op.Operator, context: PlanContext) -> op.Operator:
    """An inner join finds the ids of the small input's matched rows, and a join on those ids decides about each row."""
    return op.transform_bottom_up(root, lambda operator: _split_join(operator, context))


def _split_join(join: op.Operator, context: PlanContext) -> op.Operator:
    if not isinstance(join, op.Join) or join.keys or join.kind == "inner" or join.asof_condition:
        return join
    if (join.is_existence_test and not join.operands) or list_open_recursion_ids(join, context):
        return join
    small, large = join.children
    if join.kind == "full" and _is_small(large, context):
        small, large = large, small
    if not _is_small(small, context) or _is_small(large, context):
        return join
    small, row_id = add_row_id(small, context)
    small = make_repeatable(small, context)
    if join.is_existence_test:
        return op.Project(_test_matches(join, small, large, row_id, context), join.attributes, {})
    large = make_repeatable(large, context)
    pairs: op.Operator = op.Join(large, small, "left" if join.kind == "full" else "inner", join.conditions)
    unmatched, copies = copy_operator(_test_matches(replace(join, kind="anti"), small, large, row_id, context), context)
    pairs, pair_copies = copy_operator(pairs, context)
    padding = {context.copy_attribute(item): build_cast(NULL, item.type) for item in large.attributes}
    origins = {**copies, **dict(zip(large.attributes, padding, strict=True))}
    return op.UnionAll(
        (pairs, op.extend_operator(unmatched, padding)),
        join.attributes,
        tuple(tuple(mapping[item] for item in join.attributes) for mapping in (pair_copies, origins)),
    )


def _test_matches(
    join: op.Join, small: op.Operator, large: op.Operator, row_id: Attribute, context: PlanContext
) -> op.Operator:
    """Returns the result of join, which is an existence test, with small as its left side."""
    probes, copies = copy_operator(small, context)
    conditions = tuple(substitute_attributes(condition, copies) for condition in join.conditions)
    matched_ids = op.Aggregate(op.Join(large, probes, "inner", conditions), (copies[row_id],), {})
    return replace(join, left=small, right=matched_ids, conditions=(), keys=(op.JoinKey(row_id, copies[row_id]),))


def _is_small(rows: op.Operator, context: PlanContext) -> bool:
    values = tuple(attribute for attribute in rows.attributes if not is_order_key(attribute))
    return is_provably_small(op.Project(rows, values, {}), context)
