"""Runs a DividedStep, whose query gets references to wide values that wait on local disk."""

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from partita.execution.arrow.allocator import release_freed_memory
from partita.execution.arrow.cursor import Cursor
from partita.execution.arrow.row_sizes import compute_row_sizes, cut_by_size
from partita.execution.arrow.string_views import is_text_field
from partita.execution.context import TaskContext
from partita.execution.external_sort import sort_batches
from partita.execution.pipeline import Batches, Pipeline
from partita.execution.spill import SpillFile, ValueFile, parse_reference_length
from partita.model.errors import TaskMemoryError
from partita.model.plan import Column, DividedStep, StoredRelation


def run_divided_step(
    step: DividedStep, cursor: Cursor, pipeline: Pipeline, run_query: Callable[[str, tuple[Column, ...]], Batches]
) -> None:
    """Keeps the step's result on local disk, and defines a view of its values."""
    context, result = pipeline.context, step.result
    values = ValueFile(context.spill_directory)

    def count_progress(batch: pa.RecordBatch) -> pa.RecordBatch:
        context.counters.progress_bytes += batch.nbytes
        return batch

    def store_input(relation: StoredRelation) -> SpillFile:
        names = [name for name in relation.reference_names if name not in step.ordered_names]
        batches: Batches = (_store_values(b, names, values) for b in run_query(relation.sql, relation.columns))
        rows = SpillFile(batches, context.spill_directory)
        for name in step.ordered_names:
            batches = _store_ordered_values(map(count_progress, rows.read_batches()), name, values, context)
            rows = SpillFile((b.select([c.name for c in relation.columns]) for b in batches), context.spill_directory)
        return rows

    def define_view(relation: str, columns: tuple[Column, ...], open_batches: Callable[[], Batches]) -> None:
        cursor.define_stream_view(relation, columns, open_batches, rows.row_count, None, pipeline.checks_sequence)

    for relation in step.inputs:
        rows = store_input(relation)
        define_view(relation.name, relation.stored_columns, partial(_read_input, rows, context))
    release_freed_memory(context.memory_limit_bytes)
    with cursor.reduce_sort_memory():
        rows = SpillFile(map(count_progress, run_query(result.sql, result.stored_columns)), context.spill_directory)
    for relation in step.inputs:
        cursor.release_stream(relation.name)
    schema = cursor.get_transport(result.columns).schema
    fields = [schema.field(name) for name in (*result.reference_names, *result.reference_list_names)]
    load_rows = partial(_load_rows, rows, fields, values, context)
    define_view(result.name, result.columns, lambda: map(count_progress, load_rows()))


def _read_input(rows: SpillFile, context: TaskContext) -> Batches:
    """A sort consumes all its input before its first result batch, after which freed memory is otherwise released."""
    for batch in rows.read_batches():
        yield batch
        release_freed_memory(context.memory_limit_bytes, is_streaming=True)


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


def _store_ordered_values(batches: Batches, name: str, values: ValueFile, context: TaskContext) -> Batches:
    """Stores the distinct values of a text column in ascending order, so that their references compare like them."""
    previous_value = reference = None

    def add_key(batch: pa.RecordBatch) -> pa.RecordBatch:
        column = batch[name].view(pa.large_binary())
        batch = batch.set_column(batch.schema.get_field_index(name), name, column.is_valid())
        return batch.add_column(0, "__partita_value", pc.fill_null(column, b""))

    for batch in sort_batches(map(add_key, batches), context):
        references = []
        for value, is_valid in zip(batch.column(0).to_pylist(), batch[name].to_pylist(), strict=True):
            if value != previous_value:
                previous_value, (reference,) = value, values.append_values([value])
            references.append(reference if is_valid else None)
        context.counters.progress_bytes += batch.nbytes
        yield batch.set_column(batch.schema.get_field_index(name), name, pa.array(references, pa.large_binary()))


def _load_rows(rows: SpillFile, fields: Sequence[pa.Field], values: ValueFile, context: TaskContext) -> Batches:
    for batch in filter(len, rows.read_batches()):
        references = {field: batch[field.name].to_pylist() for field in fields}
        sizes = compute_row_sizes(batch) + np.sum([list(map(_compute_value_size, r)) for r in references.values()], 0)
        if (row_bytes := int(sizes.max())) > context.memory_limit_bytes // 2:  # Loading it makes a second copy.
            raise TaskMemoryError(
                f"a single row of {row_bytes >> 20} MiB, such as one result of list or string_agg, exceeds half of "
                f"the task's {context.memory_limit_bytes >> 20} MiB"
            )
        for row_slice in cut_by_size(sizes, context.budget.batch_bytes):
            result = batch[row_slice]
            for field, column in references.items():
                if pa.types.is_nested((lists := result[field.name]).type):
                    elements = _decode_values(values.read_values(lists.flatten().to_pylist()), field.type.value_field)
                    offsets = np.cumsum([0, *lists.value_lengths().fill_null(0).to_numpy()])
                    array = pa.LargeListArray.from_arrays(offsets, elements, field.type, mask=lists.is_null())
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
    arrays = (null if content is None else pa.ipc.read_record_batch(content, schema).column(0) for content in contents)
    return pa.concat_arrays([null[:0], *arrays])
