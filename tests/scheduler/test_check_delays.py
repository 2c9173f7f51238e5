"""The delay of a pending check starts when its record arrives, and again under a new driver."""

import pytest
from msgspec.structs import replace

from partita.model.object_version import ObjectVersion
from partita.model.task import PendingCheck
from tests.scheduler import plans


@pytest.mark.parametrize(
    ("last_delay_seconds", "restarts_driver", "expected_seconds"), [(0, False, 0), (1, False, 1), (0, True, 1.5)]
)
def test_check_waits_only_for_the_rest_of_each_delay(cluster, last_delay_seconds, restarts_driver, expected_seconds):
    def execute_task(task, attempt_id):
        checks = (
            (PendingCheck(attempt_id, delay_seconds, (("input-0", ObjectVersion(0, "")),)),) if delay_seconds else ()
        )
        return replace(execute_original(task, attempt_id), pending_checks=checks)

    executor = cluster.submit_job(plans.build_scan_plan())
    last_start, delay_seconds = cluster.run_to_set("stage0"), 1.5
    execute_original, executor.execute_task = executor.execute_task, execute_task
    while starts := [start for start in cluster.list_running() if start is not last_start]:
        cluster.finish_attempt(starts[0])
    cluster.now += 2
    if restarts_driver:
        cluster.restart_driver()
    delay_seconds, finished_at = last_delay_seconds, cluster.now
    cluster.finish_attempt(last_start)
    cluster.run_to_set("stage0-check")
    assert cluster.now - finished_at == expected_seconds
