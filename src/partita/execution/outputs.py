"""The sink of a pipeline, for each kind of stage output. A sink takes batches, and returns the files that it wrote."""

import copy
import posixpath
from functools import partial

from msgspec.structs import replace

from partita.execution.arrow.fingerprint import checksum_exchange_rows, checksum_row_groups, remove_digests
from partita.execution.arrow.string_views import compact_views, copy_views
from partita.execution.exchange.hot_key_filter import filter_hot_keys
from partita.execution.exchange.hot_key_report import HotKeyCounter
from partita.execution.exchange.retained_rows import FileRowCounter
from partita.execution.exchange.writer import write_exchange
from partita.execution.ledger import check_equal, checksum_batches
from partita.execution.pipeline import Batches, Pipeline
from partita.execution.sink.fan_out import write_targets
from partita.execution.sink.shards import write_shards
from partita.execution.sink.sink import write_output
from partita.execution.table.table_sink import write_table_rows
from partita.execution.value_check import check_routing_keys
from partita.model.ledger import RowSetChecksum
from partita.model.plan import (
    DirectorySink,
    Exchange,
    ExchangeOutput,
    FanOut,
    Plan,
    ShardedSink,
    SinkGroup,
    SinkOutput,
    StageOutput,
    TableSink,
)
from partita.model.task import MergeTask, OutputFile, QueryTask, TaskResult, WrittenExchange, count_result_rows

_REMAINDER = "the result, less the written and the dropped rows, is"


def write_stage_output(batches: Batches, output: StageOutput, pipeline: Pipeline) -> TaskResult:
    if isinstance(output, ExchangeOutput):
        cursor = pipeline.session.get_cursor("exchange")
        batches = check_routing_keys(batches, pipeline.plan.exchanges[output.exchange_index], cursor)
    match output:
        case ExchangeOutput(index) if index != pipeline.stage.output_exchange_index:
            report = partial(pipeline.ledger.further_exchanges.__setitem__, index)
            batches = checksum_batches(map(copy_views, batches), pipeline.ledger.add_consumed_rows)
            batches = checksum_batches(batches, report, measure=checksum_exchange_rows)
            written = write_exchange(batches, pipeline.plan.exchanges[index], pipeline.context)
            return TaskResult(further_exchanges=(WrittenExchange(written.exchange_file, written.histogram),))
        case ExchangeOutput(index):
            return _write_exchange_output(batches, get_written_exchange(pipeline.plan, index, pipeline.task), pipeline)
        case SinkOutput(index):
            return TaskResult(output_files=_write_sink(batches, index, pipeline))
        case FanOut():
            return write_targets(batches, output, pipeline, write_stage_output)


def get_written_exchange(plan: Plan, exchange_index: int, task: QueryTask | MergeTask) -> Exchange:
    exchange = plan.exchanges[exchange_index]
    return replace(exchange, compression=exchange.run_compression) if task.writes_run else exchange


def _write_exchange_output(batches: Batches, exchange: Exchange, pipeline: Pipeline) -> TaskResult:
    retention = pipeline.stage.retention
    files = FileRowCounter(retention, *map(tuple, pipeline.task.file_splits.values())) if retention else None
    cursor, hot_keys = pipeline.session.get_cursor("exchange"), HotKeyCounter(exchange)
    batches = map(copy_views if exchange.hot_key_filter else compact_views, batches)
    batches = filter_hot_keys(batches, exchange, cursor, pipeline.ledger, files, hot_keys.dropped_row_counts)
    report = pipeline.ledger.add_result
    batches = (
        files.count_rows(batches, report) if files else checksum_batches(batches, report, measure=checksum_row_groups)
    )
    result = write_exchange(map(remove_digests, batches), exchange, pipeline.context, hot_keys)
    hot_key_rows = hot_keys.get_row_counts(result.exchange_file.row_count if result.exchange_file else 0)
    pipeline.context.hot_key_values.update(item for item in hot_keys.values.items() if item[0] in hot_key_rows)
    return replace(
        result, file_row_checksums=files.get_row_checksums() if files else {}, hot_key_rows=hot_key_rows or None
    )


def close_ledger(result: TaskResult, pipeline: Pipeline, write_seconds: float) -> TaskResult:
    """Raises IntegrityError unless result has exactly the rows that the task had to write. Adds the step metrics."""
    forwarded = pipeline.ledger.result - pipeline.ledger.consumed
    exchange_files = iter((result.exchange_file, *(item.file for item in result.further_exchanges)))
    if result.exchange_file is None:
        check_equal(_REMAINDER, forwarded, RowSetChecksum())
    if pipeline.stage.retention:
        check_equal(
            "the retained rows of all files are", sum(result.file_row_checksums.values(), RowSetChecksum()), forwarded
        )
    destinations, written = pipeline.stage.destinations, []
    microseconds = round(write_seconds * 1e6 / len(destinations))
    for item in destinations:
        if isinstance(item, ExchangeOutput):
            # The readers of the file must find this fingerprint.
            checksum, file = (
                pipeline.ledger.further_exchanges.get(item.exchange_index, forwarded),
                next(exchange_files),
            )
            check_equal(
                _REMAINDER,
                checksum,
                RowSetChecksum(file.row_count, checksum.fingerprint) if file else RowSetChecksum(),
            )
            written.append((checksum.row_count, file.size_bytes if file else 0, microseconds, checksum.fingerprint))
        else:
            files = [output for output in result.output_files if output.member_index == item.member_index]
            row_count = count_result_rows(files, pipeline.plan.sink)
            written.append((row_count, sum(output.size_bytes for output in files), microseconds, 0))
    return replace(result, step_metrics=pipeline.ledger.close_steps(written))


def _write_sink(batches: Batches, member_index: int, pipeline: Pipeline) -> tuple[OutputFile, ...]:
    match sink := pipeline.plan.sink:
        case DirectorySink():
            return write_output(batches, sink, pipeline)
        case ShardedSink():
            return write_shards(batches, sink, pipeline)
        case TableSink():
            return write_table_rows(batches, sink, pipeline)
        case SinkGroup():
            member, pipeline = sink.members[member_index], copy.copy(pipeline)
            pipeline.member_index = member_index
            return tuple(
                replace(
                    file,
                    partition_directory=posixpath.join(member.name, file.partition_directory).rstrip("/"),
                    member_index=member_index,
                )
                for file in write_output(batches, member, pipeline)
            )
