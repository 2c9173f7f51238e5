"""Describes how a stage that ends in a Tee divides its rows."""

from collections.abc import Sequence
from dataclasses import replace

from partita.ir.expressions import Attribute
from partita.ir.operators import Operator, Project, Tee, extend_operator
from partita.model.plan import FanOutTarget


def lift_tee(operator: Operator) -> Tee:
    """Moves the Tee above the projections at operator, so that one query computes the columns of all its targets."""
    if isinstance(operator, Tee):
        return operator
    assert isinstance(operator, Project)
    tee = lift_tee(operator.child)
    return replace(tee, child=extend_operator(tee.child, operator.definitions))


def describe_targets(tee: Tee, exchange_attributes: Sequence[Attribute]) -> tuple[FanOutTarget, ...]:
    targets = [_describe_target(target.member_index, target.columns, target.condition) for target in tee.targets]
    return (*targets, *([_describe_target(None, exchange_attributes, tee.condition)] if exchange_attributes else []))


def _describe_target(index: int | None, columns: Sequence[Attribute], condition: Attribute | None) -> FanOutTarget:
    return FanOutTarget(index, tuple(column.sql for column in columns), condition.sql if condition else None)
