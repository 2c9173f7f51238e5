"""Separates the maps of a column from its other values, and merges both in SQL. See REPEATED_MAP_KEY_MESSAGE.

Only maps whose content Parquet stores exactly are separated. The others stay in Arrow, which rejects a repeated key.
"""

from collections.abc import Callable, Sequence

import pyarrow as pa

from partita.execution.parquet.types import can_pyarrow_write, get_parquet_type
from partita.ir.quoting import quote_identifier

_OTHER_STORABLE_TYPES = (
    pa.uuid(),
    pa.json_(pa.large_string()),
    pa.time64("us"),
    pa.time64("ns"),
    pa.timestamp("ns", "UTC"),
)


def has_storable_map(data_type: pa.DataType) -> bool:
    if pa.types.is_map(data_type):
        return all(map(_is_storable, _list_fields(data_type)))
    return any(has_storable_map(field.type) for field in _list_fields(data_type))


def derive_map_type(data_type: pa.DataType) -> pa.DataType:
    """Returns the type for the Parquet file: data_type without the struct fields that hold no storable map."""
    if pa.types.is_map(data_type):
        return get_parquet_type(data_type)
    fields = [field for field in _list_fields(data_type) if has_storable_map(field.type)]
    return _build_type(data_type, fields, derive_map_type)


def derive_remainder_type(data_type: pa.DataType) -> pa.DataType:
    """Returns the type for the Arrow stream: data_type with a list of entries in place of each storable map."""
    if not has_storable_map(data_type):
        return data_type
    return _build_type(data_type, _list_fields(data_type), derive_remainder_type)


def format_merge(maps: str, remainder: str, data_type: pa.DataType, depth: int = 0) -> str:
    """Returns SQL for a value of data_type, from SQL for its two parts. depth counts the enclosing lambdas."""
    if not has_storable_map(data_type):
        return remainder
    if pa.types.is_map(data_type):
        return maps
    if not pa.types.is_struct(data_type):
        element, index = f"element{depth}", f"index{depth}"
        merged = format_merge(f"system.main.list_extract({maps}, {index})", element, data_type.value_type, depth + 1)
        return f"system.main.list_transform({remainder}, lambda {element}, {index}: {merged})"
    arguments, map_count = [], 0
    for field_number, field in enumerate(data_type, start=1):
        map_count += has_storable_map(field.type)
        field_maps = f"system.main.struct_extract_at({maps}, {map_count})"
        merged = format_merge(
            field_maps, f"system.main.struct_extract_at({remainder}, {field_number})", field.type, depth
        )
        arguments.append(f"{quote_identifier(field.name)} := {merged}")
    return f"CASE WHEN {remainder} IS NOT NULL THEN system.main.struct_pack({', '.join(arguments)}) END"


def _build_type(
    data_type: pa.DataType, fields: Sequence[pa.Field], derive_type: Callable[[pa.DataType], pa.DataType]
) -> pa.DataType:
    fields = [field.with_type(derive_type(field.type)) for field in fields]
    return pa.struct(fields) if pa.types.is_struct(data_type) else pa.large_list(*fields)


def _is_storable(field: pa.Field) -> bool:
    if fields := _list_fields(field.type):
        return all(map(_is_storable, fields))
    return can_pyarrow_write(field) or get_parquet_type(field.type) in _OTHER_STORABLE_TYPES


def _list_fields(data_type: pa.DataType) -> list[pa.Field]:
    return [data_type.field(index) for index in range(data_type.num_fields)]
