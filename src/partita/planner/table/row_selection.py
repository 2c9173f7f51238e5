"""Divides a query into a *selection* of source rows and a row-wise *transformation* of each selected row.

The selection may depend on anything, because every run computes it again. A row that an earlier run transformed in the
same way need not be fetched again.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise

import xxhash

from partita.duckdb_adapter.function_properties import can_fail
from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Call, Expression, build_cast, find_attributes, walk_expression
from partita.ir.positions import add_scan_position
from partita.ir.types import BIGINT
from partita.model.plan import POSITION_COLUMN
from partita.model.table import ORIGIN_COLUMNS
from partita.optimizer.late_materialization.row_flow import list_row_inputs

_MIN_POSTPONED_WIDTH = 128
"""A filter on a column this wide runs after the fetch. Changing it rewrites the table, unlike any other filter."""
_MAX_CARRIED_WIDTH = 256


@dataclass(frozen=True)
class RowSelection:
    output: op.Output
    scan: op.Scan
    steps: tuple[op.Operator, ...]
    """The operators between scan and output, lowest first."""
    digests: dict[Attribute, str]
    """For each attribute that is a function of the source row alone: a hash of that function."""
    postponed: dict[op.Operator, list[Expression]]
    """The predicates of each Filter that belong to the transformation."""

    def compute_digest(self) -> str:
        """Identifies the transformation, whatever the ids and names of its attributes."""
        filters = sorted(_compute_digest(item, self.digests) for items in self.postponed.values() for item in items)
        return _hash_value((self.output.names, [self.digests[column] for column in self.output.columns], filters))

    def build_selection(self, context: PlanContext, may_carry_values: bool) -> op.Output:
        """Returns the positions, followed by the narrow values that both parts compute if may_carry_values."""
        operator: op.Operator
        operator, position = add_scan_position(self.scan, context)
        used: set[Attribute] = set()
        computed: list[Attribute] = []
        for child, step in pairwise((self.scan, *self.steps)):
            if isinstance(step, op.Project):
                operator = op.extend_operator(operator, step.definitions)
                computed += [attribute for attribute, value in step.definitions.items() if isinstance(value, Call)]
            elif isinstance(step, op.Filter):
                predicates = [item for item in step.predicates if item not in self.postponed.get(step, ())]
                operator = op.filter_operator(operator, predicates)
                used |= find_attributes(*predicates)
            else:
                operator = step.replace_children([operator if other is child else other for other in step.children])
                used |= find_attributes(*step.operands)
        carried = [a for a in computed if a in used and a in self.digests and a.width <= _MAX_CARRIED_WIDTH]
        # Pruning would remove a Fetch without columns.
        has_stored_column = set(map(self.digests.get, self.scan.outputs)) & {
            self.digests[a] for a in self.output.columns
        }
        columns = (position, *(carried if may_carry_values and has_stored_column else ()))
        return op.Output(operator, columns, tuple(column.sql for column in columns))

    def build_transformation(self, selection: op.Output, context: PlanContext) -> op.Output:
        """Returns the query's output over the result of build_selection, with the position in ORIGIN_COLUMNS."""
        selected_position, *carried = selection.columns
        position = context.copy_attribute(selected_position)
        operator: op.Operator = op.Project(selection.child, (position, *carried), {position: selected_position})
        stored = tuple(attribute for attribute in self.scan.outputs if attribute in self.digests)
        operator = op.Fetch(operator, position, stored, self.scan.source_index, self.scan.source)
        for step in self.steps:
            if isinstance(step, op.Project):
                definitions = {a: value for a, value in step.definitions.items() if a in self.digests}
                operator = op.extend_operator(operator, {a: v for a, v in definitions.items() if a not in carried})
            operator = op.filter_operator(operator, self.postponed.get(step, ()))
        operator, origin = context.define_attribute(operator, "origin", build_cast(position, BIGINT))
        columns, names = (*self.output.columns, origin, origin), (*self.output.names, *ORIGIN_COLUMNS)
        return replace(self.output, child=operator, columns=columns, names=names)


def find_row_selection(output: op.Output) -> RowSelection | str:
    """Returns the reason if the query has no such division."""
    if output.orders:
        return "the output is ordered"
    reason = "the output rows are not selected from one Parquet source"
    for scan, steps in _iterate_paths(output):
        digests = {a: _hash_value((a.name, str(a.type))) for a in scan.outputs if a.name != POSITION_COLUMN}
        stored = set(digests)
        for attribute, value in _iterate_definitions(steps):
            if (inputs := find_attributes(value)) <= digests.keys():
                digests[attribute] = _compute_digest(value, digests)
                stored |= {attribute} if inputs & stored else set()
        others = [name for column, name in zip(output.columns, output.names, strict=True) if column not in digests]
        if stored.isdisjoint(output.columns):
            continue
        if not others:
            return RowSelection(output, scan, steps, digests, _find_postponed_predicates(scan, steps, set(digests)))
        reason = f"the column {others[0]} depends on more than the content of one row of {scan.source.description}"
    return reason


def _iterate_paths(output: op.Output) -> Iterator[tuple[op.Scan, tuple[op.Operator, ...]]]:
    for scan in reversed(list(op.walk_operators(output))):
        if isinstance(scan, op.Scan) and scan.source.format == "parquet":
            path = op.find_path(output.child, scan)
            if all(child in list_row_inputs(step) for child, step in pairwise(path)):
                yield scan, path[1:]


def _iterate_definitions(steps: Sequence[op.Operator]) -> Iterator[tuple[Attribute, Expression]]:
    return (item for step in steps if isinstance(step, op.Project) for item in step.definitions.items())


def _find_postponed_predicates(
    scan: op.Scan, steps: Sequence[op.Operator], row_wise: set[Attribute]
) -> dict[op.Operator, list[Expression]]:
    """Postpones the costly predicates, and the later ones that could fail on a row that a costly one removes."""
    costly = {attribute for attribute in scan.outputs if attribute.width >= _MIN_POSTPONED_WIDTH}
    fallible: set[Attribute] = set()

    def is_costly(value: Expression) -> bool:
        nodes = walk_expression(value)
        return any(node.is_python if isinstance(node, Call) else node in costly for node in nodes)

    def is_fallible(value: Expression) -> bool:
        return can_fail(value) or not fallible.isdisjoint(find_attributes(value))

    postponed: dict[op.Operator, list[Expression]] = {}
    for step in steps:
        remaining = step.operands
        if isinstance(step, op.Project):
            costly |= {attribute for attribute, value in step.definitions.items() if is_costly(value)}
            fallible |= {a for a, value in step.definitions.items() if postponed and is_fallible(value)}
            continue
        if isinstance(step, op.Filter):
            movable = [predicate for predicate in step.predicates if find_attributes(predicate) <= row_wise]
            if postponed or any(map(is_costly, movable)):
                postponed[step] = [predicate for predicate in movable if is_costly(predicate) or is_fallible(predicate)]
                remaining = tuple(predicate for predicate in step.predicates if predicate not in postponed[step])
        # The predicates so far cannot pass a step that compares rows, or that could fail on the rows that they remove.
        if isinstance(step, op.TopK | op.Window) or any(map(is_fallible, remaining)):
            postponed.clear()
            fallible.clear()
    return postponed


def _compute_digest(value: Expression, digests: dict[Attribute, str]) -> str:
    if isinstance(value, Call):
        return _hash_value((value.fragments, [_compute_digest(argument, digests) for argument in value.arguments]))
    return digests[value] if isinstance(value, Attribute) else _hash_value(value.sql)


def _hash_value(value: object) -> str:
    return xxhash.xxh3_128_hexdigest(ascii(value).encode())
