"""Estimates the work of a whole plan, so that a rule can compare alternatives.

The unit is the CPU time to decode one byte of Parquet. journal/late-materialization.md has the measurements.
"""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, replace

from partita.ir.context import PlanContext
from partita.ir.expressions import Call, Expression, walk_expression
from partita.ir.operators import Fetch, Filter, Join, Operator, Output, Scan, SharedScan, Shuffle
from partita.ir.sharing import isolate_shared_subplans, walk_plan
from partita.ir.types import ScalarType, contains_type
from partita.ir.widths import CONSTANT_TIME_FUNCTIONS, estimate_value_width
from partita.model.errors import UnsupportedQueryError
from partita.model.memory import MAX_TASK_BYTES
from partita.optimizer.distribution.exchanges import insert_exchanges, insert_shared_exchanges
from partita.optimizer.estimates import estimate_bytes, estimate_row_count, estimate_width, get_selectivity
from partita.optimizer.pruning import prune_plan

SHUFFLE_COST_PER_BYTE = 6
_SHUFFLE_COST_PER_ROW = 100
_FETCH_COST_PER_ROW = 100
_FUNCTION_COST_PER_BYTE = 1
_PYTHON_COST_PER_BYTE = 20
_MIN_GUESSED_SELECTIVITY = 0.7
"""A plan for too many rows wastes a few bytes on each. One for too few exchanges their text."""
_ROWS_PER_ROW_GROUP = 20_000


@dataclass(frozen=True)
class PlanCost:
    total: float
    shuffle_bytes: float


@dataclass(frozen=True)
class Alternative:
    """A pruned plan with its own shared subplans. Alternatives are ordered by cost."""

    root: Operator
    shared: Mapping[int, Operator]
    cost: PlanCost
    has_fetch: bool

    def __lt__(self, other: "Alternative") -> bool:
        return self.cost.total < other.cost.total

    def adopt(self, context: PlanContext) -> Operator:
        """Makes it the context's plan, and returns its root."""
        context.shared = dict(self.shared)
        return self.root


def build_alternative(
    root: Operator, context: PlanContext, rewrite: Callable[[Operator, PlanContext], Operator] | None = None
) -> Alternative:
    """Applies rewrite without changing the context's shared subplans."""
    with isolate_shared_subplans(context):
        root = prune_plan(rewrite(root, context) if rewrite else root, context)
        has_fetch = any(
            isinstance(node, Fetch) or (isinstance(node, Join) and node.is_fetch) for node in walk_plan(root, context)
        )
        return Alternative(
            root, context.shared, estimate_cost(root, context, is_pruned=isinstance(root, Output)), has_fetch
        )


def estimate_cost(root: Operator, context: PlanContext, *, is_pruned: bool = False) -> PlanCost:
    """root has no Shuffles yet. A plan that would be refused costs infinity. Writing the output is not counted."""
    trial = replace(context, shared=dict(context.shared), notes=[], row_count_cache={})
    if not isinstance(root, Output):
        root = Output(root, root.attributes, tuple(attribute.sql for attribute in root.attributes))
    root = root if is_pruned else prune_plan(root, trial)
    try:
        insert_shared_exchanges(root, trial)
        root = insert_exchanges(root, trial)
    except UnsupportedQueryError:
        return PlanCost(float("inf"), float("inf"))
    trial = replace(trial, row_count_cache={}, min_guessed_selectivity=_MIN_GUESSED_SELECTIVITY)
    operators = list(walk_plan(root, trial))
    return PlanCost(
        sum(_estimate_operator_cost(operator, trial) for operator in operators),
        sum(estimate_bytes(operator, trial) for operator in operators if isinstance(operator, Shuffle)),
    )


def _estimate_operator_cost(operator: Operator, context: PlanContext) -> float:
    row_count = estimate_row_count(operator.children[0] if operator.children else operator, context)
    match operator:
        case Scan():
            return row_count * operator.source.estimate_row_width(a.name for a in operator.outputs)
        case Fetch():
            decoded_row_count = min(operator.source.estimated_row_count, row_count * _ROWS_PER_ROW_GROUP)
            width = operator.source.estimate_row_width(a.name for a in operator.fetched)
            return decoded_row_count * width + row_count * _FETCH_COST_PER_ROW
        case Shuffle() if any(contains_type(a.type, ScalarType.VARIANT) for a in operator.attributes):
            return float("inf")
        case Shuffle() if operator in context.shared.values():
            return 0  # Each reader pays for its own attributes, so it gains from a fetch whatever the others do.
        case Shuffle() | SharedScan():
            return row_count * (estimate_width(operator.attributes) * SHUFFLE_COST_PER_BYTE + _SHUFFLE_COST_PER_ROW)
        case Join():
            return _estimate_bucket_rereads(operator, context) + _estimate_broadcast_rereads(operator, context)
        case Filter():
            return row_count * _estimate_filter_cost(operator, context)
    return row_count * sum(map(_estimate_expression_cost, operator.operands))


def _estimate_filter_cost(operator: Filter, context: PlanContext) -> float:
    """DuckDB evaluates the cheap predicates first, and each further one only for the remaining rows."""
    cost = 0.0
    for predicate in sorted(operator.predicates, key=_estimate_expression_cost, reverse=True):
        cost = _estimate_expression_cost(predicate) + get_selectivity(predicate, context) * cost
    return cost


def _estimate_expression_cost(expression: Expression) -> float:
    return sum(_estimate_call_cost(node) for node in walk_expression(expression) if isinstance(node, Call))


def _estimate_bucket_rereads(join: Join, context: PlanContext) -> float:
    """Each task decodes and hashes every bucketed file that overlaps its keys. That hurts if tasks outnumber files."""
    inputs = list(_iterate_partitioned_inputs(join))
    task_count = sum(estimate_bytes(node, context) for node in inputs) / MAX_TASK_BYTES
    return sum(
        estimate_bytes(node, context) * max(0, task_count / node.source.file_count - 1)
        for node in inputs
        if isinstance(node, Scan) and node.bucket_keys
    )


def _estimate_broadcast_rereads(join: Join, context: PlanContext) -> float:
    """Each task decodes and hashes a broadcast input, and wider rows on the other side make more tasks."""
    is_broadcast = isinstance(join.right, Shuffle) and join.right.kind == "broadcast"
    return is_broadcast * estimate_bytes(join.right, context) * estimate_bytes(join.left, context) / MAX_TASK_BYTES


def _iterate_partitioned_inputs(operator: Operator) -> Iterator[Operator]:
    if isinstance(operator, Scan) or (isinstance(operator, Shuffle) and operator.kind == "hash"):
        yield operator
    elif not isinstance(operator, Shuffle):
        for child in operator.children:
            yield from _iterate_partitioned_inputs(child)


def _estimate_call_cost(call: Call) -> float:
    if call.name in CONSTANT_TIME_FUNCTIONS:
        return 0
    cost_per_byte = _PYTHON_COST_PER_BYTE if call.is_python else _FUNCTION_COST_PER_BYTE
    return cost_per_byte * sum(map(estimate_value_width, call.arguments))
