"""A local run that is killed during its publication, and whose output path changes before the next local run."""

import json
import shutil

import pytest

from partita.storage.crash_points import CrashPoint
from tests.support.cluster import Cluster
from tests.support.command import Workspace, run_command
from tests.support.local_job import SMALL_CLUSTER, interrupt_job, run_job


@pytest.fixture
def workspace(tmp_path):
    return Workspace(tmp_path)


@pytest.mark.parametrize("crash_point", [CrashPoint.DECISION_AFTER_LINK, CrashPoint.REPLACE_AFTER_RENAME])
@pytest.mark.parametrize(("query", "exit_code"), [("SELECT 1 AS id", 0), ("SELECT missing", 3)])
def test_decided_commit_does_not_replace_a_later_output(workspace, tmp_path, crash_point, query, exit_code):
    def run_query(query, *options, **command_options):
        (script_path := tmp_path / "later.sql").write_text(f"COPY ({query}) TO '{workspace.output}' (FORMAT parquet)")
        run_command("run", script_path, "--overwrite", "--job-id=later", *options, **command_options)

    run_job(workspace)
    interrupt_job(workspace, crash_point, "--overwrite")
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.start_worker()
        run_query("SELECT 1 AS id", "--storage", cluster.storage.directory)
    run_query(query, *SMALL_CLUSTER, exit_code=exit_code)
    assert json.loads((workspace.output / "_manifest.json").read_text())["job_id"] == "later"


def test_retry_writes_an_output_that_was_removed_after_its_rename(workspace):
    interrupt_job(workspace, CrashPoint.PUBLISH_AFTER_RENAME)
    shutil.rmtree(workspace.output)
    run_job(workspace)
    workspace.assert_output_is_exact()


def test_named_retry_does_not_report_an_output_that_was_removed_after_its_rename(workspace):
    interrupt_job(workspace, CrashPoint.PUBLISH_AFTER_RENAME, "--job-id=night")
    shutil.rmtree(workspace.output)
    assert "was removed" in run_command(*workspace.get_arguments(*SMALL_CLUSTER, "--job-id=night"), exit_code=5).stderr
    assert not workspace.output.exists()
    run_command(*workspace.get_arguments(*SMALL_CLUSTER, "--job-id=second"))
    workspace.assert_output_is_exact()
