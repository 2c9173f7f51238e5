"""The outcome of a version's commit comes from the table's log, whatever happened to the job's records."""

import errno
import os
import shutil
import subprocess
import time
from contextlib import suppress

import duckdb
import polars as pl
import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from msgspec.structs import replace

from partita.model.errors import PlanningError, StorageUnavailableError
from partita.storage.committer import check_output_path, publish_output
from partita.storage.delta.publish import publish_version
from partita.storage.delta.vacuum import vacuum_table
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage
from partita.storage.reserve import write_reserved_decisions
from tests.support.delta import TableJob, assert_table_equals
from tests.support.intercepted_storage import fail_after, fail_before, intercept_once


@pytest.fixture
def path(tmp_path):
    return tmp_path / "table"


@pytest.fixture
def job(path):
    TableJob("SELECT 0 AS id", path).commit()
    return TableJob("SELECT 1 AS id", path)


def publish_with(job, client):
    store, job.store = job.store, JobStore(client, job.spec.job_id)
    try:
        return job.publish()
    finally:
        job.store = store


def interrupt_commit(job, method_name, path_part, interceptor=None):
    with pytest.raises(StorageUnavailableError):
        publish_with(
            job, intercept_once(job.store.storage, method_name, path_part, interceptor or fail_before(errno.EIO))
        )


def expire_log(path):
    table = DeltaTable(path)
    table.create_checkpoint()
    for version in range(table.version()):
        (path / f"_delta_log/{version:020}.json").unlink()


@pytest.mark.parametrize("is_recreated", [False, True])
def test_hard_link_snapshot_does_not_commit_a_refused_version(job, path, tmp_path, is_recreated):
    interrupt_commit(job, "write_file", "verdict-")
    subprocess.run(["cp", "-al", job.store.storage.directory, tmp_path / "snapshot"], check=True)
    shutil.rmtree(path)
    if is_recreated:
        TableJob("SELECT 2 AS id", path).commit()
    assert "removed or replaced" in job.publish().failure_message
    assert TableJob("SELECT 3 AS id", path).commit().version == is_recreated


@pytest.mark.parametrize("is_expired", [False, True])
def test_restored_job_keeps_the_files_of_its_committed_version(job, path, tmp_path, is_expired):
    interrupt_commit(job, "write_file", "verdict-")
    subprocess.run(["cp", "-a", job.store.storage.directory, tmp_path / "backup"], check=True)
    job.commit()
    TableJob("SELECT 2 AS id", path, append=True).commit()
    if is_expired:
        expire_log(path)
    shutil.rmtree(job.store.storage.directory)
    os.rename(tmp_path / "backup", job.store.storage.directory)
    assert job.publish().state == "committed"
    assert_table_equals(path, "FROM range(1, 3) AS t(id)")


def test_commit_is_found_in_a_renamed_table_whose_entry_has_expired(job, path):
    interrupt_commit(job, "write_file", "decision-1")
    TableJob("SELECT 2 AS id", path, append=True).commit()
    expire_log(path)
    path.rename(path.with_name("renamed"))
    assert job.publish().state == "committed"


def test_cached_listing_does_not_hide_that_the_version_was_taken_and_has_expired(job, path):
    class CachingStorage(PosixStorage):
        def list_directory(self, name):
            is_log = os.path.normpath(self.resolve_path(name)).endswith("_delta_log")
            return cached_names if is_log else super().list_directory(name)

    interrupt_commit(job, "link", "_delta_log")
    for value in (2, 3):
        TableJob(f"SELECT {value} AS id", path).commit()
    cached_names = os.listdir(path / "_delta_log")
    expire_log(path)
    with pytest.raises(StorageUnavailableError, match="cached"):
        publish_with(job, CachingStorage(job.store.storage.directory))
    assert "another writer" in job.publish().failure_message
    assert_table_equals(path, "SELECT 3 AS id")


def test_pause_before_the_link_does_not_shorten_the_retention(job, path):
    def link_after_pause(link):
        for entry_path in path.parent.glob("storage/work-*/*_log_entry"):
            os.utime(entry_path, (time.time() - 7200,) * 2)
        fail_after(errno.EIO)(link)

    interrupt_commit(job, "link", "_delta_log", link_after_pause)
    vacuum_table(path, 3600)
    assert_table_equals(path, "SELECT 0 AS id", version=0)
    job.commit()
    assert not list(path.glob("_delta_log/.*"))


@pytest.mark.parametrize(
    "call",
    [
        ("create_directory", "table"),
        ("create_directory", "_data"),
        ("create_directory", "_delta_log"),
        ("write_file", "guard"),
    ],
)
def test_creation_of_a_table_fails_on_a_full_file_system(path, call):
    job = TableJob("SELECT 1 AS id", path)
    write_reserved_decisions(job.store.storage)
    job.decide_commit()
    client = intercept_once(job.store.storage, *call, fail_before(errno.ENOSPC))
    assert "Free space" in publish_with(job, client).failure_message
    assert TableJob("SELECT 2 AS id", path).commit().version == 0


@pytest.mark.parametrize("is_expired", [False, True])
def test_table_keeps_its_owner_after_a_commit_of_another_program(job, path, is_expired):
    DeltaTable(path).alter.set_table_properties({"delta.logRetentionDuration": "interval 9 days"})
    if is_expired:
        expire_log(path)
    spec = replace(job.spec, overwrite=True)
    check_output_path(job.store.storage, spec)
    check_output_path(job.store.storage, replace(spec, user="another user", force=True))
    with pytest.raises(PlanningError, match=f"belongs to {spec.user}"):
        check_output_path(job.store.storage, replace(spec, user="another user"))


@pytest.mark.parametrize("error_code", [errno.EDQUOT, errno.EXDEV, errno.EPERM])
def test_job_fails_if_the_link_of_its_entry_is_refused(job, path, error_code):
    client = intercept_once(job.store.storage, "link", "_delta_log", fail_before(error_code))
    assert "then resume the job" in publish_with(job, client).failure_message
    assert_table_equals(path, "SELECT 0 AS id")


@pytest.mark.parametrize("source", ["checkpoint", "earlier writer", "later writer"])
def test_recursive_glob_reads_no_parquet_file_of_a_table(path, source):
    if source == "earlier writer":
        write_deltalake(path, pa.table({"id": [0]}))
    TableJob("SELECT 1 AS id", path).commit()
    if source == "checkpoint":
        DeltaTable(path).create_checkpoint()
    if source == "later writer":
        write_deltalake(path, pa.table({"id": [1]}), mode="overwrite")
    with pytest.raises(duckdb.Error):
        duckdb.sql(f"SELECT count(*) FROM '{path}/**/*.parquet'").fetchall()
    with pytest.raises(pl.exceptions.PolarsError):
        pl.read_parquet(f"{path}/**/*.parquet")
    assert_table_equals(path, "SELECT 1 AS id")


def test_job_whose_table_moves_to_another_file_system_has_an_unknown_outcome(tmp_path):
    job = TableJob("SELECT 1 AS id", tmp_path / "table")
    store, job.store = (
        job.store,
        JobStore(
            intercept_once(job.store.storage, "write_file", "decision-1", fail_before(errno.EIO)), job.spec.job_id
        ),
    )
    with suppress(StorageUnavailableError):
        job.publish()
    shutil.copytree(tmp_path / "table", tmp_path / "other/mount/copy")
    shutil.rmtree(tmp_path / "table")
    assert publish_output(store, job.spec, store.read_history()).job_state == "unknown"


def test_backup_beside_a_moved_table_does_not_prove_a_failure(job, path, tmp_path):
    interrupt_commit(job, "link", "_delta_log")
    subprocess.run(["cp", "-al", path, f"{path}.bak"], check=True)
    interrupt_commit(job, "write_file", "decision-1")
    shutil.copytree(path, moved_path := tmp_path / "other/mount/copy")
    shutil.rmtree(path)
    assert job.publish().job_state == "unknown"
    assert_table_equals(moved_path, "SELECT 1 AS id")


def test_renamed_table_with_the_version_of_another_writer_proves_a_failure(job, path):
    interrupt_commit(job, "link", "_delta_log")
    TableJob("SELECT 2 AS id", path).commit()
    path.rename(path.with_name("renamed"))
    assert job.publish().job_state == "failed"


@pytest.mark.parametrize("copy_name", ["copy", "table"])
def test_diverged_copy_of_a_moved_table_does_not_prove_a_failure(job, path, tmp_path, copy_name):
    interrupt_commit(job, "link", "_delta_log")
    shutil.copytree(path, copy_path := tmp_path / "copy")
    TableJob("SELECT 2 AS id", copy_path).commit()
    interrupt_commit(job, "write_file", "decision-1")
    shutil.copytree(path, moved_path := tmp_path / "other/mount/moved")
    shutil.rmtree(path)
    copy_path.rename(tmp_path / copy_name)
    assert_table_equals(moved_path, "SELECT 1 AS id")
    assert job.publish().job_state == "unknown"


def test_new_table_at_the_path_of_a_moved_table_does_not_prove_a_failure(path, tmp_path):
    interrupt_commit(job := TableJob("SELECT 1 AS id", path), "write_file", "decision-1")
    shutil.copytree(path, tmp_path / "other/mount/copy")
    shutil.rmtree(path)
    TableJob("SELECT 2 AS id", path).commit()
    assert job.publish().job_state == "unknown"


def test_conflict_is_a_failure_after_a_driver_has_removed_the_data_directory(job, path):
    interrupt_commit(job, "link", "_delta_log")
    TableJob("SELECT 2 AS id", path).commit()
    interrupt_commit(job, "write_file", "decision-1")
    assert len(os.listdir(path / "_data")) == 2
    assert job.publish().job_state == "failed"


@pytest.mark.parametrize(
    ("call", "expected_state"),
    [(None, "failed"), (("write_file", "verdict-"), "failed"), (("link", "_delta_log"), "unknown")],
)
def test_commit_creates_nothing_at_the_path_of_a_removed_table(job, path, call, expected_state):
    if call:
        interrupt_commit(job, *call)
    shutil.rmtree(path)
    assert (job.publish().job_state, path.exists()) == (expected_state, False)


def test_absent_table_fails_no_job_while_a_cache_may_hide_it(job, path, monkeypatch):
    monkeypatch.setattr(PosixStorage, "may_cache_entries", lambda _: True)
    hidden_path = path.rename(path.with_name("hidden"))
    with pytest.raises(StorageUnavailableError, match="the mount may hide it"):
        job.publish()
    hidden_path.rename(path)
    assert job.publish().state == "committed"


def test_renamed_table_is_found_during_a_remount(job, path):
    class RemountedStorage(PosixStorage):
        def list_directory(self, name):
            if os.path.isabs(name):  # Only an open directory survives a lazy unmount.
                raise FileNotFoundError(errno.ENOENT, "injected")
            return super().list_directory(name)

    interrupt_commit(job, "link", "_delta_log")
    TableJob("SELECT 2 AS id", path).commit()
    path.rename(path.with_name("renamed"))
    assert publish_with(job, RemountedStorage(job.store.storage.directory)).job_state == "failed"


@pytest.mark.parametrize("call", [("link", "_delta_log"), ("write_file", "verdict-")])
def test_refused_link_stays_a_failure_if_its_decision_cannot_be_written(job, path, call):
    client = intercept_once(job.store.storage, *call, fail_before(errno.EDQUOT))
    publish_version(JobStore(client, job.spec.job_id), job.spec, job.decide_commit())
    assert (history := job.publish()).job_state == "failed"
    assert "quota" in history.failure_message
    assert_table_equals(path, "SELECT 0 AS id")
