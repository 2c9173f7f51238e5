"""Finds the input files and exchange files that overlap a key range."""

import bisect
import copy
from collections.abc import Iterable, Sequence
from functools import cached_property
from typing import Any

import numpy as np
import numpy.typing as npt

from partita.model.packed import PackedSequence
from partita.model.plan import ALL_KEYS, KeyRange
from partita.model.task import ExchangeFile, FileSplit, PackedSplits, SnapshotBlock
from partita.scheduler.sizing.profile import Keys

_MIX_MULTIPLIERS = (0xBF58476D1CE4E5B9, 0x94D049BB133111EB)
"""Those of SplitMix64. They tie the digest of a file to its routing key."""


class RangeIndex:
    def __init__(self, ranges: Sequence[KeyRange]) -> None:
        self._starts = np.array([key_range.start for key_range in ranges], np.int64)
        self._ends = np.array([key_range.end for key_range in ranges], np.int64)
        # Bisection needs monotonic bounds. Files are in key order, so these envelopes are tight.
        self._later_starts = np.minimum.accumulate(self._starts[::-1])[::-1].copy().data
        self._earlier_ends = np.maximum.accumulate(self._ends).data

    def find_overlapping(self, key_range: KeyRange, part_index: int = 0, part_count: int = 1) -> Keys:
        """Only the indexes that equal part_index modulo part_count."""
        first = bisect.bisect_right(self._earlier_ends, key_range.start)
        first += (part_index - first) % part_count
        candidates = slice(first, bisect.bisect_left(self._later_starts, key_range.end), part_count)
        overlaps = (self._starts[candidates] < key_range.end) & (self._ends[candidates] > key_range.start)
        return overlaps.nonzero()[0] * part_count + first

    def count_overlapping(self, ranges: Sequence[KeyRange]) -> Keys:
        started = np.sort(self._starts).searchsorted([key_range.end for key_range in ranges], "left")
        ended = np.sort(self._ends).searchsorted([key_range.start for key_range in ranges], "right")
        return started - ended


class ExchangeIndex:
    """The files of an exchange or merge level, in an order that their content digest determines."""

    def __init__(self, files: Sequence[ExchangeFile]) -> None:
        self.files = files
        self.ranges = RangeIndex([file.key_range for file in files])
        ends = np.array([file.key_range.end for file in files], np.int64)
        row_counts = np.array([file.row_count for file in files], np.int64)
        self._sorted_ends, self._row_count_sums = np.sort(ends), np.append(0, row_counts[ends.argsort()].cumsum())
        widths = [file.key_range.end - file.key_range.start for file in files]
        bundled_width = sum(width for file, width in zip(files, widths, strict=True) if file.bundle_entry)
        self.bundled_share = round(4 * bundled_width / max(sum(widths), 1)) / 4
        """Of the files that a reader needs. It is rounded, so that a failed append changes no layout."""

    def select_files(self, key_range: KeyRange, part_index: int = 0, part_count: int = 1) -> tuple[ExchangeFile, ...]:
        indexes = self.ranges.find_overlapping(key_range, part_index, part_count)
        return tuple(map(self.files.__getitem__, indexes.tolist()))

    def count_rows_below(self, routing_key: int) -> int:
        """Counts the files whose keys are all smaller."""
        return int(self._row_count_sums[self._sorted_ends.searchsorted(routing_key, "right")])


class SourceIndex:
    """The snapshot of a source. Its routing keys are the indexes of its row groups."""

    def __init__(self, blocks: Iterable[SnapshotBlock]) -> None:
        self.files = PackedSequence(blocks)
        self._row_counts = self._join_column("row_count")
        self.file_sizes: npt.NDArray[np.int64] = self._join_column("size_bytes")
        self.is_read = ~self._join_column("has_defect")
        """False for a file that tasks do not read: a bad one, or one that a retained run covers."""
        self.size_bytes = int(self.file_sizes.sum())
        self.row_count = int(self._row_counts.sum(where=self.is_read))
        self.first_keys: Keys = np.append(0, self._join_column("row_group_count").cumsum(dtype=np.int64))
        """The routing key of each file's first row group, then the number of row groups."""
        self.row_group_count = int(self.first_keys[-1])
        self.has_splits = self.is_read & (np.diff(self.first_keys) > 0)
        digests = self._join_column("digest") ^ self.first_keys[:-1].view(np.uint64)
        for multiplier in _MIX_MULTIPLIERS:
            digests *= np.uint64(multiplier)
            digests ^= digests >> np.uint64(32)
        self._digest_sums = np.append(np.uint64(0), digests.cumsum())

    def _join_column(self, name: str) -> npt.NDArray[Any]:
        return np.concatenate([block.columns[name] for block in (SnapshotBlock(), *self.files.blocks)])

    @cached_property
    def bucket_ranges(self) -> list[KeyRange]:
        return [file.key_range or ALL_KEYS for file in self.files]

    @cached_property
    def _bucket_index(self) -> RangeIndex:
        return RangeIndex(self.bucket_ranges)

    def count_rows(self, file_indexes: npt.NDArray[np.int64]) -> int:
        """A text file counts as 0."""
        return int(self._row_counts[file_indexes].sum())

    @cached_property
    def version_ids(self) -> npt.NDArray[np.uint64]:
        """Parallel to files."""
        return self._join_column("version_id")

    def exclude_files(self, index_arrays: Sequence[Keys]) -> "SourceIndex":
        """Return the index of a scan that omits these files. All files keep their routing keys."""
        if not index_arrays:
            return self
        index, is_included = copy.copy(self), np.ones(len(self.files), bool)
        is_included[np.concatenate(index_arrays)] = False
        index.is_read, index.has_splits = self.is_read & is_included, self.has_splits & is_included
        index.row_count = int(self._row_counts[index.is_read].sum())
        index.size_bytes = int(self.file_sizes[is_included].sum())
        index._digest_sums = np.cumsum(np.append(np.uint64(0), np.diff(self._digest_sums) * is_included))
        return index

    def compute_digest(self, key_range: KeyRange) -> int:
        """Identifies the files of select_row_groups, and their routing keys."""
        first_index, last_index = self.find_files(key_range)
        return (int(self._digest_sums[last_index]) - int(self._digest_sums[first_index])) % (1 << 64)

    def predict_fingerprint(self, end_key: int) -> int:
        """Return the sum of FileSplit.fingerprint over a scan of the routing keys below end_key."""
        keys = self.first_keys.clip(0, end_key).astype(np.uint64)
        return int((self.version_ids * np.diff(keys * (keys + 1) // 2))[self.is_read].sum())

    def select_row_groups(self, key_range: KeyRange) -> tuple[FileSplit, ...]:
        first_index, last_index = self.find_files(key_range)
        splits = []
        indexes = self.is_read[first_index:last_index].nonzero()[0] + first_index
        for file, first_key in zip(self.files.select_items(indexes), self.first_keys[indexes].tolist(), strict=True):
            start = max(key_range.start - first_key, 0)
            end = min(key_range.end - first_key, file.row_groups.count)
            if start < end:
                splits.append(FileSplit(file, start, end, first_key))
        return tuple(splits)

    def pack_splits(self, key_range: KeyRange) -> tuple[FileSplit, ...] | PackedSplits:
        """Like select_row_groups, but decodes no file if the range omits none."""
        start, end = self.find_files(key_range)
        if start == end or 0 in self.has_splits[start:end].tobytes():
            return self.select_row_groups(key_range)
        return PackedSplits(self.files.get_content(start, end), end - start, self.first_keys.data[start], key_range)

    def select_bucketed_files(self, key_range: KeyRange) -> tuple[FileSplit, ...]:
        """Whole files whose range of hashed keys overlaps key_range."""
        indexes = self._bucket_index.find_overlapping(key_range)
        return tuple(
            FileSplit(file, 0, file.row_groups.count, first_key)
            for file, first_key in zip(self.files.select_items(indexes), self.first_keys[indexes].tolist(), strict=True)
            if file.row_groups.count and not file.defect
        )

    def find_files(self, key_range: KeyRange) -> tuple[int, int]:
        keys = self.first_keys.data
        first_index = bisect.bisect_right(keys, key_range.start) - 1
        return first_index, max(first_index, min(bisect.bisect_left(keys, key_range.end), len(self.files)))
