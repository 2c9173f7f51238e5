"""What a commit needs to know of a job's input files. Building it takes time for each snapshot task, not each file."""

import zlib
from collections.abc import Iterable, Sequence

import msgspec

from partita.model.job import ManifestInput, ManifestInputFile
from partita.model.packed import PackedSequence
from partita.model.plan import Plan, TableSink
from partita.model.record import Record
from partita.model.task import FileSnapshot, SnapshotBlock

MAX_PLAIN_FILE_COUNT = 100_000
"""The manifest lists a larger source in the blocks that its snapshot tasks have compressed."""
_decode_entries = msgspec.json.Decoder(list[ManifestInputFile]).decode


class InputSummary(Record, frozen=True):
    """Of one source."""

    file_count: int
    manifest_entries: Sequence[bytes]
    """Those of each SnapshotBlock. Empty if the output is a table."""
    defects: dict[str, str]
    blocks: Sequence[SnapshotBlock]
    """Only for the files of the output's table, and for a purge."""

    @property
    def files(self) -> Sequence[FileSnapshot]:
        return PackedSequence(self.blocks)

    def build_manifest_input(self, description: str) -> ManifestInput:
        if self.file_count > MAX_PLAIN_FILE_COUNT:
            return ManifestInput(description, (), self.manifest_entries)
        blocks = map(_decode_entries, map(zlib.decompress, self.manifest_entries))
        return ManifestInput(description, tuple(file for files in blocks for file in files))


def summarize_inputs(plan: Plan, snapshots: Iterable[Sequence[SnapshotBlock]]) -> tuple[InputSummary, ...]:
    """snapshots holds the blocks of each source."""
    summaries = []
    for index, blocks in enumerate(snapshots):
        is_output_table = plan.sources[index].is_replaced_table or index == plan.kept_source_index
        entries = [] if isinstance(plan.sink, TableSink) else [block.manifest_entries for block in blocks if block]
        defects = {path: defect for block in blocks for path, defect in block.list_defects().items()}
        needed_blocks = blocks if is_output_table or plan.state_policy == "purge" else ()
        summaries.append(InputSummary(sum(map(len, blocks)), entries, defects, needed_blocks))
    return tuple(summaries)
