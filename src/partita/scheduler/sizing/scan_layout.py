"""Chooses the tasks of a scan on a network mount by the predicted time until its exchange has been read."""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

from partita.model.plan import ExchangeInput, ExchangeOutput, Plan, ScanInput
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.sizing import grouping
from partita.scheduler.sizing.merging import MergePlanner, list_task_counts
from partita.scheduler.sizing.pricing import Capacity, is_bundled

_SINGLE_WAVE_FACTOR = 1.3
"""A wave of equal tasks waits for the slowest, whereas smaller tasks follow in waves of decreasing size."""
_MIN_DURATION_SHARE = 1 / 4
"""The sizes of the other inputs are only estimates."""
_MIN_SAVED_STAGE_SHARE = 0.5
"""Of the latency of a stage. A smaller gain is within the error of the prediction."""


class ScanLayout(NamedTuple):
    cost: float
    """In opens."""
    task_count: int
    is_grouped: bool
    is_run_awaited: bool
    """The consumers should read the stage's retained run, and not the files of its tasks."""


@dataclass(frozen=True)
class ScanPricer:
    scan: MergePlanner
    exchange: MergePlanner
    builds_run: bool
    reuses_runs: bool
    """The consumers are then sized by those runs, whose sizes are unknown here."""

    def choose_layout(self, default_count: int, max_task_bytes: float) -> ScanLayout:
        """default_count is the number of tasks if their files cost nothing to read."""
        total_bytes, capacity, config = self.scan.total_bytes, self.scan.capacity, self.scan.config
        best = self.price_layout(default_count)
        max_count = min(capacity.slot_count, capacity.max_wave_size, int(total_bytes / config.min_task_bytes))
        margin = _MIN_SAVED_STAGE_SHARE * self.scan.stage_cost
        if best.cost <= margin:
            return best
        if not self.reuses_runs and (min_count := max(math.ceil(total_bytes / max_task_bytes), 1)) <= max_count:
            wave = min(map(self.price_layout, list_task_counts(min_count, max_count)))
            best = wave if wave.cost + margin < best.cost else best
        group_counts = grouping.iterate_group_counts(total_bytes, capacity, config)
        return min([best, *(self.price_layout(count, is_grouped=True) for count in group_counts)])

    def price_layout(self, task_count: int, is_grouped: bool = False) -> ScanLayout:
        cost = self.scan.price_step(task_count, is_grouped, is_scan=True).cost
        exchange = replace(self.exchange, bundled_share=is_bundled(task_count, self.scan.config) and not is_grouped)
        if self.scan.config.changes_per_second:
            # The consumers wait for the scans of all their inputs, which end together if their tasks are equal.
            own_bytes, file_cost = max(exchange.total_bytes, 1), task_count * self.scan.config.task_cost_open_count
            share = max(own_bytes / (own_bytes + exchange.other_input_bytes), _MIN_DURATION_SHARE)
            cost = file_cost + share * (cost - file_cost)
        if self.reuses_runs:
            return ScanLayout(cost + exchange.choose_run_step(task_count)[0], task_count, is_grouped, True)
        slot_count = task_count * (self.scan.capacity.group_slot_count if is_grouped else 1)
        wave_count = grouping.count_subtask_waves(self.scan.total_bytes / slot_count, self.scan.config)
        if slot_count <= self.scan.capacity.slot_count and (wave_count == 1 or not is_grouped):
            cost *= _SINGLE_WAVE_FACTOR
        read_cost = exchange.estimate_read_cost(task_count)
        if not self.builds_run:
            return ScanLayout(cost + read_cost, task_count, is_grouped, False)
        run_cost, step = exchange.choose_run_step(task_count)
        awaited_cost = exchange.stage_cost + run_cost + self.exchange.estimate_read_cost(1)
        # Beside the consumers, the merge delays them only by the opens and the share of the slots that it takes.
        slot_count = step.task_count * (self.scan.capacity.group_slot_count if step.is_grouped else 1)
        slot_share = min(slot_count / self.scan.capacity.slot_count, 1)
        concurrent_cost = read_cost + run_cost - step.cost * (1 - slot_share)
        cost += min(awaited_cost, concurrent_cost)
        return ScanLayout(cost, task_count, is_grouped, awaited_cost < concurrent_cost)


def build_scan_pricer(
    plan: Plan,
    stage_index: int,
    total_bytes: float,
    reads_most_files: bool,
    capacity: Capacity,
    config: SchedulerConfig,
) -> ScanPricer | None:
    """Return None unless the stage scans one source into a hash exchange, and total_bytes tell its duration."""
    stage = plan.stages[stage_index]
    if (
        not (config.is_storage_remote and isinstance(stage.output, ExchangeOutput))
        or [type(item) for item in stage.inputs] != [ScanInput]
        or stage.function_names
        or stage.row_limit is not None
        or plan.exchanges[index := stage.output.exchange_index].kind != "hash"
    ):
        return None
    reuses_runs = bool(stage.retention) and not reads_most_files
    written_bytes = min(total_bytes, plan.exchanges[index].estimated_bytes)
    other_bytes = 0 if reuses_runs else _estimate_other_input_bytes(plan, index)
    return ScanPricer(
        MergePlanner(total_bytes, total_bytes, 0, capacity, config),
        MergePlanner(written_bytes, written_bytes, other_bytes, capacity, config),
        bool(stage.retention),
        reuses_runs,
    )


def _estimate_other_input_bytes(plan: Plan, exchange_index: int) -> float:
    """The partitioned exchanges that the first consumer of exchange_index reads with it."""
    for stage in plan.stages:
        indexes = {i.exchange_index for i in stage.inputs if isinstance(i, ExchangeInput) and not i.is_broadcast}
        if exchange_index in indexes:
            return sum(plan.exchanges[index].estimated_bytes for index in indexes - {exchange_index})
    return 0
