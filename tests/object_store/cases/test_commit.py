"""A cluster commits a table version to MinIO while requests fail and nodes are killed or paused."""

import json
import shutil

import duckdb
import pytest
from deltalake import DeltaTable, write_deltalake

from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.storage.crash_points import CrashPoint
from partita.storage.job_store import JobStore
from tests.support.cluster import Cluster, wait_until
from tests.support.command import finish_command, run_command, start_command, write_pages
from tests.support.delta import assert_table_equals
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.object_store import (
    CLEAN_SCRIPT_PATH,
    STORAGE_OPTIONS,
    assert_no_credentials,
    delete_object,
    generate_crawl,
    list_objects,
    read_object,
    upload_directory,
)

WRITE_PATTERN = r"PUT .*/{0} |POST .*/{0}\?uploadId"
"""Matches the request that makes an object appear: a plain PUT, or the completion of an upload."""
ENTRY_WRITE = WRITE_PATTERN.format(r"_delta_log/\d+\.json")
DATA_PUT = r"PUT .*/part-.*\.data"


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def query(tmp_path):
    write_pages(tmp_path / "pages.parquet", 0)
    return f"FROM '{tmp_path}/pages.parquet'"


def submit_append(cluster, query, url) -> JobStore:
    settings = JobSettings(table=TableOptions(append=True))
    return cluster.submit_script(f"COPY ({query}) TO '{url}' (FORMAT parquet)", settings)


def append_other_rows(query, url) -> str:
    rows = duckdb.sql(f"{query} LIMIT 5").to_arrow_table()
    write_deltalake(url, rows, mode="append", storage_options=STORAGE_OPTIONS)
    return f"({query} LIMIT 5)"


def assert_committed_once(cluster, job, query, url):
    assert cluster.wait_for_job(job).state == "committed"
    assert DeltaTable(url, storage_options=STORAGE_OPTIONS).version() == 0
    run_command("vacuum", url)
    run_command("verify", url)
    assert_table_equals(url, query)
    assert sum(name.endswith(".data") for name in list_objects(url)) == 1


@pytest.mark.parametrize(("action", "count"), [("lose_reply", 1), (409, 3), (503, 15)])
def test_entry_put_is_repeated_until_the_log_decides(cluster, query, url, proxy, action, count):
    faults = [
        proxy.add_fault(pattern, action, count) for pattern in (ENTRY_WRITE, WRITE_PATTERN.format("_manifest.json"))
    ]
    cluster.start_driver()
    cluster.start_worker()
    assert_committed_once(cluster, submit_append(cluster, query, url), query, url)
    assert not any(fault.count for fault in faults)


@pytest.mark.parametrize(
    "crash_point",
    [point for point in CrashPoint if point.startswith(("staging_after", "decision_after", "version", "request"))]
    + ["request_before_link:kill:3", "request_after_link:kill:3"],  # Two guards precede the manifest.
)
def test_next_driver_finishes_the_commit(cluster, query, url, crash_point):
    driver = cluster.start_driver(crash_point=crash_point)
    cluster.start_worker()
    job = submit_append(cluster, query, url)
    driver.wait_for_crash_point()
    driver.kill()
    cluster.start_driver()
    assert_committed_once(cluster, job, query, url)


def test_upload_of_a_killed_worker_is_not_read_and_is_vacuumed(cluster, query, url, proxy):
    fault = proxy.add_fault(DATA_PUT, "pause")
    cluster.start_driver()
    worker, job = cluster.start_worker(), submit_append(cluster, query, url)
    wait_until(fault.reached.is_set, "the worker uploads its file")
    worker.kill()
    cluster.start_worker()
    assert cluster.wait_for_job(job).state == "committed"
    fault.released.set()
    wait_until(fault.finished.is_set, "the paused upload ends")
    assert sum(name.endswith(".data") for name in list_objects(url)) == 2
    assert_table_equals(url, query)
    assert_committed_once(cluster, job, query, url)


def test_removed_upload_is_written_again(cluster, query, url):
    driver = cluster.start_driver(crash_point="staging_after_manifest")
    cluster.start_worker()
    job = submit_append(cluster, query, url)
    driver.wait_for_crash_point()
    driver.kill()
    (name,) = (name for name in list_objects(url) if name.endswith(".data"))
    delete_object(f"{url}/{name}")
    cluster.start_driver()
    assert_committed_once(cluster, job, query, url)


def pause_entry_put(cluster, query, url, proxy):
    """Returns the job and the fault, after the driver that sent the request was killed."""
    fault = proxy.add_fault(ENTRY_WRITE, "pause")
    driver = cluster.start_driver()
    cluster.start_worker()
    job = submit_append(cluster, query, url)
    wait_until(fault.reached.is_set, "the driver sends the entry")
    driver.kill()
    return job, fault


def release_request(fault):
    fault.released.set()
    wait_until(fault.finished.is_set, "the paused request ends")


def test_paused_put_after_the_commit_changes_nothing(cluster, query, url, proxy):
    job, fault = pause_entry_put(cluster, query, url, proxy)
    cluster.start_driver()
    assert cluster.wait_for_job(job).state == "committed"
    release_request(fault)
    assert_committed_once(cluster, job, query, url)


def test_paused_put_does_not_replace_another_writer(cluster, query, url, proxy):
    job, fault = pause_entry_put(cluster, query, url, proxy)
    other_rows = append_other_rows(query, url)
    cluster.start_driver()
    assert "another writer committed it first" in cluster.wait_for_job(job).failure_message
    release_request(fault)
    assert_table_equals(url, other_rows)
    run_command("vacuum", url)
    assert not any(name.endswith(".data") for name in list_objects(url))


def test_entry_is_not_completed_while_its_key_is_unreadable(cluster, query, url, proxy):
    outage = proxy.add_fault(r"HEAD .*/_delta_log/\d+\.json", 503, float("inf"))
    completion = proxy.add_fault(ENTRY_WRITE, "pause")
    cluster.start_driver()
    cluster.start_worker()
    job = submit_append(cluster, query, url)
    wait_until(lambda: outage.match_count >= 3 or completion.reached.is_set(), "the driver repeats its read")
    assert not completion.reached.is_set()
    proxy.reset()
    assert_committed_once(cluster, job, query, url)


@mark_known_issue("MinIO ignores the condition if the key loses its read quorum and regains it during the request")
def test_completion_during_a_loss_of_read_quorum_replaces_no_commit(cluster, query, url, proxy):
    _, fault = pause_entry_put(cluster, query, url, proxy)
    append_other_rows(query, url)
    entry = read_object(entry_url := f"{url}/_delta_log/{0:020}.json")
    delete_object(entry_url)  # The server takes an unreadable object for an absent one.
    release_request(fault)
    with expect_known_issue():
        assert read_object(entry_url) == entry


def test_denied_driver_reports_no_failure_while_a_put_may_arrive(cluster, query, url, proxy):
    job, fault = pause_entry_put(cluster, query, url, proxy)
    denial = proxy.add_fault("PUT|POST|DELETE", 403, float("inf"))
    cluster.start_driver()
    wait_until(lambda: denial.match_count >= 3, "the driver repeats its requests")
    assert job.read_history().state == "publishing"
    release_request(fault)
    denial.count = 0
    assert_committed_once(cluster, job, query, url)


@pytest.mark.parametrize("pattern", [DATA_PUT, "PUT .*/_delta_log/"])
def test_denied_write_fails_the_job_and_resume_commits_it(cluster, query, url, proxy, pattern):
    fault = proxy.add_fault(pattern, 403, float("inf"))
    cluster.start_driver()
    cluster.start_worker()
    job = submit_append(cluster, query, url)
    message = cluster.wait_for_job(job).failure_message
    assert url in message and "access is denied" in message
    fault.count = 0
    run_command("resume", job.job_id, "--storage", cluster.storage.directory)
    assert_committed_once(cluster, job, query, url)
    cluster.close()
    assert_no_credentials(cluster.directory)


def test_concurrent_appends_lose_no_rows(cluster, query, url):
    jobs = [submit_append(cluster, f"{query} WHERE id % 4 = {index}", url) for index in range(4)]
    cluster.start_driver()
    cluster.start_worker(2)
    states = [cluster.wait_for_job(job).state for job in jobs]
    assert sorted(states) == ["committed", "failed", "failed", "failed"]
    assert_table_equals(url, f"{query} WHERE id % 4 = {states.index('committed')}")


def test_cancelled_job_of_a_restored_storage_directory_does_not_commit(cluster, query, url, tmp_path):
    (script := tmp_path / "job.sql").write_text(f"COPY ({query}) TO '{url}' (FORMAT parquet)")
    driver, storage = cluster.start_driver(), cluster.storage.directory
    wait_until(cluster.get_status, "the driver is ready")
    run_command("run", script, "--storage", storage, "--output-format=delta", "--job-id=a", "--detach")
    driver.kill()
    shutil.copytree(storage, tmp_path / "backup", symlinks=True)
    run_command("cancel", "a", "--storage", storage)
    shutil.rmtree(storage)
    shutil.copytree(tmp_path / "backup", storage, symlinks=True)
    cluster.start_driver()
    cluster.start_worker()
    assert "ticket" in cluster.wait_for_job(JobStore(cluster.storage, "a")).failure_message
    assert not any(name.startswith("_delta_log") for name in list_objects(url))


def test_main_job_and_its_refresh_survive_faults(cluster, url, proxy, tmp_path):
    generate_crawl(data := tmp_path / "data", file_count=5)
    (last_path := data / "pages/part-00004.parquet").rename(tmp_path / "later")
    macro, _, copy = CLEAN_SCRIPT_PATH.read_text().format(data=data, output="").partition("COPY (")
    drivers, workers = [cluster.start_driver(crash_point="version_before_link")], [cluster.start_worker(2)]
    wait_until(cluster.get_status, "the driver is ready")
    for operation in ("create", "refresh"):
        upload_directory(data, f"{url}/data")
        for period, action in ((13, 503), (17, "truncate"), (19, "lose_reply")):
            proxy.add_fault("", action, 1000, period)
        proxy.add_fault(ENTRY_WRITE, 409)
        upload = proxy.add_fault(r"PUT .*\.data", "pause")
        variables = ("--var", f"data={url}/data", "--var", f"output={url}/table", "--job-id", operation)
        options = ("--storage", cluster.storage.directory, "--output-format=delta", "--overwrite", "--task-size=4MB")
        command = start_command("run", CLEAN_SCRIPT_PATH, *variables, *options, "--json")
        wait_until(lambda: upload.reached.is_set() or command.poll() is not None, "a worker uploads")  # noqa: B023
        assert command.poll() is None, finish_command(command)
        workers[-1].kill()
        workers.append(cluster.start_worker(2))
        drivers[-1].wait_for_crash_point()
        drivers[-1].kill()
        upload.released.set()
        drivers.append(cluster.start_driver())
        result = finish_command(command)
        assert result.exit_code == 0, result
        status = json.loads(result.stdout)
        proxy.reset()
        assert status["table"]["operation"] == operation
        assert_table_equals(f"{url}/table", copy.rpartition(") TO")[0], setup=macro)
        if not last_path.exists():
            (tmp_path / "later").rename(last_path)
            drivers[-1].kill()
            drivers.append(cluster.start_driver(crash_point="version_after_link"))
    assert status["reused_file_count"] > 0 and status["table"]["reused_row_count"] > 0
    run_command("verify", f"{url}/table", "--storage", cluster.storage.directory)
    wait_until(lambda: not any(".partita-job" in name for name in list_objects(url)), "the tickets are removed")


@pytest.mark.parametrize(
    ("pattern", "status"),
    [(DATA_PUT, 400), (r"POST .*_manifest\.json\?uploads", 403), (ENTRY_WRITE, 403), (ENTRY_WRITE, 400)],
    ids=["data", "manifest", "denied-entry", "invalid-entry"],
)
def test_refused_write_fails_the_job_and_resume_commits_it(cluster, query, url, proxy, pattern, status):
    fault = proxy.add_fault(pattern, status, float("inf"))
    cluster.start_driver()
    cluster.start_worker()
    history = cluster.wait_for_job(job := submit_append(cluster, query, url))
    assert history.job_state == "failed" and f"({status}" in history.failure_message
    fault.count = 0
    run_command("resume", job.job_id, "--storage", cluster.storage.directory)
    assert_committed_once(cluster, job, query, url)


def test_denial_after_the_entry_has_arrived_does_not_fail_the_job(cluster, query, url, proxy):
    proxy.add_fault(ENTRY_WRITE, "lose_reply")
    proxy.add_fault(ENTRY_WRITE, 403, float("inf"))
    cluster.start_driver()
    cluster.start_worker()
    assert_committed_once(cluster, submit_append(cluster, query, url), query, url)


@pytest.mark.parametrize("interruption", ["denied abort", "crash"])
def test_denial_fails_the_job_although_the_commit_is_repeated(cluster, query, url, proxy, interruption):
    proxy.add_fault(ENTRY_WRITE, 403)
    abort = proxy.add_fault(r"DELETE .*/_manifest\.json\?uploadId", 403, int(interruption == "denied abort"))
    driver = cluster.start_driver(crash_point="request_before_abort" if interruption == "crash" else None)
    cluster.start_worker()
    job = submit_append(cluster, query, url)
    if interruption == "crash":
        driver.wait_for_crash_point()
        driver.kill()
        cluster.start_driver()
    history = cluster.wait_for_job(job)
    assert (history.job_state, abort.count) == ("failed", 0) and "access is denied" in history.failure_message
    run_command("resume", job.job_id, "--storage", cluster.storage.directory)
    assert_committed_once(cluster, job, query, url)
