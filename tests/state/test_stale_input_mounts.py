"""Nodes that share an outdated copy of the input must not make a job skip an intact file."""

import itertools
from unittest import mock

import pytest

from partita.client.request import JobRequest
from partita.model.errors import PermanentTaskError
from partita.model.job import Resumption
from partita.model.settings import JobSettings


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
