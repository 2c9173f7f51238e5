"""Finds the tables, functions and variables that SQL names, in the syntax trees of DuckDB's parser."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.types import Json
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
    function_names: frozenset[str]
    """Includes table_function_names."""
    table_function_names: frozenset[str]
    variable_names: frozenset[str]
    has_computed_variable_name: bool
    has_from: bool
    has_try: bool

    @property
    def is_dynamic(self) -> bool:
        """Whether a value is bound as SQL, which can name anything."""
        return not self.table_function_names.isdisjoint(_DYNAMIC_TABLE_NAMES)

    def may_read_variable(self, name: str) -> bool:
        return self.is_dynamic or self.has_computed_variable_name or fold_case(name) in self.variable_names


def find_references(queries: Iterable[str], binder: Binder) -> References:
    tables, calls, table_calls, types = list[Json](), list[Json](), list[Json](), set[str]()
    for node in _walk_nodes([binder.parse_query(query) for query in queries]):
        if isinstance(node_type := node.get("type"), str):
            types.add(node_type)
        if node_type == "BASE_TABLE":
            tables.append(node)
        elif node_type == "TABLE_FUNCTION":
            table_calls.append(node["function"])
        elif "function_name" in node:
            calls.append(node)
    paths = (table for table in tables if not {".", "/"}.isdisjoint(".".join(table["qualified_name"]["path"])))
    variable_names = {_get_string_argument(call) for call in calls if _get_function_name(call) == "getvariable"}
    return References(
        frozenset(fold_case(table["table_name"]) for table in tables),
        frozenset(fold_case(table["table_name"]) for table in paths),
        frozenset(map(_get_function_name, calls)),
        frozenset(map(_get_function_name, table_calls)),
        frozenset(fold_case(name) for name in variable_names if name is not None),
        None in variable_names,
        bool(tables or table_calls) or "SHOW_REF" in types,
        "OPERATOR_TRY" in types,
    )


def _get_function_name(call: Json) -> str:
    return fold_case(call["function_name"])


def _get_string_argument(call: Json) -> str | None:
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
