"""What the planner knows about DuckDB's functions. A function that is not listed gets the pessimistic answer."""

import re

from partita.duckdb_adapter.types import INTEGER_TYPES, is_decimal, is_nested
from partita.ir.expressions import Attribute, Call, Expression, find_attributes, walk_expression

COMPARISONS = frozenset({"=", "<>", "<", "<=", ">", ">="})
INVALID_CAST = "INVALID_CAST"
"""Names the cast of a constant string that is no value of the target type. It fails if any row reaches it."""
ARITHMETIC_OPERATORS = frozenset({"+", "-", "*", "/", "//", "%"})

UNREPEATABLE_FUNCTIONS = frozenset(
    [
        "current_connection_id",
        "current_query",
        "current_query_id",
        "current_transaction_id",
        "currval",
        "gen_random_uuid",
        "nextval",
        "random",
        "setseed",
        "setval",
        "stats",
        "txid_current",
        "uuid",
        "uuidv4",
        "uuidv7",
        "vector_type",
        "write_log",
    ]
)
CLOCK_FUNCTIONS = frozenset(
    [
        "current_date",
        "current_localtime",
        "current_localtimestamp",
        "get_current_time",
        "get_current_timestamp",
        "now",
        "today",
        "transaction_timestamp",
    ]
)
SESSION_FUNCTIONS = frozenset({"current_database", "current_schema", "current_schemas", "current_setting"})
ORDER_SENSITIVE_AGGREGATES = frozenset(
    ["any_value", "arbitrary", "array_agg", "first", "group_concat", "last", "list", "listagg", "string_agg"]
)
NULL_SKIPPING_SELECTORS = frozenset({"any_value", "arg_max", "arg_min", "argmax", "argmin", "max_by", "min_by"})
SELECTORS = NULL_SKIPPING_SELECTORS | {"arbitrary", "arg_max_null", "arg_min_null", "first", "last"}
"""Aggregates that return one row's first argument. They test at most whether it is NULL."""
ROW_BASED_WINDOWS = frozenset({"row_number", "lag", "lead", "ntile"})
PEER_BASED_WINDOWS = frozenset({"rank", "dense_rank", "percent_rank", "cume_dist", "fill"})
VALUE_WINDOWS = frozenset({"first_value", "last_value", "nth_value"})
WINDOW_FUNCTIONS = ROW_BASED_WINDOWS | PEER_BASED_WINDOWS | VALUE_WINDOWS

_TOTAL_FUNCTIONS = (
    COMPARISONS
    | {"IS DISTINCT FROM", "IS NOT DISTINCT FROM", "IS NULL", "IS NOT NULL", "NOT IN"}
    | frozenset(
        [
            "AND",
            "OR",
            "NOT",
            "IN",
            "BETWEEN",
            "CASE",
            "COALESCE",
            "TRY_CAST",
            "~~",
            "!~~",
            "~~*",
            "!~~*",
            "||",
            "concat",
            "contains",
            "day",
            "ends_with",
            "greatest",
            "hash",
            "instr",
            "isfinite",
            "isnan",
            "json_valid",
            "lcase",
            "least",
            "len",
            "length",
            "lower",
            "ltrim",
            "md5",
            "md5_number",
            "month",
            "octet_length",
            "prefix",
            "replace",
            "reverse",
            "rtrim",
            "sha1",
            "sha256",
            "starts_with",
            "string_split",
            "strlen",
            "strpos",
            "struct_extract",
            "struct_pack",
            "suffix",
            "trim",
            "ucase",
            "upper",
            "year",
            "list_value",
            "list_contains",
            "list_extract",
            "array_extract",
        ]
    )
)
_TOTAL_WITH_CONSTANT_OPTIONS = frozenset(
    {"regexp_extract", "regexp_full_match", "regexp_matches", "regexp_replace"}
    | {"array_slice", "left", "right", "split_part", "substr", "substring"}
)
_STRICT_FUNCTIONS = COMPARISONS | ARITHMETIC_OPERATORS | {"CAST", "TRY_CAST", "NOT", "~~", "!~~", "lower", "upper"}
_STRICT_FUNCTIONS |= {"~~*", "contains", "json_valid", "regexp_full_match", "regexp_matches", "starts_with"}
_STRICT_FUNCTIONS |= {"abs", "len", "length", "strlen", "struct_extract", "year"}
_STRICT_FUNCTIONS |= {"!~~*", "ends_with", "left", "ltrim", "right", "rtrim", "substr", "substring", "trim"}


def can_fail(expression: Expression) -> bool:
    """Whether some row could make the expression raise an error while another would not."""
    if not isinstance(expression, Call) or expression.name == "TRY":
        return False
    if expression.name in ("error", INVALID_CAST):
        return True
    if not find_attributes(expression) and expression.name != "LAMBDA":
        return any(map(can_fail, expression.arguments))
    if expression.name == "CAST":
        is_total = _is_total_cast(expression.arguments[0].type, expression.type)
    elif expression.name in ("+", "-", "*"):
        is_total = expression.type == "DOUBLE"  # It overflows to infinity.
    elif expression.name in _TOTAL_WITH_CONSTANT_OPTIONS:
        is_total = not find_attributes(*expression.arguments[1:])
    else:
        is_total = expression.name in _TOTAL_FUNCTIONS
    return not is_total or any(map(can_fail, expression.arguments))


def is_volatile(expression: Expression) -> bool:
    """Whether it calls one of the volatile functions that the planner accepts. TRY rejects them."""
    return any(isinstance(node, Call) and node.name in ("error", "sleep_ms") for node in walk_expression(expression))


def is_integer_widening(source_type: str, target_type: str) -> bool:
    if not {source_type, target_type} <= INTEGER_TYPES:
        return False
    sizes = ("TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT")
    is_larger = sizes.index(source_type.removeprefix("U")) < sizes.index(target_type.removeprefix("U"))
    return is_larger and (source_type.startswith("U") or not target_type.startswith("U"))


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


def has_exact_equality(sql_type: str) -> bool:
    """Whether equal values are indistinguishable, unlike 0.0 and -0.0, or 1 month and 30 days."""
    return not is_nested(sql_type) and sql_type not in ("FLOAT", "DOUBLE", "INTERVAL")


def _propagates_null(expression: Expression, attributes: set[Attribute]) -> bool:
    if isinstance(expression, Call) and expression.name in _STRICT_FUNCTIONS and not is_nested(expression.type):
        return any(_propagates_null(argument, attributes) for argument in expression.arguments)
    if isinstance(expression, Call) and expression.name in ("IN", "BETWEEN"):
        return _propagates_null(expression.arguments[0], attributes)
    if isinstance(expression, Call) and expression.name in ("AND", "OR"):
        return all(_propagates_null(term, attributes) for term in expression.arguments)
    return expression in attributes


def _is_total_cast(source_type: str, target_type: str) -> bool:
    if is_decimal(target_type):
        return _count_integer_digits(source_type) + 1 <= _count_integer_digits(target_type)
    is_number = source_type in INTEGER_TYPES or source_type == "FLOAT" or is_decimal(source_type)
    return (
        target_type == "VARCHAR"
        or (is_number and target_type == "DOUBLE")
        or is_integer_widening(source_type, target_type)
    )


def _count_integer_digits(sql_type: str) -> int:
    if match := re.fullmatch(r"DECIMAL\((\d+),(\d+)\)", sql_type):
        return int(match[1]) - int(match[2])
    return {"TINYINT": 2, "SMALLINT": 4, "INTEGER": 9, "BIGINT": 18}.get(sql_type, 39)
