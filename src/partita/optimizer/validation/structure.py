"""Checks the attributes and types of operators. These invariants hold after every rule."""

from collections.abc import Iterator, Mapping

from partita.ir import operators as op
from partita.ir.expressions import find_attributes
from partita.ir.types import BOOLEAN, DataType
from partita.model.errors import PlanningError


class InvalidPlanError(PlanningError):
    def __init__(self, problem: str) -> None:
        super().__init__(f"the plan failed its check, so the job did not run: {problem}. Please report this query.")


def require_condition(condition: object, problem: str) -> None:
    if not condition:
        raise InvalidPlanError(problem)


def check_structure(root: op.Operator, shared: Mapping[int, op.Operator]) -> None:
    subplans = [root]
    for subplan in subplans:
        for operator in op.walk_operators(subplan):
            _check_operator(operator)
            if isinstance(operator, op.SharedScan):
                definition = shared[operator.shared_id]
                is_complete = set(operator.origins) <= set(definition.attributes)
                require_condition(is_complete, "a shared subplan lacks an attribute that is read")
                subplans += [] if definition in subplans else [definition]


def _check_operator(operator: op.Operator) -> None:
    name = type(operator).__name__
    available = {(attribute, attribute.type) for child in operator.children for attribute in child.attributes}
    operands = {(attribute, attribute.type) for attribute in find_attributes(*operator.operands)}
    require_condition(operands <= available, f"{name} reads an attribute that no child has")
    require_condition(len(set(operator.attributes)) == len(operator.attributes), f"{name} returns an attribute twice")
    if isinstance(operator, op.Join):
        are_disjoint = set(operator.left.attributes).isdisjoint(operator.right.attributes)
        require_condition(are_disjoint, "both sides of a join have one attribute")
    for actual, expected in _pair_types(operator):
        if actual != expected:
            raise InvalidPlanError(f"{name} has a {actual} value in place of a {expected}")


def _pair_types(operator: op.Operator) -> Iterator[tuple[DataType, DataType]]:
    """Yields the type of each value, and the type that its role requires."""
    match operator:
        case op.Project():
            yield from ((value.type, result.type) for result, value in operator.definitions.items())
        case op.Aggregate() | op.Window():
            yield from ((call.type, result.type) for result, call in operator.calls.items())
        case op.Filter():
            yield from ((predicate.type, BOOLEAN) for predicate in operator.predicates)
        case op.Join():
            yield from ((condition.type, BOOLEAN) for condition in operator.conditions)
            yield from ((key.right.type, key.left.type) for key in operator.keys)
        case op.UnionAll():
            for origins in operator.origins:
                yield from ((origin.type, a.type) for origin, a in zip(origins, operator.outputs, strict=True))
        case op.SharedScan():
            yield from ((origin.type, a.type) for origin, a in zip(operator.origins, operator.outputs, strict=True))
