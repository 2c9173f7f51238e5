"""The operators that pass on the rows of an input unchanged."""

from dataclasses import replace

from partita.ir.expressions import AggregateCall
from partita.ir.operators import (
    Aggregate,
    Filter,
    Join,
    Operator,
    Project,
    Tee,
    TopK,
    Unnest,
    Window,
    extend_operator,
)


def list_row_inputs(operator: Operator) -> tuple[Operator, ...]:
    """Returns the children of which each of the operator's rows holds one unchanged row."""
    match operator:
        case Join():
            return operator.children if operator.is_symmetric else () if operator.kind == "full" else (operator.left,)
        case Aggregate():
            return operator.children if _get_row_selector(operator) else ()
    return operator.children if isinstance(operator, Filter | Project | Tee | TopK | Window | Unnest) else ()


def is_row_wise(operator: Operator) -> bool:
    return isinstance(operator, Filter | Project | Tee | Unnest)


def replace_row_input(operator: Operator, old_child: Operator, new_child: Operator) -> Operator:
    """The result has all attributes of new_child."""
    if isinstance(operator, Project):
        return extend_operator(new_child, operator.definitions)
    if isinstance(operator, Aggregate) and (selector := _get_row_selector(operator)):
        return select_attributes(replace(operator, child=new_child), selector)
    return operator.replace_children([new_child if child is old_child else child for child in operator.children])


def select_attributes(aggregate: Aggregate, selector: AggregateCall) -> Aggregate:
    """Adds the attributes of one row of each group, under their own ids. selector must choose exactly one row."""
    attributes = (attribute for attribute in aggregate.child.attributes if attribute not in aggregate.keys)
    calls = {attribute: replace(selector, arguments=(attribute,), type=attribute.type) for attribute in attributes}
    return replace(aggregate, calls={**aggregate.calls, **calls})


def _get_row_selector(aggregate: Aggregate) -> AggregateCall | None:
    return next((call for result, call in aggregate.calls.items() if call.arguments == (result,)), None)
