"""Runs a WideSort. DuckDB's external sort holds a fixed number of rows in memory, so it gets references to values."""

from collections.abc import Callable, Iterator, Sequence
from functools import partial

import numpy as np
import pyarrow as pa

from partita.execution.arrow.cursor import Cursor
from partita.execution.arrow.row_sizes import compute_row_sizes, cut_by_size
from partita.execution.arrow.string_views import is_text_field
from partita.execution.context import TaskContext
from partita.execution.external_sort import sort_batches
from partita.execution.pipeline import Batches, Pipeline
from partita.execution.spill import SpillFile, ValueFile, parse_reference_length
from partita.model.plan import Column, WideSort


def run_wide_sort(
    sort: WideSort, cursor: Cursor, pipeline: Pipeline, run_query: Callable[[str, tuple[Column, ...]], Batches]
) -> None:
    """Keeps the sort's result on local disk, and defines sort.relation over it."""
    context = pipeline.context
    values = ValueFile(context.spill_directory)

    def count_progress(batch: pa.RecordBatch) -> pa.RecordBatch:
        context.counters.progress_bytes += batch.nbytes
        return batch

    def define_view(relation: str, columns: tuple[Column, ...], open_batches: Callable[[], Batches]) -> None:
        cursor.define_stream_view(relation, columns, open_batches, rows.row_count, None, pipeline.checks_sequence)

    batches = (
        _store_values(b, sort.input_reference_names, values) for b in run_query(sort.input_sql, sort.input_columns)
    )
    rows = SpillFile(batches, context.spill_directory)
    for name in sort.ranked_names:
        ranked = _rank_column(map(count_progress, rows.read_batches()), name, context)
        rows = SpillFile(
            (b.select([column.name for column in sort.input_columns]) for b in ranked), context.spill_directory
        )
    define_view(sort.input_relation, sort.sorted_input_columns, rows.read_batches)
    with cursor.reduce_sort_memory():
        rows = SpillFile(map(count_progress, run_query(sort.sql, sort.sorted_columns)), context.spill_directory)
    cursor.release_stream(sort.input_relation)
    schema = cursor.get_transport(sort.columns).schema
    fields = [schema.field(name) for name in (*sort.reference_names, *sort.reference_list_names)]
    load_rows = partial(_load_rows, rows, fields, values, context.budget.batch_bytes)
    define_view(sort.relation, sort.columns, lambda: map(count_progress, load_rows()))


def _store_values(batch: pa.RecordBatch, names: Sequence[str], values: ValueFile) -> pa.RecordBatch:
    """A value that is not text is stored as an Arrow message of one row. The reference of NULL is NULL."""
    for name in names:
        column = batch.select([name])
        if is_text_field(column.field(0)):
            contents = column[name].view(pa.large_binary()).to_pylist()
        else:
            are_valid = enumerate(column[name].is_valid().to_pylist())
            contents = [column.slice(index, 1).serialize() if is_valid else None for index, is_valid in are_valid]
        references = pa.array(values.append_values(contents), pa.large_binary())
        batch = batch.set_column(batch.schema.get_field_index(name), name, references)
    return batch


def _rank_column(batches: Iterator[pa.RecordBatch], name: str, context: TaskContext) -> Iterator[pa.RecordBatch]:
    """Replaces each sort key in the column by its big-endian dense rank, which has the same order and ties."""
    previous_key, rank = None, 0
    keyed_batches = (batch.drop_columns(name).add_column(0, name, batch[name]) for batch in batches)
    for batch in sort_batches(keyed_batches, context):
        ranks = []
        for key in batch[name].to_pylist():
            previous_key, rank = key, rank + (key != previous_key)
            ranks.append(rank.to_bytes(8, "big"))
        context.counters.progress_bytes += batch.nbytes
        yield batch.set_column(0, name, pa.array(ranks, pa.large_binary()))


def _load_rows(
    rows: SpillFile, fields: Sequence[pa.Field], values: ValueFile, batch_bytes: int
) -> Iterator[pa.RecordBatch]:
    for batch in filter(len, rows.read_batches()):
        references = {field: batch[field.name].to_pylist() for field in fields}
        sizes = compute_row_sizes(batch) + np.sum([list(map(_compute_value_size, r)) for r in references.values()], 0)
        for row_slice in cut_by_size(sizes, batch_bytes):
            result = batch[row_slice]
            for field, column in references.items():
                if pa.types.is_nested(batch[field.name].type):
                    array = pa.array([item and values.read_values(item) for item in column[row_slice]], field.type)
                else:
                    array = _decode_values(values.read_values(column[row_slice]), field)
                result = result.set_column(result.schema.get_field_index(field.name), field, array)
            yield result


def _compute_value_size(references: bytes | list[bytes | None] | None) -> int:
    return sum(map(parse_reference_length, references if isinstance(references, list) else [references]))


def _decode_values(contents: Sequence[bytes | None], field: pa.Field) -> pa.Array:
    if is_text_field(field):
        return pa.array(contents, pa.large_binary()).view(field.type)
    schema, null = pa.schema([field]), pa.nulls(1, field.type)
    return pa.concat_arrays([null if c is None else pa.ipc.read_record_batch(c, schema).column(0) for c in contents])
