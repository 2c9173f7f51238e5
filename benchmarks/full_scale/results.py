"""Invents task results that satisfy the row ledger, for uniformly distributed keys."""

import math
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from benchmarks.full_scale.roofline import compute_task_seconds
from benchmarks.full_scale.scenarios import Scenario
from partita.execution.exchange.group_result import combine_results
from partita.model.assignment import Assignment
from partita.model.histogram import encode_histogram
from partita.model.ledger import RowSetChecksum
from partita.model.plan import ALL_KEYS, Column, FetchInput, KeyRange, Plan, ScanInput, TableSink
from partita.model.position_map import decode_map
from partita.model.task import (
    BundleEntry,
    CompactionTask,
    CopyTask,
    ExchangeFile,
    FileSnapshot,
    GroupCleanup,
    GroupCommit,
    MergeTask,
    OutputFile,
    QueryTask,
    RowGroups,
    SnapshotBlock,
    SnapshotTask,
    Task,
    TaskMetrics,
    TaskResult,
    WrittenExchange,
    hash_checksums,
)
from partita.scheduler.sizing.profile import get_bucket_boundaries
from partita.storage.delta.deletion_vectors import FILE_HEADER, frame_bitmap
from partita.storage.records import unframe_payload
from partita.storage.state.runs import COVERED_FILE, RunManifest

# Measured on examples/generate_crawl.py.
_SURVIVOR_SHARE = 0.64
_OUTPUT_ROW_BYTES = 1950
COMPRESSION_RATIO = 3.0
_STRING_BYTES = {"text": 4300, "url": 60}

_MAX_OUTPUT_FILE_BYTES = 1 << 30
_FOOTER = bytes(4) + b"PAR1"
_SPARSE_FOOTER = bytes(len(_FOOTER))
"""Only a table checks the magic number, which takes a page for each file: 3.5 GB at a petabyte."""
VECTOR_BYTES = 8


class ResultModel:
    def __init__(self, plan: Plan, scenario: Scenario, job_directory: Path) -> None:
        self._job_directory = job_directory
        self._live_row_counts: dict[str, int] = {}
        self._plan = plan
        self.sink = plan.sink
        self._footer = _FOOTER if isinstance(plan.sink, TableSink) else _SPARSE_FOOTER
        self._scenario = scenario
        self._generator = np.random.default_rng(0)
        self._row_groups: dict[tuple[int, str], RowGroups] = {}

    def build_result(self, assignment: Assignment) -> TaskResult:
        task, attempt_id = assignment.task, assignment.attempt.attempt_id
        task = task.unpack_splits() if isinstance(task, QueryTask) else task
        if isinstance(task, SnapshotTask):
            snapshots = tuple(self._build_snapshot(task.source_index, file.path) for file in task.files)
            return TaskResult(TaskMetrics(files_opened=len(snapshots)), snapshots=SnapshotBlock.pack(snapshots))
        if isinstance(task, MergeTask):
            row_count, metrics = self._read_files(task.exchange_files, task.key_range)
            file = self._build_exchange_file(task.exchange_index, attempt_id, row_count, task.key_range)
            metrics = replace(metrics, shuffle_write_bytes=file.size_bytes)
            return TaskResult(metrics, output_row_count=row_count, exchange_file=file)
        if isinstance(task, CopyTask):  # One local file stands for all, which spares each merge their row counts.
            row_count, metrics = self._read_files(task.exchange_files, key_range := task.key_range)
            start = max(key_range.start, min(file.key_range.start for file in task.exchange_files))
            end = min(key_range.end, max(file.key_range.end for file in task.exchange_files))
            file = ExchangeFile(attempt_id, metrics.shuffle_read_bytes, "", row_count, KeyRange(start, end))
            return TaskResult(metrics, group_files=(file,))
        if isinstance(task, GroupCommit):
            return combine_results(task, self._plan)
        if isinstance(task, GroupCleanup):
            return TaskResult()
        if isinstance(task, CompactionTask):
            first_file, row_count = task.output_files[0], sum(file.row_count for file in task.output_files)
            files = build_output_files(attempt_id, row_count, first_file.key_range, first_file.tag, self._footer)
            return TaskResult(
                TaskMetrics(files_opened=len(task.output_files)),
                {},
                row_count,
                output_files=files,
                replaced_files_hash=hash_checksums(task.output_files),
            )
        return self._build_query_result(task, attempt_id)

    def compute_duration(self, task: Task, result: TaskResult) -> float:
        scenario = self._scenario
        if isinstance(task, GroupCommit | GroupCleanup):
            result = TaskResult()
        is_fetch = isinstance(task, QueryTask) and self._plan.stages[task.stage_index].writes_output
        if is_fetch and scenario.output_task_seconds:
            return scenario.output_task_seconds
        if scenario.fetch_stage_seconds is None or not is_fetch:
            return scenario.task_seconds or compute_task_seconds(result)
        count = sum(s.row_group_end - s.row_group_start for splits in task.file_splits.values() for s in splits)
        share = count / (scenario.file_count * scenario.row_groups_per_file)
        return share * scenario.worker_count * scenario.slot_count * scenario.fetch_stage_seconds / scenario.time_scale

    def _read_files(self, files: tuple[ExchangeFile, ...], key_range: KeyRange) -> tuple[int, TaskMetrics]:
        """Also returns the live rows. Counting them takes most of a merge's CPU time, so it is not repeated."""
        row_count = count_rows(files, key_range)
        has_masks = any(file.position_map for file in files)
        return self._count_live_rows(files, key_range) if has_masks else row_count, _measure_reads(files, row_count)

    def _count_live_rows(self, files: tuple[ExchangeFile, ...], key_range: KeyRange) -> int:
        for file in files:
            if file.position_map and file.path not in self._live_row_counts:
                self._distribute_live_rows(file)
        live_files = [replace(f, row_count=self._live_row_counts[f.path]) if f.position_map else f for f in files]
        return count_rows(live_files, key_range)

    def _distribute_live_rows(self, file: ExchangeFile) -> None:
        """Applies the job's map to the run's source files, and spreads their rows over its exchange files."""
        run_path, reference = file.path.rpartition("/")[0], file.position_map
        content = unframe_payload(run_path, (self._job_directory / run_path / "manifest").read_bytes())
        manifest = msgspec.msgpack.decode(content, type=RunManifest)
        covered_files = np.frombuffer(manifest.covered_files, COVERED_FILE)
        position_map = decode_map((self._job_directory / reference.path).read_bytes(), reference.run_index)
        _, is_kept = position_map.translate_positions(covered_files["first_key"].astype(np.uint64) << np.uint64(32))
        live_count, total_count = int(covered_files["row_count"][is_kept].sum()), int(covered_files["row_count"].sum())
        for item in manifest.exchange_files:
            row_count = self._live_row_counts[f"{run_path}/{item.path}"] = item.row_count * live_count // total_count
            live_count, total_count = live_count - row_count, total_count - item.row_count

    def _count_output_rows(self, task: QueryTask, input_counts: list[int]) -> int:
        return int(input_counts[0] * (_SURVIVOR_SHARE if len(input_counts) > 1 else 1))

    def _count_selected_rows(self, task: QueryTask, input_counts: dict[str, int]) -> int:
        return 0

    def _get_position_range(self, exchange_index: int) -> KeyRange:
        return KeyRange(0, self._scenario.file_count * self._scenario.row_groups_per_file)

    def _get_file_bytes(self, source_index: int) -> int:
        source = self._plan.sources[source_index]
        return source.estimated_bytes // source.file_count

    def _build_row_groups(self, source_index: int) -> RowGroups:
        source, count = self._plan.sources[source_index], self._scenario.row_groups_per_file
        row_counts = (source.estimated_row_count // source.file_count // count,) * count
        sizes = (
            (self._generator.normal(1, 0.04, count) * self._get_file_bytes(source_index) / count).astype(int).tolist()
        )
        return RowGroups.pack(row_counts, sizes)

    def _build_snapshot(self, source_index: int, path: str) -> FileSnapshot:
        """Reuses row groups, because packing them for a hundred workers would delay their heartbeats."""
        footer_hash = xxhash.xxh3_64_hexdigest(path.encode())
        if (key := (source_index, footer_hash[:2])) not in self._row_groups:
            self._row_groups[key] = self._build_row_groups(source_index)
        return FileSnapshot(path, self._get_file_bytes(source_index), "", footer_hash, self._row_groups[key])

    def _build_query_result(self, task: QueryTask, attempt_id: str) -> TaskResult:
        stage = self._plan.stages[task.stage_index]
        input_counts = {
            item.relation: sum(_count_scanned_rows(task).values())
            if isinstance(item, ScanInput)
            else self._count_live_rows(task.exchange_files[item.relation], task.key_range)
            for item in stage.inputs
        }
        row_count = self._count_output_rows(task, list(input_counts.values()))
        read_files = [file for files in task.exchange_files.values() for file in files]
        metrics = _measure_reads(read_files, count_rows(read_files, task.key_range))
        first_key = (
            self._get_position_range(item.exchange_index).start
            if isinstance(item := stage.inputs[0], FetchInput)
            else 0
        )
        open_count = sum(s.first_routing_key >= first_key for splits in task.file_splits.values() for s in splits)
        metrics = replace(metrics, files_opened=metrics.files_opened + open_count)
        if (index := stage.output_exchange_index) is None:
            layout = self._plan.sink.table.row_layout if isinstance(self._plan.sink, TableSink) else None
            tag = layout.keyed_file_tag if layout else ""
            files = build_output_files(attempt_id, row_count, task.key_range, tag, self._footer)
            return TaskResult(metrics, input_counts, row_count, output_files=files)
        written = self._build_exchange(index, attempt_id, row_count)
        if task.bundle_path:
            written = replace(written, file=replace(written.file, bundle_entry=BundleEntry(task.bundle_path, 0)))
        return TaskResult(
            replace(metrics, shuffle_write_bytes=written.file.size_bytes),
            input_counts,
            row_count,
            step_metrics=np.array([self._count_selected_rows(task, input_counts), *[0] * 7], "<i8").tobytes(),
            exchange_file=written.file,
            histogram=written.histogram,
            file_row_checksums={key: RowSetChecksum(count) for key, count in _count_scanned_rows(task).items()}
            if stage.retention
            else {},
        )

    def _build_exchange(self, index: int, attempt_id: str, row_count: int) -> WrittenExchange:
        file, exchange = self._build_exchange_file(index, attempt_id, row_count, ALL_KEYS), self._plan.exchanges[index]
        start, end = file.key_range.start, file.key_range.end
        boundaries = get_bucket_boundaries(exchange.bucket_count, exchange.key_count).clip(start, end)
        sizes = np.diff(boundaries) * (file.size_bytes * COMPRESSION_RATIO / (end - start))
        return WrittenExchange(file, encode_histogram(sizes.astype(np.int64), {}))

    def _build_exchange_file(self, index: int, attempt_id: str, row_count: int, key_range: KeyRange) -> ExchangeFile:
        exchange = self._plan.exchanges[index]
        if exchange.kind == "position":
            positions = self._get_position_range(index)
            key_range = KeyRange(max(key_range.start, positions.start), min(key_range.end, positions.end))
        size_bytes = int(row_count * (4 + sum(map(_get_width, exchange.columns))) / COMPRESSION_RATIO)
        checksum = xxhash.xxh3_128_hexdigest(f"{row_count} {key_range}".encode())
        return ExchangeFile(f"{attempt_id}-0.exchange", size_bytes, checksum, row_count, key_range)


def _get_width(column: Column) -> int:
    default_bytes = 4 if column.type in ("INTEGER", "UINTEGER", "FLOAT") else 8
    return next((width for prefix, width in _STRING_BYTES.items() if column.name.startswith(prefix)), default_bytes)


def _count_scanned_rows(task: QueryTask) -> dict[int, int]:
    """By the first routing key of each file."""
    (splits,) = task.file_splits.values()
    return {s.first_routing_key: sum(s.file.row_group_row_counts[s.row_group_start : s.row_group_end]) for s in splits}


def _measure_reads(files: Sequence[ExchangeFile], row_count: int) -> TaskMetrics:
    row_bytes = sum([file.size_bytes for file in files]) / max(sum([file.row_count for file in files]), 1)
    return TaskMetrics(shuffle_read_bytes=int(row_count * row_bytes), files_opened=len(files))


def count_rows(files: Sequence[ExchangeFile], key_range: KeyRange) -> int:
    """Adjacent key ranges get exactly the rows of their union."""
    row_count, first_key, end_key = 0, key_range.start, key_range.end
    for file in files:
        start, end, count = file.key_range.start, file.key_range.end, file.row_count
        if first_key < end and start < end_key:
            row_count += (end_key - start) * count // (end - start) if end_key < end else count
            row_count -= (first_key - start) * count // (end - start) if first_key > start else 0
    return row_count


def build_output_files(
    attempt_id: str, row_count: int, key_range: KeyRange, tag: str = "", footer: bytes = _FOOTER
) -> tuple[OutputFile, ...]:
    file_count = max(math.ceil(row_count * _OUTPUT_ROW_BYTES / _MAX_OUTPUT_FILE_BYTES), 1)
    row_counts = [(row_count + index) // file_count for index in range(file_count)]
    return tuple(
        OutputFile(
            f"{attempt_id}-{index}.output",
            count * _OUTPUT_ROW_BYTES + len(_FOOTER),
            "0" * 16,
            xxhash.xxh3_64_hexdigest(footer),
            count,
            key_range,
            footer_bytes=len(_FOOTER),
            tag=tag,
        )
        for index, count in enumerate(row_counts)
    )


def write_sparse_file(directory: str, file: OutputFile | ExchangeFile) -> None:
    """An output file gets the bytes that the commit of a table checks: its footer, and a deletion vector's checksum."""
    with open(f"{directory}/{file.path}", "wb", buffering=0) as stream:
        stream.truncate(file.size_bytes)
        if isinstance(file, OutputFile) and file.footer_hash == xxhash.xxh3_64_hexdigest(_FOOTER):
            stream.write(FILE_HEADER + frame_bitmap(bytes(VECTOR_BYTES)) if file.file_changes else b"")
            stream.seek(file.size_bytes - len(_FOOTER))
            stream.write(_FOOTER)
