"""Divides a large ORDER BY into ranges, which the tasks sort separately."""

from dataclasses import replace
from itertools import takewhile

from partita.duckdb_adapter.function_properties import has_exact_sort_key
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, SortKey, build_formula
from partita.ir.members import build_member_root, list_member_branches
from partita.ir.operators import Aggregate, Filter, Operator, Output, Project, Shuffle, TopK, Window
from partita.ir.positions import add_position
from partita.ir.sharing import should_recompute
from partita.ir.types import UINTEGER
from partita.model import thresholds
from partita.model.plan import ROUTING_KEY_COUNT
from partita.optimizer.costs import estimate_cost
from partita.optimizer.distribution.ranges import assign_ranges
from partita.optimizer.estimates import bound_row_count, estimate_bytes
from partita.optimizer.late_materialization.lift_filters import apply_steps, lift_filters
from partita.optimizer.late_materialization.materialize_late import materialize_late


def materialize_unranged_output(root: Operator, context: PlanContext) -> Operator:
    """partition_ordered_output places the other fetches, since the sort keys must reach the sample of its ranges."""
    return root if isinstance(root, Output) and _needs_ranges(root, context) else materialize_late(root, context)


def partition_ordered_output(root: Operator, context: PlanContext) -> Operator:
    """The ranges are spread evenly over the routing keys, and file names sort by routing key."""
    if not isinstance(root, Output) or not _needs_ranges(root, context):
        return root
    # The sample may hold rows that a filter on a wide column removes, so that it needs only the keys.
    rows, steps = lift_filters(root.child, thresholds.WIDE_VALUE_BYTES, {key.attribute for key in root.orders})
    operator, range_key = _add_range_key(rows, root.orders, context)
    separate: Operator = replace(root, child=apply_steps(operator, steps), range_key=range_key)
    notes = list(context.notes)
    separate = materialize_late(separate, context)  # Otherwise the rows that the sample shares would be wide.
    combined = None if context.settings.shard_count else _group_within_ranges(root, context)
    if combined is None or estimate_cost(separate, context).total < estimate_cost(combined, context).total:
        return separate
    context.notes = notes
    return combined


def partition_ordered_members(root: Operator, context: PlanContext) -> Operator:
    """The same for a plan with several outputs, of which only the whole can be costed."""
    outputs = list(list_member_branches(root))
    for index, output in enumerate(outputs):
        if isinstance(output, Output) and _needs_ranges(output, context):
            child, range_key = _add_range_key(output.child, output.orders, context)
            outputs[index] = replace(output, child=child, range_key=range_key)
    return build_member_root(outputs) if outputs else root


def _needs_ranges(output: Output, context: PlanContext) -> bool:
    return bool(output.orders) and output.range_key is None and not _is_sorted_by_one_task(output, context)


def _add_range_key(child: Operator, orders: tuple[SortKey, ...], context: PlanContext) -> tuple[Operator, Attribute]:
    rows = assign_ranges(child, orders, context)
    routing_key = build_formula(f"{{0}} * {ROUTING_KEY_COUNT} // {{1}}", [rows.index, rows.range_count], UINTEGER)
    return context.define_attribute(rows.operator, "routing_key", routing_key)


def _group_within_ranges(output: Output, context: PlanContext) -> Output | None:
    """Lets the range exchange also serve a TopK or Window whose keys are the first sort keys.

        SELECT DISTINCT ON (url) * FROM pages ORDER BY url, fetched_at DESC

    The range key is then a function of the grouping keys, so adding it to them changes no group. An Aggregate keeps its
    hash exchange, because its partial aggregate may leave far fewer rows to sample and route.
    """
    steps: list[Filter | Project] = []
    grouping, orders = output.child, output.orders
    while isinstance(grouping, Filter | Project):
        if isinstance(grouping, Project):
            origins = {a: value for a, value in grouping.definitions.items() if isinstance(value, Attribute)}
            orders = tuple(replace(key, attribute=origins.get(key.attribute, key.attribute)) for key in orders)
        steps.insert(0, grouping)
        grouping = grouping.child
    if not isinstance(grouping, TopK | Window) or not grouping.keys:
        return None
    if not should_recompute(grouping.child) or not add_position(grouping.child, context):
        return None  # The sample would need an exchange of its own, or would miss frequent keys.
    keys = grouping.keys
    orders = tuple(takewhile(lambda key: key.attribute in keys and has_exact_sort_key(key.attribute.type), orders))
    if {key.attribute for key in orders} != set(keys):  # Some of the keys may have too few values to fill the ranges.
        return None
    operator, range_key = _add_range_key(grouping.child, orders, context)
    operator = replace(grouping, child=Shuffle(operator, "range", (range_key,)), keys=(range_key, *keys))
    return replace(output, child=apply_steps(operator, steps), range_key=range_key)


def _is_sorted_by_one_task(output: Output, context: PlanContext) -> bool:
    operator = output.child
    while len(operator.children) == 1 and not isinstance(operator, TopK | Aggregate):
        operator = operator.children[0]
    if (isinstance(operator, TopK) and not operator.keys) or bound_row_count(output.child, context) <= 1:
        return True
    return (
        context.settings.bucket_count is None and estimate_bytes(output.child, context) <= thresholds.SINGLE_SORT_BYTES
    )
