"""Planning lists all files before it knows which files a filter excludes."""

import os

import pytest

from partita.model.errors import PlanningError
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.text_input import run_query


@mark_known_issue("the listing precedes the pruning of partitions")
def test_dangling_link_in_an_excluded_partition_is_ignored(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for key in (1, 2):
        os.mkdir(f"k={key}")
    (tmp_path / "k=1/a.csv").write_text("x\n7\n")
    os.symlink("absent", "k=2/a.csv")
    try:
        rows = run_query("SELECT x FROM '*/*.csv' WHERE k = 1")
    except PlanningError as error:
        if "is a symbolic link" not in str(error):
            raise
        with expect_known_issue():
            pytest.fail(str(error))
    assert rows == [(7,)]
