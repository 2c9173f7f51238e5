"""Chooses the order of inner joins."""

from collections import defaultdict
from dataclasses import dataclass, field, replace
from itertools import combinations, product

from partita.duckdb_adapter.function_properties import can_fail
from partita.ir.context import PlanContext
from partita.ir.expressions import NULL_SAFE_EQUAL, Call, Expression, find_attributes
from partita.ir.operators import Join, Operator, filter_operator, map_children
from partita.ir.uniqueness import is_unique, split_equality
from partita.optimizer.estimates import estimate_row_count


def order_joins(root: Operator, context: PlanContext) -> Operator:
    """Repeatedly does the join that has an equality and gives the fewest rows (greedy operator ordering).

    A semi join among the inner joins may apply to any input that has the attributes which it tests.
    """
    graph = _JoinGraph(context, keeps_scalar_filters=False)
    graph.add_operator(root)
    if any(map(can_fail, graph.conditions)):
        graph = _JoinGraph(context, keeps_scalar_filters=True)
        graph.add_operator(root)
    has_choice = len(graph.inputs) > 1 and len(graph.inputs) + len(graph.semi_joins) > 2
    # In another order, a condition that can fail could see rows that the query had already removed.
    if not has_choice or (any(map(can_fail, graph.conditions)) and not _has_cross_product(root, context)):
        return map_children(root, lambda child: order_joins(child, context))
    inputs = [map_children(operator, lambda child: order_joins(child, context)) for operator in graph.inputs]
    semi_joins = [replace(join, right=order_joins(join.right, context)) for join in graph.semi_joins]
    deferred = [condition for condition in graph.conditions if can_fail(condition) and not _is_equality(condition)]
    conditions = [condition for condition in graph.conditions if condition not in deferred]
    while len(inputs) > 1 or semi_joins:
        candidates = _list_inner_joins(inputs, conditions)
        candidates += [
            replace(join, left=left)
            for join, left in product(semi_joins, inputs)
            if find_attributes(*join.conditions) - join.right.attribute_set <= left.attribute_set
        ]
        best = min(candidates, key=lambda join: (not _has_key(join), estimate_row_count(join, context)))
        inputs = [operator for operator in inputs if operator not in best.children] + [best]
        semi_joins = [join for join in semi_joins if join.right is not best.right]
        conditions = [condition for condition in conditions if condition not in best.conditions]
    return filter_operator(inputs[0], deferred)


@dataclass
class _JoinGraph:
    context: PlanContext
    keeps_scalar_filters: bool
    """A join with a single row stays one input, because its condition may be the guard of another one."""
    inputs: list[Operator] = field(default_factory=list)
    conditions: list[Expression] = field(default_factory=list)
    semi_joins: list[Join] = field(default_factory=list)

    def add_operator(self, operator: Operator) -> None:
        match operator:
            case Join(is_symmetric=True) if self.keeps_scalar_filters and _is_scalar_filter(operator, self.context):
                self.inputs.append(operator)
            case Join(kind="inner", asof_condition=None):
                self.add_operator(operator.left)
                self.add_operator(operator.right)
                self.conditions += operator.conditions
            case Join(kind="semi", asof_condition=None) if not any(map(can_fail, operator.conditions)):
                self.add_operator(operator.left)
                self.semi_joins.append(operator)
            case _:
                self.inputs.append(operator)


def _is_scalar_filter(join: Join, context: PlanContext) -> bool:
    """A cross product below join may need the other inputs of the graph for its equalities."""
    return bool(join.conditions) and _has_scalar_side(join, context) and not _has_cross_product(join, context)


def _has_scalar_side(join: Join, context: PlanContext) -> bool:
    return any(is_unique(side, set(), context) for side in join.children)


def _has_cross_product(operator: Operator, context: PlanContext) -> bool:
    """A join with a single row does not count, because it needs no key."""
    match operator:
        case Join(is_symmetric=True):
            is_cross_product = not _has_key(operator) and not _has_scalar_side(operator, context)
            return is_cross_product or any(_has_cross_product(side, context) for side in operator.children)
        case Join(kind="semi", asof_condition=None) if not any(map(can_fail, operator.conditions)):
            return _has_cross_product(operator.left, context)
    return False


def _list_inner_joins(inputs: list[Operator], conditions: list[Expression]) -> list[Join]:
    """Returns the joins of two inputs that have a key, or all if none has one."""
    input_indexes = {attribute: index for index, operator in enumerate(inputs) for attribute in operator.attributes}
    condition_indexes: dict[tuple[int, ...], list[int]] = defaultdict(list)
    for index, condition in enumerate(conditions):
        condition_indexes[tuple(sorted({input_indexes[a] for a in find_attributes(condition)}))].append(index)

    def build_join(left: int, right: int) -> Join:
        indexes = (index for key in ((), (left,), (right,), (left, right)) for index in condition_indexes.get(key, ()))
        return Join(inputs[left], inputs[right], "inner", tuple(conditions[index] for index in sorted(indexes)))

    joins = (build_join(*key) for key in sorted(condition_indexes) if len(key) == 2)
    return list(filter(_has_key, joins)) or [build_join(*key) for key in combinations(range(len(inputs)), 2)]


def _is_equality(condition: Expression) -> bool:
    is_comparison = isinstance(condition, Call) and condition.name in ("=", NULL_SAFE_EQUAL)
    return isinstance(condition, Call) and is_comparison and all(map(find_attributes, condition.arguments))


def _has_key(join: Join) -> bool:
    left, right = join.left.attribute_set, join.right.attribute_set
    return any(split_equality(condition, left, right) for condition in join.conditions)
