"""Invents the results of a refresh. Added rows are in the new files, and stale rows in all files of the table."""

from pathlib import Path

from msgspec.structs import replace

from benchmarks.full_scale.results import ResultModel, build_output_files, count_rows
from benchmarks.full_scale.scenarios import Scenario
from partita.execution.scan.snapshot_task import snapshot_files
from partita.model.assignment import Assignment
from partita.model.plan import KeyRange, Plan, TableSink, TableUpdate
from partita.model.table import CHANGES_DIRECTORY, FileChange
from partita.model.task import QueryTask, SnapshotTask, TaskMetrics, TaskResult

_STALE_SHARE_PER_NIGHT = 0.005


def build_result_model(plan: Plan, scenario: Scenario, night: int, job_directory: Path) -> ResultModel:
    if isinstance(plan.sink, TableSink) and plan.sink.table.operation == "refresh":
        return RefreshModel(plan, scenario, night, job_directory)
    assert night == 1, plan.notes
    return ResultModel(plan, scenario, job_directory)


class RefreshModel(ResultModel):
    def __init__(self, plan: Plan, scenario: Scenario, night: int, job_directory: Path) -> None:
        super().__init__(plan, scenario, job_directory)
        self._added_share = scenario.new_file_count / scenario.file_count
        self._stale_share = _STALE_SHARE_PER_NIGHT * (night - 1)
        (self._stale_input,) = next(stage.inputs for stage in plan.stages if stage.strategy == TableUpdate())

    def build_result(self, assignment: Assignment) -> TaskResult:
        if isinstance(task := assignment.task, SnapshotTask) and task.files[0].table_file:  # It reads no file.
            return TaskResult(TaskMetrics(), snapshots=snapshot_files(task, self._plan, None)[0])
        result = super().build_result(assignment)
        if isinstance(task, SnapshotTask):  # It opens the catalog and the new files.
            return replace(result, metrics=TaskMetrics(files_opened=2 + round(len(task.files) * self._added_share)))
        return result

    def _build_query_result(self, task: QueryTask, attempt_id: str) -> TaskResult:
        if self._plan.stages[task.stage_index].strategy != TableUpdate():
            return super()._build_query_result(task, attempt_id)
        name = self._stale_input.relation
        indexes, files = [split.first_routing_key for split in task.file_splits[name]], task.exchange_files[name]
        changes = tuple(FileChange(index, count_rows(files, KeyRange(index, index + 1)), 1, 8) for index in indexes)
        (file,) = build_output_files(attempt_id, len(changes), task.key_range)
        file = replace(file, partition_directory=CHANGES_DIRECTORY, file_changes=changes)
        metrics = TaskMetrics(files_opened=len(indexes) + len(files))
        return TaskResult(metrics, {name: count_rows(files, task.key_range)}, len(changes), output_files=(file,))

    def _count_output_rows(self, task: QueryTask, input_counts: list[int]) -> int:
        stage = self._plan.stages[task.stage_index]
        difference_share = self._added_share + self._stale_share
        if len(input_counts) > 1:  # The comparison, whose last input is the table.
            return int(input_counts[-1] * difference_share)
        if task.file_splits:
            return input_counts[0]
        (files,) = task.exchange_files.values()
        stale_files = [replace(f, row_count=int(f.row_count * self._stale_share / difference_share)) for f in files]
        stale_count = count_rows(stale_files, task.key_range)
        is_stale = stage.output_exchange_index == self._stale_input.exchange_index
        return stale_count if is_stale else input_counts[0] - stale_count

    def _count_selected_rows(self, task: QueryTask, input_counts: dict[str, int], row_count: int) -> int:
        """Over all stages, this sums to the stored rows, plus the added ones, less the stale ones."""
        if len(input_counts) > 1:
            return list(input_counts.values())[-1] - row_count
        is_stale = self._plan.stages[task.stage_index].output_exchange_index == self._stale_input.exchange_index
        return 0 if task.file_splits or is_stale else 2 * row_count

    def _get_position_range(self, exchange_index: int) -> KeyRange:
        if exchange_index == self._stale_input.exchange_index:
            return KeyRange(0, self._plan.sources[self._stale_input.source_index].file_count)
        end = super()._get_position_range(exchange_index).end
        return KeyRange(end - self._scenario.new_file_count * self._scenario.row_groups_per_file, end)
