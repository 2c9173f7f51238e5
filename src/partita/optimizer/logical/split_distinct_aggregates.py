"""Computes DISTINCT aggregates in two levels, so that a few large groups still spread over all tasks."""

from dataclasses import replace

from partita.duckdb_adapter.aggregate_states import is_decomposable
from partita.ir.context import PlanContext
from partita.ir.expressions import NULL_SAFE_EQUAL, AggregateCall, Attribute, Expression, build_infix, find_attributes
from partita.ir.operators import Aggregate, Join, Operator, Project, transform_bottom_up
from partita.ir.sharing import copy_operator, make_repeatable

_Signature = tuple[frozenset[Attribute], Expression | None]
"""The arguments and the FILTER that DISTINCT calls must share to use the same deduplicated rows."""


def split_distinct_aggregates(root: Operator, context: PlanContext) -> Operator:
    """Removes duplicates of (keys, arguments) first. Calls with different arguments are joined on the keys."""
    return transform_bottom_up(root, lambda node: _split_calls(node, context) if isinstance(node, Aggregate) else node)


def _split_calls(aggregate: Aggregate, context: PlanContext) -> Operator:
    groups: dict[_Signature | None, dict[Attribute, AggregateCall]] = {}
    for result, call in aggregate.calls.items():
        is_splittable = call.is_distinct and not call.orders and find_attributes(*call.arguments)
        signature = (frozenset(find_attributes(*call.arguments)), call.filter) if is_splittable else None
        groups.setdefault(signature, {})[result] = replace(call, is_distinct=False) if is_splittable else call
    # A call that needs all rows of its group in one task leaves nothing to gain, unless it gets a partitioned form.
    needs_whole_groups = aggregate.keys and not all(map(is_decomposable, groups.get(None, {}).values()))
    if set(groups) <= {None} or (needs_whole_groups and not context.bounds_state):
        return aggregate
    child = make_repeatable(aggregate.child, context) if len(groups) > 1 else aggregate.child
    first, *others = (_build_level(child, aggregate.keys, signature, calls) for signature, calls in groups.items())
    result_operator: Operator = first
    for other in others:
        copy, mapping = copy_operator(other, context)
        conditions = tuple(build_infix(NULL_SAFE_EQUAL, [key, mapping[key]]) for key in aggregate.keys)
        join = Join(result_operator, copy, "inner", conditions)
        result_operator = Project(
            join, (*result_operator.attributes, *other.calls), {a: mapping[a] for a in other.calls}
        )
    return result_operator


def _build_level(
    child: Operator, keys: tuple[Attribute, ...], signature: _Signature | None, calls: dict[Attribute, AggregateCall]
) -> Aggregate:
    if signature is not None:
        inputs = find_attributes(*(operand for call in calls.values() for operand in call.operands))
        child = Aggregate(child, tuple(dict.fromkeys((*keys, *sorted(inputs, key=lambda attribute: attribute.id)))), {})
    return Aggregate(child, keys, calls)
