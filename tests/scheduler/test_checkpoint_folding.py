import numpy as np

from partita.model.histogram import decode_bucket_sizes, encode_histogram
from partita.model.job import TaskManifest, TaskSplit
from partita.model.task import TaskMetrics, TaskResult
from partita.scheduler.recovery.checkpoints import CheckpointBuilder


def build_manifest(task_id: str, sizes: list[int], hot_keys: dict[int, int]) -> TaskManifest:
    histogram = encode_histogram(np.array(sizes), hot_keys)
    return TaskManifest(task_id, 0, "attempt", "lineage", TaskResult(TaskMetrics(), histogram=histogram))


def test_each_stage_keeps_the_sum_of_its_dense_sparse_and_empty_histograms() -> None:
    records = [
        build_manifest("stage1-0", [1, 2, 3, 0], {7: 1}),
        build_manifest("stage10-0", [0, 5, 0, 0], {}),
        TaskSplit("stage1-1", 0, b""),
        build_manifest("stage1-2", [0, 0, 0, 1 << 40], {7: 2, 8: 3}),
        build_manifest("stage1-3", [0, 0, 0, 0], {}),
    ]

    builder = CheckpointBuilder()
    for record in records:
        builder.add_record(record, record.task_id.partition("-")[0], 4)
    folded = {record.task_id: record for record in builder.build_records()}

    assert sorted(folded) == sorted(record.task_id for record in records)
    total = folded["stage1-0"].result.histogram
    assert (decode_bucket_sizes(total, 4).tolist(), total.hot_keys) == ([1, 2, 3, 1 << 40], {7: 3, 8: 3})
    assert decode_bucket_sizes(folded["stage10-0"].result.histogram, 4).tolist() == [0, 5, 0, 0]
    assert folded["stage1-2"].result.histogram is folded["stage1-3"].result.histogram is None
