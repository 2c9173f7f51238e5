"""Ignores an error in a join key if the other side is empty. DuckDB does not compute that key."""

from collections.abc import Set
from dataclasses import replace

from partita.duckdb_adapter.function_properties import can_fail, is_volatile
from partita.ir.context import PlanContext
from partita.ir.expressions import TRUE, Attribute, Call, build_case, find_attributes
from partita.ir.operators import Join, Operator, Project, SharedScan, Shuffle, TopK, map_children, walk_operators
from partita.ir.sharing import calls_python, copy_operator, share_operator


def guard_join_keys(root: Operator, context: PlanContext) -> Operator:
    """The stage that computes such a key waits for the exchange of the other side, and learns whether it has rows."""
    return _guard_joins(root, set(root.attributes), context)


def _guard_joins(operator: Operator, required: Set[Attribute], context: PlanContext) -> Operator:
    """required has the attributes that the operators above read."""
    operands = operator.definitions.values() if isinstance(operator, Project) else operator.operands
    child_required = required | find_attributes(*operands)
    join = map_children(operator, lambda child: _guard_joins(child, child_required, context))
    if not isinstance(join, Join) or join.asof_condition:
        return join
    # Only the values of unmatched rows that the join returns can reach the result.
    left_required = set() if join.kind in ("inner", "semi") else required
    if sides := _guard_side(join.left, join.right, {key.left for key in join.keys}, left_required, context):
        return replace(join, left=sides[0], right=sides[1])
    right_required = required if join.kind == "full" else set()
    if sides := _guard_side(join.right, join.left, {key.right for key in join.keys}, right_required, context):
        return replace(join, right=sides[0], left=sides[1])
    return join


def _guard_side(
    side: Operator, other: Operator, keys: Set[Attribute], required: Set[Attribute], context: PlanContext
) -> tuple[Operator, Operator] | None:
    """Returns the replacements of both, or None if an ignored error could change an attribute of required."""
    steps = _list_key_steps(top := side.child if isinstance(side, Shuffle) else side, keys)
    if not steps or not isinstance(other, SharedScan | Shuffle) or any(map(calls_python, walk_operators(side))):
        return None
    affected: set[Attribute] = set()
    for project, failing in steps:
        affected |= failing | {a for a, value in project.definitions.items() if find_attributes(value) & affected}
    if affected & required:
        return None
    shared = other if isinstance(other, SharedScan) else share_operator(other, context)
    # A join reads its broadcast side only from a Shuffle.
    other = Shuffle(shared, "broadcast") if isinstance(other, Shuffle) and other.kind == "broadcast" else shared
    first_rows = TopK(Project(copy_operator(shared, context)[0], (), {}), (), (), 1, is_partial=True)
    has_rows = context.create_attribute("has_rows", TRUE)
    rows: Operator = Join(steps[0][0].child, Shuffle(first_rows, "broadcast"), "mark", mark=has_rows)
    for project, failing in steps:
        definitions = {
            a: build_case([(has_rows, value)], Call("TRY", (value,), value.type, ("TRY(", ")")))
            if a in failing
            else value
            for a, value in project.definitions.items()
        }
        rows = Project(rows, project.outputs if project is top else (*project.outputs, has_rows), definitions)
    return replace(side, child=rows) if isinstance(side, Shuffle) else rows, other


def _list_key_steps(operator: Operator, keys: Set[Attribute]) -> list[tuple[Project, set[Attribute]]]:
    """Returns the Projects from the first that can fail in computing keys up to operator, with those definitions."""
    if not isinstance(operator, Project):
        return []
    values = {key: operator.definitions.get(key, key) for key in keys}
    failing = {key for key, value in values.items() if can_fail(value) and not is_volatile(value)}
    steps = _list_key_steps(operator.child, find_attributes(*values.values()))
    return [*steps, (operator, failing)] if steps or failing else []
