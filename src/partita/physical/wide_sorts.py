"""Divides a stage's SQL at its windows, so that a task can sort references in place of wide values."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace

from partita.duckdb_adapter.function_properties import is_volatile
from partita.duckdb_adapter.printer import Select, build_select
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    NULL,
    Attribute,
    Expression,
    SortKey,
    WindowCall,
    build_cast,
    build_sort_key,
    contains_python_call,
    find_attributes,
)
from partita.ir.operators import Operator, Project, TopK, Window
from partita.ir.types import ScalarType, contains_type
from partita.ir.widths import is_wide_text
from partita.model import thresholds
from partita.model.plan import Column, WideSort
from partita.physical.opaque_columns import is_value_selection

_VALUE_ARGUMENT_INDEXES = (0, 2)
"""The arguments that a call may return: its value, and the default of lag or lead."""


def walk_stage(operator: Operator, is_input: Callable[[Operator], bool]) -> Iterator[Operator]:
    """Yields the operators above the stage's inputs, children first."""
    if not is_input(operator):
        for child in operator.children:
            yield from walk_stage(child, is_input)
        yield operator


def find_selected_attributes(operator: Operator) -> set[Attribute]:
    """Returns the wide attributes whose values the calls of a window return."""
    calls = _find_selecting_calls(operator).values()
    return find_attributes(*(call.function.arguments[0] for call in calls))


def find_carried_attributes(operator: Operator) -> set[Attribute]:
    """Returns the wide attributes that operator sorts without inspecting more than the order of their values."""
    is_sort = isinstance(operator, Window) or (isinstance(operator, TopK) and operator.keys)
    if not is_sort or any(contains_type(attribute.type, ScalarType.VARIANT) for attribute in operator.attributes):
        return set()
    wide_attributes = {a for a in operator.children[0].attributes if a.width >= thresholds.WIDE_VALUE_BYTES}
    operator = _replace_wide_orders(operator, lambda _: ())
    return wide_attributes - find_attributes(*_replace_values(operator, lambda _, call: NULL).operands)


def plan_wide_sorts(
    root: Operator, inputs: Mapping[Operator, Select], context: PlanContext
) -> tuple[tuple[WideSort, ...], Select]:
    """Returns the sorts in the order of their execution, and the Select of root over their results."""
    selects = dict(inputs)
    sorts: list[WideSort] = []
    for operator in walk_stage(root, inputs.__contains__):
        if find_carried_attributes(operator):
            sorts.append(sort := _describe_sort(operator, f"sort_{len(sorts)}", selects, context))
            selects[operator] = _select_attributes(operator, sort.relation)
    return tuple(sorts), build_select(root, selects.get)


def _describe_sort(
    operator: Operator, relation: str, inputs: Mapping[Operator, Select], context: PlanContext
) -> WideSort:
    child, carried = operator.children[0], find_carried_attributes(operator)
    definitions: dict[Attribute, Expression] = {}
    ranks: dict[SortKey, Attribute] = {}
    input_relation = f"{relation}_input"

    def define_reference(value: Expression, call: WindowCall) -> Expression:
        if value in carried and value.type == call.type:
            return value
        attribute = context.create_attribute("value", cast := build_cast(value, call.type))
        definitions[attribute] = cast
        return attribute

    def define_rank(key: SortKey) -> tuple[SortKey, ...]:
        if key not in ranks:
            ranks[key] = context.create_attribute("rank", sort_key := build_sort_key([key]))
            definitions[ranks[key]] = sort_key
        return (SortKey(ranks[key]),)

    sort = _replace_wide_orders(_replace_values(operator, define_reference), define_rank)
    rows = Project(child, (*child.attributes, *definitions), definitions)
    sort = sort.replace_children([rows])
    input_references = {*carried, *definitions}.difference(ranks.values())
    references = {*carried, *_find_selecting_calls(operator)}
    select = build_select(sort, lambda child: _select_attributes(rows, input_relation) if child is rows else None)
    return WideSort(
        relation,
        input_relation,
        build_select(rows, inputs.get).format_query([(a, a.sql) for a in rows.attributes]),
        _describe_columns(rows.attributes, context),
        tuple(a.sql for a in rows.attributes if a in input_references),
        select.format_query([(a, a.sql) for a in operator.attributes]),
        _describe_columns(operator.attributes, context),
        tuple(a.sql for a in operator.attributes if a in references),
        tuple(a.sql for a in ranks.values()),
    )


def _find_selecting_calls(operator: Operator) -> dict[Attribute, WindowCall]:
    """Returns the calls whose result is one of their wide arguments. A task evaluates those for every row."""

    def is_stored(value: Expression) -> bool:
        is_constant = not find_attributes(value) and not is_volatile(value) and not contains_python_call(value)
        return is_constant or isinstance(value, Attribute)

    return {
        result: call
        for result, call in (operator.calls if isinstance(operator, Window) else {}).items()
        if is_value_selection(call)
        and not any(call.function.enclosure)
        and isinstance(value := call.function.arguments[0], Attribute)
        and value.width >= thresholds.WIDE_VALUE_BYTES
        and all(map(is_stored, call.function.arguments[2:]))
    }


def _replace_values(operator: Operator, replace_value: Callable[[Expression, WindowCall], Expression]) -> Operator:
    if not isinstance(operator, Window):
        return operator
    calls = dict(operator.calls)
    for result, call in _find_selecting_calls(operator).items():
        arguments = tuple(
            replace_value(argument, call) if index in _VALUE_ARGUMENT_INDEXES else argument
            for index, argument in enumerate(call.function.arguments)
        )
        calls[result] = replace(call, function=replace(call.function, arguments=arguments))
    return replace(operator, calls=calls)


def _replace_wide_orders(operator: Operator, replace_key: Callable[[SortKey], tuple[SortKey, ...]]) -> Operator:
    def replace_keys(keys: Sequence[SortKey]) -> tuple[SortKey, ...]:
        groups = (replace_key(key) if is_wide_text(key.attribute) else (key,) for key in keys)
        return tuple(key for group in groups for key in group)

    def replace_orders(call: WindowCall) -> WindowCall:
        # With DISTINCT, DuckDB requires the function's order keys to be among its arguments.
        orders = call.function.orders if call.function.is_distinct else replace_keys(call.function.orders)
        return replace(call, function=replace(call.function, orders=orders), orders=replace_keys(call.orders))

    if not isinstance(operator, Window):
        return operator
    return replace(operator, calls={result: replace_orders(call) for result, call in operator.calls.items()})


def _select_attributes(operator: Operator, relation: str) -> Select:
    return Select({attribute: attribute.sql for attribute in operator.attributes}, relation)


def _describe_columns(attributes: Sequence[Attribute], context: PlanContext) -> tuple[Column, ...]:
    return tuple(Column(attribute.sql, context.engine.format_type(attribute.type)) for attribute in attributes)
