"""Splits and joins values of Thrift's compact protocol, so that a few fields of a Parquet footer can be changed.

All other values stay encoded, so fields of a later Parquet version are kept.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

_TRUE, _FALSE, _BYTE, _I16, _I32, _I64, _DOUBLE, _BINARY, _LIST = range(1, 10)
_STRUCT = 12
_FIXED_SIZES = {_TRUE: 1, _FALSE: 1, _BYTE: 1, _DOUBLE: 8}
_MAX_NIBBLE = 15


class Field(NamedTuple):
    type_id: int
    content: bytes


Fields = dict[int, Field]
"""The fields of a struct, by field id."""


def decode_struct(content: bytes) -> Fields:
    return read_struct(content, 0)[0]


def encode_struct(fields: Fields) -> bytes:
    content = bytearray()
    previous_id = 0
    for field_id, field in sorted(fields.items()):
        if field_id - previous_id <= _MAX_NIBBLE:
            content.append((field_id - previous_id) << 4 | field.type_id)
        else:
            content += bytes([field.type_id]) + encode_varint(field_id << 1)
        content += field.content
        previous_id = field_id
    return bytes(content) + b"\0"


def decode_struct_list(field: Field) -> list[Fields]:
    _, count, offset = _read_list_header(field.content, 0)
    structs = []
    for _ in range(count):
        fields, offset = read_struct(field.content, offset)
        structs.append(fields)
    return structs


def decode_integer_table(content: bytes, field_headers: bytes) -> np.ndarray:
    """Decodes a struct's first field, a list of structs of non-negative integers that all have field_headers."""
    _, count, offset = _read_list_header(content, 1)
    data = np.frombuffer(content, np.uint8, offset=offset).astype(np.int64)
    starts = np.flatnonzero(np.append(True, data[:-1] < 128))
    shifts = 7 * (np.arange(len(data)) - np.repeat(starts, np.diff(starts, append=len(data))))
    width = 2 * len(field_headers) + 1
    table = np.add.reduceat((data & 127) << shifts, starts)[: count * width].reshape(count, width)
    if content[0] != 1 << 4 | _LIST or (table[:, ::2] != [*field_headers, 0]).any():
        raise ValueError("the list's structs have other fields")
    return np.asarray(table[:, 1::2] >> 1)


def encode_struct_field(fields: Fields) -> Field:
    return Field(_STRUCT, encode_struct(fields))


def encode_struct_list(structs: Sequence[Fields]) -> Field:
    return encode_list(list(map(encode_struct_field, structs)))


def encode_list(elements: Sequence[Field]) -> Field:
    header = bytes([min(len(elements), _MAX_NIBBLE) << 4 | (elements[0].type_id if elements else _STRUCT)])
    if len(elements) >= _MAX_NIBBLE:
        header += encode_varint(len(elements))
    return Field(_LIST, header + b"".join(element.content for element in elements))


def decode_integer(field: Field) -> int:
    zigzag_value, _ = read_varint(field.content, 0)
    return zigzag_value >> 1 ^ -(zigzag_value & 1)


def encode_int32(value: int) -> Field:
    return Field(_I32, encode_varint(value << 1 ^ value >> 31))


def encode_int64(value: int) -> Field:
    return Field(_I64, encode_varint(value << 1 ^ value >> 63))


def decode_binary(field: Field) -> bytes:
    return field.content[read_varint(field.content, 0)[1] :]


def encode_binary(value: bytes) -> Field:
    return Field(_BINARY, encode_varint(len(value)) + value)


def read_struct(content: bytes, offset: int, last_field_id: int | None = None) -> tuple[Fields, int]:
    """Returns the fields and the offset after them. Raises LookupError if content is truncated or is not Thrift."""
    fields = {}
    field_id = 0
    while header := content[offset]:
        type_id, start = header & _MAX_NIBBLE, offset + 1
        if header >> 4:
            field_id += header >> 4
        else:
            zigzag_id, start = read_varint(content, start)
            field_id = zigzag_id >> 1
        # The type of a boolean field is its value.
        offset = start if type_id in (_TRUE, _FALSE) else _skip_value(content, start, type_id)
        fields[field_id] = Field(type_id, content[start:offset])
        if field_id == last_field_id:
            return fields, offset
    return fields, offset + 1


def read_integers(content: bytes, offset: int) -> tuple[dict[int, int], dict[int, dict[int, int]], int]:
    """Like read_struct, but decodes the integers and booleans of a struct, and those of each struct in it."""
    integers, structs, field_id = {}, {}, 0
    while header := content[offset]:
        type_id, field_id, offset = header & _MAX_NIBBLE, field_id + (header >> 4), offset + 1
        if header == type_id:
            zigzag_id, offset = read_varint(content, offset)
            field_id = zigzag_id >> 1
        if _I16 <= type_id <= _I64:
            zigzag_value, offset = read_varint(content, offset)
            integers[field_id] = zigzag_value >> 1 ^ -(zigzag_value & 1)
        elif type_id == _STRUCT:
            structs[field_id], _, offset = read_integers(content, offset)
        elif type_id in (_TRUE, _FALSE):
            integers[field_id] = type_id == _TRUE
        else:
            offset = _skip_value(content, offset, type_id)
    return integers, structs, offset + 1


def _skip_value(content: bytes, offset: int, type_id: int) -> int:
    if _I16 <= type_id <= _I64:
        while content[offset] & 0x80:
            offset += 1
        return offset + 1
    if type_id == _BINARY:
        return sum(read_varint(content, offset))
    if type_id == _STRUCT:
        while header := content[offset]:
            offset = offset + 1 if header >> 4 else _skip_value(content, offset + 1, _I16)
            if header & _MAX_NIBBLE > _FALSE:
                offset = _skip_value(content, offset, header & _MAX_NIBBLE)
        return offset + 1
    if type_id == _LIST:
        element_type_id, count, offset = _read_list_header(content, offset)
        for _ in range(count):
            offset = _skip_value(content, offset, element_type_id)
        return offset
    return offset + _FIXED_SIZES[type_id]  # Parquet has no sets or maps.


def _read_list_header(content: bytes, offset: int) -> tuple[int, int, int]:
    """Returns the element type, the element count and the offset of the first element."""
    count, type_id = divmod(content[offset], 16)
    return (type_id, *read_varint(content, offset + 1)) if count == _MAX_NIBBLE else (type_id, count, offset + 1)


def read_varint(content: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while (byte := content[offset]) & 0x80:
        value |= (byte & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
    return value | byte << shift, offset + 1


def encode_varint(value: int) -> bytes:
    content = bytearray()
    while value >= 0x80:
        content.append(value & 0x7F | 0x80)
        value >>= 7
    content.append(value)
    return bytes(content)
