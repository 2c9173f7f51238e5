"""A replaced input directory is mistaken for a stale mount."""

import shutil

import pytest

from partita.client.request import JobRequest
from partita.model.errors import PermanentTaskError
from partita.model.settings import JobSettings
from tests.state.corpus import Corpus


@pytest.mark.xfail(strict=True, raises=PermanentTaskError, reason="A stale copy has another inode number too")
def test_file_that_a_replaced_directory_lacks_is_skipped(tmp_path):
    corpus = Corpus(tmp_path)
    corpus.write_pages("pages/first")
    path = corpus.write_pages("pages/second")
    script = f"COPY ({corpus.format_query('FROM {pages}')}) TO '{tmp_path}/output' (FORMAT parquet)"
    job = corpus.cluster.submit_request(JobRequest(script, JobSettings(), max_bad_files=1, stall_timeout_seconds=30))
    path.unlink()
    shutil.copytree(path.parent.rename(tmp_path / "previous"), path.parent)
    assert list(corpus.cluster.run_job(job).skipped_files) == [str(path)]
