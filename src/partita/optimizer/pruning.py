"""Removes every attribute that nothing reads, so that scans and exchanges carry only what is needed."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import replace
from typing import TypeVar

from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, find_attributes
from partita.ir.operators import (
    ORDINAL_NAME,
    Aggregate,
    Constant,
    Fetch,
    Join,
    Operator,
    Output,
    Project,
    Scan,
    SharedScan,
    Shuffle,
    UnionAll,
    Unnest,
    Window,
    map_children,
    walk_operators,
)
from partita.ir.sharing import list_shared_ids

Value = TypeVar("Value")


def prune_plan(root: Operator, context: PlanContext) -> Operator:
    """Prunes root and the shared subplans, which keep what any of their readers needs."""
    required: dict[int, set[Attribute]] = defaultdict(set)

    def prune_subplan(subplan: Operator, attributes: set[Attribute]) -> Operator:
        subplan = prune_attributes(subplan, attributes)
        for node in walk_operators(subplan):
            if isinstance(node, SharedScan):
                required[node.shared_id].update(node.origins)
        return subplan

    root = prune_subplan(root, set())
    for shared_id in reversed(list_shared_ids(root, context)):
        if isinstance(shuffle := context.shared[shared_id], Shuffle):
            required[shared_id].update(shuffle.keys)
        context.shared[shared_id] = prune_subplan(context.shared[shared_id], required[shared_id])
    return root


def prune_attributes(operator: Operator, required: set[Attribute]) -> Operator:
    """Returns an operator with the same rows and exactly those of its attributes that are required."""
    operator = _drop_results(operator, required)
    needed = find_attributes(*operator.operands)
    if not isinstance(operator, Project | Aggregate | UnionAll):
        needed |= required
    operator = map_children(operator, lambda child: prune_attributes(child, needed))
    if isinstance(operator, Project):
        return _simplify_projection(operator)
    outputs = _keep_attributes(operator.attributes, required)
    return (
        operator if isinstance(operator, Output) or outputs == operator.attributes else Project(operator, outputs, {})
    )


def _drop_results(operator: Operator, required: set[Attribute]) -> Operator:
    match operator:
        case Scan():
            return replace(operator, outputs=_keep_attributes(operator.outputs, required | set(operator.bucket_keys)))
        case SharedScan():
            origins = _keep_items(dict(zip(operator.outputs, operator.origins, strict=True)), required)
            return replace(operator, outputs=tuple(origins), origins=tuple(origins.values()))
        case Project():
            outputs = _keep_attributes(operator.outputs, required)
            return replace(operator, outputs=outputs, definitions=_keep_items(operator.definitions, set(outputs)))
        case Aggregate():
            calls = _keep_items(operator.calls, required)
            return replace(operator, calls=calls) if calls or operator.keys else Constant((), "(SELECT 1)", 1)
        case Window():
            window_calls = _keep_items(operator.calls, required)
            return replace(operator, calls=window_calls) if window_calls else _drop_results(operator.child, required)
        case Join(kind="mark") if operator.mark not in required:
            return _drop_results(operator.left, required)
        case Join(is_fetch=True) if required.isdisjoint(operator.left.attributes):
            return _drop_results(operator.right, required)
        case Fetch():
            fetched = _keep_attributes(operator.fetched, required)
            rows = operator.child.child if isinstance(operator.child, Shuffle) else operator.child
            return replace(operator, fetched=fetched) if fetched else _drop_results(rows, required)
        case Unnest():
            elements = {attribute for attribute in operator.lists if attribute.name != ORDINAL_NAME}
            return replace(operator, lists=_keep_items(operator.lists, required | elements))
        case UnionAll():
            indexes = [index for index, output in enumerate(operator.outputs) if output in required]
            branch_origins = tuple(tuple(row[index] for index in indexes) for row in operator.origins)
            return replace(operator, outputs=_keep_attributes(operator.outputs, required), origins=branch_origins)
    return operator


def _simplify_projection(project: Project) -> Operator:
    child = project.child
    if isinstance(child, Project) and not set(child.definitions) & find_attributes(*project.definitions.values()):
        project = Project(child.child, project.outputs, {**child.definitions, **project.definitions})
    is_identity = not project.definitions and set(project.outputs) == set(project.child.attributes)
    return project.child if is_identity else project


def _keep_attributes(attributes: Iterable[Attribute], required: set[Attribute]) -> tuple[Attribute, ...]:
    return tuple(attribute for attribute in attributes if attribute in required)


def _keep_items(items: Mapping[Attribute, Value], required: set[Attribute]) -> dict[Attribute, Value]:
    return {attribute: value for attribute, value in items.items() if attribute in required}
