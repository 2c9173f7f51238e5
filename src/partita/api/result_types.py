"""Carries a dataset's values to the client through Parquet files without changing them."""

from typing import Any

import duckdb
from duckdb.sqltypes import VARCHAR, DuckDBPyType

from partita.duckdb_adapter.type_members import NESTED_TYPE_IDS
from partita.ir.quoting import quote_identifier
from partita.model.errors import UsageError
from partita.udf.arguments import ARROW_CONDITIONS, format_inexact_text

_LOSSY_TYPE_IDS = frozenset({"hugeint", "uhugeint", "interval", "time with time zone"})
"""Parquet stores these as DOUBLE, as non-negative milliseconds, and without the offset."""


def choose_stored_type(connection: duckdb.DuckDBPyConnection, data_type: DuckDBPyType) -> DuckDBPyType:
    """Returns data_type with each lossy type replaced by VARCHAR, at any depth. A cast restores the values."""
    if data_type.id in _LOSSY_TYPE_IDS:
        return VARCHAR
    if data_type.id not in NESTED_TYPE_IDS:
        return data_type
    children = [
        (name, choose_stored_type(connection, child))
        for name, child in data_type.children
        if isinstance(child, DuckDBPyType)
    ]
    match data_type.id:
        case "list" | "array":
            return connection.list_type(children[0][1])
        case "map":
            return connection.map_type(children[0][1], children[1][1])
        case "union":
            return connection.union_type(dict(children[1:]))  # The first child is the tag.
        case "tuple":
            return connection.sqltype(f"TUPLE({', '.join(str(child) for _, child in children)})")
        case _:
            return connection.struct_type(dict(children))


def fetch_arrow_table(relation: duckdb.DuckDBPyRelation) -> Any:
    """DuckDB exports a UHUGEINT of 2**127 or more as a negative decimal128. Such a column becomes a decimal256."""
    import pyarrow as pa

    table, conditions = relation.to_arrow_table(), {"uhugeint": ARROW_CONDITIONS["uhugeint"]}
    for index, (name, data_type) in enumerate(zip(relation.columns, relation.types, strict=True)):
        text = format_inexact_text([(quote_identifier(name), data_type)], conditions)
        if not text or not (rows := relation.filter(f"{text} IS NOT NULL").project(text).limit(1).fetchall()):
            continue
        if data_type.id != "uhugeint":
            raise UsageError(
                f"to_arrow cannot return the nested UHUGEINT {rows[0][0]} of column {quote_identifier(name)}: "
                "cast it to VARCHAR first"
            )
        texts = relation.project(f"CAST({quote_identifier(name)} AS VARCHAR)").to_arrow_table().column(0)
        table = table.set_column(index, name, texts.cast(pa.decimal256(39, 0)))
    return table
