"""Collects, for each Parquet scan, the predicates and values of the plan that depend on one of its rows alone."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from partita.duckdb_adapter.function_properties import can_fail, is_volatile
from partita.duckdb_adapter.function_registry import get_properties
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    NULL,
    TRUE,
    Attribute,
    Call,
    Expression,
    build_case,
    contains_python_call,
    find_attributes,
    walk_expression,
)
from partita.ir.operators import Aggregate, Filter, Operator, Project, Scan, SharedScan, TopK, UnionAll, Window
from partita.ir.stack import call_with_free_stack
from partita.ir.types import BOOLEAN, INTEGER_TYPES, get_fixed_width
from partita.ir.widths import estimate_input_width
from partita.model import thresholds
from partita.optimizer.late_materialization.row_flow import list_row_inputs

_MAX_SELECTIVE_SHARE = 0.3
"""If narrow predicates keep fewer rows, their texts may be far from the mean width."""
_MAX_DEFINITION_COUNT = 64
"""A value that needs more is not measured. Each is a subquery, and no timeout interrupts DuckDB's optimizer."""
_QUADRATIC_FUNCTIONS = ("jaro_similarity", "jaro_winkler_similarity")
"""Unlike levenshtein and lambdas, these ignore an interrupt."""


@dataclass(eq=False)
class Probe:
    scan: Scan
    available: set[Attribute]
    definitions: dict[Attribute, Expression] = field(default_factory=dict)
    """Each reads the scan and earlier ones, and cannot fail. It is NULL in a row that an earlier filter removes."""
    predicates: dict[Expression, tuple[Expression, Attribute]] = field(default_factory=dict)
    """The conditions that a row reaches each predicate, and that it also passes it."""
    guards: dict[Attribute, Expression] = field(default_factory=dict)
    """Selects the rows that give a width: those that reach a call, or pass the filters on a wide column."""
    keys: list[Attribute] = field(default_factory=list)
    """The results of calls that a grouping reads."""
    counted_keys: list[Attribute] = field(default_factory=list)
    """The keys of aggregates for whose distinct values the footers give no hint."""
    filtered_columns: set[Attribute] = field(default_factory=set)
    """The wide columns that no operator sees before the filter that gives their width."""
    _dependencies: dict[Attribute, dict[Attribute, None]] = field(default_factory=dict)
    """By definition: the attributes that it reads, also indirectly, each after those that it reads itself."""

    def add_definition(self, result: Attribute, value: Expression, guard: Expression) -> None:
        if isinstance(value, Call):
            self.guards[result] = guard
            value = Call("TRY", (value,), value.type, ("TRY(", ")")) if can_fail(value) else value
            value = value if guard == TRUE else build_case([(guard, value)], NULL)
        self.definitions[result] = value
        self._dependencies[result] = self._collect_dependencies([value])
        self.available.add(result)

    def find_dependencies(self, results: Sequence[Expression]) -> tuple[list[Attribute], list[Attribute]]:
        """Returns the source columns and the definitions that results need, in the order of their evaluation."""
        required = self._collect_dependencies(results)
        return [a for a in self.scan.outputs if a in required], [a for a in required if a in self.definitions]

    def _collect_dependencies(self, values: Sequence[Expression]) -> dict[Attribute, None]:
        required: dict[Attribute, None] = {}
        for attribute in sorted(find_attributes(*values), key=lambda attribute: attribute.id):
            required |= {**self._dependencies.get(attribute, {}), attribute: None}
        return required

    def add_counted_keys(self, keys: Sequence[Attribute]) -> None:
        row_count = self.scan.source.estimated_row_count
        self.counted_keys += [key for key in keys if key in self.available and key.distinct_count >= row_count]

    def add_key(self, key: Expression) -> None:
        if isinstance(key, Attribute) and key in self.definitions and key not in self.keys:
            if key in self.guards:
                self.keys.append(key)
            else:
                self.add_key(self.definitions[key])


_Guards = dict[Probe, Expression]
"""The scans whose rows an operator returns, each with the measured conditions that those rows have passed."""


def collect_probes(root: Operator, max_width: float, context: PlanContext) -> list[Probe]:
    """Omits whatever depends on a Python function, a side effect, or a value of max_width or more."""
    collector = _Collector(context, max_width)
    collector.visit_operator(root)
    return collector.probes


@dataclass
class _Collector:
    context: PlanContext
    max_width: float
    probes: list[Probe] = field(default_factory=list)
    _shared_guards: dict[int, _Guards] = field(default_factory=dict)

    def visit_operator(self, operator: Operator) -> _Guards:
        inputs = {child: self.visit_operator(child) for child in operator.children}
        guards = {probe: guard for child in list_row_inputs(operator) for probe, guard in inputs[child].items()}
        match operator:
            case Scan(source=source) if source.sample_paths:
                names = {column.name for column in source.columns} - source.column_expressions.keys()
                self.probes.append(Probe(operator, {item for item in operator.outputs if item.name in names}))
                return {self.probes[-1]: TRUE}
            case SharedScan(shared_id=shared_id):
                if shared_id not in self._shared_guards:
                    self._shared_guards[shared_id] = call_with_free_stack(
                        self.visit_operator, self.context.shared[shared_id]
                    )
                guards = self._shared_guards[shared_id]
                self._add_definitions(dict(zip(operator.outputs, operator.origins, strict=True)), guards)
            case UnionAll():
                for branch, origins in zip(operator.branches, operator.origins, strict=True):
                    self._add_definitions(dict(zip(operator.outputs, origins, strict=True)), inputs[branch])
                    guards = inputs[branch] | guards
            case Project():
                self._add_definitions(operator.definitions, guards)
            case Filter():
                return {probe: self._add_filter(operator, probe, guard) for probe, guard in guards.items()}
            case Aggregate() | TopK() | Window():
                for probe in guards:
                    for operand in operator.operands:
                        probe.add_key(operand)
                if isinstance(operator, Aggregate) and len(probes := list(inputs[operator.child])) == 1:
                    probes[0].add_counted_keys([key for key in operator.keys if key.width < self.max_width < math.inf])
        return guards

    def _add_definitions(self, definitions: Mapping[Attribute, Expression], guards: _Guards) -> None:
        for probe, guard in guards.items():
            for result, value in definitions.items():
                if result not in probe.available and self._is_measurable(value, guard, probe):
                    probe.add_definition(result, value, guard)

    def _add_filter(self, operator: Filter, probe: Probe, guard: Expression) -> Expression:
        """Measures each predicate on the rows that pass those before it, so correlated ones multiply correctly."""
        columns: list[Attribute] = []
        for predicate in sorted(operator.predicates, key=estimate_input_width):
            if self._is_measurable(predicate, guard, probe):
                result = Attribute(self.context.allocate_id(), "passes", BOOLEAN, 1)
                probe.add_definition(result, predicate, guard)
                probe.predicates.setdefault(predicate, (guard, result))
                guard = result
                columns += probe.find_dependencies([predicate])[0]
        share = math.prod(self.context.sampled_selectivities.get(predicate, 1) for predicate in operator.predicates)
        if operator.child is probe.scan and share < _MAX_SELECTIVE_SHARE:
            columns += probe.scan.outputs
        columns = [column for column in columns if thresholds.WIDE_VALUE_BYTES <= column.width < self.max_width]
        probe.guards |= {column: guard for column in columns if column in probe.available}
        probe.filtered_columns = set(columns) if operator.child is probe.scan else probe.filtered_columns - set(columns)
        return guard

    def _is_measurable(self, value: Expression, guard: Expression, probe: Probe) -> bool:
        is_row_function = set() < find_attributes(value) <= probe.available
        has_effects = contains_python_call(value) or is_volatile(value)
        has_narrow_input = isinstance(value, Attribute) or estimate_input_width(value) < self.max_width
        return (
            is_row_function
            and has_narrow_input
            and not has_effects
            and len(probe.find_dependencies([value, guard])[1]) <= _MAX_DEFINITION_COUNT
            and not any(_is_unbounded(call) or _is_quadratic(call) for call in walk_expression(value))
        )


def _is_quadratic(call: Expression) -> bool:
    """Whether the time of one call may grow with the product of the lengths of two values in the row."""
    if not isinstance(call, Call) or call.name not in _QUADRATIC_FUNCTIONS:
        return False
    return sum(bool(find_attributes(argument)) for argument in call.arguments) > 1


def _is_unbounded(call: Expression) -> bool:
    """Whether a number in the row may set the result's size, as in repeat or range. No timeout interrupts a call."""
    if not isinstance(call, Call) or get_fixed_width(call.type) or get_properties(call).failure != "any":
        return False
    return any(argument.type in INTEGER_TYPES and find_attributes(argument) for argument in call.arguments)
