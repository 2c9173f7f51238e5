"""The retry of a committed job id after its input was archived, so that its script no longer plans."""

from contextlib import closing
from pathlib import Path

import pytest

import partita
from partita.client.request import JobRequest
from partita.client.submission import submit_to_cluster
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from tests.support.command import write_pages

PRUNED_JOIN = "SELECT id FROM 'days/*/*.parquet' JOIN 'pages/*.parquet' USING (id) WHERE day = 2"


@pytest.mark.parametrize(
    ("query", "removed_pattern", "new_path"),
    [
        ("FROM 'staging/*.parquet'", "staging/*.parquet", None),
        ("FROM read_parquet('staging')", "staging/*.parquet", None),
        ("FROM 'outputs/*.parquet'", "outputs/*/*.parquet", None),
        ("FROM 'links/*.parquet'", "pages/*.parquet", "links/1.parquet"),
        ("FROM 'links/0.parquet'", "pages/*.parquet", None),
        (PRUNED_JOIN, "pages/*.parquet", "days/day=2/1.parquet"),
    ],
)
def test_only_new_files_count_as_a_change(cluster, session, tmp_path, monkeypatch, query, removed_pattern, new_path):
    def append_rows():
        script, settings = f"COPY ({query}) TO 'table' (FORMAT parquet)", JobSettings(table=TableOptions(append=True))
        submission = submit_to_cluster(
            cluster.storage.directory, JobRequest(script, settings, f"job{tmp_path.name[-8:]}")
        )
        with closing(submission.job) as job:
            assert job.wait().state == "committed"

    monkeypatch.chdir(tmp_path)
    for directory in ("pages", "days/day=1", "days/day=2"):
        write_pages(Path(directory, "0.parquet"), 0, 10)
    Path("links").mkdir()
    Path("links/0.parquet").symlink_to(tmp_path / "pages/0.parquet")
    if "staging" in query or "outputs" in query:
        session.sql("FROM 'pages/*.parquet'").write_parquet("staging" if "staging" in query else "outputs/a.parquet")
    append_rows()
    for path in list(tmp_path.glob(removed_pattern)):
        path.unlink()
    append_rows()
    assert len(list(Path("table/_delta_log").glob("*.json"))) == 1
    if new_path:
        write_pages(Path(new_path), 10, 10)
        with pytest.raises(partita.NewInputError) as error:
            append_rows()
        assert error.value.paths == (str(tmp_path / new_path),)
