"""status and gc read no records of old jobs that need no work."""

import os
import shutil
import time
from functools import partial
from unittest import mock

import pytest

from partita.client.job import JobClient
from partita.client.overview import read_overview
from partita.storage.cleanup import clean_up_job
from partita.storage.garbage_collection import collect_garbage
from partita.storage.job_index import IndexEntry, add_entries, is_index_complete
from partita.storage.job_store import JobStore
from partita.storage.lost_job_directories import fail_jobs_without_directory
from partita.storage.mount import initialize_storage
from partita.storage.posix import PosixStorage
from tests.support.jobs import commit_job, create_job


def create_finished_jobs(storage, directory, job_ids):
    for job_id in job_ids:
        JobClient(storage, create_job(storage, job_id, directory / job_id).read_spec()).cancel()
    collect_garbage(storage, time.time())


def list_accessed_paths(storage, function):
    """Returns the paths that function lists or opens, relative to the storage directory."""
    with mock.patch.object(PosixStorage, "_open", autospec=True, side_effect=PosixStorage._open) as open_path:
        function()
    return {
        os.path.relpath(call.args[0].resolve_path(call.args[1]), storage.directory) for call in open_path.mock_calls
    }


def list_overview_ids(storage, count):
    return [job.job_id for job in read_overview(storage, count).jobs]


def test_overview_reads_only_the_newest_jobs(tmp_path):
    storage = initialize_storage(tmp_path / "storage")
    create_finished_jobs(storage, tmp_path, ["z-old", "20270101-000000-00000000", "a-new"])
    with mock.patch("partita.client.overview.list_job_ids", side_effect=AssertionError):
        assert list_overview_ids(storage, 2) == ["20270101-000000-00000000", "a-new"]
    assert not any("z-old" in path for path in list_accessed_paths(storage, lambda: read_overview(storage, 2)))


@pytest.mark.parametrize("overwrite", [False, True])
def test_gc_accesses_no_job_that_needs_no_work(tmp_path, overwrite):
    storage = initialize_storage(tmp_path / "storage")
    commit_job(store := create_job(storage, "old", tmp_path / "output", overwrite), [1])
    for days, has_listings in ((1, True), (8, False)):
        collect = partial(collect_garbage, storage, time.time() + days * 86400)
        collect()
        assert (tmp_path / "storage" / store.record_directory / "listings").exists() == has_listings
        assert not any(path.startswith("jobs") for path in list_accessed_paths(storage, collect))


def test_job_that_reuses_the_id_of_removed_records_is_listed_and_collected(tmp_path):
    storage, later = initialize_storage(tmp_path / "storage"), time.time() + 8 * 86400
    create_finished_jobs(storage, tmp_path, ["reused", "other", "removed"])
    collect_garbage(storage, later)
    for job_id in ("reused", "removed"):
        shutil.rmtree(tmp_path / "storage/jobs" / job_id)
    create_finished_jobs(storage, tmp_path, ["reused"])
    assert (list_overview_ids(storage, 1), list_overview_ids(storage, 2)) == (["reused"], ["other", "reused"])
    assert not read_overview(storage, 9).job_errors
    assert not collect_garbage(storage, later).problems
    assert not (tmp_path / "storage/jobs/reused/listings").exists()


@pytest.mark.parametrize("is_indexed_by_driver", [False, True])
def test_jobs_without_index_entries_are_listed_and_collected(tmp_path, is_indexed_by_driver):
    storage = initialize_storage(tmp_path / "storage")
    create_finished_jobs(storage, tmp_path, ["old", "new"])
    shutil.rmtree(tmp_path / "storage/job-index")
    if is_indexed_by_driver:
        fail_jobs_without_directory(storage, ())
    assert is_index_complete(storage) == is_indexed_by_driver
    assert list_overview_ids(storage, 1) == ["new"]
    assert collect_garbage(storage, time.time() + 8 * 86400).removed_file_count == 2
    assert is_index_complete(storage)
    assert list_overview_ids(storage, 9) == ["old", "new"]


def test_gc_reads_no_job_whose_details_it_has_removed(tmp_path):
    storage = initialize_storage(tmp_path / "storage")
    create_finished_jobs(storage, tmp_path, ["old"])
    assert collect_garbage(storage, time.time() + 1, retention_seconds=0).removed_file_count
    with mock.patch.object(JobStore, "read_history", side_effect=AssertionError):
        assert not collect_garbage(storage, time.time() + 1, retention_seconds=0).problems


def test_job_is_collected_if_gc_with_a_fast_clock_ran_during_its_submission(tmp_path):
    storage = initialize_storage(tmp_path / "storage")
    add_entries(storage, [IndexEntry(int(time.time() * 1e6), "overwrite", "late")])
    collect_garbage(storage, time.time() + 2 * 86400)
    with mock.patch("partita.storage.submission.add_entries"):  # That step of the submission preceded gc.
        commit_job(store := create_job(storage, "late", tmp_path / "output", True), [1])
    clean_up_job(store, store.read_history())  # gc would index an open job again.
    assert (listings_path := tmp_path / "storage/jobs/late/listings").exists()
    assert not collect_garbage(storage, time.time() + 8 * 86400).problems
    assert not listings_path.exists()
