"""Chooses the scans that pass Arrow batches to DuckDB, instead of using its Parquet reader."""

import dataclasses

from msgspec.structs import replace

from partita.duckdb_adapter.function_properties import can_fail, is_volatile
from partita.duckdb_adapter.printer import Select
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    FALSE,
    TRUE,
    Expression,
    build_case,
    build_infix,
    build_total_predicate,
    contains_python_call,
    find_attributes,
)
from partita.ir.operators import Filter, Join, Operator, Project, Scan, TopK, find_path
from partita.ir.sharing import calls_python
from partita.ir.types import VARCHAR, ScalarType, contains_type
from partita.ir.widths import is_wide_text
from partita.model import thresholds
from partita.model.ledger import format_probe
from partita.model.plan import POSITION_COLUMN, PositionFilter, ScanInput
from partita.optimizer.estimates import estimate_row_count, estimate_width
from partita.physical.narrow_queries import ROW_INDEX, build_indexed_select
from partita.physical.row_parts import is_part_filter

_MIN_TEXT_SHARE = 0.75
"""Of a scan's bytes. A stream decodes all fields of a struct, and DuckDB only those that the stage reads."""
_MIN_JOINED_SHARE = 0.05


def should_stream_text(root: Operator, scan: Scan, item: ScanInput, context: PlanContext) -> bool:
    """DuckDB's reader validates text slowly (journal/full-run-speed.md), but a limit or a join lets it skip rows."""
    texts = [a for a in scan.outputs if a.type == VARCHAR and is_wide_text(a) and a.name not in item.null_tested_names]
    min_text_width = max(thresholds.BYPASSED_ROW_BYTES, _MIN_TEXT_SHARE * estimate_width(scan.outputs))
    min_row_count = _MIN_JOINED_SHARE * estimate_row_count(scan, context)
    return estimate_width(texts) >= min_text_width and not any(
        calls_python(step)
        or (isinstance(step, Join | TopK) and not step.keys)
        or (isinstance(step, Join) and estimate_row_count(step, context) < min_row_count)
        for step in find_path(root, scan)
    )


def stream_scan(root: Operator, scan: Scan, item: ScanInput, select: Select) -> tuple[ScanInput, Select]:
    """For the first input of a stage. Returns item and select unchanged if the scan cannot be streamed."""
    steps = (step for step in find_path(root, scan)[1:2] if isinstance(step, Filter) and not is_part_filter(step))
    predicates = [predicate for step in steps for predicate in step.predicates]
    predicates = [p for p in predicates if not any(map(is_wide_text, find_attributes(p)))]
    has_variant = any(contains_type(attribute.type, ScalarType.VARIANT) for attribute in scan.outputs)
    can_stream = scan.source.has_row_groups and not scan.bucket_keys and not has_variant
    if item.is_streamed or not can_stream or any(is_volatile(p) or contains_python_call(p) for p in predicates):
        return item, select
    position_filter = _build_position_filter(scan, _suppress_errors(predicates), select) if predicates else None
    select = dataclasses.replace(select, source=f"({format_probe(select.source, 0)})")
    return replace(item, is_streamed=True, position_filter=position_filter), select


def _suppress_errors(predicates: list[Expression]) -> tuple[Expression, ...]:
    """A row on which one fails passes, and the stage's own filter decides. An error is slow, so the others guard it."""
    guards = [predicate for predicate in predicates if not can_fail(predicate)]
    guard = build_infix("AND", guards or [TRUE])
    return (*guards, *(build_case([(guard, build_total_predicate(p))], FALSE) for p in filter(can_fail, predicates)))


def _build_position_filter(scan: Scan, predicates: tuple[Expression, ...], scan_select: Select) -> PositionFilter:
    operands = tuple(attribute for attribute in scan.outputs if attribute in find_attributes(*predicates))
    rows = Project(scan, operands, {})
    rows_select = dataclasses.replace(
        scan_select, values={operand: scan_select.values[operand] for operand in operands}
    )
    select = build_indexed_select(Filter(rows, predicates), {rows: rows_select}, POSITION_COLUMN)
    names = dict.fromkeys([POSITION_COLUMN, *(operand.name for operand in operands)])
    positions = format_probe(f"({select.format_query([(ROW_INDEX, POSITION_COLUMN)])})", 0)
    return PositionFilter(tuple(names), f"SELECT * FROM ({positions}) ORDER BY 1 ASC")
