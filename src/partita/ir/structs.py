"""Simplifies the members of structs that a query packs itself."""

from dataclasses import replace
from operator import is_

from partita.ir.expressions import (
    NULL,
    Call,
    Expression,
    build_call,
    build_case,
    build_cast,
    build_integer,
    build_string,
    get_integer_value,
)
from partita.ir.types import BIGINT, StructType, TupleType

PACKING_FUNCTIONS = ("struct_pack", "row")
MEMBER_FUNCTIONS = ("struct_extract", "struct_extract_at", "array_extract")


def list_members(value: Expression) -> list[Expression]:
    """Returns the members of a struct or tuple, or else only the value."""
    if not isinstance(value.type, StructType | TupleType):
        return [value]
    members = enumerate(value.type.members, start=1)
    return [build_call("struct_extract_at", [value, build_integer(index, BIGINT)], member) for index, member in members]


def fold_members(expression: Expression) -> Expression:
    """struct_pack(a := x).a becomes x, also through a CASE that returns the struct or NULL."""
    if not isinstance(expression, Call):
        return expression
    arguments = tuple(map(fold_members, expression.arguments))
    call = expression if all(map(is_, arguments, expression.arguments)) else replace(expression, arguments=arguments)
    if call.name not in MEMBER_FUNCTIONS or (index := _get_member_index(*call.arguments)) is None:
        return call
    match call.arguments[0]:
        case Call(name=name, arguments=members) if name in PACKING_FUNCTIONS:
            return build_cast(members[index], call.type)
        case Call(name="CASE", arguments=(condition, struct, default)) if default == build_cast(NULL, struct.type):
            member = fold_members(replace(call, arguments=(struct, call.arguments[1])))
            return build_case([(condition, member)], build_cast(NULL, call.type))
    return call


def _get_member_index(struct: Expression, member: Expression) -> int | None:
    if not isinstance(struct.type, StructType | TupleType):
        return None
    if (number := get_integer_value(member)) is not None:
        return number - 1
    names = struct.type.names if isinstance(struct.type, StructType) else ()
    return next((index for index, name in enumerate(names) if build_string(name) == member), None)
