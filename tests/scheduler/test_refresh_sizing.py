"""The tasks of a refresh's core and fetch."""

import numpy as np
from msgspec.structs import replace

from partita.model.plan import ALL_KEYS, ExchangeInput, FetchInput, ParquetOptions, TableSink
from partita.model.settings import JobSettings
from partita.model.table import TableOutput
from partita.model.task import FileSnapshot, RowGroups, SnapshotBlock
from partita.scheduler.config import MEBIBYTE, SchedulerConfig
from partita.scheduler.graph.indexes import ExchangeIndex, SourceIndex
from partita.scheduler.graph.results import ResolvedInput, ResolvedSet
from partita.scheduler.sizing.input_sizes import build_input_profile
from partita.scheduler.sizing.pricing import Capacity
from partita.scheduler.sizing.profile import build_profile, build_range_profile
from partita.scheduler.sizing.stage_planner import StagePlanner
from tests.scheduler import plans

SLOT_COUNT = 8


def plan_refresh_tasks(stage, exchange_kinds, profile, row_count, files=()):
    table = TableOutput(1, "refresh", "", 0, "", file_size_bytes=1 << 40)
    sink = TableSink("", plans.COLUMNS, ParquetOptions(), table=table)
    plan = replace(plans.build_plan([stage], exchange_kinds), sink=sink)
    indexes = SourceIndex([SnapshotBlock.pack(files)]), ExchangeIndex(())
    inputs = [ResolvedInput(item, *indexes, profile, "", row_count) for item in stage.inputs]
    profiles = {index: build_input_profile(item, plan) for index, item in enumerate(inputs)}
    planner = StagePlanner(plan, JobSettings(), Capacity(SLOT_COUNT, 4 << 30), SchedulerConfig())
    return planner.plan_stage(ResolvedSet("", "query", 0, "", inputs, profiles, ())).tasks


def test_scattered_rows_in_every_page_get_most_fetch_tasks():
    old_file_count, rows_per_file = 490, 1_000_000
    row_groups = RowGroups.pack([rows_per_file], [50 * MEBIBYTE])
    files = [FileSnapshot(str(index), 50 * MEBIBYTE, "", "", row_groups) for index in range(500)]
    row_counts = np.where(np.arange(len(files)) < old_file_count, rows_per_file // 500, rows_per_file)
    stage = plans.build_stage(FetchInput("rows", 0, ("id",), 0, is_sparse=True))
    profile = build_profile(np.arange(len(files) + 1), row_counts)
    tasks = plan_refresh_tasks(stage, ["position"], profile, int(row_counts.sum()), files)
    assert len(tasks) == SLOT_COUNT
    assert all(task.key_range.start < old_file_count for task in tasks)


def test_small_comparison_runs_in_one_wave():
    stage = plans.build_stage(*(ExchangeInput(f"input_{index}", index) for index in range(3)), output=3)

    def count_tasks(input_bytes):
        return len(plan_refresh_tasks(stage, ["hash"] * 4, build_range_profile([ALL_KEYS], [input_bytes]), 1))

    assert count_tasks(150 * MEBIBYTE) == SLOT_COUNT < count_tasks(1500 * MEBIBYTE)
