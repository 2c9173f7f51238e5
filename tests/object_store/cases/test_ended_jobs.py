"""Neither a request of an ended job nor a restored job changes a table. The drivers poll as by default."""

import math
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from deltalake import DeltaTable

from partita.files.s3.revocable_requests import send_request
from partita.model.errors import StorageUnavailableError
from partita.model.job import UnknownOutcome
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.storage.commit_tickets import check_ticket
from partita.storage.garbage_collection import collect_garbage
from partita.storage.job_store import JobStore
from tests.object_store.cases.test_commit import (
    ENTRY_WRITE,
    WRITE_PATTERN,
    append_other_rows,
    pause_entry_put,
    release_request,
    submit_append,
)
from tests.object_store.cases.test_replaced_tables import replace_table
from tests.storage.test_ended_jobs import CLOCK_TICK_SECONDS
from tests.storage.test_restored_jobs import cancel_job, fail_running_job
from tests.support.cluster import Cluster, wait_until
from tests.support.command import run_command, write_pages
from tests.support.delta import assert_table_equals
from tests.support.object_store import STORAGE_OPTIONS, delete_object, list_objects, put_object, read_object

METADATA_NAMES = ["0.checkpoint.parquet", "1.checkpoint.parquet", "_last_checkpoint", "_committed"]
"""A full refresh as version 1 writes these, the first one before its entry."""


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def query(tmp_path):
    write_pages(tmp_path / "pages.parquet", 0)
    return f"FROM '{tmp_path}/pages.parquet'"


def read_objects(url):
    return {name: read_object(f"{url}/{name}") for name in list_objects(url)}


def assert_request_spares_a_new_table(fault, query, url, version_count):
    replace_table(query, url, version_count)
    objects = read_objects(url)
    release_request(fault)
    assert read_objects(url) == objects


def pause_full_refresh(cluster, query, url, proxy, name):
    """Returns the job and the fault, after the driver that sent the write of name was killed."""
    append_other_rows(query, url)
    fault = proxy.add_fault(WRITE_PATTERN.format(f"0*{name}"), "pause")
    driver = cluster.start_driver()
    cluster.start_worker()
    settings = JobSettings(table=TableOptions(full_refresh=True))
    job = cluster.submit_script(f"COPY ({query}) TO '{url}' (FORMAT parquet)", settings, overwrite=True)
    wait_until(fault.reached.is_set, f"the driver writes {name}")
    driver.kill()
    return job, fault


def test_entry_that_its_own_driver_has_sent_again_spares_a_new_table(cluster, query, url, proxy):
    append_other_rows(query, url)
    fault = proxy.add_fault(ENTRY_WRITE, "pause")
    driver = cluster.start_driver()
    cluster.start_worker()
    assert cluster.wait_for_job(submit_append(cluster, query, url)).state == "committed"
    driver.kill()
    assert_request_spares_a_new_table(fault, query, url, 1)


def test_entry_of_a_job_with_an_unknown_outcome_spares_a_new_table(cluster, query, url, proxy):
    append_other_rows(query, url)
    job, fault = pause_entry_put(cluster, query, url, proxy)
    replace_table(query, url, 1)
    cluster.start_driver()
    assert isinstance(cluster.wait_for_job(job).decisions[-1], UnknownOutcome)
    assert_request_spares_a_new_table(fault, query, url, 1)


@pytest.mark.parametrize("name", METADATA_NAMES)
def test_metadata_of_an_ended_job_spares_a_new_table(cluster, query, url, proxy, name):
    job, fault = pause_full_refresh(cluster, query, url, proxy, name)
    cluster.start_driver()
    assert cluster.wait_for_job(job).state == "committed"
    names = set(list_objects(url))
    assert_request_spares_a_new_table(fault, query, url, 2)
    assert {f"_delta_log/{version:020}.checkpoint.parquet" for version in range(2)} <= names


@pytest.mark.parametrize("name", ["0.checkpoint.parquet", "1.checkpoint.parquet", "_committed"])
def test_metadata_that_arrives_in_a_new_table_is_removed_before_the_outcome(cluster, query, url, proxy, name):
    job, fault = pause_full_refresh(cluster, query, url, proxy, name)
    replace_table(query, url, 2)
    objects = read_objects(url)
    release_request(fault)
    assert read_objects(url) != objects
    cluster.start_driver()
    assert cluster.wait_for_job(job).state == ("failed" if name.startswith("0") else "committed")
    assert read_objects(url) == objects


def test_first_version_without_its_files_is_removed_and_a_late_deletion_spares_a_new_table(cluster, query, url, proxy):
    job, fault = pause_entry_put(cluster, query, url, proxy)
    replace_table(query, url, 0)
    release_request(fault)
    deletion = proxy.add_fault(r"DELETE .*\.json\?X-Amz", "pause")
    driver = cluster.start_driver()
    wait_until(deletion.reached.is_set, "the driver deletes the entry")
    driver.kill()
    cluster.start_driver()
    assert isinstance(cluster.wait_for_job(job).decisions[-1], UnknownOutcome)
    assert list_objects(url) == []
    assert_request_spares_a_new_table(deletion, query, url, 1)


def test_resumed_job_replaces_the_manifest_of_its_earlier_run(cluster, query, url, proxy):
    job, fault = pause_entry_put(cluster, query, url, proxy)
    delete_object(next(f"{url}/{name}" for name in list_objects(url) if name.endswith(".data")))
    cluster.start_driver()
    assert isinstance(cluster.wait_for_job(job).decisions[-1], UnknownOutcome)
    run_command("resume", job.job_id, "--storage", cluster.storage.directory)
    release_request(fault)
    run_command("verify", url)
    assert_table_equals(url, query)


def test_manifest_of_a_copy_of_the_storage_directory_is_not_replaced(cluster, query, url, proxy):
    fault = proxy.add_fault(WRITE_PATTERN.format("_manifest.json"), "pause")
    driver = cluster.start_driver()
    cluster.start_worker()
    job = submit_append(cluster, query, url)
    wait_until(fault.reached.is_set, "the driver writes the manifest")
    driver.kill()
    directory = next(name for name in list_objects(url) if name.endswith(".data")).rpartition("/")[0]
    put_object(manifest_url := f"{url}/{directory}/_manifest.json", b"of another intent")
    release_request(fault)
    cluster.start_driver()
    assert isinstance(outcome := cluster.wait_for_job(job).decisions[-1], UnknownOutcome)
    assert "cancel it and use a new job id" in outcome.message
    assert read_object(manifest_url) == b"of another intent"
    assert not DeltaTable.is_deltatable(url, STORAGE_OPTIONS)


def submit_and_back_up(cluster, query, url):
    """Returns a function that restores the backup, in which the job "a" is pending."""

    def restore_storage():
        shutil.rmtree(storage)
        shutil.copytree(cluster.directory / "backup", storage, symlinks=True)

    (script := cluster.directory / "job.sql").write_text(f"COPY ({query}) TO '{url}' (FORMAT parquet)")
    driver, storage = cluster.start_driver(), cluster.storage.directory
    wait_until(cluster.get_status, "the driver is ready")
    run_command("run", script, "--storage", storage, "--output-format=delta", "--job-id=a", "--detach")
    driver.kill()
    shutil.copytree(storage, cluster.directory / "backup", symlinks=True)
    return restore_storage


def test_cancellation_is_not_confirmed_while_its_ticket_is_denied(cluster, query, url):
    submit_and_back_up(cluster, query, url)
    arguments, outdated = ("a", "--storage", cluster.storage.directory), {"AWS_SECRET_ACCESS_KEY": "dummy-outdated"}
    assert "ticket" in run_command("cancel", *arguments, environment=outdated, exit_code=5).stderr
    run_command("cancel", *arguments)
    assert list_objects(url) == []
    run_command("wait", *arguments, environment=outdated, exit_code=4)


def test_restored_job_that_has_committed_is_not_cancelled_and_uploads_nothing(cluster, query, url, proxy):
    restore_storage = submit_and_back_up(cluster, query, url)
    nodes, arguments = [cluster.start_driver(), cluster.start_worker()], ("a", "--storage", cluster.storage.directory)
    run_command("wait", *arguments)
    for node in nodes:
        node.kill()
    restore_storage()
    result = run_command("cancel", *arguments, environment={"AWS_SECRET_ACCESS_KEY": "dummy-outdated"}, exit_code=5)
    assert "was not cancelled" in result.stderr
    proxy.reset()
    cluster.start_driver()
    cluster.start_worker()
    assert cluster.wait_for_job(JobStore(cluster.storage, "a")).state == "committed"
    assert not [request for request in proxy.requests if request.method == "PUT"]


@pytest.mark.parametrize("stop_job", [cancel_job, fail_running_job])
def test_ended_job_does_not_commit_after_its_bucket_is_restored_too(cluster, query, url, stop_job):
    job, storage_path = submit_append(cluster, query, url), cluster.storage.directory
    shutil.copytree(storage_path, backup_path := cluster.directory / "backup", symlinks=True)
    objects = read_objects(url)
    stop_job(job)
    time.sleep(CLOCK_TICK_SECONDS)
    # As rsync does, this restore keeps the unchanged files, such as the retry permit of a failed job.
    for pattern in ("decision-*", "revoked-*"):
        for path in Path(job.storage.resolve_path(job.record_directory)).glob(pattern):
            path.unlink()
    subprocess.run(["cp", "-an", f"{backup_path}/.", storage_path])
    for name, content in objects.items():
        put_object(f"{url}/{name}", content)
    cluster.start_driver()
    cluster.start_worker()
    assert "ticket" in (cluster.wait_for_job(job).failure_message or "")
    assert not DeltaTable.is_deltatable(url, STORAGE_OPTIONS)
    run_command("resume", job.job_id, "--storage", storage_path)
    assert_table_equals(url, query)
    wait_until(lambda: not list(Path(storage_path).glob("jobs/*/retry-*")), "the permits are removed")


def test_job_of_a_deleted_bucket_reports_its_outcome(cluster, query, proxy):
    with send_request(url := "s3://deleted/table") as (client, _):
        client.create_bucket(Bucket="deleted")
    job = submit_append(cluster, query, url)
    with send_request(job.read_spec().ticket_path) as (client, location):
        client.delete_object(**location)
        client.delete_bucket(Bucket="deleted")
    cluster.start_driver()
    cluster.start_worker()
    arguments = (job.job_id, "--storage", cluster.storage.directory)
    assert "the bucket does not exist" in run_command("wait", *arguments, exit_code=1).stderr
    run_command("cancel", *arguments)
    run_command("wait", *arguments, exit_code=4)
    assert collect_garbage(cluster.storage, time.time(), 0).problems == []


def test_outage_during_the_checkpoint_of_a_full_refresh_stalls_the_job(cluster, query, url, proxy):
    append_other_rows(query, url)
    cluster.start_worker()
    settings = JobSettings(table=TableOptions(full_refresh=True))
    job = cluster.submit_script(f"COPY ({query}) TO '{url}' (FORMAT parquet)", settings, overwrite=True)
    (directory := cluster.directory / "site").mkdir()
    # Only the first checkpoint process finds no server.
    (directory / "sitecustomize.py").write_text(
        "import os, sys\n"
        f"if 'partita.storage.delta.checkpoint' in sys.orig_argv and not os.path.exists('{directory}/used'):\n"
        f"    os.mkdir('{directory}/used')\n"
        "    os.environ['AWS_ENDPOINT_URL'] = 'http://127.0.0.1:23001'\n"
    )
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(directory))
        cluster.start_driver()
    assert cluster.wait_for_job(job).state == "committed" and (directory / "used").exists()


def test_outage_during_the_check_of_a_ticket_stalls_only_its_job(cluster, query, url, proxy):
    append_other_rows(query, url)
    store = submit_append(cluster, query, url)
    proxy.add_fault(".*partita-job", 503, count=math.inf)
    with pytest.raises(StorageUnavailableError):
        check_ticket(store, store.read_history())
