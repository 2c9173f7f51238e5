import pytest

from partita.driver.effects import run_storage_command
from partita.driver.web.metrics import format_metrics
from partita.scheduler.commands import CommitJob
from tests.scheduler import plans
from tests.scheduler.fake_cluster import JOB_ID, FakeCluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a failed attempt leaves no record on storage")
def test_count_of_failed_attempts_survives_a_takeover(tmp_path):
    cluster = FakeCluster(tmp_path)
    cluster.add_worker("a")
    cluster.submit_job(plans.build_shuffle_plan())
    cluster.fail_attempt(cluster.run_to_set("stage0"), "crash")
    cluster.run_to_set("stage1")
    cluster.restart_driver()
    assert cluster.run_to_commit().failed_attempt_count == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a driver keeps a final status only for a loaded run")
def test_metrics_count_a_job_that_is_published_after_a_takeover(tmp_path):
    cluster = FakeCluster(tmp_path)
    cluster.add_worker("a")
    cluster.held_command_types = (CommitJob,)
    cluster.submit_job(plans.build_shuffle_plan())
    cluster.run_until(lambda: cluster.held_commands)
    run_storage_command(cluster.storage, cluster.held_commands[0], publish=lambda _store, _spec, history: history)
    cluster.restart_driver()
    cluster.run_until(lambda: cluster.get_store(JOB_ID).read_history().state == "committed")
    assert b'partita_jobs{state="committed"} 1.0' in format_metrics(2, cluster.scheduler.list_job_statuses(), [])
