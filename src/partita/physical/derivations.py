"""Recognizes the exchanges whose rows each depend on one row group alone, so that later jobs can reuse them."""

import re
from dataclasses import dataclass, replace

from partita.ir.context import PlanContext
from partita.ir.expressions import AggregateCall, Attribute, Expression, Literal
from partita.ir.operators import Aggregate, Filter, Operator, Project, Scan, Shuffle, Unnest
from partita.ir.positions import add_scan_position, build_row_group_start
from partita.model.version import RESULT_VERSION
from partita.optimizer.fingerprints import (
    compute_fingerprint,
    fingerprint_column,
    fingerprint_expression,
    fingerprint_reader,
)


@dataclass(frozen=True)
class Derivation:
    rows: Project
    """Returns the columns of the exchange in a canonical order. The first is a position in the row's row group."""
    fingerprint: str
    """Of the rows, columns and routing keys that any file version gives, under one version of DuckDB."""


def describe_derivation(shuffle: Shuffle, context: PlanContext) -> Derivation | None:
    """Returns None if the rows also depend on the listing, the clock, another input or the division into tasks."""
    tracer = _Tracer(context)
    if (traced := tracer.trace_operator(shuffle.child)) is None:
        return None
    rows, position = traced
    attributes = [attribute for attribute in shuffle.attributes if attribute != position]
    if None in tracer.steps or not tracer.values.keys() >= {*attributes, *shuffle.keys}:
        return None
    attributes.sort(key=tracer.values.__getitem__)
    names = {position.sql: "position"} | {attribute.sql: tracer.values[attribute] for attribute in attributes}
    reduction = shuffle.hot_key_filter and re.sub(r"\w+", lambda m: names.get(m[0], m[0]), shuffle.hot_key_filter.sql)
    exchange = (list(names.values()), shuffle.kind, [tracer.values[key] for key in shuffle.keys], reduction)
    is_position_read = position in shuffle.attributes
    fingerprint = compute_fingerprint(
        RESULT_VERSION, context.setting_statements, tracer.steps, exchange, is_position_read
    )
    if not is_position_read:  # Masking needs only the row group, and row numbers do not compress.
        rows, position = context.define_attribute(rows, "row_group", build_row_group_start(position))
    return Derivation(Project(rows, (position, *attributes), {}), fingerprint)


class _Tracer:
    def __init__(self, context: PlanContext) -> None:
        self._context = context
        self.values: dict[Attribute, str] = {}
        self.steps: list[str | None] = []
        """The fingerprints of all that decides which rows exist. Operand counts separate the operators."""

    def trace_operator(self, operator: Operator) -> tuple[Operator, Attribute] | None:
        """Returns operator with a position."""
        if isinstance(operator, Scan):
            if operator.source.generator_name and not operator.source.generator_identity:
                return None
            return None if operator.bucket_keys or operator.source.row_group_sample else self._trace_scan(operator)
        if not isinstance(operator, Filter | Project | Unnest | Aggregate):
            return None
        if (traced := self.trace_operator(operator.child)) is None:
            return None
        child, position = traced
        match operator:
            case Filter():
                self.steps += map(self._fingerprint_value, operator.predicates)
            case Project():
                for attribute, value in operator.definitions.items():
                    self._record_value(attribute, self._fingerprint_value(value))
                    position = attribute if value == build_row_group_start(position) else position
                operator = replace(operator, outputs=tuple(dict.fromkeys((*operator.outputs, position))))
            case Unnest():
                self.steps.append(f"unnest {len(operator.lists)}")
                for attribute, value in operator.lists.items():
                    self.steps.append(self._fingerprint_value(value))
                    self._record_value(attribute, compute_fingerprint(self.steps))
            case Aggregate():
                if position not in operator.keys:
                    return None
                self.steps.append(f"group {len(operator.keys)} {position.name}")
                self.steps += [self.values.get(key) for key in operator.keys if key != position]
                for attribute, call in operator.calls.items():
                    self._record_value(attribute, self._fingerprint_aggregate(call))
        return replace(operator, child=child), position

    def _trace_scan(self, scan: Scan) -> tuple[Operator, Attribute]:
        scan, position = add_scan_position(scan, self._context)
        self.values = {column: fingerprint_column(scan.source, column) for column in scan.outputs if column != position}
        self.steps.append(fingerprint_reader(scan.source))
        if "ignore_errors" in scan.source.options:  # The reader checks only the columns that are read.
            self.steps += sorted(self.values.values())
        return scan, position

    def _fingerprint_value(self, value: Expression) -> str | None:
        return fingerprint_expression(value, self.values, self._context)

    def _fingerprint_aggregate(self, call: AggregateCall) -> str | None:
        operands = list(map(self._fingerprint_value, call.operands))
        placeholder = Literal("?", call.type)
        template = replace(call, arguments=(placeholder,) * len(call.arguments), filter=call.filter and placeholder)
        return None if call.orders or None in operands else compute_fingerprint(self.steps, template.sql, operands)

    def _record_value(self, attribute: Attribute, fingerprint: str | None) -> None:
        if fingerprint is None:
            self.values.pop(attribute, None)
        else:
            self.values[attribute] = fingerprint
