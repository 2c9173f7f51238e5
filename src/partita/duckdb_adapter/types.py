"""Reads the types of a bound plan. Collations are dropped, because the binder has already applied them."""

from typing import Any

from partita.ir import types
from partita.ir.types import (
    ArrayType,
    DataType,
    DecimalType,
    EnumType,
    GeometryType,
    ListType,
    MapType,
    ScalarType,
    StructType,
    TupleType,
    UnionType,
)
from partita.model.errors import UnsupportedQueryError

Json = dict[str, Any]

_NAME, _TYPE = "first", "second"
"""The keys of a serialized member of a nested type."""


def read_type(serialized: Json) -> DataType:
    name: str = serialized["id"]
    details = serialized.get("type_info") or {}
    if details.get("alias") == "JSON":
        return ScalarType.JSON
    if details.get("alias") or name in ("AGGREGATE_STATE", "TYPE"):
        raise UnsupportedQueryError(
            f"The type {details.get('alias') or name}", "it cannot be written to an exchange", "cast the value"
        )
    if name in ("STRUCT", "TUPLE") and not details.get("child_types"):
        raise UnsupportedQueryError(f"An empty {name}", "its type has no SQL name", "give it a field")
    names = tuple(m[_NAME] for m in details.get("child_types", ()))
    members = tuple(read_type(m[_TYPE]) for m in details.get("child_types", ()))
    match name:
        case "NULL":
            return ScalarType.NULL
        case "DECIMAL":
            return DecimalType(details["width"], details["scale"])
        case "LIST":
            return ListType(read_type(details["child_type"]))
        case "ARRAY":
            return ArrayType(read_type(details["child_type"]), details["size"])
        case "MAP":
            return MapType(*(read_type(m[_TYPE]) for m in details["child_type"]["type_info"]["child_types"]))
        case "TUPLE":
            return TupleType(members)
        case "STRUCT":
            return StructType(names, members)
        case "UNION":
            return UnionType(names[1:], members[1:])
        case "ENUM":
            return EnumType(tuple(details["values"]))
        case "GEOMETRY":
            return GeometryType(details.get("crs", {}).get("definition") or None)
    return ScalarType(name)


def has_collation(serialized: Json) -> bool:
    details = serialized.get("type_info") or {}
    members = [member[_TYPE] for member in details.get("child_types", ())]
    members += [details["child_type"]] if "child_type" in details else []
    return bool(details.get("collation")) or any(map(has_collation, members))


def get_fixed_width(sql_type: str) -> int | None:
    if sql_type.startswith(("DECIMAL", "ENUM")):
        return None if sql_type.endswith("]") else 8
    return next((types.get_fixed_width(member) for member in ScalarType if member.value == sql_type), None)
