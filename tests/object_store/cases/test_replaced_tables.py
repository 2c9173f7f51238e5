"""The PUT of a log entry is paused while another writer commits, or replaces the whole table."""

import pytest
from deltalake import DeltaTable

from partita.model.job import UnknownOutcome
from tests.object_store.cases.test_commit import ENTRY_PUT, append_other_rows, release_request, submit_append
from tests.support.cluster import Cluster, wait_until
from tests.support.command import run_command, write_pages
from tests.support.delta import assert_table_equals
from tests.support.object_store import STORAGE_OPTIONS, delete_object, list_objects


@pytest.fixture
def query(tmp_path):
    write_pages(tmp_path / "pages.parquet", 0)
    return f"FROM '{tmp_path}/pages.parquet'"


def pause_append(cluster, query, url, proxy):
    """Returns the job and the fault."""
    fault = proxy.add_fault(ENTRY_PUT, "pause")
    cluster.start_driver()
    cluster.start_worker()
    job = submit_append(cluster, query, url)
    wait_until(fault.reached.is_set, "the driver sends the entry")
    return job, fault


def test_one_of_two_started_commits_wins(query, url, proxy, tmp_path_factory):
    other_rows = append_other_rows(query, url)
    with Cluster(tmp_path_factory.mktemp("first")) as first, Cluster(tmp_path_factory.mktemp("second")) as second:
        first_job, first_fault = pause_append(first, query, url, proxy)
        second_job, second_fault = pause_append(second, f"{query} WHERE is_new", url, proxy)
        run_command("vacuum", url, "--retention=0")
        release_request(second_fault)
        assert second.wait_for_job(second_job).state == "committed"
        run_command("vacuum", url, "--retention=0")
        release_request(first_fault)
        assert "another writer committed it first" in first.wait_for_job(first_job).failure_message
    assert_table_equals(url, f"{query} WHERE is_new UNION ALL {other_rows}")


def test_entry_that_arrives_after_log_cleanup_is_removed(query, url, proxy, tmp_path):
    other_rows = append_other_rows(query, url)
    cleaned_names = {f"_delta_log/{version:020}.json" for version in range(2)}
    with Cluster(tmp_path) as cluster:
        job, fault = pause_append(cluster, query, url, proxy)
        for _ in range(2):
            append_other_rows(query, url)
        DeltaTable(url, storage_options=STORAGE_OPTIONS).create_checkpoint()
        for name in cleaned_names:
            delete_object(f"{url}/{name}")
        release_request(fault)
        assert "another writer committed it first" in cluster.wait_for_job(job).failure_message
    assert cleaned_names.isdisjoint(list_objects(url))
    assert_table_equals(url, " UNION ALL ".join([other_rows] * 3))


def replace_table_during_commit(query, url, proxy, directory):
    """Returns the job's history and the query of the new table's rows."""
    append_other_rows(query, url)
    with Cluster(directory) as cluster:
        job, fault = pause_append(cluster, query, url, proxy)
        for name in list_objects(url):
            delete_object(f"{url}/{name}")
        other_rows = append_other_rows(f"{query} WHERE is_new", url)
        release_request(fault)
        return cluster.wait_for_job(job), other_rows


def test_entry_in_a_replaced_table_is_no_commit(query, url, proxy, tmp_path):
    assert isinstance(replace_table_during_commit(query, url, proxy, tmp_path)[0].decisions[-1], UnknownOutcome)


@pytest.mark.xfail(strict=True, reason="A PUT cannot depend on another object, such as the previous entry.")
def test_replaced_table_stays_readable(query, url, proxy, tmp_path):
    assert_table_equals(url, replace_table_during_commit(query, url, proxy, tmp_path)[1])
