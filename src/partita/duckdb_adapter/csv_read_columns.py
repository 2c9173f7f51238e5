"""Finds the columns that DuckDB reads from a CSV file with ignore_errors. It drops a row if one of them is invalid."""

from collections.abc import Iterator, Mapping
from itertools import dropwhile
from typing import Any

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.csv_cast_bounds import walk_plan
from partita.duckdb_adapter.csv_casts import TABLE_ONLY_OPTIMIZERS, has_variable_condition, is_constant_variable
from partita.duckdb_adapter.types import Json
from partita.ir.context import PlanContext
from partita.ir.expressions import find_attributes
from partita.ir.operators import Filter, Operator, Scan, find_path, walk_operators
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.plan import Source

_DISABLED_OPTIMIZERS = (*TABLE_ONLY_OPTIMIZERS, "top_n_window_elimination")
"""Over a table, the last one moves the columns that a QUALIFY only returns to a second scan."""
_IMPLICIT_COMPARISON_TYPES = ("COMPARE_IN", "COMPARE_NOT_IN", "COMPARE_BETWEEN", "COMPARE_NOT_BETWEEN")


def find_read_columns(query: str, sources: Mapping[str, Source], binder: Binder) -> dict[int, frozenset[str]]:
    """Returns the names of the stored columns in DuckDB's optimized plan, by the table index of the bound scan.

    A scan that DuckDB removes is absent.
    """
    sources = {name: source for name, source in sources.items() if source.skips_invalid_rows}
    if not sources:
        return {}
    (bound_plan,) = binder.serialize_plan(query)["plans"]
    bound_indexes = dict(_list_scans(bound_plan, sources)).keys()
    if bound_indexes and (has_variable_condition(bound_plan) or _has_implicit_variable_condition(bound_plan)):
        raise UnsupportedQueryError(
            "With ignore_errors, a condition on a variable from a table alone",
            "the value of a variable decides which columns DuckDB reads, and so which rows it drops",
            "store the rows of the CSV file in a table first",
        )
    try:
        read_names = dict(_list_scans(binder.optimize_query(query, _DISABLED_OPTIMIZERS), sources))
        if not read_names.keys() <= bound_indexes:
            # Over a table DuckDB copies a CTE for each reader, under new indexes. It cannot copy a CSV scan.
            plan = binder.optimize_query(query, (*_DISABLED_OPTIMIZERS, "cte_inlining"))
            read_names = dict(_list_scans(plan, sources))
    except PlanningError:  # DuckDB cannot serialize every optimized plan.
        return {}
    return read_names


def refuse_extra_columns(root: Operator, context: PlanContext) -> Operator:
    """Refuses a pruned plan that would drop the rows with an invalid value in a column that DuckDB does not read."""
    for scan in walk_operators(root):
        if not isinstance(scan, Scan) or scan.checked_names is None:
            continue
        # A task simplifies the filters of its scan as DuckDB does, for example true OR a > 0.
        readers = dropwhile(lambda operator: isinstance(operator, Filter), find_path(root, scan)[1:])
        used = find_attributes(*root.attributes, *(operand for reader in readers for operand in reader.operands))
        typed_names = {column.name for column in scan.source.columns if column.type != "VARCHAR"}
        typed_names -= {*scan.checked_names, *scan.source.generated_column_names}
        for attribute in (item for item in scan.outputs if item.name in typed_names and item in used):
            raise UnsupportedQueryError(
                f"With ignore_errors, this use of the column {attribute.name} of {scan.source.description}",
                "it cannot affect the result, so DuckDB keeps the rows in which that column is invalid",
                "remove the expression, join or ORDER BY that names it, or read it as VARCHAR",
            )
    return root


def _has_implicit_variable_condition(node: Any) -> bool:
    """Whether an IN or BETWEEN compares a variable with a constant, in an expression whose columns can be invalid."""
    match node:
        case {"expression_class": _}:
            items = list(_walk_expressions(node))
            comparisons = (item["children"] for item in items if item["type"] in _IMPLICIT_COMPARISON_TYPES)
            pairs = ([value, other] for value, *others in comparisons for other in others)
            column_types = {item["return_type"]["id"] for item in items if item["type"] == "BOUND_REF"}
            return bool(column_types - {"VARCHAR"}) and any(map(is_constant_variable, pairs))
        case dict() | list():
            return any(map(_has_implicit_variable_condition, node.values() if isinstance(node, dict) else node))
    return False


def _walk_expressions(node: Any) -> Iterator[Json]:
    if isinstance(node, dict) and "expression_class" in node:
        yield node
    if isinstance(node, dict | list):
        for child in node.values() if isinstance(node, dict) else node:
            yield from _walk_expressions(child)


def _list_scans(plan: Json, sources: Mapping[str, Source]) -> Iterator[tuple[int, frozenset[str]]]:
    """Yields the table index and the stored columns of each scan of sources."""
    for scan in (node for node in walk_plan(plan) if node["type"] == "LOGICAL_GET"):
        if source := sources.get((scan.get("function_data") or {}).get("table", "")):
            indexes = {column["index"] for column in scan["column_indexes"]}
            names = {column.name for index, column in enumerate(source.columns) if index in indexes}
            yield scan["table_index"], frozenset(names - set(source.generated_column_names))
