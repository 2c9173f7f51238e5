"""Prints the test whether any range holds a value as a binary search.

DuckDB compares every pair of rows for EXISTS, and its inequality join sorts the left rows with all their columns.
"""

from dataclasses import dataclass

from partita.duckdb_adapter.function_properties import has_exact_sort_key, is_volatile
from partita.ir.expressions import Call, Expression, contains_python_call, find_attributes
from partita.ir.operators import Join

_MIRRORED_OPERATORS = {"<": ">", "<=": ">=", ">": "<", ">=": "<="}
_INDEX_BIT_COUNT = 32


@dataclass(frozen=True)
class _Comparison:
    bound: Expression
    """Reads the right side."""
    operator: str
    value: Expression


def format_range_search(join: Join, left_source: str, right_source: str) -> str | None:
    """Returns the left rows with the column is_found, if join is an existence test with a lower and an upper bound.

    Of the ranges that start early enough, the one that ends last decides. So ranges may overlap or be empty.
    """
    if not join.is_existence_test or join.keys or join.asof_condition or len(join.conditions) != 2:
        return None
    comparisons = {item.operator[0]: item for value in join.conditions if (item := _parse_comparison(value, join))}
    if len(comparisons) != 2:
        return None
    lower, upper = comparisons["<"], comparisons[">"]
    ranges = f"SELECT {lower.bound.sql} AS range_start, {upper.bound.sql} AS range_end FROM {right_source} OFFSET 0"
    maxima = (
        f"SELECT range_start, max(range_end) OVER (ORDER BY range_start ASC) AS max_end FROM ({ranges}) "
        "WHERE range_start IS NOT NULL AND range_end IS NOT NULL"
    )
    lists = "list(range_start ORDER BY range_start ASC) AS starts, list(max_end ORDER BY range_start ASC) AS max_ends"
    # As in a join, no left value is evaluated without a right row.
    rows = (
        f"SELECT *, CASE WHEN starts IS NOT NULL THEN {lower.value.sql} END AS searched, 0::BIGINT AS start_count "
        f"FROM {left_source} CROSS JOIN (SELECT {lists} FROM ({maxima}))"
    )
    for bit in reversed(range(_INDEX_BIT_COUNT)):  # An element beyond the end of a list is NULL.
        step = f"CASE WHEN starts[start_count + {1 << bit}] {lower.operator} searched THEN {1 << bit} ELSE 0 END"
        rows = f"SELECT * REPLACE (start_count + {step} AS start_count) FROM ({rows})"
    is_found = f"CASE WHEN start_count > 0 THEN max_ends[start_count] {upper.operator} {upper.value.sql} END"
    columns = [*(attribute.sql for attribute in join.left.attributes), f"coalesce({is_found}, false) AS is_found"]
    return f"(SELECT {', '.join(columns)} FROM ({rows}) OFFSET 0)"


def _parse_comparison(condition: Expression, join: Join) -> _Comparison | None:
    if not isinstance(condition, Call) or condition.name not in _MIRRORED_OPERATORS:
        return None
    first, second = condition.arguments
    has_effects = contains_python_call(condition) or is_volatile(condition)
    if has_effects or first.type != second.type or not has_exact_sort_key(first.type):
        return None
    left, right = set(join.left.attributes), set(join.right.attributes)
    for bound, operator, value in (first, condition.name, second), (second, _MIRRORED_OPERATORS[condition.name], first):
        if set() < find_attributes(bound) <= right and set() < find_attributes(value) <= left:
            return _Comparison(bound, operator, value)
    return None
