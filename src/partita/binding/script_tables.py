"""Keeps an empty table in the binder's catalog for each table of a script, and tracks the queries that fill it."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace

from partita.binding.definitions import list_names
from partita.binding.table_variables import MACRO_PREFIX_PATTERN
from partita.duckdb_adapter.binder import LOCATION_FIELDS, Binder, remove_fields
from partita.duckdb_adapter.bound_query import BoundQuery, TableKey
from partita.duckdb_adapter.json_usage import JsonOrigins
from partita.duckdb_adapter.script import SetupStatement
from partita.duckdb_adapter.table_statements import get_table_prefix, parse_insert, split_values
from partita.duckdb_adapter.tokens import TABLE_KEYWORDS, tokenize
from partita.ir.quoting import quote_identifier
from partita.model.errors import PlanningError
from partita.model.identifiers import fold_case
from partita.model.plan import Column, Source

QueryBinder = Callable[[str], int]
"""Binds a query whose readers are replaced, and returns its index in BoundScript.table_queries."""


@dataclass(frozen=True)
class _Table:
    columns: tuple[Column, ...]
    defaults: Mapping[str, str]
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
        words = [token.word for token in tokenize(statement.sql) if token.kind != "comment"]
        name_index = words.index("TABLE") + 1
        is_temporary = not {"TEMP", "TEMPORARY"}.isdisjoint(words[:name_index])
        key = ("temp" if is_temporary else "memory", fold_case(statement.name))
        if words[name_index : name_index + 2] == ["IF", "NOT"] and self._has_entry(key):
            return
        if not statement.body:
            self._binder.run_statement(statement.sql)
            self._tables[key] = self._read_table(key)
            return
        query = self._replace_readers(statement.body)
        query_index = bind_query(query)  # The query may read the table that it replaces.
        self._binder.run_statement(f"{get_table_prefix(statement.sql)} ({query}\n) WITH NO DATA")
        for column in self._read_table(key).columns:
            if (name := MACRO_PREFIX_PATTERN.sub("", column.name)) != column.name:
                names = f"{quote_identifier(column.name)} TO {quote_identifier(name)}"
                self._binder.run_statement(f"ALTER TABLE {_format_name(key)} RENAME {names}")
        self._tables[key] = replace(self._read_table(key), query_indexes=(query_index,))

    def insert_rows(self, statement: SetupStatement, bind_query: QueryBinder) -> None:
        insert = parse_insert(statement.sql)
        keys = ((catalog, fold_case(insert.table_name)) for catalog in ("temp", "memory"))
        if (key := next(filter(self._tables.__contains__, keys), None)) is None:
            raise PlanningError(f"INSERT names {insert.table_name}, which is not a table that the script has created")
        table = self._tables[key]
        values = split_values(insert.query)
        query = "" if values else self._replace_readers(insert.add_ctes(insert.query))
        results = self._binder.describe_query(query) if query else []
        names = [name for name, _ in results] if insert.is_by_name else insert.column_names
        columns = _select_columns(table, names or [column.name for column in table.columns], insert.table_name)
        if counts := {len(row) for row in (values[0] if values else [results])} - {len(columns)}:
            raise PlanningError(f"INSERT has {min(counts)} values for {len(columns)} columns of {insert.table_name}")
        if values:
            query = self._replace_readers(insert.add_ctes(_format_values(*values, columns, table.defaults)))
        elif len(columns) == len(table.columns) and [name for _, name in results] != [item.type for item in columns]:
            query = self._cast_results(query, columns)
        items = (
            f"CAST({f'#{columns.index(c) + 1}' if c in columns else table.defaults[c.name]} AS {c.type})"
            f" AS {quote_identifier(c.name)}"
            for c in table.columns
        )
        query_index = bind_query(f"SELECT {', '.join(items)} FROM ({query}\n)")
        self._tables[key] = replace(table, query_indexes=(*table.query_indexes, query_index))

    def drop_entry(self, statement: SetupStatement) -> None:
        self._binder.run_statement(statement.sql)
        self._tables = {key: table for key, table in self._tables.items() if self._has_entry(key)}

    def _has_entry(self, key: TableKey) -> bool:
        rows = self._binder.run_statement("SELECT table_catalog, table_name FROM system.information_schema.tables")
        return key in {(catalog, fold_case(name)) for catalog, name in rows}

    def _read_table(self, key: TableKey) -> _Table:
        rows = self._binder.run_statement(f"DESCRIBE {_format_name(key)}")
        columns = tuple(Column(*item) for item in self._binder.describe_query(f"FROM {_format_name(key)}"))
        return _Table(columns, {name: default or "NULL" for name, _, _, _, default, _ in rows})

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


def _format_values(
    rows: Sequence[Sequence[str]], clauses: str, columns: Sequence[Column], defaults: Mapping[str, str]
) -> str:
    """INSERT casts each value to its column's type, whereas VALUES alone would first find a type for all rows."""
    lists = [
        ", ".join(
            f"CAST(({defaults[column.name] if value.upper() == 'DEFAULT' else value}) AS {column.type})"
            for value, column in zip(row, columns, strict=True)
        )
        for row in rows
    ]
    text = "), (".join(lists)
    if list_names(text) & {*TABLE_KEYWORDS, "select"} or MACRO_PREFIX_PATTERN.search(text):
        return f"SELECT {' UNION ALL SELECT '.join(lists)} {clauses}"
    return f"VALUES ({text}) {clauses}"


def _format_name(key: TableKey) -> str:
    return f"{key[0]}.main.{quote_identifier(key[1])}"
