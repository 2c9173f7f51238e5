"""The retry of an unfinished job that has a job id."""

import duckdb
import pytest

import partita
from partita.client.request import JobRequest
from partita.client.submission import submit_to_cluster
from partita.model.errors import UsageError
from partita.model.job import Failure
from partita.model.settings import JobSettings
from partita.storage.crash_points import CrashPoint
from tests.support.command import write_pages
from tests.support.local_job import interrupt_job, run_job


def submit_failed_job(cluster, request):
    job = submit_to_cluster(cluster.storage.directory, request).job
    job.store.commit_latest_decision(Failure("injected"))
    job.close()
    return job.store


@pytest.mark.parametrize("query", ["SELECT max(id) FROM 'limit.csv'", "SELECT content[4] FROM read_text('limit.csv')"])
def test_failed_job_resumes_only_while_its_variable_has_the_same_value(cluster, tmp_path, monkeypatch, query):
    monkeypatch.chdir(tmp_path)
    write_pages(tmp_path / "pages.parquet", 0)
    (limit_path := tmp_path / "limit.csv").write_text("id\n3\n")
    script = (
        f"SET VARIABLE maximum = ({query});"
        "COPY (SELECT id FROM 'pages.parquet' WHERE id < getvariable('maximum')::INTEGER) TO 'output' (FORMAT parquet)"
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


def test_local_job_that_another_run_displaced_is_not_reported_as_cancelled(workspace):
    for job_id in ("day-1", "day-2"):
        interrupt_job(workspace, CrashPoint.DECISION_BEFORE_LINK, f"--job-id={job_id}")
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
