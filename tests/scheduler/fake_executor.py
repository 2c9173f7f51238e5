"""Executes tasks over integer rows, so that a test can compare the committed output with the input."""

import json
import random
import struct
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import xxhash

from partita.model.errors import UnreadableFileError
from partita.model.ledger import RowSetChecksum
from partita.model.plan import ALL_KEYS, ROUTING_KEY_COUNT, ExchangeInput, FetchInput, KeyRange, Plan
from partita.model.task import (
    CompactionTask,
    ExchangeFile,
    FileSnapshot,
    KeyHistogram,
    MergeTask,
    OutputFile,
    QueryTask,
    RowGroups,
    SnapshotBlock,
    SnapshotTask,
    Task,
    TaskMetrics,
    TaskResult,
    hash_checksums,
)
from tests.scheduler.plans import ROW_BYTES

ROWS_PER_ROW_GROUP = 10
KeyedRows = list[tuple[int, int]]


def hash_row(exchange_index: int, row: int) -> int:
    return xxhash.xxh32_intdigest(f"{exchange_index}/{row}".encode())


@dataclass
class FakeExecutor:
    """Row r lies in row group r // ROWS_PER_ROW_GROUP of the only source."""

    plan: Plan
    job_directory: Path
    row_groups_per_file: int
    route_row: Callable[[int, int], int] = hash_row
    is_deterministic: bool = True
    """If False, each attempt's file has a different checksum."""

    def execute_task(self, task: Task, attempt_id: str) -> TaskResult:
        if isinstance(task, SnapshotTask):
            counts = (ROWS_PER_ROW_GROUP,) * self.row_groups_per_file
            sizes = tuple(count * ROW_BYTES for count in counts)
            snapshots = tuple(
                FileSnapshot(file.path, sum(sizes), "", "footer", RowGroups.pack(counts, sizes)) for file in task.files
            )
            return TaskResult(TaskMetrics(), snapshots=SnapshotBlock.pack(snapshots))
        if isinstance(task, MergeTask):
            rows = self._read_rows(task.exchange_files, task.key_range)
            metrics = TaskMetrics(files_opened=len(task.exchange_files))
            return TaskResult(metrics, output_row_count=len(rows), exchange_file=self._write_rows(rows, attempt_id))
        if isinstance(task, CompactionTask):
            rows = [row for file in task.output_files for row in self._read_file(file.path)]
            files = tuple(self._write_output(rows, file.key_range, attempt_id) for file in task.output_files[:1])
            return TaskResult(
                TaskMetrics(),
                output_row_count=len(rows),
                output_files=files,
                replaced_files_hash=hash_checksums(task.output_files),
            )
        return self._execute_query(task, attempt_id)

    def _execute_query(self, task: QueryTask, attempt_id: str) -> TaskResult:
        stage = self.plan.stages[task.stage_index]
        inputs: dict[str, list[int]] = {}
        for item in stage.inputs:
            scanned_rows = [
                (split.first_routing_key + row_group) * ROWS_PER_ROW_GROUP + index
                for split in task.file_splits.get(item.relation, ())
                for row_group in range(split.row_group_start, split.row_group_end)
                for index in range(ROWS_PER_ROW_GROUP)
            ]
            inputs[item.relation] = scanned_rows
            if isinstance(item, ExchangeInput | FetchInput):
                key_range = ALL_KEYS if isinstance(item, ExchangeInput) and item.is_broadcast else task.key_range
                inputs[item.relation] = [
                    row for _, row in self._read_rows(task.exchange_files[item.relation], key_range)
                ]
            if isinstance(item, FetchInput):
                assert set(inputs[item.relation]) <= set(scanned_rows)
        rows = inputs[stage.inputs[0].relation]
        metrics = TaskMetrics(files_opened=sum(map(len, task.exchange_files.values())))
        counts = {relation: len(input_rows) for relation, input_rows in inputs.items()}
        if (index := stage.output_exchange_index) is None:
            file = self._write_output(rows, task.key_range, attempt_id)
            return TaskResult(metrics, counts, len(rows), output_files=(file,))
        keyed_rows = [(self._compute_key(index, row), row) for row in rows]
        histogram = _build_histogram(keyed_rows, self.plan.exchanges[index].bucket_count)
        file_counts = Counter(row // ROWS_PER_ROW_GROUP // self.row_groups_per_file for row in rows if stage.retention)
        row_checksums = {
            index * self.row_groups_per_file: RowSetChecksum(count) for index, count in file_counts.items()
        }
        return TaskResult(
            metrics, counts, len(rows), (), self._write_rows(keyed_rows, attempt_id), histogram, row_checksums
        )

    def _compute_key(self, exchange_index: int, row: int) -> int:
        kind = self.plan.exchanges[exchange_index].kind
        if kind == "single":
            return 0
        return row // ROWS_PER_ROW_GROUP if kind == "position" else self.route_row(exchange_index, row)

    def _read_rows(self, files: tuple[ExchangeFile, ...], key_range: KeyRange) -> KeyedRows:
        rows = [row for file in files for row in self._read_file(file.path)]
        return [(key, row) for key, row in rows if key_range.start <= key < key_range.end]

    def _read_file(self, path: str) -> list:
        try:
            return json.loads((self.job_directory / path).read_text())
        except FileNotFoundError:
            raise UnreadableFileError(path, "it is missing") from None

    def _write_output(self, rows: list[int], key_range: KeyRange, attempt_id: str) -> OutputFile:
        text = json.dumps(rows if self.is_deterministic else random.Random(attempt_id).sample(rows, len(rows)))
        size_bytes = (self.job_directory / attempt_id).write_text(text)
        checksum = xxhash.xxh3_64_hexdigest(text.encode())
        return OutputFile(attempt_id, size_bytes, checksum, checksum, len(rows), key_range, footer_bytes=size_bytes)

    def _write_rows(self, rows: KeyedRows, attempt_id: str) -> ExchangeFile | None:
        if not rows:
            return None
        text = json.dumps(sorted(rows))
        (self.job_directory / attempt_id).write_text(text)
        checksum = xxhash.xxh64_hexdigest((text if self.is_deterministic else attempt_id).encode())
        return ExchangeFile(attempt_id, len(text), checksum, len(rows), KeyRange(min(rows)[0], max(rows)[0] + 1))


def _build_histogram(rows: KeyedRows, bucket_count: int) -> KeyHistogram:
    buckets = Counter(key * bucket_count // ROUTING_KEY_COUNT for key, _ in rows)
    return KeyHistogram(
        struct.pack(f"<{len(buckets)}I", *buckets),
        struct.pack(f"<{len(buckets)}Q", *(count * ROW_BYTES for count in buckets.values())),
        {key: count * ROW_BYTES for key, count in Counter(key for key, _ in rows).items() if count > 1},
    )
