"""Proofs about expressions, from the properties of their functions and types."""

from partita.duckdb_adapter.function_registry import get_properties
from partita.ir.expressions import Attribute, Call, Expression, find_attributes, walk_expression
from partita.ir.types import (
    BIGINT,
    BLOB,
    BOOLEAN,
    DATE,
    DOUBLE,
    FLOAT,
    INTEGER,
    INTEGER_TYPES,
    INTERVAL,
    SMALLINT,
    TINYINT,
    VARCHAR,
    DataType,
    DecimalType,
    EnumType,
    NestedType,
    ScalarType,
    contains_type,
    is_integer_widening,
    is_nested,
    walk_type,
)

COMPARISONS = frozenset({"=", "<>", "<", "<=", ">", ">="})
INVALID_CAST = "INVALID_CAST"
"""Names the cast of a constant string that is no value of the target type. It fails if any row reaches it."""
_INTEGER_DIGIT_COUNTS: dict[DataType, int] = {TINYINT: 2, SMALLINT: 4, INTEGER: 9, BIGINT: 18}
_EXACT_SORT_KEY_TYPES = INTEGER_TYPES | {FLOAT, DOUBLE, BOOLEAN, DATE, VARCHAR, BLOB, ScalarType.UUID}
_EXACT_SORT_KEY_TYPES |= {data_type for data_type in ScalarType if data_type.name.startswith("TIMESTAMP")}
_EXACT_EQUALITY_TYPES = _EXACT_SORT_KEY_TYPES - {FLOAT, DOUBLE} | {ScalarType.JSON, ScalarType.TIME}


def can_fail(expression: Expression) -> bool:
    """Whether some row could make the expression raise an error while another would not."""
    if not isinstance(expression, Call) or expression.name == "TRY":
        return False
    if expression.name in ("error", INVALID_CAST):
        return True
    if not expression.attributes and expression.name != "LAMBDA":
        return any(map(can_fail, expression.arguments))
    match get_properties(expression).failure:
        case "conversion":
            is_total = _is_total_cast(expression.arguments[0].type, expression.type)
        case "overflow":
            is_total = expression.type == DOUBLE  # It overflows to infinity.
        case "options":
            is_total = not find_attributes(*expression.arguments[1:])
        case failure:
            is_total = failure == "never"
    return not is_total or any(map(can_fail, expression.arguments))


def is_volatile(expression: Expression) -> bool:
    """Whether it calls one of the volatile functions that the planner accepts. TRY rejects them."""
    calls = (node for node in walk_expression(expression) if isinstance(node, Call))
    return any(get_properties(call).stability == "side_effect" for call in calls)


def rejects_nulls(predicate: Expression, attributes: set[Attribute]) -> bool:
    """Whether the predicate is never true when all these attributes are NULL."""
    match predicate:
        case Call(name="OR", arguments=terms):
            return all(rejects_nulls(term, attributes) for term in terms)
        case Call(name="AND", arguments=terms):
            return any(rejects_nulls(term, attributes) for term in terms)
        case Call(name="IS NOT NULL", arguments=(value,)):
            return _propagates_null(value, attributes)
    return _propagates_null(predicate, attributes)


def has_exact_equality(data_type: DataType) -> bool:
    """Whether equal values are indistinguishable, unlike 0.0 and -0.0, or 1 month and 30 days."""
    return data_type in _EXACT_EQUALITY_TYPES or isinstance(data_type, DecimalType | EnumType)


def has_exact_sort_key(data_type: DataType) -> bool:
    """Whether create_sort_key compares values as SQL does. It does not normalize INTERVAL, for example."""
    return data_type in _EXACT_SORT_KEY_TYPES or isinstance(data_type, DecimalType)


def is_merge_sortable(data_type: DataType) -> bool:
    """Whether the executor can sort by create_sort_key, which encodes an ENUM's index and a nested value's members."""
    parts = walk_type(data_type)
    return all(has_exact_sort_key(part) or has_exact_equality(part) or isinstance(part, NestedType) for part in parts)


def is_normalized_for_sorting(data_type: DataType) -> bool:
    """Whether DuckDB converts the values before it sorts them. Their raw sort keys have another order."""
    return contains_type(data_type, ScalarType.BIT, INTERVAL, ScalarType.TIMETZ, ScalarType.VARIANT)


def _propagates_null(expression: Expression, attributes: set[Attribute]) -> bool:
    if not isinstance(expression, Call):
        return expression in attributes
    if get_properties(expression).is_strict and not is_nested(expression.type):
        # contains(list, NULL) searches for a NULL element.
        arguments = expression.arguments[:1] if is_nested(expression.arguments[0].type) else expression.arguments
        return any(_propagates_null(argument, attributes) for argument in arguments)
    if expression.name in ("IN", "BETWEEN"):
        return _propagates_null(expression.arguments[0], attributes)
    return expression.name in ("AND", "OR") and all(_propagates_null(term, attributes) for term in expression.arguments)


def _is_total_cast(source_type: DataType, target_type: DataType) -> bool:
    if isinstance(target_type, DecimalType):
        return _count_integer_digits(source_type) + 1 <= _count_integer_digits(target_type)
    is_number = source_type in INTEGER_TYPES or source_type == FLOAT or isinstance(source_type, DecimalType)
    return (
        target_type == VARCHAR or (is_number and target_type == DOUBLE) or is_integer_widening(source_type, target_type)
    )


def _count_integer_digits(data_type: DataType) -> int:
    if isinstance(data_type, DecimalType):
        return data_type.precision - data_type.scale
    return _INTEGER_DIGIT_COUNTS.get(data_type, 39)
