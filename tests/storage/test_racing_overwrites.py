"""An overwrite whose path receives another job's output after its own was staged."""

import errno

import pytest
from msgspec.structs import replace

from partita.storage.committer import publish_output
from partita.storage.job_store import JobStore
from partita.storage.output_manifest import list_output_writes
from partita.storage.submission import submit_job
from partita.storage.verification import verify_output
from tests.support.intercepted_storage import fail_before, intercept_once, run_before
from tests.support.jobs import build_planned_job, build_spec, commit_intent, commit_job, read_values


@pytest.fixture
def create_overwrite(storage, output_path):
    def create_job(job_id, **fields):
        spec = replace(build_spec(job_id, output_path, overwrite=True), request_digest="digest", **fields)
        return JobStore(storage, submit_job(storage, spec, build_planned_job(output_path)).job_id)

    commit_job(create_job("first"), [1])
    return create_job


@pytest.mark.parametrize("is_between_renames", [False, True])
def test_output_records_a_job_that_committed_after_its_staging(
    storage, output_path, create_overwrite, is_between_renames
):
    job, other = create_overwrite("job"), create_overwrite("other")
    history, client = commit_intent(job, [3]), storage
    if is_between_renames:
        client = intercept_once(storage, "rename", "../", run_before(lambda: commit_job(other, [2])))
    else:
        commit_job(other, [2])
    assert publish_output(JobStore(client, "job"), job.read_spec(), history).state == "committed"
    writes = list_output_writes(storage, str(output_path))
    assert {job_id: write.is_replaced for job_id, write in writes.items()} == {
        "first": True,
        "other": True,
        "job": False,
    }
    assert read_values(output_path) == [3] and verify_output(output_path).problems == ()


def test_paused_overwrite_returns_an_output_that_it_may_not_replace(storage, output_path, create_overwrite):
    job, other = create_overwrite("job"), create_overwrite("other", user="another user", force=True)
    client = intercept_once(storage, "rename", "replaced-", run_before(lambda: commit_job(other, [2])))
    history = publish_output(JobStore(client, "job"), job.read_spec(), commit_intent(job, [3]))
    assert "belongs to another user" in history.failure_message
    assert read_values(output_path) == [2]


def test_overwrite_fails_if_the_moved_manifest_is_unreadable(storage, output_path, create_overwrite):
    job = create_overwrite("job")
    client = intercept_once(storage, "read_file", "replaced-", fail_before(errno.EACCES))
    assert publish_output(JobStore(client, "job"), job.read_spec(), commit_intent(job, [2])).state == "failed"
    assert read_values(output_path) == [1]
