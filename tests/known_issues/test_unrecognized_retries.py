"""Retries and new writes that leave no evidence of which they are."""

import os
import subprocess
import sys
from contextlib import suppress

import pytest

import partita
from partita.model.errors import UsageError
from tests.delta.test_changed_retries import NightlyOutput
from tests.delta.test_overlapping_appends import append_query, write_batches
from tests.delta.test_repeated_writes import cluster, commit_unreported_write, path, read_ids, session
from tests.delta.test_retries_after_upgrade import remove_write_identity

__all__ = ["cluster", "path", "session"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the next night's batch looks the same")
def test_retry_over_a_copy_of_its_input_is_applied_once(cluster, session, path):
    write_batches(path, 1)
    commit_unreported_write(cluster, append_query, session, path)
    os.rename(f"{path}-1.parquet", f"{path}-copy.parquet")
    os.utime(f"{path}-copy.parquet", (1, 1))
    with suppress(UsageError):
        append_query(session, path)
    assert read_ids(path) == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the next night's append looks the same")
@pytest.mark.parametrize("join", ["JOIN", "SEMI JOIN", "LEFT JOIN"])
def test_retry_with_a_new_lookup_file_is_applied_once_after_a_monitor_has_waited(cluster, session, path, join):
    query = f"FROM {{new}} {join} '{{path}}.lookup-1.parquet' USING (id)"
    write_batches(path, 1)
    write_batches(f"{path}.lookup", 1)
    session.get_job(commit_unreported_write(cluster, append_query, session, path, query)).wait()
    write_batches(f"{path}.lookup", 1)
    with suppress(UsageError):
        append_query(session, path, query)
    assert read_ids(path) == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the replaced manifest had the job's script")
def test_local_update_of_release_0_4_is_applied_once_after_a_later_update(path):
    write_batches(path, 1, 2)
    with partita.connect(slots=1) as session:
        output = NightlyOutput(session, path, False)
        output.add_ids([0])
        output.write_query(query := f"FROM {{own}} UNION ALL FROM '{path}-1.parquet'")
        remove_write_identity(path / "_manifest.json")
        output.write_query(f"FROM {{own}} UNION ALL FROM '{path}-2.parquet'")
        with suppress(UsageError):
            output.write_query(query)
        assert output.read_ids() == [0, 1, 2]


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


@pytest.mark.parametrize(
    "token", ["7", *(pytest.param(token, marks=LOOKS_EDITED) for token in ("os.getpid()", "os.urandom(8).hex()"))]
)
def test_reported_append_with_a_process_value_in_a_class_is_applied_once(tmp_path, token):
    (tmp_path / "program.py").write_text(APPEND_PROGRAM.format(token=token))
    for is_first_run in (True, False):
        subprocess.run([sys.executable, "program.py"], cwd=tmp_path, check=is_first_run)
    assert read_ids(tmp_path / "table") == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the manifest lists no input files")
def test_retry_with_more_input_is_applied_once_after_an_append_without_a_retry_digest(session, path):
    write_batches(path, 1)
    append_query(session, path, job_id="first-night")
    write_batches(path, 2)
    with suppress(UsageError):
        append_query(session, path)
    assert read_ids(path).count(1) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the unchanged branch may be a blocklist")
def test_deduplicated_union_with_one_replaced_branch_repeats_no_row(session, path):
    query = "SELECT max(u.id) AS id FROM (FROM '{path}-1.parquet' UNION ALL FROM '{path}-2.parquet') u GROUP BY u.id"
    write_batches(path, 1, 2)
    append_query(session, path, query)
    write_batches(path, 3)
    os.replace(f"{path}-3.parquet", f"{path}-2.parquet")
    with suppress(UsageError):
        append_query(session, path, query)
    assert read_ids(path).count(1) == 1
