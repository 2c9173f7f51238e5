"""Planning lists all files and samples their footers before it knows which files a filter excludes."""

import os

import pyarrow.parquet as pq
import pytest

from partita.model.errors import PlanningError
from tests.moosefs.test_excluded_lost_chunk import run_with_lost_chunk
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


@mark_known_issue("the estimate of a source takes a read error for an outage")
def test_lost_footer_in_the_last_partition_is_ignored(tmp_path):
    result = run_with_lost_chunk(tmp_path, lost_key=49)
    if result.returncode == 5 and "error: cannot read" in result.stderr:
        with expect_known_issue():
            pytest.fail(result.stderr)
    assert pq.read_table(tmp_path / "output")["x"].to_pylist() == [10]
