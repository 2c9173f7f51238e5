"""Typed, fully resolved expressions. DuckDB evaluates them; the planner only moves and prints them."""

import re
import typing
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property

from partita.ir.quoting import quote_identifier, quote_string
from partita.ir.types import BLOB, BOOLEAN, INTEGER, INTEGER_TYPES, VARCHAR, DataType, ScalarType


@dataclass(frozen=True)
class Attribute:
    """A column of an intermediate result. Its id is unique in the plan and survives every operator that keeps it."""

    id: int
    name: str = field(compare=False)
    type: DataType = field(compare=False)
    width: float = field(compare=False)
    """Estimated decoded bytes per row."""
    distinct_count: float = field(default=float("inf"), compare=False)
    """Estimated number of distinct values before any filter."""
    member_widths: Mapping[str, float] = field(default_factory=dict, compare=False)
    """The widths of a stored struct's members, by lower-case name."""
    is_order_key: bool = field(default=False, compare=False)
    """It is a row id or a row number that the planner has added."""

    @cached_property
    def sql(self) -> str:
        """The column's name in stage SQL and in exchanges. It needs no quotes and is never a keyword."""
        return f"{format_attribute_prefix(self.name)}_{self.id}"


def format_attribute_prefix(name: str) -> str:
    return re.sub("[^a-z0-9_]+", "_", name.lower())[:24].strip("_").lstrip("0123456789")


@dataclass(frozen=True)
class Literal:
    """A constant, or the parameter of an enclosing lambda."""

    sql: str
    type: DataType


@dataclass(frozen=True)
class ClockValue(Literal):
    """The time of planning, as text. The next run of the same script has another value."""


@dataclass(frozen=True)
class Call:
    """A function, operator, CAST, CASE or lambda. Its SQL is fragments[0], arguments[0], fragments[1], and so on."""

    name: str
    arguments: tuple["Expression", ...]
    type: DataType
    fragments: tuple[str, ...]
    bind_data: str = field(default="", compare=False)
    """What DuckDB's binder derived from the arguments, for the round-trip check."""
    is_python: bool = False
    label: str = field(default="", compare=False)
    """See statements.py."""

    def __hash__(self) -> int:
        return self._hash

    @cached_property
    def _hash(self) -> int:
        return hash((self.name, self.arguments, self.type, self.fragments, self.is_python))

    @cached_property
    def attributes(self) -> frozenset[Attribute]:
        return frozenset(find_attributes(*self.arguments))

    @property
    def sql(self) -> str:
        pairs = zip(self.arguments, self.fragments[1:], strict=True)
        return self.fragments[0] + "".join(argument.sql + fragment for argument, fragment in pairs)


Expression = Attribute | Literal | Call

TRUE = Literal("true", BOOLEAN)
FALSE = Literal("false", BOOLEAN)
NULL = Literal("NULL", ScalarType.NULL)
NULL_SAFE_EQUAL = "IS NOT DISTINCT FROM"


@dataclass(frozen=True)
class SortKey:
    attribute: Attribute
    is_descending: bool = False
    is_nulls_first: bool = False

    @property
    def modifiers(self) -> str:
        return f"{'DESC' if self.is_descending else 'ASC'} NULLS {'FIRST' if self.is_nulls_first else 'LAST'}"

    @property
    def sql(self) -> str:
        return f"{self.attribute.sql} {self.modifiers}"


@dataclass(frozen=True)
class AggregateCall:
    """An aggregate, or the part of a window function that precedes OVER."""

    name: str
    arguments: tuple[Expression, ...]
    type: DataType
    is_distinct: bool = False
    filter: Expression | None = None
    orders: tuple[SortKey, ...] = ()
    suffix: str = ""
    """SQL after the arguments, inside the parentheses: IGNORE NULLS."""
    enclosure: tuple[str, str] = ("", "")
    """SQL before and after the whole call, which converts its result to type."""
    bind_data: str = field(default="", compare=False)

    @property
    def operands(self) -> tuple[Expression, ...]:
        return (*self.arguments, *([self.filter] if self.filter else []), *(key.attribute for key in self.orders))

    @property
    def sql(self) -> str:
        arguments = ("DISTINCT " if self.is_distinct else "") + format_list(self.arguments)
        orders = f" ORDER BY {format_list(self.orders)}" if self.orders else ""
        condition = f" FILTER (WHERE {self.filter.sql})" if self.filter else ""
        return f"{quote_identifier(self.name)}({arguments}{orders}{self.suffix}){condition}".join(self.enclosure)


@dataclass(frozen=True)
class FrameBound:
    direction: typing.Literal["PRECEDING", "CURRENT ROW", "FOLLOWING"]
    offset: Expression | None = None
    """None is UNBOUNDED."""

    @property
    def is_unbounded(self) -> bool:
        return self.offset is None and self.direction != "CURRENT ROW"

    @property
    def sql(self) -> str:
        return ("UNBOUNDED " if self.is_unbounded else f"{self.offset.sql} " if self.offset else "") + self.direction


@dataclass(frozen=True)
class WindowFrame:
    unit: typing.Literal["ROWS", "RANGE", "GROUPS"]
    start: FrameBound
    end: FrameBound
    exclusion: typing.Literal["CURRENT ROW", "GROUP", "TIES"] | None = None

    @property
    def offsets(self) -> tuple[Expression, ...]:
        return tuple(bound.offset for bound in (self.start, self.end) if bound.offset)

    @property
    def sql(self) -> str:
        exclusion = f" EXCLUDE {self.exclusion}" if self.exclusion else ""
        return f"{self.unit} BETWEEN {self.start.sql} AND {self.end.sql}{exclusion}"


@dataclass(frozen=True)
class WindowCall:
    function: AggregateCall
    orders: tuple[SortKey, ...]
    frame: WindowFrame | None = None
    """None is the default frame."""

    @property
    def type(self) -> DataType:
        return self.function.type

    @property
    def operands(self) -> tuple[Expression, ...]:
        offsets = self.frame.offsets if self.frame else ()
        return (*self.function.operands, *(key.attribute for key in self.orders), *offsets)

    def format_over(self, partition_keys: Sequence["Expression"]) -> str:
        clauses = [
            f"PARTITION BY {format_list(partition_keys)}" if partition_keys else "",
            f"ORDER BY {format_list(self.orders)}" if self.orders else "",
            self.frame.sql if self.frame else "",
        ]
        return f"{self.function.sql} OVER ({' '.join(filter(None, clauses))})"


def format_list(items: Iterable[Expression | SortKey]) -> str:
    return ", ".join(item.sql for item in items)


def walk_expression(expression: Expression) -> Iterator[Expression]:
    pending = [expression]
    while pending:  # Nested generators would pass each node through all its ancestors.
        yield (expression := pending.pop())
        if isinstance(expression, Call):
            pending += reversed(expression.arguments)


def contains_python_call(expression: Expression) -> bool:
    return any(isinstance(node, Call) and node.is_python for node in walk_expression(expression))


def find_attributes(*expressions: Expression) -> set[Attribute]:
    attributes = set[Attribute]()
    for expression in expressions:
        if isinstance(expression, Call):
            attributes |= expression.attributes
        elif isinstance(expression, Attribute):
            attributes.add(expression)
    return attributes


def substitute_attributes(expression: Expression, mapping: Mapping[Attribute, Expression]) -> Expression:
    if isinstance(expression, Call):
        return replace(expression, arguments=tuple(substitute_attributes(a, mapping) for a in expression.arguments))
    return mapping.get(expression, expression) if isinstance(expression, Attribute) else expression


def split_conjuncts(expression: Expression, connective: str = "AND") -> list[Expression]:
    if isinstance(expression, Call) and expression.name == connective:
        return [term for argument in expression.arguments for term in split_conjuncts(argument, connective)]
    return [expression]


def build_call(name: str, arguments: Sequence[Expression], result_type: DataType) -> Call:
    return build_named_call(name, arguments, (), result_type)


def build_named_call(name: str, arguments: Sequence[Expression], names: Sequence[str], result_type: DataType) -> Call:
    """Passes the last len(names) arguments by name."""
    labels = [""] * (len(arguments) - len(names)) + [f"{quote_identifier(label)} := " for label in names]
    fragments = [*(f", {label}" for label in labels), ")"]
    fragments[0] = f"{quote_identifier(name)}({fragments[0].removeprefix(', ')}"
    return Call(name, tuple(arguments), result_type, tuple(fragments))


def build_infix(operator: str, arguments: Sequence[Expression], result_type: DataType = BOOLEAN) -> Expression:
    """Joins arguments with an operator such as =, + or AND. A single argument is returned as it is."""
    if len(arguments) == 1:
        return arguments[0]
    return Call(operator, tuple(arguments), result_type, ("(", *[f" {operator} "] * (len(arguments) - 1), ")"))


def build_formula(template: str, arguments: Sequence[Expression], result_type: DataType) -> Call:
    """template is SQL of the planner's own, never a user's, in which {i} stands for arguments[i]."""
    parts = re.split(r"\{(\d)\}", f"CAST({template} AS ")
    parts[-1] += f"{result_type})"
    return Call("FORMULA", tuple(arguments[int(index)] for index in parts[1::2]), result_type, tuple(parts[::2]))


def build_not(argument: Expression) -> Call:
    return Call("NOT", (argument,), BOOLEAN, ("(NOT ", ")"))


def build_null_test(argument: Expression, *, is_null: bool) -> Call:
    name = "IS NULL" if is_null else "IS NOT NULL"
    return Call(name, (argument,), BOOLEAN, ("(", f" {name})"))


def build_cast(argument: Expression, target_type: DataType, keyword: str = "CAST") -> Expression:
    if argument.type == target_type:
        return argument
    return Call(keyword, (argument,), target_type, (f"{keyword}(", f" AS {target_type})"))


def build_case(branches: Sequence[tuple[Expression, Expression]], default: Expression) -> Call:
    fragments = ("CASE WHEN ", *[" THEN ", " WHEN "] * (len(branches) - 1), " THEN ", " ELSE ", " END")
    return Call("CASE", (*(part for branch in branches for part in branch), default), default.type, fragments)


def build_coalesce(arguments: Sequence[Expression]) -> Call:
    return Call("COALESCE", tuple(arguments), arguments[0].type, ("COALESCE(", *[", "] * (len(arguments) - 1), ")"))


def build_total_predicate(predicate: Expression) -> Call:
    """Returns a predicate that cannot fail. It holds where predicate is true or raises an error."""
    return build_coalesce([Call("TRY", (build_coalesce([predicate, FALSE]),), BOOLEAN, ("TRY(", ")")), TRUE])


def build_string(value: str) -> Literal:
    return Literal(quote_string(value), VARCHAR)


def build_integer(value: int, integer_type: DataType = INTEGER) -> Expression:
    if abs(value) < 2**31:
        return build_cast(Literal(str(value) if value >= 0 else f"({value})", INTEGER), integer_type)
    return build_cast(build_string(str(value)), integer_type)


def get_integer_value(expression: Expression) -> int | None:
    """Returns the value of an integer literal, looking through casts to other integer types."""
    if expression.type not in INTEGER_TYPES:
        return None
    while isinstance(expression, Call) and expression.name == "CAST" and expression.type in INTEGER_TYPES:
        expression = expression.arguments[0]
    match = re.fullmatch(r"[(']?(-?[0-9]+)[)']?", expression.sql) if isinstance(expression, Literal) else None
    return int(match[1]) if match else None


def append_orders(orders: tuple[SortKey, ...], ties: tuple[SortKey, ...]) -> tuple[SortKey, ...]:
    return (*orders, *(tie for tie in ties if all(tie.attribute != key.attribute for key in orders)))


def build_sort_key(orders: Sequence[SortKey]) -> Call:
    """Returns a BLOB whose byte order is the order of the rows, and which is equal only for tied rows."""
    arguments = [argument for key in orders for argument in (key.attribute, build_string(key.modifiers))]
    # Without a string among its keys, the function may return a BIGINT.
    return build_call("create_sort_key", [*arguments, build_string(""), build_string("ASC NULLS LAST")], BLOB)
