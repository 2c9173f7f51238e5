"""Passes each row's source position to Python functions, so that an error can name the input file and row."""

from dataclasses import replace

from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Call, Expression, build_call, find_attributes
from partita.ir.operators import (
    Aggregate,
    Fetch,
    Filter,
    Join,
    Operator,
    Project,
    Scan,
    Unnest,
    transform_bottom_up,
)
from partita.ir.positions import add_scan_position
from partita.ir.sharing import calls_python, replace_expressions
from partita.model.functions import POSITIONED_PREFIX


def pass_positions_to_functions(root: Operator, context: PlanContext) -> Operator:
    """Only in a stage that reads the source, because no other task knows the files."""

    def rewrite_operator(operator: Operator) -> Operator:
        if not isinstance(operator, Project | Filter | Unnest | Aggregate) or not calls_python(operator):
            return operator
        if (traced := expose_position(operator.child, context)) is None:
            return operator
        child, position = traced

        def add_argument(call: Expression) -> Expression:
            if not isinstance(call, Call) or not call.is_python or not find_attributes(call):
                return call
            arguments = (position, *replace_expressions(call.arguments, add_argument))
            return replace(
                build_call(POSITIONED_PREFIX + call.name, arguments, call.type), is_python=True, label=call.label
            )

        result: Operator = replace(replace_expressions(replace(operator, child=Operator()), add_argument), child=child)
        return result if result.attributes == operator.attributes else Project(result, operator.attributes, {})

    return transform_bottom_up(root, rewrite_operator)


def expose_position(operator: Operator, context: PlanContext) -> tuple[Operator, Attribute] | None:
    match operator:
        case Scan(bucket_keys=()):  # A stage may read several bucketed sources, whose positions overlap.
            return add_scan_position(operator, context)
        case Fetch():
            return operator, operator.position
        case Unnest() if context.batch_function_names:  # All results of a batch have the position of its first row.
            return None
        case Project() | Filter() | Unnest() | Join(kind="inner" | "left" | "semi" | "anti" | "mark"):
            if (traced := expose_position(operator.children[0], context)) is None:
                return None
            child, position = traced
            if isinstance(operator, Project):
                operator = replace(operator, outputs=tuple(dict.fromkeys([*operator.outputs, position])))
            return operator.replace_children([child, *operator.children[1:]]), position
    return None
