"""Finds the casts that DuckDB's type_pushdown optimizer hands to a CSV reader, which then casts the file's text.

That changes values: 1.005 becomes the DECIMAL 1.01 in the reader, and 1.00 by way of the detected DOUBLE. The optimizer
runs after most others, so its rule is applied to DuckDB's optimized plan over the tables that stand for the readers.
"""

import re
import sys
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

from partita.duckdb_adapter import bound_plan as bound
from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.bound_expressions import VARIABLE_PREFIX
from partita.duckdb_adapter.csv_cast_bounds import CastBounds, walk_plan
from partita.duckdb_adapter.function_registry import list_function_names
from partita.duckdb_adapter.types import Json, read_type
from partita.ir.types import DataType
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.plan import Source

TABLE_ONLY_OPTIMIZERS = (
    *("statistics_propagation", "late_materialization", "row_group_pruner", "sampling_pushdown"),
    *("scalar_fn_pushdown", "common_subplan", "window_self_join"),
)
"""These need statistics, row ids or a serializable scan, which a CSV reader lacks."""
_OPTIONAL_FILTER = re.compile(r"'(filter_type|name)': '\w*optional", re.IGNORECASE)
_IN_LIST = re.compile(r"'type': 'COMPARE_(NOT_)?IN'")
_VOLATILE_NAMES = list_function_names("random", "side_effect")


@dataclass(frozen=True)
class ReaderCast:
    keyword: str
    type: DataType


def find_reader_casts(
    query: str, csv_sources: Mapping[str, Source], binder: Binder, bounds: CastBounds | None
) -> dict[int, dict[int, ReaderCast]]:
    """Returns the casts by the table index of the scan, and by the index of the column in its table."""
    if not csv_sources:
        return {}
    (plan,) = binder.serialize_plan(query)["plans"]
    if bounds and any(source.generated_column_names for source in csv_sources.values()) and _filters_by_variable(plan):
        bounds = replace(bounds, max_scan_count=sys.maxsize)  # In EXPLAIN, no reader absorbs a filter on a placeholder.
    select_lists = [node["expressions"] for node in walk_plan(plan) if node["type"] == "LOGICAL_PROJECTION"]
    if bounds and any(str(items).count(VARIABLE_PREFIX) > 1 and _find_uniform_casts(items) for items in select_lists):
        bounds = replace(bounds, max_scan_count=sys.maxsize)  # In EXPLAIN, a repeated placeholder stops each cast.
    if bounds == CastBounds(0, 0):
        return {}
    # in_clause replaces a long IN list by a join, which stops a cast. A reader absorbs its file filters before that.
    casts = _find_optimized_casts(query, plan, csv_sources, binder, (*TABLE_ONLY_OPTIMIZERS, "in_clause"))
    if (
        any(casts.values())
        and _IN_LIST.search(str(select_lists))
        and casts != _find_optimized_casts(query, plan, csv_sources, binder, TABLE_ONLY_OPTIMIZERS)
    ):
        raise refuse_cast(
            "a CSV column", "a long IN list in a select list decides whether DuckDB casts the file's text"
        )
    counts = _count_cast_columns(plan, casts, csv_sources)
    bounds = bounds or CastBounds(0, 0)
    if any(is_constant_variable(item) for items in select_lists for item in items):
        bounds = replace(bounds, min_column_count=0)  # EXPLAIN takes the variable's placeholder for a cast.
    if sum(counts) < bounds.min_column_count or sum(map(bool, counts)) > bounds.max_scan_count:
        raise refuse_cast("a CSV column", "DuckDB's plan does not show whether it casts the file's text")
    return casts


def _filters_by_variable(plan: Json) -> bool:
    conditions = (node["expressions"] for node in walk_plan(plan) if node["type"] == "LOGICAL_FILTER")
    return VARIABLE_PREFIX in str(list(conditions))


def is_constant_variable(expression: Json | list[Json]) -> bool:
    return not _find_references(expression) and VARIABLE_PREFIX in str(expression)


def _count_cast_columns(
    plan: Json, casts: Mapping[int, Collection[int]], csv_sources: Mapping[str, Source]
) -> list[int]:
    """Returns the number of stored columns that each scan in casts converts."""
    scans = (node for node in walk_plan(plan) if node["type"] == "LOGICAL_GET" and node["table_index"] in casts)
    pairs = ((csv_sources[scan["function_data"]["table"]], casts[scan["table_index"]]) for scan in scans)
    return [
        sum(source.columns[i].name not in source.generated_column_names for i in indexes) for source, indexes in pairs
    ]


def _find_optimized_casts(
    query: str, plan: Json, csv_sources: Mapping[str, Source], binder: Binder, disabled_optimizers: Sequence[str]
) -> dict[int, dict[int, ReaderCast]]:
    def list_scan_indexes(plan: Json) -> list[int]:
        scans = (node for node in walk_plan(plan) if node["type"] == "LOGICAL_GET")
        return [s["table_index"] for s in scans if (s.get("function_data") or {}).get("table") in csv_sources]

    nodes, scan_indexes = list(walk_plan(plan)), list_scan_indexes(plan)
    cte_indexes = [node["cte_index"] for node in nodes if node["type"] == "LOGICAL_CTE_REF"]
    ctes = (node for node in nodes if node["type"] == "LOGICAL_MATERIALIZED_CTE")
    # To inline a CTE twice, DuckDB would have to serialize its reader.
    has_shared_reader = any(
        cte_indexes.count(c["table_index"]) > 1 and list_scan_indexes(c["children"][0]) for c in ctes
    )
    try:
        optimized = binder.optimize_query(query, (*disabled_optimizers, *["cte_inlining"] * has_shared_reader))
    except PlanningError:
        optimized = {}
    # The optimized plan is unavailable, or has copies of a scan, each of which may have other casts.
    if not optimized or not Counter(list_scan_indexes(optimized)) <= Counter(scan_indexes):
        if any(_casts_scanned_column(node, scan_indexes) for node in nodes):
            raise refuse_cast("a CSV column", "DuckDB's plan does not show whether it casts the file's text")
        return {}
    subquery_indexes = {
        node["table_index"]
        for node in nodes
        if node["type"] == "LOGICAL_PROJECTION" and node["children"][0].get("table_index") in scan_indexes
    }
    casts, bound_indexes = {}, {node.get("table_index") for node in nodes}
    for node in (node for node in walk_plan(optimized) if node["type"] == "LOGICAL_PROJECTION"):
        select_list, (child,) = node["expressions"], node["children"]
        if _is_projection_of_variables(child) and child["table_index"] not in bound_indexes:
            # The optimizer computes a repeated placeholder once, in a new projection. A constant needs none.
            select_list, (child,) = _replace_references(select_list, child["expressions"]), child["children"]
        if by_reference := _find_uniform_casts(select_list):
            scan, columns = _trace_columns(child, csv_sources, subquery_indexes)
            if columns:
                pairs = {(columns[index], cast) for index, cast in by_reference.items()}
                used_columns = [column for column, _ in pairs]
                casts[scan["table_index"]] = {c: cast for c, cast in pairs if cast and used_columns.count(c) == 1}
    return casts


def _is_projection_of_variables(node: Json) -> bool:
    items = node["expressions"] if node["type"] == "LOGICAL_PROJECTION" else []
    return {is_constant_variable(item) for item in items if item["type"] != "BOUND_REF"} == {True}


def _replace_references(node: Any, expressions: Sequence[Json]) -> Any:
    match node:
        case {"type": "BOUND_REF", "index": index}:
            return expressions[index]
        case dict():
            keys = node.keys() - {"lambda_expr", "function_data"}  # These refer to other scopes.
            return node | {key: _replace_references(node[key], expressions) for key in keys}
    return [_replace_references(child, expressions) for child in node] if isinstance(node, list) else node


def refuse_cast(operand: str, reason: str) -> UnsupportedQueryError:
    advice = "cast the bare column, or state its type in the reader, as in types = {'price': 'DECIMAL(9, 2)'}"
    return UnsupportedQueryError(f"This cast of {operand}", reason, advice)


def _casts_scanned_column(node: Json, scan_indexes: Collection[int]) -> bool:
    """Whether node is a projection with a cast, and reads no scan outside scan_indexes."""
    scans = [item for item in walk_plan(node) if item["type"] == "LOGICAL_GET"]
    return (
        node["type"] == "LOGICAL_PROJECTION"
        and {scan["table_index"] in scan_indexes for scan in scans} == {True}
        and any(item["type"] == "OPERATOR_CAST" and _find_references(item) for item in node["expressions"])
    )


def _find_uniform_casts(select_list: Sequence[Json]) -> dict[int, ReaderCast | None]:
    """Maps each referenced column to a cast if a select item is that cast, and all later uses are alike.

    Only a list of references and casts qualifies.
    """
    casts: dict[int, ReaderCast | None] = {}

    def visit_node(node: Any, is_select_item: bool = False) -> None:
        match node:
            case {"type": "BOUND_REF", "index": index}:
                casts[index] = None
            case {"type": "OPERATOR_CAST", "children": [{"type": "BOUND_REF", "index": index}]}:
                keyword = "TRY_CAST" if node["function_data"]["try_cast"] else "CAST"
                cast = ReaderCast(keyword, read_type(bound.decode_node(node["return_type"], bound.Type)))
                if index in casts or is_select_item:
                    casts[index] = cast if casts.get(index, cast) == cast else None
            case dict() if "lambda_expr" not in node:
                visit_node(list(node.values()))
            case list():
                for child in node:
                    visit_node(child)

    if all(item["type"] in ("BOUND_REF", "OPERATOR_CAST") and not is_constant_variable(item) for item in select_list):
        for item in select_list:
            visit_node(item, is_select_item=True)
    return casts if any(casts.values()) else {}


def _trace_columns(
    node: Json, csv_sources: Mapping[str, Source], subquery_indexes: Collection[int], can_skip: bool = True
) -> tuple[Json, list[int]]:
    """Descends past the subquery around a table and one other projection of bare references.

    Returns the operator below them and, if that is a CSV scan, the table's column for each column of node.
    """
    if node["type"] in ("LOGICAL_GET", "LOGICAL_FILTER"):
        return _trace_scan(node, csv_sources)
    if node["type"] != "LOGICAL_PROJECTION" or any(item["type"] != "BOUND_REF" for item in node["expressions"]):
        return node, []
    if not (is_subquery := node["table_index"] in subquery_indexes) and not can_skip:
        return node, []
    scan, columns = _trace_columns(node["children"][0], csv_sources, subquery_indexes, can_skip and is_subquery)
    return scan, columns and [columns[item["index"]] for item in node["expressions"]]


def _trace_scan(node: Json, csv_sources: Mapping[str, Source]) -> tuple[Json, list[int]]:
    """A CSV reader absorbs the deterministic filters on hive keys and file names, and a Top-N's optional filter."""
    if node["type"] == "LOGICAL_FILTER" and not calls_volatile_function(node["expressions"]):
        scan, columns = _trace_scan(node["children"][0], csv_sources)
        projection, references = node["projection_map"], [_find_references(item) for item in node["expressions"]]
    elif node["type"] == "LOGICAL_GET" and (node.get("function_data") or {}).get("table") in csv_sources:
        scan, columns = node, [column["index"] for column in node["column_indexes"]]
        filters = node["table_filters"]
        references = [{item["key"]} for item in filters.get("filters", ()) if not _is_optional_filter(item["value"])]
        references += [set(item["column_indexes"]) for item in filters.get("multi_column_filters", ())]
        projection = node["projection_ids"]
    else:
        return node, []
    if not columns:
        return scan, []
    source = csv_sources[scan["function_data"]["table"]]
    names = {source.columns[columns[index]].name for indexes in references for index in indexes}
    if not all(references) or names.difference(source.generated_column_names):
        return scan, []
    return scan, [columns[index] for index in projection] or columns


def _is_optional_filter(table_filter: Json) -> bool:
    """DuckDB combines all filters on a column in one conjunction."""
    if table_filter["filter_type"].endswith("CONJUNCTION_AND"):
        return all(map(_is_optional_filter, table_filter["child_filters"]))
    return bool(_OPTIONAL_FILTER.search(str(table_filter)))


def _find_references(node: Any) -> set[int]:
    """A lambda's body and a function's own data, such as the aggregate of list_aggr, refer to other scopes."""
    if isinstance(node, dict):
        return (
            {node["index"]}
            if node.get("type") == "BOUND_REF"
            else _find_references(list((node | {"lambda_expr": None, "function_data": None}).values()))
        )
    return set().union(*map(_find_references, node)) if isinstance(node, list) else set()


def calls_volatile_function(node: Any) -> bool:
    match node:
        case {"qname": {"path": [*_, name]}} if name in _VOLATILE_NAMES:
            return True
        case dict():
            return calls_volatile_function(list(node.values()))
    return isinstance(node, list) and any(map(calls_volatile_function, node))
