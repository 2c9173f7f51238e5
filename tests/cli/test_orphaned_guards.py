"""A job is interrupted just after its publication, and its output or storage directory leaves its path."""

import shutil

import duckdb
import pytest

from partita.storage.crash_points import CrashPoint
from tests.support.command import Workspace
from tests.support.local_job import find_commit_directory, interrupt_job, run_job


def move_output(workspace):
    workspace.output.rename(workspace.directory.parent / "archive")


def remove_storage(workspace):
    for directory in (find_commit_directory(workspace), *workspace.list_local_storage()):
        shutil.rmtree(directory)


@pytest.mark.parametrize(
    ("change_paths", "options", "retry_options"),
    [
        (move_output, [], []),
        (move_output, ["--job-id=night"], ["--job-id=retry"]),
        (remove_storage, ["--job-id=night"], ["--job-id=night"]),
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
