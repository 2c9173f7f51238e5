"""A cleanup that is paused."""

import shutil

import pytest

from partita.storage.cleanup import clean_up_job
from partita.storage.job_store import JobStore
from tests.support.intercepted_storage import intercept_once, run_before
from tests.support.jobs import commit_job, create_job, read_values


@pytest.mark.parametrize("remove_records", [shutil.rmtree, lambda path: shutil.move(path, f"{path}-archived")])
def test_paused_cleanup_keeps_the_directory_of_a_new_job_with_its_id(storage, store, output_path, remove_records):
    def reuse_job_id():
        clean_up_job(store, history)
        remove_records(storage.resolve_path(store.record_directory))
        create_job(storage, "job", output_path.with_name("second"))

    history = commit_job(store, [1])
    clean_up_job(JobStore(intercept_once(storage, "rename", "", run_before(reuse_job_id)), "job"), history)
    assert commit_job(JobStore(storage, "job"), [2]).state == "committed"
    assert read_values(output_path.with_name("second")) == [2]
