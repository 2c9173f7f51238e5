"""Prints a TopK over an exchange as a query for the indexes of the rows that it keeps.

The executor runs that query over the key and ordering columns, and then streams only the chosen rows to the stage. The
other columns are never sorted or spilled, and no predicate of the stage can see a dropped row.
"""

from partita.duckdb_adapter.function_properties import has_exact_sort_key
from partita.ir.expressions import AggregateCall, WindowCall, build_sort_key, format_list
from partita.ir.operators import Operator, Shuffle, TopK
from partita.ir.types import BIGINT
from partita.model.plan import ROW_INDEX_COLUMN


def is_input_selection(operator: Operator) -> bool:
    return (
        isinstance(operator, TopK)
        and bool(operator.keys)
        and not operator.is_partial
        and isinstance(operator.child, Shuffle)
        and operator.child.kind in ("hash", "range")
    )


def format_input_selection(top: TopK, relation: str) -> str:
    orders = tuple(key for key in top.orders if key.attribute not in top.keys)
    if top.count == 1 and orders and all(has_exact_sort_key(key.attribute.type) for key in orders):
        # Hashing costs half as much as the window's sort, and needs no memory for the rows of a hot key.
        first_index = f"arg_min({ROW_INDEX_COLUMN}, {build_sort_key(orders).sql})"
        return f"SELECT {first_index} FROM {relation} GROUP BY {format_list(top.keys)}"
    rank = WindowCall(AggregateCall("row_number", (), BIGINT), orders).format_over(top.keys)
    return f"SELECT {ROW_INDEX_COLUMN} FROM {relation} QUALIFY {rank} <= {top.count}"
