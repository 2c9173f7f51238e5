"""Evaluates the filters and projections of several readers in one pass over their common rows."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from partita.duckdb_adapter.function_properties import can_fail, is_volatile
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    FALSE,
    NULL,
    Attribute,
    Expression,
    build_case,
    build_cast,
    build_coalesce,
    build_infix,
    build_total_predicate,
    find_attributes,
    substitute_attributes,
)
from partita.ir.operators import Filter, Operator, Project, extend_operator, filter_operator
from partita.ir.sharing import calls_python
from partita.ir.widths import estimate_input_width
from partita.model import thresholds
from partita.optimizer.logical.push_filters import find_failing_operands

Guard = tuple[Attribute, ...]
"""The symbols of predicates, in the order of their evaluation. It selects the rows that meet all of them."""


@dataclass(frozen=True)
class ReaderRows:
    guard: Guard
    symbols: Mapping[Attribute, Attribute]
    """For each attribute of the reader."""


class MergedSteps:
    """A symbol is an input attribute, or stands for an expression over symbols. Equal expressions share one.

    A symbol that can fail or that reads a wide value is evaluated at most once for each row, and only for the rows that
    pass the preceding filters of a reader that needs it. That includes every call of a Python function.
    """

    def __init__(self, context: PlanContext) -> None:
        self._context = context
        self._symbols: dict[Expression, Attribute] = {}
        self._expressions: dict[Attribute, Expression] = {}
        self._failing_symbols: set[Attribute] = set()
        self._values: dict[Attribute, dict[Guard, Attribute]] = defaultdict(dict)
        """For each symbol, the attributes that hold its value in the rows of a guard."""
        self._conditions: dict[Guard, Attribute] = {}
        self._depths: dict[Attribute, int] = {}
        self._definitions_by_depth: dict[int, dict[Attribute, Expression]] = defaultdict(dict)

    def add_reader(self, inputs: Mapping[Attribute, Attribute], steps: Sequence[Filter | Project]) -> ReaderRows:
        """inputs has the common attribute for each one that the lowest step reads."""
        symbols, predicates = dict(inputs), list[Attribute]()
        for step in steps:
            if isinstance(step, Filter):
                predicates += [self._intern(substitute_attributes(p, symbols), None) for p in step.predicates]
            else:
                symbols |= {a: self._intern(substitute_attributes(v, symbols), a) for a, v in step.definitions.items()}
        return ReaderRows(tuple(sorted(dict.fromkeys(predicates), key=self._failing_symbols.__contains__)), symbols)

    def compute_condition(self, guard: Guard) -> Attribute:
        """Returns an attribute that is never NULL. guard must not be empty."""
        if guard not in self._conditions:
            earlier = [self.compute_condition(guard[:-1])] if guard[:-1] else []
            condition = build_infix("AND", [*earlier, self.compute_value(guard[-1], guard[:-1])])
            value = build_coalesce([condition, FALSE])
            self._conditions[guard] = self._define(self._context.create_attribute("is_selected", value), value)
        return self._conditions[guard]

    def compute_value(self, symbol: Attribute, guard: Guard) -> Attribute:
        """Returns an attribute that holds the value of symbol in the rows of guard."""
        if symbol not in self._expressions:
            return symbol
        expression, values = self._expressions[symbol], self._values[symbol]
        for known_guard, attribute in values.items():
            if set(known_guard) <= set(guard):
                return attribute
        inputs = sorted(find_attributes(expression), key=lambda attribute: attribute.id)
        value = substitute_attributes(expression, {item: self.compute_value(item, guard) for item in inputs})
        if _is_costly(expression):
            branches: list[tuple[Expression, Expression]] = [(self.compute_condition(g), a) for g, a in values.items()]
            if guard:
                branches.append((self.compute_condition(guard), value))
                value = build_cast(NULL, value.type)
            value = build_case(branches, value) if branches else value
        values[guard] = self._define(self._context.copy_attribute(symbol), value)
        return values[guard]

    def filter_rows(self, rows: Operator, guards: Sequence[Guard]) -> Operator:
        """Removes the rows that predicates on input attributes exclude from all guards.

        A costly predicate is repeated here only if it may be the guard of an expression in rows that can fail.
        """
        alternatives = []
        for guard in guards:
            predicates = [
                build_total_predicate(predicate) if can_fail(predicate) else predicate
                for predicate in map(self._inline_predicate, guard)
                if find_attributes(predicate).isdisjoint(self._expressions)
                and not (is_volatile(predicate) or calls_python(Filter(rows, (predicate,))))
                and (any(find_failing_operands(rows)) or not _is_costly(predicate))
            ]
            if not predicates:
                return rows
            alternatives.append(build_infix("AND", predicates))
        return filter_operator(rows, [build_infix("OR", alternatives)])

    def extend_rows(self, rows: Operator) -> Operator:
        """Adds the attributes that have been computed."""
        for _, definitions in sorted(self._definitions_by_depth.items()):
            rows = extend_operator(rows, definitions)
        return rows

    def _inline_predicate(self, symbol: Attribute) -> Expression:
        """Substitutes one level of definitions, because each further one could double the size."""
        return substitute_attributes(self._expressions.get(symbol, symbol), self._expressions)

    def _intern(self, expression: Expression, result: Attribute | None) -> Attribute:
        if isinstance(expression, Attribute):
            return expression
        if expression not in self._symbols:
            context = self._context
            symbol = context.copy_attribute(result) if result else context.create_attribute("predicate", expression)
            self._symbols[expression], self._expressions[symbol] = symbol, expression
            if can_fail(expression) or self._failing_symbols & find_attributes(expression):
                self._failing_symbols.add(symbol)
        return self._symbols[expression]

    def _define(self, attribute: Attribute, value: Expression) -> Attribute:
        self._depths[attribute] = 1 + max((self._depths.get(item, 0) for item in find_attributes(value)), default=0)
        self._definitions_by_depth[self._depths[attribute]][attribute] = value
        return attribute


def _is_costly(expression: Expression) -> bool:
    return can_fail(expression) or estimate_input_width(expression) >= thresholds.WIDE_VALUE_BYTES
