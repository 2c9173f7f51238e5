"""Nodes that share an outdated copy of the input must not make a job skip an intact file."""

import itertools
import os
import shutil
import time
from contextlib import suppress
from unittest import mock

import pytest
from msgspec.structs import replace

from partita.client.request import JobRequest
from partita.model.errors import PermanentTaskError
from partita.model.job import Resumption
from partita.model.settings import JobSettings
from partita.sources import directories
from tests.state.corpus import Corpus

DAY_NS = 86_400 * 10**9


@pytest.mark.parametrize("witness", ["driver", "worker"])
def test_one_node_that_sees_the_file_prevents_its_skipping(corpus, witness):
    """The witness is the driver, or the first worker that is to commit the skip."""
    path, hidden_path = corpus.write_pages("pages/tonight"), corpus.directory / "hidden"
    query, output_path = corpus.format_query("FROM {pages}"), corpus.directory / "output"
    script = f"COPY ({query}) TO '{output_path}' (FORMAT parquet)"
    job = corpus.cluster.submit_request(JobRequest(script, JobSettings(), max_bad_files=1))
    run_real_attempt, skip_numbers = corpus.cluster._runner.run_attempt, itertools.count()

    def set_visibility(is_visible):
        source, target = (hidden_path, path) if is_visible else (path, hidden_path)
        if source.exists():
            source.rename(target)

    def run_attempt(request):
        is_skipping = bool(getattr(request.assignment.task, "defects", None))
        set_visibility(witness == "worker" and is_skipping and next(skip_numbers) == 0)
        try:
            return run_real_attempt(request)
        finally:
            set_visibility(witness == "driver")

    with (
        mock.patch.object(corpus.cluster._runner, "run_attempt", run_attempt),
        pytest.raises(PermanentTaskError, match=r"tonight\.parquet was reported as unusable.*Check the mounts"),
    ):
        corpus.cluster.run_job(job)
    set_visibility(True)
    job.store.commit_decision(job.store.read_history(), Resumption(decided_at=0, max_bad_files=1))
    assert corpus.cluster.run_job(job).skipped_files == {}
    corpus.assert_output_equals(output_path, query)


@pytest.mark.parametrize("evidence", ["modification time", "inode", "change time"])
def test_file_that_only_the_client_sees_is_not_skipped(tmp_path, monkeypatch, evidence):
    corpus, link = Corpus(tmp_path), tmp_path / "pages"
    old_path, new_path = corpus.write_pages("current/old"), corpus.write_pages("current/tonight")
    (tmp_path / "stale").mkdir()
    (tmp_path / "stale/old.parquet").hardlink_to(old_path)
    if evidence == "modification time":  # A change time cannot be set, so the clock advances instead.
        tomorrow_ns = time.time_ns() + DAY_NS
        os.utime(new_path, ns=(tomorrow_ns, tomorrow_ns))
        monkeypatch.setattr("partita.sources.defects.time", mock.Mock(time_ns=lambda: tomorrow_ns), raising=False)
    if evidence != "inode":
        # The client sees the inode of the stale directory, and for "change time" a later state of it.
        (status,) = directories.read_file_statuses([f"{tmp_path}/stale"])
        status = replace(status, changed_ns=status.changed_ns + (evidence == "change time"))
        monkeypatch.setattr(directories, "read_file_statuses", lambda paths: [status] * len(paths))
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


def test_files_of_a_removed_directory_are_skipped(tmp_path):
    corpus = Corpus(tmp_path)
    corpus.write_pages("pages/old")
    path = corpus.write_pages("pages/tonight/new")
    query = corpus.format_query("FROM {pages}", "pages/**/*")
    script = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    job = corpus.cluster.submit_request(JobRequest(script, JobSettings(), max_bad_files=1))
    shutil.rmtree(path.parent)
    assert list(corpus.cluster.run_job(job).skipped_files) == [str(path)]
    corpus.assert_output_equals(tmp_path / "output", query)
