"""Finds the inputs of a recursion's step whose routing keys tell which blocks of the other inputs a task needs."""

from collections.abc import Iterable

from partita.ir.context import PlanContext
from partita.ir.operators import Join, Operator, find_path
from partita.ir.sharing import list_open_recursion_ids
from partita.model.plan import ExchangeInput, Stage


def is_required_input(root: Operator, leaf: Operator, context: PlanContext) -> bool:
    """Whether leaf changes with each iteration, and root has no row for a routing key at which leaf has none.

    The partitioned inputs of a stage meet only at equal routing keys.
    """
    path = find_path(root, leaf)
    if not any(isinstance(operator, Join) for operator in path) or not list_open_recursion_ids(leaf, context):
        return False
    return all(map(_requires_child, path[1:], path))


def _requires_child(parent: Operator, child: Operator) -> bool:
    if isinstance(parent, Join):
        return parent.kind in ("inner", "semi") or (parent.kind != "full" and child is parent.left)
    return len(parent.children) == 1


def list_skippable_exchanges(stages: Iterable[Stage]) -> set[int]:
    indexes = set[int]()
    for stage in stages:
        inputs = [item for item in stage.inputs if isinstance(item, ExchangeInput) and not item.is_broadcast]
        indexes |= {i.exchange_index for i in inputs if any(other.is_required and other is not i for other in inputs)}
    return indexes
