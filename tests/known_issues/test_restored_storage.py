"""A restored storage directory lacks the decisions that followed its backup."""

import pytest

from partita.model.job import Cancellation
from partita.storage.mount import initialize_storage
from tests.storage.test_restored_jobs import back_up_storage, restore_storage, submit_overwrite
from tests.support.jobs import commit_job, read_values


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the storage directory records a cancellation")
def test_job_that_was_cancelled_after_the_backup_writes_no_output(tmp_path):
    storage = initialize_storage(tmp_path / "storage")
    store = submit_overwrite(storage, "job", tmp_path / "output")
    back_up_storage(storage)
    store.commit_latest_decision(Cancellation())
    restore_storage(storage)
    commit_job(store, [1])
    assert read_values(tmp_path / "output") is None
