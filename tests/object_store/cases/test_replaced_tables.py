"""The PUT of a log entry is paused while another writer commits, or replaces the whole table."""

from fnmatch import fnmatch

import duckdb
import pytest
from deltalake import DeltaTable

from partita.model.job import UnknownOutcome
from partita.storage.delta.object_publish import ObjectTablePublisher
from partita.storage.job_store import JobStore
from tests.object_store.cases.test_commit import (
    ENTRY_WRITE,
    append_other_rows,
    release_request,
    submit_append,
)
from tests.support.cluster import Cluster, wait_until
from tests.support.command import run_command, write_pages
from tests.support.configured_driver import build_python_command
from tests.support.delta import assert_table_equals
from tests.support.object_store import STORAGE_OPTIONS, delete_object, list_objects

DISABLE_DISCOVERY = "from partita.driver import coordinator; coordinator._DISCOVERY_SECONDS = 3600"


@pytest.fixture
def query(tmp_path):
    write_pages(tmp_path / "pages.parquet", 0)
    return f"FROM '{tmp_path}/pages.parquet'"


def pause_append(cluster, query, url, proxy):
    """Returns the job and the fault. A poll of the job's history would send the entry again, past the paused PUT."""
    fault = proxy.add_fault(ENTRY_WRITE, "pause")
    *prefix, program = build_python_command(history_poll_seconds=3600)
    cluster.python_command = [*prefix, DISABLE_DISCOVERY + program]
    cluster.start_driver()
    cluster.start_worker()
    cluster.wait_for_workers(1)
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


def replace_table(query, url, version_count):
    """Returns the query of the rows of each version of the new table."""
    for name in list_objects(url):
        delete_object(f"{url}/{name}")
    return [append_other_rows(f"{query} WHERE is_new", url) for _ in range(version_count)]


@pytest.mark.parametrize(("old_count", "new_count"), [(1, 1), (3, 1), (1, 0)], ids=["adjacent", "gap", "removed"])
def test_entry_in_a_replaced_table_is_retracted(query, url, proxy, tmp_path, old_count, new_count):
    for _ in range(old_count):
        append_other_rows(query, url)
    with Cluster(tmp_path) as cluster:
        job, fault = pause_append(cluster, query, url, proxy)
        queries = replace_table(query, url, new_count)
        release_request(fault)
        assert isinstance(cluster.wait_for_job(job).decisions[-1], UnknownOutcome)
    if queries:
        assert_table_equals(url, queries[0])
        arguments = ("--output-format=delta", "--append", "--job-id=later", "--slots=1")
        (tmp_path / "later.sql").write_text(f"COPY ({query}) TO '{url}' (FORMAT parquet)")
        run_command("run", "later.sql", *arguments, cwd=tmp_path)
        run_command("verify", url)
        assert_table_equals(url, f"{queries[0]} UNION ALL {query}")
    else:
        assert not [name for name in list_objects(url) if name.endswith("01.json")]


def test_retraction_keeps_the_version_of_a_later_writer(query, url, proxy, tmp_path):
    append_other_rows(query, url)
    with Cluster(tmp_path) as cluster:
        job, fault = pause_append(cluster, query, url, proxy)
        queries = replace_table(query, url, 1)
        retraction = proxy.add_fault(ENTRY_WRITE, "pause")
        release_request(fault)
        wait_until(retraction.reached.is_set, "the driver retracts the entry")
        queries.append(append_other_rows(query, url))
        release_request(retraction)
        assert isinstance(cluster.wait_for_job(job).decisions[-1], UnknownOutcome)
    assert_table_equals(url, " UNION ALL ".join(queries))


def test_former_driver_retracts_no_confirmed_commit(query, url, proxy, tmp_path):
    """A move of the table deletes its objects one by one, in the order of their keys."""
    append_other_rows(query, url)
    with Cluster(tmp_path) as cluster:
        driver = cluster.start_driver(crash_point="version_after_link")
        cluster.start_worker()
        job = submit_append(cluster, query, url)
        driver.wait_for_crash_point()
        driver.kill()
        former_publisher = ObjectTablePublisher(job, job.read_spec(), job.read_history())
        cluster.start_driver()
        assert cluster.wait_for_job(job).state == "committed"
    delete_object(f"{url}/_delta_log/{0:020}.json")
    former_publisher.publish()
    assert f"_delta_log/{1:020}.json" in list_objects(url)


@pytest.mark.parametrize("event", ["vacuum", "vacuum of all old versions", "log cleanup", "lost manifest"])
def test_visible_version_is_not_retracted(url, proxy, tmp_path, event):
    def write_input(offset):
        rows = f"SELECT range AS key, range + {offset} AS t, repeat(md5(t::VARCHAR), 12) AS text FROM range(400)"
        duckdb.sql(f"COPY ({rows}) TO '{tmp_path}/input.parquet'")

    query = f"FROM '{tmp_path}/input.parquet' QUALIFY row_number() OVER (PARTITION BY key ORDER BY t) = 1"
    (tmp_path / "job.sql").write_text(f"COPY ({query}) TO '{url}' (FORMAT parquet)")
    arguments = ("run", tmp_path / "job.sql", "--output-format=delta", "--overwrite")
    write_input(0)
    run_command(*arguments, "--slots=1", cwd=tmp_path)
    write_input(1000)
    with Cluster(tmp_path) as cluster:
        driver = cluster.start_driver(crash_point="version_after_link")
        cluster.start_worker()
        run_command(*arguments, "--storage", cluster.storage.directory, "--detach", "--job-id=second")
        driver.wait_for_crash_point()
        driver.kill()
        names = list_objects(url)
        if event == "log cleanup":
            DeltaTable(url, version=0, storage_options=STORAGE_OPTIONS).create_checkpoint()
            delete_object(f"{url}/_delta_log/{0:020}.json")
        elif event == "lost manifest":
            delete_object(f"{url}/{next(name for name in names if fnmatch(name, '_data/1-*/_manifest.json'))}")
        else:
            run_command("vacuum", url, *(["--retention=0"] if "old" in event else []))
            assert any(name.startswith("_data/1-") for name in set(names) - set(list_objects(url)))
        cluster.start_driver()
        assert cluster.wait_for_job(JobStore(cluster.storage, "second")).state == "committed"
    assert assert_table_equals(url, query) == 400
