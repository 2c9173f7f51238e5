"""Invents the results of a refresh. Added rows are in the new files, and as many become stale, in all table files."""

import time
from pathlib import Path

from msgspec.structs import replace

from benchmarks.full_scale.results import VECTOR_BYTES, ResultModel, build_output_files
from benchmarks.full_scale.scenarios import Scenario
from partita.execution.scan.snapshot_task import snapshot_files
from partita.model.assignment import Assignment
from partita.model.plan import ROUTING_KEY_COUNT, KeyRange, PlannedJob, TableSink, TableUpdate
from partita.model.table import CHANGES_DIRECTORY, FileChange, TableFile
from partita.model.task import FileSnapshot, QueryTask, RowGroups, SnapshotBlock, SnapshotTask, TaskMetrics, TaskResult


def build_result_model(job: PlannedJob, scenario: Scenario, night: int, job_directory: Path) -> ResultModel:
    if isinstance(job.plan.sink, TableSink) and job.plan.sink.table.operation == "refresh":
        return RefreshModel(job, scenario, scenario.count_elapsed_nights(night), job_directory)
    assert night == 1, job.plan.notes
    return ResultModel(job.plan, scenario, job_directory)


class RefreshModel(ResultModel):
    def __init__(self, job: PlannedJob, scenario: Scenario, night_count: int, job_directory: Path) -> None:
        super().__init__(job.plan, scenario, job_directory)
        (self._stale_input,) = next(stage.inputs for stage in job.plan.stages if stage.strategy == TableUpdate())
        self._night_count = night_count
        self._added_share = night_count * scenario.new_file_count / scenario.file_count
        table_files = [file.table_file for file in job.listings[self._stale_input.source_index]]
        self._added_count = int(sum(file.live_row_count for file in table_files) * self._added_share)
        self._stale_count = sum(map(self._count_stale_rows, table_files))

    def build_result(self, assignment: Assignment) -> TaskResult:
        if isinstance(task := assignment.task, SnapshotTask) and task.source_index == self._plan.kept_source_index:
            empty, now = RowGroups.pack([], []), int(time.time())
            snapshots = tuple(FileSnapshot(file.path, 0, "", "", empty, checked_at=now) for file in task.files)
            return TaskResult(TaskMetrics(files_opened=len(snapshots)), snapshots=SnapshotBlock.pack(snapshots))
        if isinstance(task, SnapshotTask) and next(iter(task.files)).table_file:  # It reads no file.
            return TaskResult(TaskMetrics(), snapshots=snapshot_files(task, self._plan, None).snapshots)
        result = super().build_result(assignment)
        if isinstance(task, SnapshotTask):  # It opens the catalog and the new files.
            return replace(result, metrics=TaskMetrics(files_opened=2 + round(len(task.files) * self._added_share)))
        return result

    def _count_stale_rows(self, file: TableFile) -> int:
        """The difference includes the rows that earlier nights deleted."""
        return file.deleted_row_count + int(file.live_row_count * self._added_share)

    def _build_query_result(self, task: QueryTask, attempt_id: str) -> TaskResult:
        if self._plan.stages[task.stage_index].strategy != TableUpdate():
            result = super()._build_query_result(task, attempt_id)
            return self._add_stale_rows(result, task, attempt_id) if len(task.exchange_files) > 1 else result
        name, changes, rewritten_count = self._stale_input.relation, [], 0
        table_files = {split.first_routing_key: split.file.table_file for split in task.file_splits[name]}
        for index, file in table_files.items():
            stale_count = self._count_stale_rows(file)
            changes.append(FileChange(index, stale_count, None if file.is_compacted else 1, VECTOR_BYTES))
            rewritten_count += (file.row_count - stale_count) * file.is_compacted
        (vector_file,) = build_output_files(f"{attempt_id}-vectors", len(changes), task.key_range)
        files = (replace(vector_file, partition_directory=CHANGES_DIRECTORY, file_changes=tuple(changes)),)
        if rewritten_count:
            tag = self.sink.table.row_layout.keyed_file_tag
            files = (*build_output_files(attempt_id, rewritten_count, task.key_range, tag), *files)
        locations = {file.deletion_vector.path_or_inline_dv for file in table_files.values() if file.deletion_vector}
        open_count = len(locations) + sum(file.is_compacted for file in table_files.values())
        return TaskResult(
            TaskMetrics(files_opened=open_count + len(task.exchange_files[name])),
            {name: sum(change.deleted_row_count for change in changes)},
            len(changes) + rewritten_count,
            output_files=files,
        )

    def _add_stale_rows(self, result: TaskResult, task: QueryTask, attempt_id: str) -> TaskResult:
        row_count = _count_range_rows(self._stale_count, task.key_range)
        written = self._build_exchange(self._stale_input.exchange_index, f"{attempt_id}-stale", row_count)
        size_bytes = result.metrics.shuffle_write_bytes + written.file.size_bytes
        return replace(
            result,
            metrics=replace(result.metrics, shuffle_write_bytes=size_bytes),
            output_row_count=result.output_row_count + row_count,
            further_exchanges=(written,),
        )

    def _count_output_rows(self, task: QueryTask, input_counts: list[int]) -> int:
        return _count_range_rows(self._added_count, task.key_range) if len(input_counts) > 1 else input_counts[0]

    def _count_selected_rows(self, task: QueryTask, input_counts: dict[str, int]) -> int:
        """Only the comparison has several inputs. Its last is the table."""
        *other_counts, stored_count = input_counts.values()
        added_count, stale_count = (
            _count_range_rows(n, task.key_range) for n in (self._added_count, self._stale_count)
        )
        return stored_count + added_count - stale_count if other_counts else 0

    def _get_position_range(self, exchange_index: int) -> KeyRange:
        if exchange_index == self._stale_input.exchange_index:
            return KeyRange(0, self._plan.sources[self._stale_input.source_index].file_count)
        end = super()._get_position_range(exchange_index).end
        return KeyRange(end - self._scenario.new_file_count * self._scenario.row_groups_per_file, end)


def _count_range_rows(row_count: int, key_range: KeyRange) -> int:
    return key_range.end * row_count // ROUTING_KEY_COUNT - key_range.start * row_count // ROUTING_KEY_COUNT
