"""Lets the producers of a hash exchange drop the rows of a hot key that its consumer would drop."""

from dataclasses import dataclass, replace

from partita.ir.context import PlanContext
from partita.ir.expressions import AggregateCall, Attribute, Literal, SortKey, WindowCall, build_call, build_formula
from partita.ir.operators import Filter, Join, Operator, Shuffle, TopK, Window, transform_bottom_up
from partita.ir.types import BIGINT, UBIGINT, UINTEGER
from partita.model.plan import HOT_KEY_RELATION, ROW_INDEX_COLUMN, HotKeyFilter
from partita.optimizer.logical.limit_ranks import read_upper_bound

_RANKING_FUNCTIONS = ("row_number", "rank", "dense_rank", "rank_dense")


def reduce_hot_keys(root: Operator, context: PlanContext) -> Operator:
    """A row that ranks beyond k within some rows of its key also does so within all of them.

    That covers TopK and a filter on rank() or dense_rank(). A semi, anti or mark join on equalities alone needs only
    one right row of each key.
    """
    return transform_bottom_up(root, lambda operator: _reduce_input(operator, context))


def _reduce_input(operator: Operator, context: PlanContext) -> Operator:
    match operator:
        case TopK(is_partial=False):
            ranking = _Ranking("row_number", operator.keys, operator.orders, operator.count + operator.offset)
            return replace(operator, child=_attach_filter(operator.child, ranking, context))
        case Filter(child=Window() as window) if len(window.calls) == 1:
            ((rank, call),) = window.calls.items()
            bounds = [bound[0] for predicate in operator.predicates if (bound := read_upper_bound(predicate, rank))]
            if bounds and call.function.name in _RANKING_FUNCTIONS and not call.function.orders:
                ranking = _Ranking(call.function.name, window.keys, call.orders, min(bounds))
                return replace(operator, child=replace(window, child=_attach_filter(window.child, ranking, context)))
        case Join(kind="semi" | "anti" | "mark", conditions=(), asof_condition=None):
            keys = tuple(key.right for key in operator.keys)
            return replace(operator, right=_attach_filter(operator.right, _Ranking("row_number", keys, (), 1), context))
    return operator


@dataclass(frozen=True)
class _Ranking:
    function_name: str
    keys: tuple[Attribute, ...]
    orders: tuple[SortKey, ...]
    limit: int


def _attach_filter(operator: Operator, ranking: _Ranking, context: PlanContext) -> Operator:
    if not isinstance(operator, Shuffle) or operator.kind not in ("hash", "range"):
        return operator
    child, hash_name = operator.child, None
    if operator.kind == "range":  # Each routing key holds many keys.
        key_hash = build_formula("{0} >> 32", [build_call("hash", ranking.keys, UBIGINT)], UINTEGER)
        child, hash_attribute = context.define_attribute(child, "key_hash", key_hash)
        hash_name = hash_attribute.sql
    call = WindowCall(AggregateCall(ranking.function_name, (), BIGINT), ranking.orders)
    rank = call.format_over((*ranking.keys, Literal(f"({ROW_INDEX_COLUMN} >> 32)", BIGINT)))
    sql = f"SELECT * FROM {HOT_KEY_RELATION} QUALIFY {rank} <= {ranking.limit}"
    column_names = tuple(dict.fromkeys(a.sql for a in (*ranking.keys, *(key.attribute for key in ranking.orders))))
    return replace(operator, child=child, hot_key_filter=HotKeyFilter(column_names, sql, ranking.limit, hash_name))
