"""Removes the work of an aggregate whose result does not need it."""

from dataclasses import replace

from partita.duckdb_adapter.function_registry import get_properties
from partita.ir.context import PlanContext
from partita.ir.expressions import AggregateCall, Attribute, Call, Expression, find_attributes, get_integer_value
from partita.ir.operators import Aggregate, Operator, Output, Project, transform_bottom_up, walk_operators
from partita.ir.sharing import replace_expressions
from partita.ir.types import ListType
from partita.ir.uniqueness import is_unique


def simplify_aggregates(root: Operator, context: PlanContext) -> Operator:
    """Drops a DISTINCT over unique rows, and replaces list(x)[1] and arg_max(x, key, 1)[1] by calls that return x."""
    for aggregate in [node for node in walk_operators(root) if isinstance(node, Aggregate)]:
        # All lists or none, because a list and a single value could break a tie differently.
        lists = {result for result, call in aggregate.calls.items() if _build_element_call(call)}
        if lists and not lists & (set() if isinstance(root, Output) else {*root.attributes}):
            root = _select_first_elements(root, lists, context)
    return transform_bottom_up(root, _remove_distinct)


def _remove_distinct(operator: Operator) -> Operator:
    match operator:
        case Aggregate(keys=keys) if keys and not operator.calls and is_unique(operator.child, set(keys)):
            return Project(operator.child, keys, {})
    return operator


def _select_first_elements(root: Operator, lists: set[Attribute], context: PlanContext) -> Operator:
    elements = {
        a: replace(context.copy_attribute(a), type=a.type.element)
        for a in sorted(lists, key=lambda a: a.id)
        if isinstance(a.type, ListType)
    }

    def replace_extraction(value: Expression) -> Expression:
        match value:
            case Call(name="array_extract" | "list_extract", arguments=(Attribute() as result, index)):
                return elements.get(result, value) if get_integer_value(index) == 1 else value
        return value

    def replace_calls(operator: Operator) -> Operator:
        if not isinstance(operator, Aggregate) or operator.calls.keys().isdisjoint(elements.values()):
            return operator
        return replace(operator, calls={a: _build_element_call(call) or call for a, call in operator.calls.items()})

    plan = replace_expressions(root, replace_extraction)
    for node in walk_operators(plan):
        if lists & find_attributes(*(node.definitions.values() if isinstance(node, Project) else node.operands)):
            return root
    plan = replace_expressions(
        plan, lambda value: elements.get(value, value) if isinstance(value, Attribute) else value
    )
    return transform_bottom_up(plan, replace_calls)


def _build_element_call(call: AggregateCall) -> AggregateCall | None:
    """Returns the call for the first element of a list that call returns."""
    if call.name in ("list", "array_agg") and not call.is_distinct:
        return replace(call, name="first", type=call.arguments[0].type)
    if get_properties(call).selection and len(call.arguments) == 3 and get_integer_value(call.arguments[2]) == 1:
        return replace(call, arguments=call.arguments[:2], type=call.arguments[0].type)
    return None
