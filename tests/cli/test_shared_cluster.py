"""The commands that take --storage."""

import errno
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import psutil
import pytest

from partita.cli.main import run_command_line
from partita.client.background_cluster import is_running
from partita.client.errors import OutcomeUnknownError
from partita.client.job import JobClient
from partita.model.errors import StorageUnavailableError
from partita.storage.submission import list_job_ids
from tests.support.cluster import TIMEOUT_SECONDS, Cluster, wait_until
from tests.support.command import CommandResult, Workspace, finish_command, run_command, start_command, write_pages
from tests.support.intercepted_storage import fail_before, intercept_once


def run_on(cluster: Cluster, *arguments: object, exit_code: int = 0) -> CommandResult:
    return run_command(*arguments, "--storage", cluster.storage.directory, exit_code=exit_code)


def read_json(cluster: Cluster, *arguments: object, exit_code: int = 0) -> Any:
    return json.loads(run_on(cluster, *arguments, "--json", exit_code=exit_code).stdout)


def fail_at_publication(cluster: Cluster, workspace: Workspace) -> None:
    """Leaves the job "night" failed with all its tasks committed, and its output path free again."""
    run_on(cluster, *workspace.get_arguments("--job-id", "night", "--detach"))
    write_pages(workspace.output / "foreign.parquet", 0)
    cluster.start_worker()
    assert "already exists" in run_on(cluster, "wait", "night", exit_code=1).stderr
    shutil.rmtree(workspace.output)


def test_cluster_start_serves_jobs_until_stop(workspace: Workspace, tmp_path: Path) -> None:
    environment = {"PARTITA_STORAGE": str(tmp_path / "storage")}
    start_arguments = ("cluster", "start", "--workers", 2, "--slots", 1, "--json")
    try:
        process_ids = json.loads(run_command(*start_arguments, environment=environment).stdout)["process_ids"]
        driver = psutil.Process(process_ids.pop("driver"))
        driver.kill()
        wait_until(lambda: not is_running(driver), "the driver exits")
        assert "FAILED" in run_command("doctor", environment=environment, exit_code=1).stdout

        new_process_ids = json.loads(run_command(*start_arguments, environment=environment).stdout)["process_ids"]
        assert process_ids.items() < new_process_ids.items()
        assert "2 active" in run_command("doctor", environment=environment).stdout
        run_command(*workspace.get_arguments("--job-id", "night", "--priority", 3), environment=environment)
        processes = [psutil.Process(process_id) for process_id in new_process_ids.values()]
        processes += [child for process in processes for child in process.children(recursive=True)]
    finally:
        run_command("cluster", "stop", environment=environment)
    assert not any(map(is_running, processes))
    workspace.assert_output_is_exact()

    status = json.loads(run_command("status", "night", "--json", environment=environment).stdout)
    assert (status["state"], status["output_row_count"], status["priority"]) == ("committed", 700, 3)
    assert "ROWS OUT" in run_command("status", "night", environment=environment).stdout
    overview = run_command("status", environment=environment).stdout
    assert "driver: none" in overview and "night  committed" in overview
    assert "output published" in run_command("logs", "night", environment=environment).stdout


def test_run_waits_across_a_driver_restart(cluster: Cluster, workspace: Workspace) -> None:
    command = start_command(*workspace.get_arguments("--storage", cluster.storage.directory))
    wait_until(lambda: cluster.get_status().jobs, "the driver holds the job")
    cluster.drivers[0].kill()
    assert command.stderr is not None
    assert any("waiting for a driver" in line for line in command.stderr)
    cluster.start_driver()
    cluster.start_worker()
    assert finish_command(command).exit_code == 0
    workspace.assert_output_is_exact()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_interrupted_job_continues_and_a_repeated_run_joins_it(
    cluster: Cluster, workspace: Workspace, signal_number: int
) -> None:
    command = start_command(*workspace.get_arguments("--storage", cluster.storage.directory))
    assert command.stderr is not None
    assert any("stalled" in line for line in command.stderr)
    command.send_signal(signal_number)
    result = finish_command(command)
    (job_id,) = list_job_ids(cluster.storage)
    assert result.exit_code == 130
    assert "continues on the cluster" in result.stderr and f"partita cancel {job_id}" in result.stderr
    assert run_on(cluster, *workspace.get_arguments("--detach")).stdout == f"{job_id}\n"


def test_cancel_works_without_a_driver_and_is_final(cluster: Cluster, workspace: Workspace) -> None:
    cluster.drivers[0].kill()
    run_on(cluster, *workspace.get_arguments("--job-id", "night", "--detach"))
    waiter = start_command("wait", "night", "--storage", cluster.storage.directory)
    assert read_json(cluster, "cancel", "night")["state"] == "cancelled"
    assert finish_command(waiter).exit_code == 4
    assert "cancelled" in run_on(cluster, "resume", "night", exit_code=2).stderr
    run_on(cluster, *workspace.get_arguments("--job-id", "night", "--detach"), exit_code=4)
    assert not workspace.output.exists()


def test_job_id_runs_once(cluster: Cluster, workspace: Workspace) -> None:
    cluster.start_worker()
    arguments = workspace.get_arguments("--job-id", "scheduled__2027-01-07T00:00:00+00:00")
    job_id = read_json(cluster, *arguments)["job_id"]
    executed_tasks = cluster.list_executed_tasks()
    shutil.rmtree(workspace.directory / "pages")
    assert "does not run again" in run_on(cluster, *arguments).stderr
    assert cluster.list_executed_tasks() == executed_tasks
    assert "already committed" in run_on(cluster, "cancel", job_id, exit_code=1).stderr
    assert "different script or settings" in run_on(cluster, *arguments, "--buckets", 2, exit_code=2).stderr
    shutil.rmtree(workspace.output)
    assert "was removed" in run_on(cluster, *arguments, exit_code=2).stderr


@pytest.mark.parametrize("method", ["resume", "run with the job id", "run"])
def test_failed_job_resumes_without_rerunning_a_task(cluster: Cluster, workspace: Workspace, method: str) -> None:
    fail_at_publication(cluster, workspace)
    executed_tasks = cluster.list_executed_tasks()
    assert read_json(cluster, "gc")["resumable_job_ids"] == ["night"]
    arguments = {
        "resume": ["resume", "night"],
        "run with the job id": workspace.get_arguments("--job-id", "night"),
        "run": workspace.get_arguments(),
    }
    assert read_json(cluster, *arguments[method])["job_id"] == "night"
    assert cluster.list_executed_tasks() == executed_tasks
    workspace.assert_output_is_exact()


def test_failed_job_is_not_repeated_on_changed_input_or_after_gc(cluster: Cluster, workspace: Workspace) -> None:
    fail_at_publication(cluster, workspace)
    write_pages(workspace.directory / "pages" / "new.parquet", 9000)
    assert "input has changed" in run_on(cluster, *workspace.get_arguments("--job-id", "night"), exit_code=2).stderr
    assert read_json(cluster, "gc", "--retention", "0s")["expired_job_ids"] == ["night"]
    assert "saved work was removed" in run_on(cluster, "resume", "night", exit_code=2).stderr
    assert read_json(cluster, "status", "night")["state"] == "failed"


def test_logs_of_a_failed_job_need_no_driver(cluster: Cluster, workspace: Workspace) -> None:
    workspace.script.write_text(
        "COPY (SELECT error(chr(27) || '[2J' || url) FROM '{data}/pages/0.parquet') TO '{output}' (FORMAT parquet)"
    )
    cluster.start_worker()
    result = run_on(cluster, *workspace.get_arguments("--job-id", "night"), exit_code=1)
    assert "\\x1b[2Jsite0" in result.stderr and "\x1b" not in result.stderr
    cluster.drivers[0].kill()
    logs = run_on(cluster, "logs", "night").stdout
    assert "failed: " in logs and "\\x1b[2Jsite0" in logs


def test_damaged_record_is_not_reported_as_a_failure(cluster: Cluster, workspace: Workspace) -> None:
    cluster.drivers[0].kill()
    run_on(cluster, *workspace.get_arguments("--job-id", "night", "--detach"))
    Path(cluster.storage.directory, "jobs", "night", "decision-0").write_text("damaged")
    assert "corrupt" in run_on(cluster, "wait", "night", exit_code=5).stderr


def test_report_has_the_row_count_despite_an_outage_or_a_lost_status(cluster: Cluster, workspace: Workspace) -> None:
    cluster.start_worker()
    run_on(cluster, *workspace.get_arguments("--job-id", "night"))
    cluster.drivers[0].kill()
    storage = intercept_once(cluster.storage, "read_file", "status-", fail_before(errno.ENOTCONN))
    status = JobClient.open(storage, "night").wait()
    assert status.output_row_count == 700 and status.task_count > 0
    for path in Path(cluster.storage.directory, "jobs", "night").glob("status-*"):
        path.write_bytes(b"damaged")
    assert read_json(cluster, "wait", "night")["output_row_count"] == 700


def test_outcome_is_unknown_while_storage_is_unreachable(cluster: Cluster, workspace: Workspace) -> None:
    cluster.drivers[0].kill()
    command = start_command(*workspace.get_arguments("--storage", cluster.storage.directory, "--stall-timeout", "1s"))
    assert command.stderr is not None and "submitted" in command.stderr.readline()
    (job_id,) = list_job_ids(cluster.storage)
    Path(cluster.storage.directory).rename(cluster.directory / "unmounted")
    result = finish_command(command)
    assert result.exit_code == 5
    assert "unknown" in result.stderr and f"partita status {job_id} --storage" in result.stderr


def test_outcome_is_unknown_while_a_storage_call_blocks(
    cluster: Cluster, workspace: Workspace, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("partita.client.job._MAX_DRIVER_DELAY_SECONDS", 0.1)
    cluster.drivers[0].kill()
    run_on(cluster, *workspace.get_arguments("--job-id", "night", "--detach", "--stall-timeout", "1s"))
    job = JobClient.open(cluster.storage, "night")
    record_path = Path(cluster.storage.directory, "jobs", "night", "decision-0")
    os.mkfifo(record_path)  # Opening it for reading blocks, like a call on a hung mount.
    with pytest.raises(OutcomeUnknownError, match="has not returned"):
        job.wait()
    os.close(os.open(record_path, os.O_WRONLY))  # Releases the abandoned thread.


@pytest.mark.parametrize("command", ["run", "status", "cancel", "wait", "resume", "logs"])
def test_command_exits_while_its_first_storage_call_blocks(
    cluster: Cluster, workspace: Workspace, command: str
) -> None:
    cluster.drivers[0].kill()
    record_directory = Path(cluster.storage.directory, "jobs", "night")
    record_directory.mkdir()
    os.mkfifo(record_directory / "spec")
    arguments = workspace.get_arguments("--stall-timeout", "1s", "--job-id") if command == "run" else [command]
    code = "from partita.cli import main; from partita.client import watchdog; "
    code += "watchdog.MIN_TIMEOUT_SECONDS = 1; main.main()"
    command_line = [sys.executable, "-c", code, *arguments, "night", "--storage", cluster.storage.directory]
    result = subprocess.run(command_line, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 5 and "has not returned" in result.stderr


def test_wait_survives_an_outage_at_its_start(
    cluster: Cluster, workspace: Workspace, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster.start_worker()
    run_on(cluster, *workspace.get_arguments("--job-id", "night"))
    results = [StorageUnavailableError("storage error"), JobClient.open(cluster.storage, "night")]
    monkeypatch.setattr(JobClient, "open", Mock(side_effect=results))
    assert run_command_line(["wait", "night", "--storage", cluster.storage.directory]) == 0


def test_cluster_start_replaces_a_worker_with_the_previous_options(tmp_path):
    storage = ("--storage", tmp_path / "storage")
    try:
        result = run_command("cluster", "start", *storage, "--workers", 2, "--slots", 1, "--json")
        worker = psutil.Process(json.loads(result.stdout)["process_ids"]["worker1"])
        worker.kill()
        wait_until(lambda: "was lost" in run_command("status", *storage).stdout, "the worker is lost")
        assert "2 workers, 2 slots" in run_command("cluster", "start", *storage).stdout
    finally:
        run_command("cluster", "stop", *storage)


def test_status_without_a_driver_counts_the_saved_tasks(workspace, tmp_path):
    with Cluster(tmp_path) as cluster:
        driver = cluster.start_driver()
        worker = cluster.start_worker(crash_point="task_before_link:stop:2")
        job = cluster.submit_script(
            workspace.script.read_text().format(data=workspace.directory, output=workspace.output)
        )
        worker.wait_for_crash_point()
        driver.kill()
        assert "1 saved on storage" in run_on(cluster, "status", job.job_id).stdout
