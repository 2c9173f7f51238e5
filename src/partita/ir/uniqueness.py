"""Proofs about equalities and unique keys. False means only that no proof was found."""

from collections.abc import Set
from dataclasses import dataclass, field, replace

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
from partita.ir.stack import call_with_free_stack


def split_equality(
    condition: Expression, left: Set[Attribute], right: Set[Attribute]
) -> tuple[Expression, Expression] | None:
    """If condition equates an expression over left with one over right, returns the two in that order."""
    if isinstance(condition, Call) and condition.name in ("=", NULL_SAFE_EQUAL):
        for first, second in (condition.arguments, condition.arguments[::-1]):
            first_inputs, second_inputs = find_attributes(first), find_attributes(second)
            if first_inputs and second_inputs and first_inputs <= left and second_inputs <= right:
                return (first, second) if first.type == second.type else None
    return None


def is_unique(operator: Operator, attributes: Set[Attribute], context: PlanContext | None = None) -> bool:
    """Whether no two rows agree on all these attributes. With context, the proof includes shared subplans."""
    return _Prover(context).is_unique(operator, frozenset(attributes))


def is_lookup_join(join: Join, context: PlanContext | None = None) -> bool:
    """Whether the result holds each left row at most once."""
    return _Prover(context).is_lookup_join(join)


def is_reverse_lookup_join(join: Join, context: PlanContext) -> bool:
    """Whether join is an inner join whose result holds each right row at most once."""
    keys = tuple(replace(key, left=key.right, right=key.left) for key in join.keys)
    return join.is_symmetric and is_lookup_join(replace(join, left=join.right, right=join.left, keys=keys), context)


@dataclass(frozen=True)
class _Prover:
    context: PlanContext | None
    _results: dict[tuple[Operator, frozenset[Attribute]], bool] = field(default_factory=dict)
    """Each join tests its right side twice, and each reader its shared subplan, so there are 2^n paths."""

    def is_unique(self, operator: Operator, attributes: frozenset[Attribute]) -> bool:
        if (operator, attributes) not in self._results:
            self._results[operator, attributes] = self._prove_uniqueness(operator, attributes)
        return self._results[operator, attributes]

    def is_lookup_join(self, join: Join) -> bool:
        if join.is_existence_test or join.asof_condition:
            return True
        left, right = join.left.attribute_set, join.right.attribute_set
        values = [pair[1] for condition in join.conditions if (pair := split_equality(condition, left, right))]
        keys = {key.right for key in join.keys} | {value for value in values if isinstance(value, Attribute)}
        return self.is_unique(join.right, frozenset(keys))

    def _prove_uniqueness(self, operator: Operator, attributes: frozenset[Attribute]) -> bool:
        match operator:
            case SharedScan() if self.context:
                pairs = zip(operator.outputs, operator.origins, strict=True)
                origins = frozenset(origin for output, origin in pairs if output in attributes)
                return call_with_free_stack(self.is_unique, self.context.shared[operator.shared_id], origins)
            case Aggregate():
                return not operator.is_partial and attributes.issuperset(operator.keys)
            case TopK(count=1, is_partial=False) if attributes.issuperset(operator.keys):
                return True
            case DomainScan():
                return attributes.issuperset(operator.outputs)
            case Constant():
                return operator.row_count <= 1
            case Project():
                values = (operator.definitions.get(attribute, attribute) for attribute in attributes)
                return self.is_unique(operator.child, frozenset(v for v in values if isinstance(v, Attribute)))
            case Join() if operator.kind != "full":
                return self.is_unique(operator.left, attributes) and (
                    self.is_lookup_join(operator) or self.is_unique(operator.right, attributes)
                )
            case Filter() | Window() | TopK() | Fetch() | Tee() | Shuffle() | TableRows():
                return self.is_unique(operator.child, attributes)
        return False
