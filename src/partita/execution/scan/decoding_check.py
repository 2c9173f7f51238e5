"""Compares the decoded rows of sampled row groups with what DuckDB's own reader returns for their positions."""

import itertools
from collections.abc import Mapping

import numpy as np
import pyarrow as pa
import xxhash
from msgspec.structs import replace

from partita.execution.arrow.batches import measure_batch
from partita.execution.arrow.string_views import gather_rows
from partita.execution.pipeline import Batches, Pipeline
from partita.execution.scan.row_request import RowGroup
from partita.execution.value_check import check_sample, hash_batches, hash_query
from partita.formats.scan_sql import ROW_INDEX_BITS, build_scan_sql
from partita.model import thresholds
from partita.model.ledger import RowSetChecksum
from partita.model.plan import POSITION_COLUMN, Column, Source
from partita.model.task import FileSplit
from partita.sources.hive import get_hive_path

_RELATION = "__partita_checked_positions"
_MAX_SEPARATE_ROW_GROUP_COUNT = 8
_MAX_PARSED_FOOTER_BYTES = 16 << 20
_SPARSE_SHARE = 1 / 4
_SPARSE_CHECK_SHARE = 1 / 16


def check_decoded_rows(
    batches: Batches,
    columns: tuple[Column, ...],
    source: Source,
    row_groups: Mapping[int, RowGroup],
    pipeline: Pipeline,
) -> Batches:
    """Yields batches. columns are their position column, and then the decoded ones."""
    cursor, budget = pipeline.session.get_cursor("check"), pipeline.context.budget
    fetched_count = counts.total if (counts := pipeline.task.exchange_row_counts) else source.estimated_row_count
    is_large = source.estimated_bytes > thresholds.SPARSE_VALUE_CHECK_BYTES
    is_sparse = is_large and fetched_count < _SPARSE_SHARE * source.estimated_row_count
    checks_all = not is_sparse and pipeline.compute_sample_share() >= 1
    seen_keys, end_positions = set[int](), dict[int, int]()

    def choose_row_count(key: int, rows: pa.RecordBatch) -> int:
        """Returns the length of the row group's checked prefix. rows are the first that were decoded from it."""
        item = row_groups[key]
        row_bytes = item.estimate_row_sizes(pipeline.context).max()
        if not budget.can_hold_vector(row_bytes, item.row_count):
            return 0
        is_first = pipeline.is_first_task and not seen_keys
        share = _SPARSE_CHECK_SHARE * len(rows) / item.row_count if is_sparse else 1
        if xxhash.xxh32_intdigest(b"", key) < share * 2**32 and pipeline.is_sampled(len(seen_keys) + 1):
            return item.row_count
        row_indexes = rows[columns[0].name].to_numpy().astype(np.uint32)
        row_count = max(int(thresholds.CHECKED_PREFIX_BYTES / row_bytes), int(row_indexes[0]) * is_first + 1)
        rows = rows[: row_indexes.searchsorted(row_count)]
        kinds = item.file.list_chunk_kinds(item.index) | {("NULL", c) for c in columns if rows[c.name].null_count}
        is_sampled = len(rows) and pipeline.is_sampled(0 if is_first else None, 0, kinds)
        return int(row_indexes[len(rows) - 1]) + 1 if is_sampled else 0

    actual, positions, pending, pending_bytes = RowSetChecksum(), [], [], 0
    for batch in batches:
        batch_positions = batch[columns[0].name].to_numpy()
        keys, starts, sizes = np.unique(batch_positions >> ROW_INDEX_BITS, return_index=True, return_counts=True)
        for key, start, count in zip(keys.tolist(), starts, sizes, strict=True):
            # DuckDB parses the footer again for each sampled row group.
            footer_bytes = len(row_groups[key].file.footer.content)
            footer_count = max(_MAX_PARSED_FOOTER_BYTES // footer_bytes, pipeline.is_first_task)
            is_within_budget = checks_all or len(end_positions) < min(footer_count, _MAX_SEPARATE_ROW_GROUP_COUNT)
            if (
                is_within_budget
                and key not in seen_keys
                and (length := choose_row_count(key, batch.slice(start, count)))
            ):
                end_positions[key] = (key << ROW_INDEX_BITS) + length
            seen_keys.add(key)
        ends = np.array([end_positions.get(key, 0) for key in keys.tolist()], np.uint64)
        if len(indexes := np.flatnonzero(batch_positions < ends.repeat(sizes))):
            pending.append(gather_rows(batch, indexes))
            positions.append(pending[-1].select([columns[0].name]))
            if (pending_bytes := pending_bytes + measure_batch(batch)) >= thresholds.CHECKSUM_GROUP_BYTES:
                actual, pending, pending_bytes = actual + hash_batches(cursor, pending, columns), [], 0
        yield batch
    if positions:
        actual += hash_batches(cursor, pending, columns)
        splits = _register_splits([row_groups[key] for key in end_positions], checks_all, pipeline)
        names = [POSITION_COLUMN, *(column.name for column in columns[1:])]
        prefixes = (
            f"({build_scan_sql(source, names, [split])} LIMIT {end % (1 << ROW_INDEX_BITS)})"
            for split, end in zip(splits, end_positions.values(), strict=True)
        )
        rows = build_scan_sql(source, names, splits) if checks_all else " UNION ALL ".join(prefixes)
        cursor.define_stream_view(_RELATION, columns[:1], positions.copy)
        expected = hash_query(cursor, rows, columns, _RELATION)
        check_sample(f"decoding a sample of {source.description} gave", actual, expected)


def _register_splits(row_groups: list[RowGroup], joins_row_groups: bool, pipeline: Pipeline) -> list[FileSplit]:
    """Their bytes bypass the read-ahead and the read cache."""
    splits = []
    for file, items in itertools.groupby(row_groups, lambda item: item.file):
        snapshot = file.split.file
        path = pipeline.session.file_system.add_file(get_hive_path(snapshot), file.read_stored_range, file.size_bytes)
        split = replace(file.split, file=replace(snapshot, path=path))
        indexes = [item.index for item in items]
        bounds = [(indexes[0], indexes[-1])] if joins_row_groups else zip(indexes, indexes, strict=True)
        splits += [replace(split, row_group_start=first, row_group_end=last + 1) for first, last in bounds]
    return splits
