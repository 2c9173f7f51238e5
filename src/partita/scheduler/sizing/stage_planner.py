"""Decides a stage's tasks and merge levels from the exact sizes of its inputs."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from partita.model import thresholds
from partita.model.memory import divide_memory
from partita.model.plan import (
    ALL_KEYS,
    BucketedInput,
    ExchangeInput,
    FetchInput,
    Plan,
    ScanInput,
    TableSink,
)
from partita.model.settings import JobSettings
from partita.model.status import BucketSummary
from partita.model.table import TableOutput
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.graph.layout import MergeLevel, StageLayout, TaskSpec
from partita.scheduler.graph.results import ResolvedInput, ResolvedSet
from partita.scheduler.sizing import grouping, sizing, skew
from partita.scheduler.sizing.input_sizes import (
    count_broadcast_bytes,
    count_overlapping_files,
    find_scanned_input,
    get_exchange_profile,
    list_divisible_inputs,
    requires_single_task,
)
from partita.scheduler.sizing.merging import MergePlanner, Reader, list_task_counts
from partita.scheduler.sizing.pricing import Capacity, compute_read_share, is_bundled
from partita.scheduler.sizing.profile import Keys, SizeProfile, add_profiles, build_range_profile
from partita.scheduler.sizing.scan_layout import ScanPricer, build_scan_pricer

_MEMORY_PER_TASK_BYTE = 3
"""A task of this fraction of the memory limit sorts or joins its rows without spilling."""
_NEGLIGIBLE_FOOTER_COST_BYTES = 1 << 20
_MAX_SPARSE_FILE_COUNT = 4096
"""The description of a sparse fetch task lists every file in its range, whether or not it reads that file."""
_MIN_SAVED_SECONDS = 3.0
"""A merge level takes longer on busy storage than its price says (journal/exchange-pricing.md)."""
_MAX_TASK_GROWTH = 1.5
_MAX_TASK_DIVISOR = 2.5
"""A scan's tasks may differ this much from their priced size, to match those of the snapshot."""
_SORT_BUFFER_FILL = 0.8
"""A producer whose rows fit its sort buffer writes them once. The rest allows for whole row groups and estimates."""


@dataclass(frozen=True)
class StagePlanner:
    plan: Plan
    settings: JobSettings
    capacity: Capacity
    config: SchedulerConfig

    def plan_stage(self, task_set: ResolvedSet) -> StageLayout:
        profiles = task_set.profiles
        buckets = None
        if requires_single_task(task_set, self.plan):
            specs = [TaskSpec(ALL_KEYS, round(sum(profile.total_bytes for profile in profiles.values())))]
        elif (scanned_input := find_scanned_input(task_set)) is not None:
            specs = self.plan_scan_tasks(task_set, scanned_input, add_profiles(list(profiles.values())))
        elif task_set.kind == "merge":
            specs = self._plan_run_tasks(task_set)
        else:
            specs, buckets = self._plan_exchange_tasks(task_set, profiles)
        merge_levels = [
            MergeLevel(input_index, tuple(level))
            for input_index, set_input in enumerate(task_set.inputs)
            if set_input.exchange_profile is not None
            for level in self._plan_merges(task_set, input_index, specs)
        ]
        return StageLayout(tuple(specs), tuple(merge_levels), buckets)

    def plan_scan_tasks(
        self, task_set: ResolvedSet, scanned_input: ResolvedInput, profile: SizeProfile
    ) -> list[TaskSpec]:
        if self.settings.task_size_bytes is not None:
            files = zip(scanned_input.source_index.files, scanned_input.source_index.is_read.tolist(), strict=True)
            row_group_sizes = (size * is_read for file, is_read in files for size in file.row_group_sizes)
            cuts = sizing.pack_row_groups(row_group_sizes, self.settings.task_size_bytes)
        else:
            sizes = self._choose_sizes(task_set, profile)
            if pricer := self._build_scan_pricer(task_set, profile):
                slot_count, max_bytes = self.capacity.group_slot_count, self._compute_max_task_bytes(task_set, profile)
                _, count, is_grouped, _ = pricer.choose_layout(len(sizes), max_bytes)
                if is_grouped:
                    return grouping.build_scan_groups(profile, count, slot_count, max_bytes, self.config)
                if (boundaries := self._find_snapshot_cuts(scanned_input, profile, count, max_bytes)) is not None:
                    return sizing.build_task_specs(profile, boundaries)
                sizes = sizes if count == len(sizes) else [profile.total_bytes / count] * count
            cuts = sizing.cut_by_sizes(profile, sizes)
        if scanned_input.is_sparse_fetch:
            cuts = np.concatenate((cuts, scanned_input.source_index.first_keys[::_MAX_SPARSE_FILE_COUNT]))
        return sizing.build_task_specs(profile, cuts)

    def _find_snapshot_cuts(
        self, scanned_input: ResolvedInput, profile: SizeProfile, task_count: int, max_bytes: float
    ) -> Keys | None:
        """Return the boundaries of the snapshot's tasks, if those can replace task_count equal ones.

        Each task then has the worker that has opened all its files, and the bundle makes further tasks cheap.
        """
        index = scanned_input.source_index
        count = len(index.files.blocks)
        is_near = (
            task_count / _MAX_TASK_GROWTH <= count <= min(task_count * _MAX_TASK_DIVISOR, self.capacity.slot_count)
        )
        if not (self.config.changes_per_second and is_bundled(count, self.config) and is_near):
            return None
        cuts = index.first_keys[np.cumsum([0, *map(len, index.files.blocks)])]
        max_bytes = min(max_bytes, _MAX_TASK_GROWTH * profile.total_bytes / max(task_count, count))
        return cuts if profile.get_range_sizes(cuts).max() <= max_bytes else None

    def should_await_run(self, task_set: ResolvedSet, file_count: int) -> bool:
        """Whether the consumers of a retained stage are faster if they wait for the merge of its file_count files."""
        profile = task_set.profiles.get(0)
        pricer = profile and self._build_scan_pricer(task_set, profile)
        return pricer.price_layout(file_count).is_run_awaited if pricer else True

    def _build_scan_pricer(self, task_set: ResolvedSet, profile: SizeProfile) -> ScanPricer | None:
        is_read = task_set.inputs[0].source_index.is_read
        arguments = profile.total_bytes, bool(2 * is_read.sum() > len(is_read)), self.capacity, self.config
        return build_scan_pricer(self.plan, task_set.plan_index, *arguments)

    def _plan_run_tasks(self, task_set: ResolvedSet) -> list[TaskSpec]:
        """Each key of a retained run lies in one file, except that readers must be able to divide a hot key."""
        profile, file_count = task_set.profiles[0], len(task_set.inputs[0].exchange_index.files)
        config, total_bytes, slot_count = self.config, profile.total_bytes, self.capacity.slot_count
        planner = self._build_merge_planner(task_set, 0)
        overlap_count = max(count_overlapping_files(task_set.inputs[0]), 1)
        step = planner.choose_run_step(overlap_count)[1] if config.is_storage_remote else None
        if step and step.is_grouped:
            files, width = task_set.inputs[0].exchange_index.ranges, self.capacity.group_slot_count
            return grouping.build_merge_groups(files, profile, step.task_count, 1, width, config)
        max_bytes = sizing.grow_task_limit(2 * config.max_task_bytes, total_bytes, config.max_reader_task_count, config)
        task_bytes = min(max(total_bytes / slot_count, config.tail_task_bytes), max_bytes)
        task_count = max(math.ceil(total_bytes / task_bytes), step.task_count if step else 1)
        sizes = [total_bytes / task_count] * task_count
        cuts = sizing.cut_by_sizes(profile, self._choose_reader_sizes(task_set, sizes, max_bytes))
        specs = sizing.build_task_specs(profile, np.concatenate((cuts, skew.isolate_hot_keys(profile, task_bytes))))
        return skew.divide_hot_keys(specs, {0: (profile, file_count)}, task_bytes)

    def _plan_exchange_tasks(
        self, task_set: ResolvedSet, profiles: dict[int, SizeProfile]
    ) -> tuple[list[TaskSpec], BucketSummary | None]:
        profile = add_profiles(list(profiles.values()))
        min_task_bytes = min(self.config.min_task_bytes, self.settings.task_size_bytes or self.config.min_task_bytes)
        if self.settings.bucket_count is not None and not self._should_combine_buckets(task_set, profile):
            cuts, task_bytes = skew.cut_buckets(
                profile, self.settings.bucket_count, min_task_bytes, self.config.max_grown_task_bytes
            )
            hot_key_bytes = task_bytes
        else:
            sizes = self._choose_sizes(task_set, profile)
            task_bytes, hot_key_bytes = max(sizes[0], min_task_bytes), max(sizes[-1], min_task_bytes)
            cuts = self._align_with_bucketed_files(task_set, profile, sizing.cut_by_sizes(profile, sizes), task_bytes)
        specs = sizing.build_task_specs(profile, np.concatenate((cuts, skew.isolate_hot_keys(profile, hot_key_bytes))))
        divisible_inputs = {
            index: (profiles[index], len(task_set.inputs[index].exchange_index.files))
            for index in list_divisible_inputs(task_set, self.plan)
        }
        specs = skew.divide_hot_keys(specs, divisible_inputs, task_bytes)
        bucket_counts = [
            self.plan.exchanges[declaration.exchange_index].bucket_count
            for index in profiles
            if isinstance(declaration := task_set.inputs[index].declaration, ExchangeInput)
        ]
        return specs, skew.summarize_buckets(
            profile, max(bucket_counts), specs, hot_key_bytes
        ) if bucket_counts else None

    def _should_combine_buckets(self, task_set: ResolvedSet, profile: SizeProfile) -> bool:
        """Whether a task for each bucket would only queue at the metadata server. A bucketed output needs its files."""
        stage = self.plan.stages[task_set.plan_index]
        is_bucketed = stage.writes_output and any(sink.bucketing for sink in self.plan.sink.outputs)
        if not self.config.changes_per_second or stage.function_names or is_bucketed:
            return False
        return 2 * len(self._choose_sizes(task_set, profile)) <= (self.settings.bucket_count or 0)

    def _compute_max_task_bytes(self, task_set: ResolvedSet, profile: SizeProfile) -> float:
        stage, memory_bytes = self.plan.stages[task_set.plan_index], self.capacity.task_memory_bytes
        max_bytes = float(self.config.max_task_bytes)
        if not stage.writes_output or any(sink.options.partition_by for sink in self.plan.sink.outputs):
            sorted_bytes = divide_memory(memory_bytes).sort_bytes * _SORT_BUFFER_FILL
            max_bytes = min(max_bytes, max(sorted_bytes, thresholds.MIN_PRODUCER_LIMIT_BYTES))
        elif not stage.is_row_wise:
            max_bytes = min(max_bytes, memory_bytes / _MEMORY_PER_TASK_BYTE)
        is_reader = find_scanned_input(task_set) is None
        max_count = self.config.max_reader_task_count if is_reader else self.config.max_stage_task_count
        return sizing.grow_task_limit(max_bytes, profile.total_bytes, max_count, self.config)

    def _choose_sizes(self, task_set: ResolvedSet, profile: SizeProfile) -> list[float]:
        stage, max_bytes = self.plan.stages[task_set.plan_index], self._compute_max_task_bytes(task_set, profile)
        is_reader = find_scanned_input(task_set) is None
        repeated_bytes = float(count_broadcast_bytes(task_set))
        for item in stage.inputs:
            if isinstance(item, ScanInput | FetchInput):
                footer_bytes = self.plan.sources[item.source_index].footer_cost_bytes
                repeated_bytes += footer_bytes if footer_bytes > _NEGLIGIBLE_FOOTER_COST_BYTES else 0
        table = self._get_refreshed_table()
        if table and is_reader and not stage.writes_output:  # Each exchange costs a task as much as min_task_bytes.
            repeated_bytes += (len(stage.inputs) + len(stage.output_exchange_indexes)) * self.config.min_task_bytes
        slot_count = min(self.capacity.slot_count, self.capacity.max_wave_size)
        config, wave_size = self.config, slot_count
        if config.changes_per_second and not stage.function_names:
            wave_size = sizing.limit_wave_size(profile.total_bytes, slot_count, config)
        if any(function.resources for function in self.plan.list_functions(task_set.plan_index)):
            config = msgspec.structs.replace(config, min_task_bytes=thresholds.MIN_RESOURCE_TASK_BYTES)
        sizes = sizing.choose_task_sizes(profile.total_bytes, wave_size, max_bytes, config, repeated_bytes)
        if self._is_large_fetch(task_set, wave_size) and profile.total_bytes <= wave_size * max_bytes:
            sizes = sizing.reduce_task_count(sizes, wave_size)
        if is_reader:
            sizes = self._choose_reader_sizes(task_set, sizes, max_bytes)
        if stage.retention:
            sizes = sizing.limit_retained_scan_count(sizes, slot_count, max_bytes, self.config)
        if stage.writes_output and table:
            file_count = sum(len(item.exchange_index.files) for item in task_set.inputs)
            return sizing.limit_refresh_task_count(sizes, file_count, slot_count, table, self.config)
        return sizes if stage.writes_output else sizing.limit_producer_count(sizes, slot_count, max_bytes, self.config)

    def _is_large_fetch(self, task_set: ResolvedSet, wave_size: int) -> bool:
        """The workers prefetch only the first wave, and each further one costs the metadata server as much."""
        stage, set_input = self.plan.stages[task_set.plan_index], task_set.inputs[0]
        is_fetch = isinstance(set_input.declaration, FetchInput) and not set_input.is_sparse_fetch
        is_large = self.config.changes_per_second is not None and wave_size >= self.config.min_large_wave_size
        return is_large and is_fetch and stage.writes_output and not stage.function_names

    def _get_refreshed_table(self) -> TableOutput | None:
        sink = self.plan.sink
        return sink.table if isinstance(sink, TableSink) and sink.table.operation == "refresh" else None

    def _align_with_bucketed_files(
        self, task_set: ResolvedSet, profile: SizeProfile, cuts: Keys, task_bytes: float
    ) -> Keys:
        """A bucketed file that a cut crosses is read by both tasks."""
        bucketed_inputs = [item for item in task_set.inputs if isinstance(item.declaration, BucketedInput)]
        if not bucketed_inputs:
            return cuts
        largest_index = max((item.source_index for item in bucketed_inputs), key=lambda index: index.row_count)
        file_boundaries = np.unique([0, ALL_KEYS.end, *(key_range.start for key_range in largest_index.bucket_ranges)])
        return sizing.snap_cuts(profile, cuts, file_boundaries, task_bytes / 2)

    def _choose_reader_sizes(self, task_set: ResolvedSet, sizes: list[float], max_bytes: float) -> list[float]:
        """Return so few tasks that their opens are cheap, or one for each slot if that is faster despite its merges."""
        config, slot_count = self.config, self.capacity.slot_count
        file_counts = [count_overlapping_files(item) for item in task_set.inputs]

        def estimate_seconds(candidate: list[float]) -> float:
            count = len(candidate)
            cost = sum(
                self._build_merge_planner(task_set, index).choose_levels(file_count, count, count).cost
                for index, file_count in enumerate(file_counts)
                if file_count
            )
            return sum(sizes) / config.key_bytes_per_second / min(count, slot_count) + cost / config.opens_per_second

        written_count = (
            len(self.plan.stages[task_set.plan_index].output_exchange_indexes) if task_set.kind == "query" else 0
        )
        # A durable master syncs about twelve changes for a task that writes an exchange.
        open_count = written_count * config.task_cost_open_count * (3 if config.changes_per_second else 1) // 2
        for item, count in zip(task_set.inputs, file_counts, strict=True):
            open_count += math.ceil(count * compute_read_share(item.exchange_index.bundled_share, config))
        few_sizes = sizing.limit_reader_count(sizes, open_count, slot_count, max_bytes, config)
        if len(few_sizes) >= min(len(sizes), slot_count):
            return few_sizes
        counts = list_task_counts(len(few_sizes), slot_count) if config.is_storage_remote else [slot_count]
        wave_sizes = min((sizing.reduce_task_count(sizes, count) for count in counts), key=estimate_seconds)
        is_faster = estimate_seconds(wave_sizes) + _MIN_SAVED_SECONDS < estimate_seconds(few_sizes)
        return wave_sizes if is_faster else few_sizes

    def _build_merge_planner(self, task_set: ResolvedSet, input_index: int) -> MergePlanner:
        """A merge decodes and encodes every row, so its cost follows the decoded size, not the stored one."""
        set_input = task_set.inputs[input_index]
        other_bytes = sum(item.total_bytes for index, item in task_set.profiles.items() if index != input_index)
        return MergePlanner(
            round(get_exchange_profile(set_input).total_bytes),
            sum(file.size_bytes for file in set_input.exchange_index.files),
            0 if set_input.declaration.is_broadcast else other_bytes,
            self.capacity,
            self.config,
            set_input.exchange_index.bundled_share,
        )

    def _plan_merges(self, task_set: ResolvedSet, input_index: int, specs: Sequence[TaskSpec]) -> list[list[TaskSpec]]:
        set_input, profile = task_set.inputs[input_index], task_set.profiles.get(input_index)
        if profile is None or not profile.total_bytes:
            profile = build_range_profile([ALL_KEYS], [1.0])
        readers = [
            Reader(
                ALL_KEYS if set_input.declaration.is_broadcast else spec.key_range,
                spec.part_count if spec.divided_input_index == input_index else 1,
            )
            for spec in specs
        ]
        planner = self._build_merge_planner(task_set, input_index)
        return planner.plan_levels(set_input.exchange_index.ranges, profile.scale_to(planner.total_bytes), readers)
