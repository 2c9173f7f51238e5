"""Evaluates a call on a wide value once, where a filter shares it with another predicate or a projection."""

from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import replace
from typing import TypeVar, cast

from partita.duckdb_adapter.function_properties import can_fail, is_volatile
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Call, Expression, contains_python_call, substitute_attributes
from partita.ir.operators import Filter, Operator, Output, Project, extend_operator, filter_operator
from partita.ir.types import ScalarType, contains_type
from partita.ir.widths import estimate_value_width, reads_wide_value
from partita.model import thresholds
from partita.optimizer.late_materialization.push_expressions import map_operands
from partita.optimizer.late_materialization.row_flow import is_row_wise, list_row_inputs
from partita.optimizer.pruning import prune_attributes

_CONDITIONAL_NAMES = ("CASE", "COALESCE", "AND", "OR")
_Operator = TypeVar("_Operator", bound=Operator)


def share_calls(root: Operator, context: PlanContext) -> Operator:
    """DuckDB shares subexpressions only within one projection, and a fetch would compute them once more.

    With `len(split(text)) > 50 AND length(text) / len(split(text)) > 3`, the text is split once.
    """

    def rewrite_subplan(operator: Operator) -> Operator:
        """Hides the new attributes. Above an outer join, they would be NULL where their calls might not be."""
        if (rewritten := rewrite_operator(operator, Counter())) is operator:
            return operator
        return prune_attributes(rewritten, set() if isinstance(operator, Output) else set(operator.attributes))

    def rewrite_operator(operator: Operator, later_calls: Counter[Expression]) -> Operator:
        """later_calls are those of the operators above that could read a result from this one."""
        if not is_row_wise(operator):
            later_calls = Counter(c for c in later_calls if estimate_value_width(c) < thresholds.WIDE_VALUE_BYTES)
        counts = later_calls + Counter(call for value in operator.operands for call in set(_iterate_calls(value)))
        row_inputs = list_row_inputs(operator)
        children = [rewrite_operator(c, counts) if c in row_inputs else rewrite_subplan(c) for c in operator.children]
        if tuple(children) != operator.children:
            available = {attribute for child in children for attribute in child.attributes}
            operator = _replace_calls(operator, {call: a for a, call in shared.items() if a in available}, context)
            operator = operator.replace_children(children)
            if isinstance(operator, Project):
                operator = extend_operator(operator.child, operator.definitions)
        return split_filter(operator, counts) if isinstance(operator, Filter) else operator

    def split_filter(operator: Filter, counts: Counter[Expression]) -> Operator:
        calls = (call for value in operator.predicates for call in _iterate_calls(value, is_unconditional=True))
        call = next((call for call in calls if counts[substitute_attributes(call, shared)] > 1), None)
        if call is None:
            return operator
        result = context.create_attribute(call.name, call)
        shared[result] = substitute_attributes(call, shared)
        # The call then runs on no row that a cheaper predicate removes.
        early = [p for p in operator.predicates if not can_fail(p) and not reads_wide_value(p)]
        rows = extend_operator(filter_operator(operator.child, early), {result: call})
        late = Filter(rows, tuple(predicate for predicate in operator.predicates if predicate not in early))
        return split_filter(_replace_calls(late, {call: result}, context), counts)

    shared: dict[Attribute, Expression] = {}
    return rewrite_subplan(root)


def _iterate_calls(value: Expression, *, is_unconditional: bool = False) -> Iterator[Call]:
    """Yields the calls that may be shared, inner ones first. Inside a lambda, a literal may be its parameter."""
    if isinstance(value, Call) and value.name != "LAMBDA" and reads_wide_value(value):
        is_first_only = is_unconditional and value.name in _CONDITIONAL_NAMES
        for argument in value.arguments[:1] if is_first_only else value.arguments:
            yield from _iterate_calls(argument, is_unconditional=is_unconditional)
        is_exchangeable = not contains_type(value.type, ScalarType.VARIANT)
        if is_exchangeable and not (can_fail(value) or is_volatile(value) or contains_python_call(value)):
            yield value


def _replace_calls(operator: _Operator, results: Mapping[Expression, Attribute], context: PlanContext) -> _Operator:
    def rewrite_value(value: Expression) -> Expression:
        if not isinstance(value, Call) or value.name == "LAMBDA":
            return value
        return results.get(value) or replace(value, arguments=tuple(map(rewrite_value, value.arguments)))

    rewritten = map_operands(operator, rewrite_value)
    context.copy_selectivities(operator.operands, rewritten.operands)
    return cast(_Operator, rewritten)
