"""MooseFS can advance the modification time of another program's file up to a second after its close."""

import os

import pyarrow.parquet as pq
import pytest

from partita.client.request import JobRequest
from partita.model.errors import PermanentTaskError
from partita.model.settings import JobSettings
from tests.support.planting import PAGES, Jobs

LOOKS_REWRITTEN = pytest.mark.xfail(strict=True, raises=PermanentTaskError, reason="a rewrite has the same metadata")


@pytest.mark.parametrize("delay_seconds", [0, pytest.param(1, marks=LOOKS_REWRITTEN)])
def test_job_reads_a_file_whose_time_is_reported_after_the_listing(tmp_path, delay_seconds):
    jobs, path = Jobs(tmp_path), tmp_path / "pages-2.parquet"
    listed_seconds = int(path.stat().st_mtime) - 1
    os.utime(path, (listed_seconds, listed_seconds))
    job = jobs.cluster.submit_request(JobRequest(jobs.format_script(f"FROM {PAGES}"), JobSettings()))
    os.utime(path, (listed_seconds, listed_seconds + delay_seconds))
    jobs.cluster.run_job(job)
    assert sorted(pq.read_table(jobs.output_path)["id"].to_pylist()) == list(range(600))
