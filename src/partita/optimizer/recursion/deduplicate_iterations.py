"""Replaces a recursion's UNION by a DISTINCT in each iteration, if a column counts the iterations."""

from dataclasses import replace

from partita.ir import operators as op
from partita.ir.expressions import Attribute, Call, Expression, get_integer_value
from partita.ir.recursion import RecursiveCte, RecursiveScan
from partita.ir.types import INTEGER_TYPES

_Sum = tuple[int | None, int]
"""The index of a column of the previous iteration or None, and a constant that is added to it."""


def deduplicate_iterations(cte: RecursiveCte) -> RecursiveCte:
    """Such a column is a constant in the anchor, and the step adds a constant other than 0.

    No row then equals one of an earlier iteration, so those need not stay in memory or be read again.
    """
    if not cte.is_distinct or cte.key_indexes or not any(_is_counter(cte, i) for i in range(len(cte.outputs))):
        return cte
    pairs = zip(cte.branches, cte.origins, strict=True)
    branches = tuple(op.Aggregate(rows, tuple(dict.fromkeys(columns)), {}, label=cte.label) for rows, columns in pairs)
    return replace(cte, branches=branches, is_distinct=False)


def _is_counter(cte: RecursiveCte, index: int) -> bool:
    pairs = zip(cte.branches, cte.origins, strict=True)
    start, step = (_trace_sum(rows, columns[index], cte.recursion_id) for rows, columns in pairs)
    return start is not None and start[0] is None and step is not None and step[0] == index and step[1] != 0


def _trace_sum(rows: op.Operator, value: Expression, recursion_id: int) -> _Sum | None:
    """value reads the attributes of rows. Integer arithmetic and casts fail where they would not be exact."""
    if value.type not in INTEGER_TYPES:
        return None
    if (constant := get_integer_value(value)) is not None:
        return None, constant
    match value, rows:
        case Call(name="CAST", arguments=(argument,)), _:
            return _trace_sum(rows, argument, recursion_id)
        case Call(name="+" | "-" as name, arguments=(first, second)), _:
            left, right = (_trace_sum(rows, argument, recursion_id) for argument in (first, second))
            if left and right and right[0] is None:
                return left[0], left[1] + (right[1] if name == "+" else -right[1])
            if left and right and left[0] is None and name == "+":
                return right[0], left[1] + right[1]
        case Attribute() as column, RecursiveScan(is_cumulative=False) as scan if scan.recursion_id == recursion_id:
            return scan.outputs.index(column), 0
        case Attribute() as column, op.Project() as project:
            return _trace_sum(project.child, project.definitions.get(column, column), recursion_id)
        case Attribute() as column, _ if source := _find_unchanged_input(rows, column):
            return _trace_sum(source, column, recursion_id)
    return None


def _find_unchanged_input(operator: op.Operator, column: Attribute) -> op.Operator | None:
    """Returns the child from which every row of operator takes column."""
    inputs: tuple[op.Operator, ...] = ()
    match operator:
        case op.Filter() | op.Unnest() | op.TopK() | op.Window() | op.Join(kind="inner"):
            inputs = operator.children
        case op.Join(kind="left" | "semi" | "anti" | "mark"):
            inputs = (operator.left,)
        case op.Aggregate() if column in operator.keys:
            inputs = operator.children
    return next((child for child in inputs if column in child.attributes), None)
