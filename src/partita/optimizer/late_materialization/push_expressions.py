"""Computes parts of wide values where those values arise, so that the operators in between need only the parts.

A moved expression is evaluated for more rows, so it must be unable to fail. It never moves below a join that pads its
side with NULL, since it might not map NULL to NULL.
"""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import cache

from partita.duckdb_adapter.function_properties import can_fail, is_volatile
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Call, Expression, find_attributes, substitute_attributes, walk_expression
from partita.ir.operators import (
    Aggregate,
    Fetch,
    Filter,
    Join,
    Operator,
    Output,
    Project,
    SharedScan,
    UnionAll,
    Window,
    transform_bottom_up,
)
from partita.ir.sharing import VisitBudget, list_shared_ids, read_shared_attribute, walk_plan
from partita.ir.stack import call_with_free_stack
from partita.ir.structs import MEMBER_FUNCTIONS, PACKING_FUNCTIONS, fold_members
from partita.ir.widths import estimate_value_width
from partita.model import thresholds
from partita.optimizer.estimates import estimate_width
from partita.optimizer.late_materialization.row_flow import (
    is_row_wise,
    list_row_inputs,
    replace_row_input,
)
from partita.optimizer.measurement.widths import update_widths

_MAX_INLINED_NODE_COUNT = 100
_Computed = tuple[Operator, Attribute]


def compute_summaries_early(root: Operator, context: PlanContext) -> Operator:
    """Moves each expression that is much narrower than its inputs, such as md5(text), in shared subplans too."""

    def is_summary(call: Call) -> bool:
        return estimate_value_width(call) + thresholds.NARROW_VALUE_BYTES < estimate_width(find_attributes(call))

    return _push_expressions(root, is_summary, context)


def unpack_structs(root: Operator, context: PlanContext) -> Operator:
    """Replaces each member of a struct that the query packs by the value that it packed, in shared subplans too."""
    if not isinstance(root, Output):
        return root
    nodes = (node for item in walk_plan(root, context) for value in item.operands for node in walk_expression(value))
    types = {node.type for node in nodes if isinstance(node, Call) and node.name in PACKING_FUNCTIONS}
    if not types:
        return root
    root = _push_expressions(
        root, lambda call: call.name in MEMBER_FUNCTIONS and call.arguments[0].type in types, context
    )
    return update_widths(root, (), context)  # A member was estimated to be as wide as its struct.


def _push_expressions(root: Operator, is_moved: Callable[[Call], bool], context: PlanContext) -> Operator:
    def rewrite_operator(operator: Operator) -> Operator:
        children = list(operator.children)

        @cache  # Inlining a chain of definitions repeats their subexpressions exponentially often.
        def rewrite_value(value: Expression) -> Expression:
            if not isinstance(value, Call) or value.name == "LAMBDA":
                return value
            for index, child in enumerate(children if is_moved(value) and not can_fail(value) else ()):
                is_computable = find_attributes(value) <= set(child.attributes)
                if is_computable and (moved := _Mover(context).move_into(child, value)):
                    children[index], attribute = moved
                    return attribute
            return replace(value, arguments=tuple(map(rewrite_value, value.arguments)))

        rewritten = map_operands(operator, rewrite_value)
        if isinstance(operator, Filter):
            context.copy_selectivities(operator.predicates, rewritten.operands)
        return rewritten.replace_children(children)

    for shared_id in list_shared_ids(root, context):
        context.shared[shared_id] = transform_bottom_up(context.shared[shared_id], rewrite_operator)
    return transform_bottom_up(root, rewrite_operator)


def map_operands(operator: Operator, transform: Callable[[Expression], Expression]) -> Operator:
    match operator:
        case Filter():
            return replace(operator, predicates=tuple(map(transform, operator.predicates)))
        case Join():
            return replace(operator, conditions=tuple(map(transform, operator.conditions)))
        case Project():
            return replace(operator, definitions={a: transform(value) for a, value in operator.definitions.items()})
        case Aggregate():
            aggregates = {
                a: replace(c, arguments=tuple(map(transform, c.arguments))) for a, c in operator.calls.items()
            }
            return replace(operator, calls=aggregates)
        case Window():
            calls = {
                result: replace(call, function=replace(call.function, arguments=arguments))
                for result, call in operator.calls.items()
                for arguments in [tuple(map(transform, call.function.arguments))]
            }
            return replace(operator, calls=calls)
    return operator


def compute_value(operator: Operator, value: Expression, context: PlanContext) -> _Computed:
    return _Mover(context).compute_value(operator, value)


@dataclass(frozen=True)
class _Mover:
    """Moves one expression."""

    context: PlanContext
    _shared_results: dict[tuple[int, Expression], Attribute] = field(default_factory=dict)
    _budget: VisitBudget = field(default_factory=lambda: VisitBudget(remaining_repeat_count=8))
    """Each path to a shared subplan may give the expression another form."""

    def compute_value(self, operator: Operator, value: Expression) -> _Computed:
        if isinstance(value, Attribute):
            return operator, value
        name = value.name if isinstance(value, Call) else "value"
        return self.move_into(operator, value) or self.context.define_attribute(operator, name, value)

    def move_into(self, operator: Operator, value: Expression) -> _Computed | None:
        """Returns None if value would only pass row-wise operators, and unpack no struct."""
        match operator:
            case Project():
                return self._move_into_projection(operator, value)
            case Fetch() if find_attributes(value) <= set(operator.child.attributes):
                child, result = self.compute_value(operator.child, value)
                carried = tuple(dict.fromkeys([*operator.child.attributes, result]))
                return replace(operator, child=Project(child, carried, {})), result
            case SharedScan():
                return self._move_into_subplan(operator, value)
            case UnionAll():
                branches, origins = [], []
                for branch, columns in zip(operator.branches, operator.origins, strict=True):
                    branch_value = substitute_attributes(value, dict(zip(operator.outputs, columns, strict=True)))
                    branch, origin = self.compute_value(branch, branch_value)
                    branches.append(branch)
                    origins.append((*columns, origin))
                output = self.context.copy_attribute(origin)
                return UnionAll(tuple(branches), (*operator.outputs, output), tuple(origins)), output
        move_value = self.move_into if is_row_wise(operator) else self.compute_value
        for child in list_row_inputs(operator):
            if find_attributes(value) <= set(child.attributes) and (moved := move_value(child, value)):
                return replace_row_input(operator, child, moved[0]), moved[1]
        return None

    def _move_into_subplan(self, scan: SharedScan, value: Expression) -> _Computed | None:
        value = substitute_attributes(value, dict(zip(scan.outputs, scan.origins, strict=True)))
        shared, shared_id = self.context.shared, scan.shared_id
        if (shared_id, value) not in self._shared_results:
            if not self._budget.try_visit(shared_id):
                return None
            shared[shared_id], origin = call_with_free_stack(self.compute_value, shared[shared_id], value)
            self._shared_results[shared_id, value] = origin
        return read_shared_attribute(scan, self._shared_results[shared_id, value], self.context)

    def _move_into_projection(self, project: Project, value: Expression) -> _Computed | None:
        inlined = substitute_attributes(value, project.definitions)
        for result, definition in project.definitions.items():
            if definition == inlined and result in project.outputs and not is_volatile(definition):
                return project, result
        folded = fold_members(inlined)
        if is_volatile(folded) and not is_volatile(value):  # value may have a TRY, which rejects a volatile call.
            return None
        is_simplified = folded != inlined
        if sum(1 for _ in walk_expression(folded)) > _MAX_INLINED_NODE_COUNT or can_fail(folded):
            moved = self.context.define_attribute(project.child, "member", folded) if is_simplified else None
        else:
            moved = (self.compute_value if is_simplified else self.move_into)(project.child, folded)
        if moved is None:
            return None
        # The attributes that project omits must stay hidden, because a fetch above it defines them again.
        return Project(moved[0], tuple(dict.fromkeys([*project.outputs, moved[1]])), project.definitions), moved[1]
