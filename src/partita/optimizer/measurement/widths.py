"""Corrects the widths of a plan's attributes."""

from collections.abc import Mapping, Sequence
from dataclasses import replace

from partita.ir.context import PlanContext
from partita.ir.expressions import AggregateCall, Attribute, Expression, WindowCall
from partita.ir.operators import Aggregate, Operator, Project, SharedScan, UnionAll, Window, walk_operators
from partita.ir.sharing import list_shared_ids, replace_expressions


def update_widths(root: Operator, measured: Sequence[Attribute], context: PlanContext) -> Operator:
    """Adopts the estimates of measured, and narrows each other attribute whose inputs now give a smaller estimate."""
    updated: dict[Expression, Attribute] = {attribute: attribute for attribute in measured}

    def get_updated(value: Expression) -> Expression:
        return updated.get(value, value) if isinstance(value, Attribute) else value

    def update_subplan(subplan: Operator) -> Operator:
        for operator in reversed(list(walk_operators(subplan))):
            for result, value in _get_definitions(operator, updated).items():
                value = replace_expressions(value, get_updated)
                estimate = value if isinstance(value, Attribute) else context.create_attribute(result.name, value)
                if estimate.width < result.width and result not in measured:
                    updated[result] = replace(estimate, id=result.id, name=result.name, type=result.type)
        new_subplan: Operator = replace_expressions(subplan, get_updated) if updated else subplan
        return new_subplan

    for shared_id in list_shared_ids(root, context):
        context.shared[shared_id] = update_subplan(context.shared[shared_id])
    return update_subplan(root)


def _get_definitions(
    operator: Operator, updated: Mapping[Expression, Attribute]
) -> Mapping[Attribute, Expression | AggregateCall | WindowCall]:
    match operator:
        case Project():
            return operator.definitions
        case SharedScan():
            return dict(zip(operator.outputs, operator.origins, strict=True))
        case Aggregate() | Window():
            return operator.calls
        case UnionAll():
            return {
                output: replace(output, width=max(updated.get(origin, origin).width for origin in origins))
                for output, *origins in zip(operator.outputs, *operator.origins, strict=True)
            }
    return {}
