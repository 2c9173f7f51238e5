"""Retries of writes that an earlier release committed."""

import json
import os
from unittest import mock

import pytest
import xxhash
from msgspec.structs import replace

import partita
from partita.model.errors import UsageError
from partita.storage.delta.snapshot import TXN_TIMESTAMP_MILLISECONDS
from partita.storage.job_store import JobStore
from partita.storage.layout import UNREPORTED_PREFIX
from partita.storage.submission import submit_job
from tests.delta.test_changed_retries import UNKNOWN_FUNCTION_PATTERN, NightlyOutput, set_manifest_release
from tests.delta.test_overlapping_appends import (
    append_maximum,
    append_next_batch,
    append_query,
    rewrite_batch,
    write_batches,
)
from tests.delta.test_repeated_writes import (
    append_row,
    cluster,
    commit_unreported_write,
    expect_refusal,
    expire_log,
    path,
    read_ids,
    session,
)

__all__ = ["cluster", "path", "session"]


def commit_as_release_0_5(cluster, write, *arguments, is_interrupted):
    def submit_without_digests(storage, spec, job):
        return submit_job(storage, replace(spec, retry_digests=(), query_digest=""), job)

    with mock.patch("partita.client.submission.submit_job", submit_without_digests):
        job_id = commit_unreported_write(cluster, write, *arguments)
    if is_interrupted:
        spec = JobStore(cluster.storage, job_id).read_spec()
        output_path = os.path.realpath(spec.output_path)
        name = UNREPORTED_PREFIX + xxhash.xxh3_64_hexdigest(f"{spec.user}:{output_path}".encode())
        os.makedirs(f"{os.path.dirname(output_path)}/{name}/{spec.request_digest}-{spec.input_digest}-1-{job_id}")
    return job_id


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_retry_of_an_interrupted_or_detached_append_is_refused(cluster, session, path, is_interrupted):
    write_batches(path, 1)
    job_id = commit_as_release_0_5(cluster, append_query, session, path, is_interrupted=is_interrupted)
    if is_interrupted:
        write_batches(path, 2)
    with expect_refusal(job_id, "an earlier release"):
        append_query(session, path)
    append_query(session, path, job_id=job_id)
    assert read_ids(path) == [1]


@pytest.mark.parametrize("resolution", ["reported", "retry", "new job id"])
def test_append_of_more_input_runs_after_an_append_of_release_0_5(cluster, session, path, resolution):
    job_id = commit_as_release_0_5(cluster, append_maximum, session, path, 1, is_interrupted=resolution != "reported")
    if resolution == "retry":
        append_maximum(session, path, 1, job_id=job_id)
    append_maximum(session, path, 2, job_id=path.parent.name if resolution == "new job id" else None)
    append_maximum(session, path, 3)
    assert read_ids(path) == [1, 2, 3]


@pytest.mark.parametrize("has_function", [False, True])
def test_only_new_files_are_appended_after_a_reported_append_of_release_0_5(cluster, path, has_function):
    def append_files(threshold):
        with partita.connect(cluster.storage.directory) as session:
            query = "FROM {new} ANTI JOIN '{path}.blocklist-0.parquet' USING (id)"
            if has_function:  # The digest of a function differs from that of 0.5.0, like one with another threshold.
                session.create_function("is_large", lambda value: value > threshold, ["INTEGER"], "BOOLEAN")
                query += " WHERE is_large(id)"
            append_query(session, path, query)

    write_batches(f"{path}.blocklist", 0)
    write_batches(path, 1)
    job_id = commit_as_release_0_5(cluster, append_files, -1, is_interrupted=False)
    write_batches(path, 2)
    with expect_refusal(job_id, "an earlier release"):
        append_files(0)
    os.remove(f"{path}-1.parquet")
    append_files(0)
    assert read_ids(path) == [1, 2]


def test_new_batch_runs_after_an_interrupted_append_of_release_0_5(cluster, session, path):
    commit_as_release_0_5(cluster, append_next_batch, session, path, 1, is_interrupted=True)
    os.utime(next(path.parent.glob(f"{UNREPORTED_PREFIX}*/*")), (1, 1))
    append_next_batch(session, path, 2)
    assert read_ids(path) == [1, 2]


@pytest.mark.parametrize("is_backfill", [False, True])
def test_other_query_with_a_function_runs_after_an_interrupted_append_of_release_0_5(cluster, path, is_backfill):
    def append_day(day, offset=0, **options):
        with partita.connect(cluster.storage.directory) if day == 1 else partita.connect(slots=1) as session:
            session.create_function("add_offset", lambda value: value + offset, ["INTEGER"], "INTEGER")
            append_query(session, path, f"SELECT add_offset(id) AS id FROM '{path}-{day}.parquet'", **options)

    write_batches(path, 1, 2, 3)
    job_id = commit_as_release_0_5(cluster, append_day, 1, is_interrupted=True)
    if is_backfill:
        with expect_refusal(job_id, "an earlier release"):
            append_day(2)
    else:
        os.utime(next(path.parent.glob(f"{UNREPORTED_PREFIX}*/*")), (1, 1))
    append_day(2, job_id=path.parent.name if is_backfill else None)
    append_day(3)
    with expect_refusal(job_id, "an earlier release"):
        append_day(1, offset=1)  # The digest of a function differs from that of 0.5.0.
    assert read_ids(path) == [1, 2, 3]


def test_named_retry_with_a_function_ends_the_refusals_after_an_append_of_release_0_5(cluster, path):
    def append_batch(session, value, **options):
        rewrite_batch(path, value)
        with session:
            session.create_function("get_value", lambda _: value, ["INTEGER"], "INTEGER")
            append_query(session, path, "SELECT get_value(max(id)) AS id FROM {new}", **options)

    session = partita.connect(cluster.storage.directory)
    job_id = commit_as_release_0_5(cluster, append_batch, session, 1, is_interrupted=True)
    set_manifest_release(path, "0.5.0")
    with expect_refusal(job_id, "an earlier release"):
        append_batch(partita.connect(slots=1), 2)
    with pytest.raises(UsageError, match=UNKNOWN_FUNCTION_PATTERN):
        append_batch(partita.connect(slots=1), 2, job_id=job_id)
    append_batch(partita.connect(slots=1), 2)
    assert read_ids(path) == [1, 2]


def remove_txn_action(entry_path):
    entry_path.write_text("".join(line for line in entry_path.read_text().splitlines(True) if '"txn"' not in line))


def remove_write_identity(manifest_path):
    """0.4.0 recorded only the job's id and script."""
    manifest_path.write_text(json.dumps(json.loads(manifest_path.read_text()) | {"writes": {}}))


@pytest.mark.parametrize("is_append", [False, True])
def test_local_retry_of_a_write_of_release_0_4_is_refused(path, is_append):
    def add_batch():
        if is_append:
            append_query(session, path, "FROM '{path}-batch.parquet'")
        else:
            output.write_query(f"FROM {{own}} UNION ALL FROM '{path}-batch.parquet'")

    with partita.connect(slots=1) as session:
        output = NightlyOutput(session, path, is_append)
        output.add_ids([0])
        rewrite_batch(path, 1)
        add_batch()
        remove_write_identity(max(path.rglob("_manifest.json")))
        if is_append:
            remove_txn_action(path / f"_delta_log/{1:020}.json")
        with expect_refusal(reason="an earlier release"):
            add_batch()
        rewrite_batch(path, 2)
        add_batch()
        assert (read_ids(path) if is_append else output.read_ids()) == [0, 1, 2]


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_job_id_without_a_permanent_txn_action_outlives_vacuum_and_log_cleanup(path, release):
    """0.4.0 wrote no txn action, and one of 0.5.0 can expire."""
    with partita.connect(slots=1) as session:
        append_row(session, path, job_id="old")
        entry_path = path / f"_delta_log/{0:020}.json"
        entry_path.write_text(entry_path.read_text().replace(str(TXN_TIMESTAMP_MILLISECONDS), "1"))
        if release == "0.4.0":
            remove_txn_action(entry_path)
        session.sql("SELECT 1 AS id").write_delta(path, overwrite=True, full_refresh=True)
        for name in (f"{1:020}.checkpoint.parquet", "_last_checkpoint"):  # It would keep the txn action.
            (path / "_delta_log" / name).unlink()
        partita.vacuum_table(path, 0)
        remove_txn_action(entry_path)
        expire_log(path)
        with pytest.raises(UsageError, match="job id old wrote files for version 0"):
            append_row(session, path, job_id="old")
    assert read_ids(path) == [1]
