"""A staged log entry that is damaged or removed before its link fails the job, and leaves the table readable."""

import errno
import os
import shutil
from pathlib import Path

import pytest

from partita.model.errors import StorageUnavailableError
from partita.storage.committer import publish_output
from partita.storage.job_store import JobStore
from tests.support.delta import TableJob, assert_table_equals
from tests.support.intercepted_storage import fail_after, fail_before, intercept_once


def truncate_entry(job_directory):
    (path,) = job_directory.glob("*_log_entry")
    os.truncate(path, path.stat().st_size - 60)


def remove_entry(job_directory):
    for path in job_directory.glob("*_log_entry*"):
        path.unlink()


def interrupt_link(job, interceptor):
    """Return the job directory."""
    storage = intercept_once(job.store.storage, "link", "_delta_log", interceptor)
    with pytest.raises(StorageUnavailableError):
        publish_output(JobStore(storage, job.spec.job_id), job.spec, job.decide_commit())
    return Path(storage.resolve_path(job.store.job_directory))


@pytest.mark.parametrize("version", [0, 1])
@pytest.mark.parametrize(
    ("damage_entry", "expected_cause"),
    [(truncate_entry, "damaged"), (remove_entry, "removed"), (shutil.rmtree, "removed")],
)
def test_job_fails_if_its_entry_is_unusable_before_the_link(tmp_path, version, damage_entry, expected_cause):
    path = tmp_path / "table"
    if version:
        TableJob("SELECT 0 AS id", path).commit()
    job = TableJob("SELECT 1 AS id", path)
    damage_entry(interrupt_link(job, fail_before(errno.EIO)))
    assert f"staged log entry was {expected_cause}" in job.publish().failure_message
    assert TableJob("SELECT 2 AS id", path).commit().version == version
    assert_table_equals(path, "SELECT 2 AS id")


@pytest.mark.parametrize("damage_entry", [remove_entry, shutil.rmtree])
def test_job_commits_if_its_entry_is_removed_after_the_link(tmp_path, damage_entry):
    job = TableJob("SELECT 1 AS id", tmp_path / "table")
    damage_entry(interrupt_link(job, fail_after(errno.EIO)))
    assert job.publish().state == "committed"
    assert_table_equals(tmp_path / "table", "SELECT 1 AS id")
