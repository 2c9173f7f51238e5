"""The hints with which idle slots copy the input of a fetch stage."""

import pytest
from msgspec.structs import replace

from partita.model.state import Retention
from partita.scheduler.commands import PrefetchInput, StartAttempt
from partita.scheduler.dispatch import prefetching
from tests.scheduler import plans
from tests.scheduler.fake_cluster import TEST_CONFIG, FakeCluster


def run_fetch_job(directory, is_storage_remote=True, position_bytes=1 << 20, late_slot_count=0):
    plan = plans.build_fetch_plan()
    cluster = FakeCluster(directory, replace(TEST_CONFIG, is_storage_remote=is_storage_remote))
    for worker_id, slot_count in (("a", 1), ("b", 3), ("c", 2)):
        cluster.add_worker(worker_id, slot_count)
    cluster.submit_job(
        replace(plan, exchanges=(replace(plan.exchanges[0], estimated_bytes=position_bytes),)), file_count=37
    )
    if late_slot_count:
        cluster.run_until(lambda: any(isinstance(item, PrefetchInput) for item in cluster.commands))
        cluster.add_worker("late", late_slot_count)
    cluster.run_to_commit()
    return cluster.commands


def test_each_slot_runs_the_fetch_task_whose_input_it_was_asked_to_copy(tmp_path):
    commands = run_fetch_job(tmp_path)
    hints = {item.splits: item.worker_id for item in commands if isinstance(item, PrefetchInput)}
    starts = [
        item for item in commands if isinstance(item, StartAttempt) and "stage1" in item.assignment.attempt.task_id
    ]
    assert sorted(hints.values()) == list("abbbcc")
    assert {tuple(item.assignment.task.file_splits["rows"]): item.worker_id for item in starts[:6]} == hints
    assert [item.assignment.cache_mode for item in starts] == ["read"] * 6 + ["bypass"] * (len(starts) - 6)
    assert [item for item in starts if item.assignment.is_prefetched] == starts[:6]


@pytest.mark.parametrize(("slot_count", "omitted_count"), [(16, 32), (80, 0)])
def test_large_workers_start_with_their_prefetched_tasks(tmp_path, monkeypatch, slot_count, omitted_count):
    """The first omitted_count tasks get no hint. On 320 slots, tasks are sized for the driver's task rate."""
    list_ranges = prefetching._list_first_ranges
    monkeypatch.setattr(prefetching, "_list_first_ranges", lambda *arguments: list_ranges(*arguments)[omitted_count:])
    plan = plans.build_fetch_plan()
    config = replace(TEST_CONFIG, is_storage_remote=True, slots_per_batched_task=4, max_task_bytes=1)
    cluster = FakeCluster(tmp_path, config)
    for worker_id in "abcd":
        cluster.add_worker(worker_id, slot_count)
    exchanges = (replace(plan.exchanges[0], estimated_bytes=1 << 30),)
    cluster.submit_job(replace(plan, exchanges=exchanges), file_count=5 * slot_count)
    cluster.run_to_set("stage1")
    hints = {item.splits: item.worker_id for item in cluster.list_commands(PrefetchInput)}
    starts = cluster.list_running("stage1")
    assert len(hints) == 4 * slot_count - omitted_count
    assert {tuple(item.assignment.task.file_splits["rows"]): item.worker_id for item in starts}.items() >= hints.items()
    assert len({item.worker_id for item in starts[:4]}) == 1, "the prefetched tasks start in batches"


def test_prefetched_bytes_count_as_input_if_the_tasks_differ_from_the_predicted_ones(tmp_path):
    commands = run_fetch_job(tmp_path, late_slot_count=5)
    starts = [item.assignment for item in commands if isinstance(item, StartAttempt)]
    cached_starts = [item for item in starts if item.cache_mode == "read"]
    assert cached_starts and all(item.is_prefetched for item in cached_starts)
    assert not starts[-1].is_prefetched


def measure_prefetched_share(directory, change_workers):
    """Returns the share of the row groups of one wave of fetch tasks that their workers were asked to copy."""

    def list_row_groups(worker_id, splits):
        return {(worker_id, s.file.path, index) for s in splits for index in range(s.row_group_start, s.row_group_end)}

    plan = plans.build_fetch_plan()
    cluster = FakeCluster(directory, replace(TEST_CONFIG, is_storage_remote=True, tail_task_bytes=1 << 30))
    for index in range(20):
        cluster.add_worker(f"worker{index}", 2)
    exchanges = (replace(plan.exchanges[0], estimated_bytes=1 << 30),)
    cluster.submit_job(replace(plan, exchanges=exchanges), file_count=100)
    cluster.run_until(lambda: len(cluster.list_commands(PrefetchInput)) == 40)
    change_workers(cluster)
    cluster.run_to_commit()
    hints = [list_row_groups(item.worker_id, item.splits) for item in cluster.list_commands(PrefetchInput)]
    starts = [item for item in cluster.list_commands(StartAttempt) if "stage1" in item.assignment.attempt.task_id]
    reads = [list_row_groups(item.worker_id, item.assignment.task.file_splits.get("rows", ())) for item in starts]
    return len(set().union(*hints) & set().union(*reads)) / 400


def test_tasks_that_are_shifted_against_the_predicted_ones_run_where_most_of_their_input_is(tmp_path):
    assert measure_prefetched_share(tmp_path, lambda cluster: cluster.add_worker("late", 6)) > 0.85


@pytest.mark.parametrize("options", [{"is_storage_remote": False}, {"position_bytes": 100}])
def test_local_disk_or_sparse_fetch_gets_no_hints(tmp_path, options):
    assert not any(isinstance(item, PrefetchInput) for item in run_fetch_job(tmp_path, **options))


def test_refresh_prefetches_its_new_files_on_the_workers_that_fetch_them(tmp_path):
    plan = plans.build_fetch_plan()
    scan, fetch = plan.stages
    stages = (
        replace(scan, retention=Retention("0", position_column_index=0)),
        replace(fetch, inputs=(replace(fetch.inputs[0], is_sparse=True),)),
    )
    cluster = FakeCluster(tmp_path, replace(TEST_CONFIG, is_storage_remote=True, min_refresh_task_bytes=1))
    for worker_id in "abc":
        cluster.add_worker(worker_id, 2)
    for job_id, file_count in (("first", 30), ("second", 33)):
        cluster.submit_job(replace(plan, stages=stages, state_policy="reuse"), job_id, file_count=file_count)
        cluster.run_to_commit(job_id)
    scans = [item.task for item in cluster.list_executed("stage0") if item.attempt.job_id == "second"]
    new_paths = {split.file.path for task in scans for split in task.file_splits["rows"]}
    hints = [item for item in cluster.commands if isinstance(item, PrefetchInput)]
    assert len(new_paths) == 3 and {split.file.path for item in hints for split in item.splits} == new_paths
    assert {item.worker_id for item in hints} == set("abc")
    cache_modes = {
        item.cache_mode
        for item in cluster.list_executed("stage1")
        if any(split.file.path in new_paths for split in item.task.file_splits["rows"])
    }
    assert cache_modes == {"read"}


def test_one_further_slot_does_not_shift_the_tasks_against_the_predicted_ones(tmp_path):
    assert measure_prefetched_share(tmp_path, lambda cluster: cluster.add_worker("late", 1)) == 1
