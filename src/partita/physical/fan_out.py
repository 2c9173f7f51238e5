"""Describes how a stage that ends in a Tee divides its rows."""

from collections.abc import Sequence
from dataclasses import replace

from partita.ir.expressions import Attribute
from partita.ir.operators import Operator, Project, Tee, extend_operator
from partita.model.plan import ExchangeOutput, FanOutTarget, SinkOutput


def lift_tee(operator: Operator) -> Tee:
    """Moves the Tee above the projections at operator, so that one query computes the columns of all its targets."""
    if isinstance(operator, Tee):
        return operator
    assert isinstance(operator, Project)
    tee = lift_tee(operator.child)
    return replace(tee, child=extend_operator(tee.child, operator.definitions))


def describe_targets(tee: Tee, exchange_index: int, exchange_columns: Sequence[Attribute]) -> tuple[FanOutTarget, ...]:
    targets = [_describe_target(SinkOutput(item.member_index), item.columns, item.condition) for item in tee.targets]
    if exchange_columns:
        targets.append(_describe_target(ExchangeOutput(exchange_index), exchange_columns, tee.condition))
    return tuple(targets)


def _describe_target(
    output: ExchangeOutput | SinkOutput, columns: Sequence[Attribute], condition: Attribute | None
) -> FanOutTarget:
    return FanOutTarget(output, tuple(column.sql for column in columns), condition.sql if condition else None)
