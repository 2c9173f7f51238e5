"""The sink of a pipeline, for each kind of stage output. A sink takes batches, and returns the files that it wrote."""

import posixpath

from msgspec.structs import replace

from partita.execution.arrow.string_views import copy_views
from partita.execution.exchange.hot_key_filter import filter_hot_keys
from partita.execution.exchange.retained_rows import FileRowCounter
from partita.execution.exchange.writer import write_exchange
from partita.execution.pipeline import Batches, Pipeline
from partita.execution.sink.fan_out import write_targets
from partita.execution.sink.shards import write_shards
from partita.execution.sink.sink import write_output
from partita.execution.table.table_sink import write_table_rows
from partita.model.plan import (
    DirectorySink,
    Exchange,
    ExchangeOutput,
    FanOut,
    ShardedSink,
    SinkGroup,
    SinkOutput,
    StageOutput,
    TableSink,
)
from partita.model.task import OutputFile, TaskResult


def write_stage_output(batches: Batches, output: StageOutput, pipeline: Pipeline) -> TaskResult:
    match output:
        case ExchangeOutput(index):
            return _write_exchange_output(batches, pipeline.plan.exchanges[index], pipeline)
        case SinkOutput(index):
            return TaskResult(output_files=_write_sink(batches, index, pipeline))
        case FanOut():
            return write_targets(batches, output, pipeline, write_stage_output)


def _write_exchange_output(batches: Batches, exchange: Exchange, pipeline: Pipeline) -> TaskResult:
    retention = pipeline.stage.retention
    files = FileRowCounter(retention, *pipeline.task.file_splits.values()) if retention else None
    batches = filter_hot_keys(map(copy_views, batches), exchange, pipeline.session.get_cursor("exchange"), files)
    written = write_exchange(files.count_rows(batches) if files else batches, exchange, pipeline.context)
    row_counts = files.get_row_counts() if files else {}
    return TaskResult(exchange_file=written.file, histogram=written.histogram, file_row_counts=row_counts)


def _write_sink(batches: Batches, member_index: int, pipeline: Pipeline) -> tuple[OutputFile, ...]:
    key_range, cursor = pipeline.task.key_range, pipeline.session.get_cursor("sink")
    match sink := pipeline.plan.sink:
        case DirectorySink():
            return write_output(batches, sink, key_range, cursor, pipeline.context)
        case ShardedSink():
            return write_shards(batches, sink, pipeline)
        case TableSink():
            return write_table_rows(batches, sink, pipeline)
        case SinkGroup():
            member = sink.members[member_index]
            return tuple(
                replace(
                    file,
                    partition_directory=posixpath.join(member.name, file.partition_directory).rstrip("/"),
                    member_index=member_index,
                )
                for file in write_output(batches, member, key_range, cursor, pipeline.context)
            )
