import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import pytest

from partita.model.errors import JobNotFoundError, UsageError
from partita.model.job import Cancellation, EpochRecord, Failure, JobHistory, Resumption
from partita.storage.cleanup import clean_up_job, empty_trash
from partita.storage.cluster import claim_epoch, read_epoch, read_latest_epoch
from partita.storage.garbage_collection import collect_garbage
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage
from partita.storage.reports import read_logs, read_status, write_log, write_status
from partita.storage.submission import generate_job_id, list_job_ids, list_open_job_ids, submit_job
from tests.support.intercepted_storage import fail_after, intercept_once, run_before
from tests.support.jobs import (
    build_manifest,
    build_planned_job,
    build_spec,
    commit_intent,
    commit_job,
    create_job,
    read_values,
)

DAY_SECONDS = 24 * 3600


def test_submission_round_trip(storage, output_path):
    spec, planned_job = build_spec("manual__2027-01-07T00:00:00+00:00", output_path), build_planned_job(output_path)
    assert msgspec.structs.replace(submit_job(storage, spec, planned_job), ticket_path="") == spec
    store = JobStore(storage, spec.job_id)
    assert (store.read_plan(), store.read_listings()) == (planned_job.plan, ())
    assert list_job_ids(storage) == list_open_job_ids(storage) == [spec.job_id]


def test_repeated_submission_returns_the_finished_job(storage, store, output_path):
    first_spec = store.read_spec()
    clean_up_job(store, commit_job(store, [1]))
    assert submit_job(storage, build_spec("job", output_path), build_planned_job(output_path)) == first_spec
    assert list_open_job_ids(storage) == []


def test_job_id_of_a_different_job_is_refused(storage, store, output_path):
    with pytest.raises(UsageError, match="different script"):
        submit_job(storage, build_spec("job", output_path, "SELECT 2"), build_planned_job(output_path))


def test_racing_submissions_have_one_winner(storage, output_path):
    client = intercept_once(storage, "rename", "jobs/job", run_before(lambda: create_job(storage, "job", output_path)))
    with pytest.raises(UsageError, match="different script"):
        submit_job(client, build_spec("job", output_path, "SELECT 2"), build_planned_job(output_path))
    assert JobStore(storage, "job").read_spec().script == "SELECT 1"
    assert storage.list_directory("scratch") == []


def test_submission_that_took_effect_succeeds_despite_its_error(storage, output_path):
    client = intercept_once(storage, "rename", "jobs/job", fail_after(errno.ENOENT))
    assert create_job(client, "job", output_path).read_plan().sink.path == str(output_path)


def test_jobs_submitted_under_a_frozen_clock_share_nothing(storage, tmp_path, monkeypatch):
    """SPARK-33402."""
    frozen_time = time.gmtime(0)
    monkeypatch.setattr(time, "time", lambda: 0.0)
    monkeypatch.setattr(time, "gmtime", lambda: frozen_time)

    def run_job(index: int) -> None:
        commit_job(create_job(storage, generate_job_id(), tmp_path / str(index)), [index])

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(run_job, range(16)))
    assert [read_values(tmp_path / str(index)) for index in range(16)] == [[index] for index in range(16)]


@pytest.mark.parametrize("job_id", ["", "..", "a/b", "-a", "a b", "a\n", "x" * 129])
def test_invalid_job_id(storage, job_id):
    with pytest.raises(UsageError, match="invalid job id"):
        JobStore(storage, job_id)


def test_unknown_job_cannot_be_cancelled(storage):
    with pytest.raises(JobNotFoundError):
        JobStore(storage, "absent").commit_latest_decision(Cancellation())


def test_driver_of_an_earlier_run_cannot_decide(store):
    store.commit_decision(JobHistory(), Failure("first"))
    store.commit_latest_decision(Resumption())
    history = store.commit_decision(JobHistory(), Failure("late"))
    assert (history.state, len(history.decisions), history.decisions[0].message) == ("running", 2, "first")


def test_cancel_follows_a_failure_that_it_lost_to(storage, store):
    fail_job = run_before(lambda: store.commit_decision(JobHistory(), Failure("error")))
    client = JobStore(intercept_once(storage, "link", "decision-", fail_job), "job")
    assert client.commit_latest_decision(Cancellation()).decisions == (Failure("error"), Cancellation())
    assert store.commit_latest_decision(Resumption()).state == "cancelled"


def test_epoch_has_one_winner(storage):
    assert read_latest_epoch(storage) is None
    records = [claim_epoch(storage, EpochRecord(epoch, "a", "host", 1)) for epoch in range(1, 12)]
    assert claim_epoch(storage, msgspec.structs.replace(records[-1], driver_id="b")) == records[-1]
    assert (read_latest_epoch(storage), read_epoch(storage, 12)) == (records[-1], None)


def test_late_status_does_not_hide_that_of_a_later_run(store):
    failed = store.commit_decision(JobHistory(), Failure("error"))
    assert read_status(store, failed, str) is None
    cancelled = store.commit_latest_decision(Cancellation())
    write_status(store, cancelled, "cancelled")
    write_status(store, failed, "failed")
    assert read_status(store, store.read_history(), str) == "cancelled"


def test_gc_keeps_everything_that_a_job_can_need(storage, output_path):
    stores = [create_job(storage, job_id, output_path) for job_id in ("running", "publishing", "failed")]
    for store in stores:
        store.commit_task(build_manifest("s0", "a"))
    commit_intent(stores[1], [1])
    now = time.time() + 100 * DAY_SECONDS
    stores[2].commit_decision(JobHistory(), Failure("error", now - DAY_SECONDS))
    report = collect_garbage(storage, now)
    assert (report.removed_file_count, report.resumable_job_ids) == (0, ["failed"])
    assert all(store.read_task_record("s0", 0) for store in stores)


def test_gc_expires_another_users_job_only_with_force(storage, store, monkeypatch):
    store.commit_decision(JobHistory(), Failure("error", 1.0))
    monkeypatch.setattr(os, "geteuid", lambda: 54321)
    (problem,) = collect_garbage(storage, 100 * DAY_SECONDS).problems
    assert "--force" in problem and store.read_history().state == "failed"
    assert collect_garbage(storage, 100 * DAY_SECONDS, force=True).expired_job_ids == ["job"]


def test_gc_expires_a_failed_job_and_keeps_its_outcome(storage, store):
    write_log(store, "attempt", "traceback")
    store.commit_decision(JobHistory(), Failure("error", 1.0))
    assert read_logs(store) == {"attempt": "traceback"}
    assert collect_garbage(storage, 10.0, retention_seconds=5).expired_job_ids == ["job"]
    history = store.commit_latest_decision(Resumption())
    assert (history.state, history.failure_message) == ("expired", "error")
    assert (list_open_job_ids(storage), read_logs(store), store.read_spec().job_id) == ([], {}, "job")


def test_resume_that_beats_gc_keeps_its_saved_work(storage, store):
    store.commit_task(build_manifest("s0", "a"))
    store.commit_decision(JobHistory(), Failure("error", 1.0))
    client = intercept_once(
        storage, "link", "decision-", run_before(lambda: store.commit_latest_decision(Resumption()))
    )
    assert collect_garbage(client, 10.0, retention_seconds=5).expired_job_ids == []
    assert store.read_task_record("s0", 0) and store.read_listings() == ()


def test_gc_removes_only_old_abandoned_submissions(storage):
    storage.create_directory("scratch/submit-0123456789abcdef")
    storage.write_file("scratch/submit-0123456789abcdef/spec", b"")
    assert collect_garbage(storage, time.time(), retention_seconds=0).removed_file_count == 0
    assert collect_garbage(storage, time.time() + 2 * DAY_SECONDS).removed_file_count == 1


def count_files(directory):
    return sum(path.is_symlink() or not path.is_dir() for path in Path(directory).rglob("*"))


def test_cleanup_does_not_follow_symbolic_links(storage, store, tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "data" / "file").touch()
    os.symlink(tmp_path / "data", storage.resolve_path(f"{store.job_directory}/link"))
    file_count = count_files(storage.resolve_path(store.job_directory))
    assert clean_up_job(store, store.commit_latest_decision(Cancellation())) == file_count
    assert (tmp_path / "data" / "file").exists()


def test_gc_skips_a_damaged_job_and_collects_the_others(storage, store, output_path):
    create_job(storage, "later", output_path).commit_latest_decision(Cancellation())
    Path(storage.resolve_path(f"{store.record_directory}/decision-0")).touch()
    (problem,) = collect_garbage(storage, time.time()).problems
    assert "job job was skipped" in problem
    assert list_open_job_ids(storage) == ["job"]


def test_gc_continues_when_a_driver_removes_the_same_directory(storage):
    for path in ("trash/0123456789abcdef", "trash/0123456789abcdef/first", "trash/0123456789abcdef/second"):
        storage.create_directory(path)
    client = intercept_once(
        storage, "get_info", "first", run_before(lambda: storage.remove_directory("trash/0123456789abcdef/first"))
    )
    collect_garbage(client, time.time())
    assert storage.list_directory("trash") == []


def test_gc_continues_after_files_that_only_the_user_of_the_cluster_may_remove(storage, output_path, monkeypatch):
    def remove_file(self, path):
        if path == "staged":
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES))
        original_remove_file(self, path)

    for job_id in ("first", "second"):
        store = create_job(storage, job_id, output_path)
        storage.create_empty_file(f"{store.job_directory}/staged")
        store.commit_decision(JobHistory(), Cancellation())
    original_remove_file = PosixStorage.remove_file
    with monkeypatch.context() as patch:
        patch.setattr(PosixStorage, "remove_file", remove_file)
        assert len(collect_garbage(storage, time.time()).problems) == 2
    assert list_open_job_ids(storage) == []
    file_count = count_files(storage.resolve_path("trash"))
    assert file_count >= 2 and empty_trash(storage) == (file_count, [])
    assert storage.list_directory("trash") == []


def test_gc_removes_a_file_that_a_late_attempt_writes_into_the_trash(storage):
    storage.create_directory("trash/0123456789abcdef")
    late_path = Path(storage.resolve_path("trash/0123456789abcdef/late.exchange"))
    client = intercept_once(storage, "remove_directory", "0123456789abcdef", run_before(late_path.touch))
    assert collect_garbage(client, time.time()).removed_file_count == 1
    assert storage.list_directory("trash") == []
