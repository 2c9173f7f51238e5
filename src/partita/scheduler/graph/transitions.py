"""The computations before a task set starts and after it ends. They take time in proportion to its tasks and files."""

import itertools
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import replace
from operator import attrgetter
from typing import NamedTuple

import msgspec
import numpy as np

from partita.model.ledger import RowSetChecksum
from partita.model.plan import Plan, ShardedSink, StageInput
from partita.model.task import OutputFile, merge_geometry_columns
from partita.scheduler.graph.checks import check_output_schema, check_shards, verify_task_set
from partita.scheduler.graph.hot_keys import sum_hot_keys
from partita.scheduler.graph.indexes import ExchangeIndex, SourceIndex
from partita.scheduler.graph.input_checks import list_pending_checks
from partita.scheduler.graph.results import (
    CommittedTask,
    ResolvedInput,
    ResolvedSet,
    SetKind,
    SetResult,
    compute_digest,
)
from partita.scheduler.graph.step_totals import sum_steps
from partita.scheduler.sizing.compaction import list_output_files
from partita.scheduler.sizing.input_sizes import build_input_profile
from partita.scheduler.sizing.profile import BucketHistogram, add_profiles
from partita.storage.staging import select_output_files
from partita.storage.state.selection import RunSelection

_NO_SOURCE = SourceIndex(())


class InputResults(NamedTuple):
    declaration: StageInput
    snapshot: SetResult | None
    producers: Sequence[SetResult]
    selection: RunSelection | None = None


def resolve_set(
    name: str, kind: SetKind, plan_index: int, inputs: Sequence[InputResults], sinks: Sequence[SetResult], plan: Plan
) -> ResolvedSet:
    results = [result for item in inputs for result in item.producers]
    lineage = compute_digest(result.content_digest for result in (*results, *sinks))
    resolved_inputs = list(map(_resolve_input, inputs))
    profiles = {
        index: build_input_profile(item, plan)
        for index, item in enumerate(resolved_inputs)
        if not item.declaration.is_broadcast
    }
    return ResolvedSet(name, kind, plan_index, lineage, resolved_inputs, profiles, _list_sink_files(sinks))


def build_set_result(
    resolved: ResolvedSet, tasks: Sequence[CommittedTask], histograms: Sequence[BucketHistogram], plan: Plan
) -> SetResult:
    """Raises IntegrityError."""
    tasks = _sort_by_key(tasks)
    ledger = verify_task_set(resolved, tasks, plan)
    steps, fingerprints = sum_steps(resolved, tasks, plan)
    results = [task.manifest.result for task in tasks]
    input_row_counts: Counter[str] = Counter()
    file_row_checksums: dict[int, RowSetChecksum] = {}
    for result in results:
        for key, row_checksum in result.file_row_checksums.items():
            file_row_checksums[key] = row_checksum + file_row_checksums.get(key, RowSetChecksum())
        for relation, row_count in result.input_row_counts.items():
            input_row_counts[relation] += row_count
    if resolved.kind == "compaction":
        output_files = list_output_files(resolved.sink_files, tasks)
        check_output_schema(output_files)
        if isinstance(plan.sink, ShardedSink):
            check_shards(output_files, plan.sink.shard_count)
    else:
        output_files = [file for result in results for file in result.output_files]
    profile = resolved.inputs[0].exchange_profile if resolved.kind == "merge" else None
    exchange_files = [file for result in results for file in result.first_exchange_files]
    if any(result.group_files for result in results):  # A divided task takes every nth of the files of its keys.
        exchange_files.sort(key=lambda file: file.key_range.start)
    set_result = SetResult(
        name=resolved.name,
        content_digest=compute_content_digest(tasks),
        ledger=ledger,
        steps=steps,
        hot_keys=sum_hot_keys(results, plan, resolved.plan_index) if resolved.kind == "query" else (),
        exchange_fingerprint=next(iter(fingerprints), None),
        input_row_counts={**input_row_counts, **{entry.relation: entry.read_row_count for entry in ledger}},
        output_row_count=sum(result.output_row_count for result in results),
        source_index=SourceIndex(result.snapshots for result in results) if resolved.kind == "snapshot" else _NO_SOURCE,
        exchange_files=exchange_files,
        output_files=output_files,
        profile=histograms[0].build_profile() if histograms else profile,
        exchange_row_count=sum(file.row_count for file in exchange_files),
        file_row_checksums=file_row_checksums,
        pending_checks=list_pending_checks(results),
    )
    further_exchanges = {}
    for index, histogram in enumerate(histograms[1:]):
        files = [file for result in results if (file := result.further_exchanges[index].file)]
        further_exchanges[plan.stages[resolved.plan_index].output_exchange_indexes[index + 1]] = replace(
            set_result,
            exchange_files=files,
            profile=histogram.build_profile(),
            exchange_row_count=sum(file.row_count for file in files),
            exchange_fingerprint=fingerprints[index + 1],
        )
    return replace(set_result, further_exchanges=further_exchanges)


def compute_content_digest(tasks: Iterable[CommittedTask]) -> str:
    """Paths are left out, so a recomputed file with the same checksum leaves the digest unchanged."""
    return compute_digest(
        (
            manifest.task_id,
            (file := manifest.result.exchange_file) and file.checksum,
            *(file.checksum for file in manifest.result.group_files),
            *(item.file and item.file.checksum for item in manifest.result.further_exchanges),
            *((output.partition_directory, output.checksum) for output in manifest.result.output_files),
        )
        for _, manifest in tasks
    )


def _sort_by_key(tasks: Sequence[CommittedTask]) -> list[CommittedTask]:
    """Unlike sorted(), NumPy releases the GIL."""
    values = ((spec.part_index, spec.part_count, spec.key_range.end, spec.key_range.start) for spec, _ in tasks)
    keys = np.fromiter(itertools.chain.from_iterable(values), np.int64).reshape(-1, 4)
    return [tasks[index] for index in np.lexsort(keys.T).tolist()]


def _resolve_input(results: InputResults) -> ResolvedInput:
    declaration, snapshot, producers, selection = results
    source_index = snapshot.source_index if snapshot else _NO_SOURCE
    if selection is not None:
        source_index = source_index.exclude_files([run.unpack_files()[0] for run in selection.runs])
    exchange_index = ExchangeIndex([file for producer in producers for file in producer.exchange_files])
    if snapshot is not None and not producers:
        return ResolvedInput(declaration, source_index, exchange_index, None, snapshot.name, source_index.row_count)
    fingerprints = [item.exchange_fingerprint for item in producers if item.exchange_fingerprint is not None]
    return ResolvedInput(
        declaration,
        source_index,
        exchange_index,
        add_profiles([producer.profile for producer in producers if producer.profile is not None]),
        "+".join(producer.name for producer in producers),
        sum(producer.exchange_row_count for producer in producers),
        sum(fingerprints) if fingerprints else None,
    )


def _list_sink_files(sinks: Iterable[SetResult]) -> tuple[OutputFile, ...]:
    files = select_output_files([file for sink in sinks for file in sink.output_files])
    members = itertools.groupby(files, attrgetter("member_index"))
    files = [file for _, member_files in members for file in _unify_geometry_columns(list(member_files))]
    return tuple(sorted(files, key=attrgetter("partition_directory")))


def _unify_geometry_columns(files: list[OutputFile]) -> list[OutputFile]:
    if geometry_columns := merge_geometry_columns(filter(None, map(attrgetter("geometry_columns"), files))):
        for index, file in enumerate(files):
            if any(file.geometry_columns.get(name, "") != entry for name, entry in geometry_columns.items()):
                files[index] = msgspec.structs.replace(
                    file, geometry_columns=geometry_columns, has_outdated_footer=True
                )
    return files
