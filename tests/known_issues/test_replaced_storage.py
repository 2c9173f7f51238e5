"""A storage directory that is exchanged for another one while a job is unfinished."""

import shutil

import pytest

from partita.storage.crash_points import CrashPoint
from tests.cli.test_storage_copies import copy_directory
from tests.support.cluster import Cluster
from tests.support.command import Workspace, finish_command, run_command, start_command


class UnexpectedOutputError(Exception):
    """Tells the known failure from one of the setup."""


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=UnexpectedOutputError, reason=reason)


@expect_failure("the restored records equal those of a job whose output was published and then removed")
def test_backup_of_a_renamed_staging_directory_without_its_output_is_not_committed(tmp_path):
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
        result = finish_command(start_command("wait", "night", *storage_options))
    if result.exit_code == 0 and not workspace.output.exists():
        raise UnexpectedOutputError("the job is committed without an output")
