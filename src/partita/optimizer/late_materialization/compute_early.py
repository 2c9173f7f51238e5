"""Computes small values from wide columns right after the scan, so that the wide columns need not be exchanged."""

from itertools import pairwise, takewhile

from partita.ir.context import PlanContext
from partita.ir.operators import Operator, Project, Scan, find_path, walk_operators
from partita.optimizer.costs import estimate_cost
from partita.optimizer.late_materialization.chains import keeps_source_rows, rebuild_narrowed, replace_operator


def compute_early(root: Operator, context: PlanContext) -> Operator:
    """Moves an expression such as length(text) or meta.title below joins and windows, if the plan then costs less.

    It is then evaluated for more rows, so it must be unable to fail. It never moves below a join that pads its side
    with NULL, since it might not map NULL to NULL.
    """
    for scan in [node for node in walk_operators(root) if isinstance(node, Scan)]:
        candidate = _compute_above(root, scan, context)
        if candidate and estimate_cost(candidate, context).total < estimate_cost(root, context).total:
            root = candidate
    return root


def _compute_above(root: Operator, scan: Scan, context: PlanContext) -> Operator | None:
    path = find_path(root, scan)
    steps = [step for _, step in takewhile(lambda pair: keeps_source_rows(pair[1], pair[0]), pairwise(path))]
    operator, is_narrowed = rebuild_narrowed(scan, steps, path, context)
    if not is_narrowed:
        return None
    return replace_operator(path[len(steps) :], Project(operator, steps[-1].attributes, {}))
