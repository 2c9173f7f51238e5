"""Appends without a job id that read files of their previous run."""

import os

import duckdb
import pytest

import partita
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
    with expect_refusal(job_id, "some of its input"):
        append_query(session, path)
    assert read_ids(path) == [1, 2]


def test_new_batch_with_the_lookup_file_of_an_unreported_append_runs(cluster, session, path):
    duckdb.execute(f"COPY (FROM range(9) t(id)) TO '{path}.lookup.parquet'")
    query = "FROM {new} SEMI JOIN '{path}.lookup.parquet' USING (id)"
    write_batches(path, 1)
    commit_unreported_write(cluster, append_query, session, path, query)
    os.remove(f"{path}-1.parquet")
    write_batches(path, 2)
    append_query(session, path, query)
    assert read_ids(path) == [1, 2]


def test_nightly_aggregate_of_a_growing_directory_runs(session, path):
    for value in (1, 2):
        write_batches(path, value)
        append_query(session, path, "SELECT max(id) AS id FROM {new}")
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


def test_overlapping_append_runs_after_a_named_retry_has_reported_the_previous_one(cluster, session, path):
    write_batches(path, 1, 2)
    rows = session.sql(f"SELECT max(id) AS id FROM '{path}-*.parquet'")
    job_id = commit_unreported_write(cluster, rows.write_delta, path, append=True)
    os.remove(f"{path}-1.parquet")
    write_batches(path, 3)
    run_command("wait", job_id, "--storage", cluster.storage.directory)
    with expect_refusal(job_id, "some of its input"):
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
    with expect_refusal(job_id, "other deleted rows"):
        append_query(session, path, query)
    assert read_ids(path) == list(range(1000))


def test_unreported_update_is_not_reported_for_a_request_that_adds_a_purge(cluster, session, path):
    condition = f"id IN (SELECT id FROM delta_scan('{path}')) AND id >= 1"
    refresh_table(session, path, "id >= 0")
    job_id = commit_unreported_write(cluster, refresh_table, session, path, condition)
    with expect_refusal(job_id, "--purge-deleted"):
        refresh_table(session, path, condition, purge_deleted=True)
    assert refresh_table(session, path, condition).job_id == job_id
