"""Lets each reader of a shared subplan fetch the columns that it needs, so that only positions are stored."""

from dataclasses import replace

from partita.ir.context import PlanContext
from partita.ir.operators import Fetch, Filter, Operator, Output, Project, SharedScan, find_path, transform_bottom_up
from partita.ir.sharing import calls_python, copy_operator, list_shared_ids
from partita.optimizer.costs import accept_late_plan, estimate_cost
from partita.optimizer.late_materialization.chains import replace_operator


def repeat_fetches(root: Operator, context: PlanContext) -> Operator:
    """A deduplication that is sorted, or read twice as a CTE, would otherwise store the text of its survivors."""
    if not isinstance(root, Output):  # Only the whole plan has all readers.
        return root
    for shared_id in list_shared_ids(root, context):
        fetch = definition = context.shared[shared_id]
        while isinstance(fetch, Filter | Project) and not calls_python(fetch):
            fetch = fetch.child
        if not isinstance(fetch, Fetch):
            continue
        positions = SharedScan(fetch.child.attributes, context.allocate_id(), fetch.child.attributes)
        reader = replace_operator(find_path(definition, fetch.child), positions)
        # A subplan without readers is not pruned, so it may read attributes that no longer exist.
        live_ids = list_shared_ids(root, context)
        shared = {index: _inline_subplan(context.shared[index], shared_id, reader, context) for index in live_ids}
        shared[positions.shared_id] = fetch.child
        candidate = _inline_subplan(root, shared_id, reader, context)
        cost = estimate_cost(candidate, replace(context, shared=shared))
        description = f"Each reader of a shared result fetches from {fetch.source.description}"
        if accept_late_plan(description, cost, estimate_cost(root, context), context):
            root, context.shared = candidate, shared
    return root


def _inline_subplan(root: Operator, shared_id: int, definition: Operator, context: PlanContext) -> Operator:
    def replace_reader(operator: Operator) -> Operator:
        if not isinstance(operator, SharedScan) or operator.shared_id != shared_id:
            return operator
        copy, mapping = copy_operator(definition, context)
        values = {output: mapping[origin] for output, origin in zip(operator.outputs, operator.origins, strict=True)}
        return Project(copy, operator.outputs, values)

    return transform_bottom_up(root, replace_reader)
