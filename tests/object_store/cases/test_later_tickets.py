"""A cancellation in an older backup also removes the ticket object of a later resumption."""

import pytest

from partita.storage.commit_tickets import is_ticket_valid
from tests.object_store.cases.test_commit import submit_append
from tests.storage.test_later_tickets import cancel_between_restores
from tests.support.cluster import Cluster


@pytest.mark.parametrize("is_failed_at_first_backup", [False, True])
def test_cancelled_job_has_no_ticket_in_a_newer_backup(tmp_path, url, is_failed_at_first_backup):
    with Cluster(tmp_path) as cluster:
        store, other_store = (submit_append(cluster, "FROM range(3)", url) for _ in range(2))
        cancel_between_restores(store, tmp_path, is_failed_at_first_backup)
        assert [is_ticket_valid(item, item.read_history()) for item in (store, other_store)] == [False, True]
