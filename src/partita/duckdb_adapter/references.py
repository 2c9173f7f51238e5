"""Finds the tables, functions and variables that SQL names, in the syntax trees of DuckDB's parser."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.session_settings import check_readable_setting
from partita.duckdb_adapter.types import Json
from partita.model.errors import UnsupportedQueryError
from partita.model.identifiers import fold_case

DYNAMIC_QUERY_NAMES = frozenset({"query", "query_table"})
_DYNAMIC_TABLE_NAMES = DYNAMIC_QUERY_NAMES | {"histogram", "histogram_values", "json_execute_serialized_sql"}
"""The built-in table functions and table macros that take SQL or the name of a table as a value."""


@dataclass(frozen=True)
class References:
    """All names are in lower case."""

    table_names: frozenset[str]
    """Of tables, views and CTEs, without a schema."""
    path_names: frozenset[str]
    """The table_names whose qualified form has a dot or a slash. Each is a file, unless a table has that name."""
    cte_names: frozenset[str]
    function_names: frozenset[str]
    """Includes table_function_names."""
    table_function_names: frozenset[str]
    variable_names: frozenset[str | None]
    """The arguments of getvariable. None stands for a computed name."""
    setting_names: frozenset[str | None]
    """Likewise, those of current_setting."""
    has_system_getvariable: bool
    """Whether a call of getvariable names the catalog system."""
    has_from: bool
    has_try: bool
    query_texts: frozenset[str]
    """The constant arguments of query, in their own case. The other fields do not cover them."""

    @property
    def is_dynamic(self) -> bool:
        """Whether a value is bound as SQL, which can name anything."""
        return not self.table_function_names.isdisjoint(_DYNAMIC_TABLE_NAMES)

    def may_read_variable(self, name: str) -> bool:
        return self.is_dynamic or not self.variable_names.isdisjoint((None, fold_case(name)))


def find_references(queries: Iterable[str], binder: Binder) -> References:
    tables, calls, table_calls, types = list[Json](), list[Json](), list[Json](), set[str]()
    cte_names: set[str] = set()
    for node in _walk_nodes([binder.parse_query(query) for query in queries]):
        if isinstance(node_type := node.get("type"), str):
            types.add(node_type)
        if node_type == "BASE_TABLE":
            tables.append(node)
        elif node_type == "TABLE_FUNCTION":
            table_calls.append(node["function"])
        elif "function_name" in node:
            calls.append(node)
        elif "cte_map" in node:
            cte_names.update(fold_case(entry["key"]) for entry in node["cte_map"]["map"])
    paths = (table for table in tables if not {".", "/"}.isdisjoint(".".join(table["qualified_name"]["path"])))
    variable_calls = [call for call in calls if _get_function_name(call) == "getvariable"]
    return References(
        table_names=frozenset(fold_case(table["table_name"]) for table in tables),
        path_names=frozenset(fold_case(table["table_name"]) for table in paths),
        cte_names=frozenset(cte_names),
        function_names=frozenset(map(_get_function_name, calls)),
        table_function_names=frozenset(map(_get_function_name, table_calls)),
        variable_names=frozenset(map(_get_name_argument, variable_calls)),
        setting_names=frozenset(_get_name_argument(c) for c in calls if _get_function_name(c) == "current_setting"),
        has_system_getvariable=any(map(_names_system_catalog, variable_calls)),
        has_from=bool(tables or table_calls) or "SHOW_REF" in types,
        has_try="OPERATOR_TRY" in types,
        query_texts=frozenset(
            filter(None, (_get_text_argument(call) for call in table_calls if _get_function_name(call) == "query"))
        ),
    )


def list_nested_references(references: Iterable[References], binder: Binder) -> list[References]:
    """Returns those of the query_texts of references, at any depth."""
    nested = [find_references([text], binder) for item in references for text in item.query_texts]
    return nested and nested + list_nested_references(nested, binder)


def check_system_setting_call(node: Json) -> None:
    """No macro can intercept a call that names the catalog system, and the plan omits one in LIMIT or range()."""
    if "function_name" in node and _get_function_name(node) == "current_setting" and _names_system_catalog(node):
        check_readable_setting(_get_name_argument(node) or "a computed name")


def check_system_query_call(call: Json) -> None:
    """call is that of a table function within a macro with parameters."""
    if _get_function_name(call) == "query" and _names_system_catalog(call):
        raise refuse_hidden_query("system.query() in a macro with parameters")


def refuse_hidden_query(construct: str) -> UnsupportedQueryError:
    return UnsupportedQueryError(
        construct,
        "Partita cannot check whether its SQL reads a setting of a single process",
        "call query() without a catalog, and not within another query()",
    )


def _names_system_catalog(call: Json) -> bool:
    return fold_case(call["qualified_name"]["path"][0]) == "system"


def _get_function_name(call: Json) -> str:
    return fold_case(call["function_name"])


def _get_name_argument(call: Json) -> str | None:
    text = _get_text_argument(call)
    return text and fold_case(text)


def _get_text_argument(call: Json) -> str | None:
    match call.get("arguments"):
        case [{"expression": {"class": "CONSTANT", "literal": {"kind": "STRING", "text": str(text)}}}]:
            return text
    return None


def _walk_nodes(root: Any) -> Iterator[Json]:
    pending = [root]
    while pending:
        if isinstance(node := pending.pop(), dict):
            yield node
            pending += node.values()
        elif isinstance(node, list):
            pending += node
