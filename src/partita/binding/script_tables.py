"""Keeps an empty table in the binder's catalog for each table of a script, and tracks the queries that fill it."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cache, partial

from partita.duckdb_adapter.binder import LOCATION_FIELDS, Binder, remove_fields
from partita.duckdb_adapter.bound_query import BoundQuery, TableKey
from partita.duckdb_adapter.json_usage import JsonOrigins
from partita.duckdb_adapter.script import SetupStatement
from partita.duckdb_adapter.table_statements import get_table_prefix, parse_insert, split_values
from partita.duckdb_adapter.types import Json
from partita.ir.quoting import quote_identifier
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.identifiers import fold_case
from partita.model.plan import Column, Source
from partita.model.table import HIDDEN_COLUMN_PREFIX

QueryBinder = Callable[[str], int]
"""Binds a query whose readers are replaced, and returns its index in BoundScript.table_queries."""


@dataclass(frozen=True)
class _Table:
    columns: tuple[Column, ...]
    defaults: Mapping[str, Json] = field(default_factory=dict)
    """The syntax tree of each DEFAULT, by the name of its column."""
    query_indexes: tuple[int, ...] = ()
    """The table holds the rows of these queries, in this order."""


class ScriptTables:
    def __init__(self, binder: Binder, replace_readers: Callable[[str], str]) -> None:
        self._binder = binder
        self._replace_readers = replace_readers
        self._tables: dict[TableKey, _Table] = {}

    def list_query_indexes(self) -> dict[TableKey, tuple[int, ...]]:
        return {key: table.query_indexes for key, table in self._tables.items()}

    def describe_sources(self, queries: Sequence[BoundQuery]) -> dict[str, Source]:
        """Describes each table, by its SQL name, as the Parquet source that a copy of it would be.

        A source omits the HUGEINT columns that hold no input's value, because no output checks their rounding.
        """
        sources = {}
        for key, table in self._tables.items():
            kept = {index for item in table.query_indexes for index in queries[item].large_integer_indexes}
            columns = tuple(c for index, c in enumerate(table.columns) if index in kept or "HUGEINT" not in c.type)
            sources[_format_name(key)] = Source("parquet", f"the table {key[1]}", {}, columns, 1, 0, 0, {})
        return sources

    def list_json_origins(self, queries: Sequence[BoundQuery]) -> JsonOrigins:
        """Only a table's first query has origins, because INSERT casts each value to the type of its column."""
        return {
            (_format_name(key), table.columns[index].name): columns
            for key, table in self._tables.items()
            for query_index in table.query_indexes[:1]
            for index, columns in queries[query_index].json_origins.items()
        }

    def create_table(self, statement: SetupStatement, bind_query: QueryBinder) -> None:
        key = statement.key
        if statement.is_conditional and key in self._binder.list_table_keys():
            return
        if not statement.body:
            (plan,) = self._binder.serialize_plan(statement.sql)["plans"]
            defaults = _read_defaults(plan["info"])
            self._binder.run_statement(statement.sql)
            self._tables[key] = _Table(self._describe_columns(key), defaults)
            return
        query = self._replace_readers(statement.body)
        query_index = bind_query(query)  # The query may read the table that it replaces.
        self._binder.run_statement(f"{get_table_prefix(statement.sql)} ({query}\n) WITH NO DATA")
        self._tables[key] = _Table(self._describe_columns(key), query_indexes=(query_index,))

    def insert_rows(self, statement: SetupStatement, bind_query: QueryBinder) -> None:
        insert = parse_insert(statement.sql)
        table = self._tables[key := self._find_target(insert.table_name)]
        rows = _get_values(self._binder.parse_query(insert.query))
        if rows and insert.is_by_name:
            raise PlanningError("INSERT BY NAME needs a query with column names, not VALUES")
        query = "" if rows else self._replace_readers(insert.add_ctes(insert.query))
        results = self._binder.describe_query(query) if query else []
        names = [name for name, _ in results] if insert.is_by_name else insert.column_names
        columns = _select_columns(table, names or [column.name for column in table.columns], insert.table_name)
        if counts := (set(map(len, rows)) or {len(results)}) - {len(columns)}:
            raise PlanningError(f"INSERT has {min(counts)} values for {len(columns)} columns of {insert.table_name}")
        if rows:
            query = self._replace_readers(insert.add_ctes(self._cast_values(insert.query, rows, table, columns)))
        elif len(columns) == len(table.columns) and [name for _, name in results] != [item.type for item in columns]:
            query = self._cast_results(query, columns)
        query_index = bind_query(self._format_table_rows(query, table, columns))
        self._tables[key] = replace(table, query_indexes=(*table.query_indexes, query_index))

    def drop_entry(self, statement: SetupStatement) -> None:
        self._binder.run_statement(statement.sql)
        keys = self._binder.list_table_keys()
        self._tables = {key: table for key, table in self._tables.items() if key in keys}

    def _find_target(self, name: str) -> TableKey:
        """Resolves name as DuckDB does: a temporary table or view hides any other."""
        key = "temp", fold_case(name)
        if key not in self._tables and key not in self._binder.list_table_keys():
            key = "memory", fold_case(name)
        if key not in self._tables:
            raise PlanningError(f"INSERT names {name}, which is a view, or not a table that the script has created")
        return key

    def _describe_columns(self, key: TableKey) -> tuple[Column, ...]:
        return tuple(Column(*item) for item in self._binder.describe_query(f"FROM {_format_name(key)}"))

    def _format_default(self, table: _Table, column: Column) -> str:
        """DuckDB binds a DEFAULT where no column is visible, so the caller must do the same."""
        return self._binder.print_expression(table.defaults[column.name]) if column.name in table.defaults else "NULL"

    def _format_table_rows(self, query: str, table: _Table, columns: Sequence[Column]) -> str:
        """Returns a query with all columns of table. query has the values of columns.

        A DEFAULT such as current_date would read a column or an alias of that name, so it sees only internal names.
        """
        has_default = not table.defaults.keys() <= {column.name for column in columns}
        inputs = {column: f"{HIDDEN_COLUMN_PREFIX}input_{index}" for index, column in enumerate(columns)}
        items = (
            f"CAST(({inputs.get(column) or self._format_default(table, column)}) AS {column.type}) AS "
            + quote_identifier(f"{HIDDEN_COLUMN_PREFIX}output_{column.name}" if has_default else column.name)
            for column in table.columns
        )
        sql = f"SELECT {', '.join(items)} FROM ({query}\n) AS {HIDDEN_COLUMN_PREFIX}rows({', '.join(inputs.values())})"
        names = ", ".join(quote_identifier(column.name) for column in table.columns)
        return f"FROM ({sql}) AS rows({names})" if has_default else sql

    def _cast_values(self, query: str, rows: Sequence[Sequence[Json]], table: _Table, columns: Sequence[Column]) -> str:
        """INSERT casts each value to its column's type, whereas VALUES alone would first find a type for all rows."""
        span, texts = split_values(query)
        format_default = cache(partial(self._format_default, table))
        lists = (
            ", ".join(
                f"CAST(({format_default(column) if value['class'] == 'DEFAULT' else text}) AS {column.type})"
                for value, text, column in zip(row, row_texts, columns, strict=True)
            )
            for row, row_texts in zip(rows, texts, strict=True)
        )
        names = ", ".join(quote_identifier(column.name) for column in columns)  # An ORDER BY uses these.
        return f"{query[: span.start]} FROM (VALUES ({'), ('.join(lists)})) AS valueslist({names}) {query[span.stop :]}"

    def _cast_results(self, query: str, columns: Sequence[Column]) -> str:
        """Puts the casts into a plain select list, where they may reach the text of a CSV file.

        DuckDB does so unless a column takes its default.
        """
        statement = self._binder.parse_query(query)
        node, casts = statement["node"], ", ".join(f"#{i + 1}::{c.type}" for i, c in enumerate(columns))
        clauses = ("modifiers", "group_expressions", "having", "qualify")
        if node.get("aggregate_handling") != "STANDARD_HANDLING" or any(node[clause] for clause in clauses):
            return query
        items = node["select_list"]
        star, *cast_items = self._binder.parse_query(f"SELECT *, {casts}")["node"]["select_list"]
        if all(item["class"] == "COLUMN_REF" for item in items):
            cast_items = [
                {**cast, "child": {**item, "alias": ""}} for cast, item in zip(cast_items, items, strict=True)
            ]
        elif node["from_table"]["type"] == "JOIN" or remove_fields(items, LOCATION_FIELDS) != [
            remove_fields(star, LOCATION_FIELDS)
        ]:
            return query
        try:
            sql = self._binder.print_query({**statement, "node": {**node, "select_list": cast_items}})
            self._binder.describe_query(sql)
        except PlanningError:  # The query uses an alias of its select list.
            return query
        return sql


def _select_columns(table: _Table, names: Sequence[str], table_name: str) -> list[Column]:
    columns = {fold_case(column.name): column for column in table.columns}
    for index, name in enumerate(folded_names := list(map(fold_case, names))):
        if name not in columns or name in folded_names[:index]:
            raise PlanningError(f"INSERT names the column {names[index]} twice, or {table_name} has no such column")
    return [columns[name] for name in folded_names]


def _get_values(statement: Json) -> list[list[Json]]:
    """Returns the rows of a VALUES list without a WITH clause, or else no rows."""
    match statement["node"]:
        case {"cte_map": {"map": []}, "from_table": {"type": "EXPRESSION_LIST", "values": list(rows)}}:
            return rows
    return []


def _read_defaults(definition: Json) -> dict[str, Json]:
    """definition is the bound form of CREATE TABLE with a list of columns."""
    columns = definition["columns"]["columns"]
    if definition["constraints"]:
        raise UnsupportedQueryError(
            "A constraint in CREATE TABLE",
            "tasks do not check it",
            "remove it, and test the condition in a query, as in CASE WHEN id IS NULL THEN error('no id') ELSE id END",
        )
    if any(column["category"] != "STANDARD" for column in columns):
        raise UnsupportedQueryError("A generated column", "a job's tables store all columns", "compute it in a view")
    return {column["name"]: column["expression"] for column in columns if column["expression"]}


def _format_name(key: TableKey) -> str:
    return f"{key[0]}.main.{quote_identifier(key[1])}"
