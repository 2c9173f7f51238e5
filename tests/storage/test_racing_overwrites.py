"""Jobs that commit to one output at the same time. Each replaces only the commit that it saw."""

import errno
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import duckdb
import polars
import pyarrow.dataset
import pytest

from partita.model.errors import PlanningError, StorageUnavailableError
from partita.model.job import Failure, Resumption
from partita.sources.listing import expand_path
from partita.storage import layout
from partita.storage.committer import commit_resumption, publish_output
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from partita.storage.output_manifest import find_current_manifest, parse_writes, read_output_manifest
from partita.storage.posix import PosixStorage
from partita.storage.verification import verify_output
from tests.support.intercepted_storage import fail_after, fail_before, intercept_once, run_before
from tests.support.jobs import (
    commit_intent,
    commit_job,
    create_job,
    list_siblings,
    read_values,
    resume_job,
    submit_overwrite,
)

BEFORE_FIRST_RENAME, BETWEEN_RENAMES = ("rename", "replaced-"), ("rename", "../")


@pytest.fixture
def job(storage, output_path, monkeypatch):
    """An overwrite of the output [1], which the job "first" wrote."""
    monkeypatch.setattr("partita.storage.output_lock.LOCK_TIMEOUT_SECONDS", 1.0)
    commit_job(submit_overwrite(storage, "first", output_path), [1])
    return submit_overwrite(storage, "job", output_path)


@pytest.fixture
def other_storage(tmp_path):
    return initialize_storage(tmp_path / "other-storage")


def list_job_ids(storage, output_path):
    return list(parse_writes(read_output_manifest(storage, str(output_path))))


def finish_commit(store, storage=None):
    return publish_output(JobStore(storage or store.storage, store.job_id), store.read_spec(), store.read_history())


def interrupt_commit(store, call, interceptor=None):
    commit_intent(store, [3])
    with pytest.raises(StorageUnavailableError):
        finish_commit(store, intercept_once(store.storage, *call, interceptor or fail_before(errno.EIO)))


@pytest.mark.parametrize("is_staged", [False, True])
def test_overwrite_replaces_a_later_commit_only_after_a_resume(storage, output_path, job, is_staged):
    if is_staged:
        commit_intent(job, [3])
    commit_job(submit_overwrite(storage, "other", output_path), [2])
    if is_staged:
        assert "job other has written it since" in finish_commit(job).failure_message
    else:
        with pytest.raises(PlanningError, match="job other has written it since"):
            commit_intent(job, [3])
        job.commit_latest_decision(Failure("refused"))
    assert read_values(output_path) == [2]
    resume_job(job)
    assert (commit_job(job, [3]).state, read_values(output_path)) == ("committed", [3])
    assert list_job_ids(storage, output_path) == ["first", "other", "job"]
    assert verify_output(output_path).problems == () and os.listdir(output_path.parent) == [output_path.name]


def test_overwrite_that_saw_no_output_replaces_none(storage, output_path):
    job = submit_overwrite(storage, "job", output_path)
    commit_job(submit_overwrite(storage, "other", output_path), [2])
    assert "job other has written it since" in commit_job(job, [3]).failure_message
    assert read_values(output_path) == [2]


@pytest.mark.parametrize("is_staged", [False, True])
def test_overwrite_commits_after_the_old_output_was_removed(output_path, job, is_staged):
    if is_staged:
        commit_intent(job, [3])
    shutil.rmtree(output_path)
    history = finish_commit(job) if is_staged else commit_job(job, [3])
    assert (history.state, read_values(output_path), list_siblings(output_path)) == ("committed", [3], [])


@pytest.mark.parametrize("call", [BEFORE_FIRST_RENAME, BETWEEN_RENAMES])
@pytest.mark.parametrize("overwrite", [False, True])
def test_no_job_commits_during_an_unfinished_overwrite(storage, other_storage, output_path, job, call, overwrite):
    interrupt_commit(job, call)
    message = commit_job(create_job(other_storage, "other", output_path, overwrite), [2]).failure_message
    assert "job job of" in message and storage.directory in message
    assert (finish_commit(job).state, read_values(output_path)) == ("committed", [3])
    assert list_job_ids(storage, output_path) == ["first", "job"] and list_siblings(output_path) == []


def test_job_waits_for_the_lock_of_a_commit_that_fails(storage, output_path, job):
    def start_other_commit_and_fail(call):
        futures.append(pool.submit(commit_job, other, [2]))
        assert wait(futures, timeout=0.3).not_done
        raise OSError(errno.EDQUOT, "injected")

    other, futures = submit_overwrite(storage, "other", output_path), []
    commit_intent(job, [3])
    with ThreadPoolExecutor() as pool:
        client = intercept_once(storage, *BEFORE_FIRST_RENAME, start_other_commit_and_fail)
        assert finish_commit(job, client).state == "failed"
    assert (futures[0].result().state, read_values(output_path)) == ("committed", [2])


def test_simultaneous_overwrites_have_one_winner(storage, output_path, job):
    stores = [submit_overwrite(storage, f"job{index}", output_path) for index in range(8)]
    for index, store in enumerate(stores):
        commit_intent(store, [10 + index])
    with ThreadPoolExecutor(len(stores)) as pool:
        states = [history.state for history in pool.map(finish_commit, stores)]
    assert sorted(states) == ["committed", *["failed"] * 7]
    assert read_values(output_path) == [10 + states.index("committed")] and list_siblings(output_path) == []


def test_lock_of_a_driver_that_died_after_its_rename_blocks_no_job(other_storage, output_path, job):
    def rename_and_die(call):
        call()
        raise KeyboardInterrupt

    commit_intent(job, [3])
    with pytest.raises(KeyboardInterrupt):
        finish_commit(job, intercept_once(job.storage, *BETWEEN_RENAMES, rename_and_die))
    assert read_values(output_path) == [3] and len(list_siblings(output_path)) == 3
    assert commit_job(submit_overwrite(other_storage, "other", output_path), [2]).state == "committed"
    assert (finish_commit(job).state, read_values(output_path), list_siblings(output_path)) == ("committed", [2], [])


@pytest.mark.parametrize("call", [BEFORE_FIRST_RENAME, BETWEEN_RENAMES])
def test_lock_of_a_removed_storage_directory_blocks_no_job(storage, other_storage, output_path, job, call):
    interrupt_commit(job, call)
    shutil.rmtree(storage.directory)
    assert commit_job(submit_overwrite(other_storage, "other", output_path), [2]).state == "committed"
    assert (read_values(output_path), list_siblings(output_path)) == ([2], [])


def test_write_probe_that_was_left_in_a_lock_blocks_no_job(other_storage, output_path, job):
    """A job that cannot read the owner record probes the lock's directory, and can die before it removes the probe."""
    interrupt_commit(job, BEFORE_FIRST_RENAME)
    (lock_path,) = output_path.parent.glob(f"{layout.LOCK_PREFIX}*")
    (lock_path / f"probe.0123456789abcdef{layout.TEMPORARY_SUFFIX}").touch()
    assert finish_commit(job).state == "committed"
    assert commit_job(submit_overwrite(other_storage, "other", output_path), [2]).state == "committed"
    assert (read_values(output_path), list_siblings(output_path)) == ([2], [])


def test_lock_with_a_damaged_record_is_named(other_storage, output_path, job):
    interrupt_commit(job, BEFORE_FIRST_RENAME)
    (record_path,) = output_path.parent.glob(f"{layout.LOCK_PREFIX}*/*")
    record_path.write_bytes(b"damaged")
    message = commit_job(submit_overwrite(other_storage, "other", output_path), [2]).failure_message
    assert str(record_path.parent) in message
    assert (finish_commit(job).state, read_values(output_path)) == ("committed", [3])


def test_obsolete_lock_of_another_user_is_named_with_its_owner(storage, other_storage, output_path, job, monkeypatch):
    interrupt_commit(job, BEFORE_FIRST_RENAME)
    shutil.rmtree(storage.directory)
    other = submit_overwrite(other_storage, "other", output_path)
    with monkeypatch.context() as patch:
        patch.setattr("partita.storage.output_lock.remove_lock", lambda *_: fail_before(errno.EACCES)(None))
        message = commit_job(other, [2]).failure_message
    (lock_path,) = output_path.parent.glob(f"{layout.LOCK_PREFIX}*")
    assert "job job of" in message and f"rename '{lock_path}'" in message
    lock_path.rename(lock_path.with_name(".renamed"))
    resume_job(other)
    assert (commit_job(other, [2]).state, read_values(output_path)) == ("committed", [2])


@pytest.mark.parametrize("code", [errno.EIO, errno.ENOENT, errno.ENOTEMPTY])
def test_lock_is_acquired_although_its_rename_reports_an_error(storage, output_path, job, code):
    commit_intent(job, [3])
    history = finish_commit(job, intercept_once(storage, "rename", layout.LOCK_PREFIX, fail_after(code)))
    assert (history.state, read_values(output_path), list_siblings(output_path)) == ("committed", [3], [])


def test_paused_driver_leaves_no_lock_after_the_failure_of_its_job(storage, output_path, job):
    def fail_job():
        (damaged_path,) = Path(storage.resolve_path(job.job_directory)).glob("_output-*/*.parquet")
        damaged_path.unlink()
        assert finish_commit(job).state == "failed"

    commit_intent(job, [3])
    history = finish_commit(job, intercept_once(storage, "rename", layout.LOCK_PREFIX, run_before(fail_job)))
    assert (history.state, read_values(output_path), list_siblings(output_path)) == ("failed", [1], [])


def test_recursive_readers_ignore_a_lock_and_a_ticket(storage, output_path, job):
    ticket_parent = Path(job.read_spec().ticket_path).parent
    shutil.copytree(ticket_parent, output_path.with_name(ticket_parent.name), symlinks=True)
    interrupt_commit(create_job(storage, "new", output_path.with_name("new")), ("rename", "/new"))
    assert len(os.listdir(parent := output_path.parent)) == 3
    assert duckdb.sql(f"FROM '{parent}/**/*.parquet'").fetchall() == [(1,)]
    assert polars.read_parquet(f"{parent}/**/*.parquet").rows() == [(1,)]
    assert pyarrow.dataset.dataset(parent).count_rows() == 1
    assert {Path(path).parent for path in expand_path(f"{parent}/*/*", "parquet", "").paths} == {output_path}


def test_overwrite_fails_if_the_moved_manifest_is_unreadable(storage, output_path, job):
    commit_intent(job, [2])
    client = intercept_once(storage, "read_file", "replaced-", fail_before(errno.EACCES))
    assert (finish_commit(job, client).state, read_values(output_path)) == ("failed", [1])


def test_removal_of_a_guard_keeps_another_programs_file(storage, output_path, job):
    def write_file():
        (guard_path,) = output_path.parent.glob(f"*{layout.REPLACEMENT_GUARD_INFIX}*")
        (guard_path / "notes.txt").touch()

    commit_intent(job, [2])
    history = finish_commit(job, intercept_once(storage, *BEFORE_FIRST_RENAME, run_before(write_file)))
    (guard_path,) = output_path.parent.glob("*.partita-*")
    assert (history.state, os.listdir(guard_path)) == ("committed", ["notes.txt"])


def test_resumed_overwrite_waits_while_a_cache_shows_a_commit_from_before_the_resume(
    storage, output_path, job, monkeypatch
):
    """The cached commit is newer than the submission, but the resumption has seen a later one."""
    commit_job(submit_overwrite(storage, "cached", output_path), [2])
    cached_manifest = read_output_manifest(storage, str(output_path))
    commit_job(submit_overwrite(storage, "current", output_path), [4])
    job.commit_latest_decision(Failure("conflict"))
    commit_resumption(job, Resumption(decided_at=time.time()))
    cached_manifests = [cached_manifest] * 3
    monkeypatch.setattr(PosixStorage, "may_cache_entries", lambda _: True)
    monkeypatch.setattr(
        "partita.storage.publish.find_current_manifest",
        lambda *location: cached_manifests.pop() if cached_manifests else find_current_manifest(*location),
    )
    assert (commit_job(job, [3]).state, read_values(output_path)) == ("committed", [3])
    assert list_job_ids(storage, output_path) == ["first", "cached", "current", "job"]


def test_resumed_overwrite_waits_while_a_cache_shows_a_removed_output(storage, output_path, job, monkeypatch):
    """The resuming client sees no output. The driver's mount shows it for the next two reads."""
    job.commit_latest_decision(Failure("conflict"))
    moved_path = Path(output_path).rename(f"{output_path}-moved")
    commit_resumption(job, Resumption(decided_at=time.time()))
    moved_path.rename(output_path)
    manifests = []

    def find_cached_manifest(*location):
        if len(manifests) == 2:
            shutil.rmtree(output_path)
        manifests.append(find_current_manifest(*location))
        return manifests[-1]

    monkeypatch.setattr(PosixStorage, "may_cache_entries", lambda _: True)
    monkeypatch.setattr("partita.storage.publish.find_current_manifest", find_cached_manifest)
    assert (commit_job(job, [3]).state, read_values(output_path)) == ("committed", [3])
