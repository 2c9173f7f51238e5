"""A dangling link in place of a directory is taken for a file if its name seems to have an extension."""

from pathlib import Path

import duckdb
import pytest

from partita.model.errors import PlanningError
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.text_input import run_query


@mark_known_issue("a link without a target does not show whether it stood for a file or a directory")
def test_dangling_link_named_like_a_host_is_refused(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("crawl/example.org").mkdir(parents=True)
    duckdb.execute("COPY (SELECT 1 AS id) TO 'crawl/example.org/a.parquet'")
    Path("crawl/example.com").symlink_to(tmp_path / "unmounted")
    with expect_known_issue(), pytest.raises(PlanningError, match="symbolic link"):
        run_query("FROM 'crawl/*/*.parquet'")
