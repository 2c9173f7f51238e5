"""The retry of an unfinished job that has a job id."""

import errno
import json
import os
from contextlib import closing
from unittest import mock

import duckdb
import pytest
from msgspec.structs import replace

import partita
from partita.client.request import JobRequest
from partita.client.submission import submit_to_cluster
from partita.model.errors import UsageError
from partita.model.job import Failure
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.storage.crash_points import CrashPoint
from partita.storage.posix import PosixStorage
from tests.support.command import run_command, write_pages
from tests.support.local_job import interrupt_job, run_job


def submit_failed_job(cluster, request):
    job = submit_to_cluster(cluster.storage.directory, request).job
    job.store.commit_latest_decision(Failure("injected"))
    job.close()
    return job.store


@pytest.mark.parametrize(
    ("query", "value"),
    [
        ("SELECT max(id) FROM 'limit.csv'", "1"),
        ("SELECT max(id) FROM 'limit.csv'", "now()"),
        ("SELECT content[4] FROM read_text('limit.csv')", "random()"),
    ],
)
def test_failed_job_resumes_only_while_its_variable_has_the_same_value(cluster, tmp_path, monkeypatch, query, value):
    monkeypatch.chdir(tmp_path)
    write_pages(tmp_path / "pages.parquet", 0)
    (limit_path := tmp_path / "limit.csv").write_text("id\n3\n")
    script = (
        f"SET VARIABLE maximum = ({query});"
        f"COPY (SELECT id, {value} AS value FROM 'pages.parquet' WHERE id < getvariable('maximum')::INTEGER) "
        "TO 'output' (FORMAT parquet)"
    )
    store = submit_failed_job(cluster, request := JobRequest(script, JobSettings(), "night"))
    limit_path.write_text("id\n5\n")
    with pytest.raises(UsageError, match="input has changed"):
        submit_to_cluster(cluster.storage.directory, request)
    limit_path.write_text("id\n3\n")
    submit_to_cluster(cluster.storage.directory, request).job.close()
    cluster.start_worker()
    assert cluster.wait_for_job(store).state == "committed"
    assert duckdb.sql("SELECT max(id) FROM 'output/*.parquet'").fetchall() == [(2,)]


def test_interrupted_local_job_reads_a_file_that_was_added_since(workspace):
    interrupt_job(workspace, CrashPoint.DECISION_BEFORE_LINK, "--job-id=night")
    write_pages(workspace.directory / "pages/3.parquet", 3000)
    run_job(workspace, "--job-id=night")
    workspace.assert_output_is_exact()


@pytest.mark.parametrize("crash_point", [CrashPoint.DECISION_AFTER_LINK, CrashPoint.REPLACE_AFTER_RENAME])
def test_local_run_with_other_input_replaces_the_decided_commit_of_a_killed_run(workspace, crash_point):
    run_job(workspace)
    interrupt_job(workspace, crash_point, "--overwrite")
    write_pages(workspace.directory / "pages/3.parquet", 3000)
    assert run_job(workspace, "--overwrite")["state"] == "committed"
    workspace.assert_output_is_exact()
    assert not workspace.list_local_storage()


def test_append_that_lost_to_another_is_told_to_use_a_new_job_id(cluster, tmp_path):
    script = f"COPY (SELECT 1 AS id) TO '{tmp_path}/table' (FORMAT parquet)"
    request = JobRequest(script, JobSettings(table=TableOptions(append=True)))
    jobs = [submit_to_cluster(cluster.storage.directory, replace(request, job_id=name)).job for name in "ab"]
    cluster.start_worker()
    for job in jobs:
        job.close()
    messages = {job.spec.job_id: cluster.wait_for_job(job.store).failure_message for job in jobs}
    (failed_id,) = filter(messages.get, messages)
    assert messages[failed_id].endswith("Run it again under a new job id.")
    with pytest.raises(UsageError, match=f"table {tmp_path}/table has received another version"):
        submit_to_cluster(cluster.storage.directory, replace(request, job_id=failed_id))


def test_local_job_that_another_run_displaced_is_not_reported_as_cancelled(workspace):
    for job_id in ("day-1", "day-2"):
        interrupt_job(workspace, CrashPoint.STAGING_BEFORE_MANIFEST, f"--job-id={job_id}")
        (workspace.directory / "marker").unlink()
    assert run_job(workspace, "--job-id=day-1")["state"] == "committed"
    workspace.assert_output_is_exact()
    assert not workspace.list_local_storage()


def test_cancel_of_a_failed_local_job_removes_its_saved_work(workspace):
    query = f"SELECT url, if(count(*) > 0, error('injected'), 0) FROM '{workspace.directory}/*/*.parquet' GROUP BY 1"
    with partita.connect(slots=1, buckets=2) as session:
        job = session.sql(query).write_parquet(workspace.output, wait=False)
        with pytest.raises(partita.JobFailedError, match="injected"):
            job.wait()
        assert workspace.list_local_storage()
        assert job.cancel()
    assert not workspace.list_local_storage()


def test_resumed_job_has_the_stall_timeout_and_priority_of_its_retry(cluster, workspace):
    arguments = workspace.get_arguments(f"--storage={cluster.storage.directory}", "--job-id=night", "--json")
    assert "stalled for 1 seconds" in run_command(*arguments, "--stall-timeout=1s", exit_code=1).stderr
    result = run_command(*arguments, "--stall-timeout=2s", "--priority=3", exit_code=1)
    assert "stalled for 2 seconds" in result.stderr and json.loads(result.stdout)["priority"] == 3


def test_interrupted_local_job_has_the_priority_of_its_retry(workspace):
    interrupt_job(workspace)
    status = run_job(workspace, "--priority=3")
    assert status["priority"] == 3 and status["recovered_task_count"] > 0


@pytest.mark.parametrize("is_retry", [False, True])
def test_job_that_is_resumed_with_force_replaces_the_output_of_another_user(cluster, workspace, is_retry):
    script = f"COPY (SELECT 1 AS id) TO '{workspace.output}' (FORMAT parquet)"
    store = submit_failed_job(cluster, request := JobRequest(script, JobSettings(), "night", overwrite=True))
    run_job(workspace)
    manifest_path = workspace.output / "_manifest.json"
    manifest_path.write_text(
        json.dumps(json.loads(manifest_path.read_text()) | {"user": "other", "manifest_checksum": None})
    )
    if is_retry:
        submit_to_cluster(cluster.storage.directory, replace(request, force=True)).job.close()
    else:
        run_command("resume", "night", "--force", "--detach", "--storage", cluster.storage.directory)
    cluster.start_worker()
    assert cluster.wait_for_job(store).state == "committed"


@pytest.mark.parametrize("table", [None, TableOptions()])
def test_retry_reports_a_commit_that_its_submitter_may_not_read(cluster, workspace, table):
    def read_file(storage, path, *arguments, **options):
        if str(workspace.output) in os.path.normpath(storage.resolve_path(path)):
            raise PermissionError(errno.EACCES, "Permission denied", path)
        return read_permitted_file(storage, path, *arguments, **options)

    read_permitted_file = PosixStorage.read_file
    script = f"COPY (SELECT 1 AS id) TO '{workspace.output}' (FORMAT parquet)"
    request = JobRequest(script, JobSettings(table=table), "night")
    cluster.start_worker()
    with closing(submit_to_cluster(cluster.storage.directory, request).job) as job:
        assert job.wait().state == "committed"
    with mock.patch.object(PosixStorage, "read_file", read_file):
        submission = submit_to_cluster(cluster.storage.directory, request)
    submission.job.close()
    assert submission.action == "committed"


def test_refused_command_leaves_no_report_of_an_earlier_job(workspace):
    report_path = workspace.directory / "report.json"
    run_job(workspace, "--report", report_path)
    run_command(*workspace.get_arguments("--slots=1", "--report", report_path), exit_code=3)
    assert not report_path.exists()


@pytest.mark.parametrize("is_local", [False, True])
@pytest.mark.parametrize("options", [("--overwrite",), ("--output-format=delta", "--append")])
def test_job_id_is_refused_in_another_directory_only_if_an_input_is_relative(cluster, tmp_path, is_local, options):
    cluster.start_worker()
    for name in ("first", "second"):
        write_pages(tmp_path / name / "pages.parquet", 0)
    for job_id, prefix, exit_code in [("relative", "", 6), ("absolute", f"{tmp_path}/first/", 0)]:
        script_path = tmp_path / "job.sql"
        script_path.write_text(f"COPY (FROM '{prefix}pages.parquet') TO '{tmp_path}/{job_id}' (FORMAT parquet)")
        placement = "--slots=1" if is_local else f"--storage={cluster.storage.directory}"
        arguments = ("run", script_path, f"--job-id={job_id}", placement, *options)
        run_command(*arguments, cwd=tmp_path / "first")
        result = run_command(*arguments, cwd=tmp_path / "second", exit_code=exit_code)
        assert ("second/pages.parquet" if exit_code else "was committed earlier") in result.stderr
        assert "was committed earlier" in run_command(*arguments, cwd=tmp_path / "first").stderr
