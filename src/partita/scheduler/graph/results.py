"""What a complete task set wrote, and what a set reads. These values are immutable, so any thread may use them."""

import sys
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple

import msgspec
import xxhash
from msgspec.structs import replace

from partita.model.job import TaskManifest
from partita.model.ledger import RowSetChecksum, StepStatus
from partita.model.listing import PackedListing
from partita.model.plan import ALL_KEYS, BucketedInput, ExchangeInput, FetchInput, KeyRange, StageInput
from partita.model.status import HotKey, LedgerEntry
from partita.model.task import ExchangeFile, OutputFile, PendingCheck, SnapshotTask
from partita.scheduler.graph.indexes import ExchangeIndex, SourceIndex
from partita.scheduler.graph.input_checks import build_check_task
from partita.scheduler.graph.layout import TaskSpec
from partita.scheduler.sizing.profile import SizeProfile

SetKind = Literal["snapshot", "merge", "query", "compaction", "retained", "check"]
EMPTY_DICT: dict[Any, Any] = {}
"""Shared by many records, to save memory. It must never be changed."""


class CommittedTask(NamedTuple):
    spec: TaskSpec
    manifest: TaskManifest


@dataclass(frozen=True, eq=False)
class SetResult:
    """The verified outcome of a set in which every task has a manifest."""

    name: str
    content_digest: str
    ledger: tuple[LedgerEntry, ...]
    input_row_counts: dict[str, int]
    output_row_count: int
    source_index: SourceIndex
    """Empty unless the set is a snapshot."""
    exchange_files: Sequence[ExchangeFile]
    output_files: Sequence[OutputFile]
    """For the compaction set: all files to publish, in order."""
    profile: SizeProfile | None
    """The decoded bytes in exchange_files."""
    exchange_row_count: int
    """In exchange_files, without the masked rows of retained runs."""
    exchange_fingerprint: int | None
    steps: tuple[StepStatus, ...] = ()
    hot_keys: tuple[HotKey, ...] = ()
    file_row_checksums: Mapping[int, RowSetChecksum] = field(default_factory=dict)
    """The sum of TaskResult.file_row_checksums."""
    further_exchanges: Mapping[int, "SetResult"] = field(default_factory=dict)
    """By exchange index: this result as the consumers of another exchange than the stage's first see it."""
    pending_checks: tuple[PendingCheck, ...] = ()


@dataclass(frozen=True, eq=False)
class ResolvedInput:
    """The files of one input of a stage or merge level. An index that the declaration does not use is empty."""

    declaration: StageInput
    source_index: SourceIndex
    exchange_index: ExchangeIndex
    exchange_profile: SizeProfile | None
    producer_name: str
    row_count: int
    fingerprint: int | None = None
    """Of the rows that the exchange's producers computed."""

    @property
    def is_sparse_fetch(self) -> bool:
        """Whether the input is a fetch that reads no rows from most row groups."""
        item = self.declaration
        return isinstance(item, FetchInput) and (
            item.is_sparse or 2 * self.row_count < self.source_index.row_group_count
        )


@dataclass(frozen=True, eq=False)
class ResolvedSet:
    """The inputs of a task set, at a time when all were complete."""

    name: str
    kind: SetKind
    plan_index: int
    lineage: str
    """The digest of the content of the exchanges and output files that the set reads."""
    inputs: Sequence[ResolvedInput]
    profiles: dict[int, SizeProfile]
    """The decoded bytes of each partitioned input, by input index."""
    sink_files: tuple[OutputFile, ...]
    """The input of the compaction set, by partition directory and then in row order."""
    listing: PackedListing = field(default_factory=lambda: PackedListing(()))
    """The input of a snapshot set."""
    skipped_files: Mapping[str, str] = field(default_factory=dict)
    pending_checks: tuple[PendingCheck, ...] = ()
    """The input of a check set."""

    def get_lineage(self, spec: TaskSpec) -> str:
        """The digest that an attempt copies into its manifest. It covers only the task's own input files."""
        if self.kind == "snapshot":
            task = self.build_snapshot_task(spec.key_range)
            return compute_digest([task.files, list(task.defects)])
        if self.kind == "check":
            return compute_digest([build_check_task(self.pending_checks, spec.key_range)])
        digests = [
            item.source_index.compute_digest(
                ALL_KEYS if isinstance(item.declaration, BucketedInput) else spec.key_range
            )
            for item in self.inputs
            if not isinstance(item.declaration, ExchangeInput)
        ]
        return self.lineage + "".join(f"-{digest:x}" for digest in digests)

    def is_current(self, spec: TaskSpec, manifest: TaskManifest) -> bool:
        """Whether manifest consumed these inputs. That of a prefix has the lineage of the task that it was cut from."""
        if (remainder := manifest.result.remainder) is not None:
            spec = replace(spec, key_range=KeyRange(spec.key_range.start, remainder.key_range.end))
        return manifest.lineage_digest == self.get_lineage(spec)

    def digest_sink_layout(self) -> str:
        """Covers the properties of sink_files that decide which of them may or must be concatenated."""
        return compute_digest(
            (file.partition_directory, file.member_index, file.key_range, file.has_outdated_footer)
            for file in self.sink_files
        )

    def build_snapshot_task(self, key_range: KeyRange) -> SnapshotTask:
        start, end, skipped_files = key_range.start, key_range.end, self.skipped_files
        files = self.listing.get_slice(start, end)
        paths = (file.path for file in (files if skipped_files else ()))
        defects = {path: skipped_files[path] for path in paths if path in skipped_files}
        adjacent_files = (*self.listing[max(start - 1, 0) : start], *self.listing[end : end + 1])
        return SnapshotTask(self.plan_index, files, defects, adjacent_files=adjacent_files)


def compute_digest(items: Iterable[object]) -> str:
    digest = xxhash.xxh3_128()
    for item in items:
        digest.update(msgspec.msgpack.encode(item))
    return digest.hexdigest()


def list_file_sizes(manifest: TaskManifest) -> list[tuple[str, int]]:
    """The path and size of each file that the attempt wrote."""
    return [(file.path, file.size_bytes) for file in manifest.result.files]


def share_repeated_values(manifest: TaskManifest, spec: TaskSpec) -> TaskManifest:
    """Return an equal manifest that shares its key ranges and names with spec and with others, to save memory."""
    result, key_ranges = manifest.result, {spec.key_range: spec.key_range}

    def share_output(file: OutputFile) -> OutputFile:
        return replace(
            file,
            key_range=key_ranges.get(file.key_range, file.key_range),
            schema_hash=sys.intern(file.schema_hash),
            tag=sys.intern(file.tag),
            extension=sys.intern(file.extension),
            geometry_columns=file.geometry_columns or EMPTY_DICT,
        )

    result = replace(
        result,
        output_files=tuple(map(share_output, result.output_files)),
        file_row_checksums=result.file_row_checksums or EMPTY_DICT,
    )
    return replace(manifest, result=result)
