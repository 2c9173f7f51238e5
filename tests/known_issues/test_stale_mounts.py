"""Open bugs of a cluster whose nodes all see an older copy of the input than the client."""

import os
import time
from contextlib import suppress
from unittest import mock

import pytest

from partita.client.request import JobRequest
from partita.model.errors import PermanentTaskError
from partita.model.job import Resumption
from partita.model.settings import JobSettings
from tests.state.corpus import Corpus

DAY_NS = 86_400 * 10**9
LOOKS_REMOVED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a removal leaves the same directory")


@pytest.mark.parametrize("is_file_newer_than_copy", [True, pytest.param(False, marks=LOOKS_REMOVED)])
def test_file_that_only_the_client_sees_is_not_skipped(tmp_path, monkeypatch, is_file_newer_than_copy):
    corpus, link = Corpus(tmp_path), tmp_path / "pages"
    old_path, new_path = corpus.write_pages("current/old"), corpus.write_pages("current/tonight")
    (tmp_path / "stale").mkdir()
    (tmp_path / "stale/old.parquet").hardlink_to(old_path)
    if is_file_newer_than_copy:  # A change time cannot be set, so the clock advances instead.
        tomorrow_ns = time.time_ns() + DAY_NS
        os.utime(new_path, ns=(tomorrow_ns, tomorrow_ns))
        monkeypatch.setattr("partita.sources.defects.time", mock.Mock(time_ns=lambda: tomorrow_ns), raising=False)
    link.symlink_to("current")
    query = corpus.format_query("FROM {pages}")
    script = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    job = corpus.cluster.submit_request(JobRequest(script, JobSettings(), max_bad_files=1, stall_timeout_seconds=30))

    link.unlink()
    link.symlink_to("stale")
    with suppress(PermanentTaskError):
        corpus.cluster.run_job(job)
    assert not (tmp_path / "output").exists()
    assert "Check for a stale mount" in job.store.read_history().failure_message

    link.unlink()
    link.symlink_to("current")
    job.store.commit_decision(job.store.read_history(), Resumption(decided_at=0, max_bad_files=1))
    corpus.cluster.run_job(job)
    corpus.assert_output_equals(tmp_path / "output", query)
