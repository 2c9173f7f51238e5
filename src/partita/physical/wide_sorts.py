"""Divides a stage's SQL at its windows and limits, so that a task can sort references in place of wide values."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import TypeGuard

from partita.duckdb_adapter.function_properties import is_merge_sortable, is_volatile
from partita.duckdb_adapter.function_registry import get_properties
from partita.duckdb_adapter.printer import Select, build_select
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    NULL,
    AggregateCall,
    Attribute,
    Expression,
    SortKey,
    WindowCall,
    build_case,
    build_cast,
    build_null_test,
    build_sort_key,
    contains_python_call,
    find_attributes,
)
from partita.ir.operators import Operator, Project, TopK, Window
from partita.ir.types import BLOB, VARCHAR, DataType, ListType, ScalarType, contains_type, get_fixed_width
from partita.ir.widths import is_wide_text
from partita.model import thresholds
from partita.model.plan import Column, WideSort
from partita.physical.opaque_columns import is_value_selection

_VALUE_ARGUMENT_INDEXES = (0, 2)
"""The arguments that a call may return: its value, and the default of lag or lead."""
_NULLS_LAST_SELECTIONS = ("arg_max_nulls_last", "arg_min_nulls_last")
_RANK_PLACEHOLDER = Attribute(0, "rank", BLOB, 8)


def walk_stage(operator: Operator, is_input: Callable[[Operator], bool]) -> Iterator[Operator]:
    """Yields the operators above the stage's inputs, children first."""
    if not is_input(operator):
        for child in operator.children:
            yield from walk_stage(child, is_input)
        yield operator


def is_large_limit(operator: Operator) -> bool:
    """Whether operator is an ordered LIMIT of many rows, which DuckDB holds in a heap that cannot spill."""
    if not isinstance(operator, TopK) or operator.keys or not operator.orders:
        return False
    return operator.count + operator.offset > thresholds.MAX_SMALL_LIMIT_ROW_COUNT


def find_sorted_operands(steps: Iterable[Operator]) -> set[Attribute]:
    """Returns the wide attributes that a narrow query would sort, because one of steps (children first) reads them."""
    carried, operands = set[Attribute](), set[Attribute]()
    for step in steps:
        carried |= find_carried_attributes(step)
        values = step.definitions.values() if isinstance(step, Project) else step.operands
        operands |= carried & find_attributes(*values)
    return operands


def find_carried_attributes(operator: Operator) -> set[Attribute]:
    """Returns the wide attributes that operator sorts without inspecting more than the order of their values."""
    is_sort = isinstance(operator, Window) or (isinstance(operator, TopK) and operator.keys) or is_large_limit(operator)
    if not is_sort or any(contains_type(attribute.type, ScalarType.VARIANT) for attribute in operator.attributes):
        return set()
    wide_attributes = {attribute for attribute in operator.children[0].attributes if _is_wide(attribute, operator)}
    sort = _replace_wide_operands(operator, lambda *_: NULL, lambda _: _RANK_PLACEHOLDER)
    return wide_attributes - find_attributes(*sort.operands)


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

    def define_reference(value: Expression, data_type: DataType) -> Expression:
        if value in carried and value.type == data_type:
            return value
        attribute = context.create_attribute("value", cast := build_cast(value, data_type))
        definitions[attribute] = cast
        return attribute

    def define_rank(key: SortKey) -> Attribute:
        if key not in ranks:
            ranks[key] = context.create_attribute("rank", sort_key := build_sort_key([key]))
            definitions[ranks[key]] = sort_key
        return ranks[key]

    sort = _replace_wide_operands(operator, define_reference, define_rank)
    rows = Project(child, (*child.attributes, *definitions), definitions)
    sort = sort.replace_children([rows])
    input_references = {*carried, *definitions}.difference(ranks.values())
    calls = operator.calls if isinstance(operator, Window) else {}
    references = {*carried, *(result for result, call in calls.items() if _selects_wide_value(call))}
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
        tuple(result.sql for result, call in calls.items() if _lists_wide_text(call)),
    )


def _is_wide(attribute: Attribute, operator: Operator) -> bool:
    """A limit ignores the estimate, which can be far too low for computed values."""
    if is_large_limit(operator):
        return not get_fixed_width(attribute.type)
    return attribute.width >= thresholds.WIDE_VALUE_BYTES


def _is_text_extremum(function: AggregateCall) -> bool:
    return function.name in ("min", "max") and len(function.arguments) == 1 and _is_wide_text(function.arguments[0])


def _is_wide_text(value: Expression) -> TypeGuard[Attribute]:
    return isinstance(value, Attribute) and is_wide_text(value)


def _selects_wide_value(call: WindowCall) -> bool:
    """Whether the result of call is one of its wide arguments. A task evaluates those for every row."""

    def is_stored(value: Expression) -> bool:
        is_constant = not find_attributes(value) and not is_volatile(value) and not contains_python_call(value)
        return is_constant or isinstance(value, Attribute)

    function, value = call.function, next(iter(call.function.arguments), None)
    if any(function.enclosure) or not isinstance(value, Attribute) or value.width < thresholds.WIDE_VALUE_BYTES:
        return False
    if is_value_selection(call):
        return all(map(is_stored, function.arguments[2:]))
    is_selection = _is_selection(function) and not function.is_distinct
    return value.type == call.type and (is_selection or _is_text_extremum(function))


def _lists_wide_text(call: WindowCall) -> bool:
    """Whether call returns a list of wide text from its first argument, as arg_max(text, key, n) does."""
    function = call.function
    if not _is_selection(function) or function.is_distinct or any(function.enclosure):
        return False
    return _is_wide_text(value := function.arguments[0]) and call.type == ListType(value.type)


def _is_selection(function: AggregateCall) -> bool:
    """The registry's selections skip rows with a NULL key, so they exclude the functions that sort those last."""
    return get_properties(function).selection is not None or function.name in _NULLS_LAST_SELECTIONS


def _replace_wide_operands(
    operator: Operator,
    define_reference: Callable[[Expression, DataType], Expression],
    define_rank: Callable[[SortKey], Attribute],
) -> Operator:
    """Replaces the wide values that operator returns by references, and the wide text that it compares by ranks."""

    def replace_key(key: SortKey) -> SortKey:
        key_type = key.attribute.type
        can_rank = is_merge_sortable(key_type) if is_large_limit(operator) else key_type in (VARCHAR, BLOB)
        return SortKey(define_rank(key)) if can_rank and _is_wide(key.attribute, operator) else key

    def replace_compared_value(value: Expression) -> Expression:
        if not _is_wide_text(value):
            return value
        reference = define_reference(value, value.type)
        return build_case([(build_null_test(reference, is_null=True), NULL)], define_rank(SortKey(value)))

    def replace_call(call: WindowCall) -> WindowCall:
        function, arguments = call.function, list(call.function.arguments)
        if _selects_wide_value(call):
            if _is_text_extremum(function):
                function, arguments = replace(function, name=f"arg_{function.name}", is_distinct=False), arguments * 2
            arguments = [
                define_reference(argument, call.type) if index in _VALUE_ARGUMENT_INDEXES else argument
                for index, argument in enumerate(arguments)
            ]
        elif _lists_wide_text(call):
            arguments[0] = define_reference(arguments[0], arguments[0].type)
        # With DISTINCT, DuckDB requires the function's order keys to be among its arguments.
        if not (function.is_distinct and function.orders):
            if function.name == "count" and arguments:
                arguments[0] = replace_compared_value(arguments[0])
            elif _is_selection(function) and len(arguments) > 1:
                arguments[1] = replace_compared_value(arguments[1])
            function = replace(function, orders=tuple(map(replace_key, function.orders)))
        function = replace(function, arguments=tuple(arguments))
        return replace(call, function=function, orders=tuple(map(replace_key, call.orders)))

    assert isinstance(operator, Window | TopK)
    keys = tuple(replace_key(SortKey(key)).attribute for key in operator.keys)
    if isinstance(operator, TopK):
        return replace(operator, keys=keys, orders=tuple(map(replace_key, operator.orders)))
    return replace(operator, keys=keys, calls={result: replace_call(call) for result, call in operator.calls.items()})


def _select_attributes(operator: Operator, relation: str) -> Select:
    return Select({attribute: attribute.sql for attribute in operator.attributes}, relation)


def _describe_columns(attributes: Sequence[Attribute], context: PlanContext) -> tuple[Column, ...]:
    return tuple(Column(attribute.sql, context.engine.format_type(attribute.type)) for attribute in attributes)
