"""Hashes a window of constant length in a list without building that window. journal/recipes.md has the timings."""

from partita.duckdb_adapter.workarounds.filter_comprehensions import list_lambda_parameters
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Call, Expression, Literal, build_formula, get_integer_value
from partita.ir.operators import Operator
from partita.ir.sharing import rewrite_calls
from partita.ir.types import BIGINT, INTEGER_TYPES, VARCHAR, ListType

_MAX_LENGTH = 32


def unroll_ngram_hashes(root: Operator, context: PlanContext) -> Operator:
    """In DuckDB, the hash of a list of scalars equals the hash of its elements as separate arguments.

    hash(words[i : i + 2])  becomes  hash(words[i], words[i + 1], words[i + 2])  where the list has all three.
    """
    return rewrite_calls(root, _rewrite_hash)


def _rewrite_hash(call: Call) -> Expression:
    if call.name != "hash" or len(call.arguments) != 1 or not (window := _find_window(call.arguments[0])):
        return call
    items, start, end, is_inclusive = window
    (base, start_offset), (end_base, end_offset) = _split_offset(start), _split_offset(end)
    length = end_offset - start_offset + is_inclusive
    has_scalars = isinstance(items.type, ListType) and items.type.element in (*INTEGER_TYPES, VARCHAR)
    if not has_scalars or base != end_base or isinstance(base, Call) or not 1 < length <= _MAX_LENGTH:
        return call
    elements = ", ".join(f"{{0}}[{{1}} + {index}]" for index in range(length))
    formula = f"CASE WHEN {{1}} >= 1 AND {{1}} <= len({{0}}) - {length - 1} THEN hash({elements}) ELSE {{2}} END"
    return build_formula(formula, (items, start, call), call.type) if start.type == end.type == BIGINT else call


def _find_window(value: Expression) -> tuple[Attribute, Expression, Expression, bool] | None:
    """Returns the list, the first index, the end, and whether the end is included."""
    match value:
        case Call("array_slice" | "list_slice", (Attribute() as items, start, end)):
            return items, start, end, True
        case Call(
            "list_apply" | "list_transform",
            (Call("range" | "generate_series", (start, end)) as series, Call("LAMBDA") as function),
        ):
            match function.arguments[0]:
                case Call("array_extract" | "list_extract", (Attribute() as items, Literal(index))):
                    if list_lambda_parameters(function) == [index]:
                        return items, start, end, series.name == "generate_series"
    return None


def _split_offset(value: Expression) -> tuple[Expression, int]:
    match value:
        case Call("+" | "-" as name, (base, constant)) if (offset := get_integer_value(constant)) is not None:
            base, inner_offset = _split_offset(base)
            return base, inner_offset + (offset if name == "+" else -offset)
    return value, 0
