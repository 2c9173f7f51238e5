"""Defines the total order of a script's table, on which all its readers agree.

The stated ORDER BY comes first. Ties follow, as far as possible, the order in which one thread would insert the rows:

| Rows of | Order |
|---|---|
| A file, VALUES or a series | Their position |
| UNNEST | The input row, then the element |
| A join | The row of the side that streams, then that of the other side |
| UNION ALL, or several INSERTs | The branch, then its order |
| GROUP BY or DISTINCT | A digest of the keys |
| A recursion | The order in which it returns them |

The sort keys are added only when a reader asks for them, because a position in a scan restricts other rules.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace
from itertools import groupby

from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    TRUE,
    AggregateCall,
    Attribute,
    Expression,
    Literal,
    SortKey,
    WindowCall,
    append_orders,
    build_coalesce,
    build_infix,
    build_integer,
    build_sort_key,
)
from partita.ir.positions import add_digest, add_ordinal, add_row_id, add_source_order
from partita.ir.recursion import Recursion
from partita.ir.sharing import has_free_domain, list_open_recursion_ids, read_shared_attribute, walk_plan
from partita.ir.stack import call_with_free_stack
from partita.ir.types import BIGINT, BLOB
from partita.ir.uniqueness import is_lookup_join, is_reverse_lookup_join
from partita.model import thresholds
from partita.model.plan import POSITION_COLUMN

IMPLICIT_ORDER_NAME = "__partita_insertion_order"
"""Of the sort key of a union that no ORDER BY has filled. LIMIT, windows and aggregates use it, but no output does."""
STATED_ORDER_NAME = "__partita_stated_order"
_MAX_INNER_KEY_COUNT = 3
"""A join's second side with more keys, or a union's, gets their digest. A chain of self-joins would double them."""
_AFTER_ALL_SORT_KEYS = Literal(r"CAST('\xFF' AS BLOB)", BLOB)

Orders = tuple[SortKey, ...]
_OrderedRows = tuple[op.Operator, Orders]


def mark_table(operator: op.Operator, orders: Orders, context: PlanContext) -> op.Operator:
    """Makes operator a table with the stated orders. Rows in file order need no mark: break_ties orders them."""
    is_unmarked = not orders and _has_file_order(operator, context)
    if is_unmarked or has_free_domain(operator) or list_open_recursion_ids(operator, context):
        return operator
    return op.TableRows(operator, orders)


def concatenate_tables(union: op.UnionAll, key_name: str, context: PlanContext) -> op.TableRows:
    """Each branch is a result of mark_table. key_name is IMPLICIT_ORDER_NAME or STATED_ORDER_NAME."""
    return op.TableRows(*_order_union(union, key_name, context), is_total=True)


def add_table_order(operator: op.Operator, context: PlanContext) -> _OrderedRows:
    """Returns operator with the sort keys of the table whose rows it streams, or with none.

    break_ties later appends the ordinals of the lists that operator unnests above the table.
    """
    match operator:
        case op.TableRows():
            return _add_total_order(operator, context)
        case op.SharedScan():
            return _order_shared_scan(operator, add_table_order, context)
        case op.Project() | op.Filter() | op.Unnest() | op.Window() | op.TopK():
            return _order_child(operator, 0, add_table_order, context)
        case op.Join() if (index := _find_streamed_side(operator, context)) is not None:
            return _order_child(operator, index, add_table_order, context)
    return operator, ()


def is_order_key(attribute: Attribute) -> bool:
    """Whether attribute is a sort key that the planner has added."""
    reserved_names = POSITION_COLUMN, op.ORDINAL_NAME, IMPLICIT_ORDER_NAME, STATED_ORDER_NAME
    return attribute.is_order_key or attribute.name in reserved_names


def remove_table_marks(root: op.Operator, context: PlanContext) -> op.Operator:
    return op.transform_bottom_up(root, lambda node: node.child if isinstance(node, op.TableRows) else node)


def _has_file_order(operator: op.Operator, context: PlanContext) -> bool:
    match operator:
        case op.SharedScan():
            return call_with_free_stack(_has_file_order, context.shared[operator.shared_id], context)
        case op.Project() | op.Filter() | op.Unnest() | op.Window() | op.TopK() | op.Join(is_existence_test=True):
            return _has_file_order(operator.children[0], context)
    return isinstance(operator, op.Scan | op.Constant)


def _find_streamed_side(join: op.Join, context: PlanContext) -> int | None:
    """Returns the index of the child whose order survives join. A subquery's reader sees one correlated value."""
    if join.kind == "full":
        return None
    if join.is_symmetric and _is_domain(join.left, context):
        return 1
    if join.domain or _is_domain(join.right, context) or is_lookup_join(join, context):
        return 0
    return 1 if is_reverse_lookup_join(join, context) else None


def _is_domain(operator: op.Operator, context: PlanContext) -> bool:
    """Whether operator returns the correlated values, possibly joined with variables."""
    if isinstance(operator, op.Join) and is_lookup_join(operator, context):
        return _is_domain(operator.left, context)
    return isinstance(operator, op.DomainScan)


def _add_total_order(operator: op.Operator, context: PlanContext) -> _OrderedRows:
    """No two rows, of those with the same correlated values, tie on the returned sort keys."""
    match operator:
        case op.TableRows(is_total=True):
            return operator, operator.orders
        case op.TableRows():
            child, ties = _add_total_order(operator.child, context)
            orders = append_orders(operator.orders, ties)
            return replace(operator, child=child, orders=orders, is_total=True), orders
        case op.Scan() | op.Constant():
            return add_source_order(operator, context)
        case op.DomainScan() | op.Aggregate(keys=()):
            return operator, ()
        case op.Aggregate():
            operator, row_id = add_row_id(operator, context)
            return operator, (SortKey(row_id),)
        case Recursion():
            call = WindowCall(AggregateCall("row_number", (), BIGINT), ())
            number = replace(context.create_attribute("row_number", call), is_order_key=True)
            return op.Window(operator, (), {number: call}), (SortKey(number),)
        case op.SharedScan():
            return _order_shared_scan(operator, _add_total_order, context)
        case op.Project() | op.Filter() | op.Window() | op.TopK():
            return _order_child(operator, 0, _add_total_order, context)
        case op.Unnest():
            child, orders = _add_total_order(operator.child, context)
            operator, ordinal = add_ordinal(replace(operator, child=child), context)
            return operator, (*orders, SortKey(ordinal))
        case op.Join():
            return _order_join(operator, context)
    assert isinstance(operator, op.UnionAll)
    return _order_union(operator, IMPLICIT_ORDER_NAME, context)


def _order_child(
    operator: op.Operator,
    index: int,
    add_order: Callable[[op.Operator, PlanContext], _OrderedRows],
    context: PlanContext,
) -> _OrderedRows:
    children = list(operator.children)
    children[index], orders = add_order(children[index], context)
    if not orders:
        return operator, ()
    if isinstance(operator, op.Project):
        outputs = dict.fromkeys((*operator.outputs, *(key.attribute for key in orders)))
        operator = replace(operator, outputs=tuple(outputs))
    return operator.replace_children(children), orders


def _order_shared_scan(
    scan: op.SharedScan, add_order: Callable[[op.Operator, PlanContext], _OrderedRows], context: PlanContext
) -> _OrderedRows:
    context.shared[scan.shared_id], origins = call_with_free_stack(add_order, context.shared[scan.shared_id], context)
    orders = []
    for key in origins:
        scan, output = read_shared_attribute(scan, key.attribute, context)
        orders.append(replace(key, attribute=output))
    return scan, tuple(orders)


def _order_join(join: op.Join, context: PlanContext) -> _OrderedRows:
    if join.kind != "full" and is_lookup_join(join, context):
        return _order_child(join, 0, _add_total_order, context)
    if not join.domain and is_reverse_lookup_join(join, context):
        return _order_child(join, 1, _add_total_order, context)
    is_swapped = (
        join.is_symmetric and not join.domain and _rank_side(join.right, context) > _rank_side(join.left, context)
    )
    step = -1 if is_swapped else 1
    (outer, outer_orders), (inner, inner_orders) = (_add_total_order(side, context) for side in join.children[::step])
    if len(inner_orders) > _MAX_INNER_KEY_COUNT or any(map(_is_union_key, inner_orders)):
        inner, digest = add_digest(inner, tuple(key.attribute for key in inner_orders), context)
        inner_orders = (SortKey(digest),)
    if join.kind == "full":  # Each side may have an unmatched row without any sort key.
        outer, is_left_row = context.define_attribute(outer, "is_left_row", TRUE)
        outer_orders = (SortKey(is_left_row), *outer_orders)
    return join.replace_children([outer, inner][::step]), outer_orders + inner_orders


def _rank_side(side: op.Operator, context: PlanContext) -> tuple[bool, int]:
    """The side with the higher rank streams. Users rely on the order of unnested lines, also beside a dictionary."""
    nodes = list(walk_plan(side, context))
    input_sizes = [node.source.estimated_bytes for node in nodes if isinstance(node, op.Scan)]
    return bool(input_sizes) and any(isinstance(node, op.Unnest) for node in nodes), max(input_sizes, default=0)


def _order_union(union: op.UnionAll, key_name: str, context: PlanContext) -> _OrderedRows:
    """The key counts as narrow at any depth, so that it does not start a search for late materialization."""
    branches, origins = [], []
    for index, (branch, columns) in enumerate(zip(union.branches, union.origins, strict=True)):
        branch, orders = _add_total_order(branch, context)
        branch, branch_index = context.define_attribute(branch, "branch", build_integer(index))
        key = Attribute(context.allocate_id(), key_name, BLOB, thresholds.NARROW_VALUE_BYTES)
        branches.append(op.extend_operator(branch, {key: _encode_orders((SortKey(branch_index), *orders))}))
        origins.append((*columns, key))
    key = context.copy_attribute(key)
    return op.UnionAll(tuple(branches), (*union.outputs, key), tuple(origins), label=union.label), (SortKey(key),)


def _encode_orders(orders: Sequence[SortKey]) -> Expression:
    """Appends the key of an inner union as it is, because encoding it again could double its length."""
    parts: list[Expression] = []
    for is_encoded, keys in groupby(orders, _is_union_key):
        if is_encoded:
            parts += [build_coalesce([key.attribute, _AFTER_ALL_SORT_KEYS]) for key in keys]
        else:
            parts.append(build_sort_key(list(keys)))
    return build_infix("||", parts, BLOB)


def _is_union_key(key: SortKey) -> bool:
    return key.attribute.name in (IMPLICIT_ORDER_NAME, STATED_ORDER_NAME)
