"""One record whose blocks are lost disables no command. An outage still does."""

import errno
import time

import pytest

from partita.client.background_cluster import BackgroundCluster
from partita.client.local_cluster import ClusterSize
from partita.client.overview import read_overview
from partita.model.errors import StorageUnavailableError
from partita.model.job import Cancellation
from partita.storage.garbage_collection import collect_garbage
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage
from tests.support.jobs import create_job


def fail_calls(monkeypatch, method_name, path_suffix):
    method = getattr(PosixStorage, method_name)

    def call_or_fail(self, path, *arguments, **options):
        if self.resolve_path(path).endswith(path_suffix):
            raise OSError(errno.EIO, "Input/output error")
        return method(self, path, *arguments, **options)

    monkeypatch.setattr(PosixStorage, method_name, call_or_fail)


@pytest.fixture
def later_store(storage, store, output_path, monkeypatch):
    create_job(storage, "later", output_path).commit_latest_decision(Cancellation())
    fail_calls(monkeypatch, "read_file", "jobs/job/spec")
    return JobStore(storage, "later")


def test_gc_and_status_name_the_unreadable_job_and_continue(storage, later_store):
    overview = read_overview(storage, None)
    assert [job.job_id for job in overview.jobs] == ["later"]
    problems = collect_garbage(storage, time.time()).problems
    assert problems == list(overview.job_errors) == ["job job was skipped: [Errno 5] Input/output error"]
    assert later_store.job_directory not in storage.list_directory("")


def test_status_fails_during_an_outage(storage, later_store, monkeypatch):
    fail_calls(monkeypatch, "write_file", "")
    with pytest.raises(StorageUnavailableError):
        read_overview(storage, None)


def test_cluster_starts_after_an_unreadable_epoch(storage, monkeypatch):
    cluster, size = BackgroundCluster(storage), ClusterSize(1, 1)
    try:
        cluster.start(size, [])
        cluster.stop()
        fail_calls(monkeypatch, "read_file", "epochs/1")
        assert cluster.start(size, []).driver.epoch == 2
    finally:
        cluster.stop()
