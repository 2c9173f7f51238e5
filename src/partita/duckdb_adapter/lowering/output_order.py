"""Decides whether the order that a query's rows inherit from an ORDER BY is one that the output must have."""

from partita.duckdb_adapter import bound_plan as bound


def is_order_guaranteed(node: bound.Operator) -> bool:
    """DuckDB's documentation ends an order at a join, but not at a WHERE clause, which may hold a subquery.

    The ORDER BY of a DISTINCT ON is written to choose the rows, so a subquery ends it too.
    """
    definitions, is_joined = {}, False
    while not isinstance(node, bound.OrderBy):
        match node:
            case bound.MaterializedCte():
                definitions[node.table_index], node = node.children
            case bound.CteReference():
                node = definitions[node.cte_index]
            case bound.ComparisonJoin(join_type="SEMI" | "ANTI") | bound.AnyJoin(join_type="SEMI" | "ANTI"):
                return False
            case bound.Window() if any(item.partitions for item in node.expressions):
                return False
            case _:
                is_joined |= len(node.children) > 1
                node = next(iter(node.children))
    return not (is_joined and _is_distinct_on(node.children[0]))


def _is_distinct_on(node: bound.Operator) -> bool:
    return isinstance(node, bound.Distinct) and node.distinct_type == "DISTINCT_ON"
