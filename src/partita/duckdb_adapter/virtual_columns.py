"""Refuses the names that a reader resolves although it does not return them, unlike the table that replaces it."""

from collections.abc import Iterator
from functools import partial

from partita.duckdb_adapter.binder import Binder, find_expressions
from partita.duckdb_adapter.types import Json
from partita.model.errors import UnsupportedQueryError

VIRTUAL_COLUMNS = ("filename", "file_row_number", "file_index")
_EXPRESSION_CLAUSES = ("select_list", "from_table", "where_clause", "group_expressions", "qualify")


def refuse_virtual_column(name: str) -> UnsupportedQueryError:
    option = "filename" if name == "file_index" else name
    return UnsupportedQueryError(
        f"The virtual column {name}", "tasks read only the columns of the schema", f"pass {option} = true to the reader"
    )


def check_virtual_columns(select: Json, original_from: Json, has_outer_query: bool, binder: Binder) -> None:
    """Over the empty table, such a name would silently mean an alias or a column of an outer query.

    select has its readers replaced, and original_from is its FROM clause before that.
    """
    sort_keys = [key["expression"] for modifier in select["modifiers"] for key in modifier.get("orders", ())]
    sort_keys += [key for modifier in select["modifiers"] for key in modifier.get("distinct_on_targets", ())]
    # A sort key that is only a name means the alias in DuckDB too.
    clauses = [
        *(select[clause] for clause in _EXPRESSION_CLAUSES),
        *(k for k in sort_keys if k["class"] != "COLUMN_REF"),
    ]
    aliases = {item["alias"].lower() for item in select["select_list"]}
    for reader, reference in _list_replaced_readers(original_from, select["from_table"]):
        for name in _list_virtual_columns(reader):
            paths = _find_column_paths(clauses, includes_subqueries=has_outer_query or name in aliases)
            if paths & {(name,), (reference["alias"].lower(), name)} and name not in _list_columns(reference, binder):
                raise refuse_virtual_column(name)


def _find_column_paths(clauses: list[Json], *, includes_subqueries: bool) -> set[tuple[str, ...]]:
    """Returns the column references in lower case, with the receivers of calls such as filename.lower()."""
    search = partial(find_expressions, clauses, includes_subqueries=includes_subqueries)
    paths = [column["column_names"] for column in search("COLUMN_REF")]
    paths += [call["qualified_name"]["path"][:-1] for call in search("FUNCTION")]
    return {tuple(map(str.lower, path)) for path in paths}


def _list_replaced_readers(original: Json, replaced: Json) -> Iterator[tuple[Json, Json]]:
    if original["type"] == "JOIN":
        for side in ("left", "right"):
            yield from _list_replaced_readers(original[side], replaced[side])
    elif original["type"] != replaced["type"]:
        yield original, replaced


def _list_virtual_columns(reader: Json) -> list[str]:
    name = reader["function"]["function_name"] if "function" in reader else reader["table_name"]
    return [column for column in VIRTUAL_COLUMNS if column != "file_row_number" or "parquet" in name.lower()]


def _list_columns(reference: Json, binder: Binder) -> list[str]:
    statement = binder.parse_query("FROM t")
    statement["node"]["from_table"] = reference
    return [name.lower() for name, _ in binder.describe_query(binder.print_query(statement))]
