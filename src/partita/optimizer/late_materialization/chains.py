"""Rebuilds a chain of operators above a source so that its exchanges need fewer bytes of each row."""

from collections.abc import Container, Sequence
from dataclasses import replace
from itertools import pairwise, takewhile

from partita.duckdb_adapter.function_properties import can_fail
from partita.ir.context import Definitions, PlanContext
from partita.ir.expressions import Attribute, Call, Expression, find_attributes, substitute_attributes, walk_expression
from partita.ir.operators import Filter, Join, Operator, Project, TopK, Unnest, Window, extend_operator
from partita.ir.widths import estimate_value_width
from partita.optimizer.estimates import estimate_width

_MIN_SAVED_WIDTH = 16
_MAX_INLINED_NODE_COUNT = 100


def keeps_source_rows(operator: Operator, child: Operator) -> bool:
    """Whether each row of the operator holds one unchanged row of child."""
    if isinstance(operator, Join):
        return operator.is_symmetric or (operator.kind != "full" and child is operator.left)
    return isinstance(operator, Filter | Project | TopK | Window | Unnest)


def is_row_wise(operator: Operator) -> bool:
    return isinstance(operator, Filter | Project | Unnest)


def replace_operator(path: Sequence[Operator], replacement: Operator) -> Operator:
    """Replaces the first operator of path, and returns the new version of the last."""
    for child, parent in pairwise(path):
        replacement = parent.replace_children([replacement if other is child else other for other in parent.children])
    return replacement


def rebuild_step(step: Operator, child: Operator) -> Operator:
    """Puts a filter or projection on another child, all of whose attributes it keeps."""
    return extend_operator(child, step.definitions) if isinstance(step, Project) else step.replace_children([child])


def rebuild_narrowed(
    base: Operator, steps: Sequence[Operator], path: Container[Operator], context: PlanContext
) -> tuple[Operator, bool]:
    """Stacks the steps on base, keeping all attributes, and tells whether any value is now computed earlier.

    In a join, the child that is in path is replaced.
    """
    lower_steps = list(takewhile(is_row_wise, steps))
    operator = base
    for step in lower_steps:
        operator = rebuild_step(step, operator)
    narrowing = _Narrowing(operator, context)
    upper_steps = [narrowing.narrow_step(step) for step in steps[len(lower_steps) :]]
    extended = narrowing.definitions.extend(operator)
    is_narrowed, operator = extended is not operator, extended
    for step in upper_steps:
        if isinstance(step, Join):
            operator = replace(step, left=operator) if step.left in path else replace(step, right=operator)
        else:
            operator = rebuild_step(step, operator)
    return operator, is_narrowed


class _Narrowing:
    """Computes below the first exchange what later steps need of a wide column, such as its hash or its length."""

    def __init__(self, operator: Operator, context: PlanContext) -> None:
        self.definitions = Definitions(context)
        self._available = set(operator.attributes)
        self._inlined: dict[Attribute, Expression] = {}

    def narrow_step(self, step: Operator) -> Operator:
        match step:
            case Filter():
                return replace(step, predicates=tuple(map(self._narrow_expression, step.predicates)))
            case Join():
                return replace(step, conditions=tuple(map(self._narrow_expression, step.conditions)))
            case Project():
                for attribute, value in step.definitions.items():
                    inlined = substitute_attributes(value, self._inlined)
                    if sum(1 for _ in walk_expression(inlined)) <= _MAX_INLINED_NODE_COUNT:
                        self._inlined[attribute] = inlined
                return replace(step, definitions={a: self._narrow_expression(v) for a, v in step.definitions.items()})
            case Window():
                calls = {
                    attribute: replace(call, function=replace(call.function, arguments=arguments))
                    for attribute, call in step.calls.items()
                    for arguments in [tuple(map(self._narrow_expression, call.function.arguments))]
                }
                return replace(step, calls=calls)
        return step

    def _narrow_expression(self, expression: Expression) -> Expression:
        if not isinstance(expression, Call) or expression.name == "LAMBDA":
            return expression
        inlined = substitute_attributes(expression, self._inlined)
        inputs = find_attributes(inlined)
        # It will run on rows that the steps in between remove, so it must not be able to fail.
        is_movable = inputs <= self._available and not can_fail(inlined)
        if is_movable and estimate_value_width(inlined) + _MIN_SAVED_WIDTH < estimate_width(inputs):
            return self.definitions.define(inlined, expression.name)
        return replace(expression, arguments=tuple(map(self._narrow_expression, expression.arguments)))
