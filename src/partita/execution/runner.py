"""Runs one attempt of a task in the calling process."""

import itertools
import time
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import asdict

from msgspec.structs import replace

from partita.duckdb_adapter.error_texts import REPEATED_MAP_KEY_MESSAGE
from partita.execution.arrow.allocator import release_freed_memory
from partita.execution.context import TaskContext
from partita.execution.diagnosis import check_suspect_file, diagnose_failure
from partita.execution.exchange.copying import copy_blocks
from partita.execution.exchange.sorting import merge_files
from partita.execution.exchange.writer import write_sorted_rows
from partita.execution.exchange_input import open_exchange
from partita.execution.failures import classify_error
from partita.execution.fetch_reuse import add_superseded_result, find_written_positions
from partita.execution.nominal_memory import run_with_nominal_memory
from partita.execution.outputs import close_ledger, get_written_exchange, write_stage_output
from partita.execution.pipeline import Batches, open_pipeline
from partita.execution.scan.late_writes import list_deferred_paths, list_pending_checks, run_checks
from partita.execution.scan.snapshot import verify_unchanged
from partita.execution.scan.snapshot_task import snapshot_files
from partita.execution.scan.sparse_fetch import remove_unread_files
from partita.execution.session import open_session
from partita.execution.sink.compaction import compact_files
from partita.execution.stage_query import StageQuery
from partita.execution.table.file_updates import update_table_files
from partita.files.interface import FileReader
from partita.files.parallel import run_parallel
from partita.model.errors import IntegrityError, PermanentTaskError, TaskMemoryError
from partita.model.memory import FALLBACK_FAILURE_COUNT
from partita.model.plan import FetchInput, KeyRange, Plan, ScanInput, TableUpdate
from partita.model.task import (
    CheckTask,
    CompactionTask,
    CopyTask,
    MergeTask,
    PendingCheck,
    QueryTask,
    SnapshotTask,
    Task,
    TaskMetrics,
    TaskResult,
    hash_checksums,
)
from partita.udf.calls import call_state


def execute_task(task: Task, plan: Plan, context: TaskContext) -> TaskResult:
    """Returns once the task's files are fsynced. Expected failures raise the errors of partita.model.errors."""
    task = task.unpack_splits() if isinstance(task, QueryTask) else task
    if isinstance(task, QueryTask) and plan.has_fixed_tasks(task.stage_index):
        return run_with_nominal_memory(lambda task: _execute_task(task, plan, context), task, context)
    if isinstance(task, QueryTask) and plan.stages[task.stage_index].divided_sql and not task.memory_failure_count:
        with suppress(TaskMemoryError):
            return _execute_task(task, plan, context)
        task = replace(task, memory_failure_count=1)  # It runs the divided SQL.
        call_state.begin_task()
    return _execute_task(task, plan, context)


def _execute_task(task: Task, plan: Plan, context: TaskContext) -> TaskResult:
    start_seconds, start_cpu_seconds = time.monotonic(), time.process_time()
    release_freed_memory(context.memory_limit_bytes)
    try:
        result = _run_task(task, plan, context)
        call_state.raise_fatal_error(plan.try_function_names)
    except Exception as error:
        if REPEATED_MAP_KEY_MESSAGE in str(error) and not context.has_repeated_map_keys:
            context.has_repeated_map_keys = True
            return _execute_task(task, plan, context)
        expected_error = classify_error(error, context)
        if isinstance(task, QueryTask) and plan.stages[task.stage_index].sql:
            if expected_error is not error or isinstance(error, PermanentTaskError | IntegrityError):
                _verify_input_files(task, plan, context, None)  # A changed input explains any such error.
            if isinstance(expected_error, PermanentTaskError):
                expected_error = diagnose_failure(expected_error, task, plan, context)
        if expected_error is None or expected_error is error:
            raise
        raise expected_error from error
    totals = {name: value for name, value in asdict(context.counters).items() if name in TaskMetrics.__struct_fields__}
    wall_seconds, cpu_seconds = time.monotonic() - start_seconds, time.process_time() - start_cpu_seconds
    metrics = TaskMetrics(**totals, wall_seconds=wall_seconds, cpu_seconds=cpu_seconds)
    row_count = sum(file.row_count for file in result.files)
    return replace(result, metrics=metrics, output_row_count=row_count)


def _run_task(task: Task, plan: Plan, context: TaskContext) -> TaskResult:
    match task:
        case SnapshotTask():
            return snapshot_files(task, plan, context)
        case QueryTask() if plan.stages[task.stage_index].strategy == TableUpdate():
            with open_pipeline(task, plan, context) as pipeline:
                return update_table_files(pipeline)
        case QueryTask():
            return _run_query_task(task, plan, context)
        case MergeTask():
            return _run_merge_task(task, plan, context)
        case CompactionTask():
            files = compact_files(task.output_files, context)
            return TaskResult(output_files=files, replaced_files_hash=hash_checksums(task.output_files))
        case CheckTask():
            run_checks(task.checks, plan, context)
            return TaskResult()
        case CopyTask():
            return TaskResult(group_files=tuple(copy_blocks(task, context)))
    raise AssertionError(f"the worker handles a {type(task).__name__} itself")


def _run_query_task(task: QueryTask, plan: Plan, context: TaskContext) -> TaskResult:
    context.memory_failure_count = task.memory_failure_count
    is_first_fallback = task.memory_failure_count == FALLBACK_FAILURE_COUNT
    context.has_small_duckdb_limit = is_first_fallback and plan.stages[task.stage_index].fallback_sql is not None
    check_suspect_file(task, plan, context)
    with open_pipeline(task, plan, context) as pipeline:
        task = pipeline.task = remove_unread_files(pipeline)
        query = StageQuery(pipeline)
        if (written_positions := find_written_positions(pipeline)) is not None:
            query.omit_positions(written_positions)
        started_at = time.monotonic()
        result = write_stage_output(_read_result(query, context), pipeline.stage.output, pipeline)
        result = close_ledger(result, pipeline, time.monotonic() - started_at - query.seconds)
        pending_checks = _verify_input_files(task, plan, context, pipeline.input_readers)
    result = replace(result, input_row_counts=query.count_input_rows(), pending_checks=pending_checks)
    if query.remainder is not None:
        prefix = KeyRange(task.key_range.start, query.remainder.key_range.start)
        files = tuple(file if file.is_shard else replace(file, key_range=prefix) for file in result.output_files)
        return replace(result, output_files=files, remainder=query.remainder)
    if task.superseded and written_positions is not None:
        return add_superseded_result(result, task.superseded)
    return result


def _read_result(query: StageQuery, context: TaskContext) -> Batches:
    yield from query.read_batches()
    context.report_input_consumed()


def _run_merge_task(task: MergeTask, plan: Plan, context: TaskContext) -> TaskResult:
    exchange = get_written_exchange(plan, task.exchange_index, task)
    with (
        open_session(plan, context) as session,
        open_exchange(exchange, task.exchange_files, task.key_range, session, context) as reader,
    ):
        total_bytes = reader.estimate_size(task.key_range)
        context.counters.expected_progress_bytes = 2 * total_bytes
        sorted_rows = merge_files(reader, context.budget.sort_bytes)
        written = write_sorted_rows(sorted_rows, total_bytes, exchange, context)
    return TaskResult(exchange_file=written.exchange_file)


def _verify_input_files(
    task: QueryTask, plan: Plan, context: TaskContext, readers: Mapping[str, FileReader] | None
) -> tuple[PendingCheck, ...]:
    """An open file checks its own version. The others, and those that have changed, are looked up by path.

    readers is None after an error, when no check is left for later.
    """
    stage_inputs = plan.stages[task.stage_index].inputs
    sources = [plan.sources[each.source_index] for each in stage_inputs if isinstance(each, ScanInput | FetchInput)]
    if any(source.is_replaced_table for source in sources):  # Its files never change.
        return ()
    files = [split.file for splits in task.file_splits.values() for split in splits]
    pending_checks = () if readers is None else list_pending_checks(files, context)
    skipped_paths = list_deferred_paths(pending_checks)
    items = [item for item in (readers or {}).items() if item[0] not in skipped_paths]
    results = run_parallel(lambda item: item[1].is_unchanged(), items, lambda item: item[0])
    skipped_paths.update(itertools.compress((path for path, _ in items), results))
    entry_count = max((source.max_directory_entry_count for source in plan.sources), default=0)
    verify_unchanged(
        [(file.path, file.version) for file in files if file.path not in skipped_paths], context, entry_count
    )
    return pending_checks
