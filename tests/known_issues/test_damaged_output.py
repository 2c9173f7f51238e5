"""Open bugs of the commit's check of output files."""

from pathlib import Path

import pytest

from partita.scheduler.config import SchedulerConfig
from partita.storage.job_store import JobStore
from partita.storage.verification import verify_output
from tests.support.planting import FILTER, Jobs

UNCHECKED_PAGES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only footers of a large output are read"
)


@pytest.mark.parametrize(
    ("offset", "is_large"),
    [
        pytest.param(-20, False, id="footer-small"),
        pytest.param(-20, True, id="footer-large"),
        pytest.param(100, False, id="page-small"),
        pytest.param(100, True, id="page-large", marks=UNCHECKED_PAGES),
    ],
)
def test_output_file_that_is_damaged_before_the_commit_is_written_again(tmp_path, monkeypatch, offset, is_large):
    jobs, commit_task, damaged_paths = Jobs(tmp_path), JobStore.commit_task, []

    def damage_first_output_file(store, manifest):
        if manifest.result.output_files and not damaged_paths:
            path = Path(store.storage.directory, store.job_directory, manifest.result.output_files[0].path)
            content = bytearray(path.read_bytes())
            content[offset] ^= 1
            path.write_bytes(content)
            damaged_paths.append(path)
        return commit_task(store, manifest)

    if is_large:
        jobs.cluster.config = SchedulerConfig()  # A compaction would verify the checksums.
        jobs.write_pages(3, row_count=20_000)
    monkeypatch.setattr(JobStore, "commit_task", damage_first_output_file)
    jobs.run_query(FILTER, ", COMPRESSION uncompressed")
    assert damaged_paths
    assert verify_output(jobs.output_path).problems == ()
