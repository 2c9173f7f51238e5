"""Jobs that end as unknown although their outcome is decided, and requests that follow an unknown job."""

import errno
import json
import shutil
from contextlib import suppress

import duckdb
import pytest
from msgspec.structs import replace

from partita.model.errors import StorageUnavailableError
from partita.storage.crash_points import CrashPoint
from partita.storage.delta.publish import publish_version
from partita.storage.posix import PosixStorage
from tests.cli.test_interrupted_publication import workspace
from tests.cli.test_storage_copies import write_script
from tests.delta.test_commit_evidence import interrupt_commit, job, path, publish_with
from tests.support.cluster import Cluster
from tests.support.command import run_command
from tests.support.delta import TableJob
from tests.support.local_job import SMALL_CLUSTER, interrupt_job, run_job

__all__ = ["job", "path", "workspace"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the driver finds the job among the output's writes")
def test_continued_overwrite_replaces_an_output_that_is_moved_back(tmp_path):
    output_path = tmp_path / "output"
    (archive_path := tmp_path / "archive/old/rows").parent.mkdir(parents=True)
    with Cluster(tmp_path) as cluster:
        storage_options = ("--storage", cluster.storage.directory)

        def submit_overwrite(value):
            script_path = write_script(tmp_path / "job.sql", f"SELECT {value} AS id", output_path)
            result = run_command("run", script_path, *storage_options, "--overwrite", "--json", "--detach")
            return json.loads(result.stdout)["job_id"]

        driver = cluster.start_driver(crash_point=CrashPoint.PUBLISH_AFTER_RENAME.value)
        cluster.start_worker()
        job_id = submit_overwrite(1)
        driver.wait_for_crash_point()
        output_path.rename(archive_path)
        driver = cluster.start_driver()
        run_command("wait", job_id, *storage_options, exit_code=5)
        archive_path.rename(output_path)
        run_command("wait", submit_overwrite(2), *storage_options)
        driver.kill()
        output_path.rename(archive_path)
        job_id = submit_overwrite(1)
        archive_path.rename(output_path)
        cluster.start_driver()
        run_command("wait", job_id, *storage_options)
    assert duckdb.sql(f"FROM '{output_path}/*.parquet'").fetchall() == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="another local run removes the unknown job's record")
def test_generated_id_reports_the_unknown_outcome_after_another_write(workspace):
    interrupt_job(workspace, CrashPoint.PUBLISH_AFTER_RENAME)
    shutil.rmtree(workspace.output)
    (record_path,) = workspace.directory.glob(".partita-local-*/jobs/*")
    run_job(workspace)
    shutil.rmtree(workspace.output)
    run_command(*workspace.get_arguments(*SMALL_CLUSTER, "--job-id", record_path.name), exit_code=5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the intent's inode number identifies the table")
def test_conflict_is_a_failure_in_a_table_that_was_replaced_by_its_copy(job, path, tmp_path):
    interrupt_commit(job, "link", "_delta_log")
    TableJob("SELECT 2 AS id", path).commit()
    shutil.copytree(path, tmp_path / "copy")
    shutil.rmtree(path)
    (tmp_path / "copy").rename(path)
    assert job.publish().job_state == "failed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an intent of 0.5.0 has no inode number")
def test_conflict_is_a_failure_in_a_commit_that_release_0_5_began(job, path):
    interrupt_commit(job, "link", "_delta_log")
    TableJob("SELECT 2 AS id", path).commit()
    history = job.store.read_history()
    (intent,) = history.decisions
    intent = replace(intent, table=replace(intent.table, entry_hash="", directory_inode=None))
    outcome = publish_version(job.store, job.spec, replace(history, decisions=(intent,)))
    assert "another writer committed it first" in outcome.message


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cache timeout starts with the creation of a file")
def test_table_commit_on_full_storage_waits_for_the_cache_timeout(job, path):
    class FullStorage(PosixStorage):
        def may_cache_entries(self):
            return True

        def create_empty_file(self, name):
            if name.endswith(".missed"):
                raise OSError(errno.ENOSPC, "injected")
            super().create_empty_file(name)

    interrupt_commit(job, "link", "_delta_log")
    (hidden_path := path.parent / "other/mount/hidden").parent.mkdir(parents=True)
    path.rename(hidden_path)
    with suppress(StorageUnavailableError):
        publish_with(job, FullStorage(job.store.storage.directory))
    hidden_path.rename(path)
    assert job.publish().job_state == "committed"
