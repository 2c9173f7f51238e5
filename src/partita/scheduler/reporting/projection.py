"""Projects the figures of a trial on some files to the job over all of them."""

from partita.model.status import SampleStatus
from partita.scheduler.graph.graph import JobGraph
from partita.scheduler.graph.task_set import TaskSet


def project_sample(graph: JobGraph, slot_count: int) -> SampleStatus | None:
    """The work of each set grows like the mean of its inputs, weighted by their bytes."""
    samples = [source.file_sample for source in graph.plan.sources]
    if (sample := next(filter(None, samples), None)) is None:
        return None
    factors: dict[TaskSet, float] = {}
    input_bytes = output_bytes = task_seconds = 0.0
    for task_set in graph.task_sets:
        metrics = task_set.statistics.metrics
        if task_set.kind == "snapshot":
            factor = sample.total_bytes / max(sample.size_bytes, 1) if samples[task_set.plan_index] else 1.0
        else:
            weights = {
                item: 1
                + (metrics.input_bytes if item.kind == "snapshot" else item.statistics.metrics.shuffle_write_bytes)
                for item in task_set.list_upstream_sets()
            }
            factor = sum(factors[item] * weights[item] for item in weights) / sum(weights.values()) if weights else 1.0
        factors[task_set] = factor
        input_bytes += factor * metrics.input_bytes
        output_bytes += factor * metrics.output_bytes * (task_set.kind == "query")
        task_seconds += factor * metrics.wall_seconds
    return SampleStatus(sample, round(input_bytes), round(output_bytes), task_seconds / max(slot_count, 1))
