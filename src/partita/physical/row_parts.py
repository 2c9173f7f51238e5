"""Lets several tasks divide the rows of one row group or text file before a Python function, which may be slow."""

from dataclasses import replace

from partita.ir.context import PlanContext
from partita.ir.expressions import Call, build_formula
from partita.ir.operators import Fetch, Filter, Operator, Project, Scan, find_path
from partita.ir.sharing import calls_python
from partita.ir.types import BOOLEAN
from partita.model.plan import PART_VARIABLES
from partita.physical.function_positions import expose_position

_PREDICATE_NAME = "ROW_PART"
_PREDICATE = "hash({{0}}) % coalesce(getvariable('{1}'), 1)::UBIGINT = coalesce(getvariable('{0}'), 0)::UBIGINT"


def add_part_filter(root: Operator, leaf: Operator, context: PlanContext) -> Operator:
    """leaf is the stage's first input, and root must treat its rows independently.

    Each part reads all rows of the task, and keeps its own by position, just below the first call.
    """
    # Each part would run a user's generator again, whose order of rows no check covers.
    path = find_path(root, leaf) if isinstance(leaf, Scan | Fetch) and not leaf.source.generator_name else ()
    index = next((index for index, operator in enumerate(path) if calls_python(operator)), None)
    if index is None or (exposed := expose_position(path[index - 1], context)) is None:
        return root
    rows, position = exposed
    predicate = build_formula(_PREDICATE.format(*PART_VARIABLES), [position], BOOLEAN)
    rows = Filter(rows, (replace(predicate, name=_PREDICATE_NAME),))
    rows = Project(rows, path[index - 1].attributes, {})
    for operator in path[index:]:
        rows = operator.replace_children([rows, *operator.children[1:]])
    return rows


def is_part_filter(operator: Operator) -> bool:
    return isinstance(operator, Filter) and any(
        isinstance(predicate, Call) and predicate.name == _PREDICATE_NAME for predicate in operator.predicates
    )
