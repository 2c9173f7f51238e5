"""The counterpart of RetainedScan for the results of a cached function, which depend on no file."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash

from partita.model.plan import Plan
from partita.model.task import FileSnapshot
from partita.scheduler.graph.indexes import SourceIndex
from partita.scheduler.graph.results import SetResult, compute_digest
from partita.scheduler.graph.retained import build_run_histogram, build_run_profile
from partita.scheduler.sizing.profile import add_profiles
from partita.storage.state.runs import COVERED_FILE, RunManifest
from partita.storage.state.selection import RunSelection


class CachedResults(NamedTuple):
    """In place of files, a run of results covers publications: the results that one stage of one job computed."""

    plan: Plan
    stage_index: int
    fingerprint: str

    def list_files(self) -> None:
        return None

    def build_result(self, name: str, selection: RunSelection, is_compacted: bool) -> SetResult:
        """Describe the compacted runs, or the others, like a producer."""
        runs = [run for run in selection.runs if run.is_compacted == is_compacted]
        files = [file for run in runs for file in run.exchange_files]
        row_counts = [int(run.unpack_files()[1].sum()) for run in runs]
        fingerprint = sum(int(run.unpack_files()[2].sum()) for run in runs)
        profile, row_count = add_profiles(list(map(build_run_profile, runs, row_counts))), sum(row_counts)
        digest = compute_digest(files)
        return SetResult(name, digest, (), {}, row_count, SourceIndex(()), files, (), profile, row_count, fingerprint)

    def build_run(
        self, selection: RunSelection, scanned: SetResult, final: SetResult
    ) -> tuple[RunManifest, Sequence[FileSnapshot]]:
        """final is scanned, or its merge with the compacted runs."""
        exchange_index = self.plan.stages[self.stage_index].output_exchange_index
        assert final.profile is not None and exchange_index is not None
        parts = [run.unpack_files() for run in selection.runs if run.is_compacted and final is not scanned]
        if scanned.exchange_row_count:
            publication_id = xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(scanned.exchange_files))
            values = publication_id, scanned.exchange_row_count, (scanned.exchange_fingerprint or 0) % 2**64
            parts.append(np.array(values, np.uint64).view(np.int64).reshape(3, 1))
        columns = np.hstack([np.empty((3, 0), np.int64), *parts])
        covered = np.zeros(columns.shape[1], COVERED_FILE)
        covered["file_id"], covered["row_count"], covered["fingerprint"] = columns
        bucket_count = self.plan.exchanges[exchange_index].bucket_count
        histogram = build_run_histogram(final.profile, bucket_count)
        return RunManifest(covered.tobytes(), tuple(final.exchange_files), histogram, bucket_count), ()
