"""Checks that the SQL printed for each expression binds to the same functions, types and options as the original."""

from collections.abc import Callable, Sequence
from typing import Any, TypeVar

from partita.duckdb_adapter import bound_plan as bound
from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.bound_expressions import Columns, ExpressionReader
from partita.duckdb_adapter.constants import UNKNOWN_NAN
from partita.ir.expressions import (
    AggregateCall,
    Attribute,
    Call,
    Expression,
    Literal,
    WindowCall,
    find_attributes,
    walk_expression,
)
from partita.ir.quoting import format_empty_relation
from partita.ir.types import DataType, DecimalType
from partita.model.errors import PlanningError, UnsupportedQueryError

Item = TypeVar("Item", Expression, AggregateCall, WindowCall)
_TRAVERSAL_NAMES = {
    "LAMBDA",
    "CASE",
    "CAST",
    "IS NULL",
    "invoke",
    "list_transform",
    "row",
    "struct_extract",
    "struct_extract_at",
    "struct_pack",
}


def check_round_trip(original: ExpressionReader, binder: Binder) -> None:
    """binder must know the job's settings and Python functions, but not its macros, like a worker."""
    if any(node is UNKNOWN_NAN for scalar in original.scalars for node in walk_expression(scalar)):
        raise UnsupportedQueryError(
            "A NaN that is computed from constants", "DuckDB's plan omits its sign", "write 'nan' without a cast"
        )
    reader = ExpressionReader(binder, original.python_function_names)
    scalars: list[Expression] = [scalar for scalar in dict.fromkeys(original.scalars) if isinstance(scalar, Call)]
    _check_items(scalars, binder, reader.read_scalar)
    _check_items(
        original.aggregates, binder, lambda node, columns: reader.read_aggregate(node, columns, _get_attribute)
    )
    _check_items(original.windows, binder, lambda node, columns: reader.read_window(node, columns, _get_attribute))


def _check_items(items: Sequence[Item], binder: Binder, read_item: Callable[[Any, Columns], Item]) -> None:
    if not items:
        return
    operands = [
        o for item in items for o in (item.operands if isinstance(item, AggregateCall | WindowCall) else [item])
    ]
    attributes = sorted(find_attributes(*operands), key=lambda attribute: attribute.id)
    texts = [item.format_over(()) if isinstance(item, WindowCall) else item.sql for item in items]
    try:
        plan = binder.bind_select(
            f"SELECT {', '.join(texts)} FROM {format_empty_relation((a.sql, a.type) for a in attributes)}"
        )
    except PlanningError as error:
        raise _refuse_expression(str(error).partition("\n")[0]) from error
    nodes: Sequence[Any] = plan.expressions
    if isinstance(child := plan.children[0], bound.Aggregate | bound.Window):
        first_index = len(attributes or [None]) if isinstance(child, bound.Window) else 0
        nodes = [child.expressions[node.index - first_index] for node in nodes]
    for item, text, node in zip(items, texts, nodes, strict=True):
        if not _is_equivalent(item, read_item(node, attributes), binder):
            raise _refuse_expression(text)


def _refuse_expression(detail: str) -> UnsupportedQueryError:
    return UnsupportedQueryError(
        "An expression of this query",
        f"DuckDB does not bind its printed form to the same functions ({detail[:200]})",
        "simplify it, or cast its arguments explicitly",
    )


def _get_attribute(expression: Expression) -> Attribute:
    attribute = _strip_repeated_calls(expression)
    if not isinstance(attribute, Attribute):
        raise _refuse_expression(expression.sql)
    return attribute


def _strip_repeated_calls(item: Any) -> Any:
    """Removes the calls that the binder adds again on every binding. They do not change the value."""
    match item:
        case Call(name="CAST", arguments=(value,)) if _remove_precision(item.type) == _remove_precision(value.type):
            return _strip_repeated_calls(value)
        case Call(name="normalized_interval", arguments=(value,)):
            return _strip_repeated_calls(value)
        case (
            Call(name="list_transform", arguments=(value, function)) | Call(name="invoke", arguments=(function, value))
        ) if item.type == value.type and _normalizes_intervals(function):
            return _strip_repeated_calls(value)
    return item


def _normalizes_intervals(function: Expression) -> bool:
    """Whether it is the lambda with which the binder reaches the intervals inside a list or struct."""
    names = {node.name for node in walk_expression(function) if isinstance(node, Call)}
    return names - _TRAVERSAL_NAMES == {"normalized_interval"}


def _remove_precision(data_type: DataType) -> DataType:
    return DecimalType(0, data_type.scale) if isinstance(data_type, DecimalType) else data_type


def _is_equivalent(original: Any, rebound: Any, binder: Binder) -> bool:
    """Compares expressions, calls and tuples of them, field by field."""
    left, right = _strip_repeated_calls(original), _strip_repeated_calls(rebound)
    if isinstance(left, tuple):
        return len(left) == len(right) and all(_is_equivalent(*pair, binder) for pair in zip(left, right, strict=True))
    if isinstance(left, Call | AggregateCall | WindowCall) and type(left) is type(right):
        is_same = _is_equivalent(_list_parts(left), _list_parts(right), binder)
    else:
        is_same = left == right
    return is_same or _are_equal_constants(original, rebound, binder)


def _list_parts(item: Call | AggregateCall | WindowCall) -> tuple[Any, ...]:
    match item:
        case Call():
            return item.name, _remove_precision(item.type), item.bind_data, item.arguments
        case AggregateCall():
            return (
                item.name,
                item.type,
                item.bind_data,
                item.is_distinct,
                item.filter,
                item.orders,
                item.suffix,
                item.arguments,
            )
    if (frame := item.frame) is None:
        return item.function, item.orders
    bounds = tuple((bound.direction, bound.offset) for bound in (frame.start, frame.end))
    return item.function, item.orders, frame.unit, frame.exclusion, bounds


def _are_equal_constants(original: Any, rebound: Any, binder: Binder) -> bool:
    """The binder evaluates some constant arguments, so they come back in another form.

    The values must be equal. Their text also tells -0.0 from 0.0, and 30 days from 1 month unless they are normalized.
    """
    if not isinstance(original, Call | Literal) or not isinstance(rebound, Call | Literal):
        return False
    if _remove_precision(original.type) != _remove_precision(rebound.type) or find_attributes(original, rebound):
        return False
    try:
        values = (f"row({constant.sql}, ({constant.sql})::VARCHAR)" for constant in (original, rebound))
        return bool(binder.evaluate_expression(" IS NOT DISTINCT FROM ".join(values)))
    except PlanningError:
        return False
