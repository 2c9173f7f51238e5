"""Exchanges the result by its PARTITION_BY columns, where each task would otherwise write many small files."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace

from partita.ir.context import PlanContext
from partita.ir.engine import SampleRange
from partita.ir.expressions import (
    Attribute,
    Call,
    Expression,
    find_attributes,
    format_list,
    substitute_attributes,
    walk_expression,
)
from partita.ir.operators import Fetch, Output, Project, Scan, Shuffle, walk_operators
from partita.ir.quoting import quote_identifier
from partita.model import thresholds
from partita.model.errors import PlanningError
from partita.model.memory import MAX_TASK_BYTES
from partita.optimizer.distribution.distribution import derive_distribution
from partita.optimizer.estimates import estimate_bytes, estimate_group_count, estimate_row_count, estimate_width

_MIN_TASK_COUNT = 32
_MIN_PARTITION_COUNT = 16
_SAMPLED_ROW_COUNT = 2048
_MAX_SAMPLED_WIDTH = 1024


def group_output_partitions(output: Output, partition_by: Sequence[str], context: PlanContext) -> Output:
    """The scheduler divides a partition that exceeds a task, as it does any hot key of a stage that only writes."""
    if not (file_count := count_small_files(output, partition_by, context)):
        return output
    context.notes.append(f"exchange by the PARTITION_BY columns: each task would write about {file_count:,.0f} files")
    rows = Project(output.child, tuple(dict.fromkeys(output.columns)), {})
    return replace(output, child=Shuffle(rows, "hash", _get_keys(output, partition_by)))


def count_small_files(output: Output, partition_by: Sequence[str], context: PlanContext) -> float:
    """Estimates the files that each task writes without the exchange. Returns 0 if they cost less than it."""
    if not partition_by or output.orders or output.bucket_keys:
        return 0
    keys = _get_keys(output, partition_by)
    if derive_distribution(output.child, context).keeps_groups_together(keys):
        return 0
    partition_count = _sample_partition_count(output, keys, context)
    partition_count = partition_count or estimate_group_count(keys, estimate_row_count(output.child, context))
    task_bytes = min(estimate_bytes(output.child, context) / _MIN_TASK_COUNT, MAX_TASK_BYTES)
    return (
        partition_count
        if partition_count > max(task_bytes / thresholds.OUTPUT_FILE_COST_BYTES, _MIN_PARTITION_COUNT)
        else 0
    )


def _get_keys(output: Output, partition_by: Sequence[str]) -> tuple[Attribute, ...]:
    return tuple(dict.fromkeys(output.columns[output.names.index(name)] for name in partition_by))


def _sample_partition_count(output: Output, keys: Sequence[Attribute], context: PlanContext) -> float | None:
    """Counts the partitions among adjacent source rows. They are few if the source is already clustered by the keys."""
    values: list[Expression] = list(keys)
    for operator in walk_operators(output):
        if isinstance(operator, Project):
            values = [substitute_attributes(value, operator.definitions) for value in values]
    attributes = find_attributes(*values)
    readers = {
        attribute: operator
        for operator in walk_operators(output)
        if isinstance(operator, Scan | Fetch)
        for attribute in attributes.intersection(operator.outputs if isinstance(operator, Scan) else operator.fetched)
    }
    calls_python = any(isinstance(node, Call) and node.is_python for value in values for node in walk_expression(value))
    has_one_source = readers.keys() == attributes and len({reader.source_index for reader in readers.values()}) == 1
    if calls_python or not has_one_source or estimate_width(attributes) > _MAX_SAMPLED_WIDTH:
        return None
    source = next(iter(readers.values())).source
    columns = ", ".join(f"{quote_identifier(attribute.name)} AS {attribute.sql}" for attribute in attributes)
    stored_columns = [column for column in source.columns if any(column.name == a.name for a in attributes)]
    counts = []
    for path in source.sample_paths:
        ranges = [SampleRange(path, 0, _SAMPLED_ROW_COUNT)]
        # An expression may need the guard of a filter.
        with context.engine.open_sample(source, stored_columns, ranges) as table, suppress(PlanningError):
            sql = f"SELECT count(DISTINCT hash({format_list(values)})) FROM (SELECT {columns} FROM {table})"
            counts.append(context.engine.run_statement(sql)[0][0])
    return sum(counts) / len(counts) if counts else None
