"""Lets several operators read one subplan: by repeating it if it only scans, and by computing it once otherwise."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field, fields, is_dataclass, replace
from typing import Any

from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Call, Expression, Literal, contains_python_call
from partita.ir.operators import (
    Constant,
    DomainScan,
    Filter,
    Join,
    Operator,
    Project,
    Scan,
    SharedScan,
    TableRows,
    Unnest,
    map_children,
    transform_bottom_up,
    walk_operators,
)
from partita.ir.recursion import Recursion, RecursiveScan
from partita.ir.types import ScalarType
from partita.ir.widths import MIN_ELEMENT_WIDTH


@dataclass
class VisitBudget:
    """Limits a rewrite that enters a shared subplan once for each path to it, because n subplans may have 2^n paths."""

    remaining_repeat_count: int = 64
    _visited_ids: set[int] = field(default_factory=set)

    def try_visit(self, shared_id: int) -> bool:
        """The first visit of each subplan is always permitted."""
        if shared_id not in self._visited_ids:
            self._visited_ids.add(shared_id)
            return True
        self.remaining_repeat_count -= 1
        return self.remaining_repeat_count >= 0


def make_repeatable(operator: Operator, context: PlanContext) -> Operator:
    """Returns an operator with the same attributes whose copies return the same rows."""
    return operator if should_recompute(operator) else share_operator(operator, context)


def share_operator(operator: Operator, context: PlanContext) -> SharedScan:
    shared_id = context.allocate_id()
    context.shared[shared_id] = operator
    return SharedScan(operator.attributes, shared_id, operator.attributes)


def read_shared_attribute(scan: SharedScan, origin: Attribute, context: PlanContext) -> tuple[SharedScan, Attribute]:
    if origin in scan.origins:
        return scan, scan.outputs[scan.origins.index(origin)]
    output = context.copy_attribute(origin)
    return replace(scan, outputs=(*scan.outputs, output), origins=(*scan.origins, origin)), output


def should_recompute(operator: Operator) -> bool:
    """Whether running operator again is deterministic, and cheaper than writing its result and reading it back."""
    return not skips_invalid_rows(operator) and all(
        (
            isinstance(node, Scan | SharedScan | Constant | DomainScan | RecursiveScan | Filter | Project | TableRows)
            or _unnests_text(node)
        )
        and not calls_python(node)
        for node in walk_operators(operator)
    )


def _unnests_text(operator: Operator) -> bool:
    return isinstance(operator, Unnest) and any(element.width > MIN_ELEMENT_WIDTH for element in operator.lists)


def skips_invalid_rows(operator: Operator) -> bool:
    """Whether a scan below operator drops rows with invalid values. It checks only the columns that are read."""
    sources = (node.source for node in walk_operators(operator) if isinstance(node, Scan))
    return any(source.skips_invalid_rows for source in sources)


def copy_operator(operator: Operator, context: PlanContext) -> tuple[Operator, Mapping[Attribute, Attribute]]:
    """Returns the same subplan with new attribute ids, and the new attribute for each old one."""
    mapping: dict[Attribute, Attribute] = {}

    def get_copy(attribute: Expression) -> Expression:
        if not isinstance(attribute, Attribute):
            return attribute
        if attribute not in mapping:
            mapping[attribute] = context.copy_attribute(attribute)
        return mapping[attribute]

    copy = replace_expressions(operator, get_copy)
    for original, node in zip(walk_operators(operator), walk_operators(copy), strict=True):
        if isinstance(node, Filter):
            context.copy_selectivities(original.operands, node.predicates)
    return copy, mapping


def rename_shared_attributes(root: Operator, context: PlanContext) -> Operator:
    """Gives the shared subplans new attribute ids. Until then, one reader of each has the ids of the subplan itself."""
    copies: dict[int, Mapping[Attribute, Attribute]] = {}

    def rename_origins(operator: Operator) -> Operator:
        if not isinstance(operator, SharedScan):
            return operator
        return replace(operator, origins=tuple(copies[operator.shared_id][origin] for origin in operator.origins))

    for shared_id in list_shared_ids(root, context):
        subplan = transform_bottom_up(context.shared[shared_id], rename_origins)
        context.shared[shared_id], copies[shared_id] = copy_operator(subplan, context)
    return transform_bottom_up(root, rename_origins)


def has_free_domain(operator: Operator) -> bool:
    """Whether operator reads the correlated values of a join above it."""
    nodes = list(walk_operators(operator))
    bound_ids = {node.domain_id for node in nodes if isinstance(node, Join)}
    return any(isinstance(node, DomainScan) and node.domain_id not in bound_ids for node in nodes)


def list_open_recursion_ids(operator: Operator, context: PlanContext) -> set[int]:
    """Returns the recursions above operator whose earlier iterations it reads."""
    nodes = list(walk_plan(operator, context)) if context.has_recursive_scans else []
    read_ids = {node.recursion_id for node in nodes if isinstance(node, RecursiveScan)}
    return read_ids - {node.recursion_id for node in nodes if isinstance(node, Recursion)}


def list_shared_ids(root: Operator, context: PlanContext) -> list[int]:
    """Returns the subplans that root reads, each after those that it reads itself."""
    shared_ids: dict[int, None] = {}
    pending: list[tuple[int | None, Iterator[Operator]]] = [(None, walk_operators(root))]
    while pending:
        shared_id, nodes = pending[-1]
        if scan := next((n for n in nodes if isinstance(n, SharedScan) and n.shared_id not in shared_ids), None):
            pending.append((scan.shared_id, walk_operators(context.shared[scan.shared_id])))
        else:
            pending.pop()
            if shared_id is not None:
                shared_ids[shared_id] = None
    return list(shared_ids)


@contextmanager
def isolate_shared_subplans(context: PlanContext) -> Iterator[None]:
    """Undoes all changes to context.shared on exit."""
    original, context.shared = context.shared, dict(context.shared)
    try:
        yield
    finally:
        context.shared = original


def list_subplans(root: Operator, context: PlanContext) -> list[Operator]:
    return [root, *(context.shared[shared_id] for shared_id in list_shared_ids(root, context))]


def walk_plan(root: Operator, context: PlanContext) -> Iterator[Operator]:
    """Yields the operators of root and of the shared subplans that it reads."""
    return (operator for subplan in list_subplans(root, context) for operator in walk_operators(subplan))


def replace_in_plan(root: Operator, target: Operator, replacement: Operator, context: PlanContext) -> Operator:
    return replace_all_in_plan(root, {target: replacement}, context)


def replace_all_in_plan(root: Operator, replacements: Mapping[Operator, Operator], context: PlanContext) -> Operator:
    """Replaces the keys of replacements in root and in the shared subplans, and returns the new root."""

    def replace_target(operator: Operator) -> Operator:
        return replacements.get(operator) or map_children(operator, replace_target)

    for shared_id in list_shared_ids(root, context):
        context.shared[shared_id] = replace_target(context.shared[shared_id])
    return replace_target(root)


def calls_python(operator: Operator) -> bool:
    return any(map(contains_python_call, operator.operands))


def replace_expressions(value: Any, transform: Callable[[Expression], Expression]) -> Any:
    """Applies transform to every expression and attribute in an operator tree, outer ones first."""
    if isinstance(value, Attribute | Call) and (result := transform(value)) is not value:
        return result
    match value:
        case Attribute() | Literal() | ScalarType() | str() | int() | None:
            return value
        case SharedScan():
            return replace(value, outputs=replace_expressions(value.outputs, transform))
        case tuple():
            return tuple(replace_expressions(item, transform) for item in value)
        case dict():
            return {transform(key): replace_expressions(item, transform) for key, item in value.items()}
    if is_dataclass(value) and not isinstance(value, type):
        return replace(value, **{f.name: replace_expressions(getattr(value, f.name), transform) for f in fields(value)})
    return value


def rewrite_calls(root: Operator, rewrite_call: Callable[[Call], Expression]) -> Operator:
    """Applies rewrite_call to each call of a built-in function in an operator tree, inner ones first."""

    def rewrite_expression(value: Expression) -> Expression:
        if not isinstance(value, Call):
            return value
        call = replace(value, arguments=tuple(map(rewrite_expression, value.arguments)))
        return call if call.is_python else rewrite_call(call)

    rewritten: Operator = replace_expressions(root, rewrite_expression)
    return rewritten
