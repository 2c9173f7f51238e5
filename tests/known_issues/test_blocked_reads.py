"""A read that blocks, as on a hung mount, is not always reported as such."""

import time

import duckdb
import pytest

import partita
from partita.client import watchdog
from partita.client.errors import OutcomeUnknownError
from partita.sources import input_files
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("a dataset is bound in the caller's thread, which cannot be abandoned")
def test_definition_of_a_dataset_reports_a_hung_mount(tmp_path, monkeypatch):
    def expand_after_delay(*arguments):
        time.sleep(1)
        return expand_path(*arguments)

    duckdb.execute(f"COPY (SELECT 1 AS id) TO '{tmp_path}/input.parquet'")
    expand_path, wait = input_files.expand_path, watchdog.wait_unless_blocked
    with partita.connect() as session, monkeypatch.context() as patch:
        patch.setattr(input_files, "expand_path", expand_after_delay)
        patch.setattr(watchdog, "_POLL_SECONDS", 0.05)
        patch.setattr(watchdog, "MIN_TIMEOUT_SECONDS", 0.2)
        patch.setattr(watchdog, "wait_unless_blocked", lambda future, _, threads: wait(future, 0, threads))
        with expect_known_issue(), pytest.raises(OutcomeUnknownError):
            session.read_parquet(f"{tmp_path}/input.parquet")
