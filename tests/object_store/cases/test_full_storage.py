"""The commit of a table in S3 ends, with its mark, although the storage directory has no free block."""

import errno
import os
from pathlib import Path

import pytest

from partita.model.errors import StorageUnavailableError
from partita.storage.committer import publish_output
from partita.storage.job_store import JobStore
from partita.storage.layout import RESERVE_DIRECTORY
from partita.storage.posix import PosixStorage
from tests.object_store.cases.test_commit import submit_append
from tests.support.cluster import Cluster
from tests.support.command import write_pages
from tests.support.delta import assert_table_equals
from tests.support.known_issues import mark_known_issue
from tests.support.object_store import list_objects


@pytest.fixture
def query(tmp_path):
    write_pages(tmp_path / "pages.parquet", 0)
    return f"FROM '{tmp_path}/pages.parquet'"


def interrupt_commit(directory, query, url, crash_point):
    with Cluster(directory) as cluster:
        driver = cluster.start_driver(crash_point=crash_point)
        cluster.start_worker()
        store = submit_append(cluster, query, url)
        driver.wait_for_crash_point()
    return store


def publish_on_full_storage(store, has_space):
    """Unless has_space() is true, only an existing file can be written."""

    class FullStorage(PosixStorage):
        def write_file(self, path, data, **options):
            if not has_space() and not os.path.exists(self.resolve_path(path)):
                raise OSError(errno.ENOSPC, "injected")
            super().write_file(path, data, **options)

    full_store = JobStore(FullStorage(store.storage.directory), store.job_id)
    return publish_output(full_store, store.read_spec(), store.read_history())


def assert_committed_with_mark(history, query, url):
    assert history.state == "committed"
    assert sum(name.endswith("/_committed") for name in list_objects(url)) == 1
    assert_table_equals(url, query)


@pytest.mark.parametrize("crash_point", ["decision_after_link", "version_before_link", "version_after_link"])
def test_commit_uses_its_reserved_blocks(tmp_path, query, url, crash_point):
    store = interrupt_commit(tmp_path, query, url, crash_point)
    assert_committed_with_mark(publish_on_full_storage(store, lambda: False), query, url)


def test_commit_without_reserved_blocks_releases_the_reserved_file_and_never_skips_its_mark(tmp_path, query, url):
    store = interrupt_commit(tmp_path, query, url, "version_after_link")
    for path in Path(store.storage.resolve_path(store.job_directory)).glob("*/block-*"):
        path.unlink()
    with pytest.raises(StorageUnavailableError):
        publish_on_full_storage(store, lambda: False)
    (reserved_path := Path(store.storage.resolve_path(f"{RESERVE_DIRECTORY}/space"))).touch()
    assert_committed_with_mark(publish_on_full_storage(store, lambda: not reserved_path.exists()), query, url)


@mark_known_issue("each request needs a record, and no outcome may omit the mark", raises=StorageUnavailableError)
def test_commit_ends_after_both_reserves_are_used(tmp_path, query, url):
    store = interrupt_commit(tmp_path, query, url, "version_after_link")
    for path in Path(store.storage.resolve_path(store.job_directory)).glob("*/block-*"):
        path.unlink()
    assert_committed_with_mark(publish_on_full_storage(store, lambda: False), query, url)
