"""Other jobs commit to an output while an overwrite replaces it."""

import errno
from contextlib import suppress
from unittest import mock

import pytest

from partita.model.errors import PlanningError, StorageUnavailableError
from partita.storage.crash_points import CrashPoint
from partita.storage.output_manifest import list_output_writes
from tests.storage.conftest import output_path, storage
from tests.storage.test_restored_jobs import submit_overwrite
from tests.support.jobs import commit_job, read_values

__all__ = ["output_path", "storage"]


def overwrite_with_callback(storage, output_path, crash_point, callback):
    commit_job(submit_overwrite(storage, "initial", output_path), [0])
    callbacks = {crash_point: callback}
    with mock.patch("partita.storage.publish.reach_crash_point", lambda point: callbacks.pop(point, lambda: None)()):
        commit_job(submit_overwrite(storage, "last", output_path), [2])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the output stays in the backup during the restaging")
def test_output_exists_while_an_overwrite_cannot_restage_on_full_storage(storage, output_path):
    store = submit_overwrite(storage, "concurrent", output_path)
    with (
        mock.patch("partita.storage.publish.restage_output", side_effect=OSError(errno.ENOSPC, "No space left")),
        suppress(StorageUnavailableError, PlanningError),
    ):
        overwrite_with_callback(storage, output_path, CrashPoint.REPLACE_BEFORE_RENAME, lambda: commit_job(store, [1]))
    assert read_values(output_path) in ([1], [2])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the earlier job ids are in another job's backup")
def test_job_that_commits_between_the_renames_of_an_overwrite_records_earlier_jobs(storage, output_path):
    def commit_concurrent_job():
        commit_job(submit_overwrite(storage, "concurrent", output_path), [1])
        recorded_job_ids.extend(list_output_writes(storage, str(output_path)))

    recorded_job_ids = []
    overwrite_with_callback(storage, output_path, CrashPoint.REPLACE_AFTER_RENAME, commit_concurrent_job)
    assert recorded_job_ids == ["initial", "concurrent"]
