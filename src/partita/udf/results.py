"""Converts a Python function's results to its declared type, exactly, before a call counts as a success.

DuckDB and PyArrow apply any cast, even a lossy one, and turn some failed casts into NULL. So they receive only values
of the declared type, or text that DuckDB has already parsed once.
"""

import datetime
import math
import re
import threading
from abc import ABC, abstractmethod
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import cache, lru_cache
from itertools import accumulate
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from duckdb.func import FunctionNullHandling
from duckdb.sqltypes import DuckDBPyType

from partita.duckdb_adapter.type_members import has_type
from partita.ir.quoting import quote_identifier
from partita.model.identifiers import fold_case
from partita.udf.arrow_arguments import has_nanoseconds
from partita.udf.arrow_time_zones import compute_in_own_zone
from partita.udf.calls import ResultTypeError
from partita.udf.result_values import (
    INTEGER_RANGES,
    TEMPORAL_TYPES,
    UnparsedText,
    build_value_converter,
    cast_array,
    cast_texts,
)

_NUMBER_TYPES = {
    "boolean": pa.bool_(),
    "float": pa.float32(),
    "double": pa.float64(),
    **{
        name: pa.from_numpy_dtype(np.min_scalar_type(limits[0] or limits[-1]))
        for name, limits in INTEGER_RANGES.items()
        if "huge" not in name
    },
}
_PLAIN_CLASSES = frozenset({bool, int, float, str, bytes})
_TEXT_TYPES = (pa.string(), pa.large_string(), pa.string_view())
_BINARY_TYPES = (pa.binary(), pa.large_binary(), pa.binary_view())


def build_converter(data_type: DuckDBPyType) -> "ResultConverter":
    match data_type.id:
        case "list" | "array":
            return _ListConverter(data_type)
        case "struct" | "tuple":
            return _StructConverter(data_type)
        case "map":
            return _MapConverter(data_type)
        case "union" | "variant":
            return _DynamicConverter(data_type)
    return _LeafConverter(data_type)


class ResultConverter(ABC):
    """All methods raise TypeError, ValueError or ArithmeticError for a result that the type does not hold.

    target is the type that a schema declares for a column, and the returned array has it. Without
    it, the array is for DuckDB, and its type depends only on the SQL type.
    """

    rejects_nan = False
    """Whether NaN in a column is a wrong number, rather than pandas' marker of a missing value."""
    holds_nan = False

    def __init__(self, data_type: DuckDBPyType) -> None:
        self.type_name = str(data_type)
        self.has_interval = has_type(data_type, "interval")

    def convert_value(self, value: Any) -> Any:
        """Returns the result of a scalar function in a form that DuckDB reads unchanged."""
        value = _unwrap_value(value, is_nan_missing=not self.holds_nan)
        return None if value is None else self._convert_value(value)

    def convert_column(self, values: Any, target: Any = None) -> Any:
        """values is an array of any library, or an iterable of Python objects. Returns one pyarrow.Array."""
        if isinstance(values, str | bytes | Mapping | set | frozenset):
            raise ResultTypeError(f"a {type(values).__name__} is not a column of {self.type_name}")
        if not _has_objects(values):
            if isinstance(values, np.ndarray):
                values = values.astype(values.dtype.newbyteorder("="), copy=False)
            array = pa.table({"value": values})[0]
            array = array.chunk(0) if array.num_chunks == 1 else array.combine_chunks()
            return self.convert_array(array, target)
        if hasattr(values, "isna"):  # For pandas, NaN is missing in every type.
            return self.build_array(map(_remove_nan, values), target)
        is_text_array = isinstance(values, np.ndarray) and values.dtype.kind in "SU"
        return self.build_array(values.tolist() if is_text_array else values, target)

    def convert_array(self, array: Any, target: Any) -> Any:
        if array.type == target and not self.has_interval:
            return array
        if pa.types.is_null(array.type) and target is not None:
            return pa.nulls(len(array), target)
        if pa.types.is_dictionary(array.type):
            return self.convert_array(_remove_views(array.dictionary).take(array.indices), target)
        if pa.types.is_run_end_encoded(array.type):
            return self.convert_array(pc.run_end_decode(array), target)
        if isinstance(array.type, pa.FixedShapeTensorType | pa.JsonType):
            return self.convert_array(array.storage, target)
        converted = self._convert_array(array, _get_value_type(target))
        return self.build_array(array.to_pylist(), target) if converted is None else _cast_array(converted, target)

    def build_array(self, values: Iterable[Any], target: Any) -> Any:
        is_nan_missing = not (self.holds_nan or self.rejects_nan)
        values = [_unwrap_value(value, is_nan_missing) for value in values]
        return _cast_array(self._build_array(values, _get_value_type(target)), target)

    @abstractmethod
    def _convert_value(self, value: Any) -> Any: ...

    @abstractmethod
    def _convert_array(self, array: Any, target: Any) -> Any:
        """Returns None if the values must be converted one at a time."""

    @abstractmethod
    def _build_array(self, values: list[Any], target: Any) -> Any: ...

    def _build_error(self, value: Any, cause: object = "") -> ResultTypeError:
        reason = f": {cause}" if str(cause) else ""
        return ResultTypeError(f"{value!r:.200} is not a value of type {self.type_name}{reason}")


class _LeafConverter(ResultConverter):
    def __init__(self, data_type: DuckDBPyType) -> None:
        super().__init__(data_type)
        self._type_id, self._convert = data_type.id, build_value_converter(data_type)
        self.holds_nan = data_type.id in ("float", "double")
        self.rejects_nan = data_type.id in (*INTEGER_RANGES, "boolean", "decimal")
        self._is_zoned = bool(getattr(TEMPORAL_TYPES.get(data_type.id), "tz", None))
        self._arrow_type = _get_arrow_type(data_type)

    def _convert_leaf(self, value: Any) -> Any:
        try:
            return self._convert(value)
        except (ArithmeticError, TypeError, ValueError) as error:
            raise self._build_error(value, error) from None

    def _convert_value(self, value: Any) -> Any:
        result = self._convert_leaf(value)
        if type(result) is UnparsedText:
            return _normalize_text(result, self.type_name)
        if self._is_zoned and not isinstance(result, str) and not result.tzinfo:
            if isinstance(value, datetime.datetime):
                raise self._build_error(value, "it has no time zone")
            return result.replace(tzinfo=datetime.UTC)  # As DuckDB reads the text of a scalar function.
        return "nan" if self.holds_nan and math.isnan(result) else result  # DuckDB would read a float NaN as NULL.

    def build_array(self, values: Iterable[Any], target: Any) -> Any:
        values = list(values)
        classes = set(map(type, values)) - {type(None)}
        if not classes and target is not None:
            return pa.nulls(len(values), target)
        with suppress(OverflowError):  # PyArrow infers no integer type above 64 signed bits.
            if len(classes) == 1 and classes <= _PLAIN_CLASSES:
                array = pa.array(values)
                if (converted := self._convert_array(array, _get_value_type(target))) is not None:
                    return _cast_array(converted, target)
        return super().build_array(values, target)

    def _convert_array(self, array: Any, target: Any) -> Any:
        source, arrow_type = array.type, self._arrow_type
        if self._type_id == "interval":
            return self._convert_intervals(array, target)
        if source in _NUMBER_TYPES.values() and self._type_id in _NUMBER_TYPES:
            with suppress(pa.ArrowInvalid):
                result = array.cast(arrow_type)
                if _is_exact_cast(array, result):
                    return result
        elif self.type_name in ("VARCHAR", "BLOB"):
            if source in (_TEXT_TYPES if self.type_name == "VARCHAR" else _BINARY_TYPES):
                array.validate(full=True)  # DuckDB assumes valid UTF-8.
                return array.cast(arrow_type)
        elif self._type_id in TEMPORAL_TYPES and pa.types.is_temporal(source):
            if self._is_zoned and getattr(source, "tz", None):
                with suppress(pa.ArrowInvalid):
                    times = array.cast(arrow_type)
                    return times if target else cast_array(times, "VARCHAR")
            elif source == arrow_type:
                array.validate(full=True)
                return array
            elif source.id == arrow_type.id and not (self._is_zoned or getattr(source, "tz", None)):
                with suppress(pa.ArrowInvalid):  # Only the units differ.
                    return array.cast(arrow_type)
            texts = compute_in_own_zone(
                lambda times: times.cast(pa.string()), array
            )  # Python's types lack nanoseconds.
            if pa.types.is_duration(source) or pa.types.is_interval(source):
                raise self._build_error(source)
            return self._build_array(texts.to_pylist(), target)
        elif self._type_id == "decimal" and pa.types.is_decimal(source):
            with suppress(pa.ArrowInvalid):
                array.validate(full=True)
                return array.cast(arrow_type)
        return None

    def _convert_intervals(self, array: Any, target: Any) -> Any:
        has_unit = target is not None and pa.types.is_duration(target)
        if pa.types.is_duration(array.type) or (has_unit and pa.types.is_integer(array.type)):
            durations = array if pa.types.is_duration(array.type) else array.cast(pa.int64()).cast(target)
            if (
                durations.type.unit == "ns"
                and pc.any(pc.not_equal(durations, durations.cast(pa.duration("us"), safe=False))).as_py()
            ):
                raise ResultTypeError("it has nanoseconds, which INTERVAL lacks")
            durations = durations.cast(pa.duration("us"))
            return durations if has_unit else self._export_intervals(cast_array(durations, "VARCHAR"), target)
        if array.type == target and not has_nanoseconds(array):
            return array
        return None

    def _export_intervals(self, texts: Any, target: Any) -> Any:
        if target is None:
            return texts
        intervals = cast_array(texts, "INTERVAL")
        if cast_array(intervals, "VARCHAR") != texts:
            raise ResultTypeError("Arrow cannot hold an INTERVAL whose time part exceeds 292 years")
        return intervals

    def _build_array(self, values: list[Any], target: Any) -> Any:
        values = [None if value is None else self._convert_leaf(value) for value in values]
        classes = set(map(type, values))
        has_text = UnparsedText in classes or (str in classes and self._type_id in TEMPORAL_TYPES)
        if self._type_id == "interval" and not has_text:
            return self._convert_intervals(pa.array(values, pa.duration("us")), target)
        if self._type_id == "uuid" and isinstance(target, pa.UuidType):
            return pa.array([value and bytes.fromhex(value.replace("-", "")) for value in values], target)
        is_text = self._arrow_type is None or (self._is_zoned and target is None)
        if not (has_text or is_text):
            return pa.array(values, self._arrow_type)
        texts = [None if value is None else _format_value(value) for value in values]
        if not is_text:
            return cast_texts(texts, self.type_name).cast(self._arrow_type)
        parsed_texts = cast_texts(texts, self.type_name, "VARCHAR") if has_text else pa.array(texts, pa.string())
        if self._type_id == "interval":
            return self._export_intervals(parsed_texts, target)
        # The job's DuckDB reads a time without an offset in the job's time zone.
        return pa.array(texts, pa.string()) if "time" in self._type_id else parsed_texts


class _ListConverter(ResultConverter):
    def __init__(self, data_type: DuckDBPyType) -> None:
        super().__init__(data_type)
        children: Any = dict(data_type.children)
        self._item_converter, self._length = build_converter(children["child"]), children.get("size")
        self._has_numbers = children["child"].id in _NUMBER_TYPES

    def _list_items(self, value: Any) -> Any:
        items = _parse_text(value, "VARCHAR[]") if isinstance(value, str) else value
        if not isinstance(items, Collection) or isinstance(items, bytes | bytearray | Mapping):
            raise self._build_error(value)
        if self._length not in (None, len(items)):
            raise self._build_error(value, f"it has {len(items)} items")
        return items

    def _is_number_array(self, items: Any) -> bool:
        return self._has_numbers and type(items) is np.ndarray and items.ndim == 1 and items.dtype.kind in "biuf"

    def _convert_value(self, value: Any) -> Any:
        items = self._list_items(value)
        if self._is_number_array(items) and not np.isnan(items).any():
            return self._item_converter.convert_column(items).to_numpy(zero_copy_only=False)
        return list(map(self._item_converter.convert_value, items))

    def _convert_array(self, array: Any, target: Any) -> Any:
        if not hasattr(array.type, "value_field"):
            return None
        lengths = pc.list_value_length(array)
        if self._length and pc.any(pc.not_equal(lengths, self._length)).as_py():
            return None
        items = self._item_converter.convert_array(pc.list_flatten(array), _get_member_type(target, 0))
        return pa.ListArray.from_arrays(_compute_offsets(lengths), items, mask=array.is_null())

    def _build_array(self, values: list[Any], target: Any) -> Any:
        rows = [None if value is None else self._list_items(value) for value in values]
        present_rows, item_target = [row for row in rows if row is not None], _get_member_type(target, 0)
        if all(map(self._is_number_array, present_rows)) and len({row.dtype for row in present_rows}) == 1:
            items = self._item_converter.convert_column(np.concatenate(present_rows), item_target)
        else:
            items = self._item_converter.build_array((item for row in present_rows for item in row), item_target)
        return pa.ListArray.from_arrays(_build_offsets(rows), items, mask=_build_mask(rows))


class _StructConverter(ResultConverter):
    def __init__(self, data_type: DuckDBPyType) -> None:
        super().__init__(data_type)
        children: Any = data_type.children
        self._names = [name or f"element{number}" for number, (name, _) in enumerate(children, 1)]
        self._indexes = {fold_case(name): index for index, name in enumerate(self._names)}
        self._converters = [build_converter(child) for _, child in children]
        self._is_unnamed = data_type.id == "tuple"

    def _find_indexes(self, names: Sequence[object]) -> list[int]:
        indexes = [self._indexes.get(fold_case(str(name)), -1) for name in names]
        if -1 in indexes or len(set(indexes)) < len(indexes):
            raise ResultTypeError(f"it has the fields {list(names)}, expected {self.type_name}")
        return indexes

    def _list_fields(self, value: Any) -> dict[int, Any]:
        """Returns the fields that value has, by declared index."""
        if isinstance(value, str):
            fields = ", ".join(f"{quote_identifier(name)} VARCHAR" for name in self._names)
            value = _parse_text(value, f"STRUCT({fields})")
        names = getattr(value, "_fields", ()) if isinstance(value, tuple) else ()
        if any(self._indexes.get(fold_case(name), index) != index for index, name in enumerate(names)):
            value = dict(zip(names, value, strict=True))  # A named tuple has a declared field at another index.
        if isinstance(value, Mapping):
            return dict(zip(self._find_indexes(list(value)), value.values(), strict=True))
        if isinstance(value, list | tuple | np.ndarray) and len(value) == len(self._names):
            return dict(enumerate(value))
        raise self._build_error(value)

    def _convert_value(self, value: Any) -> Any:
        fields = self._list_fields(value)
        if len(fields) < len(self._names):
            raise self._build_error(value, "a field is absent")
        return tuple(converter.convert_value(fields[index]) for index, converter in enumerate(self._converters))

    def _convert_array(self, array: Any, target: Any) -> Any:
        """An absent field is NULL, because PyArrow infers no field for an optional key that no row has."""
        if not pa.types.is_struct(array.type):
            return None
        is_positional = self._is_unnamed and array.type.num_fields == len(self._names)
        indexes = range(len(self._names)) if is_positional else self._find_indexes(array.type.names)
        fields = dict(zip(indexes, array.flatten(), strict=True))
        members = [
            converter.convert_array(fields.get(index, pa.nulls(len(array))), _get_member_type(target, index))
            for index, converter in enumerate(self._converters)
        ]
        return self._assemble_array(members, array.is_null(), target)

    def _build_array(self, values: list[Any], target: Any) -> Any:
        rows = [{} if value is None else self._list_fields(value) for value in values]
        members = [
            converter.build_array((row.get(index) for row in rows), _get_member_type(target, index))
            for index, converter in enumerate(self._converters)
        ]
        return self._assemble_array(members, _build_mask(values), target)

    def _assemble_array(self, members: Sequence[Any], mask: Any, target: Any) -> Any:
        """A cast would fill a field with NULL unless it had exactly the target's name."""
        fields = {"names": self._names} if target is None else {"fields": list(target)}
        return pa.StructArray.from_arrays(members, mask=mask, **fields)


class _MapConverter(ResultConverter):
    def __init__(self, data_type: DuckDBPyType) -> None:
        super().__init__(data_type)
        children: Any = data_type.children
        self._key_converter, self._item_converter = (build_converter(child) for _, child in children)

    def _list_entries(self, value: Any) -> Sequence[Any]:
        entries = _parse_text(value, "MAP(VARCHAR, VARCHAR)") if isinstance(value, str) else value
        if isinstance(entries, Mapping):
            return list(entries.items())
        if isinstance(entries, list | tuple) and all(isinstance(e, list | tuple) and len(e) == 2 for e in entries):
            return entries
        raise self._build_error(value, "it is neither a dictionary nor a list of (key, value) pairs")

    def _convert_value(self, value: Any) -> Any:
        is_columnar = self._is_columnar(value)
        entries = zip(value["key"], value["value"], strict=True) if is_columnar else self._list_entries(value)
        return self._convert_entries(entries)

    def _convert_entries(self, entries: Iterable[Any]) -> dict[str, list[Any]]:
        keys, items = [], []
        for key, item in entries:
            keys.append(self._key_converter.convert_value(key))
            items.append(self._item_converter.convert_value(item))
        if any(key is None for key in keys) or len(set(map(_get_hashable_key, keys))) < len(keys):
            raise ResultTypeError(f"a key of {self.type_name} is NULL or repeated: {keys!r:.200}")
        return {"key": keys, "value": items}

    def _is_columnar(self, value: Any) -> bool:
        """DuckDB also takes a map as {"key": [...], "value": [...]}. That form wins unless only the other is valid."""
        if not isinstance(value, Mapping) or value.keys() != {"key", "value"}:
            return False
        keys, items = value["key"], value["value"]
        if not (isinstance(keys, list) and isinstance(items, list)):
            return False
        if not self._accepts_entries(value.items()):
            return True
        if not isinstance(self._item_converter, _LeafConverter) and any(isinstance(item, str) for item in items):
            return False
        return self._accepts_entries(zip(keys, items, strict=True))

    def _accepts_entries(self, entries: Iterable[Any]) -> bool:
        with suppress(ArithmeticError, TypeError, ValueError):
            self._convert_entries(entries)
            return True
        return False

    def _convert_array(self, array: Any, target: Any) -> Any:
        if pa.types.is_struct(array.type) and any(field.null_count > array.null_count for field in array.flatten()):
            raise ResultTypeError(
                f"a NULL field of {array.type!s:.200} may be an absent key of {self.type_name}. "
                "Pass a pyarrow.map_ type to pyarrow.array, or return a list."
            )
        if not pa.types.is_map(array.type):
            return None
        entries = array.cast(pa.list_(pa.struct([array.type.key_field, array.type.item_field])))
        keys, items = pc.list_flatten(entries).flatten()
        keys = self._key_converter.convert_array(keys, _get_member_type(target, 0))
        items = self._item_converter.convert_array(items, _get_member_type(target, 1))
        return self._assemble_array(_compute_offsets(pc.list_value_length(entries)), keys, items, array.is_null())

    def _build_array(self, values: list[Any], target: Any) -> Any:
        rows = [None if value is None else self._list_entries(value) for value in values]
        entries = [entry for row in rows for entry in row or ()]
        keys = self._key_converter.build_array((key for key, _ in entries), _get_member_type(target, 0))
        items = self._item_converter.build_array((item for _, item in entries), _get_member_type(target, 1))
        return self._assemble_array(_build_offsets(rows), keys, items, _build_mask(rows))

    def _assemble_array(self, offsets: Any, keys: Any, items: Any, mask: Any) -> Any:
        row_indexes = np.repeat(np.arange(len(mask)), np.diff(offsets.to_numpy()))
        comparable_keys = pa.array(map(repr, keys.to_pylist())) if pa.types.is_nested(keys.type) else keys
        groups = pa.table({"row": row_indexes, "key": comparable_keys}).group_by(["row", "key"], use_threads=False)
        if keys.null_count or len(groups.aggregate([])) < len(keys):
            raise ResultTypeError(f"a key of {self.type_name} is NULL or repeated")
        return pa.MapArray.from_arrays(offsets, keys, items, mask=mask)


class _DynamicConverter(ResultConverter):
    """For UNION and VARIANT, where DuckDB derives the member from the value. So a private database tries each value."""

    holds_nan = True

    def _convert_value(self, value: Any) -> Any:
        if _contains_nan(value):
            raise self._build_error(value, "DuckDB would read its NaN as NULL")
        connection, values = _open_trial_database(self.type_name, threading.get_ident())
        values[:] = [value]
        try:
            connection.execute("SELECT get_value() IS NULL").fetchall()
        except duckdb.Error as error:
            raise self._build_error(value, error) from None
        return value

    def _convert_array(self, array: Any, target: Any) -> Any:
        return cast_array(array, self.type_name)

    def _build_array(self, values: list[Any], target: Any) -> Any:
        return self._convert_array(pa.array(values), target)


@cache
def _open_trial_database(type_name: str, _thread_id: int) -> tuple[duckdb.DuckDBPyConnection, list[Any]]:
    """Its function get_value returns the list's item as a value of type_name."""
    connection = duckdb.connect(config={"threads": 1, "enable_external_access": False})
    values: list[Any] = []
    options: Any = {"null_handling": FunctionNullHandling.SPECIAL, "side_effects": True}
    connection.create_function("get_value", lambda: values.pop(), [], connection.sqltype(type_name), **options)
    return connection, values


def _get_arrow_type(data_type: DuckDBPyType) -> Any:
    """Returns None if the values travel as text."""
    if data_type.id == "decimal":
        return pa.decimal128(**dict(data_type.children))
    plain_types = {"VARCHAR": pa.large_string(), "BLOB": pa.large_binary()}
    return (_NUMBER_TYPES | TEMPORAL_TYPES).get(data_type.id) or plain_types.get(str(data_type))


def _unwrap_value(value: Any, is_nan_missing: bool) -> Any:
    """Returns the Python value of a NumPy or Arrow scalar, and None for each library's marker of a missing value."""
    if type(value) not in _PLAIN_CLASSES:
        if value is np.ma.masked or type(value).__name__ in ("NAType", "NaTType"):
            return None
        if isinstance(value, np.datetime64 | np.timedelta64):
            return None if np.isnat(value) else value
        if isinstance(value, np.floating):
            value = float(value)  # item keeps a longdouble.
        elif isinstance(value, np.integer | np.bool_):
            return value.item()
        elif isinstance(value, np.ndarray) and value.ndim == 0:
            return _unwrap_value(value[()], is_nan_missing)
        elif isinstance(value, pa.Scalar):
            is_precise = pa.types.is_temporal(value.type) and getattr(value.type, "unit", "") == "ns"
            is_text = is_precise and not pa.types.is_duration(value.type)
            value = (value.cast(pa.string()) if is_text else value).as_py()
    return None if is_nan_missing and isinstance(value, float) and math.isnan(value) else value


def _remove_nan(value: Any) -> Any:
    """Replaces NaN by None at any depth."""
    if not _contains_nan(value):
        return value
    if isinstance(value, dict):
        return {key: _remove_nan(item) for key, item in value.items()}
    if isinstance(value, list | tuple | np.ndarray):
        return getattr(value, "_make", list)(map(_remove_nan, value))
    return None


def _contains_nan(value: Any) -> bool:
    if isinstance(value, np.ndarray) and value.dtype.kind != "O":
        return value.dtype.kind == "f" and bool(np.isnan(value).any())
    if isinstance(value, list | tuple | dict | np.ndarray):
        return any(map(_contains_nan, value.values() if isinstance(value, dict) else value))
    return isinstance(value, float | np.floating) and math.isnan(value)


def _has_objects(values: Any) -> bool:
    if isinstance(values, np.ndarray) and values.dtype.kind in "SU":  # PyArrow would end a value at a zero byte.
        return True
    if hasattr(values, "dtype"):
        return str(values.dtype) == "object" or getattr(values, "ndim", 1) > 1
    return not any(hasattr(values, f"__arrow_{name}__") for name in ("array", "c_array", "c_stream"))


def _is_exact_cast(numbers: Any, result: Any) -> bool:
    """Checks what PyArrow's safe cast of numbers does not: an overflow of FLOAT, and the values of BOOLEAN."""
    if pa.types.is_boolean(result.type):
        return bool(result.cast(numbers.type) == numbers)
    if pa.types.is_floating(numbers.type) and pa.types.is_floating(result.type):
        return bool(pc.is_inf(numbers) == pc.is_inf(result))
    return True


def _remove_views(array: Any) -> Any:
    """PyArrow's take rejects views."""
    return array.cast(
        {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}.get(array.type, array.type)
    )


def _get_value_type(target: Any) -> Any:
    return target.value_type if isinstance(target, pa.DictionaryType) else target


def _cast_array(array: Any, target: Any) -> Any:
    """The values of array are exact, so only a layout or a coarser unit can differ."""
    if target is None or array.type == target:
        return array
    if pa.types.is_dictionary(target):
        array = array.cast(target.value_type).dictionary_encode()
    return array.cast(target)


def _get_member_type(target: Any, index: int) -> Any:
    if target is None:
        return None
    target = getattr(target, "storage_type", target)
    return (target.key_type, target.item_type)[index] if pa.types.is_map(target) else target.field(index).type


def _get_hashable_key(key: Any) -> Any:
    return repr(key) if isinstance(key, list | tuple | dict | np.ndarray) else key


def _format_value(value: Any) -> str:
    if isinstance(value, datetime.timedelta):
        return f"{value // datetime.timedelta(microseconds=1)} microseconds"
    return str(value)


@lru_cache(maxsize=4096)
def _normalize_text(text: str, type_name: str) -> Any:
    return cast_texts([text], type_name, "VARCHAR")[0].as_py()


def _parse_text(text: str, type_name: str) -> Any:
    """type_name has only VARCHAR members, so the cast rounds nothing."""
    if set(re.findall(r"\\(.)", text)) - set("\\'\""):
        raise ResultTypeError(f"DuckDB would drop a backslash of {text!r:.200}. Return the parsed value.")
    return cast_texts([text], type_name)[0].as_py()


def _build_mask(rows: Sequence[Any]) -> Any:
    return pa.array([row is None for row in rows], pa.bool_())


def _build_offsets(rows: Iterable[Any]) -> Any:
    return pa.array(accumulate((0 if row is None else len(row) for row in rows), initial=0), pa.int32())


def _compute_offsets(lengths: Any) -> Any:
    return pa.array(np.concatenate([[0], np.cumsum(lengths.fill_null(0).to_numpy())]), pa.int32())
