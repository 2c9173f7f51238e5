"""Invents task results that satisfy the row ledger, for uniformly distributed keys."""

import math

import numpy as np
import xxhash

from benchmarks.full_scale.scenarios import Scenario
from partita.model.assignment import Assignment
from partita.model.histogram import encode_histogram
from partita.model.plan import ALL_KEYS, Column, KeyRange, Plan, ScanInput
from partita.model.task import (
    ExchangeFile,
    FileSnapshot,
    MergeTask,
    OutputFile,
    QueryTask,
    RowGroups,
    SnapshotTask,
    TaskMetrics,
    TaskResult,
)
from partita.scheduler.sizing.profile import get_bucket_boundaries

# Measured on examples/generate_crawl.py.
_SURVIVOR_SHARE = 0.64
_OUTPUT_ROW_BYTES = 1950
COMPRESSION_RATIO = 2.2
_STRING_BYTES = {"text": 4300, "url": 60}

_MAX_OUTPUT_FILE_BYTES = 1 << 30
_FOOTER_BYTES = 8
_FOOTER_HASH = xxhash.xxh3_64_hexdigest(bytes(_FOOTER_BYTES))
"""Output files are sparse."""


class ResultModel:
    def __init__(self, plan: Plan, scenario: Scenario) -> None:
        self._plan = plan
        self._scenario = scenario
        self._generator = np.random.default_rng(0)
        self._row_groups: dict[tuple[int, str], RowGroups] = {}

    def build_result(self, assignment: Assignment) -> TaskResult:
        task, attempt_id = assignment.task, assignment.attempt.attempt_id
        if isinstance(task, SnapshotTask):
            snapshots = tuple(self._build_snapshot(task.source_index, file.path) for file in task.files)
            return TaskResult(TaskMetrics(files_opened=len(snapshots)), snapshots=snapshots)
        if isinstance(task, MergeTask):
            row_count = count_rows(task.exchange_files, task.key_range)
            file = self._build_exchange_file(task.exchange_index, attempt_id, row_count, task.key_range)
            metrics = TaskMetrics(shuffle_write_bytes=file.size_bytes, files_opened=len(task.exchange_files))
            return TaskResult(metrics, output_row_count=row_count, exchange_file=file)
        return self._build_query_result(task, attempt_id)

    def _build_row_groups(self, source_index: int) -> RowGroups:
        source, count = self._plan.sources[source_index], self._scenario.row_groups_per_file
        row_counts = (source.estimated_row_count // source.file_count // count,) * count
        sizes = (self._generator.normal(1, 0.04, count) * self._scenario.file_bytes / count).astype(int).tolist()
        return RowGroups.pack(row_counts, sizes)

    def _build_snapshot(self, source_index: int, path: str) -> FileSnapshot:
        """Reuses row groups, because packing them for a hundred workers would delay their heartbeats."""
        footer_hash = xxhash.xxh3_64_hexdigest(path.encode())
        if (key := (source_index, footer_hash[:2])) not in self._row_groups:
            self._row_groups[key] = self._build_row_groups(source_index)
        return FileSnapshot(path, self._scenario.file_bytes, 0, footer_hash, self._row_groups[key])

    def _build_query_result(self, task: QueryTask, attempt_id: str) -> TaskResult:
        stage = self._plan.stages[task.stage_index]
        input_counts = {
            item.relation: count_scanned_rows(task, item.relation)
            if isinstance(item, ScanInput)
            else count_rows(task.exchange_files[item.relation], task.key_range)
            for item in stage.inputs
        }
        row_count = int(input_counts[stage.inputs[0].relation] * (_SURVIVOR_SHARE if len(stage.inputs) > 1 else 1))
        open_count = sum(map(len, (*task.file_splits.values(), *task.exchange_files.values())))
        if (index := stage.output_exchange_index) is None:
            files = build_output_files(attempt_id, row_count, task.key_range)
            return TaskResult(TaskMetrics(files_opened=open_count), input_counts, row_count, output_files=files)
        file = self._build_exchange_file(index, attempt_id, row_count, ALL_KEYS)
        boundaries = get_bucket_boundaries(self._plan.exchanges[index].bucket_count).clip(0, file.key_range.end)
        sizes = np.diff(boundaries) * (file.size_bytes * COMPRESSION_RATIO / file.key_range.end)
        metrics = TaskMetrics(shuffle_write_bytes=file.size_bytes, files_opened=open_count)
        histogram = encode_histogram(sizes.astype(np.int64), {})
        return TaskResult(metrics, input_counts, row_count, exchange_file=file, histogram=histogram)

    def _build_exchange_file(self, index: int, attempt_id: str, row_count: int, key_range: KeyRange) -> ExchangeFile:
        exchange = self._plan.exchanges[index]
        if exchange.kind == "position":
            row_group_count = self._scenario.file_count * self._scenario.row_groups_per_file
            key_range = KeyRange(key_range.start, min(key_range.end, row_group_count))
        size_bytes = int(row_count * (4 + sum(map(_get_width, exchange.columns))) / COMPRESSION_RATIO)
        checksum = xxhash.xxh3_128_hexdigest(f"{row_count} {key_range}".encode())
        return ExchangeFile(f"{attempt_id}-0.exchange", size_bytes, checksum, row_count, key_range)


def _get_width(column: Column) -> int:
    default_bytes = 4 if column.type in ("INTEGER", "UINTEGER", "FLOAT") else 8
    return next((width for prefix, width in _STRING_BYTES.items() if column.name.startswith(prefix)), default_bytes)


def count_scanned_rows(task: QueryTask, relation: str) -> int:
    splits = task.file_splits[relation]
    return sum(sum(split.file.row_group_row_counts[split.row_group_start : split.row_group_end]) for split in splits)


def count_rows(files: tuple[ExchangeFile, ...], key_range: KeyRange) -> int:
    """Adjacent key ranges get exactly the rows of their union."""
    row_count = 0
    for file in files:
        start, width = file.key_range.start, file.key_range.end - file.key_range.start
        if -width < start - key_range.start and start < key_range.end:
            row_count += min(key_range.end - start, width) * file.row_count // width
            row_count -= max(key_range.start - start, 0) * file.row_count // width
    return row_count


def build_output_files(attempt_id: str, row_count: int, key_range: KeyRange) -> tuple[OutputFile, ...]:
    file_count = max(math.ceil(row_count * _OUTPUT_ROW_BYTES / _MAX_OUTPUT_FILE_BYTES), 1)
    row_counts = [(row_count + index) // file_count for index in range(file_count)]
    return tuple(
        OutputFile(
            f"{attempt_id}-{index}.output",
            count * _OUTPUT_ROW_BYTES + _FOOTER_BYTES,
            "0" * 16,
            _FOOTER_HASH,
            count,
            key_range,
            footer_bytes=_FOOTER_BYTES,
        )
        for index, count in enumerate(row_counts)
    )
