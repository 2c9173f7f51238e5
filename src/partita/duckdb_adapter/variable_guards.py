"""Checks that DuckDB reads CSV files as planned, once the job has computed the variables of a query.

DuckDB folds a variable like a constant, so its value can decide which casts a reader applies to the text, and which
columns ignore_errors checks. The plan assumes one outcome. A task lets DuckDB optimize the query with the real values.
"""

import base64
import re
import sys
import zlib
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any

import msgspec

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.bound_expressions import VARIABLE_PREFIX
from partita.duckdb_adapter.bound_query import BoundQuery, GuardedVariable, VariableGuard
from partita.duckdb_adapter.csv_cast_bounds import CastBounds, walk_plan
from partita.duckdb_adapter.csv_casts import TABLE_ONLY_OPTIMIZERS, ReaderCast, find_reader_casts, is_constant_variable
from partita.duckdb_adapter.csv_read_columns import find_read_columns
from partita.duckdb_adapter.references import References
from partita.duckdb_adapter.script import SetupStatement
from partita.duckdb_adapter.types import Json
from partita.ir.quoting import quote_identifier, quote_string
from partita.ir.types import INTEGER_TYPES
from partita.model.errors import PlanningError
from partita.model.identifiers import fold_case
from partita.model.plan import Source

_INTEGER_NAMES = frozenset(map(str, INTEGER_TYPES))
_MAX_ELEMENT_COUNT = 1000
_ADVICE = "Store the file's rows in a table first, or state the column's type in the reader instead of a cast."


class _Reading(msgspec.Struct, frozen=True):
    """How one scan treats the columns whose values or rows depend on it."""

    casts: dict[str, str]
    checked_names: tuple[str, ...]


class _GuardedQuery(msgspec.Struct, frozen=True):
    sql: str
    variables: tuple[GuardedVariable, ...]
    client_variables: tuple[tuple[str, str, str | None], ...]
    """The name, type and text of each."""
    catalog_statements: tuple[str, ...]
    sources: dict[str, Source]
    readings: dict[int, _Reading]
    """By the table index of the scan."""


def build_variable_guard(
    sql: str,
    query: BoundQuery,
    sources: Mapping[str, Source],
    variables: Sequence[GuardedVariable],
    definitions: Sequence[SetupStatement],
    references: Sequence[References],
    binder: Binder,
) -> VariableGuard | None:
    """query is the binding of sql. definitions are the views and macros that it may use, and references cover all."""
    variables = tuple(item for item in variables if any(user.may_read_variable(item.name) for user in references))
    if not variables or not any(source.casts_text for source in sources.values()):
        return None
    scans = _list_scans(plan := binder.serialize_plan(sql)["plans"][0])
    sources = {name: _remove_statistics(sources[name]) for name in scans.values() if name in sources}
    if not (sources := {name: source for name, source in sources.items() if source.casts_text}):
        return None
    table_names = {*map(fold_case, scans.values()), *(name for item in references for name in item.table_names)}
    statements = (*_list_table_statements(table_names, binder), *(item.sql for item in definitions))
    readings = _describe_readings(scans, sources, query.reader_casts, query.read_columns)
    client_variables = _list_client_variables(variables, references, binder)
    folded_names = set(_list_folded_placeholders(plan))
    variables = tuple(replace(item, text_template=_format_text_template(item, folded_names)) for item in variables)
    guarded = _GuardedQuery(sql, variables, client_variables, statements, sources, readings)
    content = zlib.compress(msgspec.json.encode(guarded))
    return VariableGuard(base64.b64encode(content).decode(), variables)


def find_changed_reading(encoded_query: str, texts: Sequence[str | None], binder: Binder) -> str | None:
    """Returns an error message if the values in texts change a scan. binder has the job's settings and functions."""
    query = msgspec.json.decode(zlib.decompress(base64.b64decode(encoded_query)), type=_GuardedQuery)
    values = [(item.name, item.type, text) for item, text in zip(query.variables, texts, strict=True)]
    subject = f"for the value of the variable {' or '.join(item.name for item in query.variables)} from a table"
    try:
        for name, sql_type, text in (*query.client_variables, *values):
            value = f"{'NULL' if text is None else quote_string(text)}::{_choose_text_type(sql_type)}"
            binder.run_statement(f"SET VARIABLE {quote_identifier(name)} = CAST({value} AS {sql_type})")
        _create_catalog_entries(query.catalog_statements, binder)
        scans = _list_scans(binder.serialize_plan(query.sql)["plans"][0])
        casts = find_reader_casts(query.sql, query.sources, binder, CastBounds(0, sys.maxsize))
        readings = _describe_readings(scans, query.sources, casts, find_read_columns(query.sql, query.sources, binder))
        if readings == query.readings:
            return None
        # A scan that DuckDB removes contributes no row.
        kept_scans = _list_scans(binder.optimize_query(query.sql, (*TABLE_ONLY_OPTIMIZERS, "cte_inlining")))
    except PlanningError as error:
        return f"{subject}, Partita cannot tell how DuckDB reads a CSV file ({error}). {_ADVICE}"
    for index in kept_scans.keys() & readings.keys():
        if readings[index] != query.readings.get(index):
            return (
                f"{subject}, DuckDB casts or checks other columns of {query.sources[scans[index]].description} "
                f"than Partita planned before the job ran. {_ADVICE}"
            )
    return None


def _list_table_statements(table_names: Collection[str], binder: Binder) -> list[str]:
    """Omits each DEFAULT, which no query reads and which may call a macro that the query does not use."""
    condition = "database_name IN ('memory', 'temp')"
    binder.run_statement("BEGIN")
    try:
        for catalog, table, column in binder.run_statement(
            "SELECT database_name, table_name, column_name FROM system.duckdb_columns() "
            f"WHERE {condition} AND NOT internal AND column_default IS NOT NULL"
        ):
            name = f"{quote_identifier(catalog)}.main.{quote_identifier(table)}"
            binder.run_statement(f"ALTER TABLE {name} ALTER COLUMN {quote_identifier(column)} DROP DEFAULT")
        rows = binder.run_statement(
            f"SELECT table_name, sql FROM system.duckdb_tables() WHERE {condition} ORDER BY ALL"
        )
    finally:
        binder.run_statement("ROLLBACK")
    return [text for name, text in rows if fold_case(name) in table_names]


def _remove_statistics(source: Source) -> Source:
    """The guard is part of a stage's SQL, which should not change with the files."""
    options = {name: value for name, value in source.options.items() if name == "ignore_errors"}
    names = source.generated_column_names
    return Source(source.format, source.description, options, source.columns, 0, 0, 0, {}, generated_column_names=names)


def _choose_text_type(sql_type: str) -> str:
    """A VARCHAR omits the member or type that such a value holds."""
    return "JSON" if re.search(r"\bUNION\(|\bVARIANT\b", sql_type) else "VARCHAR"


def _format_text_template(variable: GuardedVariable, folded_names: Collection[str]) -> str:
    """A million elements take 25 s to check. Only an expression of constants can tell long lists or maps apart."""
    value = "{0}"
    if f"{VARIABLE_PREFIX}{variable.query_index}" not in folded_names:
        if variable.type.endswith("[]"):
            value = f"{{0}}[:{_MAX_ELEMENT_COUNT}]"
        elif variable.type.startswith("MAP(") and variable.type.endswith(")"):
            value = f"map_from_entries(map_entries({{0}})[:{_MAX_ELEMENT_COUNT}])"
    return f"CAST({value} AS {_choose_text_type(variable.type)})"


def _list_folded_placeholders(node: Any) -> Iterator[str]:
    """Yields the names of the placeholders in scalar calls that read no column. Casts do not count as calls."""
    match node:
        case {"type": "OPERATOR_CAST", "return_type": {"id": "BIT"}} if is_constant_variable(node):
            return
        case {"type": "OPERATOR_CAST"} | {"expression_class": "BOUND_AGGREGATE" | "BOUND_WINDOW" | "BOUND_UNNEST"}:
            pass
        case {"expression_class": _} if is_constant_variable(node):
            yield from re.findall(rf"{VARIABLE_PREFIX}\d+", str(node))
            return
    for child in node.values() if isinstance(node, dict) else node if isinstance(node, list) else ():
        yield from _list_folded_placeholders(child)


def _list_client_variables(
    job_variables: Sequence[GuardedVariable], references: Sequence[References], binder: Binder
) -> tuple[tuple[str, str, str | None], ...]:
    job_names = {fold_case(item.name) for item in job_variables}
    rows = binder.run_statement("SELECT name, type FROM system.duckdb_variables() ORDER BY ALL")
    return tuple(
        (
            name,
            sql_type,
            binder.evaluate_expression(f"system.main.getvariable({quote_string(name)})::{_choose_text_type(sql_type)}"),
        )
        for name, sql_type in rows
        if fold_case(name) not in job_names and any(item.may_read_variable(name) for item in references)
    )


def _create_catalog_entries(statements: Sequence[str], binder: Binder) -> None:
    """An entry can depend on one that a later statement has replaced. One that never binds is unused or fails later."""
    failed_statements = []
    for statement in statements:
        try:
            binder.run_statement(statement)
        except PlanningError:
            failed_statements.append(statement)
    if 0 < len(failed_statements) < len(statements):
        _create_catalog_entries(failed_statements, binder)


def _list_scans(plan: Json) -> dict[int, str]:
    """Returns the names of the tables by the table indexes of their scans."""
    scans = (node for node in walk_plan(plan) if node["type"] == "LOGICAL_GET")
    return {scan["table_index"]: (scan.get("function_data") or {}).get("table", "") for scan in scans}


def _describe_readings(
    scans: Mapping[int, str],
    sources: Mapping[str, Source],
    casts: Mapping[int, Mapping[int, ReaderCast]],
    read_columns: Mapping[int, Collection[str]],
) -> dict[int, _Reading]:
    return {
        index: _describe_reading(sources[name], casts.get(index, {}), read_columns.get(index, ()))
        for index, name in scans.items()
        if name in sources
    }


def _describe_reading(source: Source, casts: Mapping[int, ReaderCast], read_names: Collection[str]) -> _Reading:
    """Omits what changes no row: the check of a VARCHAR, a cast of a generated column, and one between integers."""
    texts = {}
    for index, cast in casts.items():
        column = source.columns[index]
        is_exact = cast.keyword == "CAST" and {column.type, str(cast.type)} <= _INTEGER_NAMES
        if column.name not in source.generated_column_names and (source.skips_invalid_rows or not is_exact):
            texts[column.name] = f"{cast.keyword} {cast.type}"
    return _Reading(texts, tuple(c.name for c in source.columns if c.name in read_names and c.type != "VARCHAR"))
