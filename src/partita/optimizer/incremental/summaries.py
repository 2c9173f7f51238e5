"""A *summary* is a narrow value that is computed from a wider one, such as md5(text). The core reads only summaries."""

from collections import defaultdict
from dataclasses import replace

from partita.duckdb_adapter.function_properties import COMPARISONS, can_fail, is_volatile
from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    NULL,
    Attribute,
    Call,
    Expression,
    build_call,
    build_case,
    build_cast,
    build_named_call,
    build_null_test,
    build_string,
    contains_python_call,
    find_attributes,
)
from partita.ir.members import split_row_steps
from partita.ir.sharing import list_shared_ids, walk_plan
from partita.ir.types import StructType, get_fixed_width
from partita.ir.widths import estimate_value_width
from partita.model import thresholds
from partita.optimizer.fingerprints import is_repeatable
from partita.optimizer.late_materialization.push_expressions import compute_value, map_operands

_CONSTANT_TESTS = COMPARISONS | {"BETWEEN", "IN", "IS NULL", "IS NOT NULL", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"}


def is_summary(call: Call) -> bool:
    """Whether call itself, and not one of its arguments, reduces the width."""
    arguments = [item for item in call.arguments if find_attributes(item) and not get_fixed_width(item.type)]
    if any(estimate_value_width(argument) >= thresholds.WIDE_VALUE_BYTES for argument in arguments):
        return estimate_value_width(call) < thresholds.WIDE_VALUE_BYTES
    return bool(arguments and get_fixed_width(call.type)) and call.name not in _CONSTANT_TESTS and not can_fail(call)


def can_run_early(value: Expression, context: PlanContext) -> bool:
    """Whether value may be evaluated, under build_attempt, for rows that the query removes before it."""
    return is_repeatable(value, context) and not contains_python_call(value) and not is_volatile(value)


def build_attempt(value: Expression) -> Call:
    """Returns a struct that holds value, or NULL if value raises an error."""
    struct = build_named_call("struct_pack", [value], ["value"], StructType(("value",), (value.type,)))
    return Call("TRY", (struct,), struct.type, ("TRY(", ")"))


def build_attempt_value(attempt: Attribute, value: Expression) -> Call:
    return build_call("struct_extract", [attempt, build_string("value")], value.type)


def build_deferred_error(has_failed: Expression, value: Expression, result: Expression) -> Call:
    """Returns result, or raises an error in place of the one that build_attempt(value) caught."""
    message = f"{value.sql:.200} fails for a row. The same query with a Parquet output reports the value"
    error = build_cast(build_call("error", [build_string(message)], NULL.type), result.type)
    return build_case([(has_failed, error)], result)


def read_attempt(attempt: Attribute, value: Expression) -> Call:
    return build_deferred_error(build_null_test(attempt, is_null=True), value, build_attempt_value(attempt, value))


def move_summaries_to_scans(root: op.Operator, context: PlanContext) -> op.Operator:
    """An error of a summary is raised only if a row reaches the operator that had it."""
    mover = _SummaryMover(root, context)
    for shared_id in list_shared_ids(root, context):
        context.shared[shared_id] = op.transform_bottom_up(context.shared[shared_id], mover.rewrite_operator)
    return op.transform_bottom_up(root, mover.rewrite_operator)


class _SummaryMover:
    def __init__(self, root: op.Operator, context: PlanContext) -> None:
        self._context = context
        self._definitions: dict[Attribute, list[Expression]] = defaultdict(list)
        for node in walk_plan(root, context):
            if isinstance(node, op.Project | op.SharedScan | op.UnionAll):
                values = node.origins if isinstance(node, op.SharedScan) else node.operands
                for index, value in enumerate(values):
                    self._definitions[node.outputs[index % len(node.outputs)]].append(value)

    def rewrite_operator(self, operator: op.Operator) -> op.Operator:
        if isinstance(split_row_steps(operator)[0], op.Scan):
            return operator
        children = list(operator.children)

        def rewrite_value(value: Expression, may_defer: bool = True) -> Expression:
            if not isinstance(value, Call) or value.name == "LAMBDA":
                return value
            indexes = [i for i, child in enumerate(children) if value.attributes <= set(child.attributes)]
            if indexes and is_summary(value):
                calls, index = self._list_calls(value), indexes[0]
                is_fallible = any(map(can_fail, calls))
                if all(can_run_early(call, self._context) for call in calls) and (may_defer or not is_fallible):
                    moved = build_attempt(value) if is_fallible else value
                    children[index], result = compute_value(children[index], moved, self._context)
                    self._definitions[result].append(moved)
                    return read_attempt(result, value) if is_fallible else result
            may_defer &= value.name != "TRY"
            return replace(value, arguments=tuple(rewrite_value(item, may_defer) for item in value.arguments))

        return map_operands(operator, rewrite_value).replace_children(children)

    def _list_calls(self, value: Call) -> list[Expression]:
        """Returns value and all definitions that it depends on."""
        values: list[Expression] = [value]
        visited: set[Attribute] = set()
        for item in values:
            attributes = find_attributes(item) - visited
            visited |= attributes
            values += [definition for attribute in attributes for definition in self._definitions[attribute]]
        return values
