"""The pure functions behind task sizing, merging and the coverage check."""

import itertools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from partita.model.errors import IntegrityError
from partita.model.plan import ALL_KEYS, ROUTING_KEY_COUNT, KeyRange
from partita.model.task import TaskMetrics
from partita.model.thresholds import MAX_EXCHANGE_BLOCK_BYTES
from partita.scheduler.config import MEBIBYTE, SchedulerConfig
from partita.scheduler.graph.checks import check_coverage
from partita.scheduler.graph.indexes import RangeIndex
from partita.scheduler.graph.layout import TaskSpec, divide_task
from partita.scheduler.sizing.merging import MergePlanner, Reader
from partita.scheduler.sizing.pricing import Capacity, compute_open_cost_bytes
from partita.scheduler.sizing.profile import build_range_profile, get_bucket_boundaries
from partita.scheduler.sizing.sizing import choose_task_sizes, limit_producer_count, limit_reader_count
from partita.scheduler.storage_measurement import measure_wait_seconds_per_byte

CONFIG = SchedulerConfig()
TASK_MEMORY_BYTES = 3360 * MEBIBYTE
SUB_RANGE_BYTES = 400 * MEBIBYTE
SMALL_CLUSTER = Capacity(11, TASK_MEMORY_BYTES)
WHOLE = TaskSpec(ALL_KEYS, 0)
LOW, HIGH = TaskSpec(KeyRange(0, 10), 0), TaskSpec(KeyRange(10, ROUTING_KEY_COUNT), 0)
HALVES = divide_task(WHOLE, 0, 2)
key_ranges = st.builds(lambda start, width: KeyRange(start, start + width), st.integers(0, 20), st.integers(1, 10))


@pytest.mark.parametrize(
    "specs",
    [
        [WHOLE],
        [HIGH, LOW],
        [HALVES[0], *divide_task(HALVES[1], 0, 3)],
        [HALVES[0], divide_task(LOW, 0, 2)[1], divide_task(HIGH, 0, 2)[1]],
    ],
)
def test_coverage_accepts_a_partition(specs):
    check_coverage("stage", specs)


@pytest.mark.parametrize(
    "specs",
    [
        pytest.param([], id="no task"),
        pytest.param([LOW], id="missing end"),
        pytest.param([HIGH], id="missing start"),
        pytest.param([WHOLE, LOW, HIGH], id="split beside its parent"),
        pytest.param([WHOLE, WHOLE], id="duplicate"),
        pytest.param(HALVES[:1], id="missing part"),
        pytest.param([*HALVES, HALVES[0]], id="repeated part"),
        pytest.param([HALVES[0], *divide_task(HALVES[0], 0, 2)], id="parts that overlap and sum to one"),
        pytest.param([HALVES[0], divide_task(WHOLE, 1, 2)[1]], id="parts of different inputs"),
    ],
)
def test_coverage_rejects_gaps_and_overlaps(specs):
    with pytest.raises(IntegrityError, match="exactly once"):
        check_coverage("stage", specs)


@settings(derandomize=True)
@given(st.lists(key_ranges), key_ranges)
def test_range_index_matches_a_linear_search(ranges, query):
    expected = [index for index, item in enumerate(ranges) if item.start < query.end and query.start < item.end]
    index = RangeIndex(ranges)
    assert index.find_overlapping(query).tolist() == expected
    assert index.count_overlapping([query]).tolist() == [len(expected)]


@settings(derandomize=True)
@given(st.integers(0, 1 << 42), st.integers(1, 2000))
def test_task_sizes_decrease_and_sum_to_the_total(total_bytes, slot_count):
    sizes = choose_task_sizes(total_bytes, slot_count, 512 * MEBIBYTE, CONFIG)
    assert sum(sizes) == pytest.approx(total_bytes)
    assert sizes == sorted(sizes, reverse=True)
    assert sizes[0] <= 512 * MEBIBYTE
    assert len(sizes) >= min(slot_count, total_bytes // CONFIG.min_task_bytes)


def count_opens(
    producer_count: int, reader_count: int, total_bytes: float, capacity: Capacity = SMALL_CLUSTER
) -> tuple[int, float, int]:
    """Return the merge depth, the opens of all merge tasks and readers, and the most files of one reader."""
    boundaries = get_bucket_boundaries(reader_count).tolist()
    readers = [Reader(KeyRange(start, end), 1) for start, end in itertools.pairwise(boundaries)]
    files = RangeIndex([ALL_KEYS] * producer_count)
    planner = MergePlanner(total_bytes, total_bytes / 3, 0, capacity, CONFIG)
    levels = planner.plan_levels(files, build_range_profile([ALL_KEYS], [total_bytes]), readers)
    open_count = 0.0
    for level in levels:
        check_coverage("merge", level)
        fan_ins = files.count_overlapping([spec.key_range for spec in level]) / [spec.part_count for spec in level]
        assert fan_ins.max() <= CONFIG.max_merge_fan_in
        open_count += fan_ins.sum()
        files = RangeIndex([spec.key_range for spec in level])
    file_counts = files.count_overlapping([reader.key_range for reader in readers])
    return len(levels), open_count + file_counts.sum(), file_counts.max()


@pytest.mark.parametrize("total_bytes", [1e8, 1e10, 2e12])
def test_small_slices_of_8000_by_8000_need_under_two_million_opens(total_bytes):
    depth, open_count, _ = count_opens(8000, 8000, total_bytes)
    assert depth > 0
    assert open_count < 2_000_000


@pytest.mark.parametrize(("task_count", "total_bytes"), [(50, 1e6), (400, 1e12)])
def test_few_or_large_slices_are_not_merged(task_count, total_bytes):
    assert count_opens(task_count, task_count, total_bytes) == (0, task_count**2, task_count)


def test_whole_rows_of_200_tb_are_merged_until_readers_decode_few_extra_blocks():
    _, open_count, file_count = count_opens(110_000, 104_000, 4.4e14)
    assert open_count < 80_000_000
    assert file_count * MAX_EXCHANGE_BLOCK_BYTES < 0.3 * SUB_RANGE_BYTES


def test_keys_of_a_short_job_are_read_by_few_tasks_without_a_merge():
    sizes = choose_task_sizes(14e9, 400, 512 * MEBIBYTE, CONFIG)
    limited_sizes = limit_reader_count(sizes, 500, 400, 512 * MEBIBYTE, CONFIG)
    assert sum(limited_sizes) == pytest.approx(14e9)
    assert 50 < len(limited_sizes) < 100
    assert count_opens(500, len(limited_sizes), 14e9)[0] == 0
    assert limit_reader_count(sizes, 5, 400, 512 * MEBIBYTE, CONFIG) == sizes


def test_only_many_small_producers_are_combined():
    assert limit_producer_count([MEBIBYTE] * 400, 400, 512 * MEBIBYTE, CONFIG) == [4 * MEBIBYTE] * 100
    for sizes in ([MEBIBYTE] * 32, [64 * MEBIBYTE] * 400):
        assert limit_producer_count(sizes, len(sizes), 512 * MEBIBYTE, CONFIG) == sizes


@pytest.mark.parametrize(("slot_count", "wave_count"), [(12_800, 3), (64_000, 1)])
def test_many_producers_are_combined_into_whole_waves(slot_count, wave_count):
    sizes = choose_task_sizes(1e13, slot_count, 512 * MEBIBYTE, CONFIG)
    sizes = limit_producer_count(sizes, slot_count, 512 * MEBIBYTE, CONFIG)
    assert len(sizes) == wave_count * slot_count
    assert sum(sizes) == pytest.approx(1e13)
    assert sizes == sorted(sizes, reverse=True)


def test_price_of_an_open_follows_the_slots_and_the_measured_storage():
    assert compute_open_cost_bytes(SMALL_CLUSTER, 1 / 3, CONFIG) == CONFIG.open_cost_bytes
    fast = Capacity(12_800, TASK_MEMORY_BYTES)
    assert compute_open_cost_bytes(fast, 1 / 3, CONFIG) == pytest.approx(68 * MEBIBYTE, rel=0.01)
    # 12,800 tasks share 24 GB/s.
    scan = TaskMetrics(input_bytes=6 * 10**8, shuffle_write_bytes=4 * 10**8, wall_seconds=560, cpu_seconds=27)
    slow = fast._replace(wait_seconds_per_byte=measure_wait_seconds_per_byte([scan, TaskMetrics()], 1.0))
    assert compute_open_cost_bytes(slow, 1 / 3, CONFIG) == pytest.approx(5.3 * MEBIBYTE, rel=0.01)
    depths, open_counts, _ = zip(*(count_opens(32_768, 8192, 11e12, item) for item in (slow, fast)), strict=True)
    assert depths == (1, 2)
    assert open_counts[1] < open_counts[0] / 2
