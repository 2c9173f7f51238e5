"""Finds the values of a job's variables for which DuckDB would read a CSV file differently than the plan does.

DuckDB folds a variable like a constant. It removes x + 0 and x * 1, which can leave a cast for the reader to apply to
the text. It replaces an operator on NULL, which can remove a column from a scan with ignore_errors.
"""

import re
import sys
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager
from itertools import product
from math import prod
from typing import Any, NamedTuple

from partita.duckdb_adapter import bound_plan as bound
from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.bound_expressions import VARIABLE_PREFIX
from partita.duckdb_adapter.bound_query import BoundQuery, VariableGuard
from partita.duckdb_adapter.csv_cast_bounds import CastBounds, walk_plan
from partita.duckdb_adapter.csv_casts import (
    TABLE_ONLY_OPTIMIZERS,
    calls_volatile_function,
    contains_column_cast,
    find_reader_casts,
    is_constant_variable,
)
from partita.duckdb_adapter.csv_read_columns import find_read_columns
from partita.duckdb_adapter.types import Json
from partita.ir.types import INTEGER_TYPES
from partita.model.errors import PlanningError
from partita.model.plan import Source

Assumption = Callable[[Mapping[int, int | None]], AbstractContextManager[None]]
"""Gives variables constant values, by the indexes of their table queries."""
_SIMPLIFIED_VALUES = {"+": (0,), "-": (0,), "*": (0, 1), "//": (0, 1)}
_INTEGER_NAMES = frozenset(map(str, INTEGER_TYPES))
_VARIABLE_NAME = re.compile(rf"{VARIABLE_PREFIX}(\d+)")
_MAX_PROBE_COUNT = 64


class _Operand(NamedTuple):
    """A maximal expression of variables and constants."""

    expression: Json
    variable_indexes: tuple[int, ...]
    values: tuple[int | None, ...]
    """Those for which DuckDB simplifies its parent."""
    is_variable: bool
    """It has one of these values only if its variable has."""


def find_variable_guards(
    sql: str, query: BoundQuery, sources: Mapping[str, Source], binder: Binder, assume_values: Assumption
) -> tuple[VariableGuard, ...]:
    """query is the binding of sql. DuckDB optimizes sql again for each value that could change its plan."""
    sources = {name: source for name, source in sources.items() if source.casts_text or source.skips_invalid_rows}
    if not sources:
        return ()
    (plan,) = binder.serialize_plan(sql)["plans"]
    scanned_sources = [sources[name] for name in _list_scans(plan, sources).values()]
    select_lists = _list_select_lists(plan)
    has_cast = contains_column_cast(select_lists) or any(_may_be_column_cast(x) for xs in select_lists for x in xs)
    if not any(source.skips_invalid_rows or has_cast for source in scanned_sources):
        return ()

    def changes_reads(values: Mapping[int, int | None]) -> bool:
        with assume_values(values):
            return not _has_equal_reads(sql, query, sources, binder)

    def may_get_cast_list(values: Mapping[int, int | None]) -> bool:
        with assume_values(values):
            return _may_get_cast_list(sql, binder)

    operands = list(_list_operands(plan))
    # A NULL can prune the item that keeps a list from consisting of casts.
    null_values = [{i: None} for i in {index for item in operands for index in item.variable_indexes}]
    may_cast = has_cast and any(map(may_get_cast_list, [{}, *null_values]))
    unsafe_values = _find_unsafe_values(operands, changes_reads, may_cast)
    # No probe can tell which value of its variables makes another expression 0 or 1.
    cast_operands = list(_list_operands(select_lists)) if may_cast else []
    guards = {}
    for item in operands:
        if item.is_variable:
            values = tuple(value for value in item.values if (*item.variable_indexes, value) in unsafe_values)
        else:
            found_values = {value for index, value in unsafe_values if index in item.variable_indexes}
            is_number_unsafe = item in cast_operands or bool(found_values - {None})
            values = tuple(value for value in item.values if (found_values if value is None else is_number_unsafe))
        if values:
            expression: Any = bound.decode_node(item.expression, bound.Expression)  # type: ignore[arg-type]
            guards[str(item)] = VariableGuard(expression, item.variable_indexes, values)
    return tuple(guards.values())


def _find_unsafe_values(
    operands: list[_Operand], changes_reads: Callable[[Mapping[int, int | None]], bool], may_cast: bool
) -> set[tuple[int, int | None]]:
    """Returns a variable and its value from each combination for which changes_reads is true."""
    candidates: dict[int, dict[int | None, None]] = {}
    for item in operands:
        for index in item.variable_indexes:
            candidates.setdefault(index, {}).update(dict.fromkeys(item.values))
    choices = [[(index, value) for value in values] for index, values in candidates.items()]
    if prod(len(pairs) + 1 for pairs in choices) > _MAX_PROBE_COUNT:
        return {pair for pairs in choices for pair in pairs if may_cast or pair[1] is None}
    unsafe_values: set[tuple[int, int | None]] = set()
    combinations = ([pair for pair in pairs if pair] for pairs in product(*([None, *pairs] for pairs in choices)))
    for pairs in sorted(filter(None, combinations), key=len):
        if unsafe_values.isdisjoint(pairs) and changes_reads(dict(pairs)):
            unsafe_values.add(pairs[0])
    return unsafe_values


def _has_equal_reads(sql: str, query: BoundQuery, sources: Mapping[str, Source], binder: Binder) -> bool:
    """Ignores a scan that DuckDB removes, because it returns no row."""
    csv_sources = {name: source for name, source in sources.items() if source.casts_text}
    try:
        casts = find_reader_casts(sql, csv_sources, binder, CastBounds(0, sys.maxsize))
        if any(query.read_columns.get(i) != names for i, names in find_read_columns(sql, sources, binder).items()):
            return False
        changed_indexes = {
            i for i in {*casts, *query.reader_casts} if casts.get(i, {}) != query.reader_casts.get(i, {})
        }
        return not changed_indexes or changed_indexes.isdisjoint(
            _list_scans(binder.optimize_query(sql, (*TABLE_ONLY_OPTIMIZERS, "cte_inlining")), sources)
        )
    except PlanningError:
        return False


def _may_get_cast_list(sql: str, binder: Binder) -> bool:
    """Whether the removal of x + 0 and x * 1 can leave a select list of only casts and columns, as a reader needs."""
    try:
        plan = binder.optimize_query(sql, TABLE_ONLY_OPTIMIZERS)
    except PlanningError:
        return True
    return any(
        any(map(_may_be_column_cast, items))
        and all(_simplify_item(item)["type"] in ("BOUND_REF", "OPERATOR_CAST") for item in items)
        for items in _list_select_lists(plan)
    )


def _may_be_column_cast(item: Json) -> bool:
    item = _simplify_item(item)
    if item["type"] != "OPERATOR_CAST":
        return False
    return _simplify_item(item["children"][0])["type"] == "BOUND_REF" or _may_be_column_cast(item["children"][0])


def _simplify_item(item: Json) -> Json:
    """Removes the outer integer operators that have an operand of variables."""
    match item:
        case {"qname": {"path": [*_, name]}, "return_type": {"id": type_name}, "children": [left, right]} if (
            name in _SIMPLIFIED_VALUES and type_name in _INTEGER_NAMES
        ):
            if is_constant_variable(left) != is_constant_variable(right):
                return _simplify_item(right if is_constant_variable(left) else left)
    return item


def _list_select_lists(plan: Json) -> list[list[Json]]:
    return [node["expressions"] for node in walk_plan(plan) if node["type"] == "LOGICAL_PROJECTION"]


def _list_scans(plan: Json, sources: Mapping[str, Source]) -> dict[int, str]:
    """Returns the names of sources by the table indexes of their scans."""
    scans = (node for node in walk_plan(plan) if node["type"] == "LOGICAL_GET")
    names = {scan["table_index"]: (scan.get("function_data") or {}).get("table", "") for scan in scans}
    return {index: name for index, name in names.items() if name in sources}


def _list_operands(node: Any, simplified_values: tuple[int, ...] = ()) -> Iterator[_Operand]:
    match node:
        case list():
            for child in node:
                yield from _list_operands(child, simplified_values)
        case {"expression_class": "BOUND_AGGREGATE" | "BOUND_WINDOW" | "BOUND_UNNEST"}:  # Never folded to a constant.
            yield from _list_operands(list(node.values()))
        case {"expression_class": _} if is_constant_variable(node) and not calls_volatile_function(node):
            indexes = tuple(dict.fromkeys(map(int, _VARIABLE_NAME.findall(str(node)))))
            yield _Operand(node, indexes, (None, *simplified_values), _is_variable(node, bool(simplified_values)))
        case {"qname": {"path": [*_, name]}, "return_type": {"id": type_name}, "children": children} if (
            name in _SIMPLIFIED_VALUES and type_name in _INTEGER_NAMES
        ):
            yield from _list_operands(children, _SIMPLIFIED_VALUES[name])
        case dict():
            yield from _list_operands(list(node.values()))


def _is_variable(node: Json, must_be_integer: bool) -> bool:
    """Whether node is a placeholder under casts. The innermost of those has the type BIT."""
    if node["type"] != "OPERATOR_CAST" or node["function_data"]["try_cast"]:
        return False
    if (type_name := node["return_type"]["id"]) == "BIT":
        return True
    return (type_name in _INTEGER_NAMES or not must_be_integer) and _is_variable(node["children"][0], must_be_integer)
