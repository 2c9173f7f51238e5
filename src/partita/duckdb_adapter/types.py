"""DuckDB types as canonical SQL text. Collations are dropped, because the binder has already applied them."""

import re
from typing import Any

from partita.ir.quoting import quote_identifier, quote_string
from partita.model.errors import UnsupportedQueryError

Json = dict[str, Any]

_NAME, _TYPE = "first", "second"
"""The keys of a serialized member of a nested type."""
INTEGER_TYPES = frozenset(
    prefix + name for prefix in ("", "U") for name in ("TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT")
)
_FIXED_WIDTHS = {
    name: width
    for width, names in {
        1: ("BOOLEAN", "TINYINT", "UTINYINT", '"NULL"'),
        2: ("SMALLINT", "USMALLINT"),
        4: ("INTEGER", "UINTEGER", "FLOAT", "DATE"),
        8: ("BIGINT", "UBIGINT", "DOUBLE"),
        16: ("HUGEINT", "UHUGEINT", "UUID", "INTERVAL"),
    }.items()
    for name in names
}
_SORT_KEY_TYPE = re.compile(
    r"U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL\(\d+,\d+\)|"
    r"BOOLEAN|DATE|TIMESTAMP[A-Z_ ]*|VARCHAR|BLOB|UUID"
)


def format_type(serialized: Json) -> str:
    """Prints a LogicalType from json_serialize_plan."""
    name: str = serialized["id"]
    details = serialized.get("type_info") or {}
    if details.get("alias") == "JSON":
        return "JSON"
    if details.get("alias") or name in ("AGGREGATE_STATE", "TYPE"):
        raise UnsupportedQueryError(
            f"The type {details.get('alias') or name}", "it cannot be written to an exchange", "cast the value"
        )
    if name in ("STRUCT", "TUPLE") and not details.get("child_types"):
        raise UnsupportedQueryError(f"An empty {name}", "its type has no SQL name", "give it a field")
    match name:
        case "NULL":
            return '"NULL"'
        case "DECIMAL":
            return f"DECIMAL({details['width']},{details['scale']})"
        case "LIST":
            return f"{format_type(details['child_type'])}[]"
        case "ARRAY":
            return f"{format_type(details['child_type'])}[{details['size']}]"
        case "MAP":
            return f"MAP({', '.join(format_type(m[_TYPE]) for m in details['child_type']['type_info']['child_types'])})"
        case "TUPLE":
            return f"TUPLE({', '.join(format_type(member[_TYPE]) for member in details['child_types'])})"
        case "STRUCT" | "UNION":
            members = details["child_types"][1:] if name == "UNION" else details["child_types"]
            return f"{name}({', '.join(f'{quote_identifier(m[_NAME])} {format_type(m[_TYPE])}' for m in members)})"
        case "ENUM":
            return f"ENUM({', '.join(map(quote_string, details['values']))})"
    return name


def has_collation(serialized: Json) -> bool:
    details = serialized.get("type_info") or {}
    members = [member[_TYPE] for member in details.get("child_types", ())]
    members += [details["child_type"]] if "child_type" in details else []
    return bool(details.get("collation")) or any(map(has_collation, members))


def is_nested(sql_type: str) -> bool:
    return sql_type.endswith("]") or sql_type.startswith(("STRUCT", "TUPLE", "MAP", "UNION", "VARIANT"))


def is_decimal(sql_type: str) -> bool:
    return sql_type.startswith("DECIMAL") and not is_nested(sql_type)


def get_fixed_width(sql_type: str) -> float | None:
    """Returns the bytes of one value, or None for strings and nested types."""
    if is_nested(sql_type):
        return None
    if sql_type.startswith(("TIME", "ENUM")):
        return 8
    return 16 if is_decimal(sql_type) else _FIXED_WIDTHS.get(sql_type)


def has_exact_sort_key(sql_type: str) -> bool:
    """Whether create_sort_key compares values as SQL does. It does not normalize INTERVAL, for example."""
    return bool(_SORT_KEY_TYPE.fullmatch(sql_type))
