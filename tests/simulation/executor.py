"""Stands in for partita.execution: runs a task of a Workload, reading and writing files through Storage."""

import bisect
import itertools
import random
import struct
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress

import msgspec
import numpy as np
import xxhash

from partita.execution.exchange.group_result import combine_results
from partita.model.errors import BadFileError, IntermediateFileError
from partita.model.ledger import RowSetChecksum
from partita.model.plan import ALL_KEYS, ROUTING_KEY_COUNT, ExchangeInput, FetchInput, KeyRange
from partita.model.position_map import decode_map
from partita.model.task import (
    CompactionTask,
    CopyTask,
    ExchangeFile,
    FileSnapshot,
    FileSplit,
    GroupCommit,
    KeyHistogram,
    MergeTask,
    OutputFile,
    QueryTask,
    Remainder,
    RowGroups,
    SnapshotBlock,
    SnapshotTask,
    Task,
    TaskMetrics,
    TaskResult,
    hash_checksums,
)
from partita.storage.job_store import JobStore
from tests.simulation.workloads import ROW_BYTES, ROWS_PER_GROUP, Relations, Row, Workload

RoutedRow = tuple[int, Row]
EXCHANGE_SUFFIX = ".exchange"
OUTPUT_SUFFIX = ".part"


class TaskExecutor:
    def __init__(self, workload: Workload, store: JobStore, attempt_id: str, generator: random.Random) -> None:
        self._workload = workload
        self._plan = workload.planned_job.plan
        self._store = store
        self._attempt_id = attempt_id
        self._generator = generator
        self.local_files: dict[str, list[RoutedRow]] = {}
        """Those of the attempt's group."""
        self.writes_locally = False

    def execute_task(self, task: Task) -> TaskResult:
        """Raises BadFileError, IntermediateFileError or OSError."""
        if isinstance(task, SnapshotTask):
            self._check_damage([file.path for file in task.files if file.path not in task.defects], SnapshotTask)
            snapshots = tuple(self._take_snapshot(task, file.path) for file in task.files)
            return TaskResult(TaskMetrics(), snapshots=SnapshotBlock.pack(snapshots))
        if isinstance(task, MergeTask):
            routed_rows = self._read_exchange(task.exchange_files, task.key_range)
            file = self._write_exchange(routed_rows)
            return TaskResult(TaskMetrics(), output_row_count=len(routed_rows), exchange_file=file)
        if isinstance(task, CopyTask):
            files = (self._write_exchange(self._read_exchange([file], task.key_range)) for file in task.exchange_files)
            return TaskResult(group_files=tuple(filter(None, files)))
        if isinstance(task, GroupCommit):
            return combine_results(task, self._plan)
        if isinstance(task, CompactionTask):
            rows = [row for file in task.output_files for row in self._read_file(file, Row)]
            files = tuple(self._write_output(rows, file.key_range) for file in task.output_files[:1])
            return TaskResult(
                TaskMetrics(),
                output_row_count=len(rows),
                output_files=files,
                replaced_files_hash=hash_checksums(task.output_files),
            )
        return self._execute_query(task)

    def execute_prefix(self, task: Task) -> TaskResult:
        """Ends before a random key that has rows, if the task may end early."""
        if not isinstance(task, QueryTask) or task.prefix_policy == "never" or task.superseded:
            return self.execute_task(task)
        if len(keys := self._list_keys(task)) < 2:
            return self.execute_task(task)
        index = self._generator.randrange(1, len(keys))
        remainder = Remainder(KeyRange(keys[index], task.key_range.end), 1 - index / len(keys))
        return msgspec.structs.replace(self._execute_query(cut_task(task, keys[index])), remainder=remainder)

    def _list_keys(self, task: QueryTask) -> list[int]:
        keys = set()
        for item in self._plan.stages[task.stage_index].inputs:
            if not isinstance(item, ExchangeInput):
                for split in task.file_splits[item.relation]:
                    first_key = split.first_routing_key
                    keys.update(range(first_key + split.row_group_start, first_key + split.row_group_end))
            elif not item.is_broadcast:
                keys.update(key for key, _ in self._read_exchange(task.exchange_files[item.relation], task.key_range))
        return sorted(keys)

    def _execute_query(self, task: QueryTask) -> TaskResult:
        stage = self._plan.stages[task.stage_index]
        relations = self._read_inputs(task)
        input_row_counts = {name: len(rows) for name, rows in relations.items()}
        if task.row_part != (0, 1):
            relations["rows"] = [row for row in relations["rows"] if row[1] % task.row_part[1] == task.row_part[0]]
        kept_files = self._omit_written_rows(task, relations) if task.superseded else ()
        rows = list(self._workload.stage_functions[task.stage_index](relations))
        if not self._workload.has_stable_row_order:
            self._generator.shuffle(rows)
        result = TaskResult(TaskMetrics(), input_row_counts, len(rows) + sum(file.row_count for file in kept_files))
        if stage.output_exchange_index is None:
            # Without a stable order, the attempts of a task also differ in their number of files.
            cut = 0 if self._workload.has_stable_row_order else self._generator.choice([0, len(rows) // 2])
            parts = list(filter(None, (rows[:cut], rows[cut:]))) or ([[]] if task.key_range.start == 0 else [])
            files = tuple(self._write_output(part, task.key_range, index) for index, part in enumerate(parts))
            return msgspec.structs.replace(result, output_files=kept_files + files)
        if stage.retention:
            result = msgspec.structs.replace(
                result, file_row_checksums=_count_file_rows(rows, task.file_splits["rows"])
            )
        route = self._workload.routing_functions[stage.output_exchange_index]
        routed_rows = [(route(row, self._generator), row) for row in rows]
        histogram = _build_histogram(routed_rows, self._plan.exchanges[stage.output_exchange_index].bucket_count)
        return msgspec.structs.replace(result, exchange_file=self._write_exchange(routed_rows), histogram=histogram)

    def _read_inputs(self, task: QueryTask) -> Relations:
        relations = {}
        for declaration in self._plan.stages[task.stage_index].inputs:
            name = declaration.relation
            if isinstance(declaration, ExchangeInput | FetchInput):
                is_broadcast = isinstance(declaration, ExchangeInput) and declaration.is_broadcast
                key_range = ALL_KEYS if is_broadcast else task.key_range
                relations[name] = [row for _, row in self._read_exchange(task.exchange_files[name], key_range)]
            if not isinstance(declaration, ExchangeInput):
                self._check_damage([split.file.path for split in task.file_splits[name]], type(declaration))
                rows = self._scan(declaration.source_index, task.file_splits[name])
                if isinstance(declaration, FetchInput):
                    rows_by_position = {row[1]: row for row in rows}
                    rows = [rows_by_position[position] for _, position in relations[name]]
                relations[name] = rows
        return relations

    def _take_snapshot(self, task: SnapshotTask, path: str) -> FileSnapshot:
        row_counts = tuple(map(len, self._workload.sources[task.source_index][path]))
        sizes = tuple(row_count * ROW_BYTES for row_count in row_counts)
        return FileSnapshot(
            path, sum(sizes), "", "", RowGroups.pack(row_counts, sizes), defect=task.defects.get(path, "")
        )

    def _check_damage(self, paths: list[str], reader: type) -> None:
        for path in paths:
            if self._workload.damaged_files.get(path) is reader:
                raise BadFileError({path: "it is damaged"})

    def _omit_written_rows(self, task: QueryTask, relations: Relations) -> tuple[OutputFile, ...]:
        """Return the files that hold them."""
        with suppress(IntermediateFileError, OSError):
            written_rows = {row for _, row in self._read_exchange(task.superseded.exchange_files, task.key_range)}
            if written_rows <= set(relations["rows"]):
                relations["rows"] = [row for row in relations["rows"] if row not in written_rows]
                return task.superseded.output_files
        return ()

    def _scan(self, source_index: int, splits: Iterable[FileSplit]) -> list[Row]:
        data = self._workload.sources[source_index]
        groups = [
            group for split in splits for group in data[split.file.path][split.row_group_start : split.row_group_end]
        ]
        return [row for group in groups for row in group]

    def _read_exchange(self, files: Iterable[ExchangeFile], key_range: KeyRange) -> list[RoutedRow]:
        routed_rows = [item for file in files for item in self._read_routed_rows(file)]
        return [item for item in routed_rows if key_range.start <= item[0] < key_range.end]

    def _read_routed_rows(self, file: ExchangeFile) -> list[RoutedRow]:
        rows = self.local_files.get(file.path) or self._read_file(file, RoutedRow)
        if (reference := file.position_map) is None:
            return rows
        content = self._store.storage.read_file(f"{self._store.job_directory}/{reference.path}")
        if xxhash.xxh3_128_hexdigest(content) != reference.checksum:
            raise IntermediateFileError(reference.path, "the checksum does not match")
        stored = np.array([position // ROWS_PER_GROUP << 32 for _, (_, position) in rows], np.uint64)
        current, is_kept = decode_map(content, reference.run_index).translate_positions(
            stored, reference.skipped_ranges
        )
        translated_rows = (
            (routing_key, (key, (start >> 32) * ROWS_PER_GROUP + position % ROWS_PER_GROUP))
            for (routing_key, (key, position)), start in zip(rows, current.tolist(), strict=True)
        )
        return list(itertools.compress(translated_rows, is_kept))

    def _read_file(self, file: ExchangeFile | OutputFile, row_type: type) -> list:
        data = self._store.storage.read_file(f"{self._store.job_directory}/{file.path}")
        if xxhash.xxh3_64_hexdigest(data) != file.checksum:
            raise IntermediateFileError(file.path, "the checksum does not match")
        return msgspec.msgpack.decode(data, type=list[row_type])

    def _write_exchange(self, routed_rows: list[RoutedRow]) -> ExchangeFile | None:
        if not routed_rows:
            return None
        routed_rows = sorted(routed_rows, key=lambda item: item[0])
        key_range = KeyRange(routed_rows[0][0], routed_rows[-1][0] + 1)
        if self.writes_locally:
            self.local_files[path := f"/{len(self.local_files)}"] = routed_rows
            return ExchangeFile(path, 0, "", len(routed_rows), key_range)
        suffix = f"-0{EXCHANGE_SUFFIX}" if self.local_files else EXCHANGE_SUFFIX  # A group's cleanup knows this name.
        return ExchangeFile(*self._write_file(suffix, routed_rows), len(routed_rows), key_range)

    def _write_output(self, rows: list[Row], key_range: KeyRange, index: int = 0) -> OutputFile:
        """The whole file counts as its footer."""
        path, size_bytes, checksum = self._write_file(f"-{index}{OUTPUT_SUFFIX}", rows)
        return OutputFile(path, size_bytes, checksum, checksum, len(rows), key_range, footer_bytes=size_bytes)

    def _write_file(self, suffix: str, rows: object) -> tuple[str, int, str]:
        path, data = self._attempt_id + suffix, msgspec.msgpack.encode(rows)
        self._store.storage.write_file(f"{self._store.job_directory}/{path}", data)
        return path, len(data), xxhash.xxh3_64_hexdigest(data)


def cut_task(task: QueryTask, end_key: int) -> QueryTask:
    file_splits = {
        name: tuple(
            msgspec.structs.replace(split, row_group_end=min(split.row_group_end, end_key - split.first_routing_key))
            for split in splits
            if split.first_routing_key + split.row_group_start < end_key
        )
        for name, splits in task.file_splits.items()
    }
    return msgspec.structs.replace(task, key_range=KeyRange(task.key_range.start, end_key), file_splits=file_splits)


def _count_file_rows(rows: list[Row], splits: Iterable[FileSplit]) -> dict[int, RowSetChecksum]:
    first_keys = [split.first_routing_key for split in splits]
    counts = Counter(first_keys[bisect.bisect(first_keys, position // ROWS_PER_GROUP) - 1] for _, position in rows)
    return {key: RowSetChecksum(count) for key, count in counts.items()}


def _build_histogram(routed_rows: list[RoutedRow], bucket_count: int) -> KeyHistogram:
    key_counts = Counter(key for key, _ in routed_rows)
    buckets = Counter(key * bucket_count // ROUTING_KEY_COUNT for key, _ in routed_rows)
    return KeyHistogram(
        struct.pack(f"<{len(buckets)}I", *buckets),
        struct.pack(f"<{len(buckets)}Q", *(row_count * ROW_BYTES for row_count in buckets.values())),
        {key: count * ROW_BYTES for key, count in key_counts.items() if count > max(1, len(routed_rows) // 4)},
    )
