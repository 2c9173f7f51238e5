"""Task sizes, skew, merges and out-of-memory handling, through the whole scheduler."""

import msgspec
import pytest

from partita.model.plan import ROUTING_KEY_COUNT, ExchangeOutput
from partita.model.settings import JobSettings
from partita.scheduler import commands
from tests.scheduler import plans
from tests.scheduler.fake_cluster import TEST_CONFIG, FakeCluster, get_set_name, get_task_id
from tests.scheduler.fake_executor import hash_row

HOT_KEY = 123_456_789
MERGING_CONFIG = msgspec.structs.replace(TEST_CONFIG, min_merge_open_count=100, max_merge_fan_in=8)


def route_to_hot_key(exchange_index: int, row: int) -> int:
    return HOT_KEY if exchange_index == 0 and row % 2 else hash_row(exchange_index, row)


def route_to_first_bucket(exchange_index: int, row: int) -> int:
    return hash_row(exchange_index, row) // (64 if row % 2 else 1)


def list_output_row_counts(cluster: FakeCluster) -> list[int]:
    return [file.row_count for file in cluster.list_commands(commands.CommitJob)[0].output_files]


@pytest.mark.parametrize(("task_size_bytes", "expected_task_count"), [(1, 32), (30_000, 11), (10**9, 1)])
def test_explicit_task_size_packs_row_groups(cluster, task_size_bytes, expected_task_count):
    cluster.submit_job(plans.build_scan_plan(), settings=JobSettings(task_size_bytes=task_size_bytes))
    cluster.run_to_commit()
    assert cluster.get_stage("stage0").task_count == expected_task_count


@pytest.mark.parametrize(("file_count", "row_groups_per_file"), [(1, 256), (256, 1)])
def test_huge_file_is_split_and_tiny_files_are_packed_largest_first(cluster, file_count, row_groups_per_file):
    cluster.submit_job(plans.build_scan_plan(), file_count=file_count, row_groups_per_file=row_groups_per_file)
    cluster.run_to_commit()
    row_group_counts = [
        sum(split.row_group_end - split.row_group_start for split in assignment.task.file_splits["rows"])
        for assignment in cluster.list_executed("stage0")
    ]
    assert 12 <= len(row_group_counts) <= 24
    assert min(row_group_counts[:4]) >= 4 * max(row_group_counts[-4:])


def test_large_broadcast_input_is_read_by_one_task_per_slot(cluster):
    cluster.submit_job(plans.build_join_plan(is_broadcast=True), file_count=64)
    *_, scan_stage, join_stage = cluster.run_to_commit().stages
    assert scan_stage.task_count > join_stage.task_count == 4


@pytest.mark.parametrize("bucket_count", [1, 7, 129, 257, 8000, 32_769, 65_536])
def test_explicit_buckets_give_one_task_per_non_empty_bucket(cluster, bucket_count):
    """dask#12427"""
    plan = plans.build_shuffle_plan(bucket_count=bucket_count)
    cluster.submit_job(plan, file_count=2, settings=JobSettings(bucket_count=bucket_count))
    cluster.run_to_commit()
    buckets = {hash_row(0, row) * bucket_count // ROUTING_KEY_COUNT for row in range(80)}
    assert cluster.get_stage("stage1").task_count == len(buckets)


@pytest.mark.parametrize("bucket_count", [None, 64])
def test_large_bucket_of_many_keys_is_split_by_key(cluster, bucket_count):
    executor = cluster.submit_job(plans.build_shuffle_plan(), file_count=64, settings=JobSettings(bucket_count))
    executor.route_row = route_to_first_bucket
    cluster.run_to_commit()
    assert max(list_output_row_counts(cluster)) < 2560 / 6
    buckets = cluster.get_stage("stage1").buckets
    assert buckets.max_bytes > 30 * buckets.mean_bytes
    assert [(action.kind, action.index, action.action) for action in buckets.skew_actions] == [
        ("large_bucket", 0, "split_by_key")
    ]


@pytest.mark.parametrize("bucket_count", [None, 64])
def test_hot_key_of_a_divisible_input_is_divided(cluster, bucket_count):
    executor = cluster.submit_job(plans.build_join_plan(), file_count=64, settings=JobSettings(bucket_count))
    executor.route_row = route_to_hot_key
    cluster.run_to_commit()
    (action,) = cluster.get_stage("stage2").buckets.skew_actions
    assert (action.kind, action.index, action.action) == ("hot_key", HOT_KEY, "divided")
    assert max(list_output_row_counts(cluster)) < 1280 / 1.8


@pytest.mark.parametrize("plan", [plans.build_shuffle_plan(), plans.build_join_plan(is_ordered=True)])
def test_hot_key_that_cannot_be_divided_runs_alone_and_first(cluster, plan):
    """spark#29021"""
    cluster.submit_job(plan, file_count=64).route_row = route_to_hot_key
    stage = cluster.run_to_commit().stages[-1]
    assert [action.action for action in stage.buckets.skew_actions] == ["isolated"]
    key_range = cluster.list_executed(stage.name)[0].task.key_range
    assert (key_range.start, key_range.end) == (HOT_KEY, HOT_KEY + 1)


@pytest.mark.parametrize(
    "plan",
    [plans.build_shuffle_plan(), plans.build_join_plan(), plans.build_join_plan(is_broadcast=True)],
    ids=["shuffle", "join", "broadcast"],
)
def test_merges_reduce_opens_and_survive_restarts(tmp_path, plan):
    def end_attempt(start):
        cluster.finish_attempt(start)
        if len(cluster.executed) % 23 == 0 and cluster.get_status().state == "running":
            cluster.restart_driver()

    cluster = FakeCluster(tmp_path, MERGING_CONFIG)
    cluster.add_worker("a", 4)
    cluster.submit_job(plan, file_count=16, settings=JobSettings(64, 1)).route_row = route_to_hot_key
    status = cluster.run_to_commit(end_attempt=end_attempt)
    assert any(stage.kind == "merge" for stage in status.stages)
    assert status.files_opened < 64 * 64 / 3
    assert len(cluster.executed) == status.task_count


def test_position_exchange_is_merged_by_row_group(tmp_path):
    plan = plans.build_fetch_plan()
    shuffle_stages = plans.build_shuffle_plan().stages
    fetch_stage = plans.build_stage(msgspec.structs.replace(plan.stages[1].inputs[0], exchange_index=1))
    stages = [shuffle_stages[0], msgspec.structs.replace(shuffle_stages[1], output=ExchangeOutput(1)), fetch_stage]
    cluster = FakeCluster(tmp_path, MERGING_CONFIG)
    cluster.add_worker("a", 4)
    cluster.submit_job(plans.build_plan(stages, ["hash", "position"]), file_count=16, settings=JobSettings(64, 1))
    assert "stage2-merge0-1" in [stage.name for stage in cluster.run_to_commit().stages]


def test_out_of_memory_task_is_split_and_the_split_survives_a_restart(cluster):
    """celeborn#2373"""
    cluster.submit_job(plans.build_shuffle_plan())
    parent = cluster.run_to_set("stage1")
    task_count = cluster.get_stage("stage1").task_count
    cluster.fail_attempt(parent, "memory")
    assert cluster.get_stage("stage1").task_count == task_count + 3
    cluster.run_until(lambda: cluster.get_stage("stage1").committed_task_count == task_count + 1)
    cluster.restart_driver()
    status = cluster.run_to_commit()
    assert (status.split_task_count, len(cluster.executed)) == (1, status.task_count)


@pytest.mark.parametrize(("is_attempt_first", "expected_split_count"), [(True, 0), (False, 1)])
def test_split_and_late_attempt_have_one_winner(cluster, is_attempt_first, expected_split_count):
    cluster.held_command_types = (commands.CommitSplit,)
    cluster.submit_job(plans.build_shuffle_plan())
    parent = cluster.run_to_set("stage1")
    cluster.fail_attempt(parent, "memory")
    if not is_attempt_first:
        cluster.release_held_commands()
    cluster.execute_attempt(parent)
    cluster.release_held_commands()
    assert cluster.run_to_commit().split_task_count == expected_split_count


def test_out_of_memory_on_a_hot_key_divides_its_files(cluster):
    def end_attempt(start):
        task = start.assignment.task
        is_hot = get_set_name(start.assignment) == "stage2" and task.key_range.start <= HOT_KEY < task.key_range.end
        if is_hot and len(task.exchange_files["probe"]) > 2:
            cluster.fail_attempt(start, "memory")
        else:
            cluster.finish_attempt(start)

    cluster.submit_job(plans.build_join_plan(), file_count=64).route_row = route_to_hot_key
    assert cluster.run_to_commit(end_attempt=end_attempt).split_task_count > 0


def test_task_that_cannot_be_split_gets_more_slots_then_fails(cluster):
    cluster.add_worker("large", 8)
    cluster.submit_job(plans.build_shuffle_plan(kind="single"))
    task_id = get_task_id(cluster.run_to_set("stage1"))
    status = cluster.run_to_end(end_attempt=lambda start: cluster.fail_attempt(start, "memory"))
    starts = [start for start in cluster.list_commands(commands.StartAttempt) if get_task_id(start) == task_id]
    assert [start.assignment.attempt.slot_count for start in starts] == [1, 2, 4, 8, 8, 8, 8]
    assert [start.assignment.task.memory_failure_count for start in starts] == [0, 0, 0, 0, 1, 2, 3]
    assert "ran out of memory with all 8 slots" in status.error.message


def test_task_that_fits_only_an_unhealthy_worker_stalls_the_job(cluster):
    cluster.add_worker("large", 8)
    cluster.unhealthy_reasons["large"] = "mount hangs"
    cluster.advance_time(1)
    cluster.submit_job(plans.build_shuffle_plan(kind="single"), stall_timeout_seconds=30)
    cluster.run_to_set("stage1")
    status = cluster.run_to_end(end_attempt=lambda start: cluster.fail_attempt(start, "memory"))
    assert "stalled for 30 seconds: a task needs the memory of more than 2 slots" in status.error.message


def test_stage_whose_tasks_all_need_more_memory_is_not_split_without_bound(cluster):
    def end_attempt(start):
        if get_set_name(start.assignment) == "stage2" and start.assignment.attempt.slot_count == 1:
            cluster.fail_attempt(start, "memory")
        else:
            cluster.finish_attempt(start)

    cluster.submit_job(plans.build_join_plan(is_broadcast=True), file_count=64)
    status = cluster.run_to_commit(end_attempt=end_attempt)
    assert status.split_task_count <= 8
    assert status.failed_attempt_count <= 12


def test_stage_whose_tasks_fit_after_a_split_keeps_one_slot_per_task(cluster):
    def end_attempt(start):
        task = start.assignment.task
        if get_set_name(start.assignment) == "stage1" and task.key_range.end - task.key_range.start > 1 << 28:
            cluster.fail_attempt(start, "memory")
        else:
            cluster.finish_attempt(start)

    cluster.submit_job(plans.build_shuffle_plan(), file_count=64)
    assert cluster.run_to_commit(end_attempt=end_attempt).split_task_count >= 4
    assert {assignment.attempt.slot_count for assignment in cluster.executed} == {1}
