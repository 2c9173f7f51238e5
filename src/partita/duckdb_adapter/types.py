"""Reads the types of a bound plan. Collations are dropped, because the binder has already applied them."""

from collections.abc import Sequence
from typing import Any

from partita.duckdb_adapter import bound_plan as bound
from partita.ir.types import (
    VARCHAR,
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

_SCALAR_TYPES = {member.value.strip('"'): member for member in ScalarType}


def read_type(node: bound.Type) -> DataType:
    """Refuses an unknown type, and a known one with parameters that it should not have."""
    match node.id, node.type_info:
        case name, None if name in _SCALAR_TYPES:
            return _SCALAR_TYPES[name]
        case "VARCHAR", bound.JsonInfo():
            return ScalarType.JSON
        case "VARCHAR", bound.StringInfo():
            return VARCHAR
        case "VARIANT", bound.StructInfo():  # The members are its storage layout.
            return ScalarType.VARIANT
        case "DECIMAL", bound.DecimalInfo(width=precision, scale=scale):
            return DecimalType(precision, scale)
        case "ENUM", bound.EnumInfo(values=values):
            return EnumType(values)
        case "GEOMETRY", None:
            return GeometryType()
        case "GEOMETRY", bound.GeometryInfo(crs=system):
            return GeometryType(system.definition or None)
        case "LIST", bound.ListInfo(child_type=element):
            return ListType(read_type(element))
        case "ARRAY", bound.ArrayInfo(child_type=element, size=size):
            return ArrayType(read_type(element), size)
        case "MAP", bound.ListInfo(child_type=bound.Type(type_info=bound.StructInfo(child_types=[key, value]))):
            return MapType(read_type(key.type), read_type(value.type))
        case "TUPLE", bound.StructInfo(child_types=[_, *_] as members):
            return TupleType(_read_members(members)[1])
        case "STRUCT", bound.StructInfo(child_types=[_, *_] as members):
            return StructType(*_read_members(members))
        case "UNION", bound.StructInfo(child_types=[_, *members]):  # The first member is the tag.
            return UnionType(*_read_members(members))
        case "STRUCT" | "TUPLE", _:
            raise UnsupportedQueryError(f"An empty {node.id}", "its type has no SQL name", "give it a field")
    raise UnsupportedQueryError(f"The type {node.id}", "it cannot be written to an exchange", "cast the value")


def has_collation(node: bound.Type | bound.Expression | None) -> bool:
    """Whether the type, or the type of the expression, is or contains a collated string."""
    match node:
        case None | bound.Conjunction():
            return False
        case bound.Constant():
            return has_collation(node.value.type)
        case bound.Type(type_info=bound.StringInfo(collation=collation)):
            return bool(collation)
        case bound.Type(type_info=bound.ListInfo(child_type=element) | bound.ArrayInfo(child_type=element)):
            return has_collation(element)
        case bound.Type(type_info=bound.StructInfo(child_types=members)):
            return any(has_collation(member.type) for member in members)
        case bound.Type():
            return False
    return has_collation(node.return_type)


def _read_members(members: Sequence[bound.Member]) -> tuple[tuple[str, ...], tuple[DataType, ...]]:
    return tuple(member.name for member in members), tuple(read_type(member.type) for member in members)
