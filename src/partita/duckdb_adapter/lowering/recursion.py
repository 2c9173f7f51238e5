"""Lowers a recursive CTE, once its anchor and its step are lowered."""

from dataclasses import replace

from partita.duckdb_adapter import bound_plan as bound
from partita.duckdb_adapter.bound_expressions import ExpressionReader, refuse_construct
from partita.duckdb_adapter.lowering.relation import Relation
from partita.duckdb_adapter.types import has_collation, read_type
from partita.ir.context import PlanContext
from partita.ir.expressions import AggregateCall, Attribute, Expression
from partita.ir.recursion import RecursiveCte, RecursiveScan
from partita.ir.sharing import has_free_domain, list_open_recursion_ids
from partita.model.errors import UnsupportedQueryError

_ESTIMATED_ROW_COUNT = 1000


def lower_recursive_reference(
    node: bound.CteReference, recursion_id: int, anchor: Relation, context: PlanContext
) -> Relation:
    outputs = tuple(
        Attribute(context.allocate_id(), name, read_type(data_type), column.width)
        for name, data_type, column in zip(node.bound_columns, node.chunk_types, anchor.attributes, strict=True)
    )
    context.has_recursive_scans = True
    return Relation(RecursiveScan(outputs, recursion_id, node.is_recurring, _ESTIMATED_ROW_COUNT), outputs)


def lower_recursive_cte(
    node: bound.RecursiveCte,
    recursion_id: int,
    branches: tuple[Relation, Relation],
    reader: ExpressionReader,
    context: PlanContext,
) -> Relation:
    operators = tuple(branch.operator for branch in branches)
    if any(has_free_domain(item) or list_open_recursion_ids(item, context) - {recursion_id} for item in operators):
        raise UnsupportedQueryError(
            "A recursive CTE that reads an outer query or an outer recursion",
            "it would run once for each of their rows or iterations",
            "start from all outer rows in one top-level recursion, and carry their key as a column",
        )
    if any(map(has_collation, node.internal_types)):
        raise UnsupportedQueryError(
            "A collated column of a recursive CTE", "an exchange cannot keep its collation", "apply lower()"
        )
    origins = tuple(branch.attributes for branch in branches)
    parameters = tuple(
        Attribute(context.allocate_id(), first.name, first.type, max(first.width, second.width))
        for first, second in zip(*origins, strict=True)
    )
    keys = [reader.read_scalar(item, parameters) for item in node.key_targets]
    key_indexes = tuple(index for index, parameter in enumerate(parameters) if parameter in keys)
    calls = tuple(_read_call(item, parameters, reader, context) for item in node.payload_aggregates)
    value_indexes = [index for index in range(len(parameters)) if keys and index not in key_indexes]
    if len(key_indexes) != len(keys) or len(calls) != len(value_indexes) or any(c.orders or c.filter for c in calls):
        raise refuse_construct("This USING KEY")
    types = {index: call.type for index, call in zip(value_indexes, calls, strict=True)}
    outputs = tuple(replace(context.copy_attribute(a), type=types.get(i, a.type)) for i, a in enumerate(parameters))
    fields = operators, origins, outputs, recursion_id, node.ctename, _ESTIMATED_ROW_COUNT
    return Relation(RecursiveCte(*fields, not node.union_all, key_indexes, parameters, calls), outputs)


def _read_call(
    node: bound.AggregateFunction, parameters: tuple[Attribute, ...], reader: ExpressionReader, context: PlanContext
) -> AggregateCall:
    """Keeps the arguments as expressions, since no operator below the call could compute them."""
    values: dict[Expression, Expression] = {}

    def define_argument(value: Expression) -> Attribute:
        values[attribute := context.create_attribute("argument", value)] = value
        return attribute

    call = reader.read_aggregate(node, parameters, define_argument)
    return replace(call, arguments=tuple(values.get(argument, argument) for argument in call.arguments))
