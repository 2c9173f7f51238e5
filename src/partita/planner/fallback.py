"""Decides whether a plan needs a fallback, and at which sizes the driver may switch. See journal/fallback-plans.md."""

from collections.abc import Mapping
from operator import attrgetter

from msgspec.structs import replace

from partita.ir.context import PlanContext
from partita.ir.operators import Shuffle
from partita.model import thresholds
from partita.model.plan import ExchangeInput, Fallback, Plan
from partita.model.recursion import find_loops
from partita.optimizer.costs import SHUFFLE_COST_PER_BYTE
from partita.optimizer.estimates import estimate_unfiltered_bytes, estimate_width
from partita.physical.builder import StageBuilder

_TOLERATED_ERROR_FACTOR = 2


def find_size_limits(builder: StageBuilder) -> dict[int, tuple[Shuffle, int]]:
    """Returns, for each wide or unpartitioned exchange that relies on filters, the size limit of its estimate."""
    limits = {}
    for shuffle, index in builder.exchange_indexes.items():
        limit = max(builder.exchanges[index].estimated_bytes * _TOLERATED_ERROR_FACTOR, thresholds.MIN_FALLBACK_BYTES)
        if shuffle.kind == "broadcast":
            limit = max(limit, builder.context.settings.broadcast_limit_bytes or 0)
        is_sensitive = shuffle.kind == "broadcast" or estimate_width(shuffle.attributes) >= thresholds.WIDE_VALUE_BYTES
        if is_sensitive and estimate_unfiltered_bytes(shuffle, builder.context) > limit:
            limits[index] = shuffle, limit
    return limits


def has_same_inputs(context: PlanContext, other: PlanContext) -> bool:
    """Whether each source index means the same files in both, although each has pruned its own partitions."""
    return all(getattr(context, name) == getattr(other, name) for name in ("sources", "listings", "excluding_keys"))


def attach_fallback(
    plan: Plan, limits: Mapping[int, tuple[Shuffle, int]], other: Plan, other_builder: StageBuilder
) -> Plan:
    """Returns plan unchanged unless other bounds its state, or avoids one of the exchanges in limits."""
    # Both plans use the same snapshot tasks, which depend on the sources and on limited scans.
    has_row_limit = any(stage.row_limit is not None for stage in (*plan.stages, *other.stages))
    if has_row_limit or (other.sources, other.sink) != (plan.sources, plan.sink):
        return plan
    kept = {(item.kind == "broadcast", a.name) for item in other_builder.exchange_indexes for a in item.attributes}
    size_limits = {
        index: limit
        for index, (shuffle, limit) in limits.items()
        if not find_loops(other)  # A recursion in stages permits fewer iterations.
        and (widest := max(shuffle.attributes, key=attrgetter("width"), default=None))
        and (shuffle.kind == "broadcast", widest.name) not in kept
    }
    cost_bytes = int(max(_estimate_decoded_bytes(other) - _estimate_decoded_bytes(plan), 0) / SHUFFLE_COST_PER_BYTE)
    fallback = Fallback(other.exchanges, other.stages, size_limits, cost_bytes, other_builder.context.bounds_state)
    return replace(plan, fallback=fallback) if size_limits or fallback.bounds_state else plan


def _estimate_decoded_bytes(plan: Plan) -> float:
    return sum(
        source.estimated_row_count * source.estimate_row_width(item.column_names)
        for stage in plan.stages
        for item in stage.inputs
        if not isinstance(item, ExchangeInput)
        for source in [plan.sources[item.source_index]]
    )
