"""Assigns each listed file to at most one run, and chooses the runs to compact. Runs may overlap."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from partita.model.packed import PackedSequence
from partita.model.position_map import Integers
from partita.model.task import FileSnapshot
from partita.storage.state.runs import CachedExchange

_MIN_LIVE_SHARE = 0.25
"""A run with fewer unmasked rows is read only if it is smaller than the scan that it replaces."""
_MAX_MASKED_SHARE = 0.25
_TIER_RUN_COUNT = 4
_MAX_RUN_COUNT = 12


class ListedFiles(NamedTuple):
    """The snapshot of a retained stage's source. The arrays are parallel to files."""

    files: PackedSequence[FileSnapshot]
    file_ids: NDArray[np.uint64]
    first_keys: Integers
    row_group_counts: Integers
    """0 for a file that the job skips."""
    scanned_bytes_per_file: float
    table_path: str
    """The Delta table whose files these are, if any."""


class RunMatch(NamedTuple):
    run: CachedExchange
    file_indexes: Integers
    """In the listing. The run's other files are masked."""
    covered_files: NDArray[np.void]
    """Their entries in the run."""

    @property
    def live_share(self) -> float:
        row_count = int(self.run.covered_files["row_count"].sum())
        return int(self.covered_files["row_count"].sum()) / row_count if row_count else 1.0


def match_runs(runs: Sequence[CachedExchange], listed: ListedFiles | None) -> list[RunMatch]:
    """The run that covers the most files chooses first, and of two such runs the smaller. Results have no listing."""
    if listed is None:
        return _match_cached_runs(runs)
    indexes = np.flatnonzero(listed.row_group_counts)
    if not runs or not len(indexes):
        return []
    indexes = indexes[listed.file_ids[indexes].argsort()]
    sorted_ids = listed.file_ids[indexes]
    candidates = []
    for run in runs:
        ranks = sorted_ids.searchsorted(run.covered_files["file_id"]).clip(max=len(indexes) - 1)
        is_listed = sorted_ids[ranks] == run.covered_files["file_id"]
        candidates.append(RunMatch(run, indexes[ranks[is_listed]], run.covered_files[is_listed]))
    candidates.sort(key=lambda match: (-len(match.file_indexes), match.run.entry.size_bytes))
    is_uncovered = np.ones(len(listed.files), bool)
    matches = []
    for run, file_indexes, covered_files in candidates:
        is_needed = is_uncovered[file_indexes]
        match = RunMatch(run, file_indexes[is_needed], covered_files[is_needed])
        scanned_bytes = len(match.file_indexes) * listed.scanned_bytes_per_file
        if is_needed.any() and (match.live_share >= _MIN_LIVE_SHARE or run.entry.size_bytes <= scanned_bytes):
            is_uncovered[match.file_indexes] = False
            matches.append(match)
    return matches


def _match_cached_runs(runs: Sequence[CachedExchange]) -> list[RunMatch]:
    """Omit each run of results whose publications a compacted run has too. Their ids take the role of file indexes."""
    matches, covered_ids = [], set[int]()
    for run in sorted(runs, key=lambda run: -len(run.covered_files)):
        if not covered_ids.issuperset(ids := run.covered_files["file_id"].tolist()):
            covered_ids.update(ids)
            matches.append(RunMatch(run, run.covered_files["file_id"].astype(np.int64), run.covered_files))
    return matches


def choose_compacted_runs(matches: Sequence[RunMatch]) -> set[int]:
    """Return indexes of matches: the runs with many masked rows, and the smallest runs once they form a tier.

    No run of a tier exceeds the sum of the smaller ones, so each merge of a row at least doubles its run.
    """
    sizes = [match.run.entry.size_bytes * match.live_share for match in matches]
    order = sorted(range(len(matches)), key=sizes.__getitem__)
    tier_length = len(order) - _MAX_RUN_COUNT + 1 if len(order) >= _MAX_RUN_COUNT else 0
    for length in range(_TIER_RUN_COUNT, len(order) + 1):
        if sizes[order[length - 1]] <= sum(sizes[index] for index in order[: length - 1]):
            tier_length = max(tier_length, length)
    masked_indexes = {index for index, match in enumerate(matches) if 1 - match.live_share > _MAX_MASKED_SHARE}
    return masked_indexes.union(order[:tier_length])
