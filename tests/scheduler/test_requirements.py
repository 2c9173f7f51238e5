"""A task runs only on a worker that has the Python and package versions of the functions that its stage calls."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from partita.model.functions import PythonFunction
from partita.model.plan import Plan
from partita.model.requirements import PYTHON_NAME, Environment
from partita.scheduler import events
from partita.scheduler.commands import StartAttempt, StopAttempt
from tests.scheduler import plans
from tests.scheduler.fake_cluster import TEST_CONFIG, FakeCluster, get_set_name

SCORE = PythonFunction("Score", "scalar", (), "BIGINT", b"", "3.11", package_versions={"scorer": "2"})
QUALITY_SCORE = PythonFunction("quality_score", "scalar", (), "BIGINT", b"", "3.11")


def build_plan(*names_by_stage: tuple[str, ...], functions: tuple[PythonFunction, ...] = (SCORE,)) -> Plan:
    plan = plans.build_shuffle_plan(len(names_by_stage) - 1)
    stages = (replace(stage, function_names=names) for stage, names in zip(plan.stages, names_by_stage, strict=True))
    return replace(plan, stages=tuple(stages), functions=functions)


def announce_versions(cluster: FakeCluster, worker_id: str, python_version: str = "3.11", **versions: str) -> None:
    cluster.send_event(events.EnvironmentChanged(worker_id, Environment({PYTHON_NAME: python_version, **versions})))


def list_worker_ids(cluster: FakeCluster, set_name: str, job_id: str = "job") -> set[str]:
    starts = [start for start in cluster.list_commands(StartAttempt) if start.assignment.attempt.job_id == job_id]
    return {start.worker_id for start in starts if get_set_name(start.assignment) == set_name}


@pytest.mark.parametrize("other_versions", [{}, {"scorer": "1"}, {"scorer": "2", "python_version": "3.12"}])
def test_only_the_calling_stage_is_restricted(cluster: FakeCluster, other_versions: dict[str, str]):
    announce_versions(cluster, "a", **other_versions)
    announce_versions(cluster, "b", scorer="2")
    cluster.submit_job(build_plan((), ("score",), ()))
    cluster.run_to_commit()
    assert [list_worker_ids(cluster, f"stage{index}") for index in range(3)] == [{"a", "b"}, {"b"}, {"a", "b"}]


def test_jobs_with_equal_workers_are_told_apart_when_a_worker_changes(cluster: FakeCluster):
    announce_versions(cluster, "a", scorer="2")
    cluster.submit_job(build_plan(("score",), ("score",)))
    cluster.submit_job(build_plan(("quality_score",), ("quality_score",), functions=(QUALITY_SCORE,)), "other")
    cluster.run_until(lambda: all(cluster.get_status(job_id).stages[1].attempt_count for job_id in ("job", "other")))
    announce_versions(cluster, "b", scorer="1")
    cluster.run_to_commit()
    cluster.run_to_commit("other")
    assert list_worker_ids(cluster, "stage0") | list_worker_ids(cluster, "stage1") == {"a"}
    assert "b" in list_worker_ids(cluster, "stage1", "other")


def test_retries_and_duplicates_stay_on_matching_workers(cluster: FakeCluster):
    announce_versions(cluster, "b", scorer="2")
    cluster.submit_job(build_plan(("score",)))
    cluster.fail_attempt(cluster.run_to_set("stage0"), "crash")
    cluster.finish_attempt(cluster.run_to_set("stage0"))
    cluster.advance_time(100)
    cluster.run_to_commit()
    assert list_worker_ids(cluster, "stage0") == {"b"}


def test_memory_retry_uses_the_largest_matching_worker(cluster: FakeCluster):
    cluster.add_worker("large", slot_count=16, task_memory_bytes=4 << 30)
    announce_versions(cluster, "b", scorer="2")
    cluster.submit_job(build_plan(("score",)))

    def fail_with_one_slot(start: StartAttempt) -> None:
        if get_set_name(start.assignment) == "stage0" and start.assignment.attempt.slot_count == 1:
            cluster.fail_attempt(start, "memory")
        else:
            cluster.finish_attempt(start)

    cluster.run_to_commit(end_attempt=fail_with_one_slot)
    assert list_worker_ids(cluster, "stage0") == {"b"}


def test_shared_reads_stay_on_matching_workers(tmp_path: Path):
    cluster = FakeCluster(tmp_path, replace(TEST_CONFIG, is_storage_remote=True))
    for worker_id in "ab":
        cluster.add_worker(worker_id)
    announce_versions(cluster, "b", scorer="2")
    cluster.submit_job(build_plan(()), "plain", file_count=32)
    cluster.submit_job(build_plan(("score",)), file_count=32)
    cluster.run_to_commit("plain")
    cluster.run_to_commit()
    assert any(start.assignment.cache_mode == "read_write" for start in cluster.list_commands(StartAttempt))
    assert list_worker_ids(cluster, "stage0") == {"b"}


def test_preemption_frees_only_matching_workers(cluster: FakeCluster):
    announce_versions(cluster, "a", scorer="2")
    cluster.submit_job(build_plan(("score",)), priority=3)
    cluster.run_to_set("stage0")
    announce_versions(cluster, "a")
    cluster.submit_job(build_plan(()), "low", file_count=64)
    cluster.run_until(
        lambda: [start.assignment.attempt.job_id for start in cluster.list_running("stage0")] == ["low"] * 4
    )
    cluster.advance_time(0.5)
    assert not cluster.list_commands(StopAttempt)
    announce_versions(cluster, "b", scorer="2")
    cluster.advance_time(0.5)
    assert {stop.worker_id for stop in cluster.list_commands(StopAttempt)} == {"b"}


def test_job_stalls_until_a_worker_has_the_versions(cluster: FakeCluster):
    announce_versions(cluster, "a", python_version="3.12")
    announce_versions(cluster, "b", scorer="1")
    cluster.submit_job(build_plan(("score",)))
    cluster.submit_job(build_plan(()), "other")
    cluster.run_to_commit("other")
    cluster.run_until(lambda: cluster.get_status().state == "stalled")
    assert cluster.get_status().stall_reason == (
        "no worker has the submitter's versions of the packages of Score. The closest, b, lacks scorer 2 (it has 1)"
    )
    announce_versions(cluster, "b", scorer="2")
    cluster.run_to_commit()


def test_job_fails_at_the_stall_timeout_after_the_loss_of_the_matching_worker(cluster: FakeCluster):
    announce_versions(cluster, "a")
    announce_versions(cluster, "b", scorer="2")
    cluster.submit_job(build_plan(("score",)), stall_timeout_seconds=30)
    cluster.run_to_set("stage0")
    cluster.kill_worker("b")
    status = cluster.run_to_end()
    assert status.state == "failed" and "a, lacks scorer 2 (it has none)" in status.error.message


def test_stage_is_charged_the_memory_of_its_own_functions(cluster: FakeCluster):
    announce_versions(cluster, "a", scorer="2")
    functions = (replace(SCORE, memory_bytes=1 << 30), QUALITY_SCORE)
    cluster.submit_job(build_plan(("quality_score",), ("score",), functions=functions))
    cluster.run_to_commit()
    charges = [
        {(item.function_memory_bytes, item.attempt.slot_count) for item in cluster.list_executed(name)}
        for name in ("stage0", "stage1")
    ]
    assert charges == [{(0, 1)}, {(1 << 30, 2)}]


GPU_SCORE = replace(QUALITY_SCORE, name="score", resources=(("gpu", 2),))


def add_gpu_worker(cluster: FakeCluster, slot_count: int, gpu_count: int) -> None:
    cluster.add_worker("gpu", slot_count)
    cluster.send_event(
        events.EnvironmentChanged("gpu", Environment({PYTHON_NAME: "3.11"}, resources={"gpu": gpu_count}))
    )


def test_running_tasks_never_exceed_the_units(cluster: FakeCluster):
    add_gpu_worker(cluster, slot_count=8, gpu_count=5)
    running_counts = set()

    def finish_attempt(start: StartAttempt) -> None:
        running_counts.add(len(cluster.list_running("stage1")))
        cluster.finish_attempt(start)

    for job_id in ("job", "other"):
        cluster.submit_job(build_plan((), ("score",), (), functions=(GPU_SCORE,)), job_id)
    for job_id in ("job", "other"):
        cluster.run_to_commit(job_id, end_attempt=finish_attempt)
    assert max(running_counts) == 2
    assert list_worker_ids(cluster, "stage1") == {"gpu"}


def test_preemption_frees_units_and_not_only_slots(cluster: FakeCluster):
    add_gpu_worker(cluster, slot_count=4, gpu_count=2)
    plan = build_plan(("score",), functions=(GPU_SCORE,))
    cluster.submit_job(plan, "low", file_count=64)
    holder = cluster.run_to_set("stage0")
    cluster.submit_job(plan, priority=3)
    while snapshots := cluster.list_running("snapshot0"):
        cluster.finish_attempt(snapshots[0])
    cluster.advance_time(0.5)
    assert [stop.attempt_id for stop in cluster.list_commands(StopAttempt)] == [holder.assignment.attempt.attempt_id]


def start_jobs_with_one_and_three_units(cluster: FakeCluster, priority: int) -> list[StartAttempt]:
    """Returns the attempts of the job "narrow", which hold all units."""
    add_gpu_worker(cluster, slot_count=5, gpu_count=3)
    for job_id, unit_count, job_priority in (("narrow", 1, 0), ("wide", 3, priority)):
        function = replace(GPU_SCORE, resources=(("gpu", unit_count),))
        cluster.submit_job(build_plan(("score",), functions=(function,)), job_id, file_count=64, priority=job_priority)
        while snapshots := cluster.list_running("snapshot0"):
            cluster.finish_attempt(snapshots[0])
    holders = cluster.list_running("stage0")
    assert [start.assignment.attempt.job_id for start in holders] == ["narrow"] * 3
    return holders


def test_task_with_several_units_gets_them_as_other_tasks_end(cluster: FakeCluster):
    start_jobs_with_one_and_three_units(cluster, priority=0)
    for _ in range(4):  # The job that has waited longest, which is "narrow", wins one tie.
        cluster.finish_attempt(cluster.list_running("stage0")[0])
    assert [start.assignment.attempt.job_id for start in cluster.list_running("stage0")] == ["wide"]


def test_task_with_several_units_preempts_several_attempts(cluster: FakeCluster):
    holders = start_jobs_with_one_and_three_units(cluster, priority=3)
    cluster.advance_time(0.5)
    stopped_ids = {stop.attempt_id for stop in cluster.list_commands(StopAttempt)}
    assert stopped_ids == {holder.assignment.attempt.attempt_id for holder in holders}


def test_closest_worker_lacks_the_fewest_units(cluster: FakeCluster):
    cluster.send_event(events.EnvironmentChanged("a", Environment({PYTHON_NAME: "3.11"})))
    cluster.send_event(events.EnvironmentChanged("b", Environment({PYTHON_NAME: "3.11"}, resources={"gpu": 1})))
    cluster.submit_job(build_plan(("quality_score",), functions=(replace(QUALITY_SCORE, resources=(("gpu", 2),)),)))
    cluster.run_until(lambda: cluster.get_status().state == "stalled")
    assert cluster.get_status().stall_reason.endswith("The closest, b, lacks the resource gpu=2 (it has 1)")
