from tests.scheduler import plans
from tests.scheduler.fake_cluster import JOB_ID, get_task_id


def test_timeline_shows_the_commit_of_a_lost_workers_attempt(cluster):
    cluster.submit_job(plans.build_scan_plan())
    start = cluster.run_to_set("stage0")
    cluster.execute_attempt(start)
    cluster.kill_worker(start.worker_id)
    status = cluster.run_to_commit()
    entries = [entry for entry in cluster.scheduler.get_timeline(JOB_ID) if entry.outcome == "committed"]
    assert len({entry.task_id for entry in entries}) == len(entries) == status.task_count
    (attempt_id,) = (entry.attempt_id for entry in entries if entry.task_id == get_task_id(start))
    assert attempt_id == start.assignment.attempt.attempt_id


def test_worker_job_and_timeline_agree_on_the_failed_attempts(cluster):
    cluster.submit_job(plans.build_scan_plan())
    start = cluster.run_to_set("stage0")
    cluster.execute_attempt(start)
    lost_count = sum(item.worker_id == start.worker_id for item in cluster.list_running("stage0")) or 1
    cluster.kill_worker(start.worker_id)
    status = cluster.run_to_commit()
    (lost_worker,) = cluster.scheduler.list_lost_workers()
    timeline_count = sum(entry.outcome == "failed" for entry in cluster.scheduler.get_timeline(JOB_ID))
    assert lost_worker.failed_attempt_count == status.failed_attempt_count == timeline_count >= lost_count
