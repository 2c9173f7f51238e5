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
import pyarrow.dataset
import pytest
from deltalake import DeltaTable, write_deltalake
from msgspec.structs import replace

from partita.model.errors import PlanningError, StorageUnavailableError
from partita.storage.committer import check_output_path, publish_output
from partita.storage.delta.log import GUARD_NAME
from partita.storage.delta.publish import TablePublisher
from partita.storage.delta.vacuum import vacuum_table
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage
from partita.storage.reserve import write_reserved_decisions
from tests.support.delta import TableJob, assert_table_equals
from tests.support.intercepted_storage import fail_after, fail_before, hide_directory, intercept_once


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
    interrupt_commit(job, "rename", "_data")
    subprocess.run(["cp", "-al", job.store.storage.directory, tmp_path / "snapshot"], check=True)
    shutil.rmtree(path)
    if is_recreated:
        TableJob("SELECT 2 AS id", path).commit()
    assert "removed or replaced" in job.publish().failure_message
    assert TableJob("SELECT 3 AS id", path).commit().version == is_recreated


@pytest.mark.parametrize("is_expired", [False, True])
def test_restored_job_keeps_the_files_of_its_committed_version(job, path, tmp_path, is_expired):
    interrupt_commit(job, "rename", "_data")
    subprocess.run(["cp", "-a", job.store.storage.directory, tmp_path / "backup"], check=True)
    job.commit()
    TableJob("SELECT 2 AS id", path, append=True).commit()
    if is_expired:
        expire_log(path)
    shutil.rmtree(job.store.storage.directory)
    os.rename(tmp_path / "backup", job.store.storage.directory)
    assert job.publish().state == "committed"
    assert_table_equals(path, "FROM range(1, 3) AS t(id)")


@pytest.mark.parametrize(("is_renamed", "expected_state"), [(False, "committed"), (True, "unknown")])
def test_outcome_of_a_commit_whose_entry_has_expired(job, path, is_renamed, expected_state):
    interrupt_commit(job, "write_file", "decision-1")
    TableJob("SELECT 2 AS id", path, append=True).commit()
    expire_log(path)
    if is_renamed:
        path.rename(path.with_name("renamed"))
    assert job.publish().job_state == expected_state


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
        ("write_file", "_delta_log"),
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


@pytest.mark.parametrize("is_copied", [False, True])
def test_conflict_in_a_table_that_was_renamed_or_replaced_by_its_copy_is_unknown(job, path, is_copied):
    interrupt_commit(job, "link", "_delta_log")
    TableJob("SELECT 2 AS id", path).commit()
    renamed_path = path.rename(path.with_name("renamed"))
    if is_copied:
        shutil.copytree(renamed_path, path)
    assert job.publish().job_state == "unknown"
    assert_table_equals(renamed_path, "SELECT 2 AS id")


def test_entry_that_is_linked_in_a_moved_table_is_no_failure_in_a_clone_with_equal_inodes(job, path, tmp_path):
    """Moving the entry imitates the move of the original, and what stays at the path imitates its earlier clone."""
    interrupt_commit(job, "link", "_delta_log", fail_after(errno.EIO))
    (path / f"_delta_log/{1:020}.json").rename(tmp_path / "entry-of-the-moved-table")
    TableJob("SELECT 2 AS id", path).commit()
    assert job.publish().job_state == "unknown"


def test_loss_of_a_linked_entry_is_no_failure(job, path):
    interrupt_commit(job, "write_file", "decision-1")
    (path / f"_delta_log/{1:020}.json").unlink()
    write_deltalake(path, pa.table({"id": pa.array([2], pa.int32())}), mode="append")
    assert job.publish().job_state == "unknown"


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


def test_conflict_stays_a_failure_if_its_decision_cannot_be_written(job, path):
    interrupt_commit(job, "link", "_delta_log")
    TableJob("SELECT 2 AS id", path).commit()
    interrupt_commit(job, "write_file", "decision-1")
    assert job.publish().job_state == "failed"
    assert len(os.listdir(path / "_data")) == 2


@pytest.mark.parametrize(
    ("call", "expected_state"),
    [(None, "failed"), (("rename", "_data"), "failed"), (("link", "_delta_log"), "unknown")],
)
def test_commit_creates_nothing_at_the_path_of_a_removed_table(job, path, call, expected_state):
    if call:
        interrupt_commit(job, *call)
    shutil.rmtree(path)
    assert (job.publish().job_state, path.exists()) == (expected_state, False)


@pytest.mark.parametrize("is_moved_into_table", [False, True])
def test_absent_table_ends_no_job_while_a_cache_may_hide_it(job, path, monkeypatch, is_moved_into_table):
    job.decide_commit()
    if is_moved_into_table:
        interrupt_commit(job, "link", "_delta_log")
    hide_directory(monkeypatch, path, 30)
    monkeypatch.setattr(PosixStorage, "create_empty_file", lambda *_: fail_before(errno.ENOSPC)(None))
    assert job.publish().state == "committed"


def test_table_is_found_during_a_remount(job, path):
    class RemountedStorage(PosixStorage):
        def get_info(self, name):
            if os.path.isabs(name):  # Only an open directory survives a lazy unmount.
                raise FileNotFoundError(errno.ENOENT, "injected")
            return super().get_info(name)

    interrupt_commit(job, "write_file", "decision-1")
    assert publish_with(job, RemountedStorage(job.store.storage.directory)).job_state == "committed"


def test_pyarrow_raises_an_error_for_a_table_after_a_full_vacuum(job, path):
    DeltaTable(path).vacuum(0, dry_run=False, enforce_retention_duration=False, full=True)
    with pytest.raises(pa.ArrowInvalid, match="read-this-delta-table-through-its-log"):
        pyarrow.dataset.dataset(path).count_rows()


def test_next_commit_protects_the_guard_of_an_earlier_release_from_a_full_vacuum(job, path):
    os.utime(path / GUARD_NAME, (0, 0))
    job.commit()
    DeltaTable(path).vacuum(0, dry_run=False, enforce_retention_duration=False, full=True)
    assert (path / GUARD_NAME).exists()


@pytest.mark.parametrize("call", [("link", "_delta_log"), ("rename", "_data")])
def test_refused_link_stays_a_failure_if_its_decision_cannot_be_written(job, path, call):
    client = intercept_once(job.store.storage, *call, fail_before(errno.EDQUOT))
    TablePublisher(JobStore(client, job.spec.job_id), job.spec, job.decide_commit()).publish()
    assert (history := job.publish()).job_state == "failed"
    assert "space" in history.failure_message
    assert_table_equals(path, "SELECT 0 AS id")


def test_job_ends_if_its_table_is_removed_beside_a_hard_link_snapshot(job, path, tmp_path):
    interrupt_commit(job, "link", "_delta_log")
    subprocess.run(["cp", "-al", job.store.storage.directory, tmp_path / "snapshot"], check=True)
    shutil.rmtree(path)
    assert job.publish().job_state == "unknown"
