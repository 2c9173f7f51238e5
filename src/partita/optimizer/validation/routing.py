"""Checks that the Shuffles of a finished plan bring together the rows that each operator needs.

Rows are described by a routing: "whole" if every task sees all of them, "any" if they are divided arbitrarily, or the
set of all attribute tuples whose hash is the routing key.
"""

from collections.abc import Mapping
from itertools import product
from typing import Literal

from partita.ir import operators as op
from partita.ir.expressions import Attribute, Call, Expression
from partita.ir.members import split_row_steps
from partita.ir.recursion import Iteration, LocalRecursion, RecursiveScan, list_routing_keys
from partita.ir.stack import call_with_free_stack
from partita.optimizer.validation.position_sources import find_position_sources
from partita.optimizer.validation.structure import InvalidPlanError, check_structure, require_condition

Routing = Literal["whole", "any"] | frozenset[tuple[Attribute, ...]]


def check_operators(root: op.Operator, shared: Mapping[int, op.Operator]) -> None:
    """Checks that every operator can see its operands, and every row that it needs, in each task."""
    check_structure(root, shared)
    _Checker(shared).check(root)


class _Checker:
    def __init__(self, shared: Mapping[int, op.Operator]) -> None:
        self._shared = shared
        self._shared_routings: dict[int, Routing] = {}

    def check(self, operator: op.Operator) -> Routing:
        name = type(operator).__name__
        routings = [self.check(child) for child in operator.children]
        match operator:
            case op.Constant() | op.Shuffle(kind="broadcast"):
                return "whole"
            case op.Shuffle():
                return frozenset({operator.keys}) if operator.kind == "hash" and operator.keys else "any"
            case LocalRecursion():
                require_condition(set(routings) == {"whole"}, "a recursion in one task lacks rows of its inputs")
                return "whole"
            case Iteration() | RecursiveScan():
                return frozenset({list_routing_keys(operator)})
            case op.Scan():
                return frozenset({operator.bucket_keys}) if operator.bucket_keys else "any"
            case op.SharedScan():
                return _map_routing(
                    self._check_shared(operator), dict(zip(operator.outputs, operator.origins, strict=True))
                )
            case op.UnionAll():
                return _derive_union_routing(operator, routings)
            case op.Difference():
                self._check_difference(operator, *routings)
                return "any"
            case op.Refresh():
                _check_positions(operator.stale_rows, operator.table_source_index, self._shared)
            case op.Join():
                return _check_join(operator, *routings)
            case op.Project():
                return _map_routing(routings[0], dict(zip(operator.outputs, operator.operands, strict=True)))
            case op.Aggregate(is_partial=False) | op.TopK(is_partial=False) | op.Window():
                is_grouped = not isinstance(routings[0], str) and any(
                    set(keys) <= set(operator.keys) for keys in routings[0]
                )
                is_grouped |= any(_is_range_key(operator.child, key) for key in operator.keys)
                require_condition(
                    routings[0] == "whole" or is_grouped, f"the rows of one {name} group can be in several tasks"
                )
            case op.Fetch():
                _check_fetch(operator, self._shared)
            case op.Output():
                _check_output(operator, routings[0])
            case _:
                require_condition(
                    isinstance(operator, op.Filter | op.Tee | op.Unnest | op.Aggregate | op.TopK),
                    f"{name} is not executable",
                )
        return _map_routing(routings[0], {attribute: attribute for attribute in operator.attributes})

    def _check_difference(self, difference: op.Difference, left: Routing, right: Routing) -> None:
        """The right side is routed by the same keys as the left, or by a key that equals the hash of those."""
        left_keys = {key.right: key.left for key in difference.keys}
        candidates: list[object] = [] if isinstance(right, str) else [tuple(map(left_keys.get, keys)) for keys in right]
        match split_row_steps(difference.right)[0], difference.left:
            case op.Shuffle(kind="prehashed", keys=(key,)), op.Project() as project if key in left_keys:
                value = project.definitions.get(left_keys[key])
                candidates = [value.arguments] if isinstance(value, Call) and value.name == "hash" else []
                left = self.check(project.child)
        is_aligned = not isinstance(left, str) and not left.isdisjoint(candidates)
        require_condition(is_aligned, "a row and its copy in the table can be in different tasks")

    def _check_shared(self, scan: op.SharedScan) -> Routing:
        definition = self._shared[scan.shared_id]
        require_condition(isinstance(definition, op.Shuffle), "a shared subplan is not written to an exchange")
        if scan.shared_id not in self._shared_routings:
            self._shared_routings[scan.shared_id] = call_with_free_stack(self.check, definition)
        return self._shared_routings[scan.shared_id]


def _map_routing(routing: Routing, values: Mapping[Attribute, Expression]) -> Routing:
    if isinstance(routing, str):
        return routing
    choices = ([[output for output, value in values.items() if value == key] for key in keys] for keys in routing)
    return frozenset(keys for choice in choices for keys in product(*choice)) or "any"


def _check_join(join: op.Join, left: Routing, right: Routing) -> Routing:
    require_condition(not join.domain and not join.in_comparisons, "a subquery was not turned into joins")
    pairs = {(key.left, key.right) for key in join.keys}
    if right == "whole":
        require_condition(
            left == "whole" or join.kind != "full", "every task of a full join would return the unmatched right rows"
        )
        # Tasks that computed the right side separately could each choose other rows for it.
        require_condition(
            left == "whole" or isinstance(join.right, op.Shuffle), "a broadcast side is not read from an exchange"
        )
    else:
        candidates = () if isinstance(left, str) or isinstance(right, str) else product(left, right)
        is_aligned = any(len(a) == len(b) and set(zip(a, b, strict=True)) <= pairs for a, b in candidates)
        require_condition(is_aligned, f"matching rows of the {join.kind} join can be in different tasks")
    if join.kind == "full":
        return "whole" if left == "whole" else "any"
    if join.kind != "inner" or isinstance(left, str):
        return left
    equal = {a: {a} | {key.right for key in join.keys if key.left == a} for keys in left for a in keys}
    for members in equal.values():
        members |= {key.left for key in join.keys if key.right in members}
    return frozenset(choice for keys in left for choice in product(*(equal[attribute] for attribute in keys)))


def _derive_union_routing(union: op.UnionAll, routings: list[Routing]) -> Routing:
    pairs = zip(routings, union.origins, strict=True)
    renamed = [_map_routing(routing, dict(zip(union.outputs, origins, strict=True))) for routing, origins in pairs]
    if all(not isinstance(routing, str) and union.hash_keys in routing for routing in renamed):
        return frozenset({union.hash_keys})
    return "whole" if all(routing == "whole" for routing in routings) else "any"


def _check_output(output: op.Output, routing: Routing) -> None:
    if output.bucket_keys:
        require_condition(
            not isinstance(routing, str) and output.bucket_keys in routing, "the output is not divided by its buckets"
        )
    if output.orders:
        is_ranged = output.range_key is not None and _is_range_key(output.child, output.range_key)
        require_condition(routing == "whole" or is_ranged, "ordered output is not divided into ranges")


def _is_range_key(operator: op.Operator, attribute: Attribute) -> bool:
    """Whether the operator's rows come from a range exchange whose routing key is the unchanged attribute."""
    match operator:
        case op.Shuffle():
            return (operator.kind, operator.keys) == ("range", (attribute,))
        case op.Project() if attribute in operator.definitions:
            return False
    return isinstance(operator, op.Unary) and _is_range_key(operator.child, attribute)


def _check_fetch(fetch: op.Fetch, shared: Mapping[int, op.Operator]) -> None:
    """A fetch is a join on the position. So a position may repeat, but each must name a row of the fetched source."""
    require_condition(fetch.child.operands == (fetch.position,), "the rows of a fetch are not routed by position")
    _check_positions(fetch.child, fetch.source_index, shared)


def _check_positions(shuffle: op.Operator, source_index: int, shared: Mapping[int, op.Operator]) -> None:
    if not isinstance(shuffle, op.Shuffle) or shuffle.kind != "position":
        raise InvalidPlanError("the rows of a fetch are not routed by position")
    source_indexes = find_position_sources(shuffle, shuffle.keys[0], shared, {})
    require_condition(source_indexes <= {source_index}, "a fetch position can be NULL or belong to another source")
