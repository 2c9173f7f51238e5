"""Adds up the results of a group's subtasks to the result that its manifest holds."""

import functools
from collections import Counter, defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from partita.execution.ledger import check_equal
from partita.model.histogram import decode_bucket_sizes, encode_histogram
from partita.model.ledger import STEP_METRICS_TYPE, RowSetChecksum, Step
from partita.model.plan import Plan
from partita.model.task import GroupCommit, KeyHistogram, TaskResult, add_metrics

_MAX_HOT_KEY_COUNT = 64


def combine_results(task: GroupCommit, plan: Plan) -> TaskResult:
    """Raises IntegrityError unless the merges of a scan group wrote as many rows as its scans.

    The driver checks the row counts of merge groups, and the consumers check the fingerprints of both kinds.
    """
    metrics = [replace(result.metrics, shuffle_write_bytes=0) for result in task.loads]
    metrics += [replace(result.metrics, shuffle_read_bytes=0, files_opened=0) for result in task.merges]
    files = tuple(file for result in task.merges for file in result.exchange_files)
    row_count = sum(file.row_count for file in files)
    result = TaskResult(output_row_count=row_count, group_files=files)
    if metrics:
        result = replace(result, metrics=functools.reduce(add_metrics, metrics))
    if task.stage_index is None:
        return result
    check_equal("the rows that a group merged are", row_count, sum(scan.output_row_count for scan in task.loads))
    stage = plan.stages[task.stage_index]
    input_row_counts: Counter[str] = Counter()
    file_row_checksums: defaultdict[int, RowSetChecksum] = defaultdict(RowSetChecksum)
    hot_key_rows: dict[int, tuple[int, int]] = {}
    for scan in task.loads:
        input_row_counts.update(scan.input_row_counts)
        for key, checksum in scan.file_row_checksums.items():
            file_row_checksums[key] += checksum
        for key, (count, dropped_count) in (scan.hot_key_rows or {}).items():
            earlier_counts = hot_key_rows.get(key, (0, 0))
            hot_key_rows[key] = earlier_counts[0] + count, earlier_counts[1] + dropped_count
    histograms = [scan.histogram for scan in task.loads if scan.histogram]
    return replace(
        result,
        input_row_counts=dict(input_row_counts),
        histogram=_add_histograms(histograms, plan.exchanges[stage.output_exchange_indexes[0]].bucket_count),
        file_row_checksums=dict(file_row_checksums),
        step_metrics=_add_step_metrics(task.loads, stage.steps),
        hot_key_rows=hot_key_rows or None,
        pending_checks=tuple(check for scan in task.loads for check in scan.pending_checks),
        passed_check_ids=tuple(item for subtask in (*task.loads, *task.merges) for item in subtask.passed_check_ids),
    )


def _add_histograms(histograms: Sequence[KeyHistogram], bucket_count: int) -> KeyHistogram | None:
    if not histograms:
        return None
    sizes = functools.reduce(np.add, (decode_bucket_sizes(histogram, bucket_count) for histogram in histograms))
    hot_keys = sum((Counter(histogram.hot_keys) for histogram in histograms), Counter[int]())
    return encode_histogram(sizes, dict(hot_keys.most_common(_MAX_HOT_KEY_COUNT)))


def _add_step_metrics(scans: Sequence[TaskResult], steps: Sequence[Step]) -> bytes:
    """A step without a divided input has the same rows in every scan, so only its time is added."""
    if not steps:
        return b""
    metrics = np.stack([np.frombuffer(scan.step_metrics, STEP_METRICS_TYPE) for scan in scans])
    is_added = np.array([[bool(step.divided_inputs)] * 4 for step in steps])
    is_added[:, 2] = True
    return bytes(np.where(is_added, metrics.sum(axis=0), metrics.max(axis=0)))
