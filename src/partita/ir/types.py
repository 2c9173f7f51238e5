"""The closed set of value types. A type prints as SQL that DuckDB parses to the same type.

Collations are not part of a type, because DuckDB's binder has already applied them to every comparison.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from enum import Enum

from partita.ir.quoting import quote_identifier, quote_string


class ScalarType(Enum):
    """A type without parameters. The value is its SQL name."""

    NULL = '"NULL"'
    BOOLEAN = "BOOLEAN"
    TINYINT = "TINYINT"
    SMALLINT = "SMALLINT"
    INTEGER = "INTEGER"
    BIGINT = "BIGINT"
    HUGEINT = "HUGEINT"
    UTINYINT = "UTINYINT"
    USMALLINT = "USMALLINT"
    UINTEGER = "UINTEGER"
    UBIGINT = "UBIGINT"
    UHUGEINT = "UHUGEINT"
    BIGNUM = "BIGNUM"
    FLOAT = "FLOAT"
    DOUBLE = "DOUBLE"
    VARCHAR = "VARCHAR"
    JSON = "JSON"
    BLOB = "BLOB"
    BIT = "BIT"
    UUID = "UUID"
    DATE = "DATE"
    TIME = "TIME"
    TIME_NS = "TIME_NS"
    TIMETZ = "TIME WITH TIME ZONE"
    TIMESTAMP = "TIMESTAMP"
    TIMESTAMP_S = "TIMESTAMP_S"
    TIMESTAMP_MS = "TIMESTAMP_MS"
    TIMESTAMP_NS = "TIMESTAMP_NS"
    TIMESTAMPTZ = "TIMESTAMP WITH TIME ZONE"
    TIMESTAMPTZ_NS = "TIMESTAMPTZ_NS"
    INTERVAL = "INTERVAL"
    VARIANT = "VARIANT"
    INTERNAL = "INTERNAL"
    """Of an argument that no column can hold: a lambda or an aggregate's state."""

    __hash__ = object.__hash__  # Expressions are hashed often, and Enum's own hash is written in Python.

    def __str__(self) -> str:
        return self.value


@dataclass(frozen=True)
class DecimalType:
    precision: int
    scale: int

    def __str__(self) -> str:
        return f"DECIMAL({self.precision},{self.scale})"


@dataclass(frozen=True)
class EnumType:
    values: tuple[str, ...]

    def __str__(self) -> str:
        return f"ENUM({', '.join(map(quote_string, self.values))})"


@dataclass(frozen=True)
class GeometryType:
    coordinate_system: str | None = None

    def __str__(self) -> str:
        return f"GEOMETRY({quote_string(self.coordinate_system)})" if self.coordinate_system else "GEOMETRY"


@dataclass(frozen=True)
class ListType:
    element: "DataType"

    def __str__(self) -> str:
        return f"{self.element}[]"


@dataclass(frozen=True)
class ArrayType:
    element: "DataType"
    size: int

    def __str__(self) -> str:
        return f"{self.element}[{self.size}]"


@dataclass(frozen=True)
class MapType:
    key: "DataType"
    value: "DataType"

    def __str__(self) -> str:
        return f"MAP({self.key}, {self.value})"


@dataclass(frozen=True)
class TupleType:
    members: tuple["DataType", ...]

    def __str__(self) -> str:
        return f"TUPLE({', '.join(map(str, self.members))})"


@dataclass(frozen=True)
class StructType:
    names: tuple[str, ...]
    members: tuple["DataType", ...]

    def __str__(self) -> str:
        return f"STRUCT({_format_members(self)})"


@dataclass(frozen=True)
class UnionType:
    names: tuple[str, ...]
    members: tuple["DataType", ...]

    def __str__(self) -> str:
        return f"UNION({_format_members(self)})"


NestedType = ListType | ArrayType | MapType | TupleType | StructType | UnionType
DataType = ScalarType | DecimalType | EnumType | GeometryType | NestedType

BOOLEAN, VARCHAR, BLOB = ScalarType.BOOLEAN, ScalarType.VARCHAR, ScalarType.BLOB
INTEGER, BIGINT, HUGEINT = ScalarType.INTEGER, ScalarType.BIGINT, ScalarType.HUGEINT
UINTEGER, UBIGINT, UHUGEINT = ScalarType.UINTEGER, ScalarType.UBIGINT, ScalarType.UHUGEINT
TINYINT, UTINYINT = ScalarType.TINYINT, ScalarType.UTINYINT
SMALLINT, USMALLINT = ScalarType.SMALLINT, ScalarType.USMALLINT
FLOAT, DOUBLE, DATE, INTERVAL = ScalarType.FLOAT, ScalarType.DOUBLE, ScalarType.DATE, ScalarType.INTERVAL

SIGNED_TYPES = frozenset({TINYINT, SMALLINT, INTEGER, BIGINT, HUGEINT})
INTEGER_TYPES = SIGNED_TYPES | {UTINYINT, USMALLINT, UINTEGER, UBIGINT, UHUGEINT}
_FIXED_WIDTHS: dict[DataType, int] = {
    data_type: width
    for width, data_types in {
        1: (BOOLEAN, TINYINT, UTINYINT, ScalarType.NULL),
        2: (SMALLINT, USMALLINT),
        4: (INTEGER, UINTEGER, FLOAT, DATE),
        8: (BIGINT, UBIGINT, DOUBLE, *(member for member in ScalarType if member.name.startswith("TIME"))),
        16: (HUGEINT, UHUGEINT, ScalarType.UUID, INTERVAL),
    }.items()
    for data_type in data_types
}


def walk_type(data_type: DataType) -> Iterator[DataType]:
    """Yields data_type and every type inside it."""
    yield data_type
    match data_type:
        case ListType() | ArrayType():
            yield from walk_type(data_type.element)
        case MapType():
            yield from (*walk_type(data_type.key), *walk_type(data_type.value))
        case TupleType() | StructType() | UnionType():
            for member in data_type.members:
                yield from walk_type(member)


def contains_type(data_type: DataType, *candidates: DataType) -> bool:
    return any(part in candidates for part in walk_type(data_type))


def is_nested(data_type: DataType) -> bool:
    return isinstance(data_type, NestedType) or data_type is ScalarType.VARIANT


def get_fixed_width(data_type: DataType) -> int | None:
    """Returns the bytes of one value, or None for strings and nested types."""
    if isinstance(data_type, ScalarType):
        return _FIXED_WIDTHS.get(data_type)
    return 16 if isinstance(data_type, DecimalType) else 8 if isinstance(data_type, EnumType) else None


def is_integer_widening(source_type: DataType, target_type: DataType) -> bool:
    if not {source_type, target_type} <= INTEGER_TYPES:
        return False
    is_larger = _FIXED_WIDTHS[source_type] < _FIXED_WIDTHS[target_type]
    return is_larger and (source_type not in SIGNED_TYPES or target_type in SIGNED_TYPES)


def _format_members(data_type: StructType | UnionType) -> str:
    pairs = zip(data_type.names, data_type.members, strict=True)
    return ", ".join(f"{quote_identifier(name)} {member}" for name, member in pairs)
