"""On a network mount, a small task record is a symbolic link."""

import errno
import os
import random
from pathlib import Path

import pytest

from partita.model.job import Cancellation, CorruptTaskRecord, JobHistory, TaskSplit
from partita.sources.listing import expand_path
from partita.storage.cleanup import clean_up_job
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage
from tests.support.intercepted_storage import fail_after, fail_before, intercept_once, run_before
from tests.support.jobs import build_manifest

LARGE_SPLIT = TaskSplit("s0", 0, random.Random(0).randbytes(4000))


@pytest.fixture(autouse=True)
def network_mount(monkeypatch):
    monkeypatch.setattr(PosixStorage, "may_cache_entries", lambda _: True)


def get_record_path(store):
    return Path(store.storage.resolve_path(f"{store.job_directory}/s0.{store.read_spec().submission_id}.0.task"))


def intercept_symlink(storage, interceptor):
    return JobStore(intercept_once(storage, "create_inline_record", ".task", interceptor), "job")


@pytest.mark.parametrize("is_first_inline", [False, True])
def test_inline_and_regular_records_compete_for_one_name(store, is_first_inline):
    manifest = build_manifest("s0", "é")
    first, second = (manifest, LARGE_SPLIT) if is_first_inline else (LARGE_SPLIT, manifest)
    assert store.commit_task(first).outcome == "won"
    assert get_record_path(store).is_symlink() == is_first_inline
    commit = store.commit_task(second)
    assert (commit.outcome, commit.winner) == ("lost", first)
    assert store.commit_task(first).outcome == "won"
    assert store.load_saved_work().task_records == [store.read_task_record("s0", 0)] == [first]


@pytest.mark.parametrize("code", [errno.EEXIST, errno.EIO])
def test_symlink_that_took_effect_wins_despite_its_error(storage, store, code):
    assert intercept_symlink(storage, fail_after(code)).commit_task(build_manifest("s0", "a")).outcome == "won"


def test_outcome_is_unknown_until_the_record_exists_and_is_durable(storage, store):
    manifest = build_manifest("s0", "a")
    assert intercept_symlink(storage, fail_before(errno.EIO)).commit_task(manifest).outcome == "unknown"
    client = JobStore(intercept_once(storage, "sync_directory", "work-", fail_before(errno.ENOTCONN)), "job")
    assert [client.commit_task(manifest).outcome for _ in range(2)] == ["unknown", "won"]


@pytest.mark.parametrize("code", [errno.ENAMETOOLONG, errno.EPERM, errno.ENOTSUP])
def test_file_system_that_refuses_the_symlink_gets_a_regular_file(storage, store, code):
    assert intercept_symlink(storage, fail_before(code)).commit_task(build_manifest("s0", "a")).outcome == "won"
    assert get_record_path(store).is_file()


@pytest.mark.parametrize("record", [build_manifest("s0", "a"), TaskSplit("s0", 0, bytes(4000))], ids=["plain", "zlib"])
def test_truncated_inline_record_is_corrupt(store, record):
    store.commit_task(record)
    assert store.read_task_record("s0", 0) == record
    target = os.readlink(path := get_record_path(store))
    path.unlink()
    path.symlink_to(target[:-1])
    assert store.commit_task(build_manifest("s0", "b")).winner == CorruptTaskRecord("s0", 0)


@pytest.mark.parametrize(
    ("content", "is_inline"),
    [(b"0,5", True), (b"\0zlib ", True), (b"0,5," * 8000, True), (random.Random(0).randbytes(4080), False)],
    ids=["plain", "binary", "compressible", "large"],
)
def test_adaptive_record_is_inline_if_it_fits(store, content, is_inline):
    assert store.commit_adaptive_record("stage", content) == content
    (path,) = get_record_path(store).parent.glob("*.adaptive")
    assert path.is_symlink() == is_inline
    assert store.commit_adaptive_record("stage", b"other") == content
    assert store.load_saved_work().adaptive_records == {"stage": content}


def test_record_of_each_size_near_the_inline_limit_is_stored(store):
    for size_bytes in range(3190, 3240):
        content = bytes(1) + random.Random(size_bytes).randbytes(size_bytes)
        assert store.commit_adaptive_record(str(size_bytes), content) == content
        assert store.commit_adaptive_record(str(size_bytes), b"") == content
    assert {path.is_symlink() for path in get_record_path(store).parent.glob("*.adaptive")} == {False, True}


def test_late_attempt_cannot_undo_cleanup(storage, store):
    def cancel_and_clean_up():
        clean_up_job(store, store.commit_decision(JobHistory(), Cancellation()))

    store.commit_task(build_manifest("s1", "a"))
    client = intercept_symlink(storage, run_before(cancel_and_clean_up))
    assert client.commit_task(build_manifest("s0", "late")).outcome == "unknown"
    assert not os.path.exists(storage.resolve_path(store.job_directory))
    assert storage.list_directory("trash") == []


def test_recursive_glob_ignores_inline_records(storage, store):
    store.commit_task(build_manifest("s0", "a"))
    assert expand_path(f"{storage.directory}/**/*.csv", "csv", "marker").paths == []


def test_error_of_an_inline_record_names_its_path_and_not_its_content(storage):
    with pytest.raises(FileNotFoundError, match="absent/record") as raised:
        storage.create_inline_record("absent/record", b"manifest-content")
    assert "manifest-content" not in str(raised.value)
