"""Converts one Python value to an SQL type without members, exactly or not at all.

Each converter accepts a closed list of classes. It returns the class that DuckDB and PyArrow read unchanged, or text
that cast_texts must still parse.
"""

import datetime
import json
import math
import numbers
import re
import struct
import sys
import uuid
from collections.abc import Callable, Sequence
from contextlib import suppress
from decimal import Decimal
from fractions import Fraction
from functools import partial
from typing import Any

import duckdb
import msgspec
import numpy as np
import pyarrow as pa
from duckdb.sqltypes import DuckDBPyType

from partita.duckdb_adapter.databases import borrow_database

_BIT_COUNTS = {"tinyint": 8, "smallint": 16, "integer": 32, "bigint": 64, "hugeint": 128}
INTEGER_RANGES = {name: range(-(2 ** (count - 1)), 2 ** (count - 1)) for name, count in _BIT_COUNTS.items()} | {
    f"u{name}": range(2**count) for name, count in _BIT_COUNTS.items()
}
TEMPORAL_TYPES = {
    "date": pa.date32(),
    "time": pa.time64("us"),
    "time_ns": pa.time64("ns"),
    "timestamp_s": pa.timestamp("s"),
    "timestamp_ms": pa.timestamp("ms"),
    "timestamp": pa.timestamp("us"),
    "timestamp_ns": pa.timestamp("ns"),
    "timestamp with time zone": pa.timestamp("us", "UTC"),
    "timestamptz_ns": pa.timestamp("ns", "UTC"),
}
_FRACTION_DIGIT_COUNTS = {"s": 0, "ms": 3, "us": 6, "ns": 9}
_TEMPORAL_TEXT = re.compile(r"(?P<date>.*?)(?P<time>\d+:[\d:]+)\.?(?P<fraction>\d*)(?P<offset>.*)")
_ISO_TIME = r"\d\d:\d\d(:\d\d(\.\d{1,9})?)?"
_ISO_TEXT = re.compile(rf"\d\d\d\d-\d\d-\d\d([ T]{_ISO_TIME}(Z|[+-]\d\d(:?\d\d)?)?)?|{_ISO_TIME}")
_NANOSECOND_YEARS = range(1678, 2262)
_ZONED_TIME = re.compile(r"([01]\d|2[0-3])(:[0-5]\d){2}(\.\d{6})?[+-](0\d|1[0-4]):[0-5]\d")
_ZERO_OFFSET = re.compile(r"\s*(Z|UTC|GMT|[+-][0:]+)?\s*", re.IGNORECASE)
_NONZERO_DIGIT = re.compile("[1-9]")
_SUBMICROSECOND_FRACTION = re.compile(r"\.\d{6}\d*[1-9]")
_JSON_VALIDATOR = msgspec.json.Decoder(msgspec.Raw)
_FLOAT_FORMAT = struct.Struct("<f")


class UnparsedText(str):
    """Text that only DuckDB's cast can validate."""


def build_value_converter(data_type: DuckDBPyType) -> Callable[[Any], Any]:
    """The converter raises TypeError, ValueError or ArithmeticError unless data_type holds its argument."""
    match data_type.id:
        case type_id if type_id in INTEGER_RANGES:
            return partial(_convert_integer, INTEGER_RANGES[type_id])
        case "bignum":
            return lambda value: str(_scale_number(value, 0))
        case "decimal":
            parameters: Any = dict(data_type.children)
            return partial(_convert_decimal, parameters["precision"], parameters["scale"])
        case "float" | "double":
            return partial(_convert_float, data_type.id == "float")
        case "boolean":
            return _convert_boolean
        case "varchar":
            return _convert_json if str(data_type) == "JSON" else _convert_text
        case "enum":
            members: Any = data_type.children[0][1]
            return partial(_convert_enum, frozenset(members))
        case "blob":
            return _convert_blob
        case "uuid":
            return _convert_uuid
        case "bit":
            return lambda value: text if re.fullmatch("[01]+", text := _convert_text(value)) else UnparsedText(text)
        case "interval":
            return _convert_interval
        case "time with time zone":
            return _convert_zoned_time
        case type_id if type_id in TEMPORAL_TYPES:
            return partial(_convert_temporal, TEMPORAL_TYPES[type_id])
    return lambda value: UnparsedText(_convert_text(value))


def cast_texts(texts: Sequence[str | None], *type_names: str) -> Any:
    """Returns the Arrow array of DuckDB's casts of texts to each type in turn. A time without an offset is in UTC."""
    return cast_array(pa.array(texts, pa.string()), *type_names)


def cast_array(array: Any, *type_names: str) -> Any:
    """Raises ValueError if DuckDB cannot cast a value. array must have one chunk."""
    with borrow_database() as connection:
        connection.execute("SET SESSION TimeZone = 'UTC'")
        try:
            relation = connection.from_arrow(pa.table({"value": array})).select("::".join(["value", *type_names]))
            return relation.to_arrow_table()[0].combine_chunks()
        except (duckdb.Error, OSError) as error:  # PyArrow's reader reports an error of the query as OSError.
            raise ValueError(str(error).splitlines()[0]) from error


def _scale_number(value: Any, scale: int) -> int:
    """Returns value * 10**scale. A float has 15 significant decimal places, so 0.1 + 0.2 has one."""
    if not isinstance(value, numbers.Rational | float | Decimal | str):
        raise TypeError
    if scale and isinstance(value, float):
        with suppress(ValueError):
            return _scale_number(repr(value), scale)
        _scale_number(f"{value:.15g}", scale)
        return int(round(Fraction(value), scale) * 10**scale)
    number = Decimal(value) if isinstance(value, str) else value
    if isinstance(number, Decimal) and number and abs(number.adjusted()) > sys.int_info.default_max_str_digits:
        raise OverflowError("it is out of range")
    scaled = Fraction(number) * 10**scale
    if scaled.denominator != 1:
        raise ValueError
    return int(scaled.numerator)


def _convert_integer(limits: range, value: Any) -> int:
    integer = value if type(value) is int else _scale_number(value, 0)
    if integer not in limits:
        raise OverflowError("it is out of range")
    return integer


def _convert_decimal(precision: int, scale: int, value: Any) -> Decimal:
    integer = _scale_number(value, scale)
    if abs(integer) >= 10**precision:
        raise OverflowError("it is out of range")
    return Decimal(f"{integer}e-{scale}")


def _convert_float(is_single_precision: bool, value: Any) -> float:
    """Rounds a fraction, but neither an integer nor a finite value to infinity."""
    if type(value) is not float and not isinstance(value, numbers.Real | Decimal | str):
        raise TypeError
    number: float = float(value)
    if math.isinf(number) and "inf" not in str(value).lower():
        raise OverflowError("it is out of range")
    if is_single_precision:
        (number,) = _FLOAT_FORMAT.unpack(_FLOAT_FORMAT.pack(number))  # pack raises OverflowError.
    if isinstance(value, int) and number != value:
        raise ValueError
    return number


def _convert_boolean(value: Any) -> bool | UnparsedText:
    return UnparsedText(value) if isinstance(value, str) else bool(_convert_integer(range(2), value))


def _convert_text(value: Any) -> str:
    if not isinstance(value, str):
        raise TypeError
    if not value.isascii():
        value.encode()  # It rejects surrogates.
    return str.__str__(value)  # The __str__ of a subclass, such as an Enum, may return other text.


def _convert_json(value: Any) -> str:
    text = json.dumps(value) if isinstance(value, int | float) else _convert_text(value)
    for parse_json in (_JSON_VALIDATOR.decode, json.loads):  # The second is slower, and accepts NaN.
        with suppress(ValueError, RecursionError):
            parse_json(text)
            return text
    return UnparsedText(text)  # DuckDB also accepts a trailing comma.


def _convert_enum(members: frozenset[str], value: Any) -> str:
    if (text := _convert_text(value)) not in members:
        raise ValueError
    return text


def _convert_blob(value: Any) -> bytes:
    if isinstance(value, bytes | bytearray | memoryview):
        return bytes(value)
    if "\\" in _convert_text(value):  # DuckDB would read an escape sequence.
        raise ValueError
    return str.encode(value)


def _convert_uuid(value: Any) -> str:
    if isinstance(value, bytes):
        return str(uuid.UUID(bytes=value))
    return str(value if isinstance(value, uuid.UUID) else uuid.UUID(_convert_text(value)))


def _convert_interval(value: Any) -> datetime.timedelta | UnparsedText:
    result: datetime.timedelta | UnparsedText
    if isinstance(value, datetime.timedelta):
        result, nanoseconds = value, getattr(value, "nanoseconds", 0)  # A pandas.Timedelta has them.
    elif isinstance(value, np.timedelta64) and not isinstance(value.item(), datetime.timedelta):
        microseconds, nanoseconds = divmod(int(value.astype("timedelta64[ns]", casting="safe").astype(np.int64)), 1000)
        result = datetime.timedelta(microseconds=microseconds)
    elif isinstance(value, np.timedelta64):
        return _convert_interval(value.item())
    elif isinstance(value, pa.MonthDayNano):
        microseconds, nanoseconds = divmod(value.nanoseconds, 1000)
        result = UnparsedText(f"{value.months} months {value.days} days {microseconds} microseconds")
    else:
        result = UnparsedText(_convert_text(value))
        nanoseconds = _SUBMICROSECOND_FRACTION.search(value)
    if nanoseconds:
        raise ValueError("it has nanoseconds, which INTERVAL lacks")
    return result


def _convert_zoned_time(value: Any) -> str:
    text = str(value) if isinstance(value, datetime.time) else _convert_text(value)
    parts = _TEMPORAL_TEXT.match(text)
    if not parts or parts["date"].strip() or _SUBMICROSECOND_FRACTION.search(text):
        raise ValueError
    if isinstance(value, datetime.time) and value.tzinfo and value.utcoffset() is None:
        raise ValueError("its zone has no offset without a date")
    return text if _ZONED_TIME.fullmatch(text) else UnparsedText(text)


def _convert_temporal(target: Any, value: Any) -> Any:
    """The parts of value that the Arrow type target lacks must be zero or absent."""
    is_object = isinstance(value, datetime.date | datetime.time | np.datetime64)
    text = str(value) if is_object else _convert_text(value)
    if parts := _TEMPORAL_TEXT.match(text):
        if pa.types.is_date(target):
            lost_text = parts["time"] + parts["fraction"]
        else:
            lost_text = parts["fraction"][_FRACTION_DIGIT_COUNTS[target.unit] :]
            lost_text += parts["date"] if pa.types.is_time(target) else ""
            if not getattr(target, "tz", None) and not _ZERO_OFFSET.fullmatch(parts["offset"]):
                raise ValueError("it has a time zone")
        if _NONZERO_DIGIT.search(lost_text):
            raise ValueError
    elif pa.types.is_time(target):
        raise ValueError
    if _ISO_TEXT.fullmatch(text):
        with suppress(OverflowError, ValueError):  # DuckDB also accepts 24:00:00 and the year 0.
            return _parse_iso_text(target, text, parts["fraction"] if parts else "")
    return UnparsedText(text)


def _parse_iso_text(target: Any, text: str, fraction: str) -> Any:
    """Returns valid text for a unit other than microseconds, to which DuckDB cannot convert Python's types."""
    if pa.types.is_date(target):
        return datetime.datetime.fromisoformat(text).date()
    if pa.types.is_time(target):
        time = datetime.time.fromisoformat(text)
        return time if target.unit == "us" else f"{time:%H:%M:%S}.{fraction or 0}"
    timestamp = datetime.datetime.fromisoformat(text)
    if target.unit == "us":
        return timestamp if target.tz else timestamp.replace(tzinfo=None)
    if timestamp.year not in _NANOSECOND_YEARS:
        raise OverflowError
    return f"{timestamp:%Y-%m-%d %H:%M:%S}.{fraction or 0}{timestamp.strftime('%z') if target.tz else ''}"
