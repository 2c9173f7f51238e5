"""Gives a sharded output a total order, and a last stage that only sorts the rows of one exchange."""

from dataclasses import replace

from partita.ir.context import PlanContext
from partita.ir.expressions import SortKey, build_formula, build_integer
from partita.ir.operators import Aggregate, Join, Operator, Output, Scan, Shuffle, TopK, Window
from partita.ir.positions import add_row_id
from partita.ir.recursion import Recursion
from partita.ir.sharing import walk_plan
from partita.ir.types import UBIGINT, UINTEGER
from partita.model.plan import is_table_label


def combines_input_rows(root: Operator, context: PlanContext) -> bool:
    """Whether the COPY may leave ties open among rows that come from no table. root is the plan before any rule."""
    return any(
        isinstance(node, Scan) and not is_table_label(node.label)
        for operator in walk_plan(root, context)
        if isinstance(operator, Aggregate | TopK | Window | Recursion)
        or (isinstance(operator, Join) and operator.asof_condition)
        for node in walk_plan(operator, context)
    )


def order_sharded_output(root: Operator, context: PlanContext) -> Operator:
    """The order depends only on where each row comes from. A hash is uniform, so its ranges need no sample."""
    seed = context.settings.shuffle_seed
    if not context.settings.shard_count or not isinstance(root, Output):
        return root
    rows, row_id = add_row_id(root.child, context)
    if root.orders and seed is None:
        return replace(root, child=rows, orders=tuple(dict.fromkeys((*root.orders, SortKey(row_id)))))
    # hash(row_id, seed) ends with an XOR, so under every seed a row would have the same neighbours.
    value = build_formula("hash(hash({0}, {1}))", [row_id, build_integer(seed or 0, UBIGINT)], UBIGINT)
    rows, key = context.define_attribute(rows, "shuffle_key", value)
    rows, range_key = context.define_attribute(rows, "routing_key", build_formula("{0} >> 32", [key], UINTEGER))
    return replace(root, child=rows, orders=(SortKey(key), SortKey(row_id)), range_key=range_key)


def exchange_sharded_output(root: Operator, context: PlanContext) -> Operator:
    """A result that one task sorts may not come straight from an exchange, which is what tells its row count."""
    if not context.settings.shard_count or not isinstance(root, Output) or isinstance(root.child, Shuffle):
        return root
    assert root.range_key is None
    return replace(root, child=Shuffle(root.child, "broadcast"))
