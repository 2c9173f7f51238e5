"""Moves filters on wide values above joins, where those values may have been fetched."""

from collections.abc import Sequence, Set
from itertools import chain

from partita.duckdb_adapter.function_properties import can_fail
from partita.ir.expressions import Attribute, Expression, find_attributes
from partita.ir.operators import (
    Filter,
    Join,
    Operator,
    Project,
    Unnest,
    extend_operator,
    filter_operator,
    walk_operators,
)
from partita.ir.types import ScalarType, contains_type
from partita.ir.widths import estimate_input_width
from partita.optimizer.late_materialization.row_flow import list_row_inputs, replace_row_input

Steps = tuple[Filter | Project, ...]
"""The lowest comes first. Their children are ignored."""


def lift_filters(root: Operator, min_width: float, required: Set[Attribute] = frozenset()) -> tuple[Operator, Steps]:
    """Splits root into an operator with the required attributes and more rows, and the steps that restore root.

    The steps hold the predicates that depend on a value wider than min_width. These cannot pass an operator that
    compares rows with each other, or one that could fail on the rows that they remove.
    """
    dependents: set[Attribute] = set()

    def is_lifted(value: Expression) -> bool:
        return estimate_input_width(value) > min_width or not dependents.isdisjoint(find_attributes(value))

    def split_operator(operator: Operator, used: Set[Attribute]) -> tuple[Operator, Steps]:
        match operator:
            case Filter():
                lifted = tuple(p for p in operator.predicates if is_lifted(p) or can_fail(p))
                kept = [predicate for predicate in operator.predicates if predicate not in lifted]
                child, steps = split_operator(operator.child, used | find_attributes(*kept))
                if steps or any(map(is_lifted, lifted)):
                    return filter_operator(child, kept), ((*steps, Filter(child, lifted)) if lifted else steps)
            case Project():
                early = {result: value for result, value in operator.definitions.items() if result in used}
                late = {result: value for result, value in operator.definitions.items() if result not in used}
                child, steps = split_operator(operator.child, used | find_attributes(*early.values()))
                if steps and not any(map(can_fail, early.values())):
                    return extend_operator(child, early), (*steps, Project(child, (), late))
            case Join() | Unnest() if not any(map(can_fail, operator.operands)):
                for old_child in list_row_inputs(operator):
                    child, steps = split_operator(old_child, used | find_attributes(*operator.operands))
                    if steps:
                        return replace_row_input(operator, old_child, child), steps
        return operator, ()

    for node in reversed(list(walk_operators(root))):
        if isinstance(node, Project):
            dependents.update(result for result, value in node.definitions.items() if is_lifted(value))
    rows, steps = split_operator(root, required)
    values = (step.predicates if isinstance(step, Filter) else step.definitions.values() for step in steps)
    inputs = find_attributes(*chain.from_iterable(values))
    # No exchange can carry a VARIANT to the steps.
    return (root, ()) if any(contains_type(a.type, ScalarType.VARIANT) for a in inputs) else (rows, steps)


def apply_steps(operator: Operator, steps: Sequence[Filter | Project]) -> Operator:
    for step in steps:
        operator = replace_row_input(step, step.child, operator)
    return operator
