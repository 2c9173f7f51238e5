"""Computes once each subplan that occurs several times, as that of a view which several outputs read."""

from collections import defaultdict
from collections.abc import Hashable, Mapping, Set
from dataclasses import fields, is_dataclass
from functools import reduce
from typing import Any, cast

from partita.duckdb_adapter.function_properties import can_fail
from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Expression, Literal, find_attributes
from partita.ir.members import list_member_branches, split_row_steps
from partita.ir.sharing import (
    copy_operator,
    has_free_domain,
    list_shared_ids,
    replace_all_in_plan,
    share_operator,
    skips_invalid_rows,
    walk_plan,
)
from partita.model import thresholds
from partita.optimizer.late_materialization.row_flow import list_row_inputs, replace_row_input

_Definitions = dict[Attribute, Expression]


def share_subplans(root: op.Operator, context: PlanContext) -> op.Operator:
    """Runs first, because the other rules rewrite each copy for its own reader.

    A subplan that only filters and projects a scan is left to merge_readers.
    """
    if not list_member_branches(root):
        return root
    while len(copies := _find_largest_repeated_subplan(root, context)) > 1:
        first = copies[0]
        shared_id = context.allocate_id()
        context.shared[shared_id] = op.build_empty(())  # Keeps first.operator from being replaced by its own reader.
        readers: dict[op.Operator, op.Operator] = {}
        for copy in copies:
            origins = dict(zip(copy.attribute_indexes, first.attribute_indexes, strict=True))
            outputs = copy.operator.attributes
            readers[copy.operator] = op.SharedScan(outputs, shared_id, tuple(origins[output] for output in outputs))
        root = replace_all_in_plan(root, readers, context)
        context.shared[shared_id] = _share_below_failing_results(first.operator, context)
    for shared_id in list_shared_ids(root, context):
        context.shared[shared_id] = _inline_row_steps(context.shared[shared_id], context)
    return _inline_row_steps(root, context)


class _Signature:
    """Two subplans have an equal value if they differ only in their ids."""

    def __init__(self, operator: op.Operator, shared: Mapping[int, "_Signature"], numbers: dict[Hashable, int]) -> None:
        """shared has the signatures of the subplans that operator reads. numbers interns the descriptions."""
        self.operator = operator
        self.attribute_indexes: dict[Attribute, int] = {}
        self.operator_count = 0
        self._id_indexes: dict[int, int] = {}
        self._shared = shared
        self.value = numbers.setdefault(self._describe_value(operator), len(numbers))

    def _describe_value(self, value: Any, field_name: str = "") -> Hashable:
        self.operator_count += isinstance(value, op.Operator)
        match value:
            case Attribute():
                return self.attribute_indexes.setdefault(value, len(self.attribute_indexes)), value.name, value.type
            case op.SharedScan():
                subplan = self._shared[value.shared_id]
                self.operator_count += 0 if value.shared_id in self._id_indexes else subplan.operator_count
                index = self._id_indexes.setdefault(value.shared_id, len(self._id_indexes))
                origins = tuple(subplan.attribute_indexes[origin] for origin in value.origins)
                return "SharedScan", index, subplan.value, origins, self._describe_value(value.outputs)
            case int() if field_name == "domain_id":
                return self._id_indexes.setdefault(value, len(self._id_indexes))
            case tuple() | dict():
                return tuple(map(self._describe_value, value.items() if isinstance(value, dict) else value))
            case _ if is_dataclass(value) and not isinstance(value, Literal):
                names = (field.name for field in fields(value) if field.name not in ("source", "label"))
                return type(value).__name__, *(self._describe_value(getattr(value, name), name) for name in names)
        constant: Hashable = value
        return constant


def _find_largest_repeated_subplan(root: op.Operator, context: PlanContext) -> list[_Signature]:
    groups: dict[Hashable, list[_Signature]] = defaultdict(list)
    shared: dict[int, _Signature] = {}
    numbers: dict[Hashable, int] = {}
    for shared_id in list_shared_ids(root, context):
        shared[shared_id] = _Signature(context.shared[shared_id], shared, numbers)
    for operator in dict.fromkeys(walk_plan(root, context)):
        if _is_shareable(operator):
            signature = _Signature(operator, shared, numbers)
            groups[signature.value].append(signature)
    repeated = (group for group in groups.values() if len(group) > 1)
    return max(repeated, key=lambda group: group[0].operator_count, default=[])


def _is_shareable(operator: op.Operator) -> bool:
    if isinstance(operator, op.Output | op.Project) or isinstance(split_row_steps(operator)[0], op.Leaf):
        return False
    return not (
        has_free_domain(operator)
        or skips_invalid_rows(operator)
        or _has_open_cross_product(operator)
        or _has_unguarded_result(_lift_results(operator, set())[0], set())
    )


def _has_open_cross_product(operator: op.Operator) -> bool:
    """Its join conditions are in a filter above operator."""
    if isinstance(operator, op.Join) and operator.kind == "inner" and not operator.operands:
        return True
    return isinstance(operator, op.Join | op.Project) and any(map(_has_open_cross_product, operator.children))


def _share_below_failing_results(operator: op.Operator, context: PlanContext) -> op.Operator:
    if not _has_unguarded_result(operator, set()):
        return operator
    rows, projections = _lift_results(operator, set())
    return reduce(op.extend_operator, projections, cast(op.Operator, share_operator(rows, context)))


def _has_unguarded_result(operator: op.Operator, used: Set[Attribute]) -> bool:
    """Whether operator returns a value that can fail, and that a reader's filter would precede if it were not shared.

    used holds the attributes that the subplan evaluates for every reader.
    """
    if not isinstance(operator, op.Project | op.Filter | op.Join | op.Unnest | op.UnionAll):
        return False
    results, child_used = _split_results(operator, used)
    return any(map(can_fail, results.values())) or any(_has_unguarded_result(c, child_used) for c in operator.children)


def _lift_results(operator: op.Operator, used: Set[Attribute]) -> tuple[op.Operator, list[_Definitions]]:
    """Returns operator without the definitions that it only returns, and those from the lowest up."""
    results, child_used = _split_results(operator, used)
    if isinstance(operator, op.Project):
        child, projections = _lift_results(operator.child, child_used)
        kept = {result: value for result, value in operator.definitions.items() if result in used}
        return op.extend_operator(child, kept), [*projections, results]
    projections = []
    for old_child in list_row_inputs(operator) if isinstance(operator, op.Filter | op.Join) else ():
        child, child_projections = _lift_results(old_child, child_used)
        operator = replace_row_input(operator, old_child, child)
        projections += child_projections
    return operator, projections


def _split_results(operator: op.Operator, used: Set[Attribute]) -> tuple[_Definitions, Set[Attribute]]:
    """Returns the operator's definitions that are not in used, and the used attributes of its children."""
    if not isinstance(operator, op.Project):
        return {}, used if isinstance(operator, op.UnionAll) else used | find_attributes(*operator.operands)
    results = {result: value for result, value in operator.definitions.items() if result not in used}
    return results, used | find_attributes(*(value for a, value in operator.definitions.items() if a in used))


def _inline_row_steps(root: op.Operator, context: PlanContext) -> op.Operator:
    """Replaces each reader of a subplan that only filters another one, so that all of them can merge."""

    def inline_reader(reader: op.Operator) -> op.Operator:
        if not isinstance(reader, op.SharedScan):
            return reader
        definition = context.shared[reader.shared_id]
        if not isinstance(split_row_steps(definition)[0], op.SharedScan):
            return reader
        if op.measure_depth(definition) > thresholds.MAX_TABLE_DEPTH:  # Its exchange cuts a long chain.
            return reader
        copy, mapping = copy_operator(definition, context)
        return op.Project(
            copy, reader.outputs, dict(zip(reader.outputs, map(mapping.__getitem__, reader.origins), strict=True))
        )

    return op.transform_bottom_up(root, inline_reader)
