"""A driver that reads the intent of its own running commit leaves the publication to it, unless that seems hung."""

from unittest import mock

import pytest

from partita.client.request import JobRequest
from partita.driver import effects
from partita.model.settings import JobSettings
from partita.scheduler import events
from tests.support.in_process_cluster import InProcessCluster


@pytest.mark.parametrize(("delay_seconds", "expected_count"), [(0, 0), (1, 0), (5.5, 1)])
def test_intent_that_is_read_during_the_commit(tmp_path, delay_seconds, expected_count):
    cluster, publish_output = InProcessCluster(tmp_path / "storage"), effects.publish_output

    def read_history_first(store, *arguments):
        if publisher.call_count == 1:
            cluster._now += delay_seconds
            cluster._execute_commands(cluster._scheduler.handle(events.JobChanged(store.job_id), cluster._now))
        return publish_output(store, *arguments)

    with mock.patch.object(effects, "publish_output", side_effect=read_history_first) as publisher:
        status = cluster.run_request(JobRequest(f"COPY (SELECT 1 AS id) TO '{tmp_path}/output'", JobSettings()))
    assert (status.output_row_count, cluster.observations["PublishOutput"]) == (1, expected_count)
