"""The uploads of a job that will never commit are removed, and no file that a commit may name."""

import math
import shutil
import time

import pytest
from deltalake import DeltaTable

from partita.storage.garbage_collection import collect_garbage
from tests.object_store.cases.test_commit import append_other_rows, submit_append
from tests.storage.test_restored_jobs import cancel_job, fail_running_job
from tests.support.cluster import Cluster, wait_until
from tests.support.command import finish_command, run_command, start_command, write_pages
from tests.support.delta import assert_table_equals
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.object_store import STORAGE_OPTIONS, list_objects, put_object


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def query(tmp_path):
    write_pages(tmp_path / "pages.parquet", 0)
    return f"FROM '{tmp_path}/pages.parquet'"


def list_uploads(url):
    return sorted(name for name in list_objects(url) if name.endswith(".data"))


def submit_and_upload(cluster, query, url):
    """Returns a running job that has uploaded its files, and has no driver."""
    driver, worker = cluster.start_driver(crash_point="staging_after_manifest"), cluster.start_worker()
    job = submit_append(cluster, query, url)
    driver.wait_for_crash_point()
    driver.kill()
    worker.kill()
    assert list_uploads(url)
    return job


def test_driver_removes_the_uploads_of_a_cancelled_job_and_gc_a_late_one(cluster, query, url, proxy):
    job = submit_and_upload(cluster, query, url)
    late_name = list_uploads(url)[0]
    cancel_job(job)
    cluster.start_driver()
    wait_until(lambda: not list_objects(url), "the uploads are removed")
    put_object(f"{url}/{late_name}", b"late")
    assert collect_garbage(cluster.storage, time.time(), 0).problems == []
    assert list_objects(url) == []


def test_gc_removes_the_uploads_of_a_failed_job_when_it_expires(cluster, query, url, proxy):
    append_other_rows(query, url)
    names = list_objects(url)
    fail_running_job(submit_and_upload(cluster, query, url))
    put_object(f"{url}/{(other_name := list_uploads(url)[0].rpartition('/')[0] + '/notes.txt')}", b"")
    collect_garbage(cluster.storage, time.time())
    assert list_uploads(url)
    proxy.add_fault(r"POST .*\?delete", "deny_deletion", math.inf)
    (problem,) = collect_garbage(cluster.storage, time.time(), 0).problems
    assert "uploads" in problem and "access is denied" in problem
    proxy.reset()
    assert collect_garbage(cluster.storage, time.time(), 0).problems == []
    assert set(list_objects(url)) == {*names, other_name}


def test_gc_needs_no_access_after_the_driver_has_removed_the_uploads(cluster, query, url, proxy):
    cancel_job(job := submit_and_upload(cluster, query, url))
    cluster.start_driver()
    wait_until(lambda: "uploads-removed" in job.storage.list_directory(job.record_directory), "the cleanup ends")
    proxy.add_fault(".*", 403, math.inf)
    assert collect_garbage(cluster.storage, time.time(), 0).problems == []


@pytest.mark.parametrize("evidence", ["_manifest.json", "_committed", "entry"])
def test_uploads_that_a_lost_history_may_have_committed_stay(cluster, query, url, evidence):
    cancel_job(submit_and_upload(cluster, query, url))
    names = list_uploads(url)
    if evidence == "entry":
        append_other_rows(query, url)
    else:
        put_object(f"{url}/{names[0].rpartition('/')[0]}/{evidence}", b"")
    assert collect_garbage(cluster.storage, time.time(), 0).problems == []
    assert list_uploads(url) == names


def test_local_run_removes_the_uploads_of_the_failed_job_that_it_discards(query, url, proxy, tmp_path):
    (script := tmp_path / "job.sql").write_text(f"COPY ({query}) TO '{url}' (FORMAT parquet)")
    proxy.add_fault(r"POST .*_manifest\.json\?uploads", 403, math.inf)
    arguments = ("run", script, "--output-format=delta", "--slots=1")
    run_command(*arguments, cwd=tmp_path, exit_code=1)
    proxy.reset()
    assert (names := list_uploads(url))
    script.write_text(f"COPY (SELECT error('bad row') {query}) TO '{url}' (FORMAT parquet)".replace("')", "')::INT", 1))
    run_command(*arguments, cwd=tmp_path, exit_code=1)
    assert not set(names) & set(list_uploads(url))


@pytest.mark.parametrize("is_deletion_late", [True, False])
def test_commit_names_no_upload_that_a_copy_of_the_storage_directory_removes(
    cluster, query, url, proxy, is_deletion_late
):
    other_query = append_other_rows(query, url)
    job = submit_append(cluster, query, url)
    shutil.copytree(cluster.storage.directory, copy_path := cluster.directory / "copy", symlinks=True)
    manifest_write = proxy.add_fault(r"POST .*_manifest\.json\?uploads", "pause")
    cluster.start_driver()
    cluster.start_worker()
    wait_until(manifest_write.reached.is_set, "the driver has checked the ticket and the uploads")
    run_command("cancel", job.job_id, "--storage", copy_path)
    deletion = proxy.add_fault(r"POST .*\?delete", "pause")
    collection = start_command("gc", "--storage", copy_path)
    wait_until(deletion.reached.is_set, "gc has found no manifest")
    if is_deletion_late:
        manifest_write.released.set()
        cluster.wait_for_job(job)
    deletion.released.set()
    assert finish_command(collection).exit_code == 0
    manifest_write.released.set()
    assert cluster.wait_for_job(job).state != "committed"
    assert DeltaTable(url, storage_options=STORAGE_OPTIONS).version() == 0
    assert_table_equals(url, other_query)


def test_removal_spares_the_uploads_if_a_manifest_arrives_before_its_marker(cluster, query, url, proxy):
    cancel_job(submit_and_upload(cluster, query, url))
    names = list_uploads(url)
    marker_write = proxy.add_fault("PUT .*/_removal-", "pause")
    collection = start_command("gc", "--storage", cluster.storage.directory)
    wait_until(marker_write.reached.is_set, "gc has listed the uploads")
    put_object(f"{url}/{(manifest_name := names[0].rpartition('/')[0] + '/_manifest.json')}", b"")
    marker_write.released.set()
    assert finish_command(collection).exit_code == 0
    assert set(list_objects(url)) == {*names, manifest_name}


@mark_known_issue("the removal must first write its marker")
def test_uploads_are_removed_from_a_full_server(cluster, query, url, proxy):
    cancel_job(submit_and_upload(cluster, query, url))
    proxy.add_fault("PUT ", 507, math.inf)
    collect_garbage(cluster.storage, time.time(), 0)
    with expect_known_issue():
        assert list_uploads(url) == []
