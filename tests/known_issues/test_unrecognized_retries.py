"""Retries that leave no evidence of being one, and are applied a second time."""

import os

import duckdb
import pytest

import partita
from tests.delta.test_repeated_writes import append_row, commit_unreported_write, expire_log, read_ids
from tests.support.cluster import Cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new batch that shares a lookup file looks the same")
def test_unnamed_retry_after_the_removal_of_an_input_file_is_applied_once(tmp_path):
    path = tmp_path / "table"
    for value in (1, 2):
        duckdb.execute(f"COPY (SELECT {value} AS id) TO '{path}-{value}.parquet'")
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.start_worker()
        with partita.connect(cluster.storage.directory) as session:
            rows = session.sql(f"FROM '{path}-*.parquet'")
            commit_unreported_write(cluster, rows.write_delta, path, append=True)
            os.remove(f"{path}-1.parquet")
            rows.write_delta(path, append=True)
    assert read_ids(path) == [1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no file of the table names the job any more")
def test_job_id_without_txn_action_outlives_vacuum_and_log_cleanup(tmp_path):
    """0.4.0 wrote no txn action, and one of 0.5.0 can expire."""
    path = tmp_path / "table"
    with partita.connect(slots=1) as session:
        append_row(session, path, job_id="old")
        session.sql(f"FROM delta_scan('{path}')").write_delta(path, overwrite=True, full_refresh=True)
        partita.vacuum_table(path, 0)
        entry_path = path / f"_delta_log/{0:020}.json"
        entry_path.write_text("".join(line for line in entry_path.read_text().splitlines(True) if '"txn"' not in line))
        expire_log(path)
        append_row(session, path, job_id="old")
    assert read_ids(path) == [1]
