"""Joins a variable that the job computes to the inputs whose columns a condition combines it with.

An operand such as b.id + getvariable('step') then reads one input, so it can be a join key.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace
from functools import reduce

from partita.duckdb_adapter.bound_expressions import COMPARISON_OPERATORS, refuse_construct
from partita.duckdb_adapter.bound_query import GUARD_FUNCTION_NAME, VariableGuard
from partita.duckdb_adapter.function_properties import can_fail, is_volatile
from partita.duckdb_adapter.lowering.relation import Relation
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    NULL,
    TRUE,
    Attribute,
    Call,
    Expression,
    build_call,
    build_cast,
    build_coalesce,
    build_formula,
    build_string,
    build_total_predicate,
    contains_python_call,
    find_attributes,
    split_conjuncts,
    substitute_attributes,
)
from partita.ir.operators import Filter, Join, Operator, Project, filter_operator
from partita.ir.sharing import make_repeatable, share_operator
from partita.ir.types import BOOLEAN, VARCHAR, ListType, ScalarType


def add_variable_guard(
    tables: Mapping[int, Relation], guard: VariableGuard, used_indexes: Collection[int], context: PlanContext
) -> dict[int, Relation]:
    """Returns tables with guard in the variables at used_indexes. It is shared, so it also precedes an empty scan."""
    indexes = [item.query_index for item in guard.variables if item.query_index in used_indexes]
    if not (values := {index: tables[index].copy(context) for index in indexes}):
        return dict(tables)
    # The planner only binds and samples the call. Each task defines the function.
    context.engine.run_statement(f"CREATE OR REPLACE TEMP MACRO {GUARD_FUNCTION_NAME}(query, texts) AS NULL::VARCHAR")
    texts = [
        build_formula(item.text_template, values[item.query_index].attributes, VARCHAR)
        if item.query_index in values
        else build_cast(NULL, VARCHAR)
        for item in guard.variables
    ]
    arguments = build_string(guard.encoded_query), build_call("list_value", texts, ListType(VARCHAR))
    rows = reduce(lambda left, right: Join(left, right, "inner"), (value.operator for value in values.values()))
    # error() returns NULL for a NULL message.
    error = build_call("error", [build_call(GUARD_FUNCTION_NAME, arguments, VARCHAR)], ScalarType.NULL)
    rows = Filter(rows, (build_coalesce([build_cast(error, BOOLEAN), TRUE]),))
    checked = share_operator(Project(rows, tuple(value.attributes[0] for value in values.values()), {}), context)
    return {
        **tables,
        **{i: Relation(Project(checked, item.attributes, {}), item.columns) for i, item in values.items()},
    }


def join_condition_variables(operator: Operator, values: dict[Attribute, Relation], context: PlanContext) -> Operator:
    """The conditions of operator read the keys of values, each of which stands for the result of its one-row query."""
    values = {key: _guard_value(value, operator, context) for key, value in values.items()}
    is_inner = not isinstance(operator, Join) or operator.kind == "inner"
    joiner = _VariableJoiner(list(operator.children), values, context, is_inner)
    match operator:
        case Filter():
            operator = replace(operator, predicates=joiner.rewrite_conditions(operator.predicates))
        case Join():
            operator = replace(
                operator,
                conditions=joiner.rewrite_conditions(operator.conditions),
                in_comparisons=joiner.rewrite_conditions(operator.in_comparisons),
                asof_condition=operator.asof_condition and joiner.rewrite_condition(operator.asof_condition),
            )
        case _:
            raise refuse_construct("A variable from a table at this point")
    return operator.replace_children(joiner.children)


def _guard_value(value: Relation, operator: Operator, context: PlanContext) -> Relation:
    """A filter on the variable alone may guard a cast of it, so it applies to every copy."""
    predicates = operator.predicates if isinstance(operator, Filter) else ()
    guards = [
        build_total_predicate(term) if can_fail(term) else term
        for predicate in predicates
        for term in split_conjuncts(predicate)
        if find_attributes(term) == set(value.attributes) and not (is_volatile(term) or contains_python_call(term))
    ]
    return replace(value, operator=filter_operator(make_repeatable(value.operator, context), guards))


@dataclass
class _VariableJoiner:
    children: list[Operator]
    values: dict[Attribute, Relation]
    context: PlanContext
    is_inner: bool
    """Otherwise a comparison of variables stays a condition, which only rows with equal keys evaluate."""
    _copies: dict[Attribute, Attribute] = field(default_factory=dict)
    """For the result of each joined copy of a query, its key in values."""

    def rewrite_conditions(self, conditions: tuple[Expression, ...]) -> tuple[Expression, ...]:
        return tuple(self.rewrite_condition(term) for condition in conditions for term in split_conjuncts(condition))

    def rewrite_condition(self, condition: Expression) -> Expression:
        if not isinstance(condition, Call) or condition.name not in COMPARISON_OPERATORS.values():
            return self._rewrite_value(condition, 0)
        is_filter = len(self.children) == 1
        column_sets = list(map(self._find_columns, condition.arguments))
        if (is_filter and not all(column_sets)) or not (self.is_inner or any(column_sets)):
            return self._rewrite_value(condition, 0)
        operands = (self._rewrite_value(value, 0 if is_filter else i) for i, value in enumerate(condition.arguments))
        return replace(condition, arguments=tuple(operands))

    def _find_columns(self, value: Expression) -> set[Attribute]:
        return set(find_attributes(value)) - self.values.keys()

    def _rewrite_value(self, value: Expression, default_index: int) -> Expression:
        """The variables go to the child that has the columns of value, or else to the child at default_index."""
        columns = self._find_columns(value)
        index = _find_child(self.children, columns)
        index = default_index if index is None else index
        for variable in (key for key in self.values if key in find_attributes(value)):
            self.children[index], result = self._join_variable(self.children[index], variable, columns)
            value = substitute_attributes(value, {variable: result})
        return value

    def _join_variable(
        self, rows: Operator, variable: Attribute, columns: set[Attribute]
    ) -> tuple[Operator, Attribute]:
        is_inner_join = isinstance(rows, Join) and rows.is_symmetric and not rows.domain
        if is_inner_join and (index := _find_child(list(rows.children), columns)) is not None:
            if not (index == 0 and (result := self._find_copy(rows.children[1], variable))):
                children = list(rows.children)
                children[index], result = self._join_variable(children[index], variable, columns)
                rows = rows.replace_children(children)
            return rows, result
        value = self.values[variable].copy(self.context)
        self._copies[value.attributes[0]] = variable
        return Join(rows, value.operator, "inner"), value.attributes[0]

    def _find_copy(self, operator: Operator, variable: Attribute) -> Attribute | None:
        """Returns the result of operator if that is a copy of the variable's query."""
        results = (item for item in operator.attributes if self._copies.get(item) == variable)
        return None if isinstance(operator, Join) else next(results, None)


def _find_child(children: list[Operator], columns: set[Attribute]) -> int | None:
    return next((index for index, child in enumerate(children) if set() < columns <= set(child.attributes)), None)
