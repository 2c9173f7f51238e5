"""An overwrite without a request digest, as 0.4.0 submitted it, replaces an output that appeared after its staging."""

import pytest

from partita.storage.committer import publish_output
from partita.storage.mount import initialize_storage
from partita.storage.publish import publish_directory
from tests.support.jobs import commit_intent, create_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the replacing manifest does not record the job")
def test_job_that_is_replaced_before_its_outcome_is_committed(tmp_path):
    storage = initialize_storage(tmp_path / "storage")
    first, second = (create_job(storage, job_id, tmp_path / "output", overwrite=True) for job_id in ("first", "second"))
    first_history, second_history = commit_intent(first, [1]), commit_intent(second, [2])
    publish_directory(first, first.read_spec(), first_history)
    publish_output(second, second.read_spec(), second_history)
    assert publish_output(first, first.read_spec(), first_history).job_state == "committed"
