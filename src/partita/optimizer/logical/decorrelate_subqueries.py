"""Removes the remaining dependent joins, whose right side reads the distinct correlated values of the left side."""

import math
from collections.abc import Sequence
from dataclasses import replace

from partita.duckdb_adapter.function_properties import can_fail
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    NULL_SAFE_EQUAL,
    Attribute,
    Call,
    Expression,
    build_cast,
    build_infix,
    find_attributes,
)
from partita.ir.operators import (
    Aggregate,
    DomainScan,
    Filter,
    Join,
    Operator,
    Project,
    Unnest,
    extend_operator,
    filter_operator,
    find_path,
    map_children,
    transform_bottom_up,
    walk_operators,
)
from partita.ir.sharing import copy_operator, has_free_domain, make_repeatable
from partita.ir.types import is_integer_widening
from partita.ir.uniqueness import split_equality
from partita.model import thresholds
from partita.optimizer.estimates import estimate_row_count
from partita.optimizer.late_materialization.lift_filters import Steps, apply_steps, lift_filters
from partita.optimizer.measurement.measure_plan import measure_narrow_filters

_SELECTIVE_DOMAIN_RATIO = 10
"""A domain this many times smaller than the rows that it is joined with is worth computing, to filter them."""


def decorrelate_subqueries(root: Operator, context: PlanContext) -> Operator:
    """Tries, in order: deriving the domain from the subquery's own rows, feeding the outer rows through the subquery,
    and computing the domain from a second read of the outer rows. The last always applies."""
    if not isinstance(root, Join) or root.domain_id is None:
        return map_children(root, lambda child: decorrelate_subqueries(child, context))
    join = replace(root, left=decorrelate_subqueries(root.left, context))
    outer_row_count = math.inf
    if not context.settings.table:  # The identities of a table's rows must not depend on an estimate.
        if not context.settings.shard_count:  # A sample may time out, and the order of joins decides the shuffle.
            measure_narrow_filters(join, context)
        outer_row_count = estimate_row_count(join.left, context)

    def eliminate_domain(operator: Operator) -> Operator:
        if (
            isinstance(operator, Join)
            and operator.kind == "inner"
            and not operator.domain
            and not operator.asof_condition
        ):
            for rows, scan in (operator.children, operator.children[::-1]):
                is_selective = outer_row_count * _SELECTIVE_DOMAIN_RATIO < estimate_row_count(rows, context)
                if isinstance(scan, DomainScan) and scan.domain_id == join.domain_id and not is_selective:
                    if _can_fail_above(scan, join.right) and not has_free_domain(rows):
                        return operator
                    return _derive_domain(rows, scan, operator.conditions) or operator
        return operator

    join = replace(join, right=transform_bottom_up(join.right, eliminate_domain))
    scans = [n for n in walk_operators(join.right) if isinstance(n, DomainScan) and n.domain_id == join.domain_id]
    if len(scans) == 1 and (result := _feed_outer_rows(join, scans[0])):
        return decorrelate_subqueries(result, context)
    steps: Steps = ()
    if scans:
        if not any(can_fail(value) for node in (join, *walk_operators(join.right)) for value in node.operands):
            # The domain may hold the values of rows that a filter on a wide column removes.
            left, steps = lift_filters(join.left, thresholds.WIDE_VALUE_BYTES, find_attributes(*join.operands))
            join = replace(join, left=left)
        join = _compute_domain(join, scans, context)
    join = replace(join, right=decorrelate_subqueries(join.right, context), domain_id=None, domain=())
    return apply_steps(join, steps)


def _can_fail_above(scan: DomainScan, subquery: Operator) -> bool:
    """Whether an operator above the parent of scan could fail on rows that match no outer row."""
    return any(can_fail(operand) for operator in find_path(subquery, scan)[2:] for operand in operator.operands)


def _derive_domain(rows: Operator, scan: DomainScan, conditions: tuple[Expression, ...]) -> Operator | None:
    """If each correlated value must equal a value of rows, those values form a superset of the domain that matters.

    The dependent join discards the results for values that no outer row has.
    """
    values: dict[Attribute, Expression] = {}
    for condition in conditions:
        match split_equality(condition, set(rows.attributes), set(scan.outputs)):
            case (value, Attribute() as target):
                values.setdefault(target, value)
            case (value, Call(name="CAST", arguments=(Attribute() as target,))):
                if (
                    is_integer_widening(target.type, value.type)
                    and isinstance(condition, Call)
                    and condition.name == "="
                ):
                    values.setdefault(target, build_cast(value, target.type, "TRY_CAST"))
    return filter_operator(extend_operator(rows, values), conditions) if len(values) == len(scan.outputs) else None


def _feed_outer_rows(join: Join, scan: DomainScan) -> Operator | None:
    """If the subquery treats each domain row separately, it can run on the outer rows, and no join is needed."""
    links = {build_infix(NULL_SAFE_EQUAL, pair) for pair in zip(join.domain, scan.outputs, strict=True)}
    conditions = [condition for condition in join.conditions if condition not in links]
    must_keep_rows = join.kind == "left"
    if join.kind not in ("inner", "left") or (must_keep_rows and conditions):
        return None

    def rebuild(operator: Operator) -> Operator | None:
        if operator is scan:
            return extend_operator(join.left, dict(zip(scan.outputs, join.domain, strict=True)))
        index = next(index for index, child in enumerate(operator.children) if scan in walk_operators(child))
        if not _is_row_by_row(operator, index, must_keep_rows) or not (child := rebuild(operator.children[index])):
            return None
        if isinstance(operator, Project):
            return extend_operator(child, operator.definitions)
        return operator.replace_children([child if i == index else c for i, c in enumerate(operator.children)])

    result = rebuild(join.right)
    return result and filter_operator(result, conditions)


def _is_row_by_row(operator: Operator, child_index: int, must_keep_rows: bool) -> bool:
    if isinstance(operator, Join):
        if child_index == 0:
            return operator.kind in ("left", "mark") or (operator.kind != "full" and not must_keep_rows)
        return operator.kind == "inner" and not (must_keep_rows or operator.domain or operator.asof_condition)
    return isinstance(operator, Project) or (isinstance(operator, Filter | Unnest) and not must_keep_rows)


def _compute_domain(join: Join, scans: Sequence[DomainScan], context: PlanContext) -> Join:
    left = make_repeatable(join.left, context)
    rows, mapping = copy_operator(left, context)
    keys = tuple(mapping[attribute] for attribute in join.domain)
    domain: Operator = Aggregate(rows, tuple(dict.fromkeys(keys)), {})
    if len(scans) > 1:
        domain = make_repeatable(domain, context)

    def replace_scan(operator: Operator) -> Operator:
        if operator not in scans:
            return operator
        copy, copied = copy_operator(domain, context)
        return Project(
            copy, operator.attributes, {a: copied[key] for a, key in zip(operator.attributes, keys, strict=True)}
        )

    return replace(join, left=left, right=transform_bottom_up(join.right, replace_scan))
