"""Replaces the file readers in a query by references to empty tables, so that DuckDB can serialize its bound plan."""

import json
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field, replace
from pathlib import PurePosixPath
from typing import Any

from partita.duckdb_adapter.binder import Binder, find_expressions
from partita.duckdb_adapter.macro_overloads import MacroOverload, split_overloads
from partita.duckdb_adapter.query_edits import QueryEdits
from partita.duckdb_adapter.reader_calls import ReaderCall, evaluate_reader_call, quote_identifiers, split_argument
from partita.duckdb_adapter.reader_options import infer_reader_name
from partita.duckdb_adapter.references import check_system_query_call, check_system_setting_call
from partita.duckdb_adapter.script import SetupStatement
from partita.duckdb_adapter.types import Json
from partita.duckdb_adapter.virtual_columns import VIRTUAL_COLUMNS, check_virtual_columns
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.errors import UnsupportedQueryError
from partita.model.identifiers import fold_case

SOURCE_TABLE_PREFIX = "__partita_source_"


@dataclass
class ReaderReplacer:
    binder: Binder
    reader_names: Collection[str]
    create_table: Callable[[ReaderCall], str]
    """Returns the name of an empty table with the columns of the call."""
    view_names: Collection[str]
    """Lower-case names that are not paths, even if they contain a dot."""
    parameter_names: Collection[str] = ()
    """Of the macro that is being visited, in lower case."""
    record_paths: Callable[[ReaderCall], Sequence[str]] | None = None
    path_function_names: Collection[str] = ()
    """The calls of these functions are passed to record_paths, whose result replaces their paths."""
    query_function_names: Collection[str] = ()
    """A call of query or query_table that reads files becomes a subquery, if its name is among these."""
    is_in_definition: bool = False
    query_arguments: tuple[Json, ...] = ()
    """Of the calls of query and query_table whose SQL is being visited."""
    _calls: list[tuple[Json, ReaderCall, bool]] = field(default_factory=list)
    """Each replaced reader, with its arguments at that time, and whether a view or a macro calls it."""
    _ctes: list[Json] = field(default_factory=list)
    """The CTEs in the scope of the visited node, with their readers replaced."""

    def check_calls_unchanged(self) -> None:
        """DuckDB evaluates the arguments in a view or a macro when it is used, but they were read at its definition."""
        for function, call, _ in self._calls:
            if evaluate_reader_call(function, self.binder) != call:
                raise UnsupportedQueryError(
                    f"Changing an argument of {call.function_name} after the view or macro that calls it",
                    "its files were chosen at that definition",
                    "set variables and define macros before their first use",
                )

    def discard_query_calls(self) -> None:
        """Call once the queries are bound. Later statements may then change the arguments of their readers."""
        self._calls[:] = [item for item in self._calls if item[2]]

    def replace_readers(self, query: str) -> str:
        statement = self.binder.parse_query(query)
        edits = QueryEdits(query)
        replaced = self._visit(statement, edits, frozenset(self.view_names))
        if replaced == statement:
            return query
        edited = edits.format_query()
        return edited if self.binder.parses_to(edited, replaced) else self.binder.print_query(replaced)

    def replace_in_statement(self, statement: SetupStatement) -> str:
        """Returns the statement's SQL, with the readers of a view or a macro replaced."""
        prefix = statement.sql.removesuffix(statement.body)
        if statement.kind == "view":
            return prefix + replace(self, is_in_definition=True).replace_readers(statement.body)
        if statement.kind != "macro":
            return statement.sql
        return prefix + ", ".join(map(self._replace_in_overload, split_overloads(statement.body)))

    def _replace_in_overload(self, overload: MacroOverload) -> str:
        replacer = replace(self, parameter_names=overload.parameter_names, is_in_definition=True)
        if overload.is_table_macro:
            return f"{overload.head} ({replacer.replace_readers(overload.definition)})"
        query = replacer.replace_readers(f"SELECT {overload.definition} AS value")
        return f"{overload.head} {query.removeprefix('SELECT ').rpartition(' AS ')[0]}"

    def _visit(self, node: Any, edits: QueryEdits, table_names: frozenset[str], has_outer_query: bool = False) -> Any:
        if isinstance(node, list):
            return [self._visit(item, edits, table_names, has_outer_query) for item in node]
        if not isinstance(node, dict):
            return node
        check_system_setting_call(node)
        if "cte_map" in node:
            table_names |= {fold_case(entry["key"]) for entry in node["cte_map"]["map"]}
        if node.get("type") == "TABLE_FUNCTION" and fold_case(node["function"]["function_name"]) in self.reader_names:
            function = node["function"]
            call = evaluate_reader_call(function, self.binder, self.parameter_names)
            self._calls.append((function, call, self.is_in_definition))
            return self._build_reference(node, edits, call, function["function_name"])
        name = fold_case(node["function"]["function_name"]) if node.get("type") == "TABLE_FUNCTION" else ""
        if name and self.parameter_names:
            check_system_query_call(node["function"])
        if name in self.path_function_names:
            return self._replace_table(node, edits, self._format_listed_call(name, node), name)
        if name in self.query_function_names and (sql := self._expand_query_call(name, node["function"], table_names)):
            return self._replace_table(node, edits, f"({sql})", name)
        if node.get("type") == "BASE_TABLE":
            path = ".".join(node["qualified_name"]["path"])
            if ("." in path or "/" in path) and fold_case(node["table_name"]) not in table_names:
                return self._build_reference(node, edits, ReaderCall(None, (path,)), _get_default_alias(path))
        has_outer_query |= node.get("class") == "SUBQUERY" or node.get("type") == "JOIN"  # Any join may be lateral.
        result, outer_cte_count = {}, len(self._ctes)
        for key, value in node.items():
            result[key] = self._visit(value, edits, table_names, has_outer_query)
            if key == "cte_map":
                self._ctes += result[key]["map"]
        for original, item in zip(node.get("select_list", ()), result.get("select_list", ()), strict=True):
            # DuckDB names a column without an alias after the text of its expression.
            if not item["alias"] and item["class"] != "STAR" and item != original:
                if any(star["columns"] for star in find_expressions(item, "STAR")):
                    replacer = replace(self, path_function_names=())
                    if replacer._visit(original, QueryEdits(edits.query), table_names, has_outer_query) == original:
                        if not any(node["type"] == "OPERATOR_UNPACK" for node in find_expressions(item, "OPERATOR")):
                            continue  # Only path functions were replaced. Each result has the name of its column.
                        raise UnsupportedQueryError(
                            "*COLUMNS beside a subquery that lists files", "its name is not known", "add an alias"
                        )
                    raise UnsupportedQueryError(
                        "COLUMNS beside a subquery that calls a reader",
                        "the names of its results are not known",
                        "call the reader in a view",
                    )
                item["alias"] = self.binder.format_column_name(original)
                edits.add_alias(original, item["alias"])
        if "from_table" in node and any(name in edits.query.lower() for name in VIRTUAL_COLUMNS):
            check_virtual_columns(result, node["from_table"], has_outer_query, self._ctes, self.binder)
        del self._ctes[outer_cte_count:]
        return result

    def _expand_query_call(self, name: str, function: Json, table_names: frozenset[str]) -> str:
        """Returns "" if the call reads no files, or if its arguments may depend on those of a macro."""
        if self.parameter_names:
            return ""
        values = [self._evaluate_argument(item["expression"]) for item in function["arguments"]]
        if not values or not values[0]:
            return ""
        sql = str(values[0])
        if name == "query_table":
            flags = (f"CAST({quote_string(str(value))} AS BOOLEAN)" for value in values[1:] if value)
            union = " UNION ALL BY NAME " if any(map(self.binder.evaluate_expression, flags)) else " UNION ALL "
            tables = list(map(str, values[0] if isinstance(values[0], list) else values[:1]))
            paths = {
                path
                for path in filter(infer_reader_name, tables)
                if fold_case(path.rpartition(".")[2]) not in table_names
            }
            if not paths:
                return ""
            sql = union.join(
                f"FROM {quote_string(table)}" if table in paths else f"FROM query_table({quote_string(table)})"
                for table in tables
            )
        arguments = (*self.query_arguments, function["arguments"][0]["expression"])
        replaced = replace(self, view_names=table_names, query_arguments=arguments).replace_readers(sql)
        return self.binder.print_query(self.binder.parse_query(replaced)) if replaced != sql else ""

    def _evaluate_argument(self, expression: Json) -> Any:
        return self.binder.evaluate_argument(self.binder.print_expression(quote_identifiers(expression, self.binder)))

    def _format_listed_call(self, name: str, node: Json) -> str:
        """Returns the call with the listed paths in place of its patterns."""
        assert self.record_paths is not None
        function = node["function"]
        listing_arguments = function["arguments"][:1]
        listing_arguments += (item for item in function["arguments"][1:] if split_argument(item)[0] == "allow_empty")
        call = evaluate_reader_call({**function, "arguments": listing_arguments}, self.binder, self.parameter_names)
        paths = self.record_paths(self._add_query_arguments(call))
        ordinality = " WITH ORDINALITY" * (node.get("with_ordinality") == "WITH_ORDINALITY")
        if name == "glob" and len(function["arguments"]) == 1:  # One string keeps the syntax tree small.
            text = quote_string(json.dumps(paths))
            return f"(FROM system.main.unnest({text}::JSON::VARCHAR[]){ordinality} AS paths(file))"
        text = quote_string(json.dumps([{"filename": path} for path in paths]))  # DuckDB expands no glob in a struct.
        arguments = [f"{text}::JSON::STRUCT(filename VARCHAR)[]" if paths else "[]::VARCHAR[]"]
        if name == "sniff_csv" and paths:
            arguments = [quote_string(paths[0])]
        for argument in function["arguments"][1:]:
            prefix = f"{quote_identifier(argument['name'])} := " if argument["name"] else ""
            arguments.append(prefix + self.binder.print_expression({**argument["expression"], "alias": ""}))
        return f"{name}({', '.join(arguments)}){ordinality}"

    def _build_reference(self, node: Json, edits: QueryEdits, call: ReaderCall, default_alias: str) -> Json:
        if node.get("with_ordinality") == "WITH_ORDINALITY":
            raise UnsupportedQueryError(
                "A reader WITH ORDINALITY",
                "files are read in parallel",
                "pass filename = true, and number the rows of each file with row_number() OVER (PARTITION BY filename)",
            )
        call = self._add_query_arguments(call)
        # The subquery hides the table's rowid.
        return self._replace_table(node, edits, f"(FROM {quote_identifier(self.create_table(call))})", default_alias)

    def _add_query_arguments(self, call: ReaderCall) -> ReaderCall:
        return replace(call, path_expressions=(*call.path_expressions, *self.query_arguments))

    def _replace_table(self, node: Json, edits: QueryEdits, sql: str, default_alias: str) -> Json:
        edits.replace_table(node, sql if node["alias"] else f"{sql} AS {quote_identifier(default_alias)}")
        return {
            **self.binder.parse_query(f"FROM {sql}")["node"]["from_table"],
            "alias": node["alias"] or default_alias,
            "column_name_alias": node["column_name_alias"],
            "sample": node["sample"],
        }


def _get_default_alias(path: str) -> str:
    return path if any(character in path for character in "*?[") else PurePosixPath(path).name.split(".")[0] or path
