"""Finds the scans whose output stays valid, but for one column, when their files move within the listing."""

from collections.abc import Sequence

from partita.ir.expressions import Attribute, find_attributes
from partita.ir.operators import Filter, Operator, Project, Scan
from partita.model.plan import POSITION_COLUMN


def find_position_column(root: Operator, columns: Sequence[Attribute], routing_keys: Sequence[Attribute]) -> int | None:
    """Returns Stage.position_column_index."""
    used = set(routing_keys)
    while isinstance(root, Filter | Project):
        used |= find_attributes(*(root.definitions.values() if isinstance(root, Project) else root.predicates))
        root = root.child
    unused = set(root.outputs) - used if isinstance(root, Scan) else set()
    return next((i for i, column in enumerate(columns) if column in unused and column.name == POSITION_COLUMN), None)
