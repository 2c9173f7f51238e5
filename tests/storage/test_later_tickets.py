"""A cancellation in an older backup also revokes the tickets of the resumptions that only a newer backup records."""

import shutil

import pytest

from tests.storage.test_restored_jobs import cancel_job, fail_running_job
from tests.support.jobs import commit_job, create_job, read_values, resume_job


def copy_directory(source_path, target_path):
    shutil.rmtree(target_path, ignore_errors=True)
    shutil.copytree(source_path, target_path, symlinks=True)


def cancel_between_restores(store, backup_directory, is_failed_at_first_backup):
    storage_path = store.storage.directory
    if is_failed_at_first_backup:
        fail_running_job(store)
    copy_directory(storage_path, backup_directory / "older")
    if not is_failed_at_first_backup:
        fail_running_job(store)
    resume_job(store)
    copy_directory(storage_path, backup_directory / "newer")
    copy_directory(backup_directory / "older", storage_path)
    cancel_job(store)
    copy_directory(backup_directory / "newer", storage_path)


@pytest.mark.parametrize("is_failed_at_first_backup", [False, True])
def test_cancelled_job_does_not_commit_after_the_restore_of_a_newer_backup(
    storage, store, output_path, tmp_path, is_failed_at_first_backup
):
    other_store = create_job(storage, "other", tmp_path / "other")
    cancel_between_restores(store, tmp_path, is_failed_at_first_backup)
    assert (commit_job(store, [1]).state, read_values(output_path)) == ("failed", None)
    assert commit_job(other_store, [2]).state == "committed"
    assert not list(tmp_path.glob(".partita-job-*"))
