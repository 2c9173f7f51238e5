"""Shuffles keys and row positions instead of wide columns, and reads those columns only for the surviving rows."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise

from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute
from partita.ir.operators import Fetch, Join, Operator, Scan, UnionAll, find_path, walk_operators
from partita.model.plan import POSITION_COLUMN
from partita.optimizer.costs import PlanCost, estimate_cost, format_shuffle_change, is_preferred
from partita.optimizer.estimates import estimate_width
from partita.optimizer.late_materialization.chains import is_row_wise, keeps_source_rows, replace_operator
from partita.optimizer.late_materialization.deferral import Chain, FetchBase, can_fetch_from, defer_columns
from partita.optimizer.late_materialization.selectivity_sampling import sample_selectivities
from partita.optimizer.pruning import prune_attributes

_MIN_ROW_WIDTH = 64
"""Narrower rows cost less to shuffle than their positions do, so no alternative is worth costing."""
_MIN_SAMPLED_WIDTH = 256
"""A plan that decodes a column this wide twice pays off only if the filters keep many rows, so they are sampled."""


@dataclass(frozen=True)
class _Candidate:
    plan: Operator
    fetches: tuple[Fetch, ...]
    """The new ones, with only the columns that the plan needs."""


def materialize_late(root: Operator, context: PlanContext) -> Operator:
    """Applies above a Parquet scan, or a union of them, to any chain of operators that keeps their rows unchanged.

        TopK(Scan(key, text))  becomes  Fetch(text, TopK(Scan(key, position)))

    It costs a fetch after each operator of the chain, and takes the cheapest plan. With late_materialization="on" the
    plan without a fetch does not compete.
    """
    mode = context.settings.late_materialization
    if mode == "off":
        return root
    visited: set[Attribute] = set()  # A rewrite replaces operators, but keeps their attributes.
    while base := next((node for node in _iterate_bases(root) if visited.isdisjoint(node.attributes)), None):
        visited.update(base.attributes)
        if mode == "on" or estimate_width(base.attributes) >= _MIN_ROW_WIDTH:
            root = _choose_plan(root, base, context, is_forced=mode == "on")
    return root


def _iterate_bases(root: Operator) -> Iterator[Scan | UnionAll]:
    for node in walk_operators(root):
        if isinstance(node, Scan | UnionAll) and can_fetch_from(node) and _has_stored_columns(node):
            yield node


def _has_stored_columns(base: Operator) -> bool:
    return any(attribute.name != POSITION_COLUMN for attribute in base.attributes)


def _choose_plan(root: Operator, base: FetchBase, context: PlanContext, *, is_forced: bool) -> Operator:
    candidates = list(_generate_candidates(root, base, context))
    if not candidates:
        return root
    cost, best = _find_cheapest(candidates, context)
    if not is_forced and any(attribute.width >= _MIN_SAMPLED_WIDTH for attribute in cost.decoded_twice):
        for reader in [base] if isinstance(base, Fetch) else walk_operators(base):
            if isinstance(reader, Scan | Fetch):
                sample_selectivities(reader, find_path(root, reader), context)
        cost, best = _find_cheapest(candidates, context)
    current_cost = estimate_cost(root, context)
    sources = ", ".join(dict.fromkeys(fetch.source.description for fetch in best.fetches))
    sizes = format_shuffle_change(cost, current_cost)
    if not is_preferred(cost, current_cost, is_forced=is_forced):
        if not isinstance(base, Fetch) and cost.total < float("inf") and current_cost.shuffle_bytes:
            context.notes.append(f"No late materialization of {sources}: it would shuffle {sizes}, and cost more")
        return root
    names = ", ".join(dict.fromkeys(attribute.name for fetch in best.fetches for attribute in fetch.fetched))
    context.notes.append(f"Late materialization of {names} from {sources}: the job shuffles {sizes}")
    # A later key may need a fetched column but not be computable early. Then a second fetch can follow its exchange.
    return _choose_plan(best.plan, best.fetches[0], context, is_forced=False)


def _find_cheapest(candidates: Sequence[_Candidate], context: PlanContext) -> tuple[PlanCost, _Candidate]:
    return min(((estimate_cost(c.plan, context), c) for c in candidates), key=lambda pair: pair[0].total)


def _generate_candidates(root: Operator, base: FetchBase, context: PlanContext) -> Iterator[_Candidate]:
    path = find_path(root, base)
    old_positions = {node.position for node in walk_operators(root) if isinstance(node, Fetch)}
    for index, (child, step) in enumerate(pairwise(path), start=1):
        if not keeps_source_rows(step, child):
            return
        # A cross join exchanges none of these rows, and a fetch would carry its other side in each of them.
        if is_row_wise(step) or (isinstance(step, Join) and not step.operands):
            continue
        for replacement in defer_columns(Chain(base, path[1 : index + 1]), context):
            plan = prune_attributes(replace_operator(path[index:], replacement), set(root.attributes))
            fetches = tuple(
                node for node in walk_operators(plan) if isinstance(node, Fetch) and node.position not in old_positions
            )
            if fetches:
                yield _Candidate(plan, fetches)
