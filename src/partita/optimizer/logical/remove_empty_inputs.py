"""Removes the operators below LIMIT 0 or a false constant, and the joins with them, so that no task evaluates those."""

from contextlib import suppress

from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import FALSE, NULL, build_cast, find_attributes
from partita.ir.sharing import calls_python
from partita.model.errors import PlanningError


def remove_empty_inputs(root: op.Operator, context: PlanContext) -> op.Operator:
    return op.transform_bottom_up(root, lambda operator: _simplify_operator(operator, context))


def _simplify_operator(operator: op.Operator, context: PlanContext) -> op.Operator:
    if _has_no_rows(operator, context):
        return op.build_empty(operator.attributes)
    if not isinstance(operator, op.Join) or not any(map(is_empty, operator.children)):
        return operator
    rows = operator.left if is_empty(operator.right) else operator.right
    padding = {
        attribute: FALSE if attribute == operator.mark else build_cast(NULL, attribute.type)
        for attribute in operator.attributes
        if attribute not in rows.attributes
    }
    return op.extend_operator(rows, padding)


def is_empty(operator: op.Operator) -> bool:
    return isinstance(operator, op.Constant) and operator.row_count == 0


def _has_no_rows(operator: op.Operator, context: PlanContext) -> bool:
    """An Aggregate without keys, and the step of a recursion with an empty anchor, return rows for an empty input."""
    are_empty = list(map(is_empty, operator.children))
    match operator:
        case op.TopK(count=0):
            return True
        case op.Filter() if _has_false_constant(operator, context):
            return True
        case op.Join(kind="inner" | "semi"):
            return any(are_empty)
        case op.Join(kind="full") | op.UnionAll():
            return all(are_empty)
        case (
            op.Join(kind="left" | "anti" | "mark") | op.Filter() | op.Project() | op.Unnest() | op.Window() | op.TopK()
        ):
            return are_empty[0]
        case op.Aggregate() if operator.keys:
            return are_empty[0]
    return False


def _has_false_constant(operator: op.Filter, context: PlanContext) -> bool:
    constants = [predicate.sql for predicate in operator.predicates if not find_attributes(predicate)]
    with suppress(PlanningError):  # A task raises the error if a row reaches the predicate.
        return not calls_python(operator) and not all(map(context.engine.evaluate_expression, constants))
    return False
