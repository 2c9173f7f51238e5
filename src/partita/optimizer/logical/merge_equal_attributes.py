"""Gives equal values one attribute, so that they are computed and exchanged once, and share a partitioning."""

from dataclasses import replace

from partita.duckdb_adapter.function_properties import is_volatile
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Call, Expression, find_attributes
from partita.ir.operators import (
    Aggregate,
    Operator,
    Output,
    Project,
    UnionAll,
    extend_operator,
    transform_bottom_up,
    walk_operators,
)
from partita.ir.sharing import replace_expressions
from partita.model import thresholds
from partita.optimizer.late_materialization.row_flow import list_row_inputs


def reuse_definitions(root: Operator, context: PlanContext) -> Operator:
    """Replaces a narrow value by the attribute that already holds it."""

    def rewrite_operator(operator: Operator) -> Operator:
        if not isinstance(operator, Project):
            return operator
        known = _find_definitions(operator.child)
        return extend_operator(
            operator.child, {a: known.get(value, value) for a, value in operator.definitions.items()}
        )

    return transform_bottom_up(root, rewrite_operator)


def remove_aliases(root: Operator, context: PlanContext) -> Operator:
    """Replaces each attribute that is defined as another by that one."""
    origins: dict[Expression, Attribute] = {}
    operators = list(walk_operators(root))
    # A union's output may have the id of its origin in one branch.
    fixed = {attribute for node in operators if isinstance(node, UnionAll) for attribute in node.outputs}
    for project in (node for node in reversed(operators) if isinstance(node, Project)):
        for alias, value in project.definitions.items():
            if isinstance(value, Attribute) and fixed.isdisjoint((alias, value)):
                origins[alias] = origins.get(value, value)
    if not origins:
        return root
    plan = transform_bottom_up(replace_expressions(root, lambda value: origins.get(value, value)), _remove_duplicates)
    renames = {attribute: origins[attribute] for attribute in root.attributes if attribute in origins}
    return plan if isinstance(root, Output) else Project(plan, root.attributes, renames)


def _find_definitions(operator: Operator) -> dict[Expression, Attribute]:
    known = {value: a for child in list_row_inputs(operator) for value, a in _find_definitions(child).items()}
    for attribute, value in operator.definitions.items() if isinstance(operator, Project) else ():
        is_narrow_call = isinstance(value, Call) and attribute.width < thresholds.WIDE_VALUE_BYTES
        if is_narrow_call and find_attributes(value) and not is_volatile(value):
            known[value] = attribute
    return known


def _remove_duplicates(operator: Operator) -> Operator:
    match operator:
        case Project():
            definitions = {attribute: value for attribute, value in operator.definitions.items() if attribute != value}
            return Project(operator.child, tuple(dict.fromkeys(operator.outputs)), definitions)
        case Aggregate():
            calls = {result: call for result, call in operator.calls.items() if result not in operator.keys}
            return replace(operator, keys=tuple(dict.fromkeys(operator.keys)), calls=calls)
    return operator
