"""Proofs about equalities and unique keys. False means only that no proof was found."""

from dataclasses import replace

from partita.ir.context import PlanContext
from partita.ir.expressions import NULL_SAFE_EQUAL, Attribute, Call, Expression, find_attributes
from partita.ir.operators import (
    Aggregate,
    Constant,
    DomainScan,
    Fetch,
    Filter,
    Join,
    Operator,
    Project,
    SharedScan,
    Shuffle,
    TableRows,
    Tee,
    TopK,
    Window,
)


def split_equality(
    condition: Expression, left: set[Attribute], right: set[Attribute]
) -> tuple[Expression, Expression] | None:
    """If condition equates an expression over left with one over right, returns the two in that order."""
    if isinstance(condition, Call) and condition.name in ("=", NULL_SAFE_EQUAL):
        for first, second in (condition.arguments, condition.arguments[::-1]):
            first_inputs, second_inputs = find_attributes(first), find_attributes(second)
            if first_inputs and second_inputs and first_inputs <= left and second_inputs <= right:
                return (first, second) if first.type == second.type else None
    return None


def is_unique(operator: Operator, attributes: set[Attribute], context: PlanContext | None = None) -> bool:
    """Whether no two rows agree on all these attributes. With context, the proof includes shared subplans."""
    match operator:
        case SharedScan() if context:
            origins = {o for output, o in zip(operator.outputs, operator.origins, strict=True) if output in attributes}
            return is_unique(context.shared[operator.shared_id], origins, context)
        case Aggregate():
            return not operator.is_partial and set(operator.keys) <= attributes
        case TopK(count=1, is_partial=False) if set(operator.keys) <= attributes:
            return True
        case DomainScan():
            return set(operator.outputs) <= attributes
        case Constant():
            return operator.row_count <= 1
        case Project():
            values = (operator.definitions.get(attribute, attribute) for attribute in attributes)
            return is_unique(operator.child, {value for value in values if isinstance(value, Attribute)}, context)
        case Join() if operator.kind != "full":
            is_right_unique = is_lookup_join(operator, context) or is_unique(operator.right, attributes, context)
            return is_right_unique and is_unique(operator.left, attributes, context)
        case Filter() | Window() | TopK() | Fetch() | Tee() | Shuffle() | TableRows():
            return is_unique(operator.child, attributes, context)
    return False


def is_lookup_join(join: Join, context: PlanContext | None = None) -> bool:
    """Whether the result holds each left row at most once."""
    if join.is_existence_test or join.asof_condition:
        return True
    left, right = set(join.left.attributes), set(join.right.attributes)
    values = [pair[1] for condition in join.conditions if (pair := split_equality(condition, left, right))]
    keys = {key.right for key in join.keys} | {value for value in values if isinstance(value, Attribute)}
    return is_unique(join.right, keys, context)


def is_reverse_lookup_join(join: Join, context: PlanContext) -> bool:
    """Whether join is an inner join whose result holds each right row at most once."""
    keys = tuple(replace(key, left=key.right, right=key.left) for key in join.keys)
    return join.is_symmetric and is_lookup_join(replace(join, left=join.right, right=join.left, keys=keys), context)
