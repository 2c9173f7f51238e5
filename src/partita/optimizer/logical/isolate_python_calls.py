"""Gives each call of a Python function a Project of its own, so that it runs once per row, after the cheap filters."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from partita.duckdb_adapter.function_properties import can_fail, is_volatile
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    FALSE,
    NULL,
    TRUE,
    Attribute,
    Call,
    Expression,
    build_case,
    build_cast,
    build_coalesce,
    build_infix,
    build_not,
    build_null_test,
    build_total_predicate,
    contains_python_call,
    find_attributes,
    substitute_attributes,
)
from partita.ir.operators import Filter, Operator, Project, extend_operator, transform_bottom_up, walk_operators
from partita.ir.sharing import calls_python
from partita.model.identifiers import fold_case
from partita.optimizer.late_materialization.row_flow import list_row_inputs
from partita.optimizer.logical.push_filters import stays_small

_Guards = tuple[Expression, ...]
"""Conditions, never NULL, that all hold in the rows for which a value is needed."""
_Results = dict[tuple[Expression, _Guards], list[Attribute]]


def isolate_python_calls(root: Operator, context: PlanContext) -> Operator:
    """A call in a branch of CASE, AND, OR or COALESCE still receives only the rows that reach the branch."""
    if not any(map(calls_python, walk_operators(root))):
        return root
    results: _Results = {}
    return transform_bottom_up(root, lambda operator: isolate_operator_calls(operator, results, context))


def isolate_operator_calls(operator: Operator, results: _Results, context: PlanContext) -> Operator:
    """results holds the attributes of the calls that have been isolated below operator."""
    if not isinstance(operator, Project | Filter):
        return operator
    extractor = _CallExtractor(operator.child, results, context)
    if isinstance(operator, Project):
        definitions = {a: extractor.extract_calls(value, ()) for a, value in operator.definitions.items()}
        outputs = dict.fromkeys([*operator.outputs, *extractor.operator.attributes])
        return Project(extractor.operator, tuple(outputs), definitions)
    for predicate in operator.predicates:
        predicate = extractor.extract_calls(predicate, ())
        extractor.operator = _add_filter(extractor.operator, predicate)
    return extractor.operator


@dataclass
class _CallExtractor:
    operator: Operator
    """Grows by a Project for each call."""
    results: _Results
    context: PlanContext

    def extract_calls(self, expression: Expression, guards: _Guards) -> Expression:
        if not isinstance(expression, Call) or not find_attributes(expression) or not contains_python_call(expression):
            return expression
        if expression.name == "LAMBDA":
            return expression
        if expression.name in ("TRY", "FORMULA"):
            return self._define_value(expression, guards)
        if expression.name in ("CASE", "AND", "OR", "COALESCE") and not expression.is_python:
            return self._extract_from_branches(expression, guards)
        call = replace(expression, arguments=tuple(self.extract_calls(item, guards) for item in expression.arguments))
        is_batch_call = any(fold_case(call.name).startswith(name) for name in self.context.batch_function_names)
        return self._define_value(call, guards) if contains_python_call(call) and not is_batch_call else call

    def _extract_from_branches(self, call: Call, guards: _Guards) -> Call:
        branches: Sequence[Expression] = call.arguments
        if call.name in ("AND", "OR"):
            branches = sorted(branches, key=can_fail)
        arguments: list[Expression] = []
        for index, branch in enumerate(branches):
            if call.name == "CASE" and index % 2:
                value = self.extract_calls(branch, (*guards[:-1], build_coalesce([arguments[-1], FALSE])))
            else:
                value = self.extract_calls(branch, guards)
                if isinstance(value, Call) and any(map(contains_python_call, branches[index + 1 :])):
                    value = self._define_value(value, guards)
                guards = (*guards, _build_undecided_test(call.name, value))
            arguments.append(value)
        return replace(call, arguments=tuple(arguments))

    def _define_value(self, value: Call, guards: _Guards) -> Attribute:
        for guard_count in range(len(guards) + 1):
            for attribute in self.results.get((value, guards[:guard_count]), ()):
                if _holds_result(self.operator, attribute) and not is_volatile(value):
                    return attribute
        guarded = build_case([(build_infix("AND", guards), value)], build_cast(NULL, value.type)) if guards else value
        attribute = self.context.create_attribute(value.name if value.is_python else "branch", value)
        self.operator = extend_operator(self.operator, {attribute: guarded})
        self.results.setdefault((value, guards), []).append(attribute)
        return attribute


def _build_undecided_test(name: str, value: Expression) -> Expression:
    """Holds if the branch after value must be evaluated."""
    if name == "COALESCE":
        return build_null_test(value, is_null=True)
    return build_coalesce([value, TRUE]) if name == "AND" else build_not(build_coalesce([value, FALSE]))


def _holds_result(operator: Operator, attribute: Attribute) -> bool:
    """False if an outer join may have replaced the attribute by NULL."""
    if isinstance(operator, Project) and attribute in operator.definitions:
        return True
    return attribute in operator.attributes and any(_holds_result(c, attribute) for c in list_row_inputs(operator))


def _add_filter(operator: Operator, predicate: Expression) -> Operator:
    """A predicate that can fail stays in place. A copy that keeps the failing rows moves below the calls."""
    if not contains_python_call(predicate) and not is_volatile(predicate):
        filtered = _filter_before_calls(operator, predicate)
        if filtered is not None and not can_fail(predicate):
            return filtered
        operator = filtered or operator
    return _append_predicate(operator, predicate)


def _filter_before_calls(operator: Operator, predicate: Expression) -> Operator | None:
    """Applies predicate below all calls whose results it does not read. Returns None if it can pass no call."""
    if not isinstance(operator, Filter | Project):
        return None
    restated = predicate
    if isinstance(operator, Project):
        restated = substitute_attributes(predicate, operator.definitions)
        if contains_python_call(restated) or is_volatile(restated) or not stays_small(predicate, operator):
            return None
    child = _filter_before_calls(operator.child, restated)
    if child is None and calls_python(operator):
        child = _append_predicate(operator.child, build_total_predicate(restated) if can_fail(restated) else restated)
    if child is None:
        return None
    result = operator.replace_children([child])
    return _append_predicate(result, predicate) if can_fail(restated) and not can_fail(predicate) else result


def _append_predicate(operator: Operator, predicate: Expression) -> Filter:
    if isinstance(operator, Filter):
        return Filter(operator.child, tuple(dict.fromkeys([*operator.predicates, predicate])))
    return Filter(operator, (predicate,))
