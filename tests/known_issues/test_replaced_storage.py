"""A storage directory that is exchanged for another one while a job is unfinished."""

import shutil

import pytest

from partita.model.job import NO_PORT, EpochRecord
from partita.storage.cluster import claim_epoch, identify_storage, read_latest_epoch
from partita.storage.crash_points import CrashPoint
from partita.storage.mount import initialize_storage
from tests.cli.test_storage_copies import copy_directory
from tests.support.cluster import Cluster
from tests.support.command import Workspace, finish_command, run_command, start_command
from tests.support.local_job import interrupt_job, start_paused_job


class UnexpectedOutputError(Exception):
    """Tells the known failure from one of the setup."""


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=UnexpectedOutputError, reason=reason)


@expect_failure("a local run checks the owner of its storage directory once, and then reaches it by path")
def test_local_run_ignores_a_directory_that_replaces_its_storage_directory(tmp_path):
    for name in ("own", "other"):
        (tmp_path / name).mkdir()
    own, other = Workspace(tmp_path / "own"), Workspace(tmp_path / "other")
    interrupt_job(other, CrashPoint.DECISION_AFTER_LINK)
    command, driver = start_paused_job(own, CrashPoint.DECISION_BEFORE_LINK)
    (own_directory,), (other_directory,) = own.list_local_storage(), other.list_local_storage()
    copy_directory(own_directory, substitute := tmp_path / "substitute")
    (job_directory,) = other_directory.glob("jobs/*")
    copy_directory(job_directory, substitute / "jobs")
    copy_directory(other_directory / f"work-{job_directory.name}", substitute)
    own_directory.rename(tmp_path / "moved")
    substitute.rename(own_directory)
    driver.kill()
    finish_command(command)
    if other.output.exists():
        raise UnexpectedOutputError("the run has published a job of the other directory")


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


@expect_failure("it looks like another machine's mount that generates its own inode numbers")
def test_copy_at_the_same_path_has_no_address_of_the_original_driver(tmp_path):
    storage = initialize_storage(tmp_path / "storage")
    claim_epoch(storage, identify_storage(storage, EpochRecord(1, "driver", "127.0.0.1", 34000)))
    shutil.copytree(shutil.move(storage.directory, tmp_path / "original"), storage.directory)
    if read_latest_epoch(storage).port != NO_PORT:
        raise UnexpectedOutputError("the copy's clients would contact the original's driver")
