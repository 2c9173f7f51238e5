"""Late materialization for aggregates that return one row's value, such as arg_max(text, fetched_at)."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from itertools import pairwise, takewhile

from partita.duckdb_adapter.function_registry import get_properties
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    NULL,
    AggregateCall,
    Attribute,
    Expression,
    build_case,
    build_cast,
    build_coalesce,
    build_infix,
    build_null_test,
    find_attributes,
)
from partita.ir.operators import Aggregate, Operator, Project, Scan, find_path, walk_operators
from partita.ir.sharing import calls_python
from partita.ir.types import BOOLEAN, UBIGINT
from partita.optimizer.costs import accept_late_plan, estimate_cost
from partita.optimizer.estimates import estimate_width
from partita.optimizer.late_materialization.chains import keeps_source_rows, replace_operator
from partita.optimizer.late_materialization.deferral import can_fetch_from
from partita.optimizer.late_materialization.source_rows import SourceRows

_MIN_SELECTED_WIDTH = 256


def select_positions(root: Operator, context: PlanContext) -> Operator:
    """Lets the same aggregate choose the row's position, and fetches the value afterwards.

    Aggregate(url, arg_max(text, time))  becomes  Fetch(text, Aggregate(url, arg_max(position, time)))
    """
    mode = context.settings.late_materialization
    if mode == "off":
        return root
    for scan in [node for node in walk_operators(root) if isinstance(node, Scan) and can_fetch_from(node)]:
        path = find_path(root, scan)
        pairs = takewhile(lambda p: keeps_source_rows(p[1], p[0]) and not calls_python(p[1]), pairwise(path))
        steps = [step for _, step in pairs]
        path = path[len(steps) + 1 :]
        if (
            not path
            or not isinstance(path[0], Aggregate)
            or not (fetch := _defer_values(path[0], scan, steps, context))
        ):
            continue
        candidate = replace_operator(path, fetch)
        description = f"Late materialization of the values that aggregates select from {scan.source.description}"
        if accept_late_plan(description, estimate_cost(candidate, context), estimate_cost(root, context), context):
            root = candidate
    return root


def _defer_values(aggregate: Aggregate, scan: Scan, steps: Sequence[Operator], context: PlanContext) -> Operator | None:
    source = SourceRows(scan, steps, context)
    results = _find_widest_selection(aggregate, source)
    # Without keys there may be no row, and so no position.
    if not aggregate.keys or estimate_width(results) < _MIN_SELECTED_WIDTH:
        return None
    arguments = {result: aggregate.calls[result].arguments[0] for result in results}
    if context.settings.late_materialization == "auto" and not source.confirm_width(
        find_attributes(*arguments.values())
    ):
        return None
    call, definitions = aggregate.calls[results[0]], {}
    if get_properties(call).selection == "non_null_value":
        conditions = [build_null_test(call.arguments[0], is_null=False), *filter(None, [call.filter])]
        is_candidate = Attribute(context.allocate_id(), "is_candidate", BOOLEAN, 1)
        call, definitions = replace(call, filter=is_candidate), {is_candidate: build_infix("AND", conditions)}
    selected, fallback = (Attribute(context.allocate_id(), name, UBIGINT, 8) for name in ("selected", "fallback"))
    calls = {result: other for result, other in aggregate.calls.items() if result not in results}
    calls[selected] = replace(call, arguments=(source.position, *call.arguments[1:]), type=UBIGINT)
    calls[fallback] = AggregateCall("min", (source.position,), UBIGINT)
    operator: Operator = Aggregate(source.build_chain(definitions), aggregate.keys, calls)
    # A group in which the call selects nothing still needs a row to fetch, which also restores its keys.
    operator, position = context.define_attribute(operator, "position", build_coalesce([selected, fallback]))
    values: dict[Attribute, Expression] = {
        result: build_case([(build_null_test(selected, is_null=True), build_cast(NULL, result.type))], argument)
        for result, argument in arguments.items()
    }
    return Project(source.fetch_attributes(operator, position), aggregate.attributes, values)


def _find_widest_selection(aggregate: Aggregate, source: SourceRows) -> list[Attribute]:
    """Returns the results of calls that choose the same row."""
    selections = defaultdict(list)
    for result, call in aggregate.calls.items():
        if call.name == "last" and not call.orders:
            continue  # A position is a number: see wrap_last_values.
        # With another result type, the call returns a list of values or is converted.
        if get_properties(call).selection and not call.is_distinct and not any(call.enclosure):
            value, *others = call.arguments
            if value in source.attributes and value.type == result.type:
                arguments = call.arguments if get_properties(call).selection == "non_null_value" else tuple(others)
                selections[replace(call, arguments=arguments, type=UBIGINT)].append(result)
    return max(selections.values(), key=estimate_width, default=[])
