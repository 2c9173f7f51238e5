"""Appends without a job id that read files of their previous run."""

import os
import time
from contextlib import nullcontext
from unittest import mock

import duckdb
import pytest

import partita
from partita.client.job import JobClient
from partita.client.local_storage import LocalStorage
from partita.storage.garbage_collection import collect_garbage
from partita.storage.job_store import JobStore
from tests.delta.test_repeated_writes import (
    append_row,
    cluster,
    commit_unreported_write,
    expect_refusal,
    path,
    read_ids,
    session,
)
from tests.support.cluster import Cluster
from tests.support.command import run_command
from tests.support.delta import SimulatedCrash

__all__ = ["cluster", "path", "session"]


def write_batches(path, *values):
    for value in values:
        duckdb.execute(f"COPY (SELECT {value}::INTEGER AS id) TO '{path}-{value}.parquet'")


def append_query(session, path, query="FROM {new}", **options):
    query = query.format(new=f"'{path}-*.parquet' AS n", own=f"delta_scan('{path}') AS o", path=path)
    return session.sql(query).write_delta(path, append=True, **options)


def test_unreported_append_is_refused_after_the_removal_of_an_input_file(cluster, session, path):
    write_batches(path, 1, 2)
    job_id = commit_unreported_write(cluster, append_query, session, path)
    os.remove(f"{path}-1.parquet")
    with expect_refusal(job_id, "has not reported"):
        append_query(session, path)
    with partita.connect(slots=1) as local_session, expect_refusal(job_id, "another storage directory"):
        append_query(local_session, path)
    assert read_ids(path) == [1, 2]


@pytest.mark.parametrize(("name", "is_rewritten"), [("a", True), ("renamed", False), ("part-0-7f3a", True)])
def test_unreported_append_is_refused_after_all_of_its_input_was_replaced(cluster, session, path, name, is_rewritten):
    (directory := path.with_name("input")).mkdir()
    duckdb.execute(f"COPY (SELECT 1 AS id) TO '{directory}/a.parquet'")
    query = f"FROM '{directory}/*.parquet'"
    job_id = commit_unreported_write(cluster, append_query, session, path, query)
    file_path = (directory / "a.parquet").rename(directory / f"{name}.parquet")
    if is_rewritten:
        os.utime(file_path, (1, 1))
    with expect_refusal(job_id, "has not reported"):
        append_query(session, path, query)
    with partita.connect(slots=1) as local_session, expect_refusal(job_id, "another storage directory"):
        append_query(local_session, path, query)
    assert read_ids(path) == [1]


@pytest.mark.parametrize("join", ["SEMI JOIN", "LEFT JOIN", "JOIN"])
def test_unreported_append_is_refused_after_the_replacement_of_its_lookup_file(cluster, session, path, join):
    duckdb.execute(f"COPY (SELECT 1 AS id) TO '{path}.batch.parquet'")
    query = f"SELECT b.id FROM '{{path}}.batch.parquet' b {join} {{new}} ON b.id = n.id % 2"
    write_batches(path, 1)
    job_id = commit_unreported_write(cluster, append_query, session, path, query)
    os.remove(f"{path}-1.parquet")
    write_batches(path, 3)
    with expect_refusal(job_id, "has not reported"):
        append_query(session, path, query)
    assert read_ids(path) == [1]


@pytest.mark.parametrize("ending", ["no wait", "status", "wait", "interrupted wait"])
def test_submitted_append_is_unreported_only_after_an_interrupted_wait(cluster, session, path, ending):
    job = append_maximum(session, path, 1, wait=False)
    if ending == "status":
        job.get_status()
    elif ending == "wait":
        job.wait()
    if is_interrupted := ending == "interrupted wait":
        with mock.patch.object(JobClient, "get_status", side_effect=SimulatedCrash), pytest.raises(SimulatedCrash):
            job.wait()
    cluster.wait_for_job(JobStore(cluster.storage, job.job_id))
    with expect_refusal(job.job_id, "has not reported") if is_interrupted else nullcontext():
        append_maximum(session, path, 2)
    assert read_ids(path) == ([1] if is_interrupted else [1, 2])


@pytest.mark.parametrize(("owner", "method_name"), [(JobClient, "wait"), (LocalStorage, "close")])
def test_interrupted_local_append_refuses_each_retry_with_more_input(path, owner, method_name):
    def interrupt_run(instance, *arguments, **options):
        if owner is JobClient:
            wait(instance, *arguments, **options)
        else:
            instance.release_lock()
        raise KeyboardInterrupt

    wait = JobClient.wait
    write_batches(path, 1)
    with partita.connect(slots=1) as session:
        with mock.patch.object(owner, method_name, interrupt_run), pytest.raises(KeyboardInterrupt):
            append_query(session, path)
        write_batches(path, 2)
        for _ in range(2):
            with expect_refusal(reason="has not reported") as error:
                append_query(session, path)
        append_query(session, path, job_id=error.value.job_id)
    assert read_ids(path) == [1]
    assert not list(path.parent.glob(".partita-*"))


def interrupt_local_wait(path, output_path):
    def interrupt_after_commit(job, *arguments):
        if (status := get_status(job, *arguments)).state == "committed":
            raise SimulatedCrash
        return status

    get_status = JobClient.get_status
    with partita.connect(slots=1) as session:
        job = session.sql(f"FROM '{path}-*.parquet' AS n").write_delta(output_path, append=True, wait=False)
        with mock.patch.object(JobClient, "get_status", interrupt_after_commit), pytest.raises(SimulatedCrash):
            job.wait()
    return job.job_id


@pytest.mark.parametrize("output_name", ["data/table", "parent-link/table", "table-link"])
def test_interrupted_local_wait_refuses_a_retry_with_more_input(tmp_path, output_name):
    (path := tmp_path / "data/table").mkdir(parents=True)
    (tmp_path / "parent-link").symlink_to(path.parent)
    (tmp_path / "table-link").symlink_to(path)
    write_batches(path, 2)
    with partita.connect(slots=1) as session:
        append_row(session, path)
        job_id = interrupt_local_wait(path, tmp_path / output_name)
        write_batches(path, 3)
        with expect_refusal(job_id, "has not reported") as error:
            append_query(session, path)
        assert "it writes nothing new" in str(error.value)
        append_query(session, path, job_id=job_id)
    assert read_ids(path) == [1, 2]
    assert not list(tmp_path.rglob(".partita-*"))


def rewrite_batch(path, value):
    """The file keeps its path, so only the report of the previous append tells the next one from a retry."""
    duckdb.execute(f"COPY (SELECT {value}::INTEGER AS id) TO '{path}-batch.parquet'")


def append_maximum(session, path, value, **options):
    rewrite_batch(path, value)
    return append_query(session, path, "SELECT max(id) AS id FROM {new}", **options)


def append_next_batch(session, path, value, **options):
    """Replaces the previous batch, and joins the new one with an unchanged lookup file."""
    if not os.path.exists(f"{path}.lookup.parquet"):
        duckdb.execute(f"COPY (FROM range(9) t(id)) TO '{path}.lookup.parquet'")
    for batch_path in path.parent.glob(f"{path.name}-*.parquet"):
        batch_path.unlink()
    write_batches(path, value)
    return append_query(session, path, "FROM {new} SEMI JOIN '{path}.lookup.parquet' USING (id)", **options)


@pytest.mark.parametrize("is_local", [False, True])
@pytest.mark.parametrize("wait", [False, True])
def test_new_batch_with_an_unchanged_lookup_file_runs(cluster, path, is_local, wait):
    for value in (1, 2):
        with partita.connect(slots=1) if is_local else partita.connect(cluster.storage.directory) as session:
            append_next_batch(session, path, value, wait=wait).wait()
    assert read_ids(path) == [1, 2]


def test_new_batch_with_the_lookup_file_of_an_unreported_append_runs(cluster, session, path):
    commit_unreported_write(cluster, append_next_batch, session, path, 1)
    append_next_batch(session, path, 2)
    assert read_ids(path) == [1, 2]


def test_retry_is_refused_after_a_later_batch_was_reported(cluster, session, path):
    job_id = commit_unreported_write(cluster, append_next_batch, session, path, 1)
    for value in (2, 3):
        append_next_batch(session, path, value)
    with expect_refusal(job_id, "has not reported"):
        append_next_batch(session, path, 1)
    assert read_ids(path) == [1, 2, 3]


def test_retry_and_new_batch_are_distinguished_after_gc(tmp_path):
    path = tmp_path / "table"
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.start_worker()
        with partita.connect(cluster.storage.directory) as session:
            job_id = commit_unreported_write(cluster, append_next_batch, session, path, 1)
            for value in (2, 3, 4):
                append_next_batch(session, path, value)
                collect_garbage(cluster.storage, time.time() + 1, retention_seconds=0)
            with expect_refusal(job_id, "has not reported"):
                append_next_batch(session, path, 1)
    assert [listing.parent.name for listing in tmp_path.rglob("listings")] == [job_id]
    assert read_ids(path) == [1, 2, 3, 4]


def test_overlapping_append_runs_after_resume_has_reported_the_previous_one(cluster, session, path, monkeypatch):
    def block_output_and_submit(*arguments):
        monkeypatch.undo()
        (path / "other").mkdir(parents=True)
        return partita.client.submission.submit_job(*arguments)

    monkeypatch.setattr("partita.client.submission.submit_job", block_output_and_submit)
    with pytest.raises(partita.JobFailedError) as error:
        append_maximum(session, path, 1)
    (path / "other").rmdir()
    run_command("resume", error.value.status.job_id, "--storage", cluster.storage.directory)
    append_maximum(session, path, 2)
    assert read_ids(path) == [1, 2]


@pytest.mark.parametrize(
    "query", ["FROM {new} ANTI JOIN {own} USING (id)", "FROM {new} WHERE NOT EXISTS (FROM {own} WHERE o.id = n.id)"]
)
def test_append_of_missing_rows_runs_again(session, path, query):
    append_row(session, path)
    write_batches(path, 1, 2)
    for _ in range(2):
        append_query(session, path, query)
    assert read_ids(path) == [1, 2]


@pytest.mark.parametrize(
    ("value", "query"),
    [
        ("NULL", "FROM {new} ANTI JOIN {own} USING (id)"),
        (2, "SELECT id + 1 AS id FROM {new} ANTI JOIN {own} USING (id)"),
        (2, "FROM {new} ANTI JOIN (FROM {own} WHERE id < 2) USING (id)"),
        (2, "FROM {new} ANTI JOIN (SELECT -id AS id FROM {own}) USING (id)"),
        (2, "FROM {new} ANTI JOIN {own} USING (id) ORDER BY id LIMIT 1"),
        (2, "SELECT DISTINCT ON (id % 2) id FROM {new} ANTI JOIN {own} USING (id)"),
        (2, "SELECT min(id) AS id FROM {new} ANTI JOIN {own} USING (id)"),
        (2, "SELECT id FROM {new} ANTI JOIN {own} USING (id) GROUP BY ROLLUP (id)"),
        (2, "FROM {new} ANTI JOIN (FROM {new} ANTI JOIN {own} USING (id)) USING (id)"),
    ],
)
def test_anti_join_that_may_add_further_rows_is_refused(session, path, value, query):
    append_row(session, path)
    write_batches(path, value)
    append_query(session, path, query)
    with expect_refusal():
        append_query(session, path, query)


def test_append_of_missing_rows_runs_on_a_new_storage_directory(tmp_path):
    path = tmp_path / "table"
    with partita.connect(slots=1) as session:
        append_row(session, path)
    for value in (2, 3):
        duckdb.execute(f"COPY (SELECT {value} AS id) TO '{path}-{value}.parquet'")
        (cluster_directory := tmp_path / f"night-{value}").mkdir()
        with Cluster(cluster_directory) as cluster:
            cluster.start_driver()
            cluster.start_worker()
            with partita.connect(cluster.storage.directory) as session:
                rows = session.sql(f"FROM '{path}-*.parquet' ANTI JOIN delta_scan('{path}') USING (id)")
                rows.write_delta(path, append=True)
    assert read_ids(path) == [1, 2, 3]


@pytest.mark.parametrize(
    ("query", "options"),
    [
        ("SELECT id, 0 AS value FROM {new} ANTI JOIN {own} USING (id)", {"partition_by": ["id"]}),
        ("SELECT DISTINCT id, 0 AS value FROM {new} ANTI JOIN {own} USING (id)", {}),
        ("SELECT DISTINCT ON (id) id, 0 AS value FROM {new} ANTI JOIN {own} USING (id)", {}),
        ("SELECT id, count(*)::INTEGER AS value FROM {new} ANTI JOIN {own} USING (id) GROUP BY id", {}),
        ("SELECT id, 0 AS value FROM {new} ANTI JOIN {own} USING (id) ANTI JOIN '{path}.parquet' USING (id)", {}),
    ],
)
def test_append_of_missing_rows_runs_after_a_local_run(session, path, query, options):
    duckdb.execute(f"COPY (SELECT 9 AS id) TO '{path}.parquet'")
    write_batches(path, 2)
    with partita.connect(slots=1) as local_session:
        append_query(local_session, path, "SELECT 1 AS id, 0 AS value", **options)
        append_query(local_session, path, query, **options)
    write_batches(path, 3)
    append_query(session, path, query, **options)
    assert read_ids(path) == [1, 2, 3]


def test_anti_join_on_a_null_partition_value_is_refused(session, path):
    query = "SELECT id, 0 AS value FROM {new} ANTI JOIN {own} USING (id)"
    write_batches(path, "NULL")
    append_query(session, path, "SELECT 1 AS id, 0 AS value", partition_by=["id"])
    append_query(session, path, query, partition_by=["id"])
    with expect_refusal():
        append_query(session, path, query, partition_by=["id"])


def test_overlapping_append_runs_after_a_named_retry_has_reported_the_previous_one(cluster, session, path):
    rewrite_batch(path, 2)
    rows = session.sql(f"SELECT max(id) AS id FROM '{path}-*.parquet'")
    job_id = commit_unreported_write(cluster, rows.write_delta, path, append=True)
    rewrite_batch(path, 3)
    run_command("status", job_id, "--storage", cluster.storage.directory)
    with expect_refusal(job_id, "has not reported"):
        rows.write_delta(path, append=True)
    rows.write_delta(path, append=True, job_id=job_id)
    rows.write_delta(path, append=True)
    assert read_ids(path) == [2, 3]


def refresh_table(session, path, condition, **options):
    if not os.path.exists(input_path := f"{path}.parquet"):
        query = "SELECT range AS id, repeat(md5(range::VARCHAR), 30) AS text FROM range(1000)"
        duckdb.execute(f"COPY ({query}) TO '{input_path}'")
    return session.sql(f"FROM '{input_path}' WHERE {condition}").write_delta(path, overwrite=True, **options)


def test_unreported_append_is_refused_after_a_deletion_from_its_input_table(cluster, session, path):
    query = "FROM delta_scan('{path}-source')"
    refresh_table(session, f"{path}-source", "id >= 0")
    job_id = commit_unreported_write(cluster, append_query, session, path, query)
    refresh_table(session, f"{path}-source", "id >= 1")
    with expect_refusal(job_id, "has not reported"):
        append_query(session, path, query)
    with partita.connect(slots=1) as local_session, expect_refusal(job_id, "another storage directory"):
        append_query(local_session, path, query)
    assert read_ids(path) == list(range(1000))


def test_unreported_update_is_not_reported_for_a_request_that_adds_a_purge(cluster, session, path):
    condition = f"id IN (SELECT id FROM delta_scan('{path}')) AND id >= 1"
    refresh_table(session, path, "id >= 0")
    job_id = commit_unreported_write(cluster, refresh_table, session, path, condition)
    with expect_refusal(job_id, "--purge-deleted"):
        refresh_table(session, path, condition, purge_deleted=True)
    assert refresh_table(session, path, condition).job_id == job_id
