"""Invents the results of a refresh's steps. Added and deleted rows are spread over all files, which costs most."""

import numpy as np
from msgspec.structs import replace

from benchmarks.full_scale.results import ResultModel, build_output_files, count_rows, count_scanned_rows
from benchmarks.full_scale.scenarios import Scenario
from partita.execution.scan.snapshot_task import snapshot_files
from partita.model.assignment import Assignment
from partita.model.histogram import encode_histogram
from partita.model.plan import ALL_KEYS, KeyRange, PlannedJob, ScanInput
from partita.model.table import CHANGES_DIRECTORY, FileChange
from partita.model.task import QueryTask, SnapshotTask, TaskMetrics, TaskResult

_DELETED_SHARE = 0.005


def build_result_model(job: PlannedJob, scenario: Scenario) -> ResultModel:
    table = job.plan.sink.table
    return RefreshModel(job, scenario) if table and table.operation == "refresh" else ResultModel(job.plan, scenario)


class RefreshModel(ResultModel):
    def __init__(self, job: PlannedJob, scenario: Scenario) -> None:
        super().__init__(job.plan, scenario)
        row_starts = np.cumsum([0, *(file.table_file.row_count for file in job.listings[-1])])
        row_group_count = scenario.file_count * scenario.row_groups_per_file
        self._first_source_keys = np.rint(row_starts / row_starts[-1] * row_group_count).astype(int)
        """Of each file of the table, and then the end of the source."""

    def build_result(self, assignment: Assignment) -> TaskResult:
        if isinstance(task := assignment.task, SnapshotTask) and task.files[0].table_file:  # It reads no file.
            return TaskResult(TaskMetrics(), snapshots=snapshot_files(task, self._plan, None)[0])
        return super().build_result(assignment)

    def _build_query_result(self, task: QueryTask, attempt_id: str) -> TaskResult:
        stage, keys = self._plan.stages[task.stage_index], task.key_range
        if stage.sql:
            return super()._build_query_result(task, attempt_id)
        counts = {
            name: count_rows(files, ALL_KEYS if name == "files" else keys)
            for name, files in task.exchange_files.items()
        }
        if isinstance(scan := stage.inputs[0], ScanInput):
            counts[scan.relation] = count_scanned_rows(task, scan.relation)
        table_splits = task.file_splits.get("table") or task.file_splits.get("deleted") or ()
        metrics = TaskMetrics(files_opened=sum(map(len, (table_splits, *task.exchange_files.values()))))
        match stage.strategy.step:
            case "identify_files":
                row_count, key_range = sum(not s.row_group_start for s in task.file_splits["source"]), KeyRange(0, 1)
            case "locate_rows":
                start, end = self._first_source_keys.take([keys.start, keys.end], mode="clip").tolist()
                row_count, key_range = counts["table"], KeyRange(min(start, max(end - 1, 0)), max(end, 1))
            case "find_added":
                row_count, key_range = counts["selected"] - _count_reused_rows(counts), keys
            case "find_deleted":
                start, end = self._first_source_keys[:-1].searchsorted([keys.start + 1, keys.end]).tolist()
                row_count, key_range = counts["stored"] - _count_reused_rows(counts), KeyRange(start - 1, end)
            case "update_files":
                indexes, files = (split.first_routing_key for split in table_splits), task.exchange_files["deleted"]
                changes = tuple(FileChange(i, count_rows(files, KeyRange(i, i + 1)), 1, 8) for i in indexes)
                (file,) = build_output_files(attempt_id, len(changes), keys)
                file = replace(file, partition_directory=CHANGES_DIRECTORY, file_changes=changes)
                return TaskResult(metrics, counts, len(changes), output_files=(file,))
        file = self._build_exchange_file(stage.output_exchange_index, attempt_id, row_count, key_range)
        metrics = replace(metrics, shuffle_write_bytes=file.size_bytes)
        histogram = encode_histogram(np.array([file.size_bytes]), {})
        return TaskResult(metrics, counts, row_count, exchange_file=file, histogram=histogram)


def _count_reused_rows(counts: dict[str, int]) -> int:
    return int(min(counts["selected"], counts["stored"]) * (1 - _DELETED_SHARE))
