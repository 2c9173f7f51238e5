"""Size estimates, which guide choices, and upper bounds, which decide whether a relation may go to a single task."""

import math
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from datetime import date
from functools import wraps

from partita.ir.context import PlanContext
from partita.ir.expressions import (
    Attribute,
    Call,
    Expression,
    Literal,
    find_attributes,
    get_integer_value,
    substitute_attributes,
)
from partita.ir.operators import (
    SMALL_RELATION_BYTES,
    Aggregate,
    Constant,
    Difference,
    DomainScan,
    Filter,
    Join,
    Operator,
    Project,
    Scan,
    SharedScan,
    TopK,
    Unary,
    UnionAll,
    Unnest,
    Window,
    walk_operators,
)
from partita.ir.recursion import Iteration, Recursion, RecursiveScan
from partita.ir.stack import call_with_free_stack
from partita.ir.types import BOOLEAN, DATE, INTERVAL, SMALLINT, TINYINT, USMALLINT, UTINYINT, DataType, ScalarType
from partita.ir.uniqueness import is_lookup_join, split_equality
from partita.ir.widths import ELEMENTS_PER_LIST, MIN_ELEMENT_WIDTH

_EQUALITY_SELECTIVITY = 0.05
_DEFAULT_SELECTIVITY = 0.4
_PATTERN_SELECTIVITY = 0.1
_MIN_FILTER_SELECTIVITY = 0.01
"""Limits how far a stack of guesses can shrink an estimate."""
_MAX_SEMI_JOIN_SELECTIVITY = 0.9
_CHANGED_SHARE = 0.05
_UNKNOWN_ROW_COUNT = 1e15
_MAX_ROW_COUNT = 1e100
"""Each self-join squares a bound, which would soon exceed the range of a float."""
_RANKS = ("row_number", "rank", "dense_rank")
_VALUE_COUNTS: dict[DataType, int] = {BOOLEAN: 2, TINYINT: 2**8, UTINYINT: 2**8, SMALLINT: 2**16, USMALLINT: 2**16}
_YEAR_COUNT = 10_000
"""Dates are assumed to have four-digit years."""
_PERIODS_PER_YEAR = {"'year'": 1, "'quarter'": 4, "'month'": 12, "'week'": 53, "'day'": 366}
_DATE_PART_COUNTS = {"year": _YEAR_COUNT, "quarter": 4, "month": 12, "week": 53, "day": 31, "dayofweek": 7, "hour": 24}
_RowCounter = Callable[[Operator, PlanContext], float]


def _cache_row_counts(count_rows: _RowCounter) -> _RowCounter:
    """Memoizes count_rows in the context. Rules ask for each operator of a plan, and n tables may have 2^n paths."""

    @wraps(count_rows)
    def get_row_count(operator: Operator, context: PlanContext) -> float:
        key = count_rows, operator
        if key not in context.row_count_cache:
            is_shared = isinstance(operator, SharedScan)
            count = call_with_free_stack(count_rows, operator, context) if is_shared else count_rows(operator, context)
            context.row_count_cache[key] = min(count, _MAX_ROW_COUNT)
        return context.row_count_cache[key]

    return get_row_count


def estimate_width(attributes: Iterable[Attribute]) -> float:
    return max(1.0, sum(attribute.width for attribute in attributes))


def estimate_bytes(operator: Operator, context: PlanContext) -> float:
    """Decoded bytes of the operator's result."""
    return estimate_row_count(operator, context) * estimate_width(operator.attributes)


@_cache_row_counts
def estimate_row_count(operator: Operator, context: PlanContext) -> float:
    return max(1.0, _compute_row_count(operator, context))


def estimate_group_count(keys: Iterable[Attribute], row_count: float) -> float:
    return min(row_count, math.prod(key.distinct_count for key in keys))


def estimate_selectivity(predicate: Expression) -> float:
    if not isinstance(predicate, Call):
        return _DEFAULT_SELECTIVITY
    match predicate.name:
        case "AND":
            return math.prod(map(estimate_selectivity, predicate.arguments))
        case "OR":
            return min(1.0, sum(map(estimate_selectivity, predicate.arguments)))
        case "NOT":
            return max(_DEFAULT_SELECTIVITY, 1 - estimate_selectivity(predicate.arguments[0]))
        case "=" if predicate.arguments[0] == predicate.arguments[1]:
            return 1.0
        case "=" | "IN" | "IS NULL" | "IS NOT DISTINCT FROM":
            distinct_count = max((a.distinct_count for a in find_attributes(predicate)), default=1.0)
            return min(1.0, max(_EQUALITY_SELECTIVITY, 1 / distinct_count) * max(1, len(predicate.arguments) - 1))
        case "COALESCE" if isinstance(test := predicate.arguments[0], Call) and test.name == "TRY":
            return 1.0  # The predicate that it repeats is counted.
        case "<>" | "IS NOT NULL" | "IS DISTINCT FROM" | "!~~":
            return 1 - _EQUALITY_SELECTIVITY
        case "~~" | "~~*" | "contains" | "prefix" | "starts_with":
            return _PATTERN_SELECTIVITY
    return _DEFAULT_SELECTIVITY


def get_selectivity(predicate: Expression, context: PlanContext) -> float:
    guess = max(estimate_selectivity(predicate), context.min_guessed_selectivity)
    return context.sampled_selectivities.get(predicate, guess)


def _compute_row_count(operator: Operator, context: PlanContext) -> float:
    match operator:
        case Scan():
            return operator.source.estimated_row_count
        case Constant() | Recursion() | RecursiveScan():
            return operator.row_count
        case SharedScan():
            return estimate_row_count(context.shared[operator.shared_id], context)
        case DomainScan():
            return estimate_group_count(operator.outputs, 1e12)
        case UnionAll():
            return sum(estimate_row_count(branch, context) for branch in operator.branches)
        case Join(is_fetch=True):
            return estimate_row_count(operator.right, context)
        case Filter() if context.ignores_filters:
            return estimate_row_count(operator.child, context)
        case Join() if context.ignores_filters:
            sides = operator.children[: 1 if operator.is_existence_test else 2]
            return max(_estimate_join(operator, context), *(estimate_row_count(side, context) for side in sides))
        case Join():
            return _estimate_join(operator, context)
        case Difference():
            return estimate_row_count(operator.left, context) * _CHANGED_SHARE
    assert isinstance(operator, Unary)
    row_count = estimate_row_count(operator.child, context)
    match operator:
        case Filter():
            rank_shares = _estimate_rank_limits(operator, row_count)
            selectivity = _estimate_filter([p for p in operator.predicates if p not in rank_shares], context)
            return row_count * max(_MIN_FILTER_SELECTIVITY, selectivity * math.prod(rank_shares.values()))
        case Aggregate():
            return estimate_group_count(operator.keys, row_count)
        case TopK():
            return min(row_count, estimate_group_count(operator.keys, row_count) * operator.count)
        case Unnest():
            return row_count * _estimate_element_count(operator)
    return row_count


def _estimate_rank_limits(operator: Filter, row_count: float) -> dict[Expression, float]:
    """A predicate such as row_number() <= 3 keeps the same share as the corresponding TopK."""
    shares: dict[Expression, float] = {}
    window = operator.child
    while isinstance(window, Unary):  # With another share above a Fetch, dropped rows would seem free to fetch.
        calls, keys = (window.calls, window.keys) if isinstance(window, Window) else ({}, ())
        for predicate in operator.predicates:
            match predicate:
                case Call(name="=" | "<=" | "<", arguments=(Attribute() as rank, limit)) if rank in calls:
                    if calls[rank].function.name in _RANKS and (count := get_integer_value(limit)):
                        shares[predicate] = min(1.0, estimate_group_count(keys, row_count) * max(count, 0) / row_count)
        window = window.child
    return shares


def _estimate_element_count(unnest: Unnest) -> int:
    definitions = unnest.child.definitions if isinstance(unnest.child, Project) else {}
    match substitute_attributes(unnest.operands[0], definitions):
        case Call(name="list_value", arguments=elements):
            return len(elements)
    return ELEMENTS_PER_LIST


def _estimate_filter(predicates: Sequence[Expression], context: PlanContext) -> float:
    """A lower and an upper bound on a date or an integer keep the share of its distinct values that lies between."""
    shares = {p: get_selectivity(p, context) for p in predicates}
    bounds: dict[tuple[Attribute, str], tuple[Expression, int]] = {}
    for predicate in predicates:
        match predicate:
            case Call(name="<" | "<=" | ">" | ">=" as name, arguments=(Attribute() as attribute, bound)):
                if (value := _get_ordinal(bound)) is not None and predicate not in context.sampled_selectivities:
                    bounds[attribute, name[0]] = (predicate, value)
    has_range = False
    for (attribute, side), (predicate, lower) in bounds.items():
        if side == ">" and (attribute, "<") in bounds:
            upper_predicate, upper = bounds[attribute, "<"]
            share = (upper - lower + 1) / attribute.distinct_count
            shares |= {predicate: min(1.0, max(_MIN_FILTER_SELECTIVITY, share)), upper_predicate: 1.0}
            has_range = True
    measured = math.prod(shares.pop(p) for p in list(shares) if p in context.sampled_selectivities)
    return measured * max(math.prod(shares.values()), 0 if has_range else context.min_guessed_selectivity)


def _get_ordinal(expression: Expression) -> int | None:
    match expression:
        case Call(name="CAST", type=ScalarType.DATE, arguments=(Literal(sql=text),)):
            with suppress(ValueError):
                return date.fromisoformat(text.strip("'")).toordinal()
    return get_integer_value(expression)


def _estimate_join(join: Join, context: PlanContext) -> float:
    """Assumes that an equality follows a foreign key into the side that has fewer distinct values."""
    left_count, right_count = estimate_row_count(join.left, context), estimate_row_count(join.right, context)
    if join.kind in ("mark", "anti") or join.asof_condition:
        return left_count
    left, right = join.left.attribute_set, join.right.attribute_set
    pairs: list[tuple[Expression, Expression]] = [(key.left, key.right) for key in join.keys]
    selectivity = 1.0
    for condition in join.conditions:
        if pair := split_equality(condition, left, right):
            pairs.append(pair)
        else:
            selectivity *= get_selectivity(condition, context)
    if pairs:
        key_counts = [min(max(a.distinct_count for a in find_attributes(side)) for side in pair) for pair in pairs]
        table_rows = min(_count_largest_source_rows(child, context) for child in join.children)
        selectivity /= max(1.0, min(math.prod(key_counts), table_rows))
    inner_count = left_count * right_count * selectivity
    if join.kind == "semi":
        return min(left_count * _MAX_SEMI_JOIN_SELECTIVITY, inner_count)
    return max(inner_count, left_count if join.kind != "inner" else 0, right_count if join.kind == "full" else 0)


@_cache_row_counts
def _count_largest_source_rows(operator: Operator, context: PlanContext) -> float:
    if isinstance(operator, SharedScan):
        return _count_largest_source_rows(context.shared[operator.shared_id], context)
    if not operator.children or isinstance(operator, UnionAll):
        return estimate_row_count(operator, context)
    return max(_count_largest_source_rows(child, context) for child in operator.children)


def estimate_unfiltered_bytes(operator: Operator, context: PlanContext) -> float:
    """The size of the result if every guess about a filter or a join is wrong and removes nothing."""
    return _count_unfiltered_rows(operator, context) * estimate_width(operator.attributes)


@_cache_row_counts
def _count_unfiltered_rows(operator: Operator, context: PlanContext) -> float:
    match operator:
        case Iteration() | RecursiveScan(key_indexes=[_, *_]):
            return _UNKNOWN_ROW_COUNT
        case SharedScan():
            return _count_unfiltered_rows(context.shared[operator.shared_id], context)
        case Join(kind="semi" | "anti" | "mark"):
            return _count_unfiltered_rows(operator.left, context)
        case Unnest():
            return _count_unfiltered_rows(operator.child, context) * _bound_element_count(operator)
        case Aggregate() | TopK():
            row_count = _count_unfiltered_rows(operator.child, context)
            rows_per_group = operator.count if isinstance(operator, TopK) else 1
            return min(row_count, estimate_group_count(operator.keys, row_count) * rows_per_group)
    child_counts = (_count_unfiltered_rows(child, context) for child in operator.children)
    return max([estimate_row_count(operator, context), *child_counts])


def is_provably_small(operator: Operator, context: PlanContext) -> bool:
    """Whether the result is small even if no filter removes a row and no two rows fall into one group."""
    return bound_row_count(operator, context) * estimate_width(operator.attributes) <= SMALL_RELATION_BYTES


@_cache_row_counts
def bound_row_count(operator: Operator, context: PlanContext) -> float:
    """The result of a recursion over small inputs counts as small."""
    match operator:
        case Iteration() | RecursiveScan(key_indexes=[_, *_]):
            return _UNKNOWN_ROW_COUNT
        case SharedScan():
            return bound_row_count(context.shared[operator.shared_id], context)
        case Aggregate(is_partial=False):
            group_count = math.prod(_bound_value_count(key, operator.child) + 1 for key in operator.keys)
            return min(group_count, max(1, bound_row_count(operator.child, context)))
        case UnionAll():
            return sum(bound_row_count(branch, context) for branch in operator.branches)
        case Join(is_fetch=True):
            return bound_row_count(operator.right, context)
        case Join():
            left, right = (bound_row_count(child, context) for child in operator.children)
            if operator.is_existence_test or operator.asof_condition:
                return left
            return (left if is_lookup_join(operator) else left * max(1, right)) + (
                right if operator.kind == "full" else 0
            )
        case TopK(keys=(), is_partial=False):
            return min(operator.count, bound_row_count(operator.child, context))
        case Unnest():
            return bound_row_count(operator.child, context) * _bound_element_count(operator)
        case Unary():
            return bound_row_count(operator.child, context)
    return estimate_row_count(operator, context)


def _bound_element_count(unnest: Unnest) -> float:
    """Assumes that each element takes at least one byte of the attributes that the lists are computed from.

    The elements cannot be both that many and wide, so a wide element counts as several.
    """
    weight = max(1, *(element.width / MIN_ELEMENT_WIDTH for element in unnest.lists))
    return max(ELEMENTS_PER_LIST, estimate_width(find_attributes(*unnest.operands)) / weight)


def _bound_value_count(attribute: Attribute, operator: Operator) -> float:
    projections = (node for node in walk_operators(operator) if isinstance(node, Project))
    match next((node.definitions[attribute] for node in projections if attribute in node.definitions), None):
        case Call(name="date_trunc", arguments=(Literal(sql=period), _)) if period.lower() in _PERIODS_PER_YEAR:
            return _YEAR_COUNT * _PERIODS_PER_YEAR[period.lower()]
        case Call(name=name, arguments=(value,)) if name in _DATE_PART_COUNTS and value.type != INTERVAL:
            return _DATE_PART_COUNTS[name]
    if attribute.type == DATE:
        return _YEAR_COUNT * _PERIODS_PER_YEAR["'day'"]
    return _VALUE_COUNTS.get(attribute.type, math.inf)
