"""What a complete task set wrote, and what a set reads. These values are immutable, so any thread may use them."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

import msgspec
import xxhash

from partita.model.job import TaskManifest
from partita.model.plan import ExchangeInput, StageInput
from partita.model.status import LedgerEntry
from partita.model.task import ExchangeFile, OutputFile
from partita.scheduler.graph.indexes import ExchangeIndex, SourceIndex
from partita.scheduler.graph.layout import TaskSpec
from partita.scheduler.sizing.profile import SizeProfile

SetKind = Literal["snapshot", "merge", "query", "compaction"]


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


@dataclass(frozen=True, eq=False)
class ResolvedInput:
    """The files of one input of a stage or merge level. An index that the declaration does not use is empty."""

    declaration: StageInput
    source_index: SourceIndex
    exchange_index: ExchangeIndex
    exchange_profile: SizeProfile | None
    producer_name: str
    row_count: int

    @property
    def is_broadcast(self) -> bool:
        return isinstance(self.declaration, ExchangeInput) and self.declaration.is_broadcast


@dataclass(frozen=True, eq=False)
class ResolvedSet:
    """The inputs of a task set, at a time when all were complete."""

    name: str
    kind: SetKind
    plan_index: int
    lineage: str
    """The digest of the inputs' content."""
    inputs: Sequence[ResolvedInput]
    profiles: dict[int, SizeProfile]
    """The decoded bytes of each partitioned input, by input index."""
    sink_files: tuple[OutputFile, ...]
    """The input of the compaction set, by partition directory and then in row order."""

    def get_lineage(self, spec: TaskSpec) -> str:
        """A task's manifest is valid only if it holds this digest."""
        return self.lineage


def compute_digest(items: Iterable[object]) -> str:
    digest = xxhash.xxh3_128()
    for item in items:
        digest.update(msgspec.msgpack.encode(item))
    return digest.hexdigest()


def list_file_sizes(manifest: TaskManifest) -> list[tuple[str, int]]:
    """The path and size of each file that the attempt wrote."""
    files = [manifest.result.exchange_file, *manifest.result.output_files]
    return [(file.path, file.size_bytes) for file in files if file is not None]
