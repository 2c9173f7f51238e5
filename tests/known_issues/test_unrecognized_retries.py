"""Retries and new writes that leave no evidence of which they are."""

import os
import subprocess
import sys
import time
from contextlib import suppress

import duckdb
import pytest
import xxhash
from msgspec.structs import replace

import partita
from partita.client import submission
from partita.client.errors import AmbiguousWriteError
from partita.client.local_storage import LocalStorage
from partita.model.errors import UsageError
from partita.storage.job_store import JobStore
from partita.storage.layout import UNREPORTED_PREFIX
from partita.storage.submission import submit_job
from tests.delta.test_overlapping_appends import append_query, write_batches
from tests.delta.test_repeated_writes import append_row, commit_unreported_write, expire_log, read_ids
from tests.support.cluster import Cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new batch at the same path looks the same")
def test_unnamed_retry_after_the_rewrite_of_its_input_is_applied_once(tmp_path):
    path = tmp_path / "table"
    for value in (1, 2):
        duckdb.execute(f"COPY (SELECT {value} AS id) TO '{path}-{value}.parquet'")
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.start_worker()
        with partita.connect(cluster.storage.directory) as session:
            rows = session.sql(f"FROM '{path}-*.parquet'")
            commit_unreported_write(cluster, rows.write_delta, path, append=True)
            for value in (1, 2):
                os.utime(f"{path}-{value}.parquet")
            with suppress(UsageError):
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a run that has exited leaves the same state")
def test_retry_with_more_input_after_an_interrupted_exit_is_applied_once(tmp_path, monkeypatch):
    def interrupt_cleanup(local_storage, remove_directory=LocalStorage._remove_directory):
        remove_directory(local_storage)
        raise KeyboardInterrupt

    write_batches(path := tmp_path / "table", 1)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt), partita.connect(slots=1) as session:
        patch.setattr(LocalStorage, "_remove_directory", interrupt_cleanup)
        append_query(session, path)
    write_batches(path, 2)
    with partita.connect(slots=1) as session, suppress(UsageError):
        append_query(session, path)
    assert read_ids(path).count(1) == 1


APPEND_PROGRAM = """
import os, partita
class Scorer:
    token = {token}
    weight = 1
with partita.connect(slots=1) as session:
    session.create_function("compute_score", lambda _: Scorer.weight, ["BIGINT"], "BIGINT")
    session.sql("SELECT compute_score(range) AS id FROM range(1)").write_delta("table", append=True)
"""
LOOKS_EDITED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a changed parameter looks the same")


@pytest.mark.parametrize("token", ["7", pytest.param("os.getpid()", marks=LOOKS_EDITED)])
def test_reported_append_with_a_number_in_a_class_is_applied_once(tmp_path, token):
    (tmp_path / "program.py").write_text(APPEND_PROGRAM.format(token=token))
    for is_first_run in (True, False):
        subprocess.run([sys.executable, "program.py"], cwd=tmp_path, check=is_first_run)
    assert read_ids(tmp_path / "table") == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.5.0 stored no retry digest or query digest")
@pytest.mark.parametrize("is_detached", [False, True])
def test_retry_of_an_append_of_release_0_5_is_applied_once(tmp_path, monkeypatch, is_detached):
    def submit_without_digests(storage, spec, job):
        return submit_job(storage, replace(spec, retry_digests=(), query_digest=""), job)

    write_batches(path := tmp_path / "table", 1)
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.start_worker()
        with partita.connect(cluster.storage.directory) as session:
            with monkeypatch.context() as patch:
                patch.setattr(submission, "submit_job", submit_without_digests)
                job_id = commit_unreported_write(cluster, append_query, session, path)
            if not is_detached:  # An interrupted client left a marker, which an added input file invalidates.
                spec = JobStore(cluster.storage, job_id).read_spec()
                name = UNREPORTED_PREFIX + xxhash.xxh3_64_hexdigest(f"{spec.user}:{path.resolve()}".encode())
                os.makedirs(tmp_path / name / f"{spec.request_digest}-{spec.input_digest}-1-{job_id}")
                write_batches(path, 2)
                os.utime(f"{path}-2.parquet", (0, time.time() + 1))
            with suppress(AmbiguousWriteError):
                append_query(session, path)
    assert read_ids(path).count(1) == 1
