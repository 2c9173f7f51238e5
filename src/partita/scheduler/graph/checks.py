"""Verifies that a complete task set consumed each input row exactly once. Nothing here trusts how tasks were cut."""

import itertools
import math
from collections.abc import Sequence
from fractions import Fraction

from partita.model.errors import PartitaError
from partita.model.plan import ROUTING_KEY_COUNT, BucketedInput, Plan, ScanInput
from partita.model.status import LedgerEntry
from partita.model.table import CHANGES_DIRECTORY, REJECTED_DIRECTORY
from partita.model.task import OutputFile
from partita.scheduler.graph.layout import TaskSpec
from partita.scheduler.graph.task_set import SetInput, TaskSet, TaskState, compute_digest
from partita.scheduler.sizing.input_sizes import list_divisible_inputs, requires_single_task


class IntegrityError(PartitaError):
    """The saved results do not add up to the job's answer, so the job must fail rather than commit."""


def verify_task_set(task_set: TaskSet, plan: Plan) -> tuple[LedgerEntry, ...]:
    """Return the set's row ledger, or raise IntegrityError."""
    _check_lineage(task_set)
    _check_written_rows(task_set)
    if task_set.kind == "compaction":
        _check_compaction(task_set)
        return ()
    specs = [task.spec for task in task_set.tasks.values()]
    check_coverage(task_set.name, specs)
    _check_splits_are_allowed(task_set, specs, plan)
    if task_set.kind == "snapshot":
        file_count = len(task_set.get_source_index().files)
        _check_equal(f"files in {task_set.name}", file_count, plan.sources[task_set.plan_index].file_count)
        return ()
    entries = [_reconcile_input(task_set, index, plan) for index in range(len(task_set.inputs))]
    return tuple(entry for entry in entries if entry is not None)


def check_output_schema(files: Sequence[OutputFile]) -> None:
    files = [file for file in files if file.partition_directory not in (CHANGES_DIRECTORY, REJECTED_DIRECTORY)]
    for file in files:
        if file.schema_hash != files[0].schema_hash:
            raise IntegrityError(f"the output files {files[0].path} and {file.path} have different schemas")


def check_coverage(set_name: str, specs: Sequence[TaskSpec]) -> None:
    """Under every routing key, the tasks must take each file of the divided input exactly once."""
    boundaries = sorted(
        {0, ROUTING_KEY_COUNT, *(key for spec in specs for key in (spec.key_range.start, spec.key_range.end))}
    )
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


def _check_splits_are_allowed(task_set: TaskSet, specs: Sequence[TaskSpec], plan: Plan) -> None:
    if task_set.kind == "query" and requires_single_task(task_set, plan):
        _check_equal(f"tasks in {task_set.name}", len(specs), 1)
    divisible_inputs = list_divisible_inputs(task_set, plan)
    for spec in specs:
        if spec.part_count > 1 and spec.divided_input_index not in divisible_inputs:
            raise IntegrityError(f"{task_set.name} divides input {spec.divided_input_index}, which is not divisible")


def _check_compaction(task_set: TaskSet) -> None:
    """The tasks need not cover all files, because the others are published unchanged."""
    for previous, current in itertools.pairwise(sorted(task.spec.key_range for task in task_set.tasks.values())):
        if previous.end > current.start:
            raise IntegrityError(f"two tasks of {task_set.name} replace output file {current.start}")
    for manifest in task_set.list_manifests():
        files = task_set.get_sink_files(task_set.tasks[manifest.task_id].spec.key_range)
        expected_count = sum(file.row_count for file in files)
        _check_equal(f"rows that task {manifest.task_id} wrote", manifest.result.output_row_count, expected_count)


def _check_lineage(task_set: TaskSet) -> None:
    lineage = compute_digest([upstream_set.content_digest for upstream_set in task_set.list_upstream_sets()])
    for task in task_set.tasks.values():
        if task.manifest is None or task.manifest.lineage_digest != lineage:
            raise IntegrityError(f"task {task.task_id} has no manifest that consumed the current input files")


def _check_written_rows(task_set: TaskSet) -> None:
    for manifest in task_set.list_manifests():
        result = manifest.result
        row_count = sum(file.row_count for file in (result.exchange_file, *result.output_files) if file is not None)
        _check_equal(f"rows in the files of task {manifest.task_id}", row_count, result.output_row_count)


def _reconcile_input(task_set: TaskSet, input_index: int, plan: Plan) -> LedgerEntry | None:
    """Return None for an input whose row count is unknown before it is read."""
    set_input = task_set.inputs[input_index]
    declaration = set_input.declaration
    if isinstance(declaration, BucketedInput):
        return None
    if isinstance(declaration, ScanInput):
        if plan.sources[declaration.source_index].format in ("csv", "json"):
            return None
        producer_name, written_count = f"snapshot{declaration.source_index}", set_input.get_source_index().row_count
    else:
        producer_name = "+".join(file_set.name for file_set in set_input.file_sets)
        manifests = [manifest for file_set in set_input.file_sets for manifest in file_set.list_manifests()]
        written_count = sum(manifest.result.output_row_count for manifest in manifests)
    subject = f"rows that {task_set.name} read from {producer_name}"
    if set_input.is_broadcast:
        for task in task_set.tasks.values():
            _check_equal(f"{subject} in task {task.task_id}", _get_read_count(task, set_input), written_count)
        read_count = written_count
    else:
        # The parts of a divided task repeat the other inputs, so only the first part counts for those.
        read_count = sum(
            _get_read_count(task, set_input)
            for task in task_set.tasks.values()
            if task.spec.part_index == 0 or task.spec.divided_input_index == input_index
        )
        _check_equal(subject, read_count, written_count)
    return LedgerEntry(producer_name, task_set.name, declaration.relation, written_count, read_count)


def _get_read_count(task: TaskState, set_input: SetInput) -> int:
    assert task.manifest is not None
    result = task.manifest.result
    if task.task_set.kind == "merge":
        return result.output_row_count
    return result.input_row_counts.get(set_input.declaration.relation, 0)


def _check_equal(subject: str, actual: int, expected: int) -> None:
    if actual != expected:
        raise IntegrityError(f"the number of {subject} is {actual}, expected {expected}")
