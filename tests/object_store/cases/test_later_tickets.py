"""A cancellation in an older backup also removes the ticket object of a later resumption."""

import pytest

from tests.object_store.cases.test_commit import submit_append
from tests.storage.test_later_tickets import cancel_between_restores
from tests.support.cluster import Cluster
from tests.support.object_store import list_objects


@pytest.mark.parametrize("is_failed_at_first_backup", [False, True])
def test_cancelled_job_has_no_ticket_in_a_newer_backup(tmp_path, url, is_failed_at_first_backup):
    with Cluster(tmp_path) as cluster:
        store, other_store = (submit_append(cluster, "FROM range(3)", url) for _ in range(2))
        cancel_between_restores(store, tmp_path, is_failed_at_first_backup)
        assert [f"{url}/{name}" for name in list_objects(url)] == [other_store.read_spec().ticket_path]
