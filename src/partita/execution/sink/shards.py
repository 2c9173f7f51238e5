"""Cuts a task's rows at the boundaries of the output's shards. A compaction task joins the pieces of each shard."""

import itertools
from collections.abc import Iterator
from operator import itemgetter

import pyarrow as pa
from msgspec.structs import replace

from partita.execution.exchange_input import open_exchange
from partita.execution.pipeline import Batches, Pipeline
from partita.execution.sink.sink import create_output_files, divide_into_files, request_empty_file
from partita.model.plan import ExchangeInput, KeyRange, ShardedSink
from partita.model.shards import ShardLayout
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
    layout = ShardLayout(task.exchange_row_counts.total, sink.shard_count)
    requests = (
        request
        for index, pieces in itertools.groupby(_cut_at_shards(batches, first_row_index, layout), itemgetter(0))
        for request in divide_into_files(map(itemgetter(1), pieces), sink, KeyRange(index, index + 1), pipeline)
    )
    empty_indexes = () if task.key_range.start else range(layout.row_count, layout.shard_count)
    empty_requests = (request_empty_file(sink, KeyRange(i, i + 1), pipeline) for i in empty_indexes)
    output_files = create_output_files(itertools.chain(requests, empty_requests), context)
    return tuple(replace(file, is_shard=True) for file in output_files)


def _cut_at_shards(
    batches: Iterator[pa.RecordBatch], row_index: int, layout: ShardLayout
) -> Iterator[tuple[int, pa.RecordBatch]]:
    for batch in batches:
        while len(batch):
            shard_index = layout.find_shard(row_index)
            piece = batch[: layout.get_first_row(shard_index + 1) - row_index]
            yield shard_index, piece
            batch, row_index = batch[len(piece) :], row_index + len(piece)
