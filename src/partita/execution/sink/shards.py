"""Cuts a task's rows at the boundaries of the output's shards. A compaction task joins the pieces of each shard."""

import itertools

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from partita.execution.arrow.batches import group_by_first_column
from partita.execution.exchange_input import open_exchange
from partita.execution.pipeline import Batches, Pipeline
from partita.execution.sink.sink import create_output_files, divide_into_files, request_empty_file
from partita.model.plan import ExchangeInput, KeyRange, ShardedSink
from partita.model.task import OutputFile


def write_shards(batches: Batches, sink: ShardedSink, pipeline: Pipeline) -> tuple[OutputFile, ...]:
    """The stage only sorts the rows of one exchange, so those with smaller routing keys precede batches."""
    task, plan, session, context = pipeline.task, pipeline.plan, pipeline.session, pipeline.context
    (item,) = pipeline.stage.inputs
    assert isinstance(item, ExchangeInput) and task.exchange_row_counts
    first_row_index = task.exchange_row_counts.preceding
    if task.key_range.start:
        keys = KeyRange(0, task.key_range.start)
        files = [file for file in task.exchange_files[item.relation] if file.key_range.end > keys.end]
        with open_exchange(plan.exchanges[item.exchange_index], files, keys, session, context) as reader:
            first_row_index += reader.count_rows(keys)
    total_row_count = task.exchange_row_counts.total
    batches = _add_shard_indexes(batches, first_row_index, total_row_count, sink.shard_count)
    requests = (
        request
        for index, pieces in group_by_first_column(batches)
        for request in divide_into_files(pieces, sink, KeyRange(index, index + 1), pipeline)
    )
    empty_indexes = () if task.key_range.start else range(total_row_count, sink.shard_count)
    empty_requests = (request_empty_file(sink, KeyRange(i, i + 1), pipeline) for i in empty_indexes)
    output_files = create_output_files(itertools.chain(requests, empty_requests), context)
    return tuple(replace(file, is_shard=True) for file in output_files)


def _add_shard_indexes(batches: Batches, row_index: int, total_row_count: int, shard_count: int) -> Batches:
    """The first total_row_count % shard_count shards have one row more than the others."""
    ends = np.cumsum(total_row_count // shard_count + (np.arange(shard_count) < total_row_count % shard_count))
    for batch in batches:
        shard_indexes = ends.searchsorted(np.arange(row_index, row_index := row_index + len(batch)), "right")
        yield batch.add_column(0, "shard_index", pa.array(shard_indexes))
