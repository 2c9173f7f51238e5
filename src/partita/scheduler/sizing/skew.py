"""Handles oversized buckets and hot keys when a stage's tasks are decided."""

import bisect
import math
from collections.abc import Mapping, Sequence

import numpy as np

from partita.model.plan import KeyRange
from partita.model.status import BucketSummary, SkewAction
from partita.scheduler.graph.layout import TaskSpec, divide_task
from partita.scheduler.sizing.profile import Keys, SizeProfile, get_bucket_boundaries
from partita.scheduler.sizing.sizing import cut_evenly

SKEW_FACTOR = 2
"""A bucket or key is oversized if it holds this many times the bytes of an ordinary task."""
_MAX_REPORTED_ACTION_COUNT = 16
_MAX_REPORTED_SIZE_COUNT = 256


def cut_buckets(
    profile: SizeProfile, bucket_count: int, min_task_bytes: int, max_task_bytes: int
) -> tuple[Keys, float]:
    """Cut at each bucket and inside oversized ones. Return the cuts and the size of an ordinary task."""
    boundaries = get_bucket_boundaries(bucket_count)
    sizes = profile.get_range_sizes(boundaries)
    task_bytes = max(profile.total_bytes / max(int(np.count_nonzero(sizes)), 1), min_task_bytes)
    task_bytes = min(task_bytes, max_task_bytes)
    cuts = [boundaries]
    for index in np.flatnonzero(sizes > min(SKEW_FACTOR * task_bytes, max_task_bytes)).tolist():
        key_range = KeyRange(int(boundaries[index]), int(boundaries[index + 1]))
        cuts.append(cut_evenly(profile, key_range, math.ceil(sizes[index] / task_bytes)))
    return np.concatenate(cuts), task_bytes


def isolate_hot_keys(profile: SizeProfile, min_bytes: float) -> Keys:
    """The cuts that give each key of more than min_bytes a range of its own."""
    keys = np.array([key for key, size_bytes in profile.hot_keys.items() if size_bytes > min_bytes], np.int64)
    return np.concatenate((keys, keys + 1))


def divide_hot_keys(
    specs: Sequence[TaskSpec], divisible_inputs: Mapping[int, tuple[SizeProfile, int]], task_bytes: float
) -> list[TaskSpec]:
    """Divide each task in which a hot key exceeds task_bytes. divisible_inputs maps to a profile and a file count."""
    starts = [spec.key_range.start for spec in specs]
    divisions: dict[int, tuple[int, int]] = {}
    for input_index, (profile, file_count) in divisible_inputs.items():
        for key, size_bytes in profile.hot_keys.items():
            task_index = bisect.bisect_right(starts, key) - 1
            part_count = min(math.ceil(size_bytes / task_bytes), file_count)
            if part_count > divisions.get(task_index, (0, 1))[1]:
                divisions[task_index] = (input_index, part_count)
    return [
        part
        for index, spec in enumerate(specs)
        for part in (divide_task(spec, *divisions[index]) if index in divisions else [spec])
    ]


def summarize_buckets(
    profile: SizeProfile, bucket_count: int, specs: Sequence[TaskSpec], min_hot_key_bytes: float
) -> BucketSummary:
    """specs are in key order."""
    boundaries = get_bucket_boundaries(bucket_count)
    sizes = profile.get_range_sizes(boundaries)
    starts = [spec.key_range.start for spec in specs]
    ends = [spec.key_range.end for spec in specs]

    def count_tasks(start: int, end: int) -> int:
        return bisect.bisect_left(starts, end) - bisect.bisect_right(ends, start)

    actions = []
    other_sizes = sizes.copy()
    for key, size_bytes in profile.hot_keys.items():
        if size_bytes > min_hot_key_bytes:
            other_sizes[boundaries.searchsorted(key, "right") - 1] -= size_bytes
            task_count = count_tasks(key, key + 1)
            actions.append(
                SkewAction("hot_key", key, size_bytes, "divided" if task_count > 1 else "isolated", task_count)
            )
    for index in np.flatnonzero(other_sizes > max(SKEW_FACTOR * sizes.mean(), min_hot_key_bytes)).tolist():
        if (task_count := count_tasks(int(boundaries[index]), int(boundaries[index + 1]))) > 1:
            actions.append(SkewAction("large_bucket", index, int(sizes[index]), "split_by_key", task_count))
    actions.sort(key=lambda action: -action.size_bytes)
    shares = np.array_split(sizes, min(bucket_count, _MAX_REPORTED_SIZE_COUNT))
    return BucketSummary(
        bucket_count,
        round(sizes.mean()),
        round(sizes.max()),
        tuple(round(share.max()) for share in shares),
        tuple(actions[:_MAX_REPORTED_ACTION_COUNT]),
    )
