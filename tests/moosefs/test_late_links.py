"""An attempt that ends after the commit must not reach the output through its mount's cached entry."""

from functools import partial

import pytest

from partita.storage.commit_directory import create_staging_directory
from partita.storage.committer import link_output_files
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from partita.storage.posix import PosixStorage
from partita.storage.staging import PartialOutput
from tests.storage.test_early_staging import commit_files, write_attempt
from tests.support.intercepted_storage import intercept_once, run_before
from tests.support.jobs import create_job, read_values
from tools.moosefs import get_skip_reason, run_local_moosefs


@pytest.fixture(scope="module")
def mount_paths(tmp_path_factory):
    if reason := get_skip_reason():
        pytest.skip(reason)
    with run_local_moosefs(tmp_path_factory.mktemp("moosefs"), mount_count=2, has_client_caches=True) as (_, paths):
        yield paths


@pytest.mark.parametrize("late_step", ["write", "link"])
def test_late_attempt_links_nothing_into_the_published_output(mount_paths, late_step):
    """The permit stops an attempt that writes after the commit, and the removal of its file one that only links."""
    driver_root, worker_root = (path / late_step for path in mount_paths)
    store = create_job(initialize_storage(driver_root / "storage"), "job", driver_root / "output")
    staging, sink = create_staging_directory(store, 1, overwrite=False), store.read_plan().sink
    worker = JobStore(PosixStorage(worker_root / "storage"), "job")
    file, manifest = write_attempt(worker, "early", 1)
    link_output_files(worker, staging, sink, [manifest])
    commit_job = partial(commit_files, store, [file], PartialOutput(staging, [file], (), {"late"}))
    if late_step == "write":
        commit_job()
    else:
        worker = JobStore(intercept_once(worker.storage, "link", "part-", run_before(commit_job)), "job")
    link_output_files(worker, staging, sink, [write_attempt(worker, "late", 2)[1]])
    assert len(list(driver_root.glob("output/*.parquet"))) == 1 and read_values(driver_root / "output") == [1]
