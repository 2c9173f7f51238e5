"""What a client concludes from a storage directory that was restored, or whose mount is missing."""

import errno
import shutil
import subprocess
import time

import pytest

from partita.client.errors import OutcomeUnknownError
from partita.client.job import JobClient
from partita.model.job import Failure
from partita.storage.garbage_collection import collect_garbage
from partita.storage.mount import initialize_storage
from tests.support.cluster import Cluster
from tests.support.command import run_command
from tests.support.intercepted_storage import fail_before, intercept_once
from tests.support.jobs import create_job


@pytest.mark.parametrize("options", [("--overwrite",), ("--output-format", "delta", "--append")])
def test_cancel_reports_the_commit_of_a_restored_job(tmp_path, options):
    (script_path := tmp_path / "job.sql").write_text(f"COPY (SELECT 1 AS id) TO '{tmp_path}/output' (FORMAT parquet)")
    with Cluster(tmp_path) as cluster:
        storage_options = ("--storage", cluster.storage.directory)
        command = ("run", script_path, *storage_options, *options, "--job-id=night")
        driver, worker = cluster.start_driver(), cluster.start_worker()
        cluster.wait_for_workers(1)
        worker.kill()
        driver.kill()
        run_command(*command, "--detach")
        subprocess.run(["cp", "-a", cluster.storage.directory, tmp_path / "backup"], check=True)
        driver, worker = cluster.start_driver(), cluster.start_worker()
        run_command("wait", "night", *storage_options)
        worker.kill()
        driver.kill()
        shutil.move(cluster.storage.directory, tmp_path / "lost")
        shutil.move(tmp_path / "backup", cluster.storage.directory)
        assert "committed" in run_command("cancel", "night", *storage_options, exit_code=1).stderr
        assert JobClient.open(cluster.storage, "night").store.read_history().state == "committed"


@pytest.fixture
def restored_store(tmp_path):
    """Its job has committed, but the restored storage directory holds it as failed."""
    (script_path := tmp_path / "job.sql").write_text(f"COPY (SELECT 1 AS id) TO '{tmp_path}/output' (FORMAT parquet)")
    with Cluster(tmp_path) as cluster:
        driver, _ = cluster.start_driver(), cluster.start_worker()
        run_command("run", script_path, "--storage", cluster.storage.directory, "--job-id=night")
        driver.kill()
        for path in tmp_path.glob("storage/jobs/night/decision-*"):
            path.unlink()
        store = JobClient.open(cluster.storage, "night").store
        store.commit_latest_decision(Failure("the state of the restored copy", 0.0))
        yield store


@pytest.mark.parametrize("has_output", [True, False])
@pytest.mark.parametrize("command", ["cancel", "gc"])
def test_restored_failed_job_is_released_only_if_it_has_not_committed_since(
    tmp_path, restored_store, command, has_output
):
    if not has_output:
        shutil.rmtree(tmp_path / "output")
    if command == "cancel":
        run_command("cancel", "night", "--storage", restored_store.storage.directory, exit_code=int(has_output))
    else:
        collect_garbage(restored_store.storage, time.time() + 60, 0, force=True)
    released_state = "cancelled" if command == "cancel" else "expired"
    assert restored_store.read_history().state == ("committed" if has_output else released_state)


def test_restored_failed_job_is_kept_if_its_commit_cannot_be_recorded(tmp_path, restored_store):
    def fill_storage():
        return intercept_once(restored_store.storage, "write_file", "decision-", fail_before(errno.ENOSPC))

    with pytest.raises(OutcomeUnknownError):
        JobClient.open(fill_storage(), "night").cancel()
    create_job(restored_store.storage, "other", tmp_path / "other").commit_latest_decision(Failure("the cause"))
    report = collect_garbage(fill_storage(), time.time() + 60, 0, force=True)
    assert report.expired_job_ids == ["other"]
    assert "job night" in " ".join(report.problems)
    assert restored_store.read_history().state == "failed"


def test_job_is_found_after_its_mount_was_briefly_missing(tmp_path):
    create_job(storage := initialize_storage(tmp_path / "storage"), "night", tmp_path / "output")
    client = intercept_once(storage, "open_directory", "jobs", fail_before(errno.ENOENT))
    assert JobClient.find(client, "night") is not None
    assert JobClient.find(client, "other") is None
