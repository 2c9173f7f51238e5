"""Traces a position attribute to the scans that can produce it, for the plan checker."""

from collections.abc import Mapping

from partita.ir import operators as op
from partita.ir.expressions import NULL, AggregateCall, Attribute, Call, Expression, Literal
from partita.ir.stack import call_with_free_stack
from partita.ir.types import ScalarType
from partita.model.plan import POSITION_COLUMN

Constants = Mapping[Attribute, Literal]
_NOT_NULL = Literal("NOT NULL", NULL.type)


def find_position_sources(
    operator: op.Operator, position: Attribute, shared: Mapping[int, op.Operator], constants: Constants
) -> set[int | None]:
    """Returns source indexes, and None if the attribute may hold no position.

    Only rows in which the attributes have the given constants count. That tells the branches of a union apart.
    """
    match operator:
        case op.Scan() if position in operator.outputs and position.name == POSITION_COLUMN:
            return {operator.source_index}
        case op.SharedScan():
            values = dict(zip(operator.outputs, operator.origins, strict=True))
            return call_with_free_stack(_follow_values, shared[operator.shared_id], values, position, shared, constants)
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
        case op.Difference(group_calls=calls) if position in calls and constants.get(position) == _NOT_NULL:
            selected = {result: call.arguments[0] for result, call in calls.items() if call.name == "max"}
            return _follow_values(operator.right, selected, position, shared, {})
        case op.Difference(right=right) | op.Join(kind="left", right=right) if position in right.attributes:
            right_constants = {a: constant for a, constant in constants.items() if a in right.attributes}
            is_matched = constants.get(position) == _NOT_NULL
            return find_position_sources(right, position, shared, right_constants) if is_matched else {None}
        case op.Difference(right=right) if all(
            a.name != POSITION_COLUMN or constants.get(a) != NULL for a in right.attributes
        ):
            return {None}
        case op.Aggregate() if operator.keys:
            values = {a: origin for a, call in operator.calls.items() if (origin := _get_selected_attribute(call))}
            values |= {key: key for key in operator.keys}
            return _follow_values(operator.child, values, position, shared, constants)
        case op.Join(kind="full") | op.Aggregate() | op.Leaf():
            return {None}
    child = operator.children[0]
    return find_position_sources(child, position, shared, constants) if position in child.attributes else {None}


def _follow_values(
    child: op.Operator,
    values: Mapping[Attribute, Expression],
    position: Attribute,
    shared: Mapping[int, op.Operator],
    constants: Constants,
) -> set[int | None]:
    child_constants = {}
    for attribute, constant in constants.items():
        value = values.get(attribute)
        if isinstance(value, Attribute):
            child_constants[value] = constant
        elif isinstance(value, Literal) and value.sql.isdigit() and constant.sql.isdigit() and value != constant:
            return set()
    origin = values.get(position)
    return find_position_sources(child, origin, shared, child_constants) if isinstance(origin, Attribute) else {None}


def _get_selected_attribute(call: AggregateCall) -> Attribute | None:
    """These calls choose a row of every group. arg_min_null is the partial form of an ordered first."""
    match call:
        case AggregateCall(name="first" | "arg_min_null", arguments=(Attribute() as origin, *_), filter=None):
            return origin
        case AggregateCall(name="combine_aggr", arguments=(Call(arguments=(Attribute() as origin,)),)):
            return origin
    return None


def _find_constants(operator: op.Filter) -> Constants:
    constants = {}
    for predicate in operator.predicates:
        match predicate:
            case Call(name="=", arguments=(Attribute(type=ScalarType.INTEGER) as attribute, Literal() as constant)):
                constants[attribute] = constant
            case Call(name="IS NULL" | "IS NOT NULL", arguments=(Attribute() as attribute,)):
                constants[attribute] = NULL if predicate.name == "IS NULL" else _NOT_NULL
    return constants
