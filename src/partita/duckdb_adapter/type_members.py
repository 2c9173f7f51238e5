"""Reads and edits the members of the types that DuckDB's Python client returns."""

import re
from typing import Any

from duckdb.sqltypes import DuckDBPyType

from partita.ir.quoting import quote_identifier

HUGEINT_NAME = re.compile(r"\bHUGEINT\b(?=[,)\[]|$)")
"""Matches that type within the name of a nested type, and no field name."""


def get_children(sql_type: DuckDBPyType) -> dict[str, Any]:
    """Returns the fields of a struct, "key" and "value" of a map, or "child" of a list or array."""
    return dict(sql_type.children) if sql_type.id in ("struct", "map", "list", "array") else {}


def contains_type(sql_type: DuckDBPyType, type_id: str) -> bool:
    return sql_type.id == type_id or any(contains_type(child, type_id) for child in get_children(sql_type).values())


def format_without_unnamed_fields(sql_type: DuckDBPyType) -> str:
    """A file can hold a struct field with an empty name, but SQL cannot spell its type."""
    if '"" ' not in str(sql_type):
        return str(sql_type)
    children = get_children(sql_type).items()
    members = {name: format_without_unnamed_fields(child) for name, child in children if name}
    match sql_type.id:
        case "struct":
            return f"STRUCT({', '.join(f'{quote_identifier(name)} {member}' for name, member in members.items())})"
        case "map":
            return f"MAP({members['key']}, {members['value']})"
        case "list":
            return f"{members['child']}[]"
    return str(sql_type)
