"""Estimates the decoded bytes that a stage reads under each routing key."""

import itertools
import math

import numpy as np
from numpy.typing import NDArray

from partita.model import thresholds
from partita.model.plan import BucketedInput, ExchangeInput, FetchInput, KeyRange, Plan, ScanInput, Source, TableSink
from partita.model.table import REWRITTEN_COLUMN
from partita.scheduler.graph.indexes import SourceIndex
from partita.scheduler.graph.results import ResolvedInput, ResolvedSet
from partita.scheduler.sizing.profile import Keys, SizeProfile, Sizes, build_profile, build_range_profile

_MAX_UNPACKED_FILE_COUNT = 16_384
"""The row groups of a file that holds less than one part in this many of its source count as equal in size."""
_MAX_ALWAYS_UNPACKED_FILE_COUNT = 256
"""The same, if a sample of that many files has no unequal row groups."""
MAX_SEGMENT_COUNT = 1 << 20
"""The profile of a source with more files treats each few of them as one."""
_SAMPLED_KEY_COUNT = 16
_ROWS_PER_PAGE = 1024
_DECODING_SHARE = 0.3
"""Of the time to fetch and write all rows of a row group (journal/refresh-speed.md)."""
_MAX_SCATTERED_SHARE = 0.03
"""Of a full run's tasks. More would write too many small files."""
_MIN_REWRITTEN_STALE_SHARE = 0.5
"""A task itself chooses to rewrite a file that is mostly deleted."""
_STALE_ROW_COST_BYTES = 64
_TABLE_FILE_COST_BYTES = 256 << 10
"""These two price the writing of a deletion vector in rewritten bytes."""


def build_input_profile(set_input: ResolvedInput, plan: Plan) -> SizeProfile:
    declaration = set_input.declaration
    if isinstance(declaration, ExchangeInput):
        return get_exchange_profile(set_input)
    index, source = set_input.source_index, plan.sources[declaration.source_index]
    expansion = _estimate_expansion(source, index, declaration.column_names)
    if isinstance(declaration, BucketedInput):
        return build_range_profile(index.bucket_ranges, [file.size_bytes * expansion for file in index.files])
    if source.is_replaced_table and declaration.column_names == (REWRITTEN_COLUMN,):
        assert isinstance(plan.sink, TableSink)
        return _build_rewrite_profile(set_input, expansion, plan.sink.table.purge_deleted)
    boundaries, sizes = _list_segments(index, expansion)
    if set_input.is_sparse_fetch and set_input.exchange_profile is not None:  # A prefetch has no positions yet.
        sizes = _estimate_fetch_costs(set_input, boundaries, sizes) + 1  # An empty range would get no task.
    return build_profile(boundaries, sizes)


def _build_rewrite_profile(set_input: ResolvedInput, expansion: float, purge_deleted: bool) -> SizeProfile:
    index, sizes = set_input.source_index, []
    stale_counts = get_exchange_profile(set_input).scale_to(set_input.row_count).get_range_sizes(index.first_keys)
    files = filter(None, (item.table_file for item in index.files))
    for file, stale_count in zip(files, stale_counts.tolist(), strict=True):
        stale_share = min(stale_count / max(file.row_count, 1), 1)
        is_due = file.is_compacted or purge_deleted or file.size_bytes < thresholds.SMALL_TABLE_FILE_BYTES
        is_rewritten = is_due or stale_share > _MIN_REWRITTEN_STALE_SHARE
        sizes.append(is_rewritten * (1 - stale_share) * file.size_bytes * expansion)
    return build_profile(index.first_keys, sizes + stale_counts * _STALE_ROW_COST_BYTES + _TABLE_FILE_COST_BYTES)


def _estimate_fetch_costs(set_input: ResolvedInput, boundaries: Keys, sizes: Sizes) -> Sizes:
    """sizes lie between adjacent boundaries. Scattered rows cost more than they write: each needs its whole page."""
    row_counts = get_exchange_profile(set_input).scale_to(set_input.row_count).get_range_sizes(boundaries)
    shares = row_counts / np.diff(boundaries) * int(boundaries[-1]) / max(set_input.source_index.row_count, 1)
    page_shares = np.minimum(shares * _ROWS_PER_PAGE, 1)
    costs = sizes * (shares * (1 - _DECODING_SHARE) + page_shares * _DECODING_SHARE)
    total_bytes = (sizes * (shares + np.minimum(page_shares, _MAX_SCATTERED_SHARE))).sum()
    return np.asarray(costs * total_bytes / (costs.sum() or 1))


def _list_segments(index: SourceIndex, expansion: float) -> tuple[Keys, Sizes]:
    """Return the boundaries of runs of row groups, and the decoded bytes of each run."""
    if (step := math.ceil(len(index.files) / MAX_SEGMENT_COUNT)) > 1:
        first_indexes = np.arange(0, len(index.files), step)
        file_costs = (index.file_sizes * expansion + thresholds.INPUT_FILE_COST_BYTES) * index.has_splits
        first_indexes = first_indexes[np.diff(index.first_keys[first_indexes], append=index.row_group_count) > 0]
        costs = np.add.reduceat(file_costs, first_indexes)
        return np.append(index.first_keys[first_indexes], index.row_group_count), costs
    file_indexes = np.flatnonzero(index.has_splits)
    first_keys, end_keys = index.first_keys[file_indexes], index.first_keys[file_indexes + 1]
    is_unpacked = _select_unpacked_files(index, file_indexes)
    counts = np.where(is_unpacked, end_keys - first_keys, 1)
    offsets, is_row_group = counts.cumsum() - counts, is_unpacked.repeat(counts)
    starts = (first_keys - offsets).repeat(counts) + np.arange(counts.sum())
    ends = np.where(is_row_group, starts + 1, end_keys.repeat(counts))
    sizes = index.file_sizes[file_indexes].repeat(counts).astype(np.float64)
    row_group_sizes = (file.row_group_sizes for file in index.files.select_items(file_indexes[is_unpacked]))
    sizes[is_row_group] = np.fromiter(itertools.chain.from_iterable(row_group_sizes), np.float64)
    sizes *= expansion
    sizes[offsets] += thresholds.INPUT_FILE_COST_BYTES
    gaps = np.flatnonzero(starts > np.append(0, ends[:-1]))
    return np.append(0, np.insert(ends, gaps, starts[gaps])), np.insert(sizes, gaps, 0)


def _select_unpacked_files(index: SourceIndex, file_indexes: Keys) -> NDArray[np.bool_]:
    """Unpacking takes 10 microseconds for a file, which was a tenth of a driver's time with 100 jobs."""
    shares = index.file_sizes[file_indexes] / max(index.size_bytes, 1)
    is_large, is_candidate = shares >= 1 / _MAX_ALWAYS_UNPACKED_FILE_COUNT, shares >= 1 / _MAX_UNPACKED_FILE_COUNT
    candidates = file_indexes[is_candidate & ~is_large]
    if len(candidates) <= _MAX_ALWAYS_UNPACKED_FILE_COUNT:
        return is_candidate
    sample = candidates[:: len(candidates) // _MAX_ALWAYS_UNPACKED_FILE_COUNT].tolist()
    return is_large if all(_are_nearly_equal(index.files[i].row_group_sizes) for i in sample) else is_candidate


def _are_nearly_equal(sizes: tuple[int, ...]) -> bool:
    """The last row group of a file is ordinarily smaller."""
    return max(sizes) <= 1.5 * min(sizes[:-1] or sizes)


def get_exchange_profile(set_input: ResolvedInput) -> SizeProfile:
    assert set_input.exchange_profile is not None
    return set_input.exchange_profile


def count_overlapping_files(set_input: ResolvedInput) -> int:
    """The mean number of exchange files that a reader of a narrow key range opens."""
    index = set_input.exchange_index
    if not index.files or set_input.declaration.is_broadcast:
        return len(index.files)
    profile = get_exchange_profile(set_input)
    keys = profile.find_keys(np.linspace(0, profile.total_bytes, _SAMPLED_KEY_COUNT + 2)[1:-1]).tolist()
    return math.ceil(float(index.ranges.count_overlapping([KeyRange(key, key + 1) for key in keys]).mean()))


def count_broadcast_bytes(task_set: ResolvedSet) -> float:
    return sum(get_exchange_profile(item).total_bytes for item in task_set.inputs if item.declaration.is_broadcast)


def find_scanned_input(task_set: ResolvedSet) -> ResolvedInput | None:
    """The input whose row groups are the stage's routing keys, if there is one."""
    return next((item for item in task_set.inputs if isinstance(item.declaration, ScanInput | FetchInput)), None)


def requires_single_task(task_set: ResolvedSet, plan: Plan) -> bool:
    """A second task would repeat rows: an aggregate without groups returns one row even for no input."""
    declarations = [item.declaration for item in task_set.inputs if not item.declaration.is_broadcast]
    return not declarations or any(
        isinstance(declaration, ExchangeInput) and plan.exchanges[declaration.exchange_index].kind == "single"
        for declaration in declarations
    )


def list_divisible_inputs(task_set: ResolvedSet, plan: Plan) -> list[int]:
    if (
        task_set.kind == "query"
        and plan.sink.is_ordered
        and plan.stages[task_set.plan_index].output_exchange_index is None
    ):
        return []  # The files of two tasks with one key range would interleave.
    return [
        index
        for index, item in enumerate(task_set.inputs)
        if isinstance(item.declaration, ExchangeInput)
        and item.declaration.is_divisible
        and not item.declaration.is_broadcast
    ]


def _estimate_expansion(source: Source, index: SourceIndex, column_names: tuple[str, ...]) -> float:
    """Decoded bytes of the columns per stored byte of all columns. Text formats are always read whole."""
    stored_bytes = index.size_bytes
    if not index.row_count or not stored_bytes:
        return 1.0
    return index.row_count * max(source.estimate_row_width(column_names), 1.0) / stored_bytes
