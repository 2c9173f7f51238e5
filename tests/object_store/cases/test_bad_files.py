"""--max-bad-files skips no intact object. HEAD succeeds here, as for an archived object or a denied encryption key."""

import duckdb
import pytest

from tests.object_store.cases.test_tables import TableWorkspace
from tests.support.cluster import Cluster
from tests.support.object_store import put_object


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        yield cluster


def run_denied_job(cluster, proxy, query, pattern):
    """Returns the failure message."""
    job = cluster.submit_script(f"COPY ({query}) TO '{cluster.directory}/output' (FORMAT parquet)", max_bad_files=1)
    proxy.add_fault(pattern, 403, float("inf"))
    cluster.start_worker()
    history = cluster.wait_for_job(job)
    assert history.state == "failed", cluster.wait_for_report(job).skipped_files
    return history.failure_message


@pytest.mark.parametrize(
    ("extension", "denied_range"),
    [("parquet", r"\d-"), ("csv", r"[1-9]\d{6}-"), ("jsonl.gz", r"[1-9]\d{6}-")],
)
def test_object_that_is_denied_during_its_scan_is_not_skipped(cluster, url, proxy, tmp_path, extension, denied_range):
    """The snapshot still reads the footer or the first rows, as it does from a slot's cache."""
    for name, row_count in (("a", 10), ("b", 150_000)):
        path = tmp_path / f"{name}.{extension}"
        duckdb.sql(f"COPY (SELECT range AS id, md5(range::VARCHAR) AS text FROM range({row_count})) TO '{path}'")
        put_object(f"{url}/{path.name}", path.read_bytes())
    message = run_denied_job(cluster, proxy, f"FROM '{url}/*.{extension}'", rf"GET \S*/b\.\S* bytes={denied_range}")
    assert f"{url}/b.{extension}" in message and "access is denied" in message and "max-bad-files" not in message


@pytest.fixture
def workspace(tmp_path, url):
    workspace = TableWorkspace(tmp_path, url)
    workspace.run_job()
    workspace.add_pages(1000, 50)
    return workspace


def test_file_whose_deletion_vector_is_denied_is_not_skipped(cluster, workspace, proxy):
    workspace.run_job("--overwrite")
    query = f"FROM delta_scan('{workspace.table}')"
    assert "access is denied" in run_denied_job(cluster, proxy, query, "GET .*/deletion_vector_")


def test_refresh_does_not_advise_to_remove_a_denied_file(workspace, proxy):
    proxy.add_fault(r"GET .*/part-.*\.data", 403, float("inf"))
    message = workspace.run_job("--overwrite", exit_code=1)
    assert "access is denied" in message and "out of the table" not in message


@pytest.mark.parametrize("extension", ["parquet", "csv", "jsonl", "jsonl.gz"])
def test_excluded_object_may_be_denied_but_stores_no_other_key(cluster, url, proxy, tmp_path, extension):
    def put_partition(index, select_list):
        duckdb.sql(f"COPY (SELECT {select_list}) TO '{tmp_path}/0.{extension}'")
        put_object(f"{url}/k={index}/0.{extension}", (tmp_path / f"0.{extension}").read_bytes())

    def submit_job(name):
        query = f"SELECT id FROM '{url}/*/*.{extension}' WHERE k = 10"
        return cluster.submit_script(f"COPY ({query}) TO '{tmp_path}/{name}' (FORMAT parquet)")

    for index in range(10, 50):
        put_partition(index, f"{index} AS id")
    denied_job = submit_job("denied")
    fault = proxy.add_fault(r"GET \S*/k(=|%3D)48/", 403, float("inf"))
    cluster.start_worker()
    assert cluster.wait_for_job(denied_job).state == "committed" and fault.reached.is_set()
    assert duckdb.sql(f"FROM '{tmp_path}/denied/*.parquet'").fetchall() == [(10,)]
    proxy.reset()
    put_partition(48, "48 AS id, 10 AS k")
    assert "holds '10', which the directory k=48" in cluster.wait_for_job(submit_job("stored")).failure_message
