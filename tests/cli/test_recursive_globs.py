"""A recursive glob above an output reads only published files, at every step of a commit."""

import os
import shutil
import stat
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

import duckdb
import polars
import pyarrow.dataset
import pytest

from partita.storage.cleanup import clean_up_job
from partita.storage.committer import publish_output
from partita.storage.crash_points import CrashPoint
from partita.storage.layout import REPLACEMENT_GUARD_NAME
from partita.storage.mount import initialize_storage
from partita.storage.posix import PosixStorage
from partita.storage.replaced_outputs import GRACE_SECONDS, remove_queued_outputs
from tests.support.command import Workspace, run_command, write_pages
from tests.support.jobs import commit_intent, create_job, stage_files, write_output_file
from tests.support.local_job import find_commit_directory, interrupt_job, run_job

OTHER_ROW_COUNT, OUTPUT_ROW_COUNT = 1000, 700


@pytest.fixture
def lake(workspace: Workspace) -> Path:
    lake = workspace.directory / "lake"
    write_pages(lake / "day=0" / "0.parquet", 0, OTHER_ROW_COUNT)
    workspace.output = lake / "day=1"
    return lake


def count_rows(directory: Path) -> int:
    return duckdb.read_parquet(f"{directory}/**/*.parquet").count("*").fetchall()[0][0]


def build_bind_mount_launcher(directory: Path) -> list[str]:
    """A command prefix under which directory is the root of a mount."""
    launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", 'mount --bind "$0" "$0" && exec "$@"', directory]
    if subprocess.run([*launcher, "true"], capture_output=True).returncode:
        pytest.skip("needs permission to create a mount namespace")
    return list(map(str, launcher))


@pytest.mark.parametrize("is_mount_root", [False, True])
@pytest.mark.parametrize("crash_point", [CrashPoint.STAGING_AFTER_MANIFEST, CrashPoint.PUBLISH_AFTER_RENAME])
def test_crash_exposes_neither_staged_nor_replaced_files(workspace, lake, crash_point, is_mount_root):
    launcher = build_bind_mount_launcher(lake) if is_mount_root else []
    run_job(workspace, launcher=launcher)
    workspace_row_count = count_rows(workspace.directory)
    interrupt_job(workspace, crash_point, "--overwrite", launcher=launcher)
    if crash_point == CrashPoint.PUBLISH_AFTER_RENAME:  # The guard of the two renames is still there.
        with pytest.raises(duckdb.Error, match="is-being-replaced"):
            count_rows(lake)
        guard_paths = list(lake.glob(f"*/{REPLACEMENT_GUARD_NAME}"))
        assert len(guard_paths) == 2  # With and without "day=".
        for guard_path in guard_paths:
            guard_path.unlink()
    assert count_rows(lake) == OTHER_ROW_COUNT + OUTPUT_ROW_COUNT
    assert count_rows(workspace.directory) == workspace_row_count
    commit_directory = find_commit_directory(workspace)
    assert commit_directory.is_relative_to(lake) == is_mount_root
    assert stat.S_IMODE(commit_directory.stat().st_mode) == 0o700
    if not is_mount_root:
        assert pyarrow.dataset.dataset(lake).count_rows() == OTHER_ROW_COUNT + OUTPUT_ROW_COUNT

    run_job(workspace, "--overwrite", launcher=launcher)
    run_command("verify", workspace.output)
    assert sorted(os.listdir(lake)) == ["day=0", "day=1"] and not commit_directory.exists()


def test_job_with_a_recursive_glob_ignores_its_own_interrupted_commit(workspace):
    launcher = build_bind_mount_launcher(workspace.directory)
    workspace.script.write_text("COPY (FROM '{data}/**/*.parquet') TO '{output}' (FORMAT parquet)")
    interrupt_job(workspace, launcher=launcher)
    report = run_job(workspace, launcher=launcher)
    assert report["recovered_task_count"] == report["task_count"] and report["output_row_count"] == 3000


def test_saved_work_is_staged_again_after_the_commit_directory_is_removed(workspace):
    interrupt_job(workspace, CrashPoint.DECISION_AFTER_LINK)
    shutil.rmtree(find_commit_directory(workspace))
    assert not workspace.output.exists()
    report = run_job(workspace)
    assert report["recovered_task_count"] == report["task_count"] > 0 and report["recomputed_task_count"] == 0
    workspace.assert_output_is_exact()
    run_command("verify", workspace.output)
    assert not workspace.list_local_storage()


def test_next_run_removes_the_commit_directory_of_deleted_saved_work(workspace):
    interrupt_job(workspace)
    commit_directory = find_commit_directory(workspace)
    shutil.rmtree(*workspace.list_local_storage())
    run_job(workspace)
    workspace.assert_output_is_exact()
    assert not commit_directory.exists()


def test_run_resumes_after_the_parent_of_its_output_is_created(workspace):
    workspace.output = workspace.directory / "new" / "output"
    interrupt_job(workspace)
    workspace.output.parent.mkdir()
    assert run_job(workspace)["recovered_task_count"] > 0
    assert not workspace.list_local_storage()


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to give a directory to another group")
def test_output_inherits_the_group_of_its_parent(workspace, lake):
    group_id = 4242
    os.chown(lake, -1, group_id)
    lake.chmod(0o2755)
    run_job(workspace)
    assert {path.stat().st_gid for path in (workspace.output, *workspace.output.iterdir())} == {group_id}


def test_staged_files_of_a_cluster_are_no_input(workspace):
    commit_intent(create_job(initialize_storage(workspace.directory / "storage"), "job", workspace.output), [1])
    workspace.script.write_text(workspace.script.read_text().replace("pages/*", "**/*"))
    assert run_job(workspace)["output_row_count"] == OUTPUT_ROW_COUNT


@pytest.mark.parametrize("partition", ["", "day=1"])
def test_glob_over_the_storage_of_a_cluster_returns_no_unpublished_row(tmp_path, monkeypatch, partition):
    """Reads after each change to storage, during two commits and their cleanups. Only a guard may raise."""
    storage = initialize_storage(tmp_path / "storage")
    pattern = str(tmp_path / "**" / partition.replace("1", "*") / "*.parquet")
    lock = threading.RLock()  # A commit changes storage from several threads, and each change gets its own check.

    def add_check(method):
        def call_and_check(*arguments):
            method(*arguments)
            expected_count = len([path for path in tmp_path.glob("output*") if "." not in path.name])
            paths = [Path(path) for (path,) in duckdb.sql(f"FROM glob('{pattern}')").fetchall()]
            if any(path.name == REPLACEMENT_GUARD_NAME for path in paths):
                with pytest.raises(duckdb.Error, match="is-being-replaced"):
                    count_rows(tmp_path)
            assert len([path for path in paths if path.name != REPLACEMENT_GUARD_NAME]) == expected_count
            with suppress(polars.exceptions.ComputeError):
                assert polars.read_parquet(pattern).height == expected_count

        def call_exclusively(*arguments):
            with lock:
                call_and_check(*arguments)

        return call_exclusively

    for name in ("link", "rename", "remove_file"):
        monkeypatch.setattr(PosixStorage, name, add_check(getattr(PosixStorage, name)))
    for job_id in ("first", "second"):
        store = create_job(storage, job_id, tmp_path / f"output{job_id if partition else ''}", overwrite=True)
        files = [write_output_file(store, "a.part", [1], partition_directory=partition)]
        stage_files(store, files)  # By a driver that dies before its intent.
        history = store.commit_decision(store.read_history(), stage_files(store, files))
        clean_up_job(store, publish_output(store, store.read_spec(), history))
        remove_queued_outputs(storage, time.time() + GRACE_SECONDS)
        assert polars.read_parquet(pattern).height == len(list(tmp_path.glob("output*")))
