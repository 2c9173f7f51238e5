"""Finds the inputs whose routing keys tell which blocks of a recursion's, or a cache's, rows a task needs."""

from collections.abc import Iterable

from partita.ir.context import PlanContext
from partita.ir.operators import Join, Operator, SharedScan, Shuffle, find_path
from partita.ir.sharing import list_open_recursion_ids
from partita.model.plan import ExchangeInput, Stage


def is_required_input(root: Operator, leaf: Operator, context: PlanContext) -> bool:
    """Whether root has no row for a routing key at which leaf has none, and leaf is iterated or looked up in a cache.

    The partitioned inputs of a stage meet only at equal routing keys.
    """
    path = find_path(root, leaf)
    joins = [operator for operator in path if isinstance(operator, Join)]
    if not joins or not (list_open_recursion_ids(leaf, context) or any(_reads_cache(join, context) for join in joins)):
        return False
    return all(map(_requires_child, path[1:], path))


def _reads_cache(operator: Operator, context: PlanContext) -> bool:
    """Searches only the operator's stage."""
    if isinstance(operator, SharedScan):
        return isinstance(shuffle := context.shared[operator.shared_id], Shuffle) and shuffle.result_cache is not None
    return not isinstance(operator, Shuffle) and any(_reads_cache(child, context) for child in operator.children)


def _requires_child(parent: Operator, child: Operator) -> bool:
    if isinstance(parent, Join):
        return parent.kind in ("inner", "semi") or (parent.kind != "full" and child is parent.left)
    return len(parent.children) == 1


def list_skippable_exchanges(stages: Iterable[Stage]) -> set[int]:
    indexes = set[int]()
    for stage in stages:
        indexes.update(stage.output_exchange_indexes if stage.result_cache else ())
        inputs = [item for item in stage.inputs if isinstance(item, ExchangeInput) and not item.is_broadcast]
        indexes |= {i.exchange_index for i in inputs if any(other.is_required and other is not i for other in inputs)}
    return indexes
