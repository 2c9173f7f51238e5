"""Traces a position attribute to the scans that can produce it, for the plan checker."""

from collections.abc import Mapping

from partita.duckdb_adapter.function_registry import get_properties
from partita.ir import operators as op
from partita.ir.expressions import Attribute, Call, Expression, Literal
from partita.ir.types import ScalarType
from partita.model.plan import POSITION_COLUMN

Constants = Mapping[Attribute, Literal]
_NULL, _OTHER_VALUE = "NULL", "other value"


def find_position_sources(
    operator: op.Operator, position: Attribute, shared: Mapping[int, op.Operator], constants: Constants
) -> set[int | str]:
    """Returns source indexes, and _NULL or _OTHER_VALUE if the attribute may hold no position.

    Only rows in which the attributes have the given constants count. That tells the branches of a union apart.
    """
    match operator:
        case op.Scan() if position in operator.outputs and position.name == POSITION_COLUMN:
            return {operator.source_index}
        case op.SharedScan():
            values = dict(zip(operator.outputs, operator.origins, strict=True))
            return _follow_values(shared[operator.shared_id], values, position, shared, constants)
        case op.UnionAll():
            return {
                source_index
                for branch, origins in zip(operator.branches, operator.origins, strict=True)
                for source_index in _follow_values(
                    branch, dict(zip(operator.outputs, origins, strict=True)), position, shared, constants
                )
            }
        case op.Project():
            values_by_output = dict(zip(operator.outputs, operator.operands, strict=True))
            return _follow_values(operator.child, values_by_output, position, shared, constants)
        case op.Filter():
            return find_position_sources(operator.child, position, shared, {**constants, **_find_constants(operator)})
        case op.Join(kind="inner") if position in operator.right.attributes:
            return find_position_sources(operator.right, position, shared, constants)
        case op.Aggregate() if position in operator.keys:
            key_constants = {key: constant for key, constant in constants.items() if key in operator.keys}
            return find_position_sources(operator.child, position, shared, key_constants)
        case op.Aggregate() if position in operator.calls:
            return _follow_call(operator, position, shared)
        case op.Join(kind="full") | op.Aggregate() | op.Leaf():
            return {_OTHER_VALUE}
    child = operator.children[0]
    return find_position_sources(child, position, shared, constants) if position in child.attributes else {_OTHER_VALUE}


def _follow_values(
    child: op.Operator,
    values: Mapping[Attribute, Expression],
    position: Attribute,
    shared: Mapping[int, op.Operator],
    constants: Constants,
) -> set[int | str]:
    child_constants = {}
    for attribute, constant in constants.items():
        value = values.get(attribute)
        if isinstance(value, Attribute):
            child_constants[value] = constant
        elif isinstance(value, Literal) and value.sql.isdigit() and constant.sql.isdigit() and value != constant:
            return set()
    match values.get(position):
        case Attribute() as origin:
            return find_position_sources(child, origin, shared, child_constants)
        case Call(name="COALESCE", arguments=(Attribute() as first, Attribute() as second)):
            first_sources = find_position_sources(child, first, shared, child_constants)
            return first_sources - {_NULL} | find_position_sources(child, second, shared, child_constants)
    return {_OTHER_VALUE}


def _follow_call(aggregate: op.Aggregate, result: Attribute, shared: Mapping[int, op.Operator]) -> set[int | str]:
    call = aggregate.calls[result]
    match call.name, call.arguments:
        case "min", (Attribute() as origin,) if aggregate.keys and call.filter is None:
            return find_position_sources(aggregate.child, origin, shared, {})
        case _, (Attribute() as origin, *_) if get_properties(call).selection:
            return {_NULL, *find_position_sources(aggregate.child, origin, shared, {})}
        case "combine_aggr", (Call(name="to_aggregate_state", arguments=(Attribute() as origin,)),):
            return {_NULL, *find_position_sources(aggregate.child, origin, shared, {})}
    return {_OTHER_VALUE}


def _find_constants(operator: op.Filter) -> Constants:
    constants = {}
    for predicate in operator.predicates:
        match predicate:
            case Call(name="=", arguments=(Attribute(type=ScalarType.INTEGER) as attribute, Literal() as constant)):
                constants[attribute] = constant
    return constants
