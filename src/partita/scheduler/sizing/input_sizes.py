"""Estimates the decoded bytes that a stage reads under each routing key."""

import numpy as np

from partita.model.plan import BucketedInput, ExchangeInput, FetchInput, Plan, ScanInput, Source
from partita.scheduler.graph.indexes import SourceIndex
from partita.scheduler.graph.results import ResolvedInput, ResolvedSet
from partita.scheduler.sizing.profile import SizeProfile, Sizes, build_profile, build_range_profile

_FILE_COST_BYTES = 64 << 10
"""Opening an input file and parsing its footer takes about as long as processing this many bytes."""
_MIN_FETCHED_SHARE = 0.1
"""A row group is decoded whole, even for one row."""


def build_input_profile(set_input: ResolvedInput, plan: Plan) -> SizeProfile:
    declaration = set_input.declaration
    if isinstance(declaration, ExchangeInput):
        return get_exchange_profile(set_input)
    index = set_input.source_index
    expansion = _estimate_expansion(plan.sources[declaration.source_index], index, declaration.column_names)
    if isinstance(declaration, BucketedInput):
        return build_range_profile(index.bucket_ranges, [file.size_bytes * expansion for file in index.files])
    sizes = index.row_group_sizes * expansion
    sizes[index.first_keys[index.first_keys < len(sizes)]] += _FILE_COST_BYTES
    if isinstance(declaration, FetchInput) and declaration.is_sparse:
        sizes *= _estimate_fetched_shares(set_input, index)
    return build_profile(np.arange(len(sizes) + 1, dtype=np.int64), sizes)


def _estimate_fetched_shares(set_input: ResolvedInput, index: SourceIndex) -> Sizes:
    """By row group, if the positions of each exchange file are spread evenly over its key range."""
    shares = np.zeros(len(index.row_group_sizes))
    for file in set_input.exchange_index.files:
        covered_shares = shares[file.key_range.start : file.key_range.end]
        covered_shares += max(file.row_count / len(covered_shares) * len(shares) / index.row_count, _MIN_FETCHED_SHARE)
    return shares


def get_exchange_profile(set_input: ResolvedInput) -> SizeProfile:
    assert set_input.exchange_profile is not None
    return set_input.exchange_profile


def count_broadcast_bytes(task_set: ResolvedSet) -> float:
    return sum(get_exchange_profile(item).total_bytes for item in task_set.inputs if item.is_broadcast)


def find_scanned_input(task_set: ResolvedSet) -> ResolvedInput | None:
    """The input whose row groups are the stage's routing keys, if there is one."""
    return next((item for item in task_set.inputs if isinstance(item.declaration, ScanInput | FetchInput)), None)


def requires_single_task(task_set: ResolvedSet, plan: Plan) -> bool:
    """A second task would repeat rows: an aggregate without groups returns one row even for no input."""
    declarations = [set_input.declaration for set_input in task_set.inputs if not set_input.is_broadcast]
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
        if isinstance(item.declaration, ExchangeInput) and item.declaration.is_divisible and not item.is_broadcast
    ]


def _estimate_expansion(source: Source, index: SourceIndex, column_names: tuple[str, ...]) -> float:
    """Decoded bytes of the columns per stored byte of all columns. Text formats are always read whole."""
    stored_bytes = float(index.row_group_sizes.sum())
    if not index.row_count or not stored_bytes:
        return 1.0
    return index.row_count * max(source.estimate_row_width(column_names), 1.0) / stored_bytes
