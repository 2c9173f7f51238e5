"""The deployment examples, and a cluster that several Unix users share."""

import argparse
import os
import re
import shlex
import shutil
import subprocess
import sys
import sysconfig
import tempfile
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType

import pytest

import partita
from partita.driver import command as driver_command
from partita.worker import command as worker_command
from tests.support.cluster import Cluster, wait_until
from tests.support.command import write_pages
from tests.support.fault_job import FaultJob

DEPLOY_DIRECTORY = Path(__file__).resolve().parents[2] / "examples" / "deploy"
PARTITA = str(Path(sys.executable).with_name("partita"))
GROUP_ID = 61000
DRIVER_USER_ID, WORKER_USER_ID, FIRST_USER_ID, SECOND_USER_ID, OTHER_USER_ID = range(61001, 61006)


@pytest.mark.parametrize(("role", "module"), [("driver", driver_command), ("worker", worker_command)])
def test_systemd_unit_has_a_valid_command(role: str, module: ModuleType) -> None:
    command = re.search(r"^ExecStart=(.*)$", (DEPLOY_DIRECTORY / f"partita-{role}.service").read_text(), re.MULTILINE)
    _, command_name, *arguments = shlex.split(command[1])
    parser = argparse.ArgumentParser()
    module.add_arguments(parser)
    assert (command_name, parser.parse_args(arguments).storage) == (role, "/shared/partita")


def test_slurm_script_runs_a_job_and_stops_its_nodes(job: FaultJob, tmp_path: Path) -> None:
    stubs = {
        "srun": 'while [[ $1 == --* ]]; do shift; done; exec "$@" --slots 1',
        "partita": f'exec {shlex.quote(PARTITA)} "${{@/0.0.0.0/127.0.0.1}}"',
    }
    for name, body in stubs.items():
        (tmp_path / name).write_text(f"#!/bin/bash\n{body}\n")
        (tmp_path / name).chmod(0o755)
    (tmp_path / "job.sql").write_text(job.script)
    command = ["bash", DEPLOY_DIRECTORY / "run-job.sbatch", tmp_path / "storage", tmp_path / "job.sql"]

    result = subprocess.run(
        command, env=os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}, capture_output=True, text=True
    )

    assert result.returncode == 0, result.stderr
    assert "driver stopped" in result.stderr and "worker stopped" in result.stderr
    job.assert_exact_output()


def build_python_command(user_id: int) -> list[str]:
    """Each user has a primary group of their own. All but OTHER_USER_ID are members of GROUP_ID."""
    groups = "--clear-groups" if user_id == OTHER_USER_ID else f"--groups={GROUP_ID}"
    # The base interpreter of the environment may lie in a private home directory.
    python = f"/usr/bin/python{sys.version_info.major}.{sys.version_info.minor}"
    python_path = f"PYTHONPATH={Path(partita.__file__).parents[1]}:{sysconfig.get_path('purelib')}"
    return ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", groups, "env", python_path, python]


def run_as_user(user_id: int, *arguments: object, umask: int = 0o027) -> subprocess.CompletedProcess[str]:
    command = [*build_python_command(user_id), "-m", "partita", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, cwd="/", umask=umask)


@pytest.fixture
def shared_directory() -> Iterator[Path]:
    if os.geteuid() != 0 or shutil.which("setpriv") is None:
        pytest.skip("running processes as several users needs root and setpriv")
    if run_as_user(OTHER_USER_ID, "--version").returncode != 0:
        pytest.skip("other users cannot read this environment, or the system has no Python of its version")
    with tempfile.TemporaryDirectory() as name:
        for directory in (Path(name), Path(name, "storage")):
            directory.mkdir(exist_ok=True)
            os.chown(directory, 0, GROUP_ID)
            directory.chmod(0o2775)
        yield Path(name)


def test_members_of_the_group_share_a_cluster_and_others_cannot_use_it(shared_directory: Path) -> None:
    job = FaultJob(shared_directory)
    script_path = shared_directory / "job.sql"
    script_path.write_text(job.script)
    with Cluster(shared_directory) as cluster:
        storage = ("--storage", cluster.storage.directory)
        cluster.python_command = build_python_command(DRIVER_USER_ID)
        cluster.start_driver().wait_for_log("became the active driver")
        assert run_as_user(FIRST_USER_ID, "run", script_path, *storage, "--job-id=first", "--detach").returncode == 0

        for arguments in (("run", script_path, "--detach"), ("cancel", "first"), ("worker", "--slots=1")):
            result = run_as_user(OTHER_USER_ID, *arguments, *storage)
            assert result.returncode in (2, 5) and "Traceback" not in result.stderr, result.stderr
            assert "permission" in result.stderr.lower()
        assert [status.job_id for status in cluster.client.get_cluster_status().jobs] == ["first"]

        cluster.python_command = build_python_command(WORKER_USER_ID)
        cluster.start_worker()
        assert run_as_user(SECOND_USER_ID, "wait", "first", *storage).returncode == 0
        assert run_as_user(SECOND_USER_ID, "run", script_path, *storage, "--overwrite", "--force").returncode == 0
        assert run_as_user(FIRST_USER_ID, "verify", job.output_directory).returncode == 0
        assert run_as_user(FIRST_USER_ID, "gc", *storage).returncode == 0

    job.assert_exact_output()
    assert {path.stat().st_uid for path in job.output_directory.glob("*.parquet")} == {WORKER_USER_ID}


@pytest.fixture
def shared_cluster(shared_directory: Path) -> Iterator[Cluster]:
    with Cluster(shared_directory) as cluster:
        cluster.python_command = build_python_command(DRIVER_USER_ID)
        cluster.start_driver().wait_for_log("became the active driver")
        yield cluster


def build_copy_arguments(cluster: Cluster, query: str) -> list[object]:
    directory = Path(cluster.storage.directory).parent
    (directory / "job.sql").write_text(f"COPY ({query}) TO '{directory}/output' (FORMAT parquet)")
    return ["run", directory / "job.sql", "--storage", cluster.storage.directory]


@pytest.mark.parametrize("private_name", ["private", "private/rows.parquet"])
def test_input_that_the_submitter_cannot_read_is_refused(shared_directory, shared_cluster, private_name):
    for index in range(100):
        write_pages(shared_directory / f"pages/{index:03}.parquet", index, row_count=1)
    write_pages(shared_directory / "private/rows.parquet", 100, row_count=1)
    (shared_directory / "pages/001-link.parquet").symlink_to(shared_directory / "private/rows.parquet")
    os.chown(shared_directory / private_name, FIRST_USER_ID, DRIVER_USER_ID)
    (shared_directory / private_name).chmod(0o750)
    arguments = [*build_copy_arguments(shared_cluster, f"FROM '{shared_directory}/pages/*.parquet'"), "--detach"]

    result = run_as_user(SECOND_USER_ID, *arguments)

    assert result.returncode == 3 and "001-link.parquet" in result.stderr, result.stderr
    assert run_as_user(FIRST_USER_ID, *arguments).returncode == 0


def test_output_is_no_wider_than_the_umask_of_its_submitter(shared_directory, shared_cluster):
    shared_cluster.start_worker()
    arguments = [*build_copy_arguments(shared_cluster, "SELECT 1 AS id"), "--overwrite"]
    output_directory = shared_directory / "output"
    for umask in (0o002, 0o027, 0o077):
        assert run_as_user(FIRST_USER_ID, *arguments, umask=umask).returncode == 0
        assert output_directory.stat().st_mode & 0o777 == 0o777 & ~umask
        assert {path.stat().st_mode & 0o777 for path in output_directory.iterdir()} == {0o666 & ~umask}


def test_job_or_output_of_another_user_needs_force(shared_cluster):
    storage = ("--storage", shared_cluster.storage.directory)
    arguments = [*build_copy_arguments(shared_cluster, "SELECT 1 AS id"), "--overwrite"]
    assert run_as_user(FIRST_USER_ID, *arguments, "--job-id=first", "--detach").returncode == 0
    for command in (["resume", "--detach"], ["cancel"]):
        result = run_as_user(SECOND_USER_ID, *command, "first", *storage)
        assert result.returncode == 2 and f"belongs to {FIRST_USER_ID}. Use --force" in result.stderr
        assert run_as_user(SECOND_USER_ID, *command, "first", *storage, "--force").returncode == 0

    shared_cluster.start_worker()
    assert run_as_user(FIRST_USER_ID, *arguments).returncode == 0
    result = run_as_user(SECOND_USER_ID, *arguments)
    assert result.returncode == 3 and f"belongs to {FIRST_USER_ID}. Use --force" in result.stderr
    assert run_as_user(SECOND_USER_ID, *arguments, "--force").returncode == 0


@pytest.mark.parametrize("umask", [0o022, 0o077])
def test_driver_removes_the_ticket_of_a_failed_job_from_a_sticky_directory(shared_directory, shared_cluster, umask):
    directory, cluster = shared_directory, shared_cluster
    directory.chmod(0o1777)
    (directory / "job.sql").write_text(
        f"COPY (SELECT error('planted') FROM range(2)) TO '{directory}/output' (FORMAT parquet)"
    )
    storage = ("--storage", cluster.storage.directory)
    result = run_as_user(FIRST_USER_ID, "run", directory / "job.sql", *storage, "--job-id=job", "--detach", umask=umask)
    assert result.returncode == 0, result.stderr
    (ticket_path,) = directory.glob(".partita-*/ticket-permit")
    cluster.python_command = build_python_command(WORKER_USER_ID)
    cluster.start_worker()
    wait_until(lambda: not ticket_path.exists(), "the removal of the ticket")
    assert run_as_user(FIRST_USER_ID, "wait", "job", *storage).returncode == 1
    assert not list(directory.glob(".partita-*"))


def test_local_run_names_the_saved_work_of_another_user(shared_directory, monkeypatch):
    script_path = shared_directory / "job.sql"
    script_path.write_text(f"COPY (SELECT 1) TO '{shared_directory}/output' (FORMAT parquet)")
    with monkeypatch.context() as patch:
        patch.setenv("PARTITA_CRASH_POINT", "submit_after_rename")
        assert run_as_user(FIRST_USER_ID, "run", script_path, "--slots=1").returncode < 0
    (saved_path,) = shared_directory.glob(".partita-local-????????")
    assert f"rename {saved_path}" in run_as_user(SECOND_USER_ID, "run", script_path, "--slots=1").stderr
    saved_path.rename(shared_directory / ".renamed")
    assert run_as_user(SECOND_USER_ID, "run", script_path, "--slots=1").returncode == 0
