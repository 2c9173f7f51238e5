"""Cuts a scan where the previous version of a table did, so that its tasks find their retained results."""

from collections.abc import Sequence

import numpy as np

from partita.model.table import RetainedRange
from partita.scheduler.graph.indexes import SourceIndex
from partita.scheduler.sizing.profile import Keys


def align_with_retained_ranges(cuts: Keys, ranges: Sequence[RetainedRange], index: SourceIndex) -> Keys:
    """Return the bounds of the ranges that still have their row group count, and the cuts outside those ranges."""
    path_hashes = (RetainedRange.hash_path(file.path) for file in index.files)
    first_keys = dict(zip(path_hashes, index.first_keys.tolist(), strict=False))
    is_inside = np.zeros(index.row_group_count + 1, bool)
    bounds: list[int] = []
    for item in ranges:
        if item.first_path_hash in first_keys and item.last_path_hash in first_keys:
            start = first_keys[item.first_path_hash] + item.row_group_start
            end = first_keys[item.last_path_hash] + item.row_group_end
            if end - start == item.row_group_count:
                is_inside[start:end] = True
                bounds += (start, end)
    return np.concatenate((cuts[~is_inside.take(cuts, mode="clip")], np.array(bounds, np.int64)))
