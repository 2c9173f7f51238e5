"""Moves the costly filters above the core's last comparison of rows into the projection.

Their inputs are then decoded once, and a Python function receives only rows that the query passes to it. The table
stores the *measures* that each filter compared, such as strlen(text), also for rejected rows. A refresh applies the
current thresholds to those.
"""

from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, replace
from itertools import pairwise

from partita.duckdb_adapter.function_properties import can_fail, is_volatile
from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import NULL, Attribute, Call, Expression, find_attributes, walk_expression
from partita.ir.sharing import replace_expressions
from partita.ir.types import BOOLEAN, DATE, DOUBLE, FLOAT, HUGEINT, INTEGER_TYPES, UHUGEINT, ScalarType
from partita.optimizer.fingerprints import compute_fingerprint, fingerprint_expression, is_repeatable
from partita.optimizer.incremental.derivations import has_threshold
from partita.optimizer.incremental.origins import Origin
from partita.optimizer.late_materialization.row_flow import list_row_inputs, replace_row_input

_MIN_COSTLY_WIDTH = 128
_MAX_FILTER_COUNT = 64
"""Each filter adds two operators to the depth of the plan, which Python's recursion limit bounds."""
_MEASURE_TYPES = INTEGER_TYPES - {HUGEINT, UHUGEINT} | {BOOLEAN, FLOAT, DOUBLE, DATE, ScalarType.TIMESTAMP}
"""Parquet stores them exactly, and they reveal no text of a rejected row."""
_GUARDING_CALLS = ("CASE", "AND", "OR", "COALESCE", "TRY", "FORMULA", "IN", "BETWEEN")


@dataclass(frozen=True)
class LateFilter:
    measures: tuple[Expression, ...]
    """Computed for the rows that pass the earlier filters."""
    predicates: tuple[Expression, ...]
    """They read the source row only through these measures and earlier ones."""
    fingerprint: str
    """Of the measures of the first predicate."""


def extract_late_filters(
    core: op.Operator,
    columns: tuple[Attribute, ...],
    origin: Origin,
    stored_fingerprints: Collection[str] | None,
    context: PlanContext,
) -> tuple[op.Operator, list[LateFilter]]:
    """Returns core without the filters. stored_fingerprints, if given, choose them in place of the column widths."""

    def fingerprint_predicate(predicate: Expression) -> str:
        measures = list(_list_measures(predicate))
        values = {fingerprint_expression(m, b.fingerprints, context) for b in origin.branches for m in measures}
        return compute_fingerprint(values)

    def was_moved(predicate: Expression) -> bool:
        return fingerprint_predicate(predicate) in (stored_fingerprints or ())

    def may_store(measure: Expression) -> bool:
        """A narrow column that the query drops must not reach the table's files."""
        return measure.type == BOOLEAN or is_summary(measure) or find_attributes(measure) <= derivable

    def is_movable(predicate: Expression) -> bool:
        inputs, measures = find_attributes(predicate), list(_list_measures(predicate))
        if any(map(has_threshold, measures)) and not has_python_filter:
            return False  # Another threshold would invalidate the measure. Only a Python call costs more in the core.
        if is_volatile(replace_expressions(predicate, lambda value: NULL if value in measures else value)):
            return False  # The test of stored measures runs under TRY, which rejects error().
        is_derived = bool(inputs) and inputs <= origin.derived and all(is_repeatable(m, context) for m in measures)
        return is_derived and (all(map(may_store, measures)) or was_moved(predicate))

    derivable, is_summary = origin.find_derivable_attributes(columns), build_cost_test(origin)
    is_costly = build_cost_test(origin, _MIN_COSTLY_WIDTH if stored_fingerprints is None else float("inf"))
    path = [core]
    while isinstance(path[0], op.Filter | op.Project | op.Unnest | op.Join):
        if not (children := [child for child in list_row_inputs(path[0]) if origin.position in child.attributes]):
            break
        path.insert(0, children[0])
    predicates = (predicate for step in path if isinstance(step, op.Filter) for predicate in step.predicates)
    has_python_filter = any(map(build_cost_test(origin, float("inf")), predicates))
    moved = _choose_predicates(path[1:], origin, lambda p: is_costly(p) or was_moved(p), is_movable)
    operator = path[0]
    for child, step in pairwise(path):
        if isinstance(step, op.Filter):
            operator = op.filter_operator(operator, [p for p in step.predicates if p not in moved.get(step, ())])
        else:
            operator = replace_row_input(step, child, operator)
    filters: list[LateFilter] = []
    for predicate in (predicate for predicates in moved.values() for predicate in predicates):
        known = {measure for item in filters for measure in item.measures}
        if measures := tuple(dict.fromkeys(m for m in _list_measures(predicate) if m not in known)):
            filters.append(LateFilter(measures, (predicate,), fingerprint_predicate(predicate)))
        else:
            filters[-1] = replace(filters[-1], predicates=(*filters[-1].predicates, predicate))
    if len(filters) > _MAX_FILTER_COUNT and stored_fingerprints is None:
        return extract_late_filters(core, columns, origin, (), context)  # Only Python calls then count as costly.
    return operator, filters


def build_cost_test(origin: Origin, min_width: float = _MIN_COSTLY_WIDTH) -> Callable[[Expression], bool]:
    """The test holds for a value that depends on a Python call, or on a source column of min_width."""
    costly = {column for branch in origin.branches for column in branch.scan.outputs if column.width >= min_width}

    def is_costly(value: Expression) -> bool:
        return any(node.is_python if isinstance(node, Call) else node in costly for node in walk_expression(value))

    for branch in origin.branches:
        for attribute, value in branch.definitions.items():
            costly |= {attribute} if is_costly(value) else set()
    return is_costly


def _choose_predicates(
    steps: list[op.Operator],
    origin: Origin,
    is_costly: Callable[[Expression], bool],
    is_movable: Callable[[Expression], bool],
) -> dict[op.Operator, list[Expression]]:
    """Chooses the costly predicates, and the later ones that could fail on a row that a costly one removes."""
    moved: dict[op.Operator, list[Expression]] = {}
    fallible: set[Attribute] = set()

    def is_fallible(value: Expression) -> bool:
        return can_fail(value) or not fallible.isdisjoint(find_attributes(value))

    for step in steps:
        remaining = list(step.operands)
        if isinstance(step, op.Project):
            fallible |= {a for a, value in step.definitions.items() if moved and is_fallible(value)}
            remaining = [a for a in step.definitions if a not in origin.derived and a not in origin.mixed]
        elif isinstance(step, op.Filter):
            movable = list(filter(is_movable, step.predicates))
            if moved or any(map(is_costly, movable)):
                moved[step] = [predicate for predicate in movable if is_costly(predicate) or is_fallible(predicate)]
                remaining = [predicate for predicate in step.predicates if predicate not in moved[step]]
        if any(map(is_fallible, remaining)):  # The core would evaluate it for the rows that the moved ones remove.
            moved.clear()
            fallible.clear()
    return moved


def _list_measures(value: Expression) -> Iterator[Expression]:
    """Yields the smallest parts of value that have one of _MEASURE_TYPES, and that hold all its attributes."""
    if not find_attributes(value):
        return
    if not isinstance(value, Call) or value.name == "LAMBDA" or value.is_python:
        yield value
        return
    parts = [list(_list_measures(argument)) for argument in value.arguments]
    guarded = parts[value.name in ("BETWEEN", "IN") :] if value.name in _GUARDING_CALLS else []
    is_divisible = all(part.type in _MEASURE_TYPES for items in parts for part in items)
    if is_divisible and not any(can_fail(part) for items in guarded for part in items):
        yield from (part for items in parts for part in items)
    else:
        yield value
