"""Checks a Python function's results against its return type, because DuckDB applies any cast, even a lossy one."""

import datetime
import numbers
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from decimal import Decimal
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


class ResultChecker:
    """Accepts a value of the declared type, or one that converts to it exactly. DuckDB rejects invalid text itself."""

    def __init__(self, data_type: DuckDBPyType) -> None:
        self._type_name, self._type_id = str(data_type), data_type.id
        children = data_type.children if data_type.id in ("list", "array", "struct", "map") else []
        self._children = {
            name.lower(): ResultChecker(child) for name, child in children if isinstance(child, DuckDBPyType)
        }
        self._is_floating = data_type.id in ("float", "double")
        self._exact_classes, self._is_convertible = _get_rule(data_type)

    def convert_value(self, value: Any) -> Any:
        """Checks the result of a scalar function, and returns it in a form that DuckDB reads unchanged."""
        if isinstance(value, _NUMPY_NUMBER_TYPES):  # DuckDB rejects most of them.
            value = value.item()
        if value is None or isinstance(value, self._exact_classes):
            # DuckDB would read a float NaN as NULL.
            return "nan" if self._is_floating and isinstance(value, float) and value != value else value
        if self._type_id in ("list", "array") and isinstance(value, _SEQUENCE_TYPES):
            return self._children["child"]._convert_values(value)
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
            array = array.cast(array.type.value_type)
        if self._type_id == "struct" and pa.types.is_struct(array.type):
            for name, member in zip(self._match_fields(array.type.names), array.flatten(), strict=True):
                self._children[name].check_array(member)
        elif self._type_id == "map" and pa.types.is_map(array.type):
            entries = array.cast(pa.list_(pa.struct([array.type.key_field, array.type.item_field])))
            for checker, member in zip(self._children.values(), pc.list_flatten(entries).flatten(), strict=True):
                checker.check_array(member)
        elif self._type_id in ("list", "array") and hasattr(array.type, "value_field"):
            self._children["child"].check_array(pc.list_flatten(array))
        elif object not in self._exact_classes and not (self._type_id == "date" and pa.types.is_date(array.type)):
            values = array.drop_null()
            if len(values) and not isinstance(values[0].as_py(), self._exact_classes):
                self._convert_values(values.to_pylist())

    def check_columns(self, columns: Iterable[Any]) -> None:
        """For the type of a batch function, a list of rows."""
        for checker, column in zip(self._children["child"]._children.values(), columns, strict=True):
            checker.check_array(column)

    def _convert_values(self, values: Any) -> Any:
        if isinstance(values, np.ndarray) and values.dtype != object:
            is_exact = values.ndim == 1 and issubclass(values.dtype.type, self._exact_classes)
            if is_exact and not (values.dtype.kind == "f" and np.isnan(values).any()):
                return values
            values = values.tolist()
        return list(map(self.convert_value, values))

    def _convert_map(self, value: Mapping[Any, Any]) -> dict[str, Any]:
        """DuckDB also takes a map as {"key": [...], "value": [...]}."""
        is_columnar = value.keys() == {"key", "value"} and all(isinstance(item, list) for item in value.values())
        members = (value["key"], value["value"]) if is_columnar else (value.keys(), value.values())
        keys, items = map(ResultChecker._convert_values, self._children.values(), members)
        return {"key": keys, "value": items} if is_columnar else dict(zip(keys, items, strict=True))

    def _match_fields(self, names: Iterable[object]) -> list[str]:
        keys = [str(name).lower() for name in names]
        if not self._children.keys() >= set(keys):  # An absent field is NULL.
            raise ResultTypeError(f"it has the fields {keys}, expected {self._type_name}")
        return keys


def _get_rule(data_type: DuckDBPyType) -> tuple[tuple[type, ...], Callable[[Any], bool]]:
    """Returns the classes whose instances are all accepted, and the test of any other value."""
    match data_type.id:
        case type_id if type_id in _INTEGER_TYPE_IDS:
            return (int, np.integer, np.bool_), _is_integral
        case "boolean":
            return (bool, np.bool_, str), lambda value: isinstance(value, _NUMBER_TYPES) and value in (0, 1)
        case "varchar" if str(data_type) == "JSON":
            return (str, int, float), _is_missing
        case "varchar" | "enum":
            return (str,), _is_missing
        case "blob":
            return (bytes, bytearray, memoryview), lambda value: isinstance(value, str) and "\\" not in value
        case "date":
            return (), _is_date
        case "time":
            return (datetime.time, str), _is_missing
        case "list" | "array" | "struct" | "map":
            return (str,), _is_missing
    return (object,), _is_missing


def _is_missing(value: Any) -> bool:
    """DuckDB converts NaN, pandas.NaT and pandas.NA to NULL."""
    return (isinstance(value, float) and np.isnan(value).item()) or type(value).__name__ in ("NAType", "NaTType")


def _is_integral(value: Any) -> bool:
    with suppress(ArithmeticError, TypeError, ValueError):
        number: Any = Decimal(value) if isinstance(value, str) else value
        return _is_missing(value) or bool(number == int(number))
    return False


def _is_date(value: Any) -> bool:
    if isinstance(value, datetime.datetime):
        return value.time() == datetime.time()
    return isinstance(value, datetime.date | str) or _is_missing(value)
