"""A job is interrupted just after its publication, and its output or storage directory leaves its path."""

import shutil

import duckdb
import pytest

from partita.storage.crash_points import CrashPoint
from tests.delta.test_commit_evidence import interrupt_commit
from tests.support.command import Workspace
from tests.support.delta import TableJob, assert_table_equals
from tests.support.local_job import find_commit_directory, interrupt_job, run_job


def move_output(workspace):
    workspace.output.rename(workspace.directory.parent / "archive")


def remove_storage(workspace):
    for directory in (find_commit_directory(workspace), *workspace.list_local_storage()):
        shutil.rmtree(directory)


KEEPS_GUARD = pytest.mark.xfail(
    strict=True, raises=duckdb.InvalidInputException, reason="no job removes the guard file"
)


@pytest.mark.parametrize(
    ("change_paths", "options", "retry_options"),
    [
        (move_output, [], []),
        pytest.param(move_output, ["--job-id=night"], ["--job-id=retry"], marks=KEEPS_GUARD),
        pytest.param(remove_storage, ["--job-id=night"], ["--job-id=night"], marks=KEEPS_GUARD),
    ],
)
def test_glob_is_readable_after_the_retry_of_an_overwrite(tmp_path, change_paths, options, retry_options):
    (directory := tmp_path / "workspace").mkdir()
    workspace = Workspace(directory)
    run_job(workspace)
    interrupt_job(workspace, CrashPoint.PUBLISH_AFTER_RENAME, "--overwrite", *options)
    change_paths(workspace)
    run_job(workspace, "--overwrite", *retry_options)
    workspace.assert_output_is_exact()
    expected_shape = duckdb.read_parquet(f"{workspace.output}/*.parquet").shape
    assert duckdb.read_parquet(f"{workspace.output}*/*.parquet").shape == expected_shape


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy is taken for the job's renamed table")
def test_diverged_copy_beside_a_moved_table_does_not_prove_a_failure(tmp_path):
    TableJob("SELECT 0 AS id", table_path := tmp_path / "table").commit()
    job = TableJob("SELECT 1 AS id", table_path)
    interrupt_commit(job, "link", "_delta_log")
    shutil.copytree(table_path, copy_path := tmp_path / "copy")
    TableJob("SELECT 2 AS id", copy_path).commit()
    interrupt_commit(job, "write_file", "decision-1")
    shutil.copytree(table_path, moved_path := tmp_path / "other/mount/moved")
    shutil.rmtree(table_path)
    assert_table_equals(moved_path, "SELECT 1 AS id")
    assert job.publish().job_state == "unknown"
