"""A job of which nothing shows whether it has published its output."""

import json
import shutil

import pytest

import partita
from partita.storage.crash_points import CrashPoint
from tests.cli.test_storage_copies import copy_directory
from tests.support.cluster import Cluster
from tests.support.command import Workspace, run_command


@pytest.mark.parametrize("is_resumed", [False, True])
def test_backup_of_a_renamed_staging_directory_without_its_output_has_an_unknown_outcome(tmp_path, is_resumed):
    """A backup that is no snapshot copied the output's parent before the rename, and the storage directory after it."""
    workspace = Workspace(tmp_path)
    with Cluster(tmp_path) as cluster:
        storage_options = ("--storage", cluster.storage.directory)
        driver, worker = cluster.start_driver(crash_point=CrashPoint.PUBLISH_AFTER_RENAME.value), cluster.start_worker()
        run_command(*workspace.get_arguments(*storage_options, "--job-id=night", "--detach"))
        driver.wait_for_crash_point()
        worker.kill()
        copy_directory(cluster.storage.directory, tmp_path / "backup")
        shutil.move(cluster.storage.directory, tmp_path / "lost")
        shutil.rmtree(workspace.output)
        shutil.move(tmp_path / "backup", cluster.storage.directory)
        cluster.start_driver()
        cluster.start_worker()
        assert "unknown whether job night" in run_command("wait", "night", *storage_options, exit_code=5).stderr
        run_command(*workspace.get_arguments(*storage_options, "--job-id=night"), exit_code=5)
        with partita.connect(cluster.storage.directory) as session:
            assert session.get_job("night").get_status().state == "unknown"
            with pytest.raises(partita.OutcomeUnknownError):
                session.get_job("night").wait()
        assert not workspace.output.exists()
        assert "\njob night is within the retention period" in run_command("gc", *storage_options).stdout
        if is_resumed:
            run_command("resume", "night", *storage_options)
            workspace.assert_output_is_exact()
        else:
            unnamed_result = run_command(*workspace.get_arguments(*storage_options, "--json"))
            assert json.loads(unnamed_result.stdout)["job_id"] != "night"
            result = run_command("cancel", "night", "--json", *storage_options, exit_code=5)
            assert json.loads(result.stdout)["state"] == "unknown"
            run_command("resume", "night", *storage_options, exit_code=2)
            with partita.connect(cluster.storage.directory) as session:
                assert session.get_job("night").cancel() is False


def test_unnamed_overwrite_does_not_continue_an_unknown_job_that_the_output_records(tmp_path):
    workspace = Workspace(tmp_path)
    (archive_path := tmp_path / "archive/old/rows").parent.mkdir(parents=True)
    (other_script_path := tmp_path / "other.sql").write_text(
        f"COPY (SELECT 1) TO '{workspace.output}' (FORMAT parquet)"
    )
    with Cluster(tmp_path) as cluster:
        storage_options = ("--storage", cluster.storage.directory)
        arguments = workspace.get_arguments(*storage_options, "--overwrite", "--json")
        driver = cluster.start_driver(crash_point=CrashPoint.PUBLISH_AFTER_RENAME.value)
        cluster.start_worker()
        job_id = json.loads(run_command(*arguments, "--detach").stdout)["job_id"]
        driver.wait_for_crash_point()
        workspace.output.rename(archive_path)
        cluster.start_driver()
        run_command("wait", job_id, *storage_options, exit_code=5)
        archive_path.rename(workspace.output)
        run_command("run", other_script_path, *storage_options, "--overwrite")
        assert json.loads(run_command(*arguments).stdout)["job_id"] != job_id
        workspace.assert_output_is_exact()
