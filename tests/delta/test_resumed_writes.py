"""An unnamed write is repeated after resume has committed it with a repaired input file."""

import os
import time

import duckdb
import pytest

import partita
from partita.storage.garbage_collection import collect_garbage
from partita.storage.job_store import JobStore
from partita.storage.layout import LISTINGS_NAME
from tests.delta.test_changed_retries import NightlyOutput
from tests.delta.test_overlapping_appends import append_query, write_batches
from tests.delta.test_repeated_writes import cluster, expect_refusal, path, read_ids, session
from tests.support.command import run_command

__all__ = ["cluster", "path", "session"]


def resume_after_repair(cluster, path, write_rows, has_listings):
    write_batches(path, 1, 2, 3)
    os.truncate(f"{path}-2.parquet", 20)
    with pytest.raises(partita.JobFailedError) as error:
        write_rows()
    write_batches(path, 2)
    run_command("resume", job_id := error.value.status.job_id, "--storage", cluster.storage.directory)
    if not has_listings:
        cluster.storage.remove_file(f"{JobStore(cluster.storage, job_id).record_directory}/{LISTINGS_NAME}")
    return job_id


@pytest.mark.parametrize("has_listings", [False, True])
@pytest.mark.parametrize("kind", ["append", "table update", "parquet update"])
def test_resumed_write_is_applied_once(cluster, session, path, kind, has_listings):
    def write_sum():
        query = f"SELECT sum(id)::INTEGER AS id FROM '{path}-[0-9].parquet'"
        if kind == "append":
            append_query(session, path, query)
        else:
            output.write_query(query + " UNION ALL FROM {own}")

    output = NightlyOutput(session, path, kind != "parquet update")
    output.add_ids([0])
    job_id = resume_after_repair(cluster, path, write_sum, has_listings)
    with expect_refusal(job_id, "was resumed"):
        write_sum()
    assert output.read_ids() == [0, 6]


@pytest.mark.parametrize("has_listings", [False, True])
def test_next_batch_runs_with_a_repaired_lookup_file(cluster, session, path, has_listings):
    def append_batch():
        append_query(session, path, "FROM '{path}.batch.parquet' ANTI JOIN {new} USING (id)")

    duckdb.execute(f"COPY (SELECT 7 AS id) TO '{path}.batch.parquet'")
    resume_after_repair(cluster, path, append_batch, has_listings)
    duckdb.execute(f"COPY (SELECT 8 AS id) TO '{path}.batch.parquet'")
    append_batch()
    assert read_ids(path) == [7, 8]


@pytest.mark.parametrize("is_table", [False, True])
def test_next_update_runs_after_resume_and_gc(cluster, session, path, is_table):
    def add_batch():
        output.write_query(
            f"FROM '{path}.batch.parquet' ANTI JOIN '{path}-[0-9].parquet' USING (id) UNION ALL FROM {{own}}"
        )

    output = NightlyOutput(session, path, is_table)
    output.add_ids([0])
    duckdb.execute(f"COPY (SELECT 7 AS id) TO '{path}.batch.parquet'")
    job_id = resume_after_repair(cluster, path, add_batch, has_listings=True)
    collect_garbage(cluster.storage, time.time() + 1, retention_seconds=0)
    with expect_refusal(job_id, "was resumed"):
        add_batch()
    duckdb.execute(f"COPY (SELECT 8 AS id) TO '{path}.batch.parquet'")
    add_batch()
    assert output.read_ids() == [0, 7, 8]


def test_resumed_append_is_applied_once_after_a_later_batch_and_gc(cluster, session, path, tmp_path):
    def append_batch():
        append_query(session, path, f"FROM '{tmp_path}/input/*.parquet'")

    (input_directory := tmp_path / "input").mkdir()
    job_id = resume_after_repair(cluster, input_directory / "batch", append_batch, has_listings=True)
    input_directory.rename(tmp_path / "first")
    input_directory.mkdir()
    write_batches(input_directory / "batch", 4)
    append_batch()
    input_directory.rename(tmp_path / "second")
    (tmp_path / "first").rename(input_directory)
    collect_garbage(cluster.storage, time.time() + 1, retention_seconds=0)
    with expect_refusal(job_id, "was resumed"):
        append_batch()
    assert read_ids(path) == [1, 2, 3, 4]
