"""Lets the producer of a shared exchange do the work of the stages that only filter it and route it by position."""

from collections import Counter, defaultdict
from typing import NamedTuple

from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    FALSE,
    Attribute,
    Expression,
    build_coalesce,
    build_formula,
    build_infix,
    substitute_attributes,
)
from partita.ir.members import split_row_steps
from partita.ir.sharing import walk_plan
from partita.ir.types import ScalarType

_MAX_TARGET_COUNT = 16
"""The writers divide the task's memory."""


class FusedTarget(NamedTuple):
    shuffle: op.Shuffle
    columns: tuple[Attribute, ...]
    """The producer's values of shuffle.attributes."""
    routing_key: Attribute
    condition: Attribute | None


class FusedExchanges(NamedTuple):
    rows: op.Operator
    """Has the attributes of all targets, and the key of the first target's shuffle."""
    targets: list[FusedTarget]


def fuse_exchanges(root: op.Operator, context: PlanContext) -> dict[op.Shuffle, FusedExchanges]:
    """Only a prehashed exchange is fused: it exists to be shared, and its filters cannot fail."""
    nodes, groups = list(walk_plan(root, context)), defaultdict(list)
    reader_counts = Counter(context.shared[node.shared_id] for node in nodes if isinstance(node, op.SharedScan))
    for node in nodes:
        if isinstance(node, op.Shuffle) and node.kind == "position":
            reader = split_row_steps(node.child)[0]
            if isinstance(reader, op.SharedScan):
                groups[context.shared[reader.shared_id]].append(node)
    result: dict[op.Shuffle, FusedExchanges] = {}
    for shared, shuffles in groups.items():
        if isinstance(shared, op.Shuffle) and shared.kind == "prehashed" and len(shuffles) < _MAX_TARGET_COUNT:
            shuffles = [shared] * (len(shuffles) < reader_counts[shared]) + list(dict.fromkeys(shuffles))
            result |= dict.fromkeys(shuffles, _build_targets(shared.child, shuffles, context))
    return result


def _build_targets(rows: op.Operator, shuffles: list[op.Shuffle], context: PlanContext) -> FusedExchanges:
    attributes: dict[Expression, Attribute] = {attribute: attribute for attribute in rows.attributes}
    definitions: dict[Attribute, Expression] = {}

    def define_value(name: str, value: Expression) -> Attribute:
        if value not in attributes:
            attributes[value] = context.create_attribute(name, value)
            definitions[attributes[value]] = value
        return attributes[value]

    targets = []
    for shuffle in shuffles:
        values, predicates = _inline_steps(shuffle) if shuffle.child is not rows else ({}, [])
        key = substitute_attributes(shuffle.keys[0], values)
        if shuffle is shuffles[0] and key != shuffle.keys[0]:
            definitions[shuffle.keys[0]] = key
        columns = tuple(define_value(item.name, values.get(item, item)) for item in shuffle.attributes)
        routing_key = define_value("key", build_formula("CAST({0} >> 32 AS UINTEGER)", [key], ScalarType.UINTEGER))
        condition = None
        if predicates:
            condition = define_value("is_selected", build_coalesce([build_infix("AND", predicates), FALSE]))
        targets.append(FusedTarget(shuffle, columns, routing_key, condition))
    return FusedExchanges(op.extend_operator(rows, definitions), targets)


def _inline_steps(shuffle: op.Shuffle) -> tuple[dict[Attribute, Expression], list[Expression]]:
    """Returns the values and the filters of the shuffle's stage, in terms of the shared subplan's attributes."""
    reader, steps = split_row_steps(shuffle.child)
    assert isinstance(reader, op.SharedScan)
    values: dict[Attribute, Expression] = dict(zip(reader.outputs, reader.origins, strict=True))
    predicates: list[Expression] = []
    for step in steps:
        if isinstance(step, op.Filter):
            predicates += [substitute_attributes(predicate, values) for predicate in step.predicates]
        else:
            values |= {item: substitute_attributes(value, values) for item, value in step.definitions.items()}
    return values, predicates
