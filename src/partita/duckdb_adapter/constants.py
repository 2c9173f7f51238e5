"""Converts DuckDB's serialized values to expressions that evaluate to exactly those values."""

import uuid
from typing import Any

from partita.duckdb_adapter.types import Json, read_type
from partita.ir.expressions import (
    FALSE,
    NULL,
    TRUE,
    Expression,
    build_call,
    build_cast,
    build_infix,
    build_integer,
    build_named_call,
    build_string,
)
from partita.ir.types import BIGINT, DATE, INTEGER_TYPES, VARCHAR, DataType, ListType, ScalarType
from partita.model.errors import UnsupportedQueryError

_NUL_CHARACTER = build_call("chr", [build_integer(0)], VARCHAR)
_TIMESTAMP_CONSTRUCTORS = {
    "TIMESTAMP": ("make_timestamp", ScalarType.TIMESTAMP, 1),
    "TIMESTAMP_S": ("make_timestamp", ScalarType.TIMESTAMP, 10**6),
    "TIMESTAMP_MS": ("make_timestamp", ScalarType.TIMESTAMP, 10**3),
    "TIMESTAMP_NS": ("make_timestamp_ns", ScalarType.TIMESTAMP_NS, 1),
    "TIMESTAMP WITH TIME ZONE": ("make_timestamptz", ScalarType.TIMESTAMPTZ, 1),
}
"""The function, its result type, and its units per stored unit."""
_MAX_OFFSET_SECONDS = 16 * 3600 - 1
"""The low 24 bits of a TIMETZ hold this number minus its offset."""
_INFINITIES = {"DATE": 2**31 - 1} | dict.fromkeys(_TIMESTAMP_CONSTRUCTORS, 2**63 - 1)


def read_constant(value: Json, serialized_type: Json | None = None) -> Expression:
    """The elements of a nested value may omit their type, which serialized_type then gives."""
    serialized_type = value.get("type") or serialized_type
    assert serialized_type is not None
    data_type = read_type(serialized_type)
    expression = NULL if value["is_null"] else _read_payload(value["value"], serialized_type, data_type)
    return build_cast(expression, data_type)


def _read_payload(payload: Any, serialized_type: Json, data_type: DataType) -> Expression:
    details = serialized_type["type_info"]
    if isinstance(payload, dict) and "upper" in payload:
        payload = (payload["upper"] << 64) + payload["lower"]
    match serialized_type["id"]:
        case "BOOLEAN":
            return TRUE if payload else FALSE
        case _ if data_type in INTEGER_TYPES:
            return build_integer(payload, data_type)
        case "VARCHAR" if "\0" in payload:
            parts = [item for text in payload.split("\0") for item in (build_string(text), _NUL_CHARACTER)]
            return build_call("concat", parts[:-1], VARCHAR)
        case "VARCHAR" | "BLOB":
            return build_string(payload)
        case "FLOAT" | "DOUBLE":
            return build_string(repr(payload))
        case "DECIMAL":
            digits = str(abs(payload)).rjust(details["scale"] + 1, "0")
            point = len(digits) - details["scale"]
            return build_string(f"{'-' if payload < 0 else ''}{digits[:point]}.{digits[point:] or 0}")
        case "ENUM":
            return build_string(details["values"][payload])
        case "UUID":
            return build_string(str(uuid.UUID(int=payload + (1 << 127))))
        case "INTERVAL":
            return build_string("{months} months {days} days {micros} microseconds".format(**payload))
        case name if name in _INFINITIES and abs(payload) == _INFINITIES[name]:
            return build_string("infinity" if payload > 0 else "-infinity")
        case "DATE":
            return build_infix("+", [build_cast(build_string("1970-01-01"), DATE), build_integer(payload)], DATE)
        case name if name in _TIMESTAMP_CONSTRUCTORS:
            function_name, result_type, factor = _TIMESTAMP_CONSTRUCTORS[name]
            return build_call(function_name, [build_integer(payload * factor, BIGINT)], result_type)
        case "TIME":
            return build_string(_format_time(payload))
        case "TIME WITH TIME ZONE":
            offset_seconds = _MAX_OFFSET_SECONDS - payload % 2**24
            offset = f"{'-' if offset_seconds < 0 else '+'}{_format_time(abs(offset_seconds) * 10**6)[:8]}"
            return build_string(_format_time(payload >> 24) + offset)
        case "BIT":
            padding_bit_count, *data = payload.encode()
            return build_string("".join(f"{byte:08b}" for byte in data)[padding_bit_count:])
        case "LIST" | "ARRAY" | "MAP":
            elements = [read_constant(element, details["child_type"]) for element in payload["children"]]
            values = build_call("list_value", elements, ListType(elements[0].type if elements else NULL.type))
            if serialized_type["id"] != "MAP":
                return values
            entries = build_cast(values, ListType(read_type(details["child_type"])))
            return build_call("map_from_entries", [entries], data_type)
        case "STRUCT" | "TUPLE":
            members = details["child_types"]
            pairs = zip(payload["children"], members, strict=True)
            fields = [read_constant(child, member["second"]) for child, member in pairs]
            if serialized_type["id"] == "TUPLE":
                return build_call("row", fields, data_type)
            return build_named_call("struct_pack", fields, [member["first"] for member in members], data_type)
    raise UnsupportedQueryError(
        f"A computed constant of type {data_type}", "it has no exact SQL form", "compute it from a column"
    )


def _format_time(total_microseconds: int) -> str:
    seconds, microseconds = divmod(total_microseconds, 10**6)
    return f"{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}.{microseconds:06}"
