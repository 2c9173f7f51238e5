"""An unnamed overwrite whose identical job is unfinished in the storage directory, although its output records it."""

import json
import shutil

import duckdb

from partita.storage.crash_points import CrashPoint
from tests.cli.test_storage_copies import copy_directory
from tests.support.cluster import Cluster
from tests.support.command import run_command
from tests.support.local_job import SMALL_CLUSTER


def write_script(directory, name, query):
    (path := directory / name).write_text(f"COPY ({query}) TO '{directory}/output' (FORMAT parquet)")
    return path


def read_output_rows(directory):
    return duckdb.execute(f"FROM '{directory}/output/*.parquet'").fetchall()


def test_failed_job_that_a_local_run_has_committed_is_not_continued(tmp_path):
    def write_input(value):
        duckdb.execute(f"COPY (SELECT '{value}' AS id) TO '{tmp_path}/input.parquet'")

    script = write_script(tmp_path, "job.sql", f"SELECT id::INT AS id FROM '{tmp_path}/input.parquet'")
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.start_worker()
        arguments, storage_options = ("run", script, "--overwrite"), ("--storage", cluster.storage.directory)
        write_input("x")
        run_command(*arguments, *storage_options, "--job-id=night", exit_code=1)
        write_input("11")
        run_command(*arguments, *SMALL_CLUSTER, "--job-id=night")
        write_input("222")
        run_command(*arguments, *storage_options)
    assert read_output_rows(tmp_path) == [(222,)]


def test_restored_running_job_that_has_committed_is_not_continued(tmp_path):
    with Cluster(tmp_path) as cluster:
        storage_options = ("--storage", cluster.storage.directory)
        arguments = ("run", write_script(tmp_path, "job.sql", "SELECT 1"), "--overwrite", "--detach", "--json")
        driver = cluster.start_driver(crash_point=CrashPoint.STAGING_BEFORE_MANIFEST.value)
        worker = cluster.start_worker()
        job_id = json.loads(run_command(*arguments, *storage_options).stdout)["job_id"]
        driver.wait_for_crash_point()
        worker.kill()
        copy_directory(cluster.storage.directory, tmp_path / "backup")
        nodes = cluster.start_driver(), cluster.start_worker()
        run_command("wait", job_id, *storage_options)
        run_command("run", write_script(tmp_path, "other.sql", "SELECT 2"), "--overwrite", *storage_options)
        for node in nodes:
            node.kill()
        shutil.move(cluster.storage.directory, tmp_path / "lost")
        shutil.move(tmp_path / "backup", cluster.storage.directory)
        job_id = json.loads(run_command(*arguments, *storage_options).stdout)["job_id"]
        cluster.start_driver()
        cluster.start_worker()
        run_command("wait", job_id, *storage_options)
    assert read_output_rows(tmp_path) == [(1,)]
