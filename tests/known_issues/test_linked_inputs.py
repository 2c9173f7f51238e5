"""A glob matches an output and its rewritten input, which was read through a link that no longer exists."""

from contextlib import suppress

import duckdb
import pytest

from partita.client.request import JobRequest
from partita.model.errors import PlanningError
from partita.model.settings import JobSettings
from tests.support.in_process_cluster import InProcessCluster
from tests.support.text_input import run_query


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the manifest has only the path of the link")
def test_glob_does_not_read_both_an_output_and_its_linked_input(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "pages").mkdir()
    duckdb.execute("COPY (SELECT 1 AS id) TO 'pages/raw.parquet'")
    (tmp_path / "latest.parquet").symlink_to("pages/raw.parquet")
    script = f"COPY (FROM 'latest.parquet') TO '{tmp_path}/pages/clean.parquet' (FORMAT parquet)"
    InProcessCluster(tmp_path / "storage").run_request(JobRequest(script, JobSettings()))
    (tmp_path / "latest.parquet").unlink()
    duckdb.execute("COPY (SELECT unnest([1, 2]) AS id) TO 'pages/raw.parquet'")
    with suppress(PlanningError):
        assert run_query("FROM 'pages/*.parquet'") == [(1,), (2,)]
