"""Retries and new writes that leave no evidence of which they are."""

import os
from contextlib import suppress

import duckdb
import msgspec
import pytest

import partita
from partita.api import python_functions
from partita.model.errors import UsageError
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


def append_function_value(session, path, words, **options):
    session.create_function("f", lambda _: len(words), ["INTEGER"], "INTEGER", version="1")
    session.sql("SELECT f(1) AS id").write_delta(path, append=True, **options)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the function's values differ, as in a new write")
def test_reported_append_is_not_repeated_with_a_string_built_from_a_set(tmp_path):
    for pattern in ("a|b", "b|a"):  # The values of "|".join({"a", "b"}) under two hash seeds.
        with partita.connect(slots=1) as session, suppress(UsageError):
            append_function_value(session, tmp_path / "table", pattern)
    assert read_ids(tmp_path / "table") == [3]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the code digest of 0.5.0 cannot be computed")
def test_changed_code_is_no_retry_of_a_recorded_job_of_release_0_5(tmp_path, monkeypatch):
    def build_earlier_function(*arguments):
        return msgspec.structs.replace(build_function(*arguments), code_digest="earlier", unordered_digest="")

    build_function = python_functions._build_function
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.start_worker()
        with monkeypatch.context() as patch, partita.connect(cluster.storage.directory) as session:
            patch.setattr(python_functions, "_build_function", build_earlier_function)
            append_function_value(session, tmp_path / "table", "a", job_id="night")
        with partita.connect(cluster.storage.directory) as session, pytest.raises(UsageError):
            append_function_value(session, tmp_path / "table", "ab", job_id="night")


@pytest.mark.xfail(strict=True, raises=UsageError, reason="a missing job record looks like an interrupted submitter")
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
