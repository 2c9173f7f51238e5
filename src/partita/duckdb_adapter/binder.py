"""Asks DuckDB to parse and bind SQL, without running it."""

import json
import re
from collections.abc import Collection, Iterator, Sequence
from contextlib import AbstractContextManager
from typing import Any

import duckdb

from partita.duckdb_adapter import bound_plan as bound
from partita.duckdb_adapter.error_texts import remove_traceback
from partita.duckdb_adapter.samples import open_sample
from partita.duckdb_adapter.tokens import check_unicode_spaces
from partita.duckdb_adapter.types import Json, read_type
from partita.ir.engine import SampleRange
from partita.ir.expressions import AggregateCall, find_attributes
from partita.ir.quoting import format_empty_relation, quote_string
from partita.ir.types import DataType
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.identifiers import fold_case
from partita.model.plan import Column, Source

LOCATION_FIELDS = ("query_location", "query_location_length")


class Binder:
    def __init__(self, connection: duckdb.DuckDBPyConnection) -> None:
        self.connection = connection
        self.apply_settings()

    def apply_settings(self) -> None:
        # A correlated subquery then binds to a DELIM_JOIN, which shows the correlation, instead of two CTEs.
        self.run_statement("SET delim_join_as_cte = false")
        # A PIVOT then always binds to aggregates with FILTER.
        self.run_statement("SET pivot_filter_threshold = 1000000")

    def create_private_catalog(self) -> None:
        """Gives the connection an empty catalog that no other searches, under the name that plain DuckDB uses."""
        self.run_statement("DETACH DATABASE IF EXISTS memory; ATTACH ':memory:' AS memory; USE memory")

    def run_statement(self, sql: str) -> list[tuple[Any, ...]]:
        try:
            return self.connection.execute(sql).fetchall()
        except duckdb.Error as error:
            raise PlanningError(remove_traceback(str(error))) from error

    def evaluate_expression(self, sql: str) -> Any:
        return self.run_statement(f"SELECT {sql}")[0][0]

    def evaluate_argument(self, sql: str) -> Any:
        """Evaluates sql as a table function's argument, where DuckDB rejects a subquery over an empty table."""
        return self.run_statement(f"FROM system.main.repeat(({sql}), 1)")[0][0]

    def open_sample(
        self, source: Source, columns: Sequence[Column], ranges: Sequence[SampleRange]
    ) -> AbstractContextManager[str]:
        return open_sample(self.connection, source, columns, ranges)

    def parse_query(self, sql: str) -> Json:
        """Returns the syntax tree of a SELECT."""
        statement: Json = self._serialize(f"json_serialize_sql({quote_string(sql)})")["statements"][0]
        check_unicode_spaces(sql, self.connection)
        return statement

    def parses_to(self, sql: str, statement: Json) -> bool:
        try:
            return bool(
                remove_fields(self.parse_query(sql), LOCATION_FIELDS) == remove_fields(statement, LOCATION_FIELDS)
            )
        except PlanningError:
            return False

    def print_query(self, statement: Json) -> str:
        sql = self._print_unchecked(statement)
        if not self.parses_to(sql, statement):
            raise UnsupportedQueryError(
                "The syntax around a reader in this query",
                f"DuckDB prints it with another meaning ({sql[:200]})",
                "call the reader with literal arguments in a view",
            )
        return sql

    def print_expression(self, expression: Json) -> str:
        return self.print_query(self._build_select(expression)).removeprefix("SELECT ")

    def format_column_name(self, expression: Json) -> str:
        """Returns DuckDB's name for a column without an alias. It need not be valid SQL."""
        return self._print_unchecked(self._build_select(expression)).removeprefix("SELECT ")

    def bind_query(self, sql: str) -> bound.Operator:
        """Returns the unoptimized logical plan, in which macros, views, casts and collations are explicit."""
        return bound.decode_node(self.serialize_plan(sql), bound.Document).plans[0]

    def bind_select(self, sql: str) -> bound.Projection:
        """sql has no clause after FROM."""
        plan = self.bind_query(sql)
        assert isinstance(plan, bound.Projection)
        return plan

    def plan_contains(self, sql: str, text: str) -> bool:
        """Whether text occurs in the serialized plan of sql, or in the error of its binding."""
        plan = f"json_serialize_plan({quote_string(sql)}, optimize := false)"
        return bool(self.evaluate_expression(f"system.main.contains({plan}::VARCHAR, {quote_string(text)})"))

    def list_table_keys(self) -> set[tuple[str, str]]:
        """Returns the catalog and the lower-case name of each table and view."""
        rows = self.run_statement("SELECT table_catalog, table_name FROM system.information_schema.tables")
        return {(catalog, fold_case(name)) for catalog, name in rows}

    def list_macro_keys(self) -> set[tuple[str, str]]:
        """Like list_table_keys."""
        rows = self.run_statement(
            "SELECT database_name, function_name FROM system.duckdb_functions() WHERE NOT internal"
        )
        return {(catalog, fold_case(name)) for catalog, name in rows}

    def serialize_plan(self, sql: str) -> Json:
        return self._serialize(f"json_serialize_plan({quote_string(sql)}, optimize := false)")

    def optimize_query(self, sql: str, disabled_optimizers: Collection[str]) -> Json:
        """Returns DuckDB's optimized plan, for analysis only."""
        self.run_statement(f"SET disabled_optimizers = '{','.join(disabled_optimizers)}'")
        try:
            plan: Json = self._serialize(f"json_serialize_plan({quote_string(sql)}, optimize := true)")["plans"][0]
        finally:
            self.run_statement("RESET disabled_optimizers")
        return plan

    def describe_query(self, sql: str) -> list[tuple[str, str]]:
        """Returns the name and type of each result column."""
        try:
            relation = self.connection.sql(sql)
            return list(zip(relation.columns, map(str, relation.types), strict=True))
        except duckdb.Error as error:
            raise PlanningError(remove_traceback(str(error))) from error

    def format_type(self, data_type: DataType) -> str:
        try:
            return str(self.connection.sqltype(str(data_type)))
        except duckdb.Error as error:
            reason = f"DuckDB cannot parse its name ({str(error).splitlines()[0]})"
            raise UnsupportedQueryError(f"The type {data_type}", reason, "cast the value") from error

    def derive_state_type(self, call: AggregateCall) -> DataType:
        rows = format_empty_relation((attribute.sql, attribute.type) for attribute in find_attributes(*call.operands))
        (plan,) = self.serialize_plan(f"SELECT {call.sql} EXPORT_STATE FROM {rows}")["plans"]
        state_type = plan["expressions"][0]["return_type"]
        details = {**state_type["type_info"], "alias": "", "extension_info": None}
        layout = {**state_type, "type_info": None if details["type"] == "GENERIC_TYPE_INFO" else details}
        return read_type(bound.decode_node(layout, bound.Type))

    def _build_select(self, expression: Json) -> Json:
        statement = self.parse_query("SELECT 1")
        statement["node"]["select_list"] = [expression]
        return statement

    def _print_unchecked(self, statement: Json) -> str:
        document = json.dumps({"error": False, "statements": [statement]})
        try:
            return str(self.evaluate_expression(f"json_deserialize_sql({quote_string(document)})"))
        except PlanningError as error:
            if "nesting depth" in str(error):
                raise refuse_deep_nesting() from error
            raise

    def _serialize(self, call: str) -> Json:
        try:
            # A quote inside a string is escaped, so this text can only be a number.
            document: Json = json.loads(self.evaluate_expression(call).replace('"value":NAN', '"value":NaN'))
        except json.JSONDecodeError as error:
            raise UnsupportedQueryError(
                "A constant of this query", "DuckDB cannot serialize its type, such as BIT", "compute it from a column"
            ) from error
        if document.get("error_type") == "not implemented" and "Only SELECT" in document["error_message"]:
            raise UnsupportedQueryError(
                "PIVOT without a list of values", "its columns depend on the data", "write ON column IN (values)"
            )
        if document.get("error_type", "").lower() == "internal":
            reason = f"DuckDB fails on its unoptimized plan ({document['error_message'][:80]})"
            raise UnsupportedQueryError("This query", reason, "move subqueries out of join conditions")
        # The readers of an s3:// URL were replaced, so only such a function can need httpfs.
        if re.search(
            "'LOGICAL_GET' does not support serialization|extension 'httpfs", document.get("error_message", "")
        ):
            raise UnsupportedQueryError(
                "A table function such as read_blob, read_text or glob outside SET VARIABLE",
                "tasks cannot divide its input",
                "parse each file with a Python generator: Session.read_files(glob, generator, schema)",
            )
        if document["error"]:
            raise PlanningError(f"{document['error_type'].title()} Error: {document['error_message']}")
        return document


def find_expressions(node: Any, expression_class: str, *, includes_subqueries: bool = False) -> Iterator[Json]:
    """Searches a syntax tree."""
    if isinstance(node, dict) and node.get("class") == expression_class:
        yield node
    if isinstance(node, dict | list) and (includes_subqueries or "cte_map" not in node):
        for child in node.values() if isinstance(node, dict) else node:
            yield from find_expressions(child, expression_class, includes_subqueries=includes_subqueries)


def remove_fields(node: Any, names: Collection[str]) -> Any:
    """Returns a copy of a JSON value without these fields, at any depth."""
    if isinstance(node, dict):
        return {name: remove_fields(child, names) for name, child in node.items() if name not in names}
    return [remove_fields(child, names) for child in node] if isinstance(node, list) else node


def refuse_deep_nesting() -> UnsupportedQueryError:
    return UnsupportedQueryError(
        "A query that nests this deeply",
        "it exceeds a recursion limit",
        "store the result of some of its joins or subqueries with CREATE TABLE, or "
        "replace long chains of + or || by list_sum or concat",
    )
