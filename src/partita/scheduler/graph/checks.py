"""Verifies that a complete task set consumed each input row exactly once. Nothing here trusts how tasks were cut."""

import itertools
import math
from collections import Counter
from collections.abc import Sequence
from fractions import Fraction

import numpy as np

from partita.model.duration_units import check_duration_units
from partita.model.errors import IntegrityError
from partita.model.packed import PackedSequence
from partita.model.plan import ROUTING_KEY_COUNT, ROW_PART_INPUT, BucketedInput, KeyRange, Plan, ScanInput
from partita.model.status import LedgerEntry
from partita.model.table import CHANGES_DIRECTORY, REJECTED_DIRECTORY
from partita.model.task import OutputFile, hash_checksums
from partita.scheduler.graph.layout import TaskSpec
from partita.scheduler.graph.results import CommittedTask, ResolvedSet
from partita.scheduler.graph.snapshots import has_limited_scan
from partita.scheduler.sizing.input_sizes import list_divisible_inputs, requires_single_task


def verify_task_set(task_set: ResolvedSet, tasks: Sequence[CommittedTask], plan: Plan) -> tuple[LedgerEntry, ...]:
    """Return the set's row ledger, or raise IntegrityError. tasks are in key order."""
    for task in tasks:
        _check_manifest(task_set, task)
    if task_set.kind == "compaction":
        _check_compaction(task_set, tasks)
        return ()
    specs = [task.spec for task in tasks]
    end = max((spec.key_range.end for spec in specs), default=0)
    check_coverage(task_set.name, specs, end if _may_end_early(task_set, tasks, plan) else ROUTING_KEY_COUNT)
    _check_splits_are_allowed(task_set, specs, plan)
    if task_set.kind == "snapshot":
        file_count = sum(len(task.manifest.result.snapshots) for task in tasks)
        _check_equal(f"files in {task_set.name}", file_count, min(end, plan.sources[task_set.plan_index].file_count))
        blocks, listing = [task.manifest.result.snapshots for task in tasks], task_set.listing
        path_hashes = np.concatenate([block.columns["path_hash"] for block in blocks])
        listed_hashes = np.frombuffer(listing.join_path_hashes(), np.uint64)[:file_count]
        for index in np.flatnonzero(path_hashes != listed_hashes)[:1].tolist():
            path = PackedSequence(blocks)[index].path
            raise IntegrityError(f"{task_set.name} describes {path} instead of {listing[index].path}")
        check_duration_units(item for task in tasks for item in task.manifest.result.duration_fields)
        return ()
    entries = [_reconcile_input(task_set, tasks, index, plan) for index in range(len(task_set.inputs))]
    return tuple(entry for entry in entries if entry is not None)


def _may_end_early(task_set: ResolvedSet, tasks: Sequence[CommittedTask], plan: Plan) -> bool:
    if task_set.kind == "snapshot":
        return has_limited_scan(plan, task_set.plan_index)
    row_limit = plan.stages[task_set.plan_index].row_limit if task_set.kind == "query" else None
    return row_limit is not None and sum(task.manifest.result.output_row_count for task in tasks) >= row_limit


def check_output_schema(files: Sequence[OutputFile]) -> None:
    files = [file for file in files if file.partition_directory not in (CHANGES_DIRECTORY, REJECTED_DIRECTORY)]
    first_files: dict[int, OutputFile] = {}
    for file in files:
        if file.schema_hash != (first_file := first_files.setdefault(file.member_index, file)).schema_hash:
            raise IntegrityError(f"the output files {first_file.path} and {file.path} have different schemas")


def check_shards(files: Sequence[OutputFile], shard_count: int) -> None:
    _check_equal("shards", len(files), shard_count)
    size, remainder = divmod(sum(file.row_count for file in files), shard_count)
    for index, file in enumerate(files):
        _check_equal(f"rows in shard {index}", file.row_count, size + (index < remainder))


def check_coverage(set_name: str, specs: Sequence[TaskSpec], end: int = ROUTING_KEY_COUNT) -> None:
    """Under every routing key below end, the tasks must take each file of the divided input exactly once."""
    keys = [key for spec in specs for key in (spec.key_range.start, spec.key_range.end)]
    boundaries = np.unique([0, end, *keys]).tolist()
    pending_specs = sorted(specs, key=lambda spec: -spec.key_range.start)
    active_specs: list[TaskSpec] = []
    for key in boundaries[:-1]:
        active_specs = [spec for spec in active_specs if spec.key_range.end > key]
        while pending_specs and pending_specs[-1].key_range.start == key:
            active_specs.append(pending_specs.pop())
        if not _is_partition_of_files(active_specs):
            raise IntegrityError(f"the tasks of {set_name} do not cover routing key {key} exactly once")


def _is_partition_of_files(specs: Sequence[TaskSpec]) -> bool:
    if len(specs) == 1:
        return specs[0].part_count == 1
    indexes_by_count: dict[int, set[int]] = {}
    for spec in specs:
        indexes_by_count.setdefault(spec.part_count, set()).add(spec.part_index % spec.part_count)
    for (first_count, first_indexes), (second_count, second_indexes) in itertools.combinations(
        indexes_by_count.items(), 2
    ):
        divisor = math.gcd(first_count, second_count)
        if {index % divisor for index in first_indexes} & {index % divisor for index in second_indexes}:
            return False
    return (
        len({spec.divided_input_index for spec in specs}) == 1
        and sum(map(len, indexes_by_count.values())) == len(specs)
        and sum(Fraction(len(indexes), count) for count, indexes in indexes_by_count.items()) == 1
    )


def _check_splits_are_allowed(task_set: ResolvedSet, specs: Sequence[TaskSpec], plan: Plan) -> None:
    if task_set.kind == "query" and requires_single_task(task_set, plan):
        _check_equal(f"tasks in {task_set.name}", len(specs), 1)
    divisible_inputs = list_divisible_inputs(task_set, plan)
    if task_set.kind == "query" and plan.stages[task_set.plan_index].has_part_filter:
        divisible_inputs.append(ROW_PART_INPUT)
    for spec in specs:
        if spec.part_count > 1 and spec.divided_input_index not in divisible_inputs:
            raise IntegrityError(f"{task_set.name} divides input {spec.divided_input_index}, which is not divisible")


def _check_compaction(task_set: ResolvedSet, tasks: Sequence[CommittedTask]) -> None:
    """The tasks need not cover all files, because the others are published unchanged."""
    for previous, current in itertools.pairwise(task.spec.key_range for task in tasks):
        if previous.end > current.start:
            raise IntegrityError(f"two tasks of {task_set.name} replace output file {current.start}")
    for spec, manifest in tasks:
        replaced_files = task_set.sink_files[spec.key_range.start : spec.key_range.end]
        if manifest.result.replaced_files_hash != hash_checksums(replaced_files):
            raise IntegrityError(f"task {manifest.task_id} has concatenated other files than those that it replaces")
        expected, actual = map(_count_directory_rows, (replaced_files, manifest.result.output_files))
        for key in expected | actual:
            _check_equal(f"rows that task {manifest.task_id} wrote to ./{key}", actual[key], expected[key])


def _count_directory_rows(files: Sequence[OutputFile]) -> Counter[str]:
    row_counts = Counter[str]()
    for file in files:
        row_counts[file.partition_directory] += file.row_count
    return row_counts


def _check_manifest(task_set: ResolvedSet, task: CommittedTask) -> None:
    manifest, result = task.manifest, task.manifest.result
    if not task_set.is_current(task.spec, manifest):
        raise IntegrityError(f"task {manifest.task_id} has no manifest that consumed the current input files")
    if result.remainder is not None:
        _check_equal(
            f"keys below the remainder of task {manifest.task_id}",
            result.remainder.key_range.start,
            task.spec.key_range.end,
        )
    row_count = sum(file.row_count for file in result.files)
    _check_equal(f"rows in the files of task {manifest.task_id}", row_count, result.output_row_count)


def _reconcile_input(
    task_set: ResolvedSet, tasks: Sequence[CommittedTask], input_index: int, plan: Plan
) -> LedgerEntry | None:
    """Return None for an input whose row count is unknown before it is read."""
    set_input = task_set.inputs[input_index]
    declaration, written_count = set_input.declaration, set_input.row_count
    if isinstance(declaration, ScanInput) and _may_end_early(task_set, tasks, plan):
        splits = set_input.source_index.select_row_groups(KeyRange(0, tasks[-1].spec.key_range.end))
        written_count = sum(sum(split.file.row_group_row_counts[: split.row_group_end]) for split in splits)
    elif isinstance(declaration, ScanInput | BucketedInput):
        file_count = plan.sources[declaration.source_index].file_count
        _check_equal(f"files that {task_set.name} read", len(set_input.source_index.files), file_count)
    if isinstance(declaration, ScanInput) and plan.sources[declaration.source_index].is_text:
        return None

    def get_read_count(task: CommittedTask) -> int:
        result = task.manifest.result
        if task_set.kind == "merge":
            return result.output_row_count
        return result.input_row_counts.get(declaration.relation, 0)

    subject = f"rows that {task_set.name} read from {set_input.producer_name}"
    if set_input.declaration.is_broadcast:
        for task in tasks:
            _check_equal(f"{subject} in task {task.manifest.task_id}", get_read_count(task), written_count)
        read_count = written_count
    else:
        # The parts of a divided task repeat the other inputs, so only the first part counts for those.
        read_count = sum(
            get_read_count(task)
            for task in tasks
            if task.spec.part_index == 0 or task.spec.divided_input_index == input_index
        )
        _check_equal(subject, read_count, written_count)
    return LedgerEntry(set_input.producer_name, task_set.name, declaration.relation, written_count, read_count)


def _check_equal(subject: str, actual: int, expected: int) -> None:
    if actual != expected:
        raise IntegrityError(f"the number of {subject} is {actual}, expected {expected}")
