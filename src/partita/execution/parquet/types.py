"""The types that PyArrow reads from and writes to Parquet exactly as DuckDB does. DuckDB handles all others."""

import itertools
from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from partita.execution.parquet import schema
from partita.execution.parquet.schema import SchemaNode

_Annotation = tuple[int | None, bytes | None]
"""A ConvertedType and a serialized LogicalType. None stands for an absent one."""
_NO_ANNOTATION: set[_Annotation] = {(None, None)}


def _list_annotations(converted_type: int, logical_type: bytes) -> set[_Annotation]:
    """DuckDB ignores these logical types, so the ConvertedType is required."""
    return {(converted_type, logical_type), (converted_type, None)}


def _list_integer_annotations(bit_width: int, is_signed: bool) -> set[_Annotation]:
    converted_type = (11, 15)[is_signed] + (8, 16, 32, 64).index(bit_width)
    annotations = _list_annotations(converted_type, b"\xac\x13%c%c\0\0" % (bit_width, 0x12 - is_signed))
    return annotations | _NO_ANNOTATION if is_signed and bit_width >= 32 else annotations


def _list_timestamp_annotations(unit: str, is_utc: bool) -> set[_Annotation]:
    """Without a LogicalType, PyArrow assumes UTC and DuckDB does not."""
    logical_type = b"\x8c%c\x1c%c\0\0\0\0" % (0x12 - is_utc, {"us": 0x2C, "ns": 0x3C}[unit])
    return {(None, logical_type), (10 if unit == "us" else None, logical_type)}


_LIST_ANNOTATIONS = _list_annotations(3, b"\x3c\0\0")
_MAP_ANNOTATIONS = _list_annotations(1, b"\x2c\0\0")
_LEAF_TYPES: dict[pa.DataType, tuple[int, set[_Annotation]]] = {
    pa.bool_(): (schema.BOOLEAN, _NO_ANNOTATION),
    pa.float32(): (schema.FLOAT, _NO_ANNOTATION),
    pa.float64(): (schema.DOUBLE, _NO_ANNOTATION),
    pa.large_binary(): (schema.BYTE_ARRAY, _NO_ANNOTATION),
    pa.large_string(): (schema.BYTE_ARRAY, _list_annotations(0, b"\x1c\0\0")),
    pa.date32(): (schema.INT32, _list_annotations(6, b"\x6c\0\0")),
    pa.timestamp("us"): (schema.INT64, _list_timestamp_annotations("us", is_utc=False)),
    pa.timestamp("ns"): (schema.INT64, _list_timestamp_annotations("ns", is_utc=False)),
    pa.timestamp("us", "UTC"): (schema.INT64, _list_timestamp_annotations("us", is_utc=True)),
    **{
        pa.type_for_alias(f"{prefix}int{bit_width}"): (
            schema.INT64 if bit_width == 64 else schema.INT32,
            _list_integer_annotations(bit_width, is_signed=not prefix),
        )
        for prefix in ("", "u")
        for bit_width in (8, 16, 32, 64)
    },
}
"""For each Arrow type, the physical type and the annotations with which a file stores exactly its values."""


def can_pyarrow_read(node: SchemaNode, field: pa.Field) -> bool:
    """Whether a file stores exactly the type of a field in transport encoding, and in the standard layout."""
    if field.metadata or node.get_integer(schema.REPETITION) == schema.REPEATED:  # Metadata marks an extension type.
        return False
    logical_type = node.element[schema.LOGICAL_TYPE].content if schema.LOGICAL_TYPE in node.element else None
    annotation = node.get_integer(schema.CONVERTED_TYPE), logical_type
    data_type, members = field.type, _list_members(field.type)
    if not members:
        return not node.children and _is_stored_type(node, annotation, get_parquet_type(data_type))
    if pa.types.is_struct(data_type):
        is_standard = annotation in _NO_ANNOTATION and [child.name for child in node.children] == data_type.names
        return is_standard and all(map(can_pyarrow_read, node.children, members))
    if len(node.children) != 1:
        return False
    (entries,) = node.children
    if pa.types.is_map(data_type):
        has_required_key = [key.get_integer(schema.REPETITION) for key in entries.children[:1]] == [schema.REQUIRED]
        is_standard = annotation in _MAP_ANNOTATIONS and has_required_key
    else:
        is_standard = annotation in _LIST_ANNOTATIONS and entries.name == "list" and pa.types.is_large_list(data_type)
    return (
        is_standard
        and entries.get_integer(schema.REPETITION) == schema.REPEATED
        and len(entries.children) == len(members)
        and all(map(can_pyarrow_read, entries.children, members))
    )


def can_pyarrow_write(field: pa.Field) -> bool:
    """Whether DuckDB reads a field in transport encoding from PyArrow's file as it does from its own."""
    if field.metadata:
        return False
    if members := _list_members(field.type):
        return all(map(can_pyarrow_write, members))
    data_type = get_parquet_type(field.type)
    return pa.types.is_decimal128(data_type) or _is_leaf_type(data_type)


def get_parquet_type(data_type: pa.DataType) -> pa.DataType:
    """Returns the type in which PyArrow's reader and writer represent a type in transport encoding."""
    members = [get_parquet_type(member.type) for member in _list_members(data_type)]
    if pa.types.is_struct(data_type):
        return pa.struct(zip(data_type.names, members, strict=True))
    if members:
        return pa.map_(*members) if pa.types.is_map(data_type) else pa.large_list(*members)
    if pa.types.is_timestamp(data_type) and data_type.tz:
        return pa.timestamp(data_type.unit, "UTC")
    return pa.bool_() if isinstance(data_type, pa.Bool8Type) else data_type


def count_leaves(data_type: pa.DataType) -> int:
    return sum(count_leaves(member.type) for member in _list_members(data_type)) or 1


def convert_array(array: pa.Array, data_type: pa.DataType) -> pa.Array:
    """Converts between a type in transport encoding and its get_parquet_type, which changes no value."""
    return array if array.type == data_type else array.cast(data_type)


def merge_leaves(arrays: Sequence[pa.Array], data_type: pa.DataType) -> pa.Array:
    """Joins arrays of the same rows, each with one leaf of data_type, which is a result of get_parquet_type."""
    if not (members := _list_members(data_type)):
        return arrays[0]
    is_null, is_struct = arrays[0].is_null(), pa.types.is_struct(data_type)
    shapes = [array.is_null() if is_struct else array.value_lengths() for array in arrays]
    if any(shape != shapes[0] for shape in shapes):
        raise ValueError("the leaves of a nested column disagree about its NULLs or list lengths")
    if not is_struct:
        offsets = np.cumsum([0, *shapes[0].fill_null(0).to_numpy()])
        arrays = [array.flatten() for array in arrays]
    if pa.types.is_large_list(data_type):
        return pa.LargeListArray.from_arrays(offsets, merge_leaves(arrays, members[0].type), mask=is_null)
    leaves = (array.field(0) for array in arrays)
    children = [merge_leaves(list(itertools.islice(leaves, count_leaves(item.type))), item.type) for item in members]
    if is_struct:
        return pa.StructArray.from_arrays(children, data_type.names, mask=is_null)
    return pa.MapArray.from_arrays(offsets, *children, mask=is_null)


def _is_stored_type(node: SchemaNode, annotation: _Annotation, data_type: pa.DataType) -> bool:
    physical_type = node.get_integer(schema.PHYSICAL_TYPE)
    if pa.types.is_decimal128(data_type):
        scale, precision = data_type.scale, data_type.precision
        return (
            physical_type in (schema.INT32, schema.INT64, schema.FIXED_LENGTH_BYTE_ARRAY)
            and (node.get_integer(schema.SCALE), node.get_integer(schema.PRECISION)) == (scale, precision)
            and annotation in _list_annotations(5, b"\x5c\x15%c\x15%c\0\0" % (2 * scale, 2 * precision))
        )
    if not _is_leaf_type(data_type):
        return False
    expected_physical_type, annotations = _LEAF_TYPES[data_type]
    return physical_type == expected_physical_type and annotation in annotations


def _is_leaf_type(data_type: pa.DataType) -> bool:
    return not isinstance(data_type, pa.BaseExtensionType) and data_type in _LEAF_TYPES


def _list_members(data_type: pa.DataType) -> list[pa.Field]:
    if pa.types.is_map(data_type):
        return [data_type.key_field, data_type.item_field]
    return [data_type.field(index) for index in range(data_type.num_fields)]
