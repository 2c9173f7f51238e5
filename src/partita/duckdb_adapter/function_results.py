"""Checks a Python function's results against its return type, because DuckDB applies any cast, even a lossy one."""

import datetime
import numbers
import re
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from decimal import Decimal
from fractions import Fraction
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from duckdb.sqltypes import DuckDBPyType

from partita.duckdb_adapter.function_calls import ResultTypeError

_INTEGER_TYPE_IDS = frozenset(
    prefix + name for prefix in ("", "u") for name in ("tinyint", "smallint", "integer", "bigint", "hugeint")
)
_NUMBER_TYPES = (numbers.Real, Decimal, np.bool_)
_NUMPY_NUMBER_TYPES = (np.integer, np.floating, np.bool_)
_SEQUENCE_TYPES = (list, tuple, np.ndarray)
_TEMPORAL_TYPES = {
    "date": pa.date32(),
    "time": pa.time64("us"),
    "timestamp_s": pa.timestamp("s"),
    "timestamp_ms": pa.timestamp("ms"),
    "timestamp": pa.timestamp("us"),
    "timestamp with time zone": pa.timestamp("us", "UTC"),
    "timestamp_ns": pa.timestamp("ns"),
}
_FRACTION_DIGIT_COUNTS = {"s": 0, "ms": 3, "us": 6, "ns": 9}
_TEMPORAL_TEXT = re.compile(r"(?P<date>.*?)(?P<time>\d+:[\d:]+)\.?(?P<fraction>\d*)(?P<offset>.*)")
_NONZERO_DIGIT = re.compile("[1-9]")


class ResultChecker:
    """Accepts a value of the declared type, or one that converts to it exactly. DuckDB rejects invalid text itself."""

    def __init__(self, data_type: DuckDBPyType) -> None:
        self._type_name, self._type_id = str(data_type), data_type.id
        children = data_type.children if data_type.id in ("list", "array", "struct", "map") else []
        self._children = {
            _fold_case(name): ResultChecker(child) for name, child in children if isinstance(child, DuckDBPyType)
        }
        self._is_floating = data_type.id in ("float", "double")
        self._scale = _get_scale(data_type)
        self._exact_classes, self._is_convertible = _get_rule(data_type)

    def convert_value(self, value: Any) -> Any:
        """Checks the result of a scalar function, and returns it in a form that DuckDB reads unchanged."""
        if isinstance(value, _NUMPY_NUMBER_TYPES):  # DuckDB rejects most of them.
            value = value.item()
        elif isinstance(value, np.datetime64):
            value = None if np.isnat(value) else str(value)
        if value is None or isinstance(value, self._exact_classes):
            # DuckDB would read a float NaN as NULL.
            return "nan" if self._is_floating and isinstance(value, float) and value != value else value
        if self._type_id in ("list", "array") and isinstance(value, _SEQUENCE_TYPES):
            return self._children["child"]._convert_values(value)
        if self._type_id == "struct" and isinstance(value, tuple) and self._has_reordered_fields(value):
            value = dict(zip(value._fields, value, strict=True))  # type: ignore[attr-defined]
        if self._type_id == "struct" and isinstance(value, Mapping):
            members = zip(self._match_fields(value), value.items(), strict=True)
            return {name: self._children[key].convert_value(member) for key, (name, member) in members}
        if self._type_id == "struct" and isinstance(value, _SEQUENCE_TYPES) and len(value) == len(self._children):
            return tuple(map(ResultChecker.convert_value, self._children.values(), value))
        if self._type_id == "map" and isinstance(value, Mapping):
            return self._convert_map(value)
        if not self._is_convertible(value):
            raise ResultTypeError(f"{value!r:.200} is not a value of type {self._type_name}")
        return value

    def check_array(self, array: Any) -> None:
        """array is a pyarrow.Array or ChunkedArray."""
        if pa.types.is_dictionary(array.type):
            for chunk in getattr(array, "chunks", [array]):
                try:
                    self.check_array(chunk.dictionary)
                except ResultTypeError:  # No row may use the entry. take is second because it rejects some types.
                    self.check_array(chunk.dictionary.take(chunk.indices))
        elif self._type_id == "struct" and pa.types.is_struct(array.type):
            for name, member in zip(self._match_fields(array.type.names), array.flatten(), strict=True):
                self._children[name].check_array(member)
        elif self._type_id == "map" and pa.types.is_map(array.type):
            entries = array.cast(pa.list_(pa.struct([array.type.key_field, array.type.item_field])))
            for checker, member in zip(self._children.values(), pc.list_flatten(entries).flatten(), strict=True):
                checker.check_array(member)
        elif self._type_id in ("list", "array") and hasattr(array.type, "value_field"):
            self._children["child"].check_array(pc.list_flatten(array))
        elif self._type_id in _TEMPORAL_TYPES and pa.types.is_temporal(array.type):
            if not _holds_temporal_type(_TEMPORAL_TYPES[self._type_id], array.type):
                self._convert_values(array.cast(pa.string()).to_pylist())  # Python's types lack nanoseconds.
        elif pa.types.is_decimal(array.type) and self._scale is not None and array.type.scale <= self._scale:
            return
        elif object not in self._exact_classes:
            first_value = next((value.as_py() for value in array if value.is_valid), None)
            if not isinstance(first_value, self._exact_classes):
                self._convert_values(array.to_pylist())

    def check_columns(self, columns: Iterable[Any]) -> None:
        """For the type of a batch function, a list of rows."""
        for checker, column in zip(self._children["child"]._children.values(), columns, strict=True):
            checker.check_array(column)

    def _convert_values(self, values: Any) -> Any:
        if isinstance(values, np.ndarray) and values.dtype.kind not in "OM":
            is_exact = values.ndim == 1 and issubclass(values.dtype.type, self._exact_classes)
            if is_exact and not (values.dtype.kind == "f" and np.isnan(values).any()):
                return values
            values = values.tolist()
        return list(map(self.convert_value, values))

    def _convert_map(self, value: Mapping[Any, Any]) -> dict[str, Any]:
        """DuckDB also takes a map as {"key": [...], "value": [...]}, whose keys need not be hashable."""
        is_columnar = value.keys() == {"key", "value"} and all(isinstance(item, list) for item in value.values())
        members = (value["key"], value["value"]) if is_columnar else (value.keys(), value.values())
        keys, items = map(ResultChecker._convert_values, self._children.values(), members)
        return {"key": keys, "value": items}

    def _has_reordered_fields(self, value: tuple[Any, ...]) -> bool:
        """Whether value is a named tuple that has a declared field at another index."""
        pairs = zip(map(_fold_case, getattr(value, "_fields", ())), self._children, strict=False)
        return any(name != declared_name and name in self._children for name, declared_name in pairs)

    def _match_fields(self, names: Iterable[object]) -> list[str]:
        keys = [_fold_case(str(name)) for name in names]
        if not self._children.keys() >= set(keys):  # An absent field is NULL.
            raise ResultTypeError(f"it has the fields {keys}, expected {self._type_name}")
        return keys


def _fold_case(name: str) -> str:
    """DuckDB ignores the case of ASCII letters only."""
    return name.encode().lower().decode()


def _get_rule(data_type: DuckDBPyType) -> tuple[tuple[type, ...], Callable[[Any], bool]]:
    """Returns the classes whose instances are all accepted, and the test of any other value."""
    match data_type.id:
        case type_id if type_id in _INTEGER_TYPE_IDS:
            return (int, np.integer, np.bool_), partial(_fits_scale, 0)
        case "decimal":
            return (int, np.integer), partial(_fits_scale, _get_scale(data_type))
        case "float" | "double":
            return (float, np.floating), lambda value: not isinstance(value, int) or float(value) == value
        case "boolean":
            return (bool, np.bool_, str), lambda value: isinstance(value, _NUMBER_TYPES) and value in (0, 1)
        case "varchar" if str(data_type) == "JSON":
            return (str, int, float), _is_missing
        case "varchar" | "enum":
            return (str,), _is_missing
        case "blob":
            return (bytes, bytearray, memoryview), lambda value: isinstance(value, str) and "\\" not in value
        case type_id if type_id in _TEMPORAL_TYPES:
            return (), partial(_fits_temporal_type, _TEMPORAL_TYPES[type_id])
        case "list" | "array" | "struct" | "map":
            return (str,), _is_missing
    return (object,), _is_missing


def _is_missing(value: Any) -> bool:
    """DuckDB converts NaN, pandas.NaT and pandas.NA to NULL."""
    return (isinstance(value, float) and np.isnan(value).item()) or type(value).__name__ in ("NAType", "NaTType")


def _get_scale(data_type: DuckDBPyType) -> Any:
    return dict(data_type.children)["scale"] if data_type.id == "decimal" else None


def _fits_scale(scale: Any, value: Any) -> bool:
    """Whether value has at most scale decimal places. A float has 15 significant ones, so 0.1 + 0.2 has one."""
    with suppress(ArithmeticError, TypeError, ValueError):
        number = f"{value:.15g}" if scale and isinstance(value, float) else value
        return _is_missing(value) or bool((Fraction(number) * 10**scale).denominator == 1)
    return False


def _holds_temporal_type(target: Any, source: Any) -> bool:
    """Whether the Arrow type target holds every value of the Arrow type source."""
    if pa.types.is_timestamp(target) and pa.types.is_timestamp(source):
        return bool(target.unit == source.unit and (target.tz or not source.tz))
    return bool(target == source)


def _fits_temporal_type(target: Any, value: Any) -> bool:
    """Whether the parts of value that the Arrow type target lacks are zero or absent."""
    if not isinstance(value, datetime.date | datetime.time | str):
        return _is_missing(value)
    if not (parts := _TEMPORAL_TEXT.match(str(value))):
        return True
    if pa.types.is_date(target):
        return not _NONZERO_DIGIT.search(parts["time"] + parts["fraction"])
    lost_text = parts["fraction"][_FRACTION_DIGIT_COUNTS[target.unit] :]
    lost_text += parts["date"] if pa.types.is_time(target) else ""
    lost_text += "" if getattr(target, "tz", None) else parts["offset"]
    return not _NONZERO_DIGIT.search(lost_text)
