"""Makes aggregates that return one row's values, such as arg_max(text, time), select that row."""

from collections import defaultdict
from dataclasses import dataclass
from itertools import takewhile

from partita.duckdb_adapter.function_properties import has_exact_sort_key, is_normalized_for_sorting
from partita.duckdb_adapter.function_registry import get_properties
from partita.ir.context import Definitions, PlanContext
from partita.ir.expressions import (
    FALSE,
    NULL,
    AggregateCall,
    Attribute,
    Call,
    Expression,
    SortKey,
    append_orders,
    build_case,
    build_cast,
    build_coalesce,
    build_infix,
    build_null_test,
)
from partita.ir.operators import Aggregate, Operator, Project, TopK, transform_bottom_up
from partita.ir.positions import add_row_id, add_source_order
from partita.ir.structs import PACKING_FUNCTIONS, list_members
from partita.ir.widths import estimate_value_width
from partita.model import thresholds
from partita.optimizer.estimates import estimate_width
from partita.optimizer.late_materialization.row_flow import list_row_inputs, select_attributes


@dataclass(frozen=True)
class _Selection:
    """The first row by orders among those that satisfy the conditions."""

    orders: tuple[SortKey, ...]
    conditions: tuple[Expression, ...]
    prefers_last_tie: bool

    def break_ties(self, ties: tuple[SortKey, ...]) -> tuple[SortKey, ...]:
        return append_orders(self.orders, _reverse_orders(ties) if self.prefers_last_tie else ties)


def select_rows(root: Operator, context: PlanContext) -> Operator:
    """The values then keep their lineage.

        Aggregate(url, arg_max(text, time))  becomes  TopK(url, ORDER BY time DESC, 1)

    An Aggregate that has further calls stays one, and returns the attributes of the row of its widest selection.
    """
    if context.settings.late_materialization == "off":
        return root
    return transform_bottom_up(
        root, lambda node: _select_row(node, context) if isinstance(node, Aggregate) and node.keys else node
    )


def _select_row(aggregate: Aggregate, context: PlanContext) -> Operator:
    definitions = Definitions(context)
    match list(aggregate.calls.items()):
        case [(result, AggregateCall(name="min" | "max", arguments=[_], filter=None) as call)] if (
            result.width >= thresholds.WIDE_VALUE_BYTES
        ):
            return _select_extreme_struct(aggregate, result, call, context)
    selections: dict[_Selection, list[Attribute]] = defaultdict(list)
    for result, call in aggregate.calls.items():
        if selection := _describe_selection(call, aggregate.child, definitions):
            selections[selection].append(result)
        elif get_properties(call).selection:
            return aggregate  # It could break a tie differently from the other calls, and so mix two rows.
    widest = max(selections, key=lambda selection: estimate_width(selections[selection]), default=None)
    if widest is None:
        return aggregate
    is_wide = (
        estimate_width(selections[widest]) >= thresholds.WIDE_VALUE_BYTES
        or context.settings.late_materialization == "on"
    )
    is_wide |= context.settings.table is not None  # No estimate may decide whether a table's rows have origins.
    # A partial aggregate exchanges a sort key for each call, and a TopK only the attributes.
    state_width = estimate_width([*selections[widest], *(key.attribute for key in widest.orders)])
    if not is_wide and (len(selections[widest]) < len(aggregate.calls) or state_width < thresholds.POSITION_COST_BYTES):
        return aggregate
    flags = {
        selection: definitions.define(build_coalesce([build_infix("AND", selection.conditions), FALSE]), "is_candidate")
        for selection in selections
        if selection.conditions
    }
    values = {r: _build_result(aggregate.calls[r].arguments[0], widest, flags.get(widest)) for r in selections[widest]}
    flag_orders = (SortKey(flags[widest], is_descending=True),) if widest in flags else ()
    child, ties = add_source_order(definitions.extend(aggregate.child), context)
    if len(values) == len(aggregate.calls):
        return Project(
            TopK(child, aggregate.keys, flag_orders + widest.break_ties(ties), 1), aggregate.attributes, values
        )

    child, row_id = add_row_id(child, context)
    ties = append_orders(ties, (SortKey(row_id),))
    calls = {result: call for result, call in aggregate.calls.items() if result not in values}
    for selection, results in selections.items():
        for result in calls.keys() & results:
            call_orders = selection.break_ties(ties)
            arguments = calls[result].arguments[:1]
            calls[result] = AggregateCall(
                "first", arguments, result.type, filter=flags.get(selection), orders=call_orders
            )
    selector = AggregateCall("first", (), row_id.type, orders=flag_orders + widest.break_ties(ties))
    return Project(select_attributes(Aggregate(child, aggregate.keys, calls), selector), aggregate.attributes, values)


def _select_extreme_struct(
    aggregate: Aggregate, result: Attribute, call: AggregateCall, context: PlanContext
) -> Operator:
    """max(struct_pack(time, text)) is the first row by the struct's leading narrow members, and then by all of it."""
    (struct,) = call.arguments
    packing = _find_packing(struct, aggregate.child)
    if packing is None or is_normalized_for_sorting(struct.type):
        return aggregate
    leading = takewhile(
        lambda v: has_exact_sort_key(v.type) and estimate_value_width(v) < thresholds.WIDE_VALUE_BYTES,
        packing.arguments,
    )
    definitions, is_descending = Definitions(context), call.name == "max"
    keys = [*list_members(struct)[: len(list(leading))], struct]
    orders = tuple(SortKey(definitions.define(key), is_descending, is_descending) for key in keys)
    child, ties = add_source_order(definitions.extend(aggregate.child), context)
    return Project(TopK(child, aggregate.keys, orders + ties, 1), aggregate.attributes, {result: struct})


def _describe_selection(call: AggregateCall, child: Operator, definitions: Definitions) -> _Selection | None:
    kind = get_properties(call).selection
    # With another result type, the call returns a list of values or is converted.
    if not kind or call.is_distinct or any(call.enclosure) or call.arguments[0].type != call.type:
        return None
    value, *keys = call.arguments
    members = [member for key in keys for member in list_members(key)]
    if not all(has_exact_sort_key(member.type) for member in members):
        return None
    is_descending = "max" in call.name  # In a tuple, NULL is the largest value.
    orders = (*(SortKey(definitions.define(member), is_descending, is_descending) for member in members), *call.orders)
    if call.name == "last":
        orders = _reverse_orders(orders)
    required = [value, *keys] if kind == "non_null_value" else keys
    conditions = [build_null_test(item, is_null=False) for item in required if not _find_packing(item, child)]
    return _Selection(orders, (*conditions, *filter(None, [call.filter])), call.name == "last")


def _find_packing(value: Expression, operator: Operator) -> Call | None:
    """Returns the call with which the query packs the struct value, which is then never NULL."""
    if not isinstance(value, Attribute):
        return value if isinstance(value, Call) and value.name in PACKING_FUNCTIONS else None
    definition = operator.definitions.get(value, value) if isinstance(operator, Project) else value
    return next(filter(None, (_find_packing(definition, child) for child in list_row_inputs(operator))), None)


def _build_result(value: Expression, selection: _Selection, is_candidate: Attribute | None) -> Expression:
    """A group without a candidate still has a selected row, but its result is NULL."""
    if is_candidate is None or selection.conditions == (build_null_test(value, is_null=False),):
        return value
    return build_case([(is_candidate, value)], build_cast(NULL, value.type))


def _reverse_orders(orders: tuple[SortKey, ...]) -> tuple[SortKey, ...]:
    return tuple(SortKey(key.attribute, not key.is_descending, not key.is_nulls_first) for key in orders)
