"""Decides when measured sizes make a job switch to its fallback plan. See docs/internals/optimizer.md."""

from partita.model.units import format_size
from partita.scheduler.graph.graph import JobGraph
from partita.scheduler.graph.task_set import TaskSet

_EXCHANGED_BYTES_PER_SECOND = 100 << 20
"""What one slot writes to an exchange and reads back."""


def find_fallback_reason(graph: JobGraph, slot_count: int) -> str | None:
    """An exchange must exceed its limit, and its projected size must cost more than the switch with its lost work.

    With fixed tasks the limit alone decides, because that cost depends on the workers.
    """
    if (fallback := graph.plan.fallback) is None:
        return None
    for index, limit_bytes in fallback.size_limits.items():
        exchange = graph.plan.exchanges[index]
        sizes = {
            task_set: histogram.total_bytes
            for task_set, stage in zip(graph.stage_sets, graph.plan.stages, strict=True)
            for written_index, histogram in zip(stage.output_exchange_indexes, task_set.histograms, strict=True)
            if written_index == index
        }
        producers = list(sizes)
        if sum(sizes.values()) <= limit_bytes or not any(producer.is_needed for producer in producers):
            continue
        projected_bytes = sum(
            size * (producer.statistics.total_bytes + 1) // (producer.statistics.committed_bytes + 1)
            for producer, size in sizes.items()
        )
        # Every slot reads an unpartitioned exchange, or waits for the one task that does.
        cost_bytes = projected_bytes * (max(slot_count, 1) if exchange.kind == "single" else 1)
        is_cheaper = cost_bytes > fallback.cost_bytes + sum(map(_price_lost_work, graph.stage_sets))
        if is_cheaper or graph.plan.has_fixed_tasks(0):
            return (
                f"{producers[0].name} ({producers[0].description}) yields about {format_size(projected_bytes)} "
                f"instead of the estimated {format_size(exchange.estimated_bytes)}"
            )
    return None


def _price_lost_work(task_set: TaskSet) -> float:
    """In exchanged bytes. Waits for storage count by their bytes, because slow storage slows the exchange too."""
    metrics = task_set.statistics.metrics
    wall_bytes = metrics.wall_seconds * _EXCHANGED_BYTES_PER_SECOND
    if task_set.requirements.versions:  # A Python function may wait for other services.
        return wall_bytes
    transferred_bytes = metrics.input_bytes + metrics.shuffle_read_bytes + metrics.shuffle_write_bytes
    return min(wall_bytes, metrics.cpu_seconds * _EXCHANGED_BYTES_PER_SECOND + transferred_bytes)
