"""Converts DuckDB's serialized values to expressions that evaluate to exactly those values."""

import json
import math
import uuid
from collections.abc import Sequence
from typing import Any

from partita.duckdb_adapter import bound_plan as bound
from partita.duckdb_adapter.types import read_type
from partita.ir.expressions import (
    FALSE,
    NULL,
    TRUE,
    Call,
    Expression,
    Literal,
    build_call,
    build_cast,
    build_infix,
    build_integer,
    build_named_call,
    build_string,
)
from partita.ir.types import (
    BIGINT,
    DATE,
    INTEGER_TYPES,
    VARCHAR,
    ArrayType,
    DataType,
    DecimalType,
    EnumType,
    ListType,
    MapType,
    ScalarType,
    StructType,
    TupleType,
)
from partita.model.errors import UnsupportedQueryError

UNKNOWN_NAN = Literal("('nan')", VARCHAR)
"""A NaN that the binder has computed. The plan omits its sign."""
_MAX_LISTED_ELEMENT_COUNT = 2000
"""A longer list becomes one literal, because every rule visits each expression node, and every task parses it."""
_NUL_CHARACTER = build_call("chr", [build_integer(0)], VARCHAR)
_TIMESTAMP_CONSTRUCTORS = {
    ScalarType.TIMESTAMP: ("make_timestamp", ScalarType.TIMESTAMP, 1),
    ScalarType.TIMESTAMP_S: ("make_timestamp", ScalarType.TIMESTAMP, 10**6),
    ScalarType.TIMESTAMP_MS: ("make_timestamp", ScalarType.TIMESTAMP, 10**3),
    ScalarType.TIMESTAMP_NS: ("make_timestamp_ns", ScalarType.TIMESTAMP_NS, 1),
    ScalarType.TIMESTAMPTZ: ("make_timestamptz", ScalarType.TIMESTAMPTZ, 1),
}
"""The function, its result type, and its units per stored unit."""
_MAX_OFFSET_SECONDS = 16 * 3600 - 1
"""The low 24 bits of a TIMETZ hold this number minus its offset."""
_INFINITIES = {DATE: 2**31 - 1} | dict.fromkeys(_TIMESTAMP_CONSTRUCTORS, 2**63 - 1)


def read_constant(value: bound.Value, element_type: DataType | None = None) -> Expression:
    """The elements of a nested value may omit their type, which element_type then gives."""
    data_type = read_type(value.type) if value.type else element_type
    assert data_type is not None
    return build_cast(NULL if value.is_null else _read_payload(value.value, data_type), data_type)


def _read_payload(payload: Any, data_type: DataType) -> Expression:
    match data_type:
        case ScalarType.BOOLEAN:
            return TRUE if payload else FALSE
        case ScalarType() if data_type in INTEGER_TYPES:
            return build_integer(_read_integer(payload), data_type)
        case ScalarType.VARCHAR if "\0" in payload:
            parts = [item for text in payload.split("\0") for item in (build_string(text), _NUL_CHARACTER)]
            return build_call("concat", parts[:-1], VARCHAR)
        case ScalarType.VARCHAR | ScalarType.JSON | ScalarType.BLOB:
            return build_string(payload)
        case ScalarType.FLOAT | ScalarType.DOUBLE:
            return UNKNOWN_NAN if math.isnan(payload) else build_string(repr(payload))
        case DecimalType():
            number = _read_integer(payload)
            digits = str(abs(number)).rjust(data_type.scale + 1, "0")
            point = len(digits) - data_type.scale
            return build_string(f"{'-' if number < 0 else ''}{digits[:point]}.{digits[point:] or 0}")
        case EnumType():
            return build_string(data_type.values[payload])
        case ScalarType.UUID:
            return build_string(str(uuid.UUID(int=_read_integer(payload) + (1 << 127))))
        case ScalarType.INTERVAL:
            interval = bound.decode_node(payload, bound.Interval)
            return build_string(f"{interval.months} months {interval.days} days {interval.micros} microseconds")
        case ScalarType() if data_type in _INFINITIES and abs(payload) == _INFINITIES[data_type]:
            return build_string("infinity" if payload > 0 else "-infinity")
        case ScalarType.DATE:
            return build_infix("+", [build_cast(build_string("1970-01-01"), DATE), build_integer(payload)], DATE)
        case ScalarType() if data_type in _TIMESTAMP_CONSTRUCTORS:
            function_name, result_type, factor = _TIMESTAMP_CONSTRUCTORS[data_type]
            return build_call(function_name, [build_integer(payload * factor, BIGINT)], result_type)
        case ScalarType.TIME:
            return build_string(_format_time(payload))
        case ScalarType.TIMETZ:
            offset_seconds = _MAX_OFFSET_SECONDS - payload % 2**24
            offset = f"{'-' if offset_seconds < 0 else '+'}{_format_time(abs(offset_seconds) * 10**6)[:8]}"
            return build_string(_format_time(payload >> 24) + offset)
        case ScalarType.BIT:
            padding_bit_count, *data = payload.encode()
            return build_string("".join(f"{byte:08b}" for byte in data)[padding_bit_count:])
        case ListType() | ArrayType():
            return _read_list(payload, data_type.element)
        case MapType():
            entry_type = StructType(("key", "value"), (data_type.key, data_type.value))
            entries = build_cast(_read_list(payload, entry_type), ListType(entry_type))
            return build_call("map_from_entries", [entries], data_type)
        case StructType() | TupleType():
            pairs = zip(bound.decode_node(payload, bound.NestedValue).children, data_type.members, strict=True)
            fields = [read_constant(*pair) for pair in pairs]
            if isinstance(data_type, TupleType):
                return build_call("row", fields, data_type)
            return build_named_call("struct_pack", fields, data_type.names, data_type)
    raise UnsupportedQueryError(
        f"A computed constant of type {data_type}", "it has no exact SQL form", "compute it from a column"
    )


def _read_integer(payload: Any) -> int:
    if isinstance(payload, int):
        return payload
    number = bound.decode_node(payload, bound.HugeInteger)
    return (number.upper << 64) + number.lower


def _read_list(payload: Any, element_type: DataType) -> Expression:
    elements = [read_constant(child, element_type) for child in bound.decode_node(payload, bound.NestedValue).children]
    if len(elements) > _MAX_LISTED_ELEMENT_COUNT and (packed := _pack_elements(elements)):
        return packed
    return build_call("list_value", elements, ListType(elements[0].type if elements else NULL.type))


def _pack_elements(elements: Sequence[Expression]) -> Expression | None:
    """Returns the list as a cast of one JSON text, unless an element is more than a literal with casts."""
    texts: list[str | None] = []
    for element in elements:
        while isinstance(element, Call) and element.name == "CAST":
            (element,) = element.arguments
        if not isinstance(element, Literal) or element is UNKNOWN_NAN:
            return None
        is_string = element.type == VARCHAR
        text = element.sql[1:-1].replace("''", "'") if is_string else element.sql.strip("()")
        texts.append(None if element is NULL else text)
    document = build_cast(build_string(json.dumps(texts, ensure_ascii=False, separators=(",", ":"))), ScalarType.JSON)
    return build_cast(build_cast(document, ListType(VARCHAR)), ListType(elements[0].type))


def _format_time(total_microseconds: int) -> str:
    seconds, microseconds = divmod(total_microseconds, 10**6)
    return f"{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}.{microseconds:06}"
